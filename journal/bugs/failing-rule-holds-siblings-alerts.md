# A rule that needed a lost file held back the alerts on its siblings

**Found by.** The design of [revisions](../revisions.md), which left it.

**How it showed.** Alerts on all that the group recorded neither fired nor ended for 5 minutes.

**Cause.** A group's progress was one number.

**Fix.** Unless there has been an outage, the checkpoint lists the rules that have missed times and those that read them. Only alerts on these wait.

**Test.** `a_rule_that_needs_a_lost_file_holds_back_only_the_alerts_that_rest_on_it` failed before.

**Cost.** None.

**After a takeover** the whole group still waited, since the new evaluator took any doubt for an outage's. It now goes by that list. `even_after_a_takeover` failed before.

**After an outage** the whole group waited too. That doubt ends by a round once all times are recorded, which a failing rule never allows.
The doubt now lists the rules that it has cleared. While a rule fails, the round is made for those that neither fail nor read one that does, and again when it recovers.
A rule that fails during that round stays in doubt. The checkpoint's list of blocked rules carries this to a successor, so its format is the same.

Merely ignoring failing rules was dropped on paper: when one recovers, alerts would trust its times before they are revised.

`after_an_outage_a_rule_that_needs_a_lost_file_holds_back_no_alert_on_its_siblings` was an expected failure. `beside_a_failing_rule_an_outage_ends_no_alert_whose_sender_resends` checks that no rule is cleared too soon.
