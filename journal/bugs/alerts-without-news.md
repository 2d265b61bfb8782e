# Three ways in which an alert is wrong while no news can reach it

**Found by.** A review of the manual, which stated each as a rule.

| How it showed | Now | Test |
| --- | --- | --- |
| A sender resends over 60 s after an outage, and an alert that held is resolved meanwhile | Documented | `only_keep_firing_for_outlasts_a_sender_that_resends_two_minutes_after_an_outage` |
| A node that reaches only the Alertmanager renews an alert that has ended | The alert says so | `a_node_that_reaches_only_the_alertmanager_says_since_when_its_alerts_are_unconfirmed`, which failed before |
| While writes fail, an alert on a recorded series does not fire | Fixed | `an_alert_on_a_recorded_series_fires_while_writes_fail`, which failed before |

**The first has no fix.** Take a sender that has stopped for good, and one that will resend a second after any given wait. The cluster gets the same requests from both until that wait is over, and must resolve only the first one's alert.
`keep_firing_for` lets a user choose a longer wait. Prometheus has no wait but that one.

**Nor has the second.** The node sees the same if the store is down for all and the alert holds, and then no other node renews it.
[Asking the Alertmanager](stale-word-resolves-firing-alert.md) was tried, and silenced true alerts. So the alert keeps firing, with the annotation `treering_unconfirmed_since`.
A label would have made it another alert.

The plan was to mark the alerts of a rule that is not evaluated. That misses an alert whose rule is evaluated while writes fail, and no longer gives it: the watermark keeps it from ending, and it is just as unconfirmed.
So the mark goes by the last time that gave the alert, or that `keep_firing_for` kept it. `an_alert_that_only_an_outage_keeps_from_ending_is_marked_and_one_that_holds_is_not` failed before.
The mark comes and goes with a renewal, so up to a minute late.

**The third.** Reading the last recorded sample fires alerts whose condition has ended, as `while_writes_fail_no_alert_fires_on_the_last_sample_before` shows.
The alert needs the samples that could not be stored, and now [works them out](../unstored-samples.md). Where it cannot, it waits and its health says so.
No sender's record arrives while writes fail, so the alerts concerned are those on absence, on time, or with a `for` that runs out meanwhile.
