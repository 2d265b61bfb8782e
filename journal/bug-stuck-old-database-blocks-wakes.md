# An old database that cannot open stops late writes to other old epochs (open)

**Found by** the outside test of [the turns that old epochs take](bug-late-write-wakes-too-much.md), which caused it. d01889f takes the write in 3 s, but could fill a writer's memory.

**How it shows.** GETs of one dormant database's files keep failing with 500, the coordinator is new, and a late record wakes that database. Late writes to another, sound epoch
of 100,000 samples then got 503 for all of 120 s. Live writes go on, and nothing is lost.

**Cause.** An epoch of unknown size loads beside no other (`coordinator/wakes.rs`), and a load has no time limit.

**No fix has been tried.** A database that has been loading for over a minute could count like one that cannot sleep, and so take no turn.

**Test.** None yet.
