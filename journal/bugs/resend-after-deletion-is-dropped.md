# After a deletion and a raise, each series' newest sample was acknowledged and not stored

**Found by.** The outside test of the core.

**How it showed.** 200 samples, a shorter retention that deleted them, a longer one, and the same 200 again: 150 came back.

**Cause.** A table remembers each series' newest sample, and takes an equal one for a repeat without a look at the files. Dropping expired
files left that memory alone.

**Fix.** The same as for [the slow deletion](raised-retention-resend-expired-away.md): a floor that falls comes with a new token, so the
table is built anew from what is stored.

**Test.** `sim::retention::what_is_sent_again_after_a_raise_is_no_repeat_of_what_was_deleted`, which failed before. The simulation's toy
table got a switch to remember repeats as the real one does.

**Cost.** See that entry.

**What did not work.** Telling the table which times were deleted was set aside unbuilt. It would have mended this memory alone, and not the
deletion in flight.
