# A map that was stored again unchanged stopped all elections

**Found by.** The outside test against the stores' specifications.

**How it showed.** On MinIO the map was encrypted in place. No coordinator wrote it again, and writes stopped at the horizon.

**Cause.** A node kept the tag with which it first saw a generation, so every swap was refused. The built-in store's tags are hashes of the
content, which hid that.

**Fix.** A node takes the tag of its latest read. A coordinator whose swap finds the same map under a new tag tries again, and stays in
office. The built-in store now gives a new tag to a PUT that asks for encryption.

**Test.** `sim::spares::a_map_that_is_stored_again_with_a_new_tag_stops_neither_its_coordinator_nor_an_election`, which failed before.

**Cost.** None.
