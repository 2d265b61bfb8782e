# An edited running total never ended its former series

**Found by** the outside test of the operator's tools.

**How it showed.** On three nodes, 6 of 9 groups still showed the former series two minutes after an edit, with samples from after it.

**Cause.** A node that learns of an edit late has times to make up, so its pass leaves the rule to a round. The pass counted that as a failure, and a former version may not end beside a successor that has failed. That repeated in each pass.

**Fix.** Only a rule that fails counts as failed.

**Test.** `an_edited_running_total_ends_its_former_series_although_its_node_learns_late` failed before.

**Cost.** None.
