# A new rule in a slow group kept other alerts from firing

**Found by.** The outside test of rules and alerts.

**How it showed.** A group with `interval: 2m` was edited. Alerts of a 2 s group that might read it held for 40 s, and were never sent.

**Cause.** A rule with no progress in a checkpoint counted as owing every time since its group was created.

**Fix.** A recording rule owes the times from its own start, or from the creation of its group if it replaces a namesake there. An alerting rule with nothing left to settle owes those from its group's last change.

**What did not work.** To find `{alertname="X"}`, every selector without a name was first taken to read `ALERTS`. Two such rules then waited for each other at every time, and
`an_ended_alert_goes_while_its_group_keeps_moving_after_an_outage` failed. A rule now has to name `ALERTS`, `alertname` or `alertstate`.

**Test.** `a_new_rule_in_a_slow_group_keeps_back_no_alert` failed before.

**Cost.** None.
