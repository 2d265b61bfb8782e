# A database's opening waits 45 s after several faults (open)

**Found by** the simulation, with its tick set to the product's 200 ms: seed 199 of `the_promises_hold_under_random_faults`. To repeat it, set `log_interval` in `Config::new`.

**How it shows.** A standby took seven databases over in a false alarm. A second later its own log was sealed, and the map then gave it some of them again. The others opened in under 50 ms.
One, of an ended epoch, took 45.24 s, with no fault left. Writes to it got a retryable error meanwhile. It then opened unaided, and the audits and fsck found nothing wrong.

**Cause.** Not traced. The time is that of `HANDOFF_STEP`, so it very likely waited in `while_at_work` for a release, from an earlier owner that answered pings. Why none came is unknown.
Nothing suggests that the tick is more than another draw.

**Test.** None, since the seed needs the other tick.

**Later,** a review of the design found a way to such a wait. A standby that promotes itself takes its follower and stops it. If the map has just given the same node a new standby's lease, that lease keeps the stopped follower,
and a handoff waits `HANDOFF_STEP` for it to become warm. That wait now fails at once, and such a standby reports that it has failed, so that it is replaced. `a_handoff_does_not_wait_for_a_follower_that_has_stopped` shows the first.
Whether this was the cause of seed 199 is not known.
