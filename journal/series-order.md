# Ordering series, so that a service is read alone

**Problem.** A metric's series lay in order of arrival, so one service was in every block. Its 5-minute rule fetched 71 MB for 48,000
samples, a large service's quantile 3.7 GB, and one pod without a metric name 123 MB.

**Roofline.** A rule needs its own bytes, at about one for each sample, and three dependent round trips: index, labels, samples.

Figures are from `crates/promql/examples/density.rs`, which has a generator and label names of its own (`app`, `k8s_pod_name`), checks
every answer, and gives every cold GET 200 ms. The machine was busy: CPU times of one binary differed by a fifth between runs.

## What decides the order

Only the last row was built. The others were weighed on paper.

| Option | Why not |
| --- | --- |
| Sort by labels in compaction only | Rules read fresh flushes, and every file would need a map from id to position |
| Ids that are hashes of the labels | Joins across epochs would be free, but the log and each flush would carry 12 or more random bytes a series |
| Hand out ordinals in extents, one for each service | Keeps 64-bit ids, but is state to recover, and leaves a namespace scattered |
| Learn the sort labels from the data or the queries | A series could then have different places in two epochs, and a join would need a whole metric in memory |
| **A 32-bit group between family and ordinal, from conventional label names** | A service under an unknown name is found by the index, but lies scattered as before |

The group's low bits hash the pod. That was not in the first design. Each epoch numbers a service's pods in another order, so a reader
that follows one epoch jumps about in the other's blocks. Small groups keep those jumps within a block or two, and let a hot metric
be cut into slices anywhere.

## Finding the blocks

Format 1 had a Bloom filter for each block of labels. By arithmetic, a pod without a metric name would read 45 MB of them at
Larkspur's size, as every filter must be tested. A hash table from label to block reads one 4 KB page of each file. Its pages are
padded to one size, so the manifest alone locates a page, and the look-up shares a round trip with the index. A directory of pages
would have saved the padding and cost a fourth round trip, of the five that fit in a second.

Reading through gaps of up to 256 KiB then dominated: among 6,000 pods one namespace fetched 23.1 MB and one pod 7.0 MB. Gaps are now
taken narrowest first, until they match the wanted bytes. That left 16.4 and 3.8 MB, for 116 and 82 GETs in place of 40 and 63.

## Summaries

The obvious summary is first, last, count and increase. But an increase that is added up by block rounds otherwise than Prometheus's
`last - first + resets`. So a summary is the series thinned to its ends, its extremes and both sides of each fall, and `rate` runs
unchanged on it. A test compares 14 functions with and without summaries, bit for bit.

A wrong guess: four falls a block seemed plenty. A small service's block holds days of a few series, and one restart in five hours
sent it back to full decoding. The allowance now grows with the length.

Summaries for a whole run of files would save a further read of about 430 entries a series-month, but leave a day to decode at the
window's start. By arithmetic the two cost the same, and blocks need no second index.

## Results

