# The rivals of standbys: a spill, and logs at gateways

**Problem.** Every request waits for every owner's log. [Standbys](followers.md) shorten a fault to about a second, but leave that dependence. Two designs remove it.
Either would win if it kept all four promises at a like price.

| Design | A request is acknowledged when | A lost owner is replaced by |
| --- | --- | --- |
| Standbys | Each owner has judged its part, and stored a slot | A warm standby |
| Spill | The same, but a part that is 210 ms past its tick goes into the gateway's own log | A lease, a map and a cold opening |
| Logs at gateways | The gateway has stored one slot. Owners learn of it afterwards | The same |
| The same, judged first | Owners have judged and reserved its samples in memory, and the gateway has then stored one slot | A warm standby |

`experiments/followers/rivals.py` plays ten minutes of ticks through all four, with the same PUT times and the same three lost owners. Half of the nodes own.
It is a timing model, not the product's simulation: it has no CPU time, and takes a cold opening to need 5 s, the shorter of the two in the full incident. Queries name one metric, which lies in four ranges.
The longest waits are those of three faults, so they move by 300 ms between draws. Times are in ms.

| Store | Nodes | Design | Write p99, p99.9, longest | Longest wait of a query | Queries over 1 s | Nodes that a query asks | PUTs a second | Bytes logged twice | Acknowledged unjudged |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20 to 200 ms | 48 | **Standbys** | 479, 841, 1,162 | 759 | 0 | 4 | 87 | 0 | 0 |
| | | Spill | 531, 643, 691 | 7,455 | 1.0% | 48 | 94 | 0.15% | 3.6% |
| | | Logs at gateways | 454, 475, 485 | 7,500 | 1.0% | 48 | 175 | 0 | All |
| | | Judged first | 468, 839, 1,200 | 760 | 0 | 48 | 175 | 0 | 0 |
| | 480 | **Standbys** | 482, 643, 868 | 443 | 0 | 4 | 873 | 0 | 0 |
| | | Spill | 529, 644, 693 | 7,573 | 0.8% | 480 | 936 | 0.02% | 3.6% |
| | | Logs at gateways | 453, 474, 485 | 7,579 | 0.9% | 480 | 1,745 | 0 | All |
| | | Judged first | 467, 662, 1,052 | 738 | 0 | 480 | 1,745 | 0 | 0 |
| Like S3 | 48 | **Standbys** | 590, 742, 931 | 635 | 0 | 4 | 87 | 0 | 0 |
| | | Spill | 537, 601, 720 | 6,664 | 0.8% | 48 | 113 | 0.65% | 3.4% |
| | | Logs at gateways | 418, 482, 657 | 6,678 | 0.8% | 48 | 175 | 0 | All |
| | | Judged first | 433, 735, 995 | 642 | 0 | 48 | 175 | 0 | 0 |
| | 480 | **Standbys** | 695, 747, 951 | 614 | 0 | 4 | 873 | 0 | 0 |
| | | Spill | 581, 630, 765 | 6,751 | 0.5% | 480 | 2,164 | 0.54% | 3.5% |
| | | Logs at gateways | 417, 473, 681 | 6,972 | 0.5% | 480 | 1,745 | 0 | All |
| | | Judged first | 434, 759, 1,088 | 669 | 0 | 480 | 1,745 | 0 | 0 |

The rows for S3 hedge as 0.4.0 did. [fewer-logs.md](fewer-logs.md#the-tail) has what an earlier hedge gains.

## The promises

| | Spill, and logs at gateways | Judged first |
| --- | --- | --- |
| 1. Acknowledged records survive | Kept | Kept |
| 2. Each is returned, once | **Broken.** Only an owner's table can judge a conflict. Two gateways acknowledge two values of one sample, and one is never returned | Kept, if a query asks every gateway for its position, and a standby reads every gateway's log before it judges |
| 3. Routing by time | Kept | Kept |
| 4. Refusals are explicit | **Broken.** A series past its tenant's limit is acknowledged, and then either dropped or let past the limit | Kept |

## Choice

**Standbys.** The two rivals that hide a fault from senders do it by acknowledging what nobody has judged. They also move the wait to queries: the dead node was a gateway too, so every query in the cluster
waits until its log is sealed, and those of its ranges wait for the cold opening. With standbys beside it a spill would lose that wait and most of its unjudged writes, but not all.

I expected the spill to be cheap in PUTs. At 480 nodes on S3 some slot is late in most ticks, and every gateway then spills, so it costs more than logging everything at gateways.

**Judged first is the one to keep in mind.** It alone keeps the promises and meets the gate of 500 ms on S3 at 480 nodes, because a request waits for one PUT and not the slowest of 240. It needs standbys all the same, and gains nothing in a fault.
It doubles the PUTs, which is $260 a month at twelve nodes. It makes every query ask every node, and a cold opening read every log. Its protocol is not modelled.
