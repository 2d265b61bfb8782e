# A node copies the files that it serves

**Problem.** A task that ran away from its files' author fetched each block by a call. At full size those were 16,000 to 22,000 calls a second after a join, and they went to the very nodes that needed relief.

**Roofline.** A file is needed once on each node that serves it. All new files are 180 MB/s at the incident's peak.

| Option | Verdict |
| --- | --- |
| Every follower copies every new file | Not built. It adds all 180 MB/s to the network, though most standbys answer no query |
| A taker copies all files before it counts as warm | Not built. An hour is gigabytes for each range, and relief would wait for it |
| **Whoever serves a database, or is about to, copies its last 5 minutes** | Built. Newest first, once its tables are loaded |
| **Any other file is copied after one call for each 2 MiB of it** | Built. It covers ended epochs and long panels, and a single read of a large file copies nothing |

Files over 2 MiB come from the bucket, which spares their author. Copies are checked against the manifest's checksum, and lie on the disk beside the node's own files.

Three writers became 12 under 2% of Larkspur and 20 queries a second, with a flush every 15 s. Calls for a query, after the last move:

| | First 10 s | Next 25 s |
| --- | --- | --- |
| ac4d8574, one run | 3.1 | 1.3 |
| The new build with no disk, and so no copies, one run | 2.5 | 0.63 |
| With copies, three runs | 0 to 0.015 | 0 |

Those files were small, and the two rules were not measured apart. The cache's limits were not what held it back at that size, and are unchanged.
A node with no disk copies nothing, and no node copies a file over an eighth of its memory cache.

## Copies were the cost of a failover

The first option above was the right one after all. In a run at full size, queries waited 4 to 7 s after each of three failovers, with 2.0 to 2.35 cores idle on the standby just before.

| The promoted node's first 5 s, over the 10 before, in cores | Kill | Slow machine | Pause |
| --- | --- | --- | --- |
| Idle time lost | 1.8 | 1.4 | 1.4 |
| Queries | +0.4 | +0.05 | +0.4 |
| Flushes and packing | +0.4 | +0.5 | +0.2 |
| Transfers, without the network's own share | +0.3 | +0.4 | +0.3 |
| Received, in MB/s | 27 to 83 | 27 to 86 | 27 to 137 |

Being cold cost its queries only 4 to 6 CPU-seconds in all. They were slow because the copying of five minutes of files and a flush took the cores, and the copies went before them on the link.
When 36 writers left, the 12 that stayed received up to 220 MB/s for 25 s, and gave their queries under half a core.

So a standby now copies its owner's large files as they appear, which is 125 MB/s in the whole cluster at the peak and 30 when calm. All copies ahead are paced, wait for spare cores, and run in the lowest class.
A promoted table also keeps its last owner's step of flushes: a random one made it due at once about as often as not. The price is that a node's disk holds a second node's recent files. These three were not measured apart.
