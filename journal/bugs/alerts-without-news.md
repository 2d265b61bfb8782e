# Three ways in which an alert is wrong while no news can reach it (open)

**Found by.** A review of the manual, which states each as a rule.

| How it shows | Test, which is expected to fail |
| --- | --- |
| A sender resends over 60 s after an outage, and an alert that held is resolved meanwhile | `known_issue_an_alert_outlasts_a_sender_that_resends_two_minutes_after_an_outage` |
| A node that reaches only the Alertmanager renews an alert that has ended | `known_issue_a_node_that_reaches_only_the_alertmanager_renews_no_ended_alert` |
| While writes fail, an alert on a recorded series does not fire | `known_issue_an_alert_on_a_recorded_series_fires_while_writes_fail` |

**The first has no fix.** Take a sender that has stopped for good, and one that will resend a second after any given wait. The cluster gets the same requests from both until that wait is over, and must resolve only the first one's alert.
`keep_firing_for` lets a user choose a longer wait.

**Nor has the second.** The node sees the same if the store is down for all and the alert holds, and then no other node renews it.
[Asking the Alertmanager](stale-word-resolves-firing-alert.md) was tried, and silenced true alerts.

**The third could be fixed, and was worked out only on paper.** Reading the last recorded sample fires alerts whose condition has ended, as `while_writes_fail_no_alert_fires_on_the_last_sample_before` shows.
The alert would need the samples that could not be stored. Putting the recording rule's expression in place of the selector gives those for an instant selector in the same group, but not for a range, another group's times, a LogQL rule or a rule that reads itself.
A whole fix needs queries to take unstored samples from their caller. No sender's record arrives while writes fail, so the alerts concerned are those on absence, on time, or with a `for` that runs out meanwhile. They fire once writes work, if they still hold.
