# A scan marked its times as local ones

**Found by** an outside test of scans with DuckDB.

**How it showed.** Outside UTC, `where time > now() - interval 30 minutes` chose the wrong rows, with no error.

**Cause.** The schema had `isAdjustedToUTC=false`.

**Fix.** It is true. An export rewrites each file of 0.6.0 that it meets, even if the rows are the same, since a reader of a folder takes the first file's type for all.

**Test.** `scans::a_scan_has_times_in_utc_no_negative_duration_and_a_tag_of_its_own` failed before.

**Cost.** DuckDB has no zoned type with nanoseconds, so it now reads the times of lines and spans to the microsecond. The file still has the nanoseconds.
