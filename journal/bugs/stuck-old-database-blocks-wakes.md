# An old database that could not open stopped late writes to other old epochs (narrowed)

**Found by** the outside test of [the turns that old epochs take](late-write-wakes-too-much.md), which caused it. d01889f takes the write in 3 s, but could fill a writer's memory.

**How it showed.** GETs of one dormant database's files keep failing with 500, the coordinator is new, and a late record wakes that database. Late writes to another, sound epoch
of 100,000 samples then got 503 for all of 120 s. Live writes go on, and nothing is lost.

**Cause.** An epoch of unknown size loads beside no other (`coordinator/wakes.rs`), and a load had no time limit.

**An attempt that was undone.** A database that had not been served for a minute took no turn. That cured it, but [let large ones load together](stalled-wakes-load-together.md), which is worse.

**Fix** (`database/rest.rs`). A claim lists a log, which only an open database can close. So a woken one now loads its files first. If one read fails three times, each with its own 5 s of retries,
the owner drops what it has loaded, claims the manifest with no log, as after a restored map, and releases it. A load that is only slow goes on. If it has records below the floor it asks to be woken again,
since a shorter retention asks only once.

**Tests.** In `sim::turns`, `a_database_that_cannot_open_lets_others_wake` failed before, and `one_that_keeps_being_asked_for_holds_each_of_the_others_up_for_one_try` bounds the wait.
`sim::retention::and_does_so_once_a_dormant_databases_files_can_be_read_again` fails if it does not ask again.
On a real node, one run each, the sound epoch took its write after 14 s, where it had got 503 for all of 62 s.

**Cost.** A wake's claim no longer overlaps its loading, which adds a PUT's time. A wake that meets an outage of over 15 s loads its files again. While a stuck database is asked for, it is woken and released
about every 20 s, and holds the others up for that long.

## One that has a log to replay

If it was open at its writer's death, it cannot sleep, and keeps its turn. But its manifest tells about how much it will load, as a waiter's does. So once it has stalled for a minute, the coordinator reads both,
and wakes one waiter at a time if the two fit the writers' memory together. `sim::turns::so_does_one_that_was_open_when_its_writer_died` was an expected failure. It costs one read of each stalled database's manifest.

A waiter that does not fit beside the stuck database still waits, since that may go on loading at any time. `known_issue_even_if_the_two_do_not_fit_in_memory_together` is expected to fail.

**Rejected without building.**

- Leaving it without an owner while others have their turns. After an outage it could not be queried for minutes, and a new coordinator would grant all such at once.
- Letting only one epoch pass it. Two large ones can already be too much, and a node that restarts loads both again.
