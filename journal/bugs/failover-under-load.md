# A failover under heavy load holds writes for over 3.5 s (open)

**Found by** the benchmark's runs of the incident, for 0.3.0: writes waited 3.9 to 5.4 s, and 8.5 s just after two cutovers.

**How it shows.** Two nodes, the store and the senders shared two cores of a busy machine, under one writer's share of Larkspur. A write took 0.3 s. After a kill it took
9.5 s, and 7.0 s in a second run. Behind [a full link](../narrow-incident.md) a takeover took 6 to 29 s. Nothing is lost.

**Cause.** An heir loads a database's series and replays its log before it acknowledges, with the cores and the link that its own load leaves. Every request has a part for that
database. This is from the design, and these runs were not profiled.

**Not fixed.** [Many ranges](many-ranges-slow-failover.md) no longer add to it, and [heirs begin early](../failover.md). Nothing further has been tried.

**Test.** `tests/known-issues/failover_under_load_holds_writes.py` is expected to fail.
