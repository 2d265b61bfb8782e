# One policy for retention and deletion

**Problem.** There was one retention, so 13 months of metrics meant 13 months of logs: $18,300 a month in storage against $1,393, by the manual's figures. And nothing could be deleted, since files mix tenants.

Both are a set of records (tenant, signal, selector, filter, times) that must be refused, hidden and in the end removed. A retention is such a set whose end moves.

## Where it is kept

| Option | Verdict |
| --- | --- |
| In the map | No new object. But the map is written every 3 s and read by every node, and one deletion may name 10,000 traces. Not built. |
| A chain of objects, each put if absent | No coordinator needed. But a command that failed would take effect with the next, days later. Not built. |
| **An immutable object, which the map names by compare-and-swap** | Chosen. A fresh read already confirms the map, so "from the reply on" costs no request. An empty policy costs nothing. |

## It only grows

The cluster's floor can fall, which takes new tokens for all databases, since tables remember deleted records as repeats. For tenants that would be a takeover of everything at each edit.
So a retention that ends is frozen at its last cutoff. Any node may then use any policy that is new enough, and caches need only compare two lists of cutoffs. The price: a longer retention admits no older history.

## Who knows that files are clean

The plan was a field in the manifest. But the coordinator must know whom to wake, and readers when to stop filtering, so the map needs it anyway. It is now only there. A new owner starts over, and
finds nothing to rewrite in the files that are done. That needs an exact test of whether a file has an erased record, which `fsck` then uses too.

The model (`crates/model/src/erasure.rs`) fails without each of seven rules. One is easy to miss: a compaction that a rewrite has made void still uploads the deleted records, so a purge must wait for it before it lists the litter.

## In each signal

| Signal | Hidden | Rewritten |
| --- | --- | --- |
| All | A tenant's retention, or its deletion, is its floor. Readers already obey that | |
| Lines | Erased rows join a block's repeats, which readers and compactions both skip. A run that is erased whole is never fetched | Untouched blocks move as they are |
| Samples | A series with holes is read without summaries, and look-ups read it as they do a recorded one | By ids, found in the files of labels |
| Spans | A trace's key is taken out of the shard | An index that listed the tenant's names lists none, so that look-ups ask the segments |

## Labels of series

At first they stayed. A table and its followers write a series' labels once, so removing them from a file would orphan the series' next samples, unless every copy of the table forgot it at the same point in the log.

| Option | Verdict |
| --- | --- |
| A log record that ends a series | Reasoned, and the first plan. It needs a new format of the log, and a second way to end a series |
| End each series whose newest sample is erased, from the table's memory alone | Reasoned. After a takeover the table knows that time only roughly, and it cannot tell whether an older sample is left |
| Drop the labels from the files of living series, once the end is flushed | Reasoned. Marks without labels are kept for good, one for each deleted series |
| **End it as an idle series is, retire its labels, and drop them from the file of ended series** | Built. Followers and replays already know each step but the last |

1. After the samples are rewritten, the files show which living series match a deletion and have no sample.
2. The table ends those that have no unflushed sample. A wrong guess costs a series only a new id. It logs an empty record, since only a record makes a flush due and gives followers a place to freeze at.
3. The flush stores the marks, and the compaction that retires labels is run at once.
4. An id in a file of ended series can get no further sample. So it is dropped if no listed file has one, which is checked anew.

The search is apart from the test for erased records, which `fsck` uses. A bucket whose deletions 0.6.0 has processed would otherwise fail it. Those labels go with the next deletion that reaches their database.

**The guard was weak at first.** With the check of step 4 taken out, all 16 seeds of the simulation passed. Each deletion reached the present, so no ended series that one matched had a sample left. Most now end within the backfill, and the first seed fails without the check. With it, 96 seeds passed.

A seed in an epoch that the deletion's times did not reach [stayed at first](bugs/later-epoch-keeps-deleted-labels.md).

## A filter once stalled all queries of lines

A block's lines were decoded once for each of its streams. On 3,000 streams of one line, 20 queries took 57.6 s of CPU with a filtered deletion, and 0.42 s without.
Decoded once for the block, they take 0.83 s. One run each, of a test build.
