# Results kept by the second, and pages

**Problem.** In the incident, LogQL and TraceQL took about half of the queries' cores. [Kept steps](results-by-steps.md) served one phase of a panel, and a quarter of the panels have any of 15.
A search's window moves with each ask, so it was never served at all. A cutover changed every key, and a scan that timed out kept nothing.

**Roofline.** A repeated query must read the lines that came since it was last asked, and no others. A quarter of a storming service writes about 25,000 a second, and an hour of them is 90M.

## Method

`crates/traceql/examples/incident_mix` gives one database its true share of Larkspur in simulated time, and then its share of 1,000 queries a second for two spells of 30 s. Cores are its tasks' CPU, times the number of such databases.
It leaves out calls between nodes, the store's latency and a full cache. The incident had lasted 3 minutes, after 5 calm ones for the storm and 20 for the rest, so hour-long panels were cheaper than they can be.
The versions took turns three times on a busy machine, where one binary's runs differed by up to a third.

| Cores | Before, first spell | After | Before, second spell | After |
| --- | --- | --- | --- | --- |
| Storm: parsed errors | 7.9 to 8.7 | 0.38 to 0.50 | 2.9 to 3.6 | 0.14 to 0.19 |
| Storm: volume | 0.50 to 0.59 | 0.09 to 0.11 | 0.30 to 0.34 | 0.05 to 0.06 |
| Storm: filtered lines | 0.67 to 0.77 | 0.21 to 0.25 | 0.63 to 0.68 | 0.21 to 0.28 |
| Storm: newest lines | 0.17 to 0.20 | 0.12 to 0.14 | 0.17 to 0.20 | 0.14 to 0.17 |
| Other services: those four | 1.1 to 1.3 | 0.85 to 0.96 | 0.69 to 0.90 | 0.55 to 0.69 |
| A pod or an id | 2.0 to 2.3 | 1.9 to 2.1 | 1.4 to 1.8 | 1.8 to 2.0 |
| Trace searches and counts | 3.7 to 4.0 | 2.9 to 3.5 | 2.4 to 2.8 | 1.7 to 2.1 |
| Traces by id | 1.4 | 1.1 to 1.6 | 1.0 to 1.3 | 0.85 to 1.0 |
| **All** | **17.6 to 19.3** | **7.7 to 9.2** | **10.3 to 11.0** | **5.8 to 6.5** |

The second spell of pods and ids looks worse. Run side by side, builds from before and after the last changes took 1.10 and 1.14 cores in the ordinary database, where the first build had taken 1.09. So that was probably the machine.

Each change alone, in ms a task of the storm, from single runs:

| | Parsed by `pattern`, first spell | Second spell | Filtered lines | Volume |
| --- | --- | --- | --- | --- |
| Before | 496 | 176 | 11.8 | 6.1 |
| Seconds and pages | 88 | 20 | 14.0 | 1.2 |
| [Parsers followed through templates](positional-parsers.md); a search first goes only as far back as the last | 57 | 15 | 3.8 | 0.9 |
| Templates that differ only past the pattern are one | 22 | 6.2 | 3.7 | 0.85 |

## The design

A *timeline* holds one question's results by stretches of record time, under one stamp of revisions. A task takes what `Changes` has not voided, claims the gaps, and adds what it computes. Two things are kept this way.

**Seconds.** Each group has one number for each second, or two where a sum has lost digits. Windows add up whole seconds. The seconds that an edge cuts are scanned, in at most three scans that skip the other rows.
A fill reads newest first, and shows its finished seconds after every 32 units, so a retry resumes.

Each database is read whole by the shard that has its first wanted key, so a split keeps the past where it was. Such a read is held to the epochs that its survey named. Otherwise two shards with different maps could both count a new epoch's lines.

**Pages.** A search for the newest lines or traces keeps its matches. A trace's older matching spans are kept too, since a window's end or a late write can cut between them.

| Option | Verdict |
| --- | --- |
| Seconds for everything, and no steps | A month is 2.6M cells a group, and counts in whole minutes come from totals without a scan. Steps stay for those, for ranges over two hours, and for functions that need more than one number. Not built |
| A unit that is the greatest common divisor of what was asked | The first odd phase scans everything again. Not built |
| Slices of time, so that a retry resumes | Each slice waits for the store again, and decodes the blocks that span its ends. One scan with a frontier does neither. Not built |
| One run at a time, as for steps | Waiting for a run whose result is already void queues every asker behind the live edge. A task waits only for what will be true for it, and never for a claim over four times its own window |
| Pages by database | Each would need the whole limit. A cold page is cheap, so they are kept by shard |

A question whose seconds pass 16 MiB, about 100 busy series for an hour, is marked and kept by steps.

## Wrong guesses

- **Pages alone gained a storm nothing.** Its whole page lies in the last second, which every write voids. Then the gap was the whole window, and planning that was the cost. A search now starts with the stretch that sufficed last time.
- **Making a page's id filters only at its sixth search, and not its second.** They were 42% of a search for an id. Side by side it took 0.98 cores against 0.94, and was taken out again.
- **That a search's rounds were dear.** On 48 nodes a third of the searches ask one node again, which is under 1% of their tasks. A larger share for each node would spare that, and make every cold search deeper. Describing in the first round would read 144 traces for 20. Both stayed as they were.
- **That an empty task was dear in its worker.** On six real nodes, the languages' code took about 90 µs of it, and two fifths of that were its survey and snapshots.

## What is left

- `Changes` is by database. While any sender is a minute late, its times are void for every service there.
- A node that takes a range over starts with nothing kept. A fill of seconds is not shared with other nodes, as a heavy run of steps is.
- A trace by id takes 16 ms, nine tenths of it in decoding whole columns of each block for a few rows. An id in a namespace probes every block of its window.
- Span metrics by an attribute are still far from ClickHouse's. Joining sources without a sort, and finding ties by a bitmap, took 2.5M spans by route from 292 to 322 ms to 184 to 230.
  By user it went from 744 to 760 ms to 612 to 748, and a regex did not move. The profile is flat: a dozen passes copy each span, and each group's key is hashed at each of four levels. It needs counts made in the block, by dictionary codes.
