# A standby that is ready for queries

**Problem.** Writes rode a failover in under a second, but [queries then took 4 to 7 s](cheap-standbys.md), and some were shed.

## Where the time went

A profile of the promoted node, with one core, at the peak, and about 300 MiB of unflushed lines and spans:

| Seconds after the kill | The core | Mostly on |
| --- | --- | --- |
| 0 to 2.5 | Full | Decompressing records, and hashing lines to know their twins. Every query of lines or spans waits |
| 2.5 to 6 | Full | The first parse of each chunk, and log queries that sort and encode unpacked lines again each time |
| 6 to 9 | Three quarters | Packing |

That is about 10 ms for each MiB. No step is over a third of it, and a node may hold 480 MiB for each core.

## Options

| Option | Result |
| --- | --- |
| Unpack in parallel, or in another order | Tables already unpack side by side, and the cores are full. The work has to shrink |
| Search compressed records without indexes | Not built. Each search would decompress everything, which alone takes about a second |
| Bound what is deferred, by flushing | Not built. A second's work is 100 MiB a core, so up to five times the flushes, and their compactions |
| Send the standby a sample of the queries | Not built. It would also fill its caches. But a sample misses most services and fields, and a packed chunk must be decompressed again for each field that it lacks |
| **Do the owner's packing on the standby too, on spare cores** | Below |

I had set the last aside as too dear "all month", without doing the sum. It is under two cores for Larkspur.

An owner tells its followers, every 16 slots, whether each table has had readers, and for spans which columns they used. A follower then unpacks 2 MiB at a time, and packs it with those columns.
It does so only while its process uses under 60% of its cores and has memory to spare. The lowest class was not enough for that, since it has a floor.
So a surge, or a table that nobody reads, costs what it did before.
