# A node's drift hid records a tenth of a second early

**Found by** the simulation, with seed 225 of `a4539302`.

**How it showed.** An answer lacked an acknowledged record that had about 20 ms of its retention left.

**Cause.** Since [records expire while the map is not written](expired-lines-show-while-puts-fail.md), a node adds the time that has passed to the map's. It measures that by its own monotonic clock, which ran fast. Its wall clock would have bounded it, but was 90 s ahead.

**Fix.** It adds a second less.

**Test.** `the_promises_hold_under_random_faults`. The seed fits only that commit.

**Cost.** An expired record can show for one more second.

**Wrong guess.** A stale read by a woken node. The record looked 33 s old, of 40, because the simulation's times do not begin at zero.
