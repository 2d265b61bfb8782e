# An outside check of the new key and of teams

**Question.** The key of a series, the tables, the proof of freshness, the summaries and access by team all changed at once. Does any of it lose a record, answer wrongly, or show one team another's data?

No acknowledged record was lost, and no query leaked. Rules did leak, and one reserved label doubled resends in an older bucket: see [Found](#found).
It ran for about 35 minutes, with several clusters at once on three cores of an overloaded machine. So it says nothing about latency or the recovery targets.

## The oracle for teams

A confined reader of a shared tenant must get what a tenant of only its records gives. `teams_and_keys.py` puts the second tenant on an *earlier build*, in one range, unflushed.
One comparison then covers confinement, pruning by job, shared caches and the new shortcuts for rates. `long_ranges.py` does the same for compacted days. Both are in `experiments/outside-check`.

A first form of `long_ranges.py` drew its numbers from a list of twelve. Nearly every block then had each of them, so a key that the index lacked could not show. Now each number is in one line.

## What held

| Check | Build | Amount |
| --- | --- | --- |
| `treering-faults`: `promotions` unflushed, `churn`, `cutovers`, `elastic`, `zombie` | 573c6385 | 82 faults and scalings |
| `unaware-owners`, and `frozen` with heavy readers | 77bb9ff0 | 16 faults and scalings |
| A second recorder of clients' requests, with two faults at once on a failing store | 77bb9ff0 | 200 s, and 41,567 checks of freshness |
| `against_model.py` twice, `hot_selectors.py`, `moving.py` | 573c6385 | One run each |
| `teams_and_keys.py` against 9011a1da, under both keys: five readers, 35 forms of selector, zones' labels, HA pairs, native histograms, exemplars, late records, deletions and kills | 573c6385, 77bb9ff0 | 13,680 answers. Another 2,400 on 392f4f49, against itself |
| `long_ranges.py` against 573c6385: 30 hours of pairs and triples with outages at half hours, and 29 spellings of a number under 44 filters | Just before 28d21251 | 6,300 answers. In the second form, two thirds were rightly empty |
| Ten senders race over the same new series, with a limit, failing flushes, kills and handoffs. A value names its series | 573c6385, 392f4f49 | 2.0M samples and 1,623 reads after an acknowledgment. A third run's audit passed `--query-memory`, and could not tell |
| `treering bench` on six nodes in three zones, with a small disk cache, resends, pauses and lost zones | 573c6385 | 10 faults, and an exact audit of 3.8M records |
| The same on 18 nodes, with the wide shape, remote write 2.0 and gRPC | 88b2f561 | 8 faults, and an exact audit of 876,000 records. The cores were too few, and one query timed out |
| Span metrics against a calculation, with dimensions, spans on a window's edges, resends and deletions, also for a confined reader and its rules | 88b2f561 | 1,250 answers |
| Three released buckets are upgraded, written to, backed up, restored and sent the same again | 573c6385 | Each keeps `by-name` |
| Imports from each key to the other, and a relabelling of `job`, with resends | 77bb9ff0 | Counts are exact |
| Tokens: seven algorithms, with and without `kid`, odd claims and group names, rotation, and a provider that is down or slow | 573c6385 | About 65 cases |

## Found

| Fault | Cause | State |
| --- | --- | --- |
| **A team saw another team's alerts,** with their labels, values and annotations, and kept them firing. It took a new rule with `keep_firing_for`, stored just as the other team changed its rule of the same name. | A new rule goes on with a removed namesake's alerts, and nothing asked whose they were. A team with one fixed label was safe, which is what the tests had. | Fixed in f02c3b05, by the alert's labels |
| After that fix, a team still took over a hidden rule's alert that bore the team's label, and so saw a value computed from other teams' series. And its own alert with no such label resolved on an edit. | Labels do not tell what a rule has read. The selectors of the group that lost the rule do. | Fixed in d0b315ce, by those selectors |
| Two teams that stored one namespace at once both got 202, and one's group replaced the other's. | The owner was checked before the conditional write. | Fixed in f02c3b05 |
| An older `by-name` bucket that had the label `treering_zone` counted a resend twice, and `fsck` called its files damaged. This was known by reading, and is shown with a bucket of 9011a1da. | The label moved keys under both schemes. | Fixed in 44a5aa24 |
| A token with no `kid`, or a new key under an old `kid`, gets 401 after a rotation, until the next fetch of keys within a minute. Agents drop a batch on 401. | Only an unknown `kid` calls for a fetch. | Open. Providers normally give each key a new `kid` |

## Not tried

- Relief behind a real balancer. By reading alone, a relieved pod is unready, so it uses up the chart's `maxUnavailable: 1` and may hold up a drain or a rollout.
- The chart on a cluster, a following backup, `--final-storage-class` and a store that takes seconds.
- Upgrades under load from the releases' binaries.
- A sweep of series that have been idle for an hour, beside writes on many threads.
- Confined tails, exports, remote reads and patterns, which the tests in `e2e/teams.rs` cover in part.
