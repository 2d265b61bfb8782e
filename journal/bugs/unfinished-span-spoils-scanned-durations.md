# A span with no end lasted minus 57 years in a scan

**Found by** an outside test of scans with DuckDB.

**How it showed.** One such span spoiled any mean in SQL, while queries gave it no duration.

**Cause.** The scan wrote the stored difference.

**Fix.** It writes 0, as queries do. An export reads a negative duration of 0.6.0 as 0 too, so that such a span stays one row.

**Test.** `scans::a_scan_has_times_in_utc_no_negative_duration_and_a_tag_of_its_own` failed before.

**Cost.** None.
