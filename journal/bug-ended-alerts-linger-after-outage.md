# A removed rule's alerts lingered after a long outage (partly open)

**Found by.** The outside check of alerts.

**How it showed.** Five conditions ended in an outage of 260 s. Renames, kills and short outages followed, and the alerts went only four to five minutes later.

**Cause.** There are two. A group's new evaluator does not send the alerts of a checkpoint that is over four minutes old, and a removed rule resolved only those that
its evaluator had sent. The former evaluator had renewed them through the outage, so they were left to lapse. And no removed rule is ended within 60 s of an outage,
while that run's faults were never so far apart.

**Fix.** A removed rule also resolves the alerts that are only in its checkpoint. It costs nothing.

**Test.** `a_rule_that_is_removed_after_a_long_outage_is_resolved_by_its_next_evaluator`, which failed before.

**Still open.** While outages follow each other, a removed rule's alerts stay. `known_issue_a_removed_rule_is_resolved_although_outages_follow_each_other` is expected to fail.

**What did not work.** Dropped on paper: not waiting once the groups of the same rule names are up to date. After an outage, the node of such a group may not yet know that it
has gained the rule, and an alert that holds would be resolved.
