# Three documented limits fall short of a promise (open)

**Found by** comparing [the guarantees](../docs/guarantees.md#promises) with the rest of the manual. None has been run as a bug, and no fix has been tried.

| Promise | Limit |
| --- | --- |
| A tenant within its series limit is refused nothing for it | All tenants on a writer [share 1.5 times the default limit](../docs/format/metrics.md#limits), and the largest are refused first |
| A recording rule leaves out no time, if the cluster is away for under 60 intervals | A group that [gains nothing in 30 s](../docs/rules.md#when-nodes-fail) of catching up skips to the present |
| A live tail skips no line | It follows none that is dated [over an hour before it opened](../docs/compatibility/loki.md#api), whatever its `start` |

**Test.** None is marked as expected to fail.
