# Leaving at the peak, and catching up, on tight links

**Problem.** [Separate machines](incident-on-separate-machines.md) left two faults: stopping 27 of 36 nodes put senders 44 s behind,
and a cluster that had fallen behind stayed there. Both reproduce on one machine with `experiments/tight-links/links.py`, which gives
each node a network namespace and a link of 22 MB/s each way, a fifth of those machines'. Flushes keep their size, so they weigh more here.
The machine was shared, at load averages of 30 to 100. Runs at 170 were behind before their event, and are left out. Each figure is
one run. `variants.patch`, on commit `f0258ab`, has the losers.

## Leaving

9 of 12 nodes get SIGTERM under 15% of Larkspur, which then takes about 70% of each remaining link.

| | Most behind | Retries | Handoffs forced | Dashboards failed |
| --- | --- | --- | --- | --- |
| 0.2.0, two runs | 80 and 84 s | 21,700 and 21,600 | 6 and 6 of 9 | 39 and 41 |
| Paced handoffs and waiting writes, three runs | 22, 9.5 and 9.1 s | 2,328, 739 and 1,387 | 0 | 0 |
| And one upload at a time | 7.7 s | 222 | 0 | 0 |
| And that, with 1.6 MB of queries' reads in flight | 5.8 s | 2 | 0 | 0 |
| Instead of those two, signals that flush apart: chosen | 3.7 s | 0 | 0 | 0 |

In 0.2.0 each heir loaded three databases at once, none within the 10 s allowed. It threw that work away, fenced an owner that was
serving well, and loaded again. Now no write could finish, so retries filled the link, and loading took 8 to 36 s.

The time limit was the mistake: **while the owner serves, waiting is free.** So an heir takes large databases in turn, renews the
owner's hold on its manifest, and keeps what it has loaded whatever happens. It starts no compaction meanwhile. Queries stay with a
leaving owner, which has their files and unflushed records. That undoes [an earlier choice](queries-across-a-cutover.md), which
warmed all the successors' caches at the worst moment. The price is that leavers stay for 23 to 40 s instead of 21.

- The coordinator could have named one successor at a time. That adds a map write to each turn, and a new coordinator would have to
  learn what is large. It was not built.
- The first version allowed 45 s for everything, and failed the simulation of a writer that nobody can call: 62 s against 30. Patience is
  only for an owner that still answers.
- A longer queue made another case likely. An heir that was itself stopped left after 16 s, which cost the owner its lease. It now stays.

Wrong guess: that cold queries would be most of what remained. With no dashboards at all, senders still fell 13 s behind, half a minute
after the last handoff. That was the two-minute flush. A database's three timers start together, and three uploads at once starved the log.
One upload at a time cured it, but would cap a large node at one connection's speed. Setting the timers apart once cured it too.
Bounding queries' reads showed no gain beyond the spread between runs, and the right bound depends on a link speed that a node does not know.

## Catching up

The store answers 503 for 12 s. Times are from the start of that.

| Tight link | | Most behind | Caught up by | Retries |
| --- | --- | --- | --- | --- |
| The nodes', under 12% of Larkspur | 0.2.0, two runs | 49 and 48 s | not by the end, at 60 s | 13,400 and 10,600 |
| | Requests wait, two runs | 30 and 28 s | not by the end, and 50 s | 5,300 and 5,100 |
| | And a window: chosen, two runs | 23 and 23 s | 56 and 45 s | 5,000 and 4,400 |
| The senders', 31 MB/s for a load of 20, with small nodes | 0.2.0, two runs | 56 and 35 s | not by the end, and 45 s | 11,600 and 4,400 |
| | Chosen, two runs | 26 and 15 s | 50 and 30 s | 3,200 and 2,500 |
| | A wait of 8 s instead of 4 | 26 s | 50 s | 1,400 |

Both runs of 0.2.0 with small nodes were still behind from their cold start when the outage came, which favours the change.

With N requests waiting at senders, X stored a second and a wait of T, about N/T − X bodies a second are wasted. So any wait helps, and
none that senders would bear ends the waste in a deep backlog.

| Option | Verdict |
| --- | --- |
| Wait after reading the body, in order, for 4 s | Chosen. A compressed body is a fraction of what it decodes to. |
| Wait before reading it | Not built. A usual body fits the socket's buffer, so it crosses the link anyway, into memory that is not counted. On HTTP/2 it would hold the connection's window against other flows. |
| Delay the refusal | Kept for bodies that find no room to wait. Alone, it still has each body sent twice. Not measured apart. |
| A longer wait | Fewer retries, and no sooner caught up. Behind a standing queue of 8 s, a gRPC sender would always time out first. |
| A longer `Retry-After` | Not tried. By their source, Prometheus 3.14 and vmagent use it in place of their backoff, the Collector takes the longer of it and its 5 s or more, and Alloy's Loki client ignores it. The Python SDK drops its data if it is too long. The benchmark ignores it, so it is harsher than any of them. |

Waiting was not enough where the nodes' links were tight. A gateway with memory to spare started the whole backlog at once, all of it
timed out, and all of it was stored again. Hence the window on a flow's writes in progress. It is cut only when every write is slow, or
one stuck database would hold up the requests that do not touch it.

## Goodput

Two nodes of 4 GiB with `experiments/overload/storm.py`, side by side. Only 0.2.0 was built with link-time optimisation.

| Load | 0.2.0: for each CPU-second | 503s a second | Now | 503s a second |
| --- | --- | --- | --- | --- |
| Samples on one core, 384 in flight | 1,007,000 | 415 | 1,104,000 | 0 |
| The same, 2,700 in flight | 1,010,000 | 1,216 | 1,180,000 | 62 |
| Samples on a quarter of a core, 64 in flight | 822,000 | 4 | 754,000 | 0 |
| The same on schedule, at about 2.5 times what fits | 669,000 (81%) | 321 | 614,000 (81%) | 95 |
| Lines, 256 in flight | 135,000 | 219 | 132,000 | 0 |

Wrong guess: that refused bodies were what kept samples on schedule under 90% of their peak. With 70% fewer refusals the share did not
move. The cause was not found. A backfill of 60M records over 330 databases took 103 s against 97, with 1,176 retries against 11,720.
