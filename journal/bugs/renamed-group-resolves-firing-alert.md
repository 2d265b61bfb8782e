# A renamed group resolved an alert that its heir was firing

**Found by.** The outside test of the operator's tools. No release had it.

**How it showed.** An alert resolved, its group was renamed, and it fired again. Alertmanager then heard "resolved" once more.

**Cause.** A removed rule went on repeating its resolved alerts.

**Fix.** It drops them when it is removed.

**Test.** `a_removed_rule_does_not_resolve_again_what_its_heir_has_fired`, which failed before.

**Cost.** An Alertmanager that missed the first word is not told again.
