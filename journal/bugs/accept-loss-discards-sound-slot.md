# `accept-loss` gave up a slot that was back

**Found by** the outside test of the operator's tools.

**How it showed.** A restored slot is noticed only within 160 s. Meanwhile queries and `fsck` advised the command, and it discarded the
slot and the rest of its log.

**Cause.** It verified a file, but trusted the manifest's word on a gap.

**Fix.** It replays the gap first. If all of it can be read, it closes the gap at once and refuses. Otherwise it keeps what lies before
the slot that is named. A lock keeps it and the periodic look apart. `fsck` reads a gap's slots too, and no longer advises giving up
one that is there. A lost file is now also given up in the lists that gaps build on, or such a gap could never have been mended.

**Test.** `sim::gaps::the_loss_of_a_slot_that_is_back_is_not_accepted` fails without it.

**Cost.** The command reads the gap, and a database opens anew after a gap in its samples is given up.
