# A rule that needed a lost file held back the alerts on its siblings

**Found by.** The design of [revisions](../revisions.md), which left it.

**How it showed.** Alerts on all that the group recorded neither fired nor ended for 5 minutes.

**Cause.** A group's progress was one number.

**Fix.** Unless there has been an outage, the checkpoint lists the rules that have missed times and those that read them. Only alerts on these wait.

**Test.** `a_rule_that_needs_a_lost_file_holds_back_only_the_alerts_that_rest_on_it` failed before.

**Cost.** None.

**After a takeover** the whole group still waited, since the new evaluator took any doubt for an outage's. It now goes by that list. `even_after_a_takeover` failed before.

**Still open** after an outage, whose doubt ends only for a whole group: `known_issue_or_an_outage`. Each rule would need a doubt of its own. That has not been tried.
