# A paused keeper deleted the files that a repair had kept

**Found by** an outside test that paused a keeper just before its deletions, rolled the manifest and its spare back, and ran `accept-loss`.

**How it showed.** The command printed no loss of flushed records. The keeper woke, and all 300 lines were gone.

**Cause.** Deleting needs no fence as long as no manifest lists a dead file again. The repair did just that, from an older copy. An owner's sweep, or a deletion that the store carries out late, could do the same.

**Fix.** The repair copies each file that it keeps to a name under a new token, which no earlier holder deletes (`database/src/repair/kept_files.rs`). A repeated command goes on with the copies that are there.
Having the keeper read the manifest before it deletes would only have narrowed the window.

**Test.** `a_keeper_that_is_paused_through_a_repair_deletes_none_of_the_files_that_it_keeps`, which holds the deletion itself back until the repair is over.

**Cost.** That repair reads and writes the database once. The command gives up after 60 s, so a large database needs it several times.
