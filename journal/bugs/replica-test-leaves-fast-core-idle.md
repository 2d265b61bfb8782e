# The test of replicas did not fill a fast core

**Found by** running `e2e::replicas` on quiet cores, where it failed four times of four. It passed in the whole suite.

**Cause.** Its eight clients mostly wait for the store. At 11 ms a query they used 55% of the owner's core, and a replica is due from 75%. Beside other tests the queries queue for that core, which calls for one too.

**Fix.** The test first added a client every 2 s, up to 32, so it passed however much load a replica took. It has eight again, whose query asks for four quantiles. Its checks and time limit are the same.

**Cost.** None to the product.
