# One reader for imports and exports

**Problem.** Files were a private format, there was no remote read, and only metrics could be imported. So a team could neither bring its logs and traces nor leave.

| Where an export reads | Verdict |
| --- | --- |
| The bucket's files | Fastest, and needs no cluster. But it would repeat the query path's rules for repeats, deletions, retention, HA pairs and recorded series, and needs keys to every tenant. Not built. |
| A node that writes Parquet | Puts a job of hours under a query's deadline. Not built. |
| **The public APIs, from the command** | Chosen. The readers of Prometheus, Loki and Tempo are then also those of Treering, and an export is an import with files for a target. The only new server code is remote read. |

The price is a request for each trace, since Tempo's API has nothing else.

## What the APIs lack

| Gap | What is done |
| --- | --- |
| No LogQL selector matches every stream | One selector for each label name, without the names before it. Each stream matches exactly one. |
| Loki has no cursor, and a page may end within one nanosecond | The page's last time is dropped, and begins the next page. A page of one time is asked for again with twice the limit. |
| Identical lines all count only within one request | A stream's lines of one time are never parted. Windows end on the hour, so a resumed run sends the same requests, which count once. Giving each line a position would also do, but changes its metadata. |
| A search of traces has no cursor | A full one is cut in two. A span belongs to the window in which it starts, so a long trace is not exported twice. |

## Parquet

The `parquet` crate is used without Arrow, with Snappy alone, which adds four crates to the build. Labels are JSON text, not Parquet maps: all columns are then flat, and a series' labels are one dictionary entry.
A file's presence is the only record of progress.

The tenant's folder is `tenant=NAME`. A bare name came first, and the tenant `..` wrote outside the folder.

## Checked

The demo's 60,200 samples, 4,999 lines and 7,936 spans were imported into a second cluster, and both were exported. DuckDB found no row that differs.
Each step took 0.2 to 1.4 s, in one run of a test build on two shared cores.

**Not tried:** a real Loki or Tempo as the source, and any large size. Prometheus 2.42 showed no native histogram from a remote read, so only Treering's own import has read those.

## Rules in detail, at `025adb94`

| Signal | Is read by | What to know |
| --- | --- | --- |
| `metrics` | Remote read | Values, stale markers and native histograms are exact. Prometheus adds its external labels. Exemplars and metadata are not copied. |
| `logs` | Pages of 5,000 lines | Lines keep their labels and metadata. Set `--end` to when you began to send to both, or later lines count twice. |
| `traces` | Searches, and a request for each trace | Set `--end` likewise. |

Prometheus 2.40 to 2.43 leaves native histograms out of remote read's samples, so it is asked for its chunks. The release is read from
`/api/v1/status/buildinfo`, which a proxy before the source must allow. Those releases cannot send a gauge histogram whose chunk is still open: the import
names the metric and its times, copies the others, and exits with an error.

A file for part of its time, or for a time that ended under 10 minutes ago, is named `…-part.parquet` and a later run replaces it with one that spans both runs' times. Delete a file to have it written again.
