# A template's query missed what its group had just recorded

**Found by.** The outside test of clients.

**How it showed.** An annotation quoted the value of the evaluation before.

**Cause.** Only the metrics of `expr` decided whether a rule waits for earlier samples.

**Fix.** A rule with `query` in a template may read anything.

**Test.** `a_templates_query_sees_what_an_earlier_rule_has_just_recorded`.

**Cost.** Such a rule waits for one write.
