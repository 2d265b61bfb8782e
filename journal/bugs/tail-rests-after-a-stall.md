# After a short outage, a tail was silent about old lines for minutes

**Found by** the outside test of clients. The store hung for 4 s under ten tails that began two hours back. A minute later, 2 to 4 of them had not sent a line dated 90 minutes ago.

**Cause.** Between two counts of old times a tail rests 20 times as long as the last one took, which included the wait for the store.

**Fix.** The rest goes by the quicker of the last two counts, and is at most 30 s.

**Test.** `a_stall_does_not_put_off_the_next_look_at_old_times`, which failed before.

**Cost.** A tail whose count takes over 1.5 s counts more often, and each tail's second count comes after 2 s.
