# DuckDB 1.5.4 mixed the bytes of two scans of one URL

**Found by** an outside test of scans with DuckDB.

**How it showed.** The second statement of a session often failed, and at times gave a wrong sum.

**Cause.** DuckDB ignores `Cache-Control: no-store`, and reuses cached bytes unless a validator differs. A scan sent none.

**Fix.** Each reply has an ETag of its own.

**Test.** `scans::a_scan_has_times_in_utc_no_negative_duration_and_a_tag_of_its_own`.

**Cost.** None.
