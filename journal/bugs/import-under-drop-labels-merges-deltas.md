# An import lost deltas that the target's relabelling merged

**Found by** the outside test of the operator's tools.

**How it showed.** Three pods had sent 5 each at one time, and the target dropped `instance`. It had 5 after the import, which said that all samples were stored.

**Cause.** An import sends by remote write, where deltas make no claims. Equal samples of one series and millisecond pass for resends.

**Fix.** From a Treering, the import reads the target's rules, and adds up the deltas that they put in one place. The source's claims say which series are deltas.
Exponential histograms, and untyped series with no claims, as from 0.5.0, are not added: the import names the metric and exits with an error.

Moving each to a millisecond of its own was weighed. It would double what was also sent to the target, where a sum is only refused as a conflict.

**Test.** `deltas_that_the_targets_rules_merge_are_added_up_or_named` failed before.

**Cost.** Under such rules, one or two more reads for each metric and window. Not measured. Metrics are read one at a time, so a rule that gives two metrics of deltas one name can still merge them in silence, as can an import with no right to read its target.

**The fix doubled deltas that the target had got before its rule,** as the outside test of it showed (`import-after-new-rule-doubles-all-deltas`). They were added up before the import looked for them in the target.
It now looks first. `deltas_that_the_target_got_before_it_had_a_rule_are_not_added_up` failed before.

All of this was later [replaced by sending the claims](import-of-deltas-is-not-exact.md).
