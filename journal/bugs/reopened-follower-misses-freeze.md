# A follower's reopened table missed the freeze that was under way (fixed)

**Found by** seed 4100691 of `the_promises_hold` on 025adb94, the 692nd of a run of new seeds. The follower's frozen records were not its owner's.

**Cause.** A follower had heard of a freeze, and before that flush was committed it had to open its table of samples anew, which a removal of records makes it do. The new table got the kept records, but not the freeze.
So it took the flush's manifest for a compaction's. It kept the flushed records, and the series that its owner had ended. No answer in the simulation was wrong, but such a table is not its owner's copy, and can be promoted.

**Fix.** `refill.rs` gives the new table that freeze, before any record.

| Also weighed | Why not |
| --- | --- |
| Forget the freeze, so that the next announcement brings it again | It would come after later records, which the flush would then drop |

**A wrong guess.** `fill.rs` dropped a freeze that it could not make for a lost slot, and so could take a flush for a compaction too. A trace showed that the seed never went there.
That freeze now stays due, so its flush makes the follower start over.

**Test.** The seed fails on 025adb94, and passes there with the first fix alone. A seed names other events after any change to the code, so no lasting test has this order of events.

## A standby that is promoted just then

Seed 4200164 on c12c58ab, about the 165th of a further run, does go there. A standby lacks a slot, cannot make the freeze, and is promoted before it has started over.

| Code | Result of that seed |
| --- | --- |
| The freeze is dropped | Queries fail for good, and ask for a slot to be restored or given up |
| It stays due | The promotion takes the replay's error for damage. That database's writes and queries fail for 10 s, and a needless epoch begins. Another node then opens it |
| And that error is `Unavailable`, not `Stale` | It passes, as do 150 further seeds |

654aba9e has the second row, and the commit after it the third.
