# A deleted tenant's series stayed listed by their stale markers

**Found by** the outside test of the core.

**How it showed.** A sender whose clock was 90 s fast ended its series, and its tenant was deleted. Look-ups still gave every series, with its labels.

**Cause.** The deletion found the tenant's last record with `last_over_time`, which skips stale markers. Look-ups count them.

**Fix.** It asks a look-up.

**Test.** `deletion_requests::nor_a_series_whose_stale_marker_is_dated_ahead`.

**Cost.** None.
