# What a node keeps resident

Three faults had one look: a node held far more than it counted. Heavy queries took a 1 GiB node past its limit, a writer of 1.5M
series held 1,160 MiB with 200 in its table, and an idle node kept gigabytes after a backfill. All runs were on one shared 32-core
machine, with compared runs side by side. Scripts: `experiments/overload/{storm,resident}.py`. Later figures are in [one-order.md](one-order.md).

## Queries

Reading the code found what nobody counted: replies on their way to a node or a client, their decoded and printed forms, and a
writer's encoding of unflushed records. A refused charge also stayed in the pool, where it failed other queries. Counting those took
the known case from 1,028 MiB to 737, and it looked done. It was not, twice:

| Found by | Peak MiB | Cause |
| --- | --- | --- |
| Eleven kinds of query instead of four | 1,286, and 733 without huge pages | Pages were given back 64 KiB at a time, and came back 2 MiB at a time |
| A longer run under a cgroup limit | Killed | TraceQL by span id, and a tag's values: a B-tree for each group or JSON object, about 1 KB for 20 to 70 bytes |

Heap profiles found the second in minutes (jemalloc's, preloaded into a build with the system allocator). Reading had missed it.
The first regression test also passed on the faulty release, and was made to fail there before it was trusted.

Charging each query with what its threads allocate would need no list of places. It was not built: buffers from the network are
allocated on one thread and freed on another, and cache entries outlive their query, so the count would drift both ways. Measured
resident memory is the backstop instead, checked before each turn of a task. It cannot stop a stretch that never yields or charges.

## A writer

1.5M series and 250,000 samples a second, with no queries. A profile showed 500 MiB in use: 200 of rows, 170 of the node's own files
in the cache, and 60 of series. The series map is 80 more.

| Allocator | Mean MiB | Page faults a second |
| --- | --- | --- |
| mimalloc as it comes: huge pages, and gives back every 4 s | 1,163 | 183, many of 2 MiB |
| The same, small pages | 578 | 2,915 |
| jemalloc 5.3 as it comes, with its profiler on | 531 | 24,356 |
| jemalloc 5.4, two arenas, decay over 120 s | 767 | 708 |
| mimalloc, small pages, giving back only what stays unneeded | 744 | 1,105 |

The last two also have the changes below. Rows two and three meet the target of 500 bytes a series (715 MiB) on average, but only by
giving back pages that the next flush needs. On virtual machines whose host takes such pages away, touching them again costs 4 s a
GB, on the path of acknowledgments. So the target was missed instead. jemalloc held 11% less with all three signals and used 2 to 5%
more CPU, in one run: too little to change allocators for.

- **Pages go back** when memory is short, or when 130 s have passed without need of them. Resident memory cannot tell need, so the
  allocator counts the bytes in use.
- **A flushed family's rows are reused** for the next ones. Before, each flush reserved a second copy.
- **A file that no query reads** leaves the cache after two minutes. The price is that the first query after a long stretch of only
  writes is cold.

Over 14 minutes, resident memory now rises by 1.6 MiB a second against 5.8, counting every rise and no fall. That build used
12% more CPU than version 0.1.0 beside it. Built like a release, it uses [8% less](against-baseline.md#against-the-first-release).

A wrong guess: single runs suggested that small pages cost 10% more CPU. Three runs of each, at once, gave 0.524 cores against 0.516,
and about equal memory now that pages seldom go back. Small pages stay, because they are what holds the limit when memory is short.

## Goodput of samples

The earlier 82% compared runs made at different times. On the same cores at once, overload kept 94, 83, 84, 90 and 83% of
the peak rate for each CPU-second, in five runs. A profile puts most of the loss in the socket threads, at about 150 µs for each refusal, three
quarters of it in the kernel: a refused body must still be received, and there are two or three refusals for each success.

Delaying each refusal to 4 s cut their number by 58% for each CPU-second, and gained nothing (87% against 90%). Queueing requests
instead of refusing them was not built. At twice the capacity the queue is about 12 s long, past many senders' time-outs.

## Rules in detail, at `025adb94`

| Resident | What happens |
| --- | --- |
| under 60% | Free pages are kept for 130 s. |
| over 60% | They are returned, and the file cache shrinks, to a quarter at least. |
| over 75% | Only the oldest large query runs. |
| over 80% | Heavy queries are refused. |
| toward 85% | Every share shrinks to the headroom: tables flush early, and then writes and cheap queries are refused. |

A client's connection counts as 24 KiB, and its largest request up to 72 KiB. Past a fifth of `--memory`, those that have been silent longest are closed, and counted in `treering_connections_closed_for_memory_total`.

A dormant database holds all of its series while it is awake. Those that do not fit in the writers' share together wake in turn, longest waiter first, which takes minutes.
Their requests get a 503 meanwhile, and a retry through the same node sends only the parts that are not yet stored.
