# Alerts that sorted last were never sent

**Found by.** The outside test of clients.

**How it showed.** With 20,000 alerts and a second for each request, renewals took the front of the queue before its end was reached.

**Cause.** The queue was a map sorted by labels.

**Fix.** It is served in turn, and a newer word keeps the older one's place. A batch that fails goes to the back, so one that is always
refused keeps back no other.

**Test.** `every_alert_has_its_turn_with_a_slow_alertmanager`.

**Cost.** None measured.
