# A large deleted group ended no series

**Found by** the outside test of the operator's tools.

**How it showed.** The series of a group of over 256 KiB still showed 90 s after its deletion.

**Cause.** The catalog had no room for its former rules, so the group seemed to have no work, and its task was stopped.

**Fix.** A task that is running goes on for as long as the catalog has its group.

**Test.** `a_large_deleted_group_ends_its_series` failed before.

**Cost.** None.

If that node dies before the group's next time, the series show for PromQL's 5 minutes, as after a crash of Prometheus.

The catalog has since come to [keep all former recording rules](hours-late-records-revise-nothing.md#rules-that-have-been-edited-since), so any node ends them.
