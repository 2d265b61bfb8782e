# A lost file of labels made queries blame a sound slot

**Found by** the outside check's scenario of losses.

**How it showed.** An owner noticed that a file of labels was lost, and was killed within a second. Its heir called a sound slot damaged ("sample data holds
an unknown series"), and advised giving it up.

**Cause.** Records that were on their way to the log when the loss was noticed name their series without labels. The flush that gives the file an end leaves
them in the log. An heir kept such samples only for a loss that it had found itself.

**Fix.** It also keeps them if they lie before the end of a file that was given one, and flushes them at once.

**Test.** `losses::a_record_that_was_on_its_way_when_its_labels_were_found_lost_is_replayed`, which failed with that error before the fix.

**Cost.** None.
