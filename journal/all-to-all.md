# Every request has a part for every writer

On separate machines Larkspur took 15 cores on 12 nodes and 39 on 48. It is 2,150 requests a second, so 100,000 parts at 48
writers. A gateway paused 20 ms between messages to one writer, but got a request only every 22 ms, so hardly anything was
gathered: about 80,000 HTTP requests a second, each holding a connection until its slot was stored.

The profile's top entries were the kernel's context switch and wake-up. The rest was a long flat tail of HTTP and runtime
code, which runs with cold caches after each wake-up. So the cost follows the number of messages and of hops between threads,
and no single function was worth tuning.

## What was built

1. **Timed messages.** A part waits for its writer's tick anyway, so it now waits at the gateway. Messages leave to arrive
   40, 10 and 3 ms before the tick.
2. **One connection for each pair**, with numbered frames.
3. **Fewer hops.** A message is one task at its writer. A request counts its answers, and is woken by the last one only.
   An append wakes the log only if its queue was empty or is full.
4. **Joined parts.** Parts under 16 KiB of one tenant's lines or spans become one part, one zstd frame and one log record.

Messages and stored formats are unchanged, so a rolling upgrade works.

## Figures

`experiments/all-to-all/measure.py` on one 32-core machine, under other work (load average 30 to 100), one run each. A sixth
of the nodes take a sixth of Larkspur, so each gateway has its true share. Ten seconds are measured, with no flush in them.
`http.patch` beside it makes the two HTTP rows. Latency is the median second's, and moves by 15 ms between runs.

| Nodes | Design | Cores | Of them, sockets | Switches a second | Messages a second | Open files | p50 / p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48 | Version 0.1.0 | 6.38 | 4.00 | 114,000 | not counted | 15,200 | 332 / 434 |
| 48 | Timed, as HTTP/1.1 requests | 3.78 | 2.19 | 25,300 | 3,940 | 14,900 | 345 / 482 |
| 48 | Timed, over HTTP/2 | 3.57 | 2.11 | 22,700 | 3,970 | 4,800 | 328 / 428 |
| 48 | **Timed, over one framed connection** | 2.93 | 1.46 | 23,100 | 3,960 | 3,100 | 324 / 417 |
| 12 | Version 0.1.0 | 1.89 | 0.78 | 18,200 | not counted | 2,300 | 305 / 407 |
| 12 | **Timed, over one framed connection** | 1.33 | 0.37 | 6,400 | 590 | 700 | 314 / 415 |

An earlier run of version 0.1.0 gave 5.19 cores and 383 / 513 ms on 48 nodes, and 1.89 cores and 319 / 423 ms on 12.

What 48 nodes cost over 12 fell from 3.3 or 4.5 cores to 1.6. **That is not the target of 90%.** Nearly idle, the clusters take
0.49 and 0.15 cores. Above that, 48 nodes take 2.44 and 12 take 1.18. With two gateways, each as busy as on 12 nodes, 48 take
2.00. This set-up is unkind to 48 nodes, since a writer has a sixth of its load or less and so wakes cold for each message. Only
separate machines at full load can give the true ratio.

The simulation has no CPU time, and shows what holding does to latency. Each gateway has nine requests a tick.

| Nodes | Clocks | Not held: messages a pair and tick, p50 / p99 ms | Held |
| --- | --- | --- | --- |
| 48 | within 2 ms | 7.2, 311 / 415 | 1.8, 307 / 406 |
| 48 | up to 90 s apart | 7.2, 382 / 416 | 1.9, 376 / 406 |
| 12 | within 2 ms | 8.3, 287 / 397 | 2.0, 290 / 399 |
| 12 | up to 90 s apart | 8.2, 341 / 397 | 2.0, 344 / 398 |

## Choices

- **HTTP/2** was built first, as a few lines of configuration. It cut the connections and hardly the CPU: a request still
  passes through the client, header coding, the router and a task of its own. Frames cost about 160 µs less a message here.
- **The gateway learns each writer's tick** from replies, as the median of seven differences between its own clock at sending
  and the writer's at queueing. That one number holds the clocks' offset, the network and the writer's backlog. Sending by the
  gateway's own time of day would make a wrong clock cost up to a second tick.
- **Not one message a tick.** It would halve the messages again. But one late message of 47 would then cost all of a gateway's
  requests 200 ms, on top of a wait of up to 400. With an early message for most parts, a late last one delays only requests
  that have hardly waited. This was reasoned, not run.
- **Parts are not held while many come back for labels**, as at a cutover, because both trips and ten times the bytes would
  fall into the last 40 ms. A cutover therefore has the old number of messages, at the new cost for each.
- **Parts of samples are not joined.** Their outcomes name rows and count refusals, and would have to be split among senders.
- **No second level of gateways.** A grid of 7 by 7 would need 12 messages a node instead of 47, but carries every byte twice
  over links that are already short of room, and adds a hop. Not built.

A wrong guess: that a message would cost tens of microseconds once HTTP was gone. With 1,300 requests a second over all 48
nodes it was about 200, spread over wake-ups, TCP and cache misses. Giving the sockets and tables one thread each was tried in
that run, and was too noisy to judge.

## Requests of ten records

One node with 4 cores' threads, `--flat-out --request-size 10,10,10 --duration 180s`, at scales of 0.003, 0.025 and 0.015, with
1,024 requests in flight, and 64 for the peers. CPU includes the flush. Records a CPU-second, one run each:

| | Version 0.1.0 | Now | Victoria | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| Samples (6 a request, in the event) | 65,000 | 73,000 | 55,000 | 1.3 | 3, missed |
| Lines | 53,000 | 67,000 | 30,000 | 2.2 | 2 |
| Spans | 47,000 | 58,000 | 15,000 | 3.9 | 4, missed |

A node's own parts now take the same way as others', so they are joined, and its tables' share of the CPU is under a tenth.
Bursts of small requests were being refused while cores were idle: a turn at the gateway passes between two runtimes and back,
and only eight were given at once. Now up to 32 small requests share a turn.

For samples, three fifths of what is left is the HTTP server and the kernel. Three times the peer would allow 38 µs a request,
and those two alone take about 50. Each request also holds its connection for 300 ms, where the peer answers at once.
Decoding on the sockets' threads would save a hop, but lets a small compressed body delay heartbeats, and was not built.
