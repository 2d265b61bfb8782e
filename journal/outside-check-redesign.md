# Checking the redesign for the incident from outside

**Problem.** The redesign changed what is logged, what is cached and who compacts, all at once. Its new caches switch on only for large groups that are asked for
often, in several phases, so the [usual outside check](outside-check.md) may pass without reaching them.

**Result.** No record was lost or doubled, no answer broke a promise, and no node crashed. All runs were small, and shared three cores of a busy machine, so they say nothing of speed.

"First" is commit 339b6700, and "second" is 3d18ec37, which adds kept boundaries and changes to admission. The control is ac4d8574, from before the redesign. Later commits were not run.

## Runs

The rows after the second are throwaway scripts against real processes.

| Check | Builds | Size |
| --- | --- | --- |
| `treering-faults`: `mixed` with probes, `late-records`, `unaware-owners`, `elastic`, `loss`, `frozen` and `deletion` | First | One seed each, 150 to 180 s |
| `treering-faults`: `cutovers`, `exodus`, and `upgrade` from the control | Second | One seed each, 120 s |
| PromQL on three caching nodes against one uncached node of the control. Resets, stale markers, late samples, deletions, HA pairs and histograms that appear later, odd steps and offsets, cutovers, kills | Both | 13,704 answers |
| The same for LogQL and trace searches, with most lines within 1 ns of a whole second | Both | 5,856 answers |
| LogQL scans of 1.2 million lines that are cancelled or joined half way, against `no-store` | First | 198 answers, 50 cancellations |
| Counts by random `pattern` and `regexp`, against the same behind `line_format` | Both | 3,772 queries |
| 24 tenants send small requests with the same labels at once, with bad rows, resends and kills. In some runs, deletions, a tenant at its limits, or a start on the control's killed bucket | Both | 205,000 records, each tenant's own and once |
| Requests of up to 24,000 series with long and odd labels, read after promotions and replays | Both | 20 kills, 576 look-ups |
| Bursts into ended epochs, while nodes fail and PUTs of manifests land late or lose their replies | First | 76 sleeps, 630 audits, a clean `fsck` |
| 100 clients flood three nodes and cancel many queries, while a worker is paused, killed or stopped | Both | Eight floods. Another tenant's 419 queries all passed, within 1 s. No room leaked |

Seven earlier checkers with models of their own also held, as did 50 of 54 scripts that each show an old bug. Three of the other four fail on the control too.
The last, a failover of 384 ranges, took 8.5 s once with the cores saturated. With spare cores it took 1.2 and 1.3 s, and the control 1.2 and 1.5 s.

## What was found

**At the retention's edge, a LogQL count can differ between a cached and a `no-store` query.** On three nodes, 34 of 1,520 answers differed, by a few lines in those examined.
None of 5,480 did on the control, and none of 4,080 on one node. The likely cause is that seconds are kept by database, so the two queries read it on different nodes, and each node has its own idea of the present.
With a line every 10 ms, both kinds of query hid expired lines 0.2 to 0.95 s late, and the control 0.4 to 0.8 s. The promise is "within seconds", so nothing was changed.

**A lone node's writes now wait for the store's reads.** That is the price of [trusting no clock](bugs/lost-seal-loses-acknowledged-lines.md). No write failed. These are one run's seconds to an acknowledgment, with a store of 20 to 200 ms.

| The store | Control: median | Longest | First: median | Longest |
| --- | --- | --- | --- | --- |
| Is well | 0.26 | 0.42 | 0.25 | 0.42 |
| Refuses 30% of GETs | 0.28 | 0.44 | 0.30 | 0.77 |
| Refuses all GETs | 0.36 | 1.20 | 0.74 | 1.68 |
| Takes 1 s more for GETs and listings | 0.34 | 0.44 | 1.21 | 1.40 |

**Nothing showed that a database had a keeper.** The status now names it.

## Traps for the next check

- A deletion turns off a hot selector's view, and keeps an ended database awake until it is purged. So runs with frequent deletions can miss both views and keepers. Run with and without.
- Standing sums need 128 series in a group on one worker. A profile that has `Shape::take_pass` shows that they were used.

## Not tried

CPU quotas and steal, more than a dozen nodes, a range that splits with no command, a full cache disk during a join, a backup while a keeper works, and any real cloud's store.
