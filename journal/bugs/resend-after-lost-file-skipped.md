# A line that was resent after its file was lost was acknowledged, and not stored

**Found by** the outside test of the core. No release has it.

**How it showed.** A line was flushed, and its file deleted. The same request came again within 30 s, and got 204. After `accept-loss`, which printed those times, the line was gone.

**Cause.** A database [does not log a retry again](../../docs/internals/log.md#writing), and forgot what it had logged only at `accept-loss`.

**Fix.** It notes each record's slot, and a flush of any kind forgets the records that it takes. Those that are queued, in flight or only in the log are still known.

**Test.** `sim::damage::a_resend_is_stored_again_once_its_first_copy_has_been_flushed_for_its_age` and `so_it_is_after_a_flush_for_size` were both seen to fail with no forgetting, and the second with only the first fix.
The model `repeats` loses a record without `ForgetFlushed`.

**Cost.** A retry of a record that has been flushed crosses the link again. In the simulation of `requests_that_time_out_and_come_again_are_not_logged_again`, PUTs take 6 s, so every
request times out for 40 s. The log then takes 2.0 times the records' bytes with no flush, and 2.5, 4.0 and 3.5 times with flushes of 60, 20 and 5 kB. A real incident was not measured.

**The first fix** forgot everything at each flush for age, and nothing at one for size or memory, for fear of that cost. That left the bug open under load.
