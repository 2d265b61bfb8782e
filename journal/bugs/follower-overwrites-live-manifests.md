# A follower overwrote the manifests of nodes that had started on its copy

**Found by** an outside test of the manual's steps for moving back.

**How it showed.** Nodes started while a round was comparing 184 manifests. The round put the source's manifest over an owner's claim. The owner went on acknowledging into a log that no manifest listed, and after a restart those lines were lost.

**Cause.** A round checked the map before and after its manifests, and replaced whatever it found in between.

**Fix.** [A round counts whole, or not at all](../rounds-of-a-copy.md). The first node ends a committed round, and then swaps the map, which every later round needs.

**Test.** `sim::stopped_rounds::a_round_that_stands_at_any_request_lets_nodes_start_and_then_changes_nothing` holds a round at each request, starts two nodes, lets the round go on, and compares the objects. It failed before, at the first request.

**Cost.** A few more requests in a round, which that entry counts.
