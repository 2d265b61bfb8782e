# An old database that cannot open stops late writes to other old epochs

**Found by** the outside test of [the turns that old epochs take](bug-late-write-wakes-too-much.md), which caused it. d01889f takes the write in 3 s, but could fill a writer's memory.

**How it shows.** GETs of one dormant database's files keep failing with 500, the coordinator is new, and a late record wakes that database. Late writes to another, sound epoch
of 100,000 samples then got 503 for all of 120 s. Live writes go on, and nothing is lost.

**Cause.** An epoch of unknown size loads beside no other (`coordinator/wakes.rs`), and a load has no time limit.

**Fix.** A database whose owners have not served it for a minute, be it opening or closing, counts for its known memory and takes no turn.

**Tests.** `sim::turns::a_database_that_cannot_open_lets_others_wake` failed before. `every_waiter_gets_its_turn_in_any_mix` has stuck databases too.

**Cost.** The other epoch still waits that minute. While several cannot open, one more starts to load each minute, and if they all recover together they can
pass the writers' share of memory until they are dormant again.

**Rejected without building.** Putting the stuck one back to sleep. It has claimed its manifest, which then lists a log, so only an owner can close it.
