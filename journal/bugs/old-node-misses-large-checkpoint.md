# A node of 0.3.0 could not read a large checkpoint's alerts

**Found by** reading the code. It has not been run on real nodes.

**Cause.** Past 16 KiB, a checkpoint's alerts go to a second stream, of which 0.3.0 knows nothing. If a new node stopped during a rolling upgrade, the old
one that took its group began `for` again.

**Fix.** For an hour after a node of 0.3.0 has evaluated a group, up to 1 MiB stays in the checkpoint itself. The map does not tell its members' versions.

**Test.** `alerts_stay_where_the_release_before_reads_them_for_an_hour_after_its_turn`.

**Cost.** In that hour, listing rules reads those alerts, as it did on 0.3.0. With more alerts than that, a later rollback, or a group that no old node has
had, `for` still begins again.
`known_issue_any_number_of_alerts_stay_where_the_release_before_reads_them` is expected to fail.

**What does not work.** These were weighed, and none was built.

- Keeping all alerts where 0.3.0 reads them. It reads them in one query, and [its group stops](large-checkpoint-stops-group.md) once they pass `--query-memory`.
- Keeping up to 1 MiB there always. [Listing rules](rule-list-fails-with-many-alerts.md) then fails again.
- Doing so only beside a node of 0.3.0. A member's entry in the map is the same in both releases, so that needs a new layout, and would not help a rollback.

**Closed: no old node takes a group after a new one.** See [upgrade-at-one-point.md](../upgrade-at-one-point.md).
