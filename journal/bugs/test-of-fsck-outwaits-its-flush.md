# A test of `fsck` gave up in its set-up

**Found by** two whole runs of the checks, on a machine that had less CPU than before.

**How it showed.** `a_check_of_a_large_bucket_stays_within_the_memory` "gave up waiting for a flush".

**Cause.** The flush of its 515 MiB of noise is one job on one core. In a debug build that takes about as long as the 90 s for which tests wait. The thread was seen running throughout, so it was no hang.

**A wrong guess.** That the node was waiting for its flush interval. With an interval of 1 s it failed in the same way.

**Fix.** That step waits for as long as the test may run. The load and the peak that it asserts are the same.
