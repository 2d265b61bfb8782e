# A crashed writer of many databases made a request for each database and slot

**Found by** the outside test under pressure. It is the cause of [the openings that took minutes](cold-replays-outlast-overload.md).

**How it showed.** A node of 512 MiB with 256 databases was killed and restarted. Its log of 91 MiB took 117,000 GETs, writes waited 67 s, and the node held 855 MiB.

**Cause.** Replays shared whole slots only for a log of up to 64 MiB. Past that, each fetched its own few hundred bytes of each slot. All 256 ran at once, and each queued 512 requests, of which each was a task.

**Fix.** A slot has one batch of small reads in flight, and the replays that come meanwhile share the next (`log/src/batches.rs`). So a longer queue makes for fewer requests. [Admission](first-node-back-passes-memory.md) bounds
the replays under way: 64 on that node, and 256 from 2 GiB on. The log that is held whole shrinks with `--memory` too.

**Test.** `the_replays_of_a_log_that_is_too_long_to_hold_share_their_requests`. The first case then took 16,600 GETs, 30 s and 360 MiB. Both runs were debug builds on busy cores.

**Cost.** A cold replay can wait one more round trip for each 512 slots, and reads gaps of up to 32 KiB between sections.

**Weighed.** A cache of the last whole slots would need fewer requests, but a replay that fell behind it would read the whole log again by itself.
