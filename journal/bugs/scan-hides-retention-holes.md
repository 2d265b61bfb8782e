# A scan gives no warning of the holes that a raised retention left

**Found by.** An outside test of the fixes after 0.6.0.

**How it showed.** It had 0 of 100 lines, and no `Warning` header, where LogQL's reply had one.

**Cause.** The header is set when the handler returns, and a scan's stream has read nothing by then.

**Fix.** **Open.** The scan must look at the former floor before it replies.

**Test.** `by-hand/scan_hides_retention_holes.py` is expected to fail.
