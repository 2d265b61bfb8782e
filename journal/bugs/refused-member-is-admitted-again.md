# A member that had refused a call was dropped and admitted again by the same map

**Found by** the simulation, in `no_write_waits_over_3_s_when_an_owner_is_killed_with_its_standby`, once [standbys formed a ring](../ring-of-standbys.md).

**How it showed.** "A member has lost its leases" was logged twice for each killed node, a second apart, and its databases got owners only the second time.

**Cause.** A refused call ends a lease after 450 ms of silence. But anyone heard in the last 700 ms counted as well, and so was put back on the map. With mutual pairs that map had no news and was not stored, so it cost only 250 ms. With a promotion to record, it was stored, and cost a second.

**Fix.** A member that has refused a call is not well until it is heard again.

**Test.** That simulation, which failed with a worst wait of 3.22 s, and the planner's `a_late_member_that_refuses_a_call_is_not_on_the_next_map`.

**Cost.** None.
