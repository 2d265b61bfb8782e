# With many ranges on a writer, its failover was slow

**Found by** the outside test of the core, on 0.3.0.

**How it showed.** Three small nodes shared 384 ranges, and took ten small requests a second. Killing one held writes for 4.5 s, with 24,000 GETs,
where 3.5 s are promised. With cores to spare it took 3.1 s.

**Cause.** Each database's heir scanned the shared log by itself, so 128 databases read the same slots 128 times.

**Fix.** The heirs on one node share each slot's read and its decoded footer (`wal/heirs.rs`). Only a sound slot is shared: that one is lost still counts only
from a read after the heir's own listing. Where they are many, they read a log of up to 64 MiB whole, since a longer one than the script's would
otherwise take a GET for each database and slot.

**Result.** On three cores writes waited 2.4, 2.7 and 2.9 s, with 1,287 GETs in the one run that counted them. One run without the fix took 3.6 s.

**Test.** `the_heirs_of_many_databases_read_each_slot_together`. Without the fix a slot is read 35 times. It replaces a script that timed real nodes, and so could not fail CI.

**Cost.** A node holds what it has read of a log until its last heir has opened. Each heir still lists the log by itself.
