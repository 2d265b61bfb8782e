# A node that woke from a pause with its clock refused current records for good

**Found by.** The outside test of the core.

**How it showed.** After 50 s, with a max-future of 10 s, current lines got 400 `too_new`.

**Cause.** A record that was far past the horizon, by a map that looked fresh and an estimate of the store's time on the same clock, was
refused with no look at the bucket.

**Fix.** A final refusal rests on a GET of the map that is sent after the request came. One as too new also rests on the store's timestamp
of a probe that is written then.

**Test.** `sim::freshness::a_node_whose_clocks_stood_still_refuses_no_current_record`, which failed before.

**Cost.** A request with a record that is too new waits up to 0.5 s and four round trips. While such records keep coming, a node makes up to
two PUTs a second.

**What did not work.** The GET alone is not enough. If the coordinator was paused too, as in a cluster of one, the bucket confirms a map
whose own time is as old.
