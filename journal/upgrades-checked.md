# Upgrades checked against the released binaries

`tests/upgrades.py` ran once on a debug build of ee18303c, on three cores of a busy machine, with 20 to 200 ms of store latency.
Each kind of record had one sender, which sent each record through two nodes. All were sent again at the end, and `fsck` passed.

| From | Trial | Records, each read once |
| --- | --- | --- |
| c2538e2 | Three nodes are killed under load | 247 |
| df938de | The same | 167 |
| 1a51bcd1 | The same | 200 |
| 1a51bcd1 | Its backup under load is restored | 409 |
| 1a51bcd1 | Three nodes are paused for 8 s and replaced, in turn | 1,627 |

The last trial failed on d3176e51, which [locked out the last old node](bugs/short-pause-ends-rolling-upgrade.md).
The load is light. The kills send no deltas, and no trial has rules, deletions or a second epoch.
