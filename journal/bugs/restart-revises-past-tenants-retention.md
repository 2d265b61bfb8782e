# A restart revised times whose input had passed the tenant's retention

**Found by.** A review of the code, and then shown on a real node.

**How it showed.** A tenant kept lines for 30 s. After a restart, 47 of 71 recorded counts were gone.

**Cause.** A new evaluator learned the floor and a rule's reach only from its first evaluation, which had by then withdrawn the samples.

**Fix.** The check follows the read: see [deleting-input-erases-recorded-series](deleting-input-erases-recorded-series.md). A first evaluation that turns out to have changed such a time is thrown away.

**Test.** `samples_stay_as_they_are_once_their_input_is_gone` restarts the node before it has learned of the removal.

**Cost.** As there.
