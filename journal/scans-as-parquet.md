# A scan is many small queries, joined as one Parquet file

## The problem

The query languages cannot sort by a field, count distinct lines or join signals. The way out was `export`, which took no selector and paged through the query APIs: 23,600 lines or 2,600 spans a second,
where Larkspur writes 250,000 and 400,000. The target was 500,000 records a second for each core, in bounded memory, and without delaying dashboards.

## The options

Only the last was built, so the others have no figures.

| Option | For | Against |
| --- | --- | --- |
| SQL inside the node | One request | A second engine with its own memory, and another place to enforce a team's selectors |
| One long task for each shard, which streams | No index is read twice | It needs a cursor that outlasts flushes, compactions and failovers, and pins files for hours. Admission and deadlines assume short queries |
| Arrow's stream format | Nothing is held for a footer | A stream that is cut between batches reads as a short, valid one |
| **Parts that tile keys, groups and time, each an ordinary query** | Rights, limits, retries and priorities come with the frontend. Parquet without its footer is no file | Indexes are read twice, to measure and to read. Samples have no counts in an index, so they are decoded twice |

A record's key, group and time never change. So the parts give each record once whatever moves meanwhile, and a wrong estimate costs only time.
Shards write the Parquet, and the querier copies their row groups without decoding them.

## Measured

One node of 2 cores and 4 GiB, a store of 20 to 200 ms, and 100 s of Larkspur at `--scale 0.03`, built with the `quick` profile. The machine's 32 threads had a load of 90 to 120 from other programs, which raises CPU times:
one unchanged export of lines took from 1.2 to 1.9 CPU-seconds. Rates for a core count the node's CPU and the client's. Each range covers three runs, and pairs were alternated.

`export`, by a3b33d0d's command and by the new one, against the same node. This is before the encoder below.

| Records | Before | After | For a core, before | After |
| --- | --- | --- | --- | --- |
| 14,996 lines (2 s) | 1.2 to 1.4 s | 0.20 to 0.26 s | 23,000 to 25,000 | 94,000 to 108,000 |
| 24,339 spans (2 s) | 15 to 17 s | 0.41 to 0.50 s | 970 to 1,100 | 65,000 to 73,000 |
| 179,800 samples (2 s) | 120 to 121 s | 1.2 to 1.6 s | 12,000 to 14,000 | 100,000 to 112,000 |
| 749,969 lines | 31 to 33 s | 1.1 to 1.4 s | 22,000 to 23,000 | 369,000 to 603,000 |
| 1,211,093 spans | Not run | 4.0 to 4.2 s | | 170,000 to 188,000 |

The two commands gave equal rows for these 2 s, and for records with odd text, clashing labels, repeated keys, events, links and histograms. The new one, run on the old one's folder, doubled no row.

### Texts without the library's writer

The library hashes and compares a text for each row that repeats it, and a span's resource has 430 bytes. In a profile of spans, comparing took 10%, the dictionary 3% and counting references 3%.
Now a row names its text by number, and `texts.rs` writes those columns' pages. Numbers still go through the library. Scans by `curl`, in records a second for each core:

| Records | The library's writer | `texts.rs` | Gain of the medians |
| --- | --- | --- | --- |
| 749,969 lines | 345,000 to 380,000 | 390,000 to 403,000 | 10% |
| 1,211,093 spans | 171,000 to 182,000 | 191,000 to 202,000 | 14% |
| 8,999,600 samples | 1.45M to 1.47M | 1.78M to 1.86M | 23% |

These follow one run that warmed the caches. A cold one gave 363,000, 162,000 and 1.72M. Files grew by under 1%, and DuckDB found the same hash of all rows in both.
The guess had been 25% for lines and spans, since copies were expected to fall too.

**The target is met for samples, and missed for lines and spans.** A span is 390 bytes of Parquet before compression, 300 of them its attributes' JSON, and the rest of its profile is flat:
Snappy, copies, decoding the stored block, and writing JSON. Twice the speed would need attributes as columns, straight from the stored dictionaries, and so a schema that depends on the data.

### Beside dashboards

Two scans of all spans ran without pause on the node's two cores, beside 15 s of `bench --scale 0.02`. Each run had only 40 to 66 queries, and the store's latency dominates them.

| | Alone | Beside the scans |
| --- | --- | --- |
| Queries, median | 109, 124, 121 ms | 111, 98, 110 ms |
| Queries, slowest | 295, 208, 241 ms | 257, 208, 230 ms |
| Writes, 99th percentile | 431, 439, 422 ms | 439, 441, 437 ms |

## What the first version got wrong

- Pages that were read ahead counted as queries' memory until the client took them, so a few paused clients could fill it. A page can always be read again. So one that waits while memory is short is dropped, and its scan reads half as far ahead.
- Pages were joined in the order asked, so finished ones could hold the memory that the first one lacked. They are now joined as they come.
- The listener notices a stalled HTTP/2 client only if the reply's length is known, so such a client kept one of the 16 places for ever. The scan now times its client itself. No test covers that.

## DuckDB

Told a length, DuckDB asks for ranges, and each would be a new scan. So `HEAD` gives none, and DuckDB downloads the file whole.
The tests use DuckDB 1.5.5, the newest 1.5 for which PyPI has the signed `httpfs`. DuckDB refuses conda-forge's build of that extension, which is unsigned.
