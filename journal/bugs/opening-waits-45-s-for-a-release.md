# A database's opening waited 45 s for a request that was lost

**Found by** the simulation: seed 199 of `the_promises_hold_under_random_faults`, at a5d1dcd8 with a tick of 200 ms.

**How it showed.** A node was given several databases just as its cut from the others ended. One took 45.24 s to open, with no fault left. Writes to it got a retryable error meanwhile.

**Cause.** A new owner asks the last one to release its log, and waits for up to 45 s while that one answers pings. It asked once. If the request or its reply vanished in a cut, and later pings got through, it waited all that time.
That fits the seed's log, and losing one such request gives the same wait.

**Fix.** It asks again every 800 ms. A release can be repeated. A planned handoff's request cannot, but its owner serves on if the request is lost, and says that it has stopped if the reply is.

**Test.** `so_does_one_whose_successor_asks_during_a_short_cut`, in the simulation's `promotion`, failed before.

**Cost.** One more small message every 800 ms while a release is slow.

**A wrong guess.** A standby's lease could keep a follower that had stopped, and a handoff then waited 45 s for it to become warm. That was fixed too, with `a_handoff_does_not_wait_for_a_follower_that_has_stopped`.
It was not this case, in which the wait came after the claim had begun.
