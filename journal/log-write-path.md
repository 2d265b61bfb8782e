# What a line costs to write, and why it is still encoded twice

**Problem.** A line took 7,000 ns of the whole process against a floor of 250, which leaves out all encoding. The aim was 4.5 times VictoriaLogs'
lines a CPU-second, at its memory. Neither was reached.

**Method.** `treering bench --signals logs --flat-out --in-flight 48 --scale 0.083 --duration 200s`: 4.2M lines by Loki push to one node with one range. The three
servers ran at once on three cores of a busy machine, so they shared its noise. Single runs.

| | Lines a CPU-second | Against VictoriaLogs | Peak MiB | Against it |
| --- | --- | --- | --- | --- |
| VictoriaLogs | 52,000 | | 374 | |
| Format 1 | 158,000 | 3.0x | 763 | 2.0x |
| Now | 167,000 | 3.2x | 547 | 1.5x |
| By OTLP, 1M lines and so no compaction: VictoriaLogs | 33,400 | | 387 | |
| Format 1 | 131,000 | 3.9x | 606 | 1.6x |
| Now | 129,000 | 3.9x | 364 | 0.9x |

In like runs without link-time optimisation, packed heads with zstd pages stood at 2.6x, and the changes below took that to 3.0x.

[Packing the head](log-head.md) costs about 900 ns a line, for a third of the memory and for cheap readers. These won part of that back:

| Change | Gain |
| --- | --- |
| One pass classifies a row 16 bytes at a time, for both its template and its id filters; minimizers without branches, once for a repeated id; ids made binary while they are in the cache; LZ4 pages; no list for each run | Together, in `log_stages`: packing 1,202 to 887 ns, flush 2,745 to 2,005, compaction 1,367 to 1,303 |
| Loading a service's sections before parsing them; a smaller table for the pool; no label set for a line without metadata; one pass less over Loki's JSON | Not measured apart |

**A wrong guess:** that bit masks would halve the splitting of rows. It still takes about 500 ns for each encoding. No instruction stands out but the pool's
probe; the rest looks like mispredicted branches, as 40 statements of a service take turns.

## What is left

The profile is flat. By share of the process: splitting rows and their filters about 20%, other encoding 12%, zstd for the log 12%, decoding requests 10%, pages 6%.

| Next step | Estimate | Why it was not taken |
| --- | --- | --- |
| Merge loose blocks as templates and values, without rendering and splitting them again | 8% | A second path through compaction |
| Settle from 1,024 lines | Up to 15% | 3 bytes a line: $45 a month for $8 |
| Pages as the first level of files | 20% | It takes the word filters from the newest data |
| Do not decompress a part whose gateway is its owner | 2% on one node | A twelfth of that in a cluster |

With four ranges on a writer, a flush has four times as many lines of each service, so more settle at once than in this run.

Of the peak memory, files that the node has just written and keeps for readers are about 180 MB here, by their sizes. The rest was not broken down.

**Access logs** still take more than zstd's best on whole lines, because their variables repeat together. Predicting a variable from the one before it is the likely
cure. It was not built, for want of a real access log to judge it by.
