# Lines that fail a comparison could not be counted

**Found by** reading the changes on Loki's main branch.

**How it showed.** `sum by (__error__) (count_over_time(… | took > 1s | __error__!="" [5m]))` got 400 for the very errors that it asked for.

**Cause.** As in Loki 3.7, a metric query could count only a parser's errors, and only if it was grouped.

**Fix.** A grouped count of lines or bytes also takes any failure that a filter on `__error__` selects. Loki's main branch goes further in three ways, which were not followed:

- It takes `__error__!="JSONParserErr"` as asking for all other failures. That filter is written to skip bad JSON, so a failed comparison would then count as a match in silence.
- It gives a line whose `unwrap` failed the value 0, which lowers a minimum or an average.
- It also answers a count with no grouping. That was tried, and failed the evaluation of Loki 3.7's scripts that expects an error there. Treering serves 3.7's language, and refuses a parser's errors there too.

All three still get 400.

**Test.** `lines_that_fail_a_comparison_are_counted_only_if_a_filter_asks_for_their_error` failed before. **Cost.** None.
