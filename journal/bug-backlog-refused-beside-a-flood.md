# A sender that was out for an hour lost established series to another tenant's flood (open)

**Found by** a reading of the limit's code, and shown by a test of the tables.

**How it showed.** A tenant at half its limit was out for two hours while another flooded. When it sent its backlog, 17 of its 50 series were refused for good.

**Cause.** Its series had been forgotten, so they came as new ones, which were weighed against all tenants' series for the hour after their first sample. The flood had
taken their room just as their last hour ended. The two hours overlapped whenever the next sample lay in a later tick of four minutes.

**An attempt, undone.** Against other tenants, a new series was weighed for its first half hour only. A flood dated 40 minutes back then
[passed the shared bound](bug-backlog-flood-shuts-out-small-tenants.md). Any shorter time leaves such a hole, since a forgotten series looks like a new one.

**Test.** `limits::known_issue_a_sender_that_was_out_for_hours_beside_a_flood_has_its_backlog_stored` is expected to fail.
A sender that returns with no backlog is [refused too](bug-shared-series-limit-refuses-for-good.md).
