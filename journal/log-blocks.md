# Encode a line about once, and find repeats block by block

**Problem.** A database takes about 20,000 lines a second from hundreds of services and flushes every 20 s. A block needs about
4,096 lines of one service to compress well (24.6 bytes a line at 1,024, 21.7 at 4,096, 20.6 at 16,384), and most services have
far fewer in a flush. Encoding every line again at each of four levels would cost more than all the rest of the write path.

**Choice.** `apply` only keeps the part. A flush gives each large service *settled* blocks, which compaction moves with their
filters. Small services share *loose* blocks, which compaction regroups until they settle. Files order streams by key with the
salt moved last, so a database that spans several salts, as in a small cluster, does not quarter its services.

**A cheap first encoding lost.** Loose blocks will be encoded again, so flushes first wrote them with LZ4 and id filters only.
`crates/logs/examples/log_stages.rs` with 13 flushes, five of them not yet compacted, both variants at once on a loaded machine:

| Loose blocks in a flush | LZ4 | templates |
| --- | --- | --- |
| CPU for flushes, ns a line | 2,470 | 3,090 |
| CPU for compaction, ns a line | 1,680 | 1,800 |
| stored while live, bytes a line | 34.2 | 24.4 |
| warm search for an absent word, CPU ms | 220 | 1.6 |
| warm count of lines with a common word, CPU ms | 337 | 140 |

The newest files are the most searched, and the saving was under $5 a month. One encoding is also less code. The LZ4 layout is
kept in `experiments/log-storage`.

## Repeats

A retry can land in any later flush, so two files may hold one entry, and counts must still be exact.

| Option | Why not |
| --- | --- |
| Look each line up when it is written | A random memory access a line, and a read from the store for a late retry. |
| Merge each stream's runs when reading | Overlapping runs chain blocks together, which ends parallel reads and counting from the index. |
| Store a hash for each line | 8 to 16 bytes on a line of 23. |

These were weighed on paper. Instead the index has each run's first and last time. A run that overlaps none of its stream's in
an earlier file is known to be free of repeats, which is nearly always. Otherwise the two time columns are compared, and text is
decoded only for entries that tie. Each block is judged alone, and compaction uses the same code to decide whether a settled
block can move. Counting 6.7M lines takes about 5 ms of CPU.

**Pairs are quadratic** when one stream covers the same time in many files, as after a backfill in random order. A stream with
over three overlapping pairs a run therefore joins its database's *crowd*: one pass over those blocks finds the instants that a
stream has twice, and a second decodes only those entries, 8M at a time. One crowd for each stream was rejected on paper,
because loose blocks would be opened once for each of their streams. A crowd ties its blocks together, so pairs stay the rule.

**"Nearly always" was wrong for concurrent senders.** With 32 requests in flight, runs in seven uncompacted files overlapped so
often that a count read 816,000 of 4M lines, and found no repeat. A cached index now remembers, for each block, the set of
rivals that it was cleared against.

## Figures

`log_stages` with 16 flushes: 6.7M lines of 244 bytes in 7,500 streams take 23.6 bytes each, with indexes and filters. In CPU ns a
line, with the machine's load at three times its cores: building the batch 170, the write 160, flushes 2,190, compaction 1,210,
and closing 380.
