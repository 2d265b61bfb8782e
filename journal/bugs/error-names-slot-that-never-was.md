# Errors said that a slot was back which had never existed

**Found by** the outside check, in `damage` with seed 7112.

**How it showed.** Slot 128 and its log's note were cut short, and then restored. Queries and `fsck` said that slot 140 "is back", and named neither.

**Cause.** A damaged note opens a gap at the log's first free place. Once the note could be read, the message took that place for the object that had been restored.

**Fix.** It names the note.

**Test.** `sim::gaps::once_a_note_is_back_no_error_names_a_slot_that_never_was` fails without it.

**Cost.** None.
