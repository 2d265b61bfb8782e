# A replaced file leaves the cache

**Problem.** Resident memory rises long after the load has stopped rising, and on the test machines each fresh page costs about 25 µs. Queries read the newest files most, and compaction replaces those within minutes.
A node freed its whole copy of a replaced file, but the file's blocks, and all that was decoded from them, stayed until the cache was full. No new query can ask for them.

| Option | |
| --- | --- |
| Let them age, as before | Right for hit rates, but the cache always grows to its capacity, on fresh pages |
| A list of entries for each file | A second structure to keep in step with every insert and eviction. Not built |
| A pass over the cache for each replaced file | Its cost would grow with the cache and with the number of small files. Not built |
| **One pass once the replaced files add up to a sixteenth of the cache's weight** | Its cost follows the bytes that are compacted |

A query that began before the compaction reads its blocks again, from the disk or the bucket, and those age as usual.

## What it gained

Two nodes, all three signals, flushes every 5 s and 22 compactions: `FLUSH=5s SETTLE=2s experiments/two-nodes/load.sh BINARY PORT 110 --scale 0.025 --dashboards 25`. Builds without link-time optimisation ran at once on the same three cores.

| Both nodes | Before | After |
| --- | --- | --- |
| In the cache at the end, MiB | 376, 375 | 252, 251 |
| Peak resident memory, MiB | 1,211, 1,221 | 1,127, 1,136 |
| Page faults, thousands | 392, 396 | 378, 373 |
| CPU, s | 80.1, 79.9 | 79.4, 79.5 |
| The same, of queries | 19.3, 18.7 | 18.6, 18.6 |

The newer build also parsed packed spans once for all their columns, which keeps nothing in this cache. CPU did not change.
