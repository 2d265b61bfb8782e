# Three documented limits fell short of a promise

**Found by** comparing [the guarantees](../../docs/guarantees.md#promises) with the rest of the manual.

| Promise | Limit |
| --- | --- |
| A tenant within its series limit is refused nothing for it | [Open](shared-series-limit-refuses-for-good.md): all tenants on a writer share 1.5 times the default limit, and the largest are refused first |
| A recording rule leaves out no time, if the cluster is away for under 60 intervals | [Fixed](skipped-times-leave-holes.md): a group that gained nothing in 30 s of catching up skipped to the present |
| A live tail skips no line | [Fixed](tail-ignores-old-lines.md): it followed none that was dated over an hour before it opened |
