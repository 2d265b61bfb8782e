# A ring of standbys

**Problem.** Once both holders answer queries, a node can pass queries only to the nodes with which it shares a database. The planner gave each owner the writer with the fewest logs, and ties made that mutual: 0 and 1 stood by for each other, then 2 and 3.
So twelve writers were six islands. In the surge at full size, two nodes had 83% of the wait while three others had 1.4 to 1.8 idle cores each.

**The limit** is the mean load, which is 2.05 cores in the surge below and 1.22 at the peak.

## Options

The figures are from [a model](../experiments/standby-layouts), and no measurement: the cores of the fullest node, as the median and p90 of 200 seeds, with uneven databases and perfect routing.

| Layout | Surge: 12 nodes of 4 databases | One is lost | Peak: 48 of 2 | One is lost | Logs that a node follows |
| --- | --- | --- | --- | --- | --- |
| Mutual pairs | 2.63; 3.20 | 3.44; 4.55 | 1.94; 2.58 | 2.12; 3.08 | 1 |
| **A ring** | 2.23; 2.68 | 2.75; 3.68 | 1.73; 2.28 | 1.87; 2.49 | 1 |
| Another standby for each database | 2.06; 2.33 | 2.30; 2.90 | 1.61; 2.16 | 1.72; 2.40 | 4, and 2 at the peak |

In a ring, a hot node passes queries to its standby and to the owner that it follows, and those pass theirs on. That gives three fifths to seven tenths of the gain of a full spread, for one more term in the choice of a standby.

**The full spread was not built.** A follower fetches whole slots, five a second for each log. So 36 more pairs of a log and a follower are 180 GETs a second, or $190 on a monthly bill of $2,800, and each node would receive four logs' bytes.
The model leaves that CPU out. The spread would pay if owners sent followers their own records.

## What it cost

- **Two losses meet a database's holders twice as often,** for half as many databases. Zones rule both out.
- **A killed pair took 0.6 s longer,** which the simulation found: a median of 2.56 s, and a worst of just over its limit of 3 s. In a ring, one of the two has a live standby, which promotes itself at once. The map that recorded this took the one write that the store allows in a second, and the other's databases waited for the next.
  A promotion needs no map, so the planner now holds that write until the old owner has been heard or its lease has ended, as it already did for a paused owner.
