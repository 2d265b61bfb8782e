# A sample's bytes and CPU on the way in

A sample took 22 bytes between nodes and 13 in the log, of which its name was 17 and 9, and 813 ns of CPU against a floor of 126.
The targets were 8 and 5 bytes, 7 times VictoriaMetrics's records a CPU-second, and 250 bytes of memory a series.

## Bytes

The floor is a sample's own content: a control byte, about 2.4 bytes of value when it is not coded against the series' last, and a
byte or less of time.

- **Between nodes** a name cannot be shorter than it takes to tell a database's series apart, about 3 bytes. Numbers handed out by the
  writer would need a table of every series in every gateway. Instead a part has 32 bits of each hash, and one 64-bit checksum for each 128, which
  proves all of them at once. At 24 bits, a quarter of 4.5M series would share a name, and the writer would have too many choices to try.
- **In the log** ordinals are now dense over the whole database, and series are sent again in the order that they first came, so most
  names take no byte. Coding a value against its series' last would save another byte, but replay would then depend on files of samples.
- **Parts are joined.** With 48 ranges a request of 2,000 samples has 42 in a part, and a head and an outcome with named fields were
  estimated at 140 bytes, or over 3 a sample. A joined part that is all stored or all sent again would make every sender pay for one new series. One
  that reports at the end would hold back that sender's second trip by a log interval. So the writer reports at once, and goes on with the rest.

| Three nodes, 12 ranges, 540,000 series, steady | Bytes a sample |
| --- | --- |
| Log | 4.7 |
| Between nodes, where two samples in three cross | 5.8, or 8.7 for each that crosses |
| The same two while the next epoch's series are introduced | 13 to 14, and 12 |

## CPU

The share of each stage before the change is from a profile of the whole process, at about 750 ns a sample.

| Change | Before | After |
| --- | --- | --- |
| Snappy with input and output in one buffer, so that a literal and a copy are the same branch-free move | 15.6% | 10.8% |
| Replica labels ruled out by the lengths of a series' names, not by a search of the body | 2.7% | 0 |
| No zstd on records without labels | about 9% of all signals' write path | 0 |
| An ASCII test of the source in place of UTF-8 validation of what was just stored | 4.1% | 3.7% at first: a fold over byte arrays compiled to shuffles. It is now over words |
| Inlining the packer's result, and prefetching the batch's text, chains' first lines and states | | 5% of the in-process time, together with the row above |

`treering bench --signals metrics --scale 0.02 --duration 720s --flat-out`, one node of 3 cores, single runs on a busy machine, before the last row:

| | Samples a CPU-second | Against VictoriaMetrics | Peak memory |
| --- | --- | --- | --- |
| VictoriaMetrics | 270,000 | | 1,081 MiB |
| Format 1 | 1,053,000 | 3.9x | 894 MiB |
| Now, with thin LTO | 1,361,000 | 5.0x | 565 MiB |

Neither Treering run had finished compacting. In one process, with warm caches and no sockets (`--example remote_write_speed`), a sample costs
300 to 430 ns in version 1.0, 320 to 490 in 2.0, and 30 to 45 to flush, by whether the core's sibling is busy. A new series costs 2 µs, and 1.2 to flush.

**The target is missed.** No stage is large any more: packing labels is a sixth, Snappy a tenth, hashing a twentieth, and the table a
quarter, most of it waiting for memory. The key is a hash of the packed labels and part of the storage format, so each sample's 250 bytes of
labels must be decompressed, packed and hashed. A gateway that knew series by a hash of their raw bytes could skip the packing, for a table of every series in
every gateway, which is about 500 MB at Larkspur's size.

Small requests gained under a tenth. Paced, side by side, format 1 took 67,000 samples a CPU-second in requests of 10 (version 1.0, 6,000 samples a
second) and now 73,000. In requests of 100 (version 2.0, 60,000 a second) it was 451,000 and is 489,000. They were not profiled.

## Memory

One node of 2 cores took 1.5M series from a cold start at 250,000 samples a second. The first ten seconds were acknowledged in 482 ms at the 99th
percentile, on 0.9 cores. The table then held 123 to 161 bytes a series, and the cache of written files 30 to 50. The process peaked at 365 bytes a series in
those first seconds, when every request in flight holds its labels several times, and the allocator keeps those pages. That misses the target too.

## Wrong guesses

- The first profile came from an incremental build without LTO, in which even `Vec::extend_from_slice` was a call. It made the new table look slower than the old.
- A first figure of 15 bytes a sample in the log was taken while a new epoch's labels were being introduced.
