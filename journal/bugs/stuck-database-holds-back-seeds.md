# One database that could not open held back all of a node's seeds

**Found by** a review of the code.

**How it showed.** In the simulation, one of a new epoch's four databases could not write its manifest. After 22 s, 2,000 of 8,000 series had been read for seeding. No record was at risk, but sound ranges would have met their series as new at the cutover.

**Cause.** A node seeds from one database at a time, and sent a part again without limit.

**Fix** (`node/src/gateway/seeds.rs`). After three attempts, all parts for the stuck database are passed over for the rest of the round. The others go on, and a source that missed any is read again in the next round.

**Test.** `sim::seeds::a_database_that_cannot_open_holds_back_no_other_ones_seeds` failed before.

**Cost.** Each round still waits 13.5 s, and sources that overlap the stuck database send their other seeds again.

**An attempt that failed.** Giving each source three attempts of its own reached only 4,000 series, since all overlapped the stuck one.
