# A slow pattern on spans ran on after its query had ended

**Found by** a reading of the code, after the same was fixed for lines.

**How it showed.** A wide pattern over long attributes kept its cores for minutes after the client had left or the time-out had passed.

**Cause.** Storage tests all of a batch's values without a pause, and one search could not be interrupted. Evaluation stopped when the task that waited
for it was dropped, but that task needs a core too, and evaluations could hold them all.

**Fix.** Both now ask the query's account, between values and inside a long one. Storage passes everything from then on, which a prefilter may do.
At first storage did not ask before short values. 60 patterns over 200,000 of those then kept a core for 4.7 s after a time-out of 1 s, so now it always asks.

**Tests.** `a_slow_pattern_gives_up_its_only_core_when_the_client_leaves` and `a_pattern_is_not_run_on_short_values_once_its_query_has_stopped`, which failed before.

**Cost.** A counter in each step of an evaluation, and a look at the account for each value that a pattern is run on. Neither was measured.
