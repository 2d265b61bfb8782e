# A recording rule that read `ALERTS` did not run in its turn

**Found by** the outside test of rules, beside a real Prometheus.

**How it showed.** A group counted `ALERTS` before and after an alert, and a second alert watched the later count. That fired 2 times for Prometheus's 6, and the two counts came to be equal.

**Cause.** Recording rules were ordered only among themselves. A pass did not wait for an earlier alert, and a revision saw a later one.

**Fix.** Later alerts are hidden as later recording rules are. A pass waits for the earlier alerts that a rule reads, until the group's next time at most. It first stores which rules it has finished, since those alerts may be waiting for them.

**What was rejected.** Leaving the rule to a round, as if it had failed. That holds back the whole group's progress, which the alert waits for.

**Test.** `recording_rules_see_an_alert_in_its_turn`.

**Cost.** One more checkpoint, and a few reads, for each such rule at each time. Other groups pay nothing.

**What is left, by reading.** During and just after an outage a pass does not wait, and its sample is revised later. An edit that moves an alert past such a rule begins no new version of that rule.
