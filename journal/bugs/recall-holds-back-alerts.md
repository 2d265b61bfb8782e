# Seeking unstored alerts held back new ones for minutes

**Found by.** The outside check of alerts, in a run of 10 minutes with `--seed 4 --nodes 3 --rate 2`, and then by random renames, edits and kills in simulated time.

**How it showed.** After a restart of all nodes, an alert fired 106 s after its condition began, faults apart. In simulated time it took over 2 minutes.
Ended alerts lingered too: a trace of that run showed a deleted group beginning its search nine times in 5 minutes, since each fault cut it short.

**Cause.** A group whose rules had changed since its checkpoint [sought the former rules' alerts](unstored-alert-never-resolved.md), with a query for each rule and each of up to 200 times. It did nothing else meanwhile.

**Fix.** One query covers 50 times, and the group sends its new alerts between one rule and the next.

**Test.** `seeking_the_unstored_alerts_of_edited_rules_holds_back_no_new_alert`, which failed before.

**Cost.** Those queries are larger. A rule whose query passes a limit is asked for one time after another, as before.
