# One missing file held a rule group for minutes

**Found by.** The outside test of the operator's tools.

**How it showed.** A file of yesterday's samples was deleted. A group had four recording rules over two days, and an alert that needed no lost file. The alert was sent after 241 s, and no error showed meanwhile.

**Cause.** A missing file looks like a passing failure, since a compaction may have replaced it. Each refused rule had its own 60 s of patience, and three retries at every later time.

**Fix.** Once one rule has used up its patience, the later rules of that time are tried once. The same holds while a waiting group looks for new alerts.

**Test.** `rules_that_need_a_lost_file_hold_their_group_no_longer_than_one_of_them`, which failed before. On real nodes the alert came after 62 s.

**Cost.** In an overload, a later rule shows an error where a retry might have worked. A recording rule makes up that time.

**Second fix.** An outside test of that fix found holes of 20 to 90 s in a group's sound recording rules, at intervals of 15 s or less. A rule that had failed before still took its three retries, of 5 s
together, even past its next time. So the group gained nothing, and skipped times. No wait now goes past that time.
`a_rule_that_needs_a_lost_file_leaves_no_hole_in_the_others` failed before.

**Third fix.** On real nodes that still left a hole of 60 s beside 16 such rules, whose failures together took longer than the interval. A group that is catching up now leaves out the recording rules
that failed last time, once one has been refused again. One that reaches the present is no longer judged by how far behind it was before. `rules_that_take_over_an_interval_to_miss_a_file_leave_no_hole_in_the_others` failed before.

**Their cost.** A rule that could be answered again waits until its group reaches the present. It then owes those times. Alerting rules are never left out, so a group whose alerting rules take over an interval to fail still skips times.

**Fourth fix.** Times that the group skipped for another reason were made up only once the file was back. The group owed them as a whole, and the failing rule's retries took all its spare time.
[Each rule now owes its own](edits-falsify-late-samples.md). While a rule that works owes any, one that failed last time is tried only once at each time. `nor_does_one_that_needs_a_missing_file` failed before.
