# The coordinator's decisions as a function

**Problem.** The map was drafted inside an async function that took the roster's lock twice, and between those read the bucket, called gateways, and read a clock and a random
generator. So no decision could be tested without a simulated cluster, and each new rule could add an await in the middle of a draft. Standbys, a test for slow nodes and
placement by cost will all change these decisions.

| Option | Verdict |
| --- | --- |
| A function with no state, from a map and the latest reports | Leases, loads and scaling all rest on how long something has held. That memory would have to go into the map, which is written at most once a second |
| A module of the coordinator that keeps away from I/O by convention | Nothing would keep it so |
| Two calls for each draft, before and after the gateways are asked for keys | The caller would hold half a map across an await |
| **A crate with no runtime, whose one function returns a map or what it needs first** | Built. It depends only on `core` and `map` |

`Planner::next(base, facts)` returns one of four steps: store this map, ask these gateways for keys, wait, or idle. Keys are a report like any other, so a draft
that needs them is thrown away and made again. The pace of writes, and the wait for late members, moved in too, since they decide failover times. The loop around it is 25 lines.

Elections, probes and chores stay in the coordinator. Probes write their verdicts into the roster's public fields. That is untidy, and was left so because cordons,
shunning and drains are to become one test.

**Result.** All 267 tests of the simulation passed unchanged. The planner's own six tests take 1.2 s, in which one plays 50 seeds of random joins, losses, pauses and commands,
and checks each pair of successive maps.
