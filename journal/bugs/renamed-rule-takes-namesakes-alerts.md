# A renamed rule took its namesake's alerts, and kept resolving them

**Found by.** The test of [the fix that carries `keep_firing_for` through a rename](moved-rule-loses-its-alerts.md). No release had it.

**How it showed.** Two groups had a rule of one name and labels, for production and for staging. After both were renamed, their alerts flapped.
The same search also slowed the load of 5,000 groups that shared an alert's name.

**Cause.** A new rule took the alerts of every group that lacked a rule of its name and labels. It searched all of them as soon as any alert of that name was active.

**Fix.** It takes only the alerts of a rule with the same expression and group labels. It searches only groups that were edited or deleted, and only
if an active alert has its fixed labels.

**Test.** `a_renamed_rule_takes_no_alerts_of_its_namesake` and `a_new_rule_seeks_former_alerts_only_where_it_can_have_had_any`, which failed before.

**Cost.** If a rename also changes the expression or the group's labels, an alert that only `keep_firing_for` holds is resolved.
Each renamed rule that has such an alert, or whose namesakes differ by no fixed label, still reads the checkpoints of all groups that were renamed with it.
