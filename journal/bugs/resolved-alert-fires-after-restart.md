# A resolved alert fired again after a restart

**Found by.** The outside check of alerts, in a run of 10 minutes with `--seed 4 --nodes 3 --rate 2`.

**How it showed.** Alerts that had been resolved fired again as a node started, one of them three times. They stayed until their groups had waited for senders.

**Cause.** A new evaluator sent every alert that its checkpoint had as firing. A group that is behind, or a removed rule that waits, has an old checkpoint, and its former evaluator or another group
had resolved the alert since.

**Fix.** Whoever resolves an alert also ends its series of `ALERTS`. A new evaluator now leaves out the alerts whose series have ended since its checkpoint, and a removed rule stops renewing them.

**Test.** `a_restart_does_not_fire_again_what_was_resolved_after_the_checkpoint`, which failed before. In 30 runs of random renames and faults in simulated time, 26 alerts fired again, where 115 had.

**Second fix.** Those queries came before any alert was renewed, so with five rules whose queries timed out, three alerts lapsed. They now get 10 s in all.
`a_restart_renews_stored_alerts_although_queries_of_samples_time_out` failed before.

**Cost.** A query for each rule with firing alerts when a group that is behind moves, and one every 4 s for a removed rule that waits.

**Still open.** An alert that was sent while its group waited has no samples, so nothing shows that it has been ended. It can fire again, and then [lingers](ended-alerts-linger-after-outage.md).

**Closed** by [alerts.md](../alerts.md), since an end is now sent only after its checkpoint. `an_alert_that_was_sent_in_an_outage_and_has_ended_stays_so_after_a_restart` checks this case.
