# Expiry stood still while the store took no writes

**Found by** reading the code, and shown by an outside test.

**How it showed.** All PUTs failed for a minute. Lines were returned 45 s after they had expired.

**Cause.** Nodes hid no further than the map's time, which only a PUT moves.

**Fix.** They add how long the map has gone unwritten, by the store's clock. The node's own clock still bounds the result.

**Test.** `records_expire_while_the_store_takes_no_writes`, for the cluster's retention and a tenant's. The simulation's clients were owed every record that was within the retention by the map's time, which required this bug. They are now owed those that are within it by the true time.

**Cost.** None.

**Rejected.** Leaving the map's time out. It is what keeps a wrong store and a single wrong node from hiding records.
