# The wait for senders ended while a series lacked one sample

**Found by.** The outside test of the operator's tools.

**How it showed.** Sums of deltas were recorded as 2 for 3.

**Cause.** Two windows of the length of an outage may differ by a sample, so one was forgiven.

**Fix.** The windows are whole minutes, and none is forgiven.

**Test.** `a_group_waits_for_the_last_request_of_a_sender`, which failed before.

**Cost.** A group that reads a series whose interval does not divide a minute may wait the whole 48 s.

**Closed** by [revisions.md](../revisions.md): a recorded sample is evaluated again when its input changes, and the mechanism above is gone.
