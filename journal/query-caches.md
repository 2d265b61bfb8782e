# Caches that cannot hide a late record

**Problem.** A cold query over 30 days waits for three to five rounds of GETs, and a warm one still decodes and aggregates
everything. Any record of any age can arrive late, and a local disk can be old, damaged or another cluster's.

**Blocks on disk.** The tier holds blocks as stored, by file identity and extent, under a hash of the cluster's secret. It is
`foyer`, which checksums an entry together with its key and compares the whole key on a read. A ring file of our own would have
been about 200 lines, with recovery and eviction to get wrong, and was not built. The worry was that damaged bytes would make
the library panic, which aborts a node: a test overwrites 300 bytes in each region, headers above all, and truncates files,
over 30 seeds, and gets right blocks or misses. The tier is off unless `--cache-dir` is given, since no folder is right for all.

Manifests stay out of it. A version names one manifest only within one history of a bucket, and a bucket that is restored from
a copy would use the number again.

**A wrong belief, found by a test.** File identity included the file's CRC-32, so a name that was used again seemed safe. A test
with two files of the same name got the old one's blocks. Each block ends in its own CRC-32, and a CRC run over a message and
its CRC ends in a state that does not depend on the message. So the file's checksum depended only on its blocks' lengths, and
`fsck` could not tell such files apart either. It is now XXH3-64.

**Results.** The usual design caches by time range and treats data older than some minutes as final, which hides late records.

| Option | Why not |
| --- | --- |
| Key by the map's manifest versions | Says nothing of a live database, and the querier does not know which times a task will read. |
| Valid only while a database has no unflushed records | A live database always has some, so nothing recent would be cached. |
| Cache each database's share | A `rate` or a trace that straddles a cutover is whole only in the shard. |

A worker notes every snapshot that a task takes, with a hash of its unflushed bytes, its visible time, and the files that
overlap its keys and time. To answer again it takes the same snapshots, on a fresh map as any query does, and compares. That
needs no knowledge of a language, and a hit is as exact as a run. LogQL's template function `now` is the one impure input, so
such tasks are never kept. The limit is that only an identical task hits: a window that slides by one step runs whole.

**Measured** on one node, over 100M samples, 10M lines and 10M spans in 330 databases, at a load average near 100. Each is the
median of four queries in milliseconds, with the most requests. What is left with the disk alone is the manifests.

| Query | Cold | Disk | Memory | Result |
| --- | --- | --- | --- | --- |
| One metric of one service | 587 | 326 (45) | 10.9 | 1.1 |
| `sum(rate)` of 100k series | 880 (77) | 548 (21) | 179 | 1.2 |
| A token in all streams | 1,496 (1,413) | 694 (331) | 14.3 | 2.9 |
| Lines by service | 613 (723) | 238 (331) | 7.4 | 2.2 |
| A trace by id | 550 (28) | 210 (12) | 7.5 | 1.2 |

Both tiers stay. The disk removes every GET of a block for about 15 MB of memory when idle, and results turn a repeated heavy
query into a look at its snapshots.

**Shared GETs.** Neighbouring shards asked for the same blocks of an old, wider database at the same moment. The first design
had one reader claim a block while the others waited for it. That can deadlock: a claim inside a buffered stream is not polled
while its consumer waits for another read. A GET is now a shared future, which any waiter drives.

**Hedging.** A fixed 350 ms suits neither a store that answers in 25 ms nor one that is struggling. A node now tracks the 95th
percentile and hedges at 1.5 times that. In simulated time, 1,000 GETs each:

| Store | p99 | Extra requests | With the fixed delay, by arithmetic |
| --- | --- | --- | --- |
| 15 to 37 ms, and 2% take 2 s | 82 ms | 2.6% | about 375 ms, 2% |
| 20 to 200 ms | 197 ms | none | the same |
| 400 to 800 ms | 794 ms | none | every GET twice |
