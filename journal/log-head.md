# Unflushed lines are packed into blocks, and read like a file

**Problem.** A table kept parts as they came, 330 bytes a line, up to 128 MiB and as much again during a flush. A reader copied the
open chunk under the lock that writes need, walked every section of every chunk, and had each matching line hashed and copied into a
message, also on its own node: 150 ns a line for a count. A storming service has 500,000 lines there. With four databases on a writer,
the memory is four times as much.

**Roofline.** A snapshot needs a few pointers. A count needs one index entry for each stream, and a small service its own few kilobytes.

## Options

| Option | Memory, bytes a line | Why not |
| --- | --- | --- |
| Index the raw parts | 330 | Counts still touch each line, and nothing shrinks. On paper |
| Flush sooner | less | A flush every 3 s is about $100 a month in PUTs. On paper |
| Encode templates every few megabytes | 30 | A small service would decode a block of 8,192 lines for each batch, about 46 for five minutes. On paper |
| Keep pages as the first level of files, and encode once | 60 to 100 | Saves a fifth of the write CPU, but the newest half hour, which is searched most, would have no word filter and take three times the cache. On paper |
| **Pages for small services, final blocks for large ones** | about 100; 30 | Chosen |

Every 8 MiB, parts are sorted by stream. A service with 10,000 lines ([at first 4,096](log-columns.md#figures)) gets the blocks that the file will have, so a storm is encoded once
and never compressed in between. The rest go into pages. Each batch has an index like a file's, so tallies, limits, filters and the search
for repeats are one code for both, and a flush is a compaction of batches. The digests, and the writer's own filtering, went.

A reader on the writer gets a view: four pointers, copied under the lock. A write pushes one pointer, and replay does no more.

**zstd 1 or LZ4 for pages.** Both were built (`experiments/log-pages/zstd.patch`). In `log_stages`, side by side, packing took 1,202 and
887 ns a line. That step also took in the faster scanner below, which few of those lines reach. In its profile, compressing fell from about
400 to 350 ns and decompressing from 150 to 80. LZ4 holds about 30 bytes a line more, by estimate, which in Larkspur's bill is as much as the
CPU that it saves. An incident is short of cores and not of memory, and readers decompress too, so LZ4.

## Selectors without a service

Postings for each batch would cost about 55 ns a line, for queries that may never come. Instead each stream has a 128-bit Bloom filter of its
labels, made by the first reader that needs it. It is still a scan, at about a nanosecond a stream.

## Wrong guesses

- **An index for each part.** On one node a part has 1,000 lines. With 48 ranges it has 20, and the three cache misses for each part were the top
  of a cluster's query profile. Parts are now indexed 96 at a time, sorted by key.
- **Yielding every 512 lines, or by tokio's budget.** The first is seconds with a slow template, and the second does nothing on the node's own
  scheduler. Loops now look at the clock. Encoding or rendering one block, up to about 25 and 5 ms, is still not cut.
- **That a limit was cheap once it reached the blocks.** The newest 100 lines rendered every row of a block. Now the rows that are sure to pass
  set the bound first, and a few rows decode only their own columns.

## Figures

One node, `bench --signals logs --scale 0.083` in an incident (about 62,000 lines a second), on a busy machine, without link-time optimisation,
all answers right. CPU for a query, over six kinds: 11.4 ms at 20 queries a second, and 7.8 ms at 50 with the last wrong guess and the first
mended. More queries share more kept results, so not all of that is those changes. Of what is left, rendering is a quarter, planning a sixth,
and parsers a twentieth.

## Rules in detail, at `025adb94`

A table keeps parts as they arrived until it has 8 MiB of them. It then sorts those by stream and packs them: a service with 10,000
entries or 4 MiB among them into settled blocks, which a flush moves as they are, and the others into *pages* of about 48 KiB of text under LZ4. Both have an index
like a file's, and are read by the same code. A reader on the writer copies a few pointers for its snapshot. A reader on another
node is sent the blocks that its selector, times, limit and filters leave.
