# An alert that began and ended while its group waited was never sent

**Found by.** The outside test of the operator's tools. No release had it.

**How it showed.** `ALERTS` had it firing for 65 s, and Alertmanager notified nothing.

**Cause.** A waiting group starts no alert on what it records, and it sent nothing from the times that it then made up.

**Fix.** A made-up time of the last minute and interval sends the alerts that no later evaluation has sent.

**Test.** `an_alert_that_began_and_ended_while_its_group_waited_is_sent`, which failed before.

**Cost.** Such an alert is late, and its end may follow at once, within Alertmanager's `group_wait`.
