# A template's loop blocked every tenant's queries

**Found by.** The outside test of limits and rights.

**How it showed.** Eight queries of 90 bytes compiled a computed pattern 15,000 times for one line. They got 503 at their time-out, and
went on for minutes, on all the threads that queries have.

**Cause.** A query can be stopped only between lines. The limit was 100,000 steps for each template, but a line may have thousands of
templates, and one step may take milliseconds or, with a long text, hours.

**Fix.** `pipeline/work.rs` bounds one line, from its first template to its last stage:

- The 100,000 steps are for all templates together.
- They may take 1 s of the thread's CPU time. The wall clock would have made a pause or a busy machine into a final 422.
- One search cannot be stopped, so its worst case is judged first: the text's bytes times the pattern's parts.
- `trimAll` and its kin were quadratic within one step, and now use a set.

A pipeline with templates gives way after each line, not each eighth. The pass that settles streams by their labels ran templates too, and never
gave way. Computed patterns come from the [shared cache](matcher-regex-caches-memory.md).

Pricing each function by its input was considered, since it would give the same verdict on every machine. It fails on `count`: each of its
searches may read the rest of the text, and charging for that would refuse ordinary lines.

Attacking this fix showed the same with no template: 64 filters like `[ab]*a[ab]{900}[cd]` on eight stored lines of 200 KB kept a thread for over 25 s
after a time-out of 2 s. So a pipeline whose filters have over 1,024 parts is timed too. Its searches are not judged beforehand, since that would refuse a
long list of words on an ordinary long line.

That left one search of a stored line, and one label filter's `or`, which could take many seconds. A filter's search that may make over 2²⁷ comparisons now steps
through a lazy automaton and looks at the clock as it goes, so a list of words still passes. `drop` and `keep` do the same, as does `regexp` to learn whether a line matches at all. All three are also judged beforehand.
`one_search_of_a_stored_line_is_bounded_but_a_list_of_words_is_not_refused` failed before. So did `a_search_just_under_its_limit_stops_after_a_second`, with 7.5 s. It reads the thread's CPU time, as the limit does.

**Still open.** The search for the groups of a line that matches cannot be stopped, and just under the limit of 2³⁰ it takes seconds.
`known_issue_so_does_one_that_matches_at_once_and_may_match_further_on` is expected to fail.

**Test.** `the_work_for_one_line_is_bounded_over_all_its_stages`. All five of its queries ran to their end without the fix. `wide_patterns_on_a_stored_line_are_bounded_too` has the filters, and ran for 27 s without it.

**Cost.** A look at the clock for each function call, and each stage after a template. Not timed. A line near 1 s may pass on one machine and not on another.
