# The incident on one machine, behind a narrow link

**Problem.** [The full incident](incident-with-queries.md) took 64 machines, and [collapsed](bugs/incident-collapse.md). `scripts/narrow_incident.py` keeps its 12 and 48
writers, its faults and its cutover at the peak, at 2% of the load, on 8 cores. [The performance page](earlier-figures.md#on-one-machine) has the schedule.

All nodes share one link to the store, of 7 MB/s each way. The usual load takes 3 of that, and the peak would take 9.5. The nodes used 2 to 5 cores in most
stretches of 10 s. Senders never give up, and an answer is checked only against what has been acknowledged.

A run passes if no request has waited over 4.5 s, from some time within 30 s of the surge's end plus the time that the backlog needs on the link. The backlog's
bytes are reckoned by the link's use before the surge. Its audit must be exact, no answer wrong, and no node may exit.

## Every run

No answer was wrong in any run. That also holds where the cluster collapsed, so the wrong answers of the full-sized runs did not show here.

| Run | Nodes | Seed | Caught up after | Allowed | Outcome |
| --- | --- | --- | --- | --- | --- |
| 1 | The first three fixes, with the link set to 200 MB/s and 250 s of load | 1 | 12 s | 31 s | Passed. The proxy itself gave out at about 20 MB/s after the pause, and senders fell 48 s behind |
| 2 | 0.3.0, with 3 MB/s from the store | 1 | Never | | **Collapsed** as the writers joined. Not judged: at 310 s the proxy ran out of files |
| 3 | The first three fixes | 1 | Never | | **Collapsed** as the writers joined. 360 s behind when stopped, with up to 9,951 connections, the proxy's limit |
| 4 | With repeats left out of the log, bounded reads and patient handoffs | 1 | Never | | **Collapsed.** Slots were still copied, and the store got 1,032 MB for 450 |
| 5 | With fewer copies | 1 | Not by 187 s | | **Failed.** It was catching up when the script stopped it, which now waits 80 s longer |
| 6 | With repeats remembered across a flush, and more requests for takeovers | 1 | 173 s | 154 s | **Late**, with an exact audit. For 20 s the link carried a third of its speed while uploads waited |
| 7 | The same | 2 | 86 s | 98 s | Passed |
| 8 | 0.3.0 | 1 | Never | | **Collapsed** as the writers joined. 441 s behind when stopped, 265 s after the surge |
| 9 | As 6, with the fixes to wakes | 1 | 154 s | 167 s | Passed |
| 10 | The same | 2 | 111 s | 140 s | Passed |
| 11 | The same | 3 | 136 s | 146 s | Passed |
| 12 | `4605b18` | 1 | 118 s | 121 s | Passed |
| 13 | The same | 2 | 87 s | 106 s | Passed |
| 14 | The same | 3 | 157 s | 172 s | Passed |

Other work shared the cores in every run, at times heavily. The likely cause of run 6's idle link, not confirmed, is that the proxy waited for a core. From run 7
on it has had a higher priority, and the nodes were not changed for it. The link's speed from the store was raised from 3 to 7 MB/s after run 2, before any fix was run.

Two small changes came after run 11: a leaving or drained owner is no longer waited for, and probes no longer list.

In runs 9 to 11 senders were up to 171, 144 and 163 s behind. Of about 10,000 queries in each, 1,849, 1,136 and 1,059 failed.
Each audit found about 41 million records, each once. The audits of runs 12 to 14 were exact too, and their backlogs needed 91, 76 and 142 s.

## Short of cores

`--up 200 --down 200 --cpus LIST` lifts the link's limit, and confines all 48 nodes to some cores. These runs are of `4605b18`, with seed 1. No answer was wrong.

| Run | Cores | Outcome |
| --- | --- | --- |
| 15 | 2 | **Collapsed** as the writers joined, until it was stopped at 630 s. Not judged: other work starved the store and the link |
| 16 | 2 | **Collapsed** as the writers joined, with a core to spare for the store, the link and the senders. It was stopped 110 s after the load had ended |

In run 16 the 12 writers first carried the usual load. From 80 s on the nodes used both cores and acknowledged next to nothing. Members lost their leases 437 times, 55 handoffs
were forced, and the proxy reached its limit of 9,951 connections. A profile of four nodes had no one cause: writes took 32%, transfers 24%, the control thread 19% and
queries and takeovers 18%. A node had a 24th of a core, which is far less than any real one, and what 48 nodes need when idle was not measured.

## What it shows, and what not

- The margin is 3 to 29 s. Catching up takes up to 30% longer than the backlog's bytes alone, so a longer surge would miss this bound.
- On a full link a takeover took 6 to 29 s in run 9, and every write waits for it.
- The link gives each connection its turn and drops nothing, which is kinder than a real one.
- Writers never ran out of memory, and the 36 did not leave.
