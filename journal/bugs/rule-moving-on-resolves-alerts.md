# A second rename resolved alerts that held

**Found by.** The outside check of alerts, three times in two runs. No release had it.

**How it showed.** An alert that held was resolved just as its rule was renamed again, and fired some seconds later.

**Cause.** A rule that had been removed long before still waited for its heirs. It looked when one heir was deleted and the next not yet stored, and found none.

**Fix.** It also waits 10 s, or through an outage, after any other group has lost a rule of its name.

**Test.** `a_rule_that_moves_on_before_it_is_evaluated_ends_nothing`, which failed before.

**Cost.** Such a rule ends that much later.
