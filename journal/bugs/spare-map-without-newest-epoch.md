# Running nodes took a spare map that lacked the newest epoch

**Found by.** A lead from reading the code, which a later test of the operator's tools showed.

**How it showed.** PUTs of spares were throttled while an epoch opened and took a line. The map was lost and cured. The node resumed with
one epoch, and answered without the line.

**Cause.** An epoch was used without waiting for its spare, and running nodes took any higher generation.

**Fix.** An epoch gets no owner, and the horizon does not pass its start, until a spare has it. An epoch that the cure forgets has thus left
no record and no folder. Running nodes that see the generation leap check that this is the last spare. The folders of expired epochs are
kept while the spare lists them.

**Test.** `sim::spares::an_epoch_that_no_spare_has_gets_no_record_and_no_folder` and `no_node_takes_a_spare_that_is_not_the_last`. Both
failed before.

**Cost.** A new epoch's databases open a second later. If no spare can be written until the epoch starts, writes get 503.

**What did not work.** Only refusing such a spare was set aside: it would have left a cluster with no cure at all.
