# Replacing a rule's token left a gap

**Found by** the outside test of the operator's tools.

**How it showed.** A group with `source_tenants` was stored again 40 s after its token was replaced. Those 40 s were never recorded.

**Cause.** A query that was refused for good, as for a right or a limit, counted as that time's answer.

**Fix.** Such times are revised once the rule succeeds at the present. Each gets one more try, so a rule that keeps passing a limit does not loop.

**Test.** `the_times_that_a_rule_had_no_right_to_are_recorded_once_it_has` failed before.

**Cost.** One more evaluation of each refused time.
