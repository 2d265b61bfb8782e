# Slow files of one database held up the late lines of others

**Found by** the outside test of the fixes to writes.

**How it showed.** GETs under one database's prefix took 6 s while 40 requests were resent to it. A resend to a sound database of the same node got 503.

**Cause.** Searches for first copies shared [the node's memory for them](late-lines-load-indexes-past-memory.md), first come first served, and held it across their GETs. Each read of text took 4 MiB, so eight took all.

**Fix** (`logs/src/twins/memory.rs`). A database takes more only while it holds less than is free, as ports do of a switch's buffer. A read of text counts its stored size, and is decoded only after its last wait.

**Test.** `slow_files_of_some_databases_hold_up_no_late_lines_of_another`, in which the sound database had waited 53 s.

**Cost.** One database alone gets half of that memory. A slow one whose single partition is as large as all of it still holds up the others.

**Weighed.** A fixed share for each database would fail once a few were slow together, as those of one throttled epoch are.
