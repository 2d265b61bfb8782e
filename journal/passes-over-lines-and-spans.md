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

**A wrong guess:** that dense spans would be as small as the blocks. A chunk of 16,000 spans meets thousands of pods, and their resources compress well.

## The disk cache is written past the page cache

On the test machines the first touch of a page takes about 25 µs. In the surge that was 15% of the nodes' CPU, and two fifths of it was the kernel taking fresh pages for the copies of new files.
Those files are in the node's own cache at that moment, so the page cache held them twice. They are now written directly, from one buffer of 1 MiB. Reads still go through the page cache, since a cloud disk allows few of them,
but a long read gives its pages back as it goes. A file system without direct writes gets plain ones.
