# An alert was resent with a later start after an outage

**Found by** an outside test of the operator's tools, once, and then shown in simulated time.

**How it showed.** After 40 s without a map, a LogQL alert that had held throughout was sent with a new `startsAt`.

**Cause.** A group that waits looks for alerts at the present. While records were missing it did not find this one, and it then took it for new.

**Fix.** Such a look keeps the start that Alertmanagers have heard. Only the group's own times change it.

**Test.** `outages::an_alert_whose_records_were_late_keeps_its_start`, which failed before.

**Cost.** An alert that really ended and began again meanwhile has its old start until its group has caught up.
