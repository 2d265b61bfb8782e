# A test of `fsck` gave up in its set-up

**Found by** two whole runs of the checks, on a machine that had less CPU than before.

**How it showed.** `a_check_of_a_large_bucket_stays_within_the_memory` "gave up waiting for a flush".

**Cause.** The flush of its 515 MiB of noise is one job on one core. In a debug build that takes about as long as the 90 s for which tests wait. The thread was seen running throughout, so it was no hang.

**A wrong guess.** That the node was waiting for its flush interval. With an interval of 1 s it failed in the same way.

**Fix.** That step waits for as long as the test may run. The load and the peak that it asserts are the same.

## Three more tests failed in those runs

| Test | How it showed | Cause and change |
| --- | --- | --- |
| `slow_matchers_stop_with_their_query` | No yield for 209 and 236 ms, of 200 allowed | That was a fortieth of the whole, on a slower core. The bound was raised to 400 ms, and is back at 200: in one run on a busy machine, the longest turn took 86 ms. The one that catches a missing yield, a twentieth of the whole, stays. Two guesses failed: values half as long made a turn longer, 340 ms, and the best of three trials showed that this was no noise |
| `parts_send_each_tenants_records_once_…` | A connection to its stand-in was reset | Probably the stand-in's queue of connections, since the generator opens all at once. It now holds 4,096. The failure was not repeated |
| `recovery::nor_with_the_default_flush_interval` | Stopped after 600 s | It was computing, on a shared core. Simulations may now take 20 minutes |
