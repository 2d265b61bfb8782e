# Writers that are short of cores collapse, and stay down after the surge

**Open.** [Credit](../credit.md) replaced the limit below, and 24 nodes on one core now store more in a surge than before it: 21,600 records a second against 7,300.

**The case of 48 nodes still shows,** with the write path of 0a168df3, in which half of the nodes owned. From 94 s, half a minute after the joining, each of the benchmark's lines showed nothing acknowledged. The run was cut off at about 255 s, after the surge had ended, and not audited.
A run whose store shared the nodes' two cores did the same. Its cause was not traced. Each node has a twenty-fourth of a core there.

**It showed again** after the lost wake-up of flushes was fixed. Next to nothing was acknowledged from 90 to 250 s, which is 15 s past the surge's end. The machine ran out of memory from about 120 s, so only the start of that run counts.
A run on a quiet machine had not ended when it was cut off at 570 s, and gave no timeline. Its logs, which include that stop, have 31 elections, 35 cordons, and 57 databases taken from owners that were only slow. No fix was tried.

**Found by** the outside test of the incident: `scripts/narrow_incident.py --cpus A,B --up 200 --down 200`, which puts 48 nodes on 2 cores. The 36 that join bring
no cores, as real ones would.

**How it showed.** Nothing was acknowledged from the joining on, and the nodes used both cores long after the surge. No answer was wrong.

**A shorter form** takes 3 minutes, and has no proxy, new epoch, kill or pause. The 36 join at 45 s, and the surge starts to fall at 75 s. 32 nodes on one core collapse
too. 12 or 24 on one core stalled for 30 to 40 s, and recovered.

**One cause** is the senders' retries. With the senders stopped, the collapsed cluster took writes again within 10 s, so in that form lost leases, forced handoffs and
reconnections do not sustain themselves. A request needs nearly every writer. With the whole backlog in progress each misses its deadline, and comes again. A gateway's
window does not help: it is at least an eighth of the memory for requests, and each of 48 gateways has only a few.

**The first attempt.** When a request failed while writers said that their cores were busy, its gateway halved the rate at which it started the flow's requests, down to one in 10 s.
Requests that were stored in time raised it again.

| One run each | Before | After |
| --- | --- | --- |
| The shorter form | No probe's write was stored from 50 s until the senders were stopped at 150 s. 177 losses of leases | 101 of 110 were from 90 to 200 s. 1 loss. Senders were 97 s behind at 184 s and had begun to gain. It was not audited |
| The first case | Nothing was acknowledged from 70 s | A trickle until about 150 s, and **then nothing**, to the end at 590 s. 413 losses of leases |

**Why it was undone.** It outlasted a short want of cores, which is far more common than a collapse. In simulation, after 6 s of that, 200 requests took 11.7 s, and under 2 s without it
(`a_short_want_of_cores_holds_up_no_writes_once_it_is_over`). It also slowed a flow whose request had failed for any other cause in another's storm.

**Fix** (`gateway/throttle.rs`). The same limit begins only after 12 s in which a flow's requests have failed like that, and none was stored. It ends 30 s after it was last needed.
When it ended 30 s after its last cut, the collapse came back.

| 24 nodes on one core, offered 20 times a light load for 90 s | Records acknowledged a second, from 30 s on |
| --- | --- |
| Before, one run | 0 |
| After, two runs | 37,000 and 31,000, in waves |

The light load was carried as before once the surge was over. These were optimized debug builds on a shared machine, and were not audited.

**Tests,** in `sim::overload`. `a_backlog_that_is_too_much_for_the_writers_cores_is_worked_off` fails without it. `and_a_long_one_none_after_half_a_minute` bounds its cost.

**Cost.** If the want of cores ends at a stroke, writes take up to 20 s to regain their rate: 12 to 17 s for 200 requests in simulation. Idle time shortens that only after 30 s. It takes [about 25 s if senders time out early](pace-outlasts-its-cause.md). Each request takes a lock three more times, which was not measured.

**A third attempt, undone,** was for refusals that come too late. A writer refused a message that had had no core for 2 s, and a gateway counted refusals that came after their requests had timed out.
In the deep simulated case 2,490 of 4,000 requests were then stored in 300 s, and none before. On real nodes it made no clear difference, in one run each of optimized debug builds on a shared machine:

| Nodes on one core, offered 20 times a light load | Records a second during it, without and with | In the light load that followed, of about 4,500 |
| --- | --- | --- |
| 30, for 100 s | 0, and under 1 | 0, and about 300, for 20 s |
| 40, for 120 s | 0, and 0 | 0 in both, for 40 s |

The senders of the surge had stopped by then, so at that depth their retries are not the only cause. After a surge of only 40 s, with the attempt, the 40 nodes carried the light load again at once.

**Left.**

- The first 30 s of such an overload still store next to nothing, which `experiments/overload/starved.py` shows.
- The limit needs a writer's refusal, and a deeper overload delays that past the deadline (`known_issue_so_is_one_that_delays_the_writers_refusals_past_the_deadline`). Limiting at every time-out was
  not tried, since it would also slow the recovery from a failover or an outage of the store.
- Connections to the store are bounded only [while idle](many-ranges-pass-memory.md). Before that they rose from 300 to about 8,000 as the writers joined, probably for replays, and stayed open. In the first case they held the
  proxy at its limit of 9,951 from 200 s on, store requests kept failing, and hardly any database opened. That is the likeliest second cause, and is not confirmed.
- A connection between nodes that is silent for 0.8 s is replaced. In the collapse 34,000 had been closed within a minute.
