# Limits that had been given up landed after their undoing

**Found by.** An outside test of 0.6.0.

**How it showed.** With the coordinator dead, a load of a mistaken retention hung, and was ended with Ctrl-C. The former file was loaded through another node, which said at once that it was in force.
After the election the mistake landed, and erased 100 of 100 lines.

**Cause.** A load that changed nothing wrote nothing, and so did not stop a proposal that was under way.

**Fix.** Every load takes a version, and [one that another has overtaken fails](cut-off-node-reloads-replaced-limits.md). The abandoned load can still come first, as any command may that was ended with no reply. The undoing then fails, and says so.

A load that is repeated after "the limits are stored" must still wait for the owners. It knew that by the policy's version, which now rises with each repeat, so the policy also has the version of the last load that changed something.

**Test.** `policy::limits_that_are_held_up_undo_no_later_ones_even_if_those_change_nothing`, which failed before at its first seed.

**Cost.** Loading an unchanged file needs a coordinator, and takes a few seconds and four PUTs, as a change does.
