# JSON lines that were cut short were counted, but not listed

**Found by.** The outside test of clients, among 998 generated pipelines.

**How it showed.** Of 100 lines, 40 were cut inside their `http` object. `{app="a"} | json | http_status="500"` returned 60, and its count was 100.
A line with a field `__error__` and a fault further on was likewise counted by `| json | __error__=""`, and not listed.

**Cause.** A metric query stops parsing once it has every label that it wants. In the first case it never saw that the object had no end,
which takes its fields back. In the second, the field met the wish for `__error__`, so it never saw the fault.

**Fix.** The first was mended with [the second parser](metric-query-skips-second-parser.md), before this report came. For the second, a wish
for `__error__` or `__error_details__` is never met before the line's end.

**Test.** `a_field_of_an_object_that_is_cut_short_is_not_counted` and `a_field_called_error_hides_no_failure_from_a_count`. Each counted 5
lines of 3 with its fix taken out.

**Cost.** None, but for lines that have a field of those names.
