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
