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

Two real nodes of 1 GiB, with eight databases each, took about 6% of Larkspur for 150 s on two shared cores. Each cell is one run. The new version also had cheaper standbys, and the old one's first run had less CPU to itself.

| Flushes | Before | After |
| --- | --- | --- |
| Lines and spans | 227 | 71 |
| With samples, and a cold start of 1M series | 2,495 | 729 |

**Both runs with samples collapsed all the same.** The new one caught up, after writes had waited up to 42 s, and its audit was exact. The old one had not after five minutes, and its senders gave up: one node held all 32 databases
of two epochs, and its resident memory stayed at the limit. Of 870 MiB, only 460 to 500 were allocated. The rest was mostly the allocator's partly used pages.
With no headroom, all that a table holds is excess, so flushes are as small as they may be: a 128th of a database's share. No rule of flushing cures that.

**The allocator's settings do not help.** A node of 640 MiB held 357 MiB, with 187 allocated. Committing pages on demand, retaining no full pages, and reclaiming pages across threads each gave 360 to 364, side by side.
