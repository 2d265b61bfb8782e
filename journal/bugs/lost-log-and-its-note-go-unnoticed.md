# A lost log went unnoticed if its note was damaged too

**Found by** the outside test of the archive and of repairs.

**How it showed.** A dead writer's slots were deleted, and its note under `ends/` was cut short. Queries gave none of 102 records, with no error, and `fsck` passed.

**Cause.** A note that failed its checksum was taken for one that had never been written. `fsck` did not read that folder.

**Fix.** A damaged note may have vouched for any number of slots, so its log counts as one that has lost its end. Errors name the note, and so does `fsck`.

**Test.** `sim::gaps::a_log_whose_note_is_damaged_is_not_taken_to_be_whole`, with none, some and all of the slots lost.

**Cost.** If only the note of a dead writer is damaged, its databases' queries fail until `accept-loss`, which then loses nothing. Current samples are held back meanwhile, for about 2 minutes.

Failing only if no slot is left would spare that, but would miss the loss of the last few. A log that is deleted together with its note still looks like one that never had a slot: see [the loss of a last slot](last-slot-lost-unnoticed.md).
