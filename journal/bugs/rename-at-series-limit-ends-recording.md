# At the series limit, renaming a rule group ended its recorded series

**Found by** the outside test of the core.

**How it showed.** A flood had filled a tenant's limit, and a group was renamed. Its five series got no more samples, and an alert on them resolved although its condition held.

**Cause.** A rename or an edit changes the hidden label `__recorded_by__`, so the writer took each series for a new one.

**Fix.** What each version of a rule records [shares one place](relabelled-pod-loses-its-active-series.md), also with an earlier series that lacks the label.

**Tests.** Those in `metrics/tests/storage/kin.rs` run with both recorders and variants.

**Cost.** A takeover looks at each series' first label names, and hashes each recorded series once more.
