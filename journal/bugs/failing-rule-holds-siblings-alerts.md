# A rule that needed a lost file held back the alerts on its siblings

**Found by.** The design of [revisions](../revisions.md), which left it.

**How it showed.** Alerts on all that the group recorded neither fired nor ended for 5 minutes.

**Cause.** A group's progress was one number.

**Fix.** Unless there has been an outage, the checkpoint lists the rules that have missed times and those that read them. Only alerts on these wait.

**Test.** `a_rule_that_needs_a_lost_file_holds_back_only_the_alerts_that_rest_on_it` failed before.

**Cost.** None. After an outage or a takeover, the whole group still waits.
