# An alert that was sent but never stored is left to lapse (open)

**Found by.** The outside check of alerts.

**How it showed.** An alert fired during an outage, its group was renamed, and all nodes were killed. Its condition ended while they were down. Alertmanager
was never told, and the alert lapsed after four minutes.

**Cause.** Alerts are sent although writes fail, so no checkpoint may list one. A live group's next evaluator finds it again, since it makes up the times.
A deleted group is stored without its rules, and ends only what its checkpoint has.

**What was tried.** A deleted group now finishes its times on a node that still has its rules, which does not survive the kill. Keeping the rules of deleted
groups for their hour would, but was dropped on paper: a tenant that stores and deletes groups would pass its limit on rules' memory many times over.

**Test.** `known_issue_an_alert_that_was_sent_but_never_stored_is_resolved_with_its_group` is expected to fail.
