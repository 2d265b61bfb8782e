# A taker rehearses before a handoff (an experiment)

**Problem.** At full size every change of owner under load failed queries, also the planned ones, in which nothing was broken. The departure of 35 writers failed 501 to 2,397 in each of four runs, at the usual load and with over half of all time idle.
A taker had loaded the database's tables, but had none of the results, decoded series or files that its queries used. The guess is that it met all of those queries cold in the same second, while an old owner that could have answered them stood idle.

**Roofline.** A planned move need cost no query anything: the old owner can answer until the new one is as fast. The price is that each task runs twice for a few seconds.

## Options

| Option | Judgment |
| --- | --- |
| Send the owner's kept results to the taker | [Not built](settled-placement.md#two-more-costs-of-a-change-of-owner). It would warm one cache of four, and each needs a format |
| Shift queries over gradually | Not built. Those that are shifted still wait for cold caches, and queriers would need a share for each move |
| Have standbys always run their owners' tasks | Not built. It is the only one that also warms a failover, but it doubles the queries' CPU all month |
| **The owner sends answered tasks to the taker, which drops the outputs** | [Built](../experiments/rehearsed-handoffs), and not kept. It fills every cache with just what is asked for, through the ordinary code of a task |

The taker loads the database, and then asks the owner whether it may take over. The owner decides, since only it knows what all of the database's tasks cost: the taker keeps up once it has finished 85% of that cost, each task within 0.7 s.
The costs are averages over 2 s, so even a warm taker waits about 4 s, in which most panels are asked once.

A result is named by its task's keys. So where most nodes own one range, the patch gives wide selectors a task for each range too, and a node that gains a second range keeps the results of its first.

## What the first version got wrong

A second reading found these, before any had been measured.

- **It read the owner's tables.** A task prefers the owner's unflushed records unless it is marked as moved. So each rehearsal made the owner copy them, and left the taker's own cold.
- **It could delay relief.** Tasks that had queued at the owner counted as rehearsed, so an owner with half of its tasks queueing kept a hot range for as long as a cold taker missed the others. Now any owner at which over 15% queue hands over at once.
- **Its 15 s began before the loading,** so a taker that loaded slowly had no rehearsal, and a quick one could take a stopping node past 30 s. It is now 8 s, after the loading.
- **It kept owner and only standby in one zone** for all that time. Such a handoff has no rehearsal now, and so [that gap](bugs/handoff-leaves-no-standby.md) is as it was. Where each zone owns a quarter of the keys, most moves of a join are of this kind.

## Results

**No gain has been measured, so it is not in the product.** It would delay handoffs under queries by 4 to 8 s. The tests show that takers rehearse, that answers stay exact meanwhile, and how long a handoff waits. Whether that saves the departure's failed queries is a question for a run at full size.

Two writers of one core became four, and then the first two left, all on three cores that compilers were also using:

| Load | Build | Queries' p99 in ms: calm; join; departure | Failed |
| --- | --- | --- | --- |
| 0.8% of the benchmark, 60 queries a second | Without | 225; 232; 226 | 0 |
| 1%, 100 a second, both builds side by side | Without | 443; 678; 3,220 | 0 |
| The same | With | 432; 1,130; 7,730 | 11 |

At the light load there is no cold start to save. At the other, the nodes were starved of cores: queries queued, takers declined 1,285 of 1,356 tasks, and no handoff waited. The slow queries came while the leavers flushed, before any handoff.
That one pair does not tell the builds apart, but it is the only one, and the new build was the worse.
