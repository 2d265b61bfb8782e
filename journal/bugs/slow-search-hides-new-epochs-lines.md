# A slow search hid a new epoch's lines from all later ones

**Found by.** An outside test of history.

**How it showed.** A search that ended in the future was slow. Meanwhile an epoch opened, a sender with a fast clock wrote to it, and a short search found those lines. Once the slow one had ended, no cached search showed them again.

**Cause.** A timeline had one stamp for all of its stretches. The slow task's empty stretch replaced the newer one, and the stamp was merged: it kept the short task's revision of the new database, which the slow one had never read.

**Fix.** Each stretch carries the stamp of one survey, and no stamps are merged. A database that a stamp lacks counts as unread. See [one rule for kept results](../stamps.md).

**Test.** `no_kept_result_changes_an_answer_of_logql`. Four of the seeds that failed before keep nothing by steps, which rules out [the other bug](long-graph-misses-late-line.md).

**Cost.** None was measured. A question has about one stamp for each epoch.
