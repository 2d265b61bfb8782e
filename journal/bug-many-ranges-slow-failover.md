# With many ranges on a writer, its failover is slow (open)

**Found by** the outside test of the core, on 0.3.0.

**How it showed.** Three small nodes shared 384 ranges, and took ten small requests a second. Killing one held writes for 4.5 s, with 24,000 GETs,
where 3.5 s are promised. With cores to spare it took 3.1 s.

**Cause.** Read from the code: each database's heir scans the shared log by itself, so 128 databases read the same slots 128 times.

**This is open.** No fix has been tried.

**Test.** `tests/known-issues/many_ranges_slow_failover.py`. It depends on the machine's speed, so CI reports its result and passes either way.
