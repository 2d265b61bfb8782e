# Sixty requests with a policy header took a node past its memory

**Found by** an outside test of 0.6.0.

**How it showed.** Each header of 3 KB compiled to 70 MiB, and the node passed 2 GiB.

**Cause.** The guard compiled the patterns on the threads that serve sockets, before a request had anything to charge them to.

**Fix.** A header with patterns is compiled on an account of the budget, after its caller's rights are checked, and stays charged until its reply. See [a team's world](../a-teams-world.md#selectors).

**Test.** `teams::a_policy_header_is_counted_before_it_is_compiled_and_confines_the_sources_of_rules`, on a real node.

**Cost.** Such a request can get 503 when the node is short of memory. The sixty now get 400, and the node peaks at 212 MiB.
