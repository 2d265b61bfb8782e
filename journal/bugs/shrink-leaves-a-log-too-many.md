# A large cluster kept a log too many for 90 s after it shrank

**Found by** the simulation at the product's tick, where seven of twelve writers owned and six should have.

**Cause.** One leaver was heard late, so owners were first chosen for thirteen writers. A spare owner retired only after 90 s, which is meant for a load that comes and goes. Meanwhile the shares were evened among seven, and then again among six.

**Fix.** After writers have been told to stop, the owners that the load does not need retire at once. After a fault they still wait, since its takers have enough to do.
After the first leaver is heard, the next map also waits one heartbeat for the others, unless a member is late.

Seven databases still moved twice, because the seventh owner came from the growth before. The first newcomer counted as a writer before a call had reached it. It could not own yet, so an old standby became the seventh owner.
A newcomer now counts once it has been reached. `no_standby_becomes_an_owner_in_place_of_a_newcomer_…` tests that.

**Test.** The planner's `half_own_soon_after_a_shrink_even_if_one_leaver_is_heard_late`, which was expected to fail. The simulation's `half_of_twelve_writers_own_evenly_…` runs at the default tick again.

**Cost.** Those handoffs come sooner after the shrink, and a slow restart of one writer can move one owner's databases away and back. That concerns only clusters in which some writers own nothing. Any node's stop can take 250 ms longer.

**What failed.** Retiring only when the owners are about to be evened anyway. The late leaver's standby takes its place, which changes nobody's share.
