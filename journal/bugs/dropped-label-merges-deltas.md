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

## The first fix doubled a resend across the upgrade

**Found by** the outside test of the fixes to writes, as `relabelled-delta-doubles-across-upgrade`.

**How it showed.** One replica's delta went through a gateway of 0.5.0, and another's through a new one. The first was then retried through the new one, and counted twice.

**Cause.** The rival won the claim by the stored labels, which 0.5.0 had never made, so the retry lost it and moved.

**Fix.** A point dated before cluster version 4 claims by its sent labels too, and only that claim moves it, with 0.5.0's draws. So it has one place in both releases, which also ends the case under Cost above.
If it loses a claim by the stored labels there, it is refused as a conflict. Going back wholly to 0.5.0's claims for those times would have merged equal deltas in silence again.

**Test.** `a_relabelled_delta_that_0_5_0_stored_counts_once_when_it_is_resent_after_a_rival` failed before.

**Cost.** In an upgraded bucket, of the merged deltas of one millisecond before version 4, one counts and the others are refused by name. A retry of the one that counts can be called a conflict too.
Such points also keep a hidden series for each sent one, as in 0.5.0.

## A retry across a new rule (open)

The same test found `new-rule-doubles-resent-histogram`. Two replicas' histograms were stored, a rule then merged only their buckets, and both were retried. One lost the buckets' claim and moved as a whole, so its `_count` and `_sum` counted twice.
No fix was tried. Moving each claim's series alone would cure it, but would part a point's buckets from its count.
`known_issue_a_histogram_that_is_retried_after_a_new_rule_on_its_buckets_counts_once` is expected to fail.
