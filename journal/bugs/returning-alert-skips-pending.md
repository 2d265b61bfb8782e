# An alert that lapsed and returned after an outage was never pending

**Found by.** The outside test of clients, and traced by that of rules and alerts.

**How it showed.** `ALERTS` had it as firing from its return, with its old start.

**Cause.** Settling took the start of an alert from any preview that had fired.

**Fix.** Settled times go by previews only where times were skipped.

**Test.** `an_alert_that_lapses_and_returns_after_an_outage_is_pending_again` failed before.

**Cost.** If the times are settled before the new `for` is over, the alert is resolved and fires again, as it would have in Prometheus.
