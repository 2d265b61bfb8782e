# While one old epoch stayed open, no other ever woke

**Found by** the outside tests of the core (`late-trickle-starves-other-epochs`) and of the operator's tools (`open-old-epoch-starves-other-wakes`). It came
with [the fix for late writes](late-write-wakes-too-much.md), and 0.3.0 did not have it.

**How it showed.** A sender that ran two hours behind kept a large epoch awake. Another tenant's one line, for an empty dormant database, got 503 for as
long as that lasted, and so did `accept-loss`. A lost slot kept an epoch open in the same way, with no sender at all.

**Cause.** Dormant databases woke in turn, but nothing ended a turn. And each was charged like the largest, even one that had never been opened.

| Fix | Test, which fails without it |
| --- | --- |
| A database needs no turn if it was small when last open, or its manifest lists few samples, and at most one large old epoch is awake | `a_small_one_needs_no_turn` |
| Once one has waited 65 s, heartbeats' replies say so. Writers then take no writes for an ended database that has been open for a turn, 4.5 minutes. It goes dormant in the usual way, and its senders queue again | `and_so_does_one_that_is_written_without_pause` |
| A database with a gap, or that is still open two turns after its last write, counts for its memory but takes no turn | `one_that_a_gap_keeps_open_takes_no_turn` |

The 503 for a single dormant database now names its cause too.

**Cost.** A long import gets 503 for two turns whenever another large old epoch is waited for. One that moves on to an epoch that was never opened can hold
two beside the live one. `accept-loss` in a large dormant database must be repeated until its turn comes.

**An attempt that fell short.** Remembered sizes alone left the second script failing, since it restarts its node. Hence the look at the manifest, which costs a new coordinator a few GETs for each
database that is asked for.

**Rejected without building.** Closing a database at the coordinator's word, before it is compacted and swept. Waking the longest waiter whatever
its size, which brings the first bug back.
