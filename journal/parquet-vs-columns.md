# Spans and lines are not stored as Parquet

**Problem.** The design prefers Parquet if it meets the targets, because other tools could then read the bucket. But stored
bytes are the largest part of the bill: at Larkspur's rate one byte a span costs $24 a month.

**Method.** `experiments/parquet-vs-columns` stores the same generated records both ways: 2.0M spans of 20,422 resources, and
2.1M lines of 5,000 streams. Parquet (the `parquet` crate, zstd 3) gets its best case: rows sorted by trace or stream, a column
for each attribute key, delta-coded times. The tuned variant also stores parents as offsets and resources in a table of their
own, which outside tools would have to undo. Times are CPU time from one run on a busy 32-vCPU machine, so trust them to about
30%. Treering's requests are counted. Parquet's are worked out: the footer, then the row groups needed, 16 MiB a request.

| Spans | Bytes a span | Encoding, ns a span | Cold look-up by id |
| --- | --- | --- | --- |
| Treering, index included | 25.1 | 1,525 | 4 requests, 2.3 MB, 33 ms |
| Parquet, 16k-row groups | 66.0 | 2,533 | 2 requests, 1.7 MB, 16 ms |
| Parquet, 128k-row groups | 58.4 | 2,904 | 2 requests, 7.7 MB, 93 ms |
| Tuned Parquet, 16k | 45.9 | 1,378 | 3 requests, 2.3 MB, 18 ms |
| Tuned Parquet, 128k | 42.5 | 1,430 | 3 requests, 6.6 MB, 60 ms |

| Lines | Bytes a line | Encoding, ns a line | Cold search for a word that one line has |
| --- | --- | --- | --- |
| Treering, filters included | 24.2 | 424 | 3 requests, 1.6 MB, 10 ms |
| Parquet, 16k-row groups | 45.2 | 946 | 7 requests, 94 MB, 476 ms |

The encoding times are not like for like. Treering's span figure is a flush, which includes parsing, sorting and dropping
repeats, and its bytes are those after a compaction that costs more again. Its line figure is the compaction. Parquet's starts
from sorted columns, and has no index across files.

**Choice.** Our own layout. Tuned Parquet is 17 bytes a span larger, or about $420 a month, and the plain kind that other tools
read best is 33 larger. Parquet compresses each column alone, so it pays for a route, method and statement on every span although
the span's name implies them, and it cannot measure a time from the parent's.

**What we give up.** DuckDB cannot read the bucket. A cold look-up in one known file is also slower than Parquet's with small row
groups, because it first decodes the file's dictionary.
