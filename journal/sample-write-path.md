# Writing samples

A database takes 250,000 samples a second for 1.5M series, one sample of a series in each request, and must drop every
repeat and refuse every conflict. The budget was 200 ns a sample and 500 bytes a series.

## Decisions

These were argued rather than measured, unless a number is given.

**The writer keeps no labels.** A gateway sends a 128-bit hash, and labels only when asked. One 32-byte entry has the
hash, the id and the newest time, so a sample costs one random access. To answer a query about unflushed data without
labels, each series also has a 16-byte Bloom filter of them; the reader discards the false matches.

**An id is a family and an ordinal.** A plain counter would need a table from id to sort position at every flush. With
the key's high half in the id, rows are appended to their family's list, and a counting sort orders each list.

**Conflicts are settled before the log.** The alternative, logging doubtful rows and settling them as they are applied,
makes replay depend on which rows had been flushed at the time. Instead rows enter memory when their record is made,
hidden until it is durable. A repeat of a row that is still in flight appends an empty record and waits for that.
No file ever repeats another, so merges need no rule for who wins.

**Newest times are not stored.** Keeping them in the dictionary would rewrite every series at each flush. One time for
the whole database would do, until a sender's clock is 90 s ahead: after a takeover every other sample would then need a
look-up for 90 s. So a takeover reads the newest 24M samples for exact times, and uses one bound for all that is older.

**Labels have files of their own**, even in a closed database. Beside their data they would be scattered over gigabytes
at full scale, and be rewritten with it. A closed database's small indexes go in the manifest instead, so one name costs
two requests after the manifest (a test counts them), or up to four when the indexes are too large for it.

**No postings.** Ids already prune by name. Within a name, a matcher is tested once for each distinct value of a block.
Labels take 11 B a series. Finding and reading 120 of a name's 188,000 series takes 5 ms, warm.

## Measured

`cargo run --release -p treering-metrics --example sample_stages -- 7500 85 5` (1.5M series) and `-- 100 2400 10` (20,000), in
ns of CPU a sample. The machine had twice as many runnable threads as cores, which inflates whatever misses the cache.

| Stage | 1.5M series | 20,000 series |
| --- | --- | --- |
| hash labels and build a batch | 49 | 44 |
| encode the part, check, log, append | 139 | 84 |
| flush | 31 | 24 |
| first compaction | 54 | 51 |
| each later compaction | 45 | 31 |
| a new series: write, and flush | 1,260 and 890 | 670 and 530 |
| a retry of unflushed samples | 820 | 450 |
| a retry of compacted samples | 52,000 | 5,000 |

That is 273 ns up to the first compaction at full size, which misses the budget. No symbol has over 7% of the profile.
A retry of compacted samples is slow because each series opens a block's whole stream of errors. It was left so: a
retry that comes within a few minutes finds memory or quick blocks.

## Tried without gain

- XXH3 with run-time AVX2 (`twox-hash`) built batches in 37 to 48 ns, against 37 to 39. Labels are too short for it.
- Loading the end of each family's list before appending took 88 to 95 ns a write, against 84 to 101 without.
- Keeping each flush's emptied lists for the next avoids fresh pages, which showed in the profile at about 17 ns a
  sample. That is $1.30 a month at Larkspur's rate, and the 240 MB it holds in each of 12 writers is $9.

## Left open at first

Ended series stayed in the writer's map until their epoch ended: see [ended-series.md](ended-series.md). Later work on
speed, which changed the costs of retries and flushes above, is in [sample-speed.md](sample-speed.md).

The table, parts and log records described here were later replaced: see [unflushed-samples.md](unflushed-samples.md) and
[sample-bytes-and-cpu.md](sample-bytes-and-cpu.md).
