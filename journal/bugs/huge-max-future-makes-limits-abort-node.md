# With the longest max-future, a change of limits aborted the node

**Found by** the outside test of the operator's tools.

**How it showed.** After `treering settings --max-future 18446744073709551615s`, `treering limits` made its node panic.

**Cause.** A change of the policy adds a step of the horizon to that duration, which overflowed.

**Fix.** The sum saturates there, and in the deletion of a tenant and the upgrade, which had the same one. Refusing such a setting would not have helped a cluster that has it.

**Test.** `the_policy_can_be_changed_under_the_longest_max_future`, in the simulation.

**Cost.** None.
