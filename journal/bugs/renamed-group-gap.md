# Renaming a group blanked its series and resolved its alerts

**Found by.** The outside test of clients.

**How it showed.** A file was loaded with its groups renamed. Recorded series vanished for up to an interval, and firing alerts were
resolved for a minute.

**Cause.** State was kept by group, while series and Alertmanager go by labels. The old group wrote stale markers and "resolved" after the
new one's first word.

**Fix.** A removed rule looks for other groups with a rule of its name. It waits until each that changed lately has had a time, and reads
the stored series: one with a sample off its own grid of times, or after its last, has an heir and is left alone. Its alerts are renewed
meanwhile. A new alerting rule takes each start from `ALERTS_FOR_STATE`, or an alert with `for` would go back to pending and lapse.

**Test.** `a_renamed_or_moved_group_ends_only_what_has_ended`: a rename, a deletion followed by a new file, and then a rename that drops two
groups.

**Cost.** A deletion takes effect 10 s later, or an interval and 20 s later if a rule of the same name was changed lately. The stale marker
is dated back to the missed time.

**What did not work.** These were dropped on paper. Handing the checkpoint over inside one request misses tools that move a group in two.
Prometheus's way, a marker that fails as out of order, needs a store that refuses old samples. A fixed wait for every removal would count a
series twice for an interval after an edit of its labels.
