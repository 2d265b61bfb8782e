# An alert that read its own `ALERTS` was resolved after an outage

**Found by.** The outside test of rules and alerts.

**How it showed.** A rule that fires above 80 and holds down to 70 was resolved at 75.

**Cause.** Up to 60 times were settled by one query, so none saw the samples of the time before.

**Fix.** A rule that may read its own alerts settles one time at a time. So does one with `start()`, `end()`, `step()` or `range()`, by the test that recording rules use.

**Test.** `an_alert_that_reads_itself_holds_through_an_outage` failed before.

**Cost.** Such a rule takes a query and a write for each missed time.
