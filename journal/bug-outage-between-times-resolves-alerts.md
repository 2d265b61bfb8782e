# An outage that began between two times resolved alerts that held

**Found by.** The test of the fixes to rules, with a real Alertmanager. **Partly open.**

**How it showed.** Groups ran every 30 s, with `count_over_time(beat[10s]) > 0`. After their only node was down for 25 s, or writes failed
for 45 s, one or two of six alerts were resolved, and a recorded series was absent for 30 s or more.

**Cause.** An outage was dated from the group's first failed write, which comes just after the time that it evaluates. So that time was
trusted as soon as writes worked, before senders had resent. After a restart, it was dated from the first missed time.

**Fix.** An outage is dated from the group's last write that worked, or its last evaluated time before the node started. A group
with no checkpoint counts from its creation: without that, a renamed group still had a hole of 11 s. Only an outside script tests restarts.

**Test.** `an_outage_that_began_between_two_times_ends_nothing`.

**Cost.** After one failed or slow write, or a restart, an ending may wait up to 60 s, although the outage was shorter.

**Open.** If only writes fail, wholly between two times of a group, and the second comes before senders have resent, the group never learns
of the outage. It takes a rule whose window is shorter than its interval. `known_issue_an_outage_that_a_group_never_meets_ends_nothing`
shows it in simulated time. Sharing outages among a node's groups was not tried: one tenant's failing writes might then hold all groups.
