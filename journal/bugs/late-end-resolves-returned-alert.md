# An alert that had come back was resolved for its earlier end (partly open)

**Found by** outside tests of the fixes to [alerts that lingered](ended-alerts-linger-after-outage.md), which made the first case more frequent. Random rows of outages and renames, in simulated time and on real nodes, showed the last two.

**How it showed.** A node was killed, or its PUTs failed, four times for 25 s. A condition ended in the first outage and came back in a later one, and its sender was back 15 s after each.
Alertmanager heard the old end while the alert held, and had it as resolved for 6 to 59 s.

| Cause | Fix | Test in `rows`, which failed before |
| --- | --- | --- |
| A removed rule asked its heirs about the present just after an outage, before its records were resent | While senders may still resend, an end waits for the series or streams that the rule selects, and that were live before | `a_moved_alert_whose_return_has_yet_to_be_resent_is_not_resolved` |
| A group that caught up, edited or not, sent the ends of its past times, whatever had happened since | They are judged again in the same way | `a_group_that_catches_up_resolves_no_alert_that_came_back_in_a_later_outage` |
| A deleted group with times left repeated its ends each minute, after its heir had fired them again. The heir's next word came up to a minute later. | It repeats none | `a_deleted_group_repeats_no_end_of_an_alert_that_its_heir_has_fired_again` |
| A group that came back just after its node's restart knew of no outage, and resolved the alerts that it had never stored, even those that had always held | In its node's first minute, it counts from its last checkpoint | `a_group_that_comes_back_with_its_node_resolves_no_alert_that_it_never_stored` |
| So did a new group, with the alerts of `keep_firing_for` that it took from an old checkpoint | It waits for that minute to pass | `a_kept_alert_inherits_no_end_from_before_its_return` |

The first test replaces one that was expected to fail. That one wanted the alert to fire from the second of its return, which no node can know of in an outage.
The new one wants no end to be sent from that second on, and the alert to fire once its records are there.

| Alerts that were resolved while they held, on real nodes | Before | After |
| --- | --- | --- |
| Four kills, with 288 alerts | 15 | 0, in two runs |
| Three outages of PUTs and a kill | 9 | 0, in two runs |
| A random row of kills, pauses and failing PUTs, with 240 | 9 | 0 |

**Cost.** After an outage, an end waits up to 48 s more if a series or stream that fits its labels has stopped within the last minute of work. That takes two reads of each of the rule's selectors at each look.
A group that catches up makes one more query for a rule's ends at each time.

**Dropped on paper.** Waiting for all of a rule's inputs: one that stops during an outage would hold back every other alert's end.

**Still open.** A series that had stopped, and comes back during an outage, shows nothing until it is resent. Its alert's earlier end can be sent before that, unless another input lacks records and the outage is under 8 s past.
Waiting 48 s after each outage for every such end would bring back the alerts that linger. `known_issue_nor_is_one_whose_series_had_stopped` is expected to fail.

**Closed** by [alerts.md](../alerts.md). No end is sent past the watermark, or for an alert that is found at present. The test that was expected to fail now passes. A return that has yet to be resent still cannot be known.
