# A sender that obeyed `Retry-After` never got its first series

**Found by** the outside test of the operator's tools.

**How it showed.** Under `max_global_series_per_user`, a new tenant that retried after 1.1 s got 503 for good. So did `treering import`.

**Cause.** A 503 earned a share for one round of 500 ms, which was gone before the sender came back.

**Fix.** The gateway sends a part again every 250 ms while its series wait for a share, until a second before the write's deadline. Reports say how many series wait,
so a writer is dealt that many. Before, the first to ask took all that was free, and a burst over many writers took a round or two for each.

A wait in the table was weighed too. It would not have helped while the owner runs 0.5.0, nor followed a database that moves.

**Test.** `tenants::a_writer_without_a_grant_fails_no_write_within_the_limit`, which was an expected failure.

**Cost.** Such a part is sent and checked two or three times. A report has one more field, which 0.5.0 ignores.
