# Renaming a slow group resolved alerts that held

**Found by.** The outside test of rules and alerts.

**How it showed.** Groups with `interval: 10m` were renamed, and 5 of 60 alerts on their own recorded series were resolved.

**Cause.** A new name gives new times. The alert took one from before the rename, when the last sample of the old name was too old to show.

**Fix.** Such times are skipped, as in [edit-resolves-alert-on-renamed-recorded-series](edit-resolves-alert-on-renamed-recorded-series.md). A former rule counts as input only if its interval is within the look-back.

**What did not work.** Skipping every time before a rename was dropped on paper, since a rename during an outage would then lose the times of the outage.

**Test.** `renaming_a_slow_group_changes_no_alert` failed before.

**Cost.** None.
