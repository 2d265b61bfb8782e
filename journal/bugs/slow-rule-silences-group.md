# One slow rule let its group's alerts lapse

**Found by.** The outside test of clients.

**How it showed.** Beside a rule that timed out, an alert that always held was sent once in three time-outs.

**Cause.** Alerts were sent only after the last rule, and only by a pass that was on time.

**Fix.** Each rule's changes are sent when it has been evaluated, and [renewals run apart](alerts-wait-for-failing-writes.md). Catching
up now goes on for as long as it gains, where it gave up after 30 s.

**Test.** `a_slow_rule_lets_no_alert_of_its_group_lapse`.

**Cost.** None measured. A rule that comes after the slow one still waits for it, as in Prometheus.
