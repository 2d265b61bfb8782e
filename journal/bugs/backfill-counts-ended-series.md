# A backfill within the series limit was refused for good

**Found by.** The outside test of metrics.

**How it showed.** With 200 active series and a limit of 1,000, 7,200 of 19,200 samples got 400.

**Cause.** The limit counted the series that a writer held. It can forget one only after a flush, so all that a backfill named in five minutes
counted at once.

**Fix.** The count no longer follows the memory. For each tenant the writer keeps how many series began, and how many had their newest sample, in
each tick of four minutes. Those active in any time are all, less those that began later and those that went idle earlier. A new series is
weighed against the peak of that number over its own time. So history may come forwards, backwards, in one request, or beside live series that fill
the limit, and a flood of old series is still refused. Sweeps only free memory, and one is now also due after each flush while more
series are held than the limit.

**Rejected.** Answering 503 and asking for a flush: a tenant that is truly at its limit, with a few late series, would have whole requests held up.
Taking idle series out of one count: an import beside live series would either be refused, or take the live ones out.

**First attempt.** It weighed a new series against all whose lives met its own. An import takes one metric after another, so a steady
series met every pod that had come and gone beside it, and was refused. `a_long_series_is_weighed_against_the_most_that_are_active_at_once`
showed that.

**Test.** `limits::a_backfill_within_the_limit_is_stored_in_any_order_with_no_flush` and
`an_import_beside_live_series_has_the_same_limit_and_frees_none_of_theirs`. Both failed before the fix.

**Cost.** Four small updates for each series every four minutes, whose time was not measured. Between two flushes a backfill may hold more series
than the limit, within the memory of the writer's tables.
