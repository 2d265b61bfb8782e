# Trace queries wait over 2 s in a rolling restart (open)

**Found by** the outside check, seed 42000, for 0.3.0: one search took 3.35 s, on a node that had just started.

**How it shows.** `--scenario recovery --seed 42000 --ballast 2000 --restarts 4`, alone on four cores, gave these longest reads. No request failed, and no write took over 1 s.

| Nodes | First rolling restart | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| 0.3.0 | 0.58 s | 0.99 s | **2.12 s** | **2.77 s** |
| `4605b18` | 0.65 s | 1.40 s | 1.72 s | **2.23 s** |

All three misses, in about 79,000 requests, were look-ups of a tag's values. The whole scenario with that seed also ran on each version, with three clusters on those
cores. A search then took 3.03 and 2.37 s, but failovers missed their targets too, so that says little.

**Cause.** No handoff is waited for. A node that has just started has an empty cache, and a file takes about three round trips. A look-up that must scan read one file after another.
A search read only as many at once as its memory would allow if all were large: four on a node of 1 GiB. That the search of 3.35 s was such a one is likely, but not shown.

**Fix.** A look-up asks the indexes of 32 files at once, and [fetches](small-span-files-pass-query-memory.md) up to 32 small units together. So does a search, once its first unit was not enough.

| One flush in each of 32 ranges, on an idle node with a store of 20 to 200 ms (one run each) | Before | After |
| --- | --- | --- |
| A tag's values | 10.8 s | 0.6 s |
| A search for a rare value | 3.8 s | 0.7 s |
| A search of whole traces, with candidates in every file | Not run | **7.6 s** |

**Tests.** `a_look_up_of_values_reads_its_databases_together` and `a_search_for_a_rare_span_reads_small_files_together`, which failed before. The outside check's restarts were not run again.

**Cost.** A query that ends early may have made the reads of 32 files in vain, where a look-up made those of one, and a search those of four. A search fails if one of those is lost.

**Still open.** A search of whole traces does not know a unit's size until it has gathered them, so it reads few at once, as does any search of large files. Reading more would fail queries that now fit
`--query-memory`. `tests/known-issues/cold_trace_queries_outwait_a_restart.py` is expected to fail.
Its spans are two hours old: in 0.6.0, recent ones are in the cache within 3 s of a start, and their search took 0.1 s.
