# Requests in the bill

**Problem.** Larkspur made 75 to 91 PUTs and LISTs a second, and 237 to 550 GETs. The targets are 25 and 80.

| A second, on 12 nodes with six logs | Before | Now | From |
| --- | --- | --- | --- |
| PUT slots | 45 to 80 | 21.9 | Twelve real nodes at 2% of Larkspur, for 200 s |
| PUT ends | 5.7 | 2.8 | The same |
| PUT map | 0.3 | 0.3 | The same |
| PUT files, manifests and backups | 5.0 | About 5.7 | One node at 12% for 30 s, scaled |
| **All PUTs** | | **About 31. The target is missed** | |
| GET map | 175 | 35 to 37 | [Shared confirmations](shared-confirmations.md), at 60 and 750 queries a second |
| GET files | 60 to 380 | 2.4% of the reads that missed memory | Below. Not measured at full size |

## An hour of one database

One node took a 48th of Larkspur for an hour, with its share of the queries, and with memory to spare. That is one database's load, but from 125 services. Every answer was right. Requests are of the last 50 minutes.

| | Measured | Times 48 |
| --- | --- | --- |
| PUTs of files, manifests and backups, a second | 0.07, 0.04 and 0.01 | 5.8 |
| GETs and HEADs of files, a second | 0.19 | 9 |
| LISTs of its folder | Under 0.005 a second | |
| CPU, with no standby and no other node | 0.22 cores | 10.6 |
| Bytes in files: a sample, a line, a span | 0.77, 25.2, 30.7 | 54 TB. The last flushes of spans were not yet compacted. At 25 bytes it is 48 TB |

So later compactions add few requests, and need no larger reads. [Early flushes](early-flushes.md) added many, and no small run had shown them. With six logs the floor is 25 PUTs a second before any file.
Each log that goes saves $57 a month, with its ends and its standby's reads. Only that can reach the target.

## Files

A node kept the files that it wrote only in memory, for a few minutes. Followers and compactors, which are now other nodes, had none of them.

| Option | Verdict |
| --- | --- |
| Write blocks through to the cache in `--cache-dir` | It needs a folder of its own, a lock and a size that somebody chose, so it cannot be the default. Its queue of 32 MiB would drop half of a large file |
| **Keep whole files in unnamed scratch files** | Nothing to configure, clean up or mistake for another cluster's. They do not outlive a restart |
| Guess a file's holder from the map | Wrong after a handoff, and for a compaction on any third node |
| **End a file's name with its writer's id** | Nine bytes in the manifest, and right for as long as that process lives |

In the run on twelve nodes, with 60 queries a second, a flush every 15 s and 16 MiB of memory for files, 153 reads a second were answered by other nodes and 3.75 by the bucket. Those few were probably of nodes that had been passed over as slow, since all twelve shared three cores.

Nodes ask only within their zone, where bytes are free: across zones, 20 kB cost as much as a GET. So a follower in another zone still reads the bucket. Compactions prefer a node of the owner's zone, and so need no large reads. Where the cache is lost, theirs still average 0.7 MB.

## The LISTs

The full incident counted 15 a second while steady. Its store was spread over 16 machines, and a listing goes to each of them, so that is probably about one a second at a real bucket. The only regular source that I found is a new database's first opening, which lists its folder to
tell a new database from one that has lost its manifests. That was 0.5 a second over the run above, which had a cutover. All others came to 0.02.

## Not built

| Change | Saves a month | Why not |
| --- | --- | --- |
| Ends ride in the map | $36 | It is written every 3 s, so the window of unnoticed loss would widen. And the whole map would change in each generation, so idle traffic would grow with the square again |
| Ends ride in another log's slots | $36 | A takeover would have to find that log's tail: two more round trips |
| The coordinator writes all ends to one object each second | $24 | The best of the three, and the window stays. It must adopt its predecessor's entries, and write out those of logs that have stopped |
| Flush at 256 MiB | $36 | Not free: twice the unflushed records on owners and followers, and longer searches of them |

Both of the last two would give about 26. Reaching 25 also needs five logs.

## Lines and spans on their way to the log

Compressing parts with zstd and undoing that is 8% of a node's CPU under all three signals, and LZ4 for unflushed text 2%. These are real parts of 30 to 40 kB from two nodes' logs, as the best of three passes on a busy core. Cells are the ratio, and then ns a byte to compress and to undo.

| | Lines | Spans |
| --- | --- | --- |
| **zstd 1** | 3.47; 6.0, 1.4 | 2.72; 7.5, 1.8 |
| zstd -1 | 2.90; 4.2, 1.0 | 2.52; 5.1, 1.5 |
| zstd -5 | 2.47; 3.4, 1.0 | 2.07; 4.1, 1.0 |
| LZ4 | 2.58; 3.1, 0.6 | 2.27; 2.9, 0.6 |

LZ4 would save about half of that 8%, or $10 to $15 a month. But slots and the bytes between nodes would grow by 20 to 34%, which lengthens every PUT and costs far more across zones. So zstd stays.

## What else a provider may charge for

| Setting | Adds | Do |
| --- | --- | --- |
| GCS's soft delete, which is on for 7 days by default | Every byte written is stored for 7 days. Each 10 MB a second of PUTs keeps 6 TB, or about $140 a month at $0.023 a GB. | `gcloud storage buckets update --clear-soft-delete` |
| Versioning, or Azure's soft delete | The same, for as long as old versions are kept, and up to 2.6 million versions of the map a month | Leave it off |
| SSE-KMS without an S3 Bucket Key | A KMS call for each PUT and GET. At $3 a million, that is 60% on a PUT and 750% on a GET. | Turn the Bucket Key on, or use SSE-S3 |
| A NAT gateway between nodes and the store | Every byte, both ways. At $0.045 a GB, each 10 MB a second is about $1,170 a month. | Use a gateway endpoint, or Private Google Access |
