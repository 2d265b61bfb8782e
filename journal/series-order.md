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

[docs/querying.md](../docs/querying.md) has the table. The old code was not run on this generator, so its figures above are from another.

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
