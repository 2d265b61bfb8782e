# Merged deltas with a letter outside ASCII used up series

**Found by** an outside test.

**How it showed.** With `drop_labels: [user]` and `city="Zürich"`, deltas of one stored series got `series_limit`. With no limit, other tenants' writes waited.

**Cause.** Where labels may have lost bytes, a point's variant covers all its attributes as they were sent, the dropped ones too. So each user made a form of the series, and each sample was compared with all forms under the table's lock.

**Fix.** A delta's variant leaves the values out, since its claim has them. That holds for deltas dated from cluster version 6, so a resend across the upgrade keeps its variant.

**Test.** `relabelling::deltas_that_lose_a_label_are_one_series_under_the_limit_whatever_their_letters`.

**Cost.** None.
