# `fsck` held a database's whole log in memory

**Found by** [a test that failed in one run of four](../trusted-tests.md), and was then eased to avoid the case.

**How it showed.** A node of 256 MiB reached 308 MiB while it checked a database with a long log.

**Cause.** The check fetched 64 slots at once, whatever their size. It replayed all into tables, and then held their flush in memory too.

**Fix.** It fetches 8 MiB at a time, and verifies lines and spans in pieces of that size.

**Tests.** `overload::so_does_a_check_of_a_long_log` has a small node check 160 MB that another cannot flush.
`a_check_of_a_large_bucket_stays_within_the_memory` still flushes first. Without that, on a busy machine, its node reached 628 MiB, and it also has to replay that log itself.

**Cost.** More round trips for a log of large slots. Not measured.

**What is left.** Samples name series that earlier records define, so their table is still held whole, with the database's series. It takes as much as on its owner.
Cutting it would need the notes of the owner's freezes, since a freeze of the check's own could end a series that the log goes on to name.
