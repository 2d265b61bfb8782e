# A slot waited 10 s if all three of its attempts vanished

**Found by** the simulation: one run in 60, with 10% of requests failing, had a wait of 10.7 s.

**Cause,** as read in the code. A request has at most three attempts in flight, and a silent one is given up after 10 s.

**Fix.** A write that senders wait for gets a fourth attempt after four times the hedge's delay, a fifth after sixteen times, and so on.

**Test.** `a_slot_whose_first_three_attempts_vanish_does_not_wait_for_their_timeout`. The simulated run was not repeated.

**Cost.** A silent store gets up to two more copies of such a write, within the budget for retries.

**Weighed.** A shorter timeout would cancel PUTs on a store that is merely slow.
