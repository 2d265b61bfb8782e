# Long traces are found by joining the trace indexes

**Problem.** `{ trace:duration > 10m }` with no match read every span three times, which is about 4 hours for 30 days of Larkspur on 48 cores. A trace's spans may lie in any segment of any epoch,
so no file knows its duration. An id that is used again five days later makes a trace of five days.

| Option | Verdict |
| --- | --- |
| Each segment keeps its longest trace | Wrong for a trace in two segments |
| Bound a trace by its parents' times | A child may outlast its parent, and a parent may be missing |
| Each merge of indexes lists the traces that it finds twice | Epochs are never merged, so a join is still needed |
| Join the indexes as they were, and read the traces that are in two segments | Every trace that was under way at a flush is, and those lie in every block |
| **Keep each entry's lifetime and whole key, and join in the query** | Chosen. Flushes are as before |

**Wrong guess:** that the index's 44 bits of key would do. They suit one look-up. But among 70 billion traces, one in 250 shares them with a stranger, and each such pair looks days long. The other 20 bits are most of the new bytes.

## Gain

One range of all 6,000 services at Larkspur's density, with empty caches, on two cores of a busy machine. Each has the range of three runs. The replies at 2M spans were the same before and after.

| Spans | No match: GETs, MB, CPU ms | The newest 20 over 1 s: CPU ms |
| --- | --- | --- |
| 2M, before | 128, 52, 1,052 to 1,635 | 1,122 to 1,201 |
| 2M | 18, 0.9, 13 to 17 | 469 to 547 |
| 6.7M | 54, 3.2, 24 to 39 | 335 to 462 |
| 20M | 64, 9.5, 78 to 110 | 693 to 763 |

With the store at 20 to 200 ms, the last took 0.4 s. **Extrapolated** to 30 days on 48 cores, no match takes 70 to 110 s and 490 GB. **The target of 10 s is missed,** and this design cannot meet it:
twelve links of 10 Gbit/s need 33 s. An entry costs about 50 ns, of which Pcodec takes 40% and the join 8%. The join reads all 30 days whatever the query's range, as gathering whole traces already did.
To do better, a background job would have to join each closed epoch with the others once, and keep the result.

**Cost.** The index grew from 0.68 to 1.14 MB beside 55 MB of spans, or by 0.9%. Compaction took 6.0 s against 6.1 s, in one pair of runs.

## When to join

Where many traces match, the newest few spans answer sooner. The first version therefore read six batches before it joined. That took 1.5 s of CPU, where the join took 0.07 s.
Now a small index is joined at once, and each doubling from 64 MiB first allows one batch with no match.

A join keeps the newest 16,384 candidates, and the scan goes on from there. Spans that have no lifetimes are read: those in memory and flushes, and up to 64M from before format 3. With more, or a lost index, the search scans as before.

**Tests.** `long_traces_are_found_through_the_index_as_they_are_by_reading_every_span` and `a_join_finds_every_long_trace_from_the_time_that_it_gives`.
