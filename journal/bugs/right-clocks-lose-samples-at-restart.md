# A restart during one replica's outage took minutes out of every copy

**Found by** an outside test.

**How it showed.** A counter was 2 before a replica's outage and 2 after it, with a restart between. Remote reads lacked minutes of both replicas' samples, and a subquery lacked the growth.

**Cause.** The step across the outage was taken for proof that there had been no restart, and so that a clock was wrong.

**Fix.** A skew needs [four scrapes in a row that contradict their dates](../ha-right-clocks.md#the-proof), with none missed.

**Test.** `pairs::exact::a_remote_read_gets_the_splice_and_a_counters_subquery_reads_it` failed at its first seed, for `rare_total`.

**Cost.** See [the decision](../ha-right-clocks.md#cost).
