# A change of route was taken for a refused connection

**Found by** the simulation, in which all nodes stop for longer and longer and must keep their leases. It began to fail while swaps were being built.

**How it showed.** A live member lost its leases a few milliseconds after the coordinator had begun to call it through another.

**Cause.** When both holders of a database are late, the coordinator calls them, and a refused connection ends a lease at once. But a call also fails when its route changes, and any failure counted.

**Fix.** That call goes directly.

**What did not work.** I first thought that a member's stops were forgotten when they met the coordinator's own, and had the lease's length learn from the stalls that members report. Three of nine runs still failed.

**Test.** `failover::nodes_that_are_starved_more_and_more_keep_their_leases`, which failed with three of seven shifts of its seeds, and now passes with nine of nine.

**Cost.** The end of a process that the coordinator can reach only through another waits out its lease.
