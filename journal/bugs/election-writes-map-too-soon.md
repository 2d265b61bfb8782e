# An election wrote the map within a second of the last write (narrowed)

**Found by** a lead from an outside test, which saw two writes 0.81 s apart. The simulation showed it.

**How it showed.** A coordinator was cut off one way, and still had the bucket. Its successor's first write came too soon, in 13 of 45 runs with four nodes. GCS and R2 answer that with 429, and it is retried.

**Cause.** A candidate waited a lease from the coordinator's last answer. One that runs on can write after that.

**Fix.** A member polls the map at each heartbeat in the first 1.6 s of a silence. A candidate waits a second from when it first saw the version that it replaces.

**Test.** `sim::failover::nor_does_their_election_write_the_map_within_a_second_of_the_last_write` failed before.

**Cost.** Up to six more GETs for each member when the coordinator falls silent. Over 45 seeds the latest election after a kill or a pause was no later than before.

**Left as it is.** A map that lists no member is taken over at once, so that a first start, or a lone node's restart, does not wait.
