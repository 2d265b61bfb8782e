# A sender that was out for an hour lost established series to another tenant's flood

**Found by** a reading of the limit's code, and shown by a test of the tables.

**How it showed.** A tenant at half its limit was out for two hours while another flooded. When it sent its backlog, 17 of its 50 series were refused for good.

**Cause.** Its series had been forgotten, so they came as new ones, which were weighed against all tenants' series for the hour after their first sample. The flood had
taken their room just as their last hour ended. The two hours overlapped whenever the next sample lay in a later tick of four minutes.

**An attempt, undone.** Against other tenants, a new series was weighed for its first half hour only. A flood dated 40 minutes back then
[passed the shared bound](backlog-flood-shuts-out-small-tenants.md). Any shorter time leaves such a hole.

**Fix.** A table counts each tenant's forgotten series by their last sample. As many may begin within the hour after that, whatever other tenants hold. They could have gone on
had they been kept, so a flood gains nothing new by it.

**Test.** `limits::a_sender_that_was_out_for_hours_beside_a_flood_has_its_backlog_stored`, which failed before the fix, and `a_backlog_beside_a_flood_has_room_for_no_more_series_than_were_forgotten`.

**The fix was incomplete,** as an outside test of it showed. Only the latest hour's worth of counts was kept, so one short-lived pod every four minutes pushed out the count of 50,000 series, and 6,303 were refused.
Older counts now fold into one, the most that ended within an hour, which serves any earlier time. Keeping them all would grow with the epoch, and their sum would let churn earn room without end.
`so_it_has_while_its_tenants_other_pods_come_and_go` failed before. Two senders of one tenant that went out hours apart share that one count.

**Cost.** Up to 16 counts for each tenant and table. They are not stored, so after a takeover such a backlog, like a sender that returns with none, is [still refused](shared-series-limit-refuses-for-good.md).
