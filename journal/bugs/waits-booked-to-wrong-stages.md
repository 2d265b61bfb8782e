# A write's waits are booked to the wrong stages

**Found by** an outside test at full size, whose stages pointed at handoffs that had cost nothing.

**How it showed.** In a short scene with steal, a late write seemed to spend 414 of 600 ms in `retry`. On separate machines late writes seemed to wait 222 ms for a tick of 200.

**Cause.** The gateway dropped the times of every trip but a part's last, and all of them if the part went to another owner. The owner timed a part by the log's last stored slot, so a slow PUT that landed with later ones counted as `tick`.

**Fix.** A part sums the stages of all its answered trips. `retry` is what is left: an owner that never answered, and the search for the next. The owner finds the slot that took the part.

**Test.** `sim::ack_times` has one for each cause, and each failed with its cause put back. The first form of the test for `tick` did not, since one log's slots pass each other too seldom. It now has six logs.

**Cost.** Sixteen ranges of time for each log. On separate machines the late writes of a steady load now show 90 ms in `tick` and 344 in `store`, in a run with other changes too.
