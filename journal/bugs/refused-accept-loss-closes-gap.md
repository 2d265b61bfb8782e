# An `accept-loss` that was refused closed a gap whose log was still coming back

**Found by** a reading of the code.

**How it showed.** In the simulation, a busy log was lost, and all but its last two slots were put back. `accept-loss` answered that the object was sound. Queries then
succeeded at once, without the records of those two.

**Cause.** The command closes a gap whose slots are all there. It did so without [the wait](gap-closes-during-restore.md) for a log whose end nothing knows.

**Fix.** It leaves such a gap to its owner's looks.

**Test.** `sim::gaps::a_refused_accept_loss_closes_no_gap_while_its_log_is_coming_back`, which failed before.

**Cost.** The command no longer hurries the closing of such a gap.
