# Trace queries wait over 2 s in a rolling restart (open)

**Found by** the outside check, seed 42000, for 0.3.0: one search took 3.35 s, on a node that had just started.

**How it shows.** `--scenario recovery --seed 42000 --ballast 2000 --restarts 4`, alone on four cores, gave these longest reads. No request failed, and no write took over 1 s.

| Nodes | First rolling restart | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| 0.3.0 | 0.58 s | 0.99 s | **2.12 s** | **2.77 s** |
| `4605b18` | 0.65 s | 1.40 s | 1.72 s | **2.23 s** |

All three misses, in about 79,000 requests, were look-ups of a tag's values. The whole scenario with that seed also ran on each version, with three clusters on those
cores. A search then took 3.03 and 2.37 s, but failovers missed their targets too, so that says little.

**Cause.** No handoff is waited for. A node that has just started has an empty cache, and a look-up that must scan reads one database after another (`read/tags.rs`), at
about three round trips each. With 32 ranges on an idle node it took 11 s on both versions, and under 0.1 s when asked again. `read/count.rs` has the same loop.

Searches of cold files took up to 1.6 s in the runs above. That the search of 3.35 s was such a one, on busy cores, is likely but not shown.

**Not tried.** Reading many databases at once. It raises a look-up's memory, and the reads that it wastes when it can stop early.

**Test.** `tests/known-issues/cold_trace_queries_outwait_a_restart.py` is expected to fail.
