# A series that passed between rules lost a value

**Found by.** A lead from the outside test of clients, shown by a test in the project.

**How it showed.** One rule ended a series, a second read it, and a third gave it at the same time. That time had no value.

**Cause.** The stale marker was stored for the second rule's sake, and the value was then a conflict.

**Fix.** A marker waits for the end of the pass if a later rule has the series' name.

**Test.** `a_series_that_passes_to_a_later_rule_keeps_every_value`.

**Cost.** A rule between the two sees the series' previous value.
