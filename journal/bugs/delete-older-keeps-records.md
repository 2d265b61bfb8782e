# `--delete-older` left older records in the bucket for days

**Found by.** The outside test of the operator's tools.

**How it showed.** An ended epoch held records of 20 days and of 2 days ago, in merged files. Seven minutes after the retention was cut to 7 days
no file had gone, and raising it showed all the "deleted" records.

**Cause.** Retention dropped only files that end below the floor. No compaction filtered by it, and a dormant database was not even woken.

**Fix.** Each engine plans jobs that rewrite a file without its records from before a floor (`Engine::plan_expiry`). An owner runs them for
the floor with which it opened, and does not go dormant before they are done. The map that cuts the retention wakes every database that
reaches below the new floor, and gives the owned ones new tokens. So the order to delete is in the map, and outlives any crash.

**Test.** `sim::retention::a_shorter_retention_deletes_older_records_from_files_that_also_hold_newer_ones`, which failed before, and each
engine's test of expiry. From outside: `commands::a_shorter_retention_deletes_each_signals_older_records_and_takes_them_again_once_raised`.

**Cost.** Any opening, such as a failover, rewrites the files that straddle the floor once. A table with a gap is not rewritten until that is
restored or given up. Records that merely age out still stay in the bucket, hidden, until their file's newest has expired.

**What did not work.** Filtering by the present floor would rewrite the oldest file for ever, since the floor never stops. A slack of a
thirtieth of the retention would leave hours of what the operator wanted gone. And an owner that watches for the floor to jump misses the jump
if it is just then going dormant. The new token covers that.

At first any compactor could get these jobs. Reading the code for spans showed that one of the release before, during an upgrade, would take it
for a plain merge, and could write a segment with no index. So the owner computes them itself, even without the compactor role:
`an_owner_rewrites_its_files_itself_since_a_compactor_may_know_no_floors`.
