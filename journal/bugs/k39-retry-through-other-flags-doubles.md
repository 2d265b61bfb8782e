# A resend through a gateway with other flags counted twice

**Found by** an outside test.

**How it showed.** One of two nodes had another `--otlp-promote`, `--otlp-suffixes` or `--replica-labels`, as in any rolling change. A delta of 5 that went to both counted as 10.

**Cause.** Those flags shape a sample's stored labels, and each belonged to a node.

**Fix.** They are [stored in the policy, and dated as relabelling is](../what-a-sample-is-stored-as.md#flags). A gateway's flag only asks for a change.

**Test.** `relabelling::a_gateway_with_other_flags_changes_labels_for_all_and_doubles_neither_a_resend_nor_a_sum`, and the guard in `otlp/identity.rs`.

**Cost.** A gateway that changes a flag is ready some seconds later, and the affected requests wait meanwhile. Taking a flag away no longer undoes it.
