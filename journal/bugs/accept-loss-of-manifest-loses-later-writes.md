# `accept-loss` of a manifest lost later writes

**Found by** the outside test of the operator's tools.

**How it showed.** The command ran while the database's owner was well. What was acknowledged after it vanished at the owner's next
flush.

**Cause.** It wrote an empty manifest that listed no log, and told nobody. The owner went on acknowledging into its log until its next
commit lost the swap.

**Fix.** The command first asks the owner. If that is the only lease on a map read after the loss was seen, it writes its manifest and
spare from memory, and nothing is lost. Otherwise the command writes both copies, has every lease of that moment ended, and seals the
logs of writers that own nothing, since one of those may be paused with a slot on its way. It keeps the files of an older copy, if
there is one, where it used to empty the database.

**Test.** In `sim::lost_manifests`: `accepting_the_loss_under_a_running_owner_loses_nothing` and
`accepting_the_loss_keeps_the_files_of_an_older_copy` fail without it.
`an_owner_that_slept_through_the_command_acknowledges_nothing_after_it` checks the seal.

**Cost.** The command may take 20 s longer. It refuses while a node of 0.2 has the database open.

An owner could write a missing manifest anew at any commit, unasked. But an operator who then put back the copy from before the loss would roll
it back, and be worse off for following the manual.
