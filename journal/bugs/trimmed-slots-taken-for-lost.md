# Trimmed slots were taken for lost

**Found by** the outside test of the core.

**How it showed.** A writer was paused for 3.5 s while GETs were throttled. Its heir recorded gaps in the writer's quiet databases,
whose queries then got 500 for good. Nothing in the bucket was damaged.

**Cause.** A scan lists the log, and then reads footers. The writer woke and trimmed in between. The slot that announced the trim was
not in the listing, and every listed one was gone, so nothing said that they were not needed. The check that the manifest has not
changed does not help: a quiet database's does not. The model missed it because its scan was one atomic step.

**Fix.** `Scanner::settled_look` lists and reads again until every slot that seems lost already seemed so before the last listing
began. An announcing slot is stored before its trim, so that listing has it or a later one. A gap that is already in a manifest closes
at its next look, within 10 s of an opening: `Gap::needed_slots` leaves out the slots below the log's `needed_from`. That holds only
for gaps that no footer described, since a writer keeps every slot that has a listed database's unflushed section. A trimmed slot may
also have been sealed, and the ranged GET of its footer then got 416, which was retried for ever. A 416 now means that the object is
cut short.

**Test.** `sim::gaps::slots_that_are_trimmed_between_a_listing_and_its_reads_are_not_lost`,
`a_gap_that_was_recorded_for_a_trimmed_slot_closes_by_itself` and `store::errors::tests::a_range_past_the_end_is_not_asked_for_again`
fail without it. The model's scan can now be two steps, and without the second look it finds a false gap in 14.

**Cost.** A scan that meets a missing or damaged slot lists and reads once more. Others pay nothing.

One more look is not enough: the second listing's slots can be trimmed in the same way, so it is a loop.
