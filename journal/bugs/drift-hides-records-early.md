# A node's drift hid records a tenth of a second early

**Found by** the simulation, with seed 225 of `a4539302`.

**How it showed.** An answer lacked an acknowledged record that had about 20 ms of its retention left.

**Cause.** Since [records expire while the map is not written](expired-lines-show-while-puts-fail.md), a node adds the time that has passed to the map's. It measures that by its own monotonic clock, which ran fast. Its wall clock would have bounded it, but was 90 s ahead.

**Fix.** The present is also bounded by the store's last timestamps, plus 63/64 of the monotonic time since.

**What did not work.** Adding a second less. The map's time can itself be ahead by the coordinator's drift, and seed 429 then hid a record 0.4 s early.

**Test.** `the_promises_hold_under_random_faults`. The seed fits only that commit.

**Cost.** While the map is not written, an expired record can show a second longer for each minute.

**Wrong guess.** A stale read by a woken node. The record looked 33 s old, of 40, because the simulation's times do not begin at zero.
