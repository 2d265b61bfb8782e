# A slot for every missed tick, and new series that give way

**Problem.** 99% of writes must be acknowledged in 500 ms. On twelve separate machines that lost 6% of their time, 3.2% of a steady load's were late, by a mean of only 65 ms. Their cold start made every write late for 11 s, which alone is 0.65% of an incident's writes.

**The limit.** A tick of 200 ms and the slowest of twelve PUTs, with its bytes, leave about 70 ms. A stall of that length anywhere makes a write late, and one that makes it miss its tick costs 200 ms more.

## Slack

Two designs were built. One [shortens the tick](../experiments/pressed-logs) of a writer that has just seen a delay of its own, and its gateways follow. The other sends a slot only when a write has in fact missed its tick.
These are of one seed in the simulation, where every machine loses a fifth of its time in stalls of 20 ms:

| | 12 nodes: late, % | Slots a log and second | 18 nodes: late, % | Slots |
| --- | --- | --- | --- | --- |
| As it was: one further slot a second at most | 4.3 | 5.4 | 0.29 | 10.1 |
| A tick of 100 ms after a delay of 60 | 1.7 | 6.5 | 0.23 | 10.1 |
| A tick of 50 ms after a delay of 60 | 2.3 | 8.1 | 0.21 | 12.8 |
| A tick of 50 ms after a delay of 30 | 0.60 | 16.2 | 0 | 18.9 |
| **A slot for each missed tick** | 0.78 | 5.8 | 0.06 | 10.1 |
| That, and the tick of 50 ms after a delay of 60 | 0.85 | 8.7 | 0.11 | 13.1 |

**I expected the shorter tick to win,** since it also covers stalls that come after the slot has left. But a log acknowledges in order, so with PUTs of 20 to 200 ms each slot then waits for more of those before it.
By arithmetic, a tick of 25 ms instead of 100 wins 37 ms of waiting and loses 34 that way. It also doubles the messages to the very machine that is short of time.

So the further slot lost its limit of one a second, and two things were added:

- **Time in the socket counts.** A stalled owner did not know how long a message had waited for it. A gateway now says when the message is due on the owner's clock, by the quickest of its last seven. Wrong clocks cancel out.
- **The slack is three tenths of a tick,** so a large cluster sends the slot for a wait of 230 ms, and not 260. With stalls of 40 ms, 18 nodes had 4.1, 3.2 and 2.9% late at 260, 230 and 200 ms, with 10.2, 11.5 and 11.9 slots.

[The first patch](stolen-time.md) also counted a log's slow flights as lost time. Without that, 2.0 and 4.1% were late, and with it 2.9 and 4.9, which is within the noise of one seed. So it was left out.
Gathering for a tenth of a tick instead of a fifth, and sending slots later in the tick, showed no gain either. The time in the socket showed none by itself in those runs, and only its test shows it.

| Simulation of 12 nodes, three seeds (`late_writes_by_steal`) | Late before, % | After | Slots before | After |
| --- | --- | --- | --- | --- |
| 6% lost, in stalls of 8 ms | 0, 0, 0 | 0, 0, 0 | 5.04 | 5.04 |
| 10%, in stalls of 30 ms | 3.7, 4.3, 2.4 | 1.2, 1.1, 0.8 | 5.5 | 5.5 to 5.9 |
| 20%, in stalls of 20 ms | 3.7, 4.9, 3.0 | 1.5, 2.2, 1.7 | 5.4 | 5.7 to 5.9 |

Real processes gained less. Seven nodes of one core took `scene.py --writes 1.4`, while each was stopped for 5 or 15% of its time in slices of 30 ms. One binary ran with the changes off and on, in turn:

| Three seeds | Off | On |
| --- | --- | --- |
| Late writes, % | 6.8, 10.6, 3.6 | 4.8, 4.6, 3.6 |
| Slots a log and second | 5.7, 5.6, 5.5 | 8.1, 6.6, 7.0 |
| Late queries, % | under 1, 7.6, under 1 | 14, under 1, under 1 |

With no stops, both builds made 5.0 slots a second.

### A wrong turn

I also removed the rule that a write which is late anyway stops further slots for a second, since it changed nothing under steal. All "after" and "on" figures above are without it.
At full size one overloaded owner then held up every gateway, so that all writes had waited long, and the logs that I looked at made 15 to 19 slots a second for nothing. The simulation's goodput in an overload fell from 0.91 to 0.90. The rule is back.

In that run the steady logs made 5.2 to 5.4 slots a second, against 5.2 to 5.3 on other machines before. At a calm peak they made 11.2, where the tick alone makes 10.

## New series give way

This is [the first patch's](stolen-time.md#new-series-give-way) rule, unchanged. Such parts do not count as their owner's lateness, since they wait on purpose.

| The cold start of seven nodes | Off | On |
| --- | --- | --- |
| This change alone, at `--writes 1.8`: late writes, of 8,270 | 4,286 | 2,884 |
| Their p99, s | 2.7 | 3.9 |
| With the further slots, at 1.4 and three seeds: late, % | 68, 87, 82 | 45, 56, 37 |
| Their p99, s | 2.6, 4.6, 4.3 | 3.1, 4.9, 1.6 |

So lines and spans, which are a third of the requests, are in time, and **new series mostly wait longer.** On separate machines 71 to 85% of each second's writes were late, where 97 to 100% had been.
That run's p99 was higher too, and its cold start lasted 4 s longer, but one node also had two writers' databases then.

## What stands in the way

| Late writes | What they wait for | Why it was left |
| --- | --- | --- |
| The cold start's samples | The slowest owner's cores: 11 s of work arrive in 6 s | Serving the newest first would make only the excess late. But the oldest would then pass their deadline, and come again to every owner. Not built |
| A wave of series at a full owner | At full size its write threads ran on 0.9 to 1.4 cores while about four were runnable | It is the machine's CPU, and no queue of the writer's |
| A steady load on separate machines | `store`, for 344 ms. In most such seconds the store's p99 for receiving an upload was 200 to 400 ms | Slots probably share the link with files and seeds. Nothing makes those give way, and loopback cannot show it |
| A failover | About 250 ms each at the lost owner and for the claim and seal, and then a PUT | A resend leaves within a millisecond, and its slot within 40. After recent stalls the owner is given longer, and writes waited 400 to 750 ms for it |
