# Large spans took a compaction past the node's memory, after every restart

**Found by** the outside test under stress: 2.6 GB of spans of 200 kB, on a node of 2 GiB.

**Cause.** A merge wrote what it had decoded only after 16,384 more spans, whatever their size.

**Fix.** It writes after 8 MiB too. That alone leaves three things that grow with the whole job: the rows of services whose turn has
not come, which are nearly all rows when each of many small flushes is one block; the catalog of layouts and origins; and the
dictionary. The first two now have bounds, past which all is written and the order of services begins again. For the third see
`bug-compaction-writes-unreadable-spans.md`. A file's weight in a plan also counts its index of values, and `fsck` holds one block's values at a time.

Bounding a job by its inputs' decoded size was not needed, and would have needed a new field in the manifest.

**Tests** (`traceql/tests/memory.rs`) count the heap, and allow a flush or a compaction 256 MiB. Each failed before:

| Spans | Before |
| --- | --- |
| 2,400 of 200 kB | 725 MiB in the compaction |
| 700 under scopes of 99,990 values | 2,011 MiB |
| 8,000, each with its own layout of 1,000 keys | 434 MiB |
| 300 with names of 1 MiB | 1,113 MiB |
| 100,000 under one resource of 4 MiB | 1,667 MiB to pack and flush them |
| 20,000 with equal ids, under a resource of 50,000 values | Stopped after 120 s. It now takes 5. |

The last was a lead. Each comparison of two tied spans sorted the values of both, and of their resources. Each is now sorted once, and
stands for its SHA-256. A weaker hash would drop a span if two collided. Tied spans come in another order than before.

**Cost.** A merge that passes the bounds stores a service in several places, so a search of it reads more blocks.
