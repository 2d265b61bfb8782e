# The test of replicas did not fill a fast core

**Found by** running `e2e::replicas` on quiet cores, where it failed four times of four. It passed in the whole suite.

**Cause.** Its eight clients mostly wait for the store. At 11 ms a query they used 55% of the owner's core, and a replica is due from 75%. Beside other tests the queries queue for that core, which calls for one too.

**Fix.** The test adds a client every 2 s until the replica answers, up to 32. Its checks and time limit are the same.

**Cost.** None to the product.
