# Credit, turns and digests

**Problem.** Stress made each record dearer, so an overload fed itself. A part that had waited 750 ms was refused after its request had been decoded, and was offered again every 100 ms.
A handoff, a time-out or a few second trips each switched off joining. A window, brakes and a throttle then tried to undo the harm, with a dozen timers between them. 24 nodes on one core
[stored nothing](bugs/collapse-short-of-cores.md), and a tenant within its share fell 33 s behind another's surge.

## What was built

| Piece | Where | Replaces |
| --- | --- | --- |
| **Credit.** A flow may have in progress what its writers lately finished in 1.5 s and one trip to the store | `gateway/credit.rs` | `Window`, `Brakes`, `Throttle`, and matching a refusal by its text |
| **Turns.** One queue for decoding and tables, fair by time among tenants and then signals. A tenant's parts go before its new requests | `budget/turns.rs` | Turns by request, and `MAX_QUEUE_TIME` |
| **Deadlines.** A part waits at its writer, and is refused only when it can no longer be in time | `writer/intake.rs` | Offering it again |
| **Digests** of each request's part, from before joining | `log/recent.rs` | `expect_retries` |

## Options for credit

Only the last was built. The others were rejected by reasoning.

| Option | Why not, or why |
| --- | --- |
| Each writer grants bytes to each gateway | Which writers a request needs is known only after decoding, so the check is "all of them" anyway. A promoted standby would need credit of its own |
| Credit only for bytes that no table has taken yet | It needs no estimate. But it takes a second reply for each message, and a writer that is silent for a second stops every request |
| Writers announce a fair rate | A rate goes on while no reply comes, which is the deep overload |
| Stop and go, as the brakes were | Between the signal and its effect, 48 gateways can decode more than one slow writer finishes by the deadline |
| **A window for each flow, renewed by acknowledgments** | One formula covers cores, memory, links and the store. A part that moves to a standby keeps its credit |

A window that lasts through a failover also allows a queue of 1.5 s. So it cannot protect a neighbour, and the writer's queue has to be fair.

## Figures

All on a shared machine with a load average of 45 to 100, one run each. No piece was measured alone.

| | Before | After |
| --- | --- | --- |
| Simulation, decoding competes with writers: goodput at 1.25 and 5 times capacity | under 50%, and 0 | over 90% at both |
| Simulation: a backlog of 1,000 senders | Never worked off | Worked off |
| 24 nodes on one core take 7,000 records a second, and are then offered 20 times that (`experiments/overload/starved.py`) | 0, on 0.4.0 | 16,200 a second |

The simulation's stand-in for admission changed too: a gateway now decodes one request at a time, in line, so that credit can hold the next.

Two real nodes on one core, at five times a capacity that was estimated and not calibrated (`experiments/overload/goodput.py BINARY 2 0.07 5`). The binaries differ in other work too.

| | Goodput: mean; samples, lines, spans | The steady tenant: p50, p99 in ms; retries | Parts refused |
| --- | --- | --- | --- |
| Before | 83%; 58, 137, 53 | 1,270, 16,800; 278 | 6,362 |
| Credit, turns, deadlines and digests | 83%; 48, 116, 85 | 436, 12,000; 134 | 1,803 |
| And a backlog counts eight times, with the new timetable and standbys | 84%; 45, 118, 89 | 413, 1,080; 0 | 230 |

**Both targets, 90% and 500 ms, are missed here.** Most of the surge's samples are of new series, which cost four times as much, and goodput counts records.

## Wrong guesses

- **That late requests could hold credit if they never lowered it.** 24 senders that waited for one old database took all of it, and their tenant's live writes got 503. They now take none.
- **That no ended epoch needs credit.** Senders that are over 10 s behind at a cutover then had no bound at all, and in simulation 1,000 of them never caught up. An epoch now counts for as long as its databases cannot have been dormant.
- **That a sender's leaving says nothing.** Requests that waited almost 4 s were stored just after their senders left. They earned no credit, so the next waited as long, for ever.
  The claim now lives as long as the parts do. A request that has waited 1.5 s also lets newer ones pass.
