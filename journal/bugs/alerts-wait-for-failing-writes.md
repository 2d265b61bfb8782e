# Alerts waited for failing writes

**Found by.** The outside test of clients.

**How it showed.** While log PUTs failed, a group of 30 alerts that read one recorded series sent nothing for minutes.

**Cause.** The failing write was tried again before each rule that read it, and alerts were sent only after the last rule of a pass that was
on time.

**Fix.** Renewals run beside the evaluations. A pass ends at its first failed write. While writes fail, the alerting rules are evaluated for
the present on a copy of their state, which may fire alerts and never resolves one. Once the real passes reach that time, they resolve
whatever it had fired wrongly.

**Test.** `alerts_are_sent_and_renewed_while_writes_or_reads_fail`.

**Cost.** An alert that ends during an outage of writes is resolved only after it. Alerts are renewed for up to an hour with no evaluation,
where Prometheus would let them lapse.
