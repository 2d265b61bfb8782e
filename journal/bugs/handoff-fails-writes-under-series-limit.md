# New series fail when a database moves, far below their tenant's limit

**Found by** the outside test of the core.

**How it showed.** With under 1% of `max_global_series_per_user` used, each stop or join gave 503 to 2 to 22% of writes with a new series.

**Cause.** A writer has no grant until a write has failed for want of one, and loses it when any of its tables closes.

**Still open.** `known_issue_a_writer_without_a_grant_fails_no_write_within_the_limit` shows it. No fix has been tried.

The outside test of recorded requests also saw a final 400 with 48 series of 49, during a failover. Its guess is that a moved database counts twice. That has no test.
