# Renaming a recorded metric resolved alerts that held

**Found by.** The outside test of rules and alerts.

**How it showed.** One load renamed a metric in its rule and in the alerts after it. Alerts that held were resolved, and `absent` fired.

**Cause.** Nodes learn of an edit up to 10 s apart, and an alert trusted the checkpoint of any definition. A new alerting rule also took over times from before the edit, at which its metric did not exist.

**Fix.** A checkpoint vouches only for the recorders that it lists. One that is newer than the alert's group makes the node read the rules again first. An alert skips the times before its group's last change at which no rule recorded its input.

**Test.** `renaming_a_recorded_metric_changes_no_alert` failed before.

**Cost.** `ALERTS` has no samples for the skipped times.
