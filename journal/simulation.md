# The deterministic simulation

The protocol has to be tested at pauses and lost replies that real processes hit once in thousands of runs.

## Why not turmoil

Turmoil simulates sockets, and steps every host's runtime in fixed ticks. The protocol needs only a request and a reply,
and the runs include 480 hosts and a weekend's shutdown. So all nodes share one paused tokio runtime, whose clock jumps
to the next timer. Every task starts through the node's `Spawner`, where the simulation can stop polling it (a pause) or
drop it (a crash). The product code has no test hooks but the safeguard switches. A seed of 100 s of faults takes about
0.15 s of CPU.

Replay needs ordered maps, `biased` in every `select!`, and no `tokio::sync::watch`, which spreads its waiters over
notifiers at random. A test runs one seed twice and compares a digest of every write and its time.

Random timing seldom hits a window of one request, so half the faults strike the next node to write a manifest, a
segment, a slot or the map.

## What it found

| Fault | Fix |
| --- | --- |
| A segment PUT that was never answered stalled a table's flushes, until backpressure refused its writes for good. Logs and manifests were hedged, but engines had the bare store. | Engines get a store that times out, retries and hedges. |
| A current record was refused as too new, in one seed of the first 612. A timestamp from the store is only a lower bound on its clock, and can be many seconds old when a node that starts among store errors reads it. | The refusal uses an upper bound, from when the request before was sent. |
| An isolated coordinator expelled members one by one as each fell silent, so it never saw a majority against it. The first test passed on its one seed, and failed when given 20. | Members about to expire count as silent. |

One failure was the test's own: the final audit asked a process that the last fault had started a moment before. The
run now first requires every node to be ready, within the time allowed for recovery.

With all safeguards on, seeds 0 to 19,999 passed in one run, and no seed has ever lost or doubled a record.

## The checks can fail

Each safeguard was removed in turn, and counts as caught only when a client gets a wrong answer.

| Removed | First seed to fail | The answer |
| --- | --- | --- |
| the seal | 8 | lacks an acknowledged record |
| the manifest's token, and the look for lost claims | 13, and every seed of `sim::fencing`. For a while random faults needed hundreds | lacks an acknowledged record |
| the horizon | 0 | lacks an acknowledged record |
| the wait L | 13 | lacks an acknowledged record |
| acknowledging only the stored prefix | 0 | lacks an acknowledged record |
| deduplication, in the toy engine | 0 | repeats a record |

Code takes no time in the simulation, so it says nothing of a starved heartbeat or a slow replay. A pause begins only
where a task awaits.

## Recovery times, at `025adb94`

These are simulated, at 20 to 200 ms of store latency, so they leave out CPU time. `cargo test -p treering-sim -- --nocapture` prints them.
Each is the worst of 20 seeds, but for the last row, which is of three.

| Situation | Longest write |
| --- | --- |
| an owner is killed, paused, or cut off, with no errors | 1.0, 1.3 and 1.4 s |
| a standby is lost | 0.5 s |
| an owner, its standby and the coordinator are lost together | 3.0 s |
| a node sends nothing, or receives nothing | 3.4 s |
| no node can call a writer | 6.2 s |
| a split, on the side that keeps the bucket | 6.7 s |
| the link between two nodes is cut | 3.2 s |
| a node's PUTs are slow or never end: until it has no lease | 10.6 s; about 5 s unless it coordinates |
| rolling restart, with no errors | 0.5 s |
| 12 writers become 48: until all write | 11 s |

## Cores

With no CPU time the simulation could not show that stress makes a record dearer. Its one overload test had a delay that grew
with the requests in progress, which assumes the feedback that it is meant to find.

Now code charges a price while it is polled, and a machine that is in debt polls no task until it has worked that off. Waiting tasks go
by lane, and the control lane never waits. A machine has no limit unless a test gives it one, so the seeds replay as before.

| Work | Price | From |
| --- | --- | --- |
| Sending or receiving a message | 35 µs and 1 ns a byte | On 48 writers a request took 22 ms of CPU in 93 messages, and 10.6 ms in 9.2: 136 µs for a call's four ends |
| A request to the store | 150 µs and 3 ns a byte uploaded | The first is a guess. Signing and checksums took 12 ns for a sample's 4.5 bytes |
| A sample: decoding and routing; admitting; applying; each file that it is written to | 650; 200; 170; 130 ns | One profile of 0.4.0. Its 306 ns of table and 42 of log are divided by a guess |

Eight nodes of 0.05 cores, requests of 8,000 samples, senders that retry after 30 to 130 ms, 40 s after a warm-up, one seed.
Goodput is in requests a second. The cores are full at 44.

| Offered | Decoding waits behind the writers' work | Decoding competes with it, and is done even if the sender has left | It competes, and is skipped then |
| --- | --- | --- | --- |
| 20 to 22 | 20 | 20 | 22 |
| 32 | 32 | 32 | |
| 36 | 36 | **0** | |
| 50 to 55 | 44 | **0** | **10** |
| 200 to 220 | 44 | **0** | |

The middle column was the first attempt, and I took its zeros for a fault of the instrument. They are the product's gateway and writer with no
admission in front: a part that has waited 750 ms for a core is refused, and its whole request is decoded again. One change of order removes the collapse
altogether, which is the case for letting excess load wait undecoded. The real admission is in `ingest`, which the simulation does not run, and real nodes
kept 52% at five times their capacity. So these are bounds on it, and not a prediction. Not priced: lines and spans, new series, a retry of flushed samples, and queries' evaluation.
