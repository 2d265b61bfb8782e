# An outage that began between two times resolved alerts that held

**Found by.** The test of the fixes to rules, with a real Alertmanager.

**How it showed.** Groups ran every 30 s, with `count_over_time(beat[10s]) > 0`. After their only node was down for 25 s, or writes failed
for 45 s, one or two of six alerts were resolved, and a recorded series was absent for 30 s or more.

**Cause.** An outage was dated from the group's first failed write, which comes just after the time that it evaluates. So that time was
trusted as soon as writes worked, before senders had resent. After a restart, it was dated from the first missed time.

**Fix.** An outage is dated from the group's last write that worked, or its last evaluated time before the node started. A group
with no checkpoint counts from its creation: without that, a renamed group still had a hole of 11 s.

**Test.** `an_outage_that_began_between_two_times_ends_nothing`.

**Cost.** After one failed or slow write, or a restart, an ending may wait up to 60 s, although the outage was shorter.

**What that left.** A later run on real nodes, with ten groups and a 45 s outage, still resolved 2 to 4 of 20 alerts in three of ten cases, and left holes.

| Cause | Fix | Test |
| --- | --- | --- |
| Writes failed wholly between two times, so the group never knew | A group that has something to lose tries a write at half of what is left before its time, from 60 s down to about 4 s | `an_outage_that_lies_wholly_between_two_times_ends_nothing` |
| A time over 8 s after the outage was trusted at once | Times wait for as long as senders may be catching up | `a_sum_waits_for_the_slower_of_its_senders` |
| A stop was over when the process began, before it took writes. A restart split an outage in two. | It lasts until the group's first write works. Outages with no good write between them are one. | `a_restart_just_before_or_during_an_outage_ends_nothing`, `a_stop_of_the_only_node_ends_nothing` |
| A group's new evaluator knew of no outage | It suspects one if the checkpoint is 15 s late, or another of its groups could not write | `a_group_that_moves_as_an_outage_ends_still_waits_for_senders` |
| A renamed group that found nothing wrote nothing, and that counted as a write that worked. It then began `for` afresh. | It counts as no write, and a new rule's first time is checked like an ending | `a_rename_at_any_point_of_an_outage_loses_no_time_and_no_start` |
| A deleted group dropped the times that it was behind | It has 2 minutes for them | The same |

With these, none of the ten cases resolves an alert, ends a series or records a short sum.

**Cost of those.** Four more small writes a minute for a group of the default interval, which are PUTs of their own on an idle cluster.

**What did not work.** Dropped on paper: one record of outages for all of a tenant's groups. A group whose writes always fail would have held the others for ever.
