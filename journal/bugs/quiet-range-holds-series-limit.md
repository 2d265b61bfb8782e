# Series that had ended in a quiet range still filled the limit

**Found by.** The outside test of metrics.

**How it showed.** Three hours after a metric had filled the limit and stopped, ten series of another metric were refused.

**Cause.** The count is the writer's, but only a table that is written to is swept.

**Fix.** The limit [counts by time](backfill-counts-ended-series.md), over all of the writer's ranges, so no sweep is needed. `treering tenants`
shows the series that are active at the tenant's newest sample.

**Test.** `limits::series_that_ended_in_a_range_without_writes_leave_room_in_the_others`, which failed before the fix.

**Cost.** A range with no writes at all keeps about 70 bytes for each of its idle series, beside those that take their place elsewhere.
