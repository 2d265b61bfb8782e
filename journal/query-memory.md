# A query's memory

Figures are single runs on a shared machine with a load average of 50 to 110, so CPU time is the steadier one. Version 0.1.0 was
built with link-time optimisation, and the others without.

## The problems

- The outside check with `--crowd 200000 --flush-interval 2m --split-roles` (seed 20050) got 452 refusals of plain sums, at 204 MiB
  of query memory. Counting the incident's hottest name needed 18 GiB.
- A query that could never fit was often told, with a 503, that other queries held the memory, on an idle node.
- In a storm of heavy queries, 29 to 52 of 280 dashboard queries failed.

## Where the bytes went

"Over 1 KB a series" was the wrong unit. A build that logged each task in that check showed:

| | |
| --- | --- |
| A decoded row of labels | 85 bytes, of which `pair_rows` is 8 |
| Its hit | 96 bytes |
| Rows of labels that one task covers, where that is over 100,000 | median 305,000, p90 937,000, most 2,300,000 in 18 databases |
| The unflushed snapshots of one task | at most 4.5 MB |

So a row cost 181 bytes, and a series has a row in every epoch that the query meets, introduced or sampled. A task held all its
rows at once: a family could not be cut, and eight slices were prepared together. The unflushed snapshot, `pair_rows` and the
threefold charge for replies were all suspected, and none mattered to a sum.

## Why a family could not be cut

An id is a family and an ordinal, given in order of arrival. The copies of one series, in other epochs, as replicas, or after it
ended and came back, have unrelated ids. Nothing is whole until every label of the family has been seen.

| Option | |
| --- | --- |
| Smaller dictionaries | At best a constant, and memory would still follow series times epochs. Not built. |
| Split a shard's keys when it fails | Serves every signal. But each piece still loads the family's labels, since ids are not in key order, and a hopeless query is tried many times. Not built. |
| Files in order of hash | Streams in one pass. A new format, and it scatters a pod's series, which compression and filters rely on. Not built. |
| **Keep only hashes, and make passes when those are too many** | Built. |

`read/join.rs` decodes labels in waves of a sixteenth of the query's memory, and keeps a hit of 48 bytes, with the hash. Pages are
kept while they fit in another sixteenth, so a small query does what it did before. Otherwise a part decodes its own few again. When
the hits pass an eighth, the pass gives up the top quarter of its range of hashes and carries on, so nothing is planned or started
over. Slices share that quarter of the memory through a semaphore. Listings join nothing, and now cut a family anywhere.

The first version passed the check, but one task still held 163 of 204 MiB. Parts were sized by samples alone, and 16 of them with
their labels could take half. Sized by all they hold, the most was 141 MiB. After that, passes were kept from overlapping, which
was not measured again. Seeds 20050 and 20052 pass.

`experiments/overload/hot_name.py`, with one name in two epochs, 8 cores, and default query memory. CPU is the range over `count`
and `sum(rate)`, first cold and then warm:

| Series | `--memory` | Now | 0.2.0 | 0.1.0 |
| --- | --- | --- | --- | --- |
| 3M | 1 GiB | 37 to 53 s, 14 to 16 CPU-seconds, peak 608 MiB | 422 | 422 |
| 3M | 16 GiB | 4.0 to 5.9 CPU-seconds, peak 2,248 MiB | 4.2 to 6.5, peak 1,891 MiB | 4.1 to 9.4, peak 1,871 MiB |
| 14M | 16 GiB | 12 to 19 s, 26 to 33 CPU-seconds, peak 4,945 MiB | 503, on an idle node | not run |

The last row was measured before parts were made smaller. Passes cost the square of a family's size, and on a small node each wave
waits for the store. So memory no longer bounds a sum, and the time-out does.

Warm, with the result cache off: CPU milliseconds of two nodes on copies of one bucket, asked in turn. It had an hour of 360,000
series, 174,000 of them under the name.

| | 0.2.0 | Now |
| --- | --- | --- |
| One pod's series, instant | 2.45 | 2.47 |
| One service's `sum by (le) (rate)`, 121 steps | 51.5 | 46.8 |
| The same without the sum, 19 MB | 132 | 128 |
| `sum(rate)` of the name, 121 steps | 1,238 | 1,230 |
| The same, instant | 305 | 278 |
| `count` of everything | 802 | 751 |
| The name's values of `pod` | 68 | 66 |

## The largest answer

0.1.0 charged a worker's reply once, and nothing for labels as JSON. 0.2.0 charged it three times. PromQL now charges what it decoded
and what it will print. Series that fit in 204 MiB, with about 135 bytes of labels, to within 3% or 1,000:

| | 0.1.0 | 0.2.0 | Now |
| --- | --- | --- | --- |
| A range query of 240 steps | 13,000 | 10,000 | 14,000 |
| `/series` | 1,568,000 | 528,000 | 592,000 |
| An instant query | 1,184,000 | 488,000 | 464,000 |

The last two cannot honestly return to 0.1.0's: at those sizes the labels alone nearly fill the limit, and their JSON is larger
still. Only a reply that is printed while it is sent would do better. LogQL and TraceQL still charge three times.

## Whose memory it is

Each task had a limit of its own, and the pool knew only a total. So a task was "crowded" by its own query's replies, timed out
behind its own siblings' turns, and a query's reply was refused for memory that its own tasks held.

Now a task's limit includes what its query holds on that node, and a task that runs again first waits for its siblings, with no time
limit. The pool counts by standing: what cannot be run again, then turns, then first attempts. A claim ignores later standings,
which notice within 50 ms and stop. For that moment the pool can be overdrawn, and only the measured headroom bounds it.

## Storms

`storm.py --queriers 66 --kinds 11`, two nodes of 1 GiB on two cores, with 4% of Larkspur:

| | Dashboards failed | p99 | Peak MiB |
| --- | --- | --- | --- |
| 0.2.0, three runs of 60 s | 29, 40 and 52 of about 280 | 23 to 29 s | 711 to 749 |
| Two modest turns before the large one, two runs | 2 and 0 | 24 to 28 s | 726 and 763 |
| And named tasks first, three runs | 1, 3 and 0 | 8 to 13 s | 712 to 824 |
| The same for 240 s, with writes and dashboards in the first 90 | 0 of 432 | 8.6 s | 836 |

The guess was that dashboards were small, and were stopped for lack of headroom. A log of attempts showed that nearly a quarter of their
PromQL tasks take 7 to 14 MB, just over the 6.4 MB that counts as small, and so queued behind every heavy task. A heavy task cannot be
told from them when it is first refused, but it soon outgrows an eighth of the pool. That ended the failures and left waits of 10 to
24 s, so tasks that name nothing now join that queue two at a time. The last two runs also had queries slowed for writes.

The one remaining failure that was examined had waited 10 s for one of its tenant's 64 places, which 66 heavy clients fill.

## The floor

The reader clips both the selection and each snapshot's bounds to the retention floor, which looked like one thing done twice. The
selection goes only to owners, who must not pick an expired sample as a series' witness. The bounds go only to readers of files, and
to the result cache. Both stay.
