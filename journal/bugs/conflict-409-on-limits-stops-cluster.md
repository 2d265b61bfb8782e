# Two 409s during a change of limits stopped the cluster for good

**Found by** the outside test of connectors.

**How it showed.** The store answered both PUTs of a new policy with 409, which stores nothing. The command succeeded, and the map named a policy that did not exist. Every read and write then failed, also after a restart.

**Cause.** The library reports every 409 as "already exists", and `put_if_absent` took that for success. Its comment warned of this, and five of its six callers did not look afterwards: the policy, the mark of a first opening,
the mark of a collected log, the copy of a manifest of format 1, and the probe of the clock.

**Fix.** `put_if_absent` is now a `swap`, which reads the object back after a refusal and tries again if there is none. The form that reads nothing back is called `offer`. Only sealing uses it, which lists the log afterwards.

**Test.** `bucket::errors::a_conflict_that_stored_nothing_is_no_success`.

**Cost.** One GET after a PUT that is refused.

Mending only the policy's caller was rejected: the safe form should have the obvious name.
