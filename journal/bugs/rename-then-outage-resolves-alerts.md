# An outage just after a rename resolved alerts that held

**Found by.** The test of the fixes to rules, with a real Alertmanager.

**How it showed.** Six groups were renamed, and 5 s later their node was stopped for 35 s. All 12 firing alerts were then resolved, and
recorded series were absent for 11 to 14 s. So it went too when writes to the log failed for 45 s.

**Cause.** A removed rule waited a fixed time for its heirs, and then took a lack of recent samples to mean that nobody gave its series.
After an outage the heirs are still waiting for senders, and have no recent samples.

**Fix.** It also waits until each heir's checkpoint shows a recent time. While writes work, it gives up on that after 5 minutes.

**Test.** `a_rename_just_before_an_outage_ends_nothing`.

**Cost.** A query of checkpoints for a removal that has heirs. An heir that stays behind holds the removal for 5 minutes.

**What did not work.** Dropped on paper: waiting only until the outage is no longer recent. Heirs wait just as long, so that is a race.
