# The wait for senders used up the times that are made up for

**Found by.** The test of the fixes to rules.

**How it showed.** The store refused everything for 55 s. Six series that were recorded every second lacked 6 to 8 samples in all.

**Cause.** Only the last 60 intervals were made up for, and the wait for senders after an outage counted towards them.

**Fix.** A group goes back 60 intervals and the longest such wait, a minute.

**Test.** `the_wait_for_senders_takes_nothing_from_the_sixty_times_that_are_made_up_for`.

**Cost.** Up to a minute's more evaluations after a long outage.

**Closed** by [revisions.md](../revisions.md): a recorded sample is evaluated again when its input changes, and the mechanism above is gone.
