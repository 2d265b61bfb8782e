# A paused node's load undid a later one

**Found by** the outside test of rules.

**How it showed.** A node was paused for 12 s within a load. The others finished it, and a newer file got 202. On waking, the node stored its own file again, and the newer rules' samples were rewritten.

**Cause.** Only other nodes checked that a group was still the one that the intent replaces. The intent's own node applied it over anything, with its old time.

**Fix.** There is one way to apply an intent, and it skips a group that has changed since. A change that is not yet decided is planned and dated anew at each attempt.

**That was not enough.** The test passed and the script still failed. The paused node had not had the reply to its first write, so it took that write for lost, and made it again. An object now names the requests that it has decided in the last 5 minutes. A lone group had the same fault.

**Tests.** `a_node_that_is_paused_within_a_load_rewrites_nothing_of_a_later_one`, and `a_load_of_rules_whose_reply_the_store_lost_undoes_no_later_one` on real nodes.

**Cost.** About 80 bytes in an object for each recent request.
