# A delayed PUT undid an acknowledged change of rules

**Found by.** The outside test against the specifications.

**How it showed.** A change and its revert were acknowledged. The first attempt at the change then landed, and stood.

**Cause.** The revert gave the old bytes, and so the old ETag, for which that attempt was waiting.

**Fix.** The catalog uses the cluster's compare-and-swap client, and every object has a nonce. A file is also written where nothing seems to
differ, since a write that had got a 503 could otherwise land after it.

**Test.** `a_delayed_write_of_rules_undoes_no_later_change`.

**Cost.** Loading an unchanged file makes up to 33 PUTs, where it made none.
