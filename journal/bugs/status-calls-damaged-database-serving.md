# The status called a database with a gap "serving"

**Found by** an outside test of the operator's tools.

**How it showed.** Queries failed for a lost slot, while `treering status` showed nothing amiss.

**Cause.** The state came from the map, and from whether the owner had the database open.

**Fix.** An owner reports the errors of its gaps, and of tables that it cannot load, as `usage.damage`. The command prints them, and `damaged` in place of `serving`.
The JSON's `state` keeps its values, since the command of 0.3.0 refuses one that it does not know.

**Test.** `lost_objects::status_calls_a_database_with_a_gap_damaged_until_its_slots_are_back`.

**Cost.** None. An owner does not know of a lost file that only queries read, so that still takes `fsck`.

## `fsck` counted more lines than queries gave

The same test once had 1,157 against 1,101. `fsck` counts the entries in files. On a real node, 100 lines that were resent after a flush counted as 200 until their compaction, and a metric's
metadata as one more, while queries gave 100 throughout. No check rests on that count, and making it a query's would mean holding all of a database's files at once, which
[their replacement](fsck-calls-compacted-file-missing.md) does not allow. The manual now says what is counted.
