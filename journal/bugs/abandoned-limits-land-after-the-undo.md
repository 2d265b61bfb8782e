# Limits that had been given up landed after their undoing

**Found by.** An outside test of 0.6.0.

**How it showed.** With the coordinator dead, a load of a mistaken retention hung, and was ended with Ctrl-C. The former file was loaded through another node, which said at once that it was in force.
After the election the mistake landed, and erased 100 of 100 lines.

**Cause.** A load that changed nothing wrote nothing, and so did not stop a proposal that was under way.

**Fix.** Every load takes a version, and [one that another has overtaken fails](cut-off-node-reloads-replaced-limits.md).

That was not enough. In the script's next run the abandoned load came first, so the undoing was refused, and the lines went all the same. A node therefore also stops proposing a change once all of its callers have left.
One that the coordinator has already received can still take effect, as any command may that is ended with no reply. A later load then fails, and says so.

A load that is repeated after "the limits are stored" must still wait for the owners. It knew that by the policy's version, which now rises with each repeat, so the policy also has the version of the last load that changed something.

**Test.** `policy::limits_that_are_held_up_undo_no_later_ones_even_if_those_change_nothing`, and `limits_whose_caller_leaves_while_there_is_no_coordinator_never_take_effect`. Both failed before.

**Cost.** Loading an unchanged file needs a coordinator, and takes a few seconds and four PUTs, as a change does.
