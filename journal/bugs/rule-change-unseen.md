# Other nodes missed a change of rules for minutes

**Found by.** The outside test of clients.

**How it showed.** One SlowDown on `rules/changed` gave a 202, and other nodes ran the old rules for up to 5 minutes.

**Cause.** That PUT was tried once, and its failure only logged.

**Fix.** It is retried like any other, and the request gets 503 if it never succeeds.

**Test.** `every_node_sees_a_change_of_rules_although_the_store_throttles_its_signal`.

**Cost.** One more GET for each change.
