# A flush reads spans where they lie

**Problem.** [Fewer passes](passes-over-lines-and-spans.md) raised peak memory and page faults, and left a span at 0.84 of its CPU against an aim of two thirds.
Sampled page faults showed the largest source for spans, at 21%: a flush expanded every packed span into a second copy of the table.

That entry had set the cure aside, since packed spans would each need their header. They need it only during the flush. A flush now lists each span as its header and a reference to its values, in 80 bytes, and orders positions instead of rows.
The files' format is the same. A table that nobody has read was never copied, and its flush takes 88 bytes a span for these lists, from 68.

## What each change gained

`experiments/two-nodes/load.sh BINARY PORT 40 --signals traces --scale 0.083 --dashboards 3`, with `SETTLE` of 6 s and 1 s. Builds without link-time optimisation ran at once on the same three cores of a busy machine.

| Change | Both nodes | Before | After |
| --- | --- | --- | --- |
| A flush copies no values | Page faults, thousands | 259, 245, 240 | 212, 195, 200 |
| | Peak resident memory, MiB | 841, 782, 757 | 774, 689, 692 |
| | CPU of flushes and packing, s | 2.60, 2.39, 2.73 | 2.48, 2.37, 2.60 |
| | All CPU, s | 16.9, 15.3, 15.9 | 17.0, 15.6, 15.8 |
| Packing parses its rows once for all columns | CPU of flushes and packing, s | 2.18, 2.40, 2.24 | 2.27, 2.25, 2.15 |
| | All CPU, s | 13.6, 14.4, 14.0 | 13.8, 14.2, 14.0 |

So the first saves 18% of the faults and 9% of the memory, and the second is within the noise. **Neither saves CPU here,** where a fault is cheap, and the aim of two thirds is still missed.

**A wrong guess:** that a test of the heap around `Local::flush` would see the copy. It passed on the old code, because that call first frees a log of the same size.

## What is left, and what lost

A release build's profile is flat. No function of the product has over 3% of a span's CPU, and only the splitting of templates has more of a line's, at 5%.

With 48 ranges, parts are about 13 KB, and **zstd is the largest cost before the flush:** 22% of the nodes' CPU for spans and 16% for lines, without a standby's share.
`experiments/part-codecs/compare.c` packs the frames of real logs again. Times are the middle of three rounds.

| Codec | Spans: size | Pack, ns a byte | Open | Lines: size | Pack | Open |
| --- | --- | --- | --- | --- | --- | --- |
| **zstd 1** | 0.399 | 5.3 | 1.8 | 0.316 | 4.5 | 1.6 |
| zstd -1 | 0.437 | 4.2 | 1.3 | 0.378 | 3.7 | 1.2 |
| zstd -3 with Huffman codes | 0.444 | 4.6 | 1.7 | 0.349 | 4.2 | 1.6 |
| LZ4 | 0.485 | 2.4 | 0.4 | 0.420 | 2.5 | 0.5 |

LZ4 would save three fifths of that CPU, for 22 to 33% more bytes. Each byte goes to the owner, to the log and to the standby, and between zones it is paid for.
By calculation, the usual 400,000 spans a second would save 0.7 of a core, or $16 a month, and send 26 TB a month more on each of those ways. So zstd stays.

Of a line's faults, 19% are in the drafts of a flush's or a compaction's blocks, and 16% in plain pages. Neither was changed.

## The compiler's settings

d1fef0f0 was built as a release twice, the second time with `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. Both took all three signals at once: `FLUSH=8s SETTLE=1s experiments/two-nodes/load.sh BINARY PORT 30 --scale 0.04 --dashboards 15`.

| Thin link-time optimisation | **16 codegen units, as it is** | One |
| --- | --- | --- |
| CPU, s | 18.3, 18.7, 19.7 | 18.5, 18.3, 19.5 |
| Peak resident memory, MiB | 1,091, 1,089, 1,109 | 1,058, 1,064, 1,051 |
| The binary, MB | 100 | 71 |
| The build's CPU, minutes | 57 | 40, in the folder that the first had left |

One unit gave 0.99 of the CPU, which is within the noise of such short runs, so the profile stays. It is smaller and took less CPU to build, but each crate then compiles on one core, and the wait on an idle machine was not measured.
Fat link-time optimisation was not measured: it [had kept one core busy for minutes](one-order.md) in the README's first command. Nor was a profile-guided build, which is the likeliest gain in so flat a profile.
