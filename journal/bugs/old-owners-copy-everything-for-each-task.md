# Just after a cutover, the old owners copied a whole metric for each task

**Found by** the outside test of cutovers.

**How it showed.** 24 nodes served sums with a third of their cores. In the 30 s after a cutover, 413 of 1,374 got 503.

**Cause.** Until an ended database has flushed, its owner sends a copy to each task. It chose series by whole families, so each of six tasks got all, and dropped five sixths.
The last scrapes of the old epoch also [kept views from being built](lagging-sender-turns-off-hot-selectors.md).

**Fix** (`metrics/src/table/message.rs`). A copy has only the series with the reader's keys. Blocks of labels with replicas or recorded series are still left to the reader to sort out.

**Test.** `hot_selectors::an_owner_copies_only_the_series_with_a_readers_keys`. In the outside script, with that other fix too, none of 1,482 failed.

**Cost.** None in format or protocol.

**It showed again,** with 184 of 641 on a busy machine, and 62 of 1,595 in one of two runs on a quiet one. A selector turned hot only where its node had unflushed samples, and a new epoch has none until the next scrape.
Until then every task was a plain read with a copy. Now an empty new epoch will do (`hot_selectors::a_selector_is_hot_before_a_new_epoch_has_its_first_sample`, which fails without that).
An older test had asserted the cold read, and now asserts a hot one. In eight runs on the quiet machine no query failed.

**What is left.** The slowest query of those runs took 0.2 to 3.8 s. Afterwards an answer costs 36 ms of CPU against 16 before the cutover, as it did without the fix, with 24 tasks in place of four.

**Rejected on paper.** Flushing at the cutover itself. Senders are seconds behind, so a second flush would be needed.
