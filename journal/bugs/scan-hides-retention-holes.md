# A scan gives no warning of the holes that a raised retention left

**Found by.** An outside test of the fixes after 0.6.0.

**How it showed.** It had 0 of 100 lines, and no `Warning` header, where LogQL's reply had one.

**Cause.** Each part of a scan is a query of its own, whose header nobody passed on. And most parts are read after the scan's headers have gone out.

**Fix.** A scan first asks one part that covers all its time, and that only looks for holes.

**Test.** `present::times_that_a_raised_retention_brings_back_come_with_a_warning_if_records_were_deleted` now scans each signal too, and failed before.

**Cost.** One more confirmation of the map before the first byte. A scan that reaches below the former floor also surveys those databases. Neither was timed.
