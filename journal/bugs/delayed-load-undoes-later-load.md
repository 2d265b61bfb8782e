# A paused node's load undid a later one

**Found by** the outside test of rules.

**How it showed.** A node was paused for 12 s within a load. The others finished it, and a newer file got 202. On waking, the node stored its own file again, and the newer rules' samples were rewritten.

**Cause.** Only other nodes checked that a group was still the one that the intent replaces. The intent's own node applied it over anything, with its old time.

**Fix.** There is one way to apply an intent, and it skips a group that has changed since. A change that is not yet decided is planned and dated anew at each attempt.

**Test.** `a_node_that_is_paused_within_a_load_rewrites_nothing_of_a_later_one`.

**Cost.** None.
