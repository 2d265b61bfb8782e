# An old database that cannot open stops late writes to other old epochs (open)

**Found by** the outside test of [the turns that old epochs take](bug-late-write-wakes-too-much.md), which caused it. d01889f takes the write in 3 s, but could fill a writer's memory.

**How it shows.** GETs of one dormant database's files keep failing with 500, the coordinator is new, and a late record wakes that database. Late writes to another, sound epoch
of 100,000 samples then got 503 for all of 120 s. Live writes go on, and nothing is lost.

**Cause.** An epoch of unknown size loads beside no other (`coordinator/wakes.rs`), and a load has no time limit.

**An attempt that was undone.** A database that had not been served for a minute took no turn. That cured it, but [let large ones load together](bug-stalled-wakes-load-together.md), which is worse.

**Rejected without building.**

- Putting the stuck one back to sleep. It has claimed its manifest, which then lists a log, so only an owner can close it.
- Leaving it without an owner while others have their turns. After an outage it could not be queried for minutes, and a new coordinator would grant all such at once.
- Letting only one epoch pass it. Two large ones can already be too much, and a node that restarts loads both again.

**Test.** `sim::turns::known_issue_a_database_that_cannot_open_lets_others_wake`, which is expected to fail.
