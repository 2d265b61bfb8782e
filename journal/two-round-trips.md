# A promotion in two round trips

**Problem.** All of an incident's faults may make only about 4 s of writes late. A promotion was meant to take three round trips to the store, and took four or five:
the claim and the seals, a listing, a second listing to see that the log had not lost its end, any unannounced slot, and the backup. Each was the slowest of many requests, so near 200 ms.

The listing follows the seal because the seal's place may be free for having been trimmed.

| Option | Result |
| --- | --- |
| Log the waiting writes at once, and list beside the backup | Not built. If the listing found more, the new log would already name series by numbers that the old one has used |
| Claim in advance | Not built, for the reasons in [followers.md](followers.md) |
| **Trust the seal if the claimed manifest needs an earlier slot** | The writer cannot have trimmed past a record that is in no file. The model loses a record if the manifest is any older than the claimed one |

A listing still runs beside the seal, to notice lost slots. A GET beside each seal fetches a slot that turns out to be there. One sealing serves all of a log's databases.
An owner also tells its standby how far the log has nothing of an idle database, whose seal used to land among long-trimmed slots.

The longest write through another node, in the simulation, as the median and worst of 20 seeds:

| An owner is | Before | Now |
| --- | --- | --- |
| Killed | 0.87, 0.98 s | 0.56, 0.76 s |
| Paused | 1.06, 1.25 s | 0.82, 1.03 s |
| Cut off | 0.98, 1.35 s | 0.80, 1.00 s |
| Healthy, and taken for dead | 0.82, 1.00 s | 0.59, 0.78 s |

## The query of 2.08 s

`treering-faults --scenario recovery` failed on it when the coordinator was killed. The guess was that each step of a query waited for a slot, since the dead node was also a standby. That was the smaller cause: four
reads took 1.10 s in the simulation, and 0.78 once the slot did not wait for its tick. The larger was that databases of an ended epoch waited 0.4 s for the others, though they had nothing to load, and then took 1.1 s to find their log's end.

| Four crashes, one run each | Longest writes | Longest queries |
| --- | --- | --- |
| Before, in a debug build | 0.59, 0.89, 0.72, 0.81 s | 1.60, 1.76, 1.02, 2.03 s |
| After, optimized | 0.49, 0.49, 0.48, 0.52 s | 0.73, 0.89, 1.22, 1.04 s |
| A later build | 0.50, 0.51, 0.49, 0.48 s | 0.62, 0.96, 0.85, 1.06 s |

The last run passed. The second shared its two cores with another cluster, and failed elsewhere: one database was handed over while the store failed, and a trace search took 2.2 s in the rolling restart.

## Two bugs on the way

- **A database stayed closed.** An owner that gave a database up for a successor told nobody. If that successor was then lost before the map named it, the owner took no more writes. It now reports that it has handed over.
- **A false gap.** A standby that was paused in its promotion woke and listed its own log in the manifest. That log had been deleted, and a late note of its end made it look lost, so queries failed until an operator accepted the loss. A deleted log now keeps a seal that says so.

The model first let a successor skip the map once it had read the release from the bucket, and found a stale read. It is safe only after the owner has said that it released, which is what the code waits for.
