# A failover under heavy load holds writes for over 3.5 s (fixed while a standby has loaded)

**Found by** the benchmark's runs of the incident, for 0.3.0: writes waited 3.9 to 5.4 s, and 8.5 s just after two cutovers.

**How it shows.** Two nodes, the store and the senders shared two cores of a busy machine, under one writer's share of Larkspur. A write took 0.3 s. After a kill it took
9.5 s, and 7.0 s in a second run. Behind [a full link](../narrow-incident.md) a takeover took 6 to 29 s. Nothing is lost.

**Cause.** An heir loads a database's series and replays its log before it acknowledges, with the cores and the link that its own load leaves. Every request has a part for that
database. This is from the design, and these runs were not profiled.

**Fix.** A [standby](../followers.md) has the series loaded and the log replayed beforehand. In the same test on an optimized build, the write after the kill took 0.4 s in each of three runs,
so its script is gone from the known issues.

**Test.** `no_write_waits_over_1_5_s_when_an_owner_is_killed` in the simulation, and `scripts/failover` at the incident's peak.
The script is back as `tests/failover.py`, an ordinary check in CI. On a development build the write after the kill took 0.2 to 0.3 s in three runs.

**Still open.** A database whose standby is lost too, or is still loading, opens as before. On overloaded nodes at full size that [took 4 to 59 s](../warm-standbys.md#at-full-size).
