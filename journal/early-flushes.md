# A writer that is short of memory flushes its largest tables, and no others

**Problem.** Twelve nodes of 2 GiB took a calm quarter of Larkspur, and made 1,036 flushes in 215 s, where the bytes called for about 100. Files and manifests took 12 PUTs a second, or $155 a month.
At full size, with 6 GiB, they took 22 to 27. Earlier runs had been too small or too short to fill the memory, so the estimate was 5.7.

**Cause.** At 5/8 of its share, a writer flushed every table of over 16 MiB. If it was still short 100 ms later, which is less than a flush takes, it flushed every table of over 2 MiB. It did so again every 100 ms.
So all of its 24 tables flushed at once, and the small ones again and again, until the large ones had ended. Each flush of samples also made the table build its 70 bytes a series anew.

| Option | Verdict |
| --- | --- |
| Wait longer before lowering the size | Another timer. All tables still flush together, at the mean size |
| Rank by size times age, which gives the fewest flushes in theory | Needs a clock for each table, and gains little where rates are alike |
| **Flush the largest until those under way cover the excess** | Tables fall out of step, so each flush is twice the mean table. The bound on the log's bytes, which already took the largest, is now the same code |

**Tests.** In the simulation, two writers that may hold 12.5 MB in twelve tables each must take 300 MB in under 190 flushes.

Two real nodes of 1 GiB with eight databases each took 5.5% of Larkspur for 150 s on two shared cores, once for each version. The new one also had cheaper standbys.

| | Flushes |
| --- | --- |
| Before | 2,495 |
| After | 729 |

**Both runs collapsed all the same.** In the run before, one node came to hold all 32 databases of two epochs, and its resident memory reached the limit. The run after was not inspected. With no headroom, everything that a table holds is excess, so flushes
are as small as they may be: a 128th of a database's share. No rule of flushing cures that.