[A section below](#what-queries-cost-at-a-real-density) has the table. The old code was not run on this generator, so its figures above are from another.

| Target | Measured | |
| --- | --- | --- |
| A service within 3 times its bytes, plus 2 MB | 0.2 to 0.6 MB for a small one. Its 30 days are 1.7 MB, and took 2.7 | met |
| A large service's 5 minutes in 1 s | 0.74 s for 148,536 series, of which 0.6 is three GETs in turn | met |
| 30 days in 200 GETs and 1.5 s | 124 GETs and 0.7 to 1.1 s, with one run an epoch. At Larkspur's volume about 250 | met here |
| A `[30d]` rule in 10 ms | 2.0 ms for 12 series at a time, 6.9 ms for 72 | met for small services |
| 2.16M series over an hour in 3 s and 200 GETs | 4.1 s on 4 cores, and 200 GETs. It is bound by CPU, so about 3 s on 6 | not shown |
| A warm scan at 4 ns a sample | 4.3 to 7.8. Of an hour's, pco is a fifth, and finding each step's window a tenth | missed |
| A pod in 10 MB | 3.3 MB, with 42 metrics in 4 databases | met here |
| Stored bytes at most 10% more | 0.661 bytes a sample against 0.628, from `sample_stages 100 2400 50`, closed. Live it is 0.757 against 0.613, since fresh flushes stay unmerged | met |

A namespace without a metric name still reads 17 MB for 0.4 MB of samples: a block of labels and one of samples for each family, and the
gaps between them.

## What queries cost, at a real density

`cargo run --release -p treering-promql --example density -- recent 24000` runs the storage and PromQL in one process, on counters that are scraped every 6 s. Each query is `sum by (le) (increase(…))`, and its last
step is checked against a calculation of its own. Cold has empty caches, and a store in memory that takes 200 ms for every GET, with no
limit on bandwidth. Manifests are not counted. Warm uses no cached result. These are single runs on 4 cores of a busy AMD EPYC, where CPU
times vary by a fifth.

| Query | Series | Cold | GETs | MB | Warm CPU |
| --- | --- | --- | --- | --- | --- |
| `recent 24000`: 3.3M series, 12 minutes | | | | | |
| A small service's rule | 12 | 0.60 s | 23 | 0.19 | 0.08 ms |
| A small service's buckets, 5 minutes | 144 | 0.61 s | 21 | 0.25 | 0.19 ms |
| A large service's buckets, 5 minutes | 148,536 | 0.74 s | 24 | 6.6 | 96 ms, or 21 ms each for 16 at once |
| One cluster of 40 | 14,112 | 0.69 s | 101 | 13 | 19 ms |
| A namespace, with no metric name | 7,888 | 0.70 s | 280 | 17 | 10 ms |
| A pod, with no metric name | 136 | 0.63 s | 104 | 3.3 | 0.7 ms |
| `hour 90000`: one counter of 2.16M series, 61 steps | | | | | |
| A small service | 144 | 0.61 s | 76 | 0.58 | 1.0 ms |
| A large service | 161,400 | 0.92 s | 76 | 41 | 0.77 s |
| All | 2,160,000 | 4.1 s | 200 | 550 | 11 s |
| `month 60`: 30 services, 11 epochs, pods replaced daily | | | | | |
| A small service's `[30d]` rule | 372 | 0.62 s | 110 | 2.1 | 2.0 ms |
| A large service's | 2,232 | 0.63 s | 114 | 2.5 | 6.9 ms |
| A small service's panel of 720 steps | 372 | 0.67 s | 124 | 2.7 | 22 ms |
| A large service's buckets, likewise | 2,232 | 1.09 s | 124 | 14.5 | 214 ms |
| `/series` of a small service | 744 | 1.23 s | 139 | 2.2 | |

A warm scan takes 4 to 8 ns a sample over an hour or more. Over five minutes a series takes about 650 ns in all. These counters take
1.05 bytes a sample in a flush, and 0.34 once merged.

| With | What |
| --- | --- |
| Epochs | Data never moves between databases, so a named query opens four in each epoch, and pays a manifest and about three GETs for each. One with no metric name opens every database, except in archived epochs that lack a label which it names. Time hardly follows, because epochs are read at once. Each epoch stores its series' labels again. |
| A database's size | A run of files holds at most 4 GiB, which is about a day of a writer's quarter at Larkspur's volume. By arithmetic, a service's 30 days then take about 250 GETs: two for each of 30 runs in four databases. |
| Series | A scan of all 2.16M series of a metric over 30 days decodes 933 billion samples, unless its windows are long enough for summaries. At 4 ns each that is an hour of CPU. |

### How a query reads

| Round trip | Fetches |
| --- | --- |
| 1 | Each file of labels' index, and a page of terms for each value that the selector names with `=`, or in a list such as `a\|b` |
| 2 | The blocks of labels that have them all, and the pages of the samples' indexes for those blocks' ids |
| 3 | The blocks of samples, or their summaries |

A selector that names no value, as with only a pattern, reads every block of labels of its metric. A large one is cut into slices of
up to 262,144 series, and their samples into loads of a sixteenth of `--query-memory`. Four of each are fetched ahead, and a query
holds what it has fetched, so a small cache adds no request to it.

Aggregations `by` some labels, of at most eight steps within seven minutes, share scans: those with the same selector that arrive while
one runs go together in the next, after 250 ms at most. A query with `Cache-Control: no-store` runs alone.

A file that 16 reads have missed is then read in aligned pieces of 256 KiB while the cache has room, so a new owner soon has what its
rules need.

Listings show a series only if it has a sample in the range. A block's summary proves that, so they read samples only at the range's
ends, and in blocks that have none.

So `k8s_namespace_name` and `service.name` count. Replica labels do not, nor names of a request's other end, such as `peer_service`
or `grpc_service`. A missing service or cluster leaves its bits to the target. A series has the same group in every database, and
readers rely on that: `group_of` in `crates/segments/src/id.rs` is the definition. A selector on other labels is found as quickly,
but its series are spread over more blocks.

### How files are cut

| Kind | Holds | Block is cut at | Runs merged at once |
| --- | --- | --- | --- |
| 5 | labels, of living series or of ended ones | about 256 KiB of labels | 6 |
| 6 | floats | 8,192 samples from a flush, 65,536 from a compaction | 6 flushes, then 12 |
| 7 | histograms | 65,536 numbers | the same |
| 8 | marks | 65,536 marks | 6 |

A file has its blocks in order of id, then their summaries, its pages of terms, and its index. A block has at least 32 series where
there are so many, and long series are split by time. A series of over a million numbers has blocks of its own, and may go on in the
next file. A compaction also ends a block with a service, once it is a quarter full. A
new file starts after 64 MiB, or 1,023 blocks of labels. A file's key range is rounded out to whole families. Files of labels and
marks count no records, and cover all time unless they hold ended series. Flushes of the last six minutes are not merged, since
rules read them and they are quicker to decode.