- **That fair cores protect a neighbour.** Its median fell from 1,270 to 436 ms, and its p99 stayed at 12 s, while writers refused 1,800 parts. A writer keeps room for tenants that send less than the busiest, and a storm that is held back sends no more than its neighbour.
  So a part whose request waited over 500 ms now counts eight times.
- **That digests could replace the gateway's receipts.** Those serve databases that go dormant between attempts, which have no owner to remember anything.
- **That the kernel's time-out could replace the ping of a silent connection.** It cannot see past a proxy. The ping stays, and replaces a connection after 5 s, not 0.8 s.

Lines and spans are still forgotten at a flush, since [a resend must outlast a lost file](bugs/resend-after-lost-file-skipped.md) and costs no more than a first attempt. A rule's results have no digest: the same bytes may revise a later result.

## The timetable

The least pause between messages grew with the cluster, to 20 ms. After a second trip it could swallow the tick's last departures. It is gone, and the leads are 60, 18 and 4 ms, not 40, 10 and 3:
a part that leaves with the last and misses its tick has then waited at most 18 ms. Held samples count by their work, four times their bytes, so less of a tick's work reaches a writer at once. These were reasoned, and not measured apart.

Mean milliseconds of a request's last part, with the old leads, and the store at 20 to 200 ms:

| | route | hold and tick | network | table | store | apply | retry |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48 nodes, two gateways, 4% of Larkspur | 1.6 | 170 | 2.2 | 1.4 | 193 | 1.5 | 0.6 |
| 12 nodes, one gateway, the same | 0.6 | 148 | 1.9 | 2.5 | 174 | 2.1 | 3.1 |
| 2 nodes, 5%, requests of 100 to 200 records | 0.1 | 144 | 1.9 | 3.4 | 150 | 7.2 | 3.8 |

So on idle cores all but the tick and the store come to 7 to 16 ms. `apply` grows with an owner's load, since a whole tick's records are applied between the PUT and the reply.
Replying first, and having reads wait for the apply, would remove it. That changes fresh reads, and was not built.

## Rules in detail, at `025adb94`

A *flow* is one tenant's one signal.

1. **Excess load waits undecoded.** A request waits at its gateway, still compressed, for credit, memory and a core. After 1.5 s newer requests pass it, and after 4 s it gets a 503.
2. **Credit** bounds a flow's requests in progress to what the writers have lately finished in 1.5 s and one trip to the store. So it lasts through a failover.
   It falls to one request while nothing finishes, and grows about fivefold with each round trip afterwards. Requests for an epoch that ended over 270 s ago use up none.
3. **Tenants share the cores by time,** for decoding and for tables, and so do each tenant's signals. A tenant within its share goes first. A tenant's parts go before its new requests.
4. **A part waits at its writer** for memory, the log and a core, until shortly before its request's deadline of 4.5 s. `treering_writer_overloads_total` counts those that are then refused.
5. **A retry costs no more than a first attempt,** since owners know recent parts by digest.

Logs and traces stop at three quarters of a writer's memory for tables, and metrics when it is full. Each signal may always hold an eighth, and a quiet tenant an eighth more.

Two nodes shared one core of a busy machine, and were offered five times their estimated capacity for 40 s, once: `experiments/overload/goodput.py BINARY 2 0.07 5`.
They stored 110% of that estimate: 48% for samples, which were mostly of new series, 167% for lines and 115% for spans. A tenant that sent 40% of it throughout needed no retry, and had a p99 of 655 ms.

## Fan-out

A quiet gateway sent a writer's first part alone and the rest in a second message. It now sends one. With half of the nodes owning, a request of 2,000 samples on 48 nodes takes 27 messages, where it took 93.
CPU for a sample was still 2.4 times that on 12 nodes, against a target of 1.2, in a run that an epoch's seeding disturbed.
Named fields in heads were about 2% of the write threads' time, so they stay. With requests of 100 to 200 records, HTTP was 5% of those threads' time and the allocator 8%.
