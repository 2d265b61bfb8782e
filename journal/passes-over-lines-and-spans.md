# Fewer passes over a line and a span

**Problem.** At the incident's peak, flushes and the packing of tables took 10 to 15 cores. The largest symbol in the cluster's profile was LZ4's compressor, with about 3 cores.

## The passes

| A line | A span |
| --- | --- |
| Gateway: decompress, decode, copy into a batch, a part and a joined part, zstd | The same, and a join interns each part's resources again |
| Owner: undo zstd, check, hash for twins | Owner: undo zstd, check. The first search parses it |
| Owner: copy into a page, **LZ4** | Owner: parse again, sort, build columns, **LZ4** |
| Standby: undo zstd, hash, copy, **LZ4** | Standby: undo zstd, parse, sort, build columns, **LZ4** |
| Flush: **undo LZ4**, copy, split into templates, encode | Flush: **undo LZ4**, copy, sort, index, LZ4 |
| Compaction, for a small service: render, copy, split, encode | Compaction: undo LZ4, copy, sort, model, encode |

The passes in bold served only to save memory for a minute or so. They are gone. The disk cache compresses nothing.

## What each change gained

CPU ns a record, in `log_stages 8` and `span_stages 1 16 40`, without link-time optimisation, on a busy machine where runs differ by 10 to 20%. A standby that is read pays for packing too.

| Change | Before | After | Cost |
| --- | --- | --- | --- |
| Pages of lines stay plain, up to a sixteenth of the node's memory: packing | 841 | 391 | About 170 bytes more for each unflushed line |
| Packed spans are dense rows, not LZ4 blocks, and a column is read with a plan for each layout: packing | 1,104 | 343 | 297 bytes for each unflushed span, from 163. Its record has 278 |
| The same: the flush | 1,522 | 1,323 | |

Pages past that sixteenth are compressed as before, so a small or crowded node holds little more than it did. A page that goes to another node is compressed on its way.

**A wrong guess:** that dense spans would be as small as the blocks. A chunk of 16,000 spans meets thousands of pods, and their resources compress well. A table now keeps each resource once.

The later changes were small, so both builds ran at once on one core, to share its noise. One run of each pair.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| A record of spans has no list of places, and takes 262 bytes a span, from 278 | Write | 125 | 113 |
| A flush deals spans by service instead of sorting them | Flush of spans | 1,368 | 1,299 |
| Binned integers without division, and traces looked up in batches | Compaction of spans | 2,491 | 2,355 |
| Binned integers alone | Flush of lines | 1,953 | 1,853 |
| A column's values are hashed, and not its rows | Searches between writes | 310 | 224 |
| Each resource once in a table: 246 bytes a span, from 296 | Packing | 336 | **454** |

A standby of lines no longer splits a large service into templates, which its owner's flush made useless. That was not measured alone.
Files kept their sizes throughout: 23.20 bytes a line, and 71.74 and 26.25 a span as flushed and compacted. So did all 16 of Loghub's samples, whose encoding gained about 2%. No real traces were tried.

## The disk cache is written past the page cache

On the test machines the first touch of a page takes about 25 µs. In the surge that was 15% of the nodes' CPU, and two fifths of it was the kernel taking fresh pages for the copies of new files.
Those files are in the node's own cache at that moment, so the page cache held them twice. They are now written directly, from one buffer of 1 MiB. Reads still go through the page cache, since a cloud disk allows few of them,
but a long read gives its pages back as it goes. A file system without direct writes gets plain ones.

## End to end

The aim was two thirds of the CPU, and **it was missed**. Two nodes took 21,000 lines or 33,000 spans a second for 60 s, with dashboards, flushes every 25 s and a last compaction:
`treering bench --signals logs --scale 0.083 --dashboards 4`, or `traces` and 3. Old and new ran at once on the same three cores. Each figure is the median of three pairs' ratios, against 9011a1da.

| New over old | Lines | Spans |
| --- | --- | --- |
| CPU, these changes alone, without link-time optimisation | 0.92 (0.91 to 0.92) | 0.88 (0.85 to 0.88) |
| The same: CPU of queries | 0.83 (0.82 to 0.97) | 0.69 (0.64 to 0.70) |
| The same: bytes in files | 1.00 | 1.00 |
| The same: **peak resident memory** | **1.28** | **1.17** |
| CPU of the release build 573c6385, with all else that had changed | 0.91: 15.9 µs, from 17.5 | 0.84: 10.6 µs, from 12.4 |
| The same: CPU of queries | 1.04 (0.72 to 1.07) | 0.60 |
| The same: **page faults** | **1.34** | **1.11** |

At this rate half of the CPU is outside flushes and compactions: in the gateway, the log and fixed work.

In the full incident, one run of each, and with many other changes: at the peak flushes took 5.5 cores, from 7.6, and compactions and preheating 8.3, from 9.4. LZ4's compressor had 100 samples, from 743.
Peak memory of the first 12 nodes rose from 37 to 46 GiB, and files had 35.0 bytes a span, from 34.0. In the surge, the kernel's taking of fresh pages fell from 914 samples to 25 on the threads that write files, and rose from 95 to 363 on those that flush and query.

## What is left

The profiles of flushes and compactions are flat. Splitting lines into templates is the largest part, at a fifth of a line's storage.

| Idea | Why not |
| --- | --- |
| Merge small services' blocks by their tokens, without rendering them | An estimated 5% of a line, for a second path through the codec |
| Pack the tail of a table of lines once, and not for each query | 28% of the CPU of log queries, but 1% of a node's |
| Let a flush read dense spans in place | Each would need its header, on owner and standby. That is about as much memory as the copy takes |
| Grow large buffers in mimalloc's arenas (`remap_threshold` of 0) | 671,000 page faults against 591,000, in one pair of runs |

**Resident memory is 1.4 to 1.8 times the live heap** in the full incident, as measured before these changes, and 1.5 to 2 on small nodes after them. The aim was 1.4. Tables fill and empty, and a flush needs about as much again as its table.
Giving those pages back between flushes would meet the aim, and cost a fault for each of them every time.
