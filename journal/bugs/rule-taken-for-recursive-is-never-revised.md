# A rule was taken to read itself, and was never revised

**Found by.** The outside test of rules and alerts.

**How it showed.** `count({job="api"})` lacked a sender that was 20 s late.

**Cause.** A matcher was taken to pass for any label that the rule did not set, although its result could not have that label.

**Fix.** The syntax tree tells which labels a result may have. Rules that do read themselves are [revised too](alert-sees-later-rule-of-its-group.md).

**Test.** `a_rule_whose_result_lacks_a_label_that_it_selects_by_is_revised` failed before.

**Cost.** None.
