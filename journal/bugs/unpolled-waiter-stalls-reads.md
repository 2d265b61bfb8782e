# A waiter that is not polled stalls a node's reads

**Symptom.** Seed 355 of the random faults failed on d7ad34f8. After 40 s of errors from the store, one node's listings took over 2.5 s for 9 s more, while its peers' took milliseconds. It was cordoned for that, and was still unready 30 s after the last fault.
Its listings recovered as soon as it gave up its databases. No record was lost, and no answer was wrong.

**Cause.** Refusals shrink a node's window of reads to eight places. Requests waited for a fair lock, and its holder for a place. So if the holder's caller stopped polling it, as a stream does with its read-ahead, every other read waited too.
Which caller that was is not traced: the cause is inferred from the stall's end, and from the failed guess below.

**Wrong guess:** that hanging requests held all eight places, and that the waiter slept through those that time gave back. That bug was real, but with it mended the seed failed at the same millisecond.

**Fix.** Whoever frees a place, or wakes as time gives one back, hands it to the next in line. Both faults have a test in `bucket/src/window.rs` that failed before.
The seed passes, and that node's listings take milliseconds even before the errors end. Its run differs from second 105 on, so that is no strict proof.

**Left.** A waiter that is not polled still holds the one place that it is handed. A new coordinator restarts a cordon's 20 s. The fix came after the outside checks and the full runs, and neither has had it.
