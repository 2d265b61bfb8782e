# Equal deltas of replicas with one resource counted once

**Found by.** An outside test of the clients. 0.3.0's manual admitted the rule, and we had taken it for a matter of chance.

**How it showed.** Micrometer's source aligns each interval to its step. Ten made-up replicas without `service.instance.id` sent counts of 1 to 5 in that shape.
In separate requests 83 were acknowledged and 45 read, and in one request 97 and 44. Nothing was refused.

**Cause.** A delta is known by its series, start, end and value. Equal ones in a request were numbered only if they had no interval.

**Fix.** They are also numbered if both ends are whole seconds. The first keeps its fingerprint, so a resend across the upgrade adds only those that 0.3.0 had lost.
With finer ends, two equal points are far more likely a retry that a collector put beside its original, and still count once.

All such replicas want one millisecond. Of 100 with different counts, 2 found none in four attempts and were refused. There are now eight, of which the first four are as before.

**Tests.** `equal_deltas_of_aligned_intervals_all_count_in_one_request_and_a_resend_adds_none` and `the_deltas_of_a_hundred_aligned_replicas_all_find_a_millisecond` failed before.

**Cost.** An aligned delta counts twice if a collector puts a retry in the same request as its original. That is the price of not losing the other replica's.
A crowded request can take four more round trips.

**Second fix, for separate requests.** The proof below holds for requests with the same bytes, but any one equal delta was lost, however the rest of its request differed.
A retry never contradicts its original. So a resource without `service.instance.id` that loses the claim of any aligned delta is another replica's export, and each of its deltas then goes by a hash of them all.
Claims never change, so a resend loses the same claim and ends in the same places. Nothing new is stored, and a lone sender loses no claim, so for it nothing changes.

Three real nodes, with a store of 20 to 200 ms, took about 18 counts of 0 to 4 from each replica, in requests of their own. After the fix, resending all, alone or three to a request, changed no total.

| Replicas | Read of acknowledged, before | After | A request's median, before | After |
| --- | --- | --- | --- | --- |
| 2 | 63 of 69 | 69 of 69 | 1.1 s | 1.1 s |
| 10 | 169 of 401 | 401 of 401 | 1.4 s | 1.6 s |
| 100 | 200 of 3,681 | 3,681 of 3,681 | 1.1 s | 1.6 s |
| 30, while a node is killed | 200 of 1,070 | 1,070 of 1,070 | 3.8 s | 3.5 s |

`aligned_replicas_that_differ_in_any_delta_all_count_once_in_any_requests` failed before.

**Its cost** falls on the senders that were losing deltas. A later replica's export counts again if a resend divides it, or if 0.3.0 stored it and it is resent after the upgrade, or the other way round during one.
With ten replicas that had sent 356, 0.3.0 read 180, and a resend of 27 after the upgrade made that 207. Both are expected to fail, as `known_issue_a_later_aligned_replica_…`.
Each replica also needs a millisecond for each delta, so with several hundred some are refused as a `conflict`.

| Also weighed | Why not |
| --- | --- |
| Every aligned export goes by its hash | A lone sender's resend would count twice, in pieces or across the upgrade |
| A second claim that names each delta's export | It is right across the upgrade, but takes a round trip and a hidden series more for every aligned sender, and a lone one's pieces count twice |

**No fix where two exports agree in every delta that both have (open),** or where a collector has joined several under one resource. Two histories give the same bytes, and need 4 and 2:

1. Two replicas each send a count of 2 for one minute, through one collector.
2. One sends it, the reply is lost, and the collector sends it again.

The sender's address would not do: it is the collector's in both, and changes when a sender restarts.
`known_issue_equal_deltas_of_aligned_intervals_all_count_in_separate_requests` is expected to fail.

**Ended** by [refusing deltas with no sender, and knowing a delta by its whole point](../otlp-deltas.md).
