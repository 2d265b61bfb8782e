# Equal deltas counted once where relabelling merged their series

**Found by** the outside test of suspected bugs.

**How it showed.** A tenant dropped `instance`. Three replicas each reported 5 for ten aligned intervals, all got a clean 200, and the sum was 50 for 150.

**Cause.** A delta claimed its millisecond by the labels that were sent, and was stored by those after relabelling. Each replica won its own claim, and the table took the later values for resends.

**Fix.** A claim is made as each series is stored, by the stored labels. Its value has a hash of how the series differed as it was sent, so replicas conflict and move. That hash is zero where relabelling changes nothing, and those claims are as before.
A rule may touch only a histogram's buckets, so a point can have several claims, and takes the first millisecond at which it wins all. A request's decodings now also share one policy, since a change between them could have stored deltas with no claim.

| Also weighed | Why not |
| --- | --- |
| Relabel only the point's first series | A rule on `_bucket` alone would still merge |
| Claim by the sent labels first, and then by the stored ones | It is exact across the upgrade, but a dropped `user_id` would keep a hidden series for each user, and [fill the limit](dropped-deltas-fill-series-limit.md) |
| Draw every move from the new value | A moved delta that 0.5.0 stored would get another millisecond when it is resent, and count twice |
| Draw every move from the old fingerprint | Equal replicas draw alike, so only eight would fit |

So the first three attempts are drawn as in 0.5.0, and the other five from the new value.

**Tests.** `every_delta_counts_once_where_relabelling_merges_some_or_all_series_of_its_senders` failed before. `relabelling_that_merges_nothing_moves_no_delta_elsewhere` holds the draws.

**Cost.** Four or more merged deltas that are equal take up to two more round trips than other crowds do. That was not measured.
0.5.0's claims for relabelled series are not consulted. So if it moved such a delta, and both that one and its rival are resent across the upgrade in another order, one can count twice.
