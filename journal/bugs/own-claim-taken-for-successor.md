# An opening took its own claim for a successor's

**Found by** the simulation at a tick of 200 ms, with seed 11, after a change to hedged PUTs had shifted its draws.

**How it showed.** For 8 s, writes and queries failed for good with "cannot be opened: a successor has claimed". The bucket was sound.

**Cause,** as read. A claim was stored, but its attempt failed. The next attempt began again from the older manifest, and so set out to restore an earlier owner's claim. It met a later token, its own, which was then called damage.

**Fix.** If that restoring is superseded by the claimant itself, the opening goes on.

**Test.** `the_promises_hold_at_a_tick_of_200_ms`. The seed fits only the commit on which it failed, so the fix was not seen to cure that very run.

**Cost.** None.
