# Goodput and memory under overload

The first design had a memory budget at the gateway and another at the writer, and each refused what did not fit. Offered
500,000 lines a second, two 1 GiB nodes on one core stored 48,000 for each CPU-second against a peak of 113,000, and
reached 930 MiB. Spans fell from 115,000 to 75,000 and reached 979 MiB. Later figures are in [credit.md](credit.md); the
engines also became faster in between, so compare each version with its own peak. The scripts are in
`experiments/overload/`.

## Where the goodput went

On two cores the log took the same 48 MB a second at peak and in overload, while acknowledged lines halved. A request has
a part for each writer. One writer refused, the other stored, and the sender's retry stored that part again. Every
refusal also came after decompression, decoding and encoding.

| Option | Verdict |
| --- | --- |
| Reserve at every writer, then send | Not built: a second round trip on every write |
| Let parts wait at the writer | Not built: the waiting room is memory on the node that has none |
| The refused part waits at the gateway, which refuses its flow's new requests meanwhile | Chosen: no new message, and the gateway's budget already covers the part |

Holding every refused part failed a simulation test which asks that a lone writer's refusals be immediate. The test was
right, since with one part there is nothing to waste, so such a request fails at once.

## Budgets do not add up to resident memory

A counting allocator showed that the tables' and cache's own figures were right: 282 MiB live where they said 267. The
rest is slack, and work in passing. Two nodes, 4% of Larkspur, 50 s, run side by side:

| Allocator | Peak MiB a node | Cores |
| --- | --- | --- |
| mimalloc as it comes | 572 | 0.27 |
| mimalloc, purging after 25 ms, no huge pages | 497 | 0.31 |
| glibc, four arenas | 483 | 0.34 |

The memory saved is worth $0.50 a month and the CPU $1, so the defaults stay, and pages are given back only under
pressure. In another run the shorter purge delay alone saved nothing (810 MiB against 812).

The cache was the first suspect for a large footprint, and held 33 MiB. Most of it is three tables of up to 128 MiB of log
each, which is a cost for each writer and not for each record: about $20 a month for Larkspur. Halving it would double
the flushes and their PUTs, so it shrinks only on nodes of under 2 GiB.

One run ended with an idle node at its limit, refusing every query. After a storm, 624 MiB stayed resident with 74 MiB in
tables and cache, although one thread kept asking mimalloc to collect. A page's blocks are freed by other threads than its
own, and idle threads never look. Now each thread is asked, and the same scenario peaks at 752 MiB and answers.

Giving flushes, compactions, replays and sockets a budget each would mean guessing at the insides of three engines. One
measured number, the headroom, caps every budget instead.

## Queries

With 64 clients looping queries over everything, a shared pool let none finish: each grew until the pool was full, and
all failed. What they held uncounted used up the headroom, and writes waited up to 9.8 s. Now a task gives way first, and
one that was short of memory runs again in its turn. Some now finish, but the longest write still took from
2.2 to 14.7 s over four runs, and three of those passed the memory limit by up to 13%. Stopping tasks from a timer did not
end that. It is PromQL: with only lines and spans the peak is 636 MiB, and with only samples 1,042. [resident-memory.md](resident-memory.md) has
the causes, and the allocator settings that replaced the ones above.

## A wrong guess

Storms seemed to cost leases, because the takeover counter moved. They were new epochs: records that arrived during a
flush were counted as memory that flushes cannot free, which asks for a renewal.
