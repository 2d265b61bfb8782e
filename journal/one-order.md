# One order for cores, memory and the link

**Problem.** Under an incident's queries the cluster collapsed and stayed down. Six runtimes, a governor that rested whole threads, two
query semaphores and four kinds of memory turn each guarded one thing, and none knew a cheap query from a dear one. With heavy queries at
five times what fits, 95% of dashboards failed or were late, and all still were after it ended. [The rule](../docs/overload.md#priorities)
replaces them, and its figures are there. Those below are single runs of one node on three cores of a shared machine, unless stated.

**Roofline.** A Larkspur writer's share of the writes takes one core of three. A small panel takes 3 to 5 ms, and an incident brings 83 a
second. So small queries always fit, if nothing is allowed in front of them.

## Cores

[Niceness](cpu-priority.md) starves queries beside other programs, and tokio cannot order its tasks. So there is an executor on `async-task`
that chooses at every poll. The account is a thread-local, which left engines only `spawn` to change.

| Step | What it gained |
| --- | --- |
| Least used first up to 100 ms, then the oldest in rotation | Acknowledgment p99 412 ms against 394. But 352 dashboards failed: scans did not yield, so a heavy query spent hundreds of milliseconds in its first poll, as a cheap one |
| A poll of over 20 ms counts as heavy, and half of the heavy time goes to the least used. Measured together with a lock-free table of samples and packed lines | 3 failed, p99 2.1 s |
| Engines that yield | None failed, p99 106 ms |
| In a flood of small queries (830 a second, cold), 30% of the time to the oldest, and one level for the first 4 ms | 175 answered a second, from 52. Least-used-first alone begins every query and ends none |
| Writes are left their average and not each burst, a second thread starts only after 2 ms, and a question starts at its last cost. Measured together, at 750 a second | 470 answered a second from 340, on 2.3 cores from 2.8, with 22,000 wake-ups from 50,000 |

Wrong guess: that the first rule's worst case was a flood of heavy queries. It was a flood of small ones. Leaving writes a quarter more
than their busy time idled 0.7 cores, since that time already includes waiting for a core, and was dropped.

On separate machines, nodes that were refusing writes still gave 0.9 cores to queries. So the floors now shrink while writes need every
core. That came after the figures were taken, and only a unit test covers it.

## The link

The first window fell to 1 MiB on a delay of 10 ms in two pings. On virtual machines whose network shares the cores, it then sat there for
minutes on an idle link, and a replay ran at 7 MB/s. It now needs 25 ms in four pings, stops at 4 MiB and recovers unasked.

Three nodes of one core, links of 22 MB/s, 5% of Larkspur and 500 cold queries a second (`experiments/tight-links/links.py`):

| | Acknowledgment p99, ms | Queries answered |
| --- | --- | --- |
| No queries | 452 | |
| A fixed window of 84 MiB | 23,700 | 1,443 |
| The window follows the delay | 1,870 | 3,380 |

The rest is the floor: 4 MiB in flight from a store that answers in 110 ms is more than such a link carries. Pacing the bodies would need no
floor, and would cover a flush's one large PUT too. It was not built.

## Writes

A request changed runtime five times, and now stays on one. Under 10% of Larkspur on two nodes, threads woke 33,000 times and not 63,000. No
gain in CPU was shown: the one comparison was of builds with and without link-time optimisation. libdeflate and fat LTO rest on an earlier
measurement of them together, and were not timed apart. Fat LTO makes a release build take several minutes more.

A cold start of 18M series left a cluster at a sixth of its rate, with cores idle. The window on a flow's writes had been cut to 8 MiB, and
grew only if writes took under 1.5 s. Other flows kept a hot writer's queue longer than that, and new series pass through it twice.

- Starting the window small, as TCP does, made it worse: beside a slow node, 90,000 samples a second against 400,000. It starts unbounded.
- It is now halved and not quartered, stops at an eighth of the share, and grows on any write stored within 3 s.
- Decoding yields once first, so that admitted parts go before it. Runs with a slow node varied fourfold, apparently with which ranges
  it drew, and showed no gain from this or from the new window beyond that spread.

## Rules in detail, at `025adb94`

| Class | Floor, in threads |
| --- | --- |
| Heartbeats and the map | A thread and connections of their own |
| Writes and logs | All that they need |
| Takeovers | 1 |
| Flushes, on a quarter of the cores. On the rest they come after cheap queries | 1/3, or 1 while writes need every core |
| Cheap queries, rules first | 1, or 1/4 while writes need every core |
| Heavy queries, and then compactions | 1/4 each, or then 1/8 |

Writes come in bursts. Other work leaves a burst the cores that it needs, floors included, for up to 200 ms. Writes that never pause get no such help.

Files share a window of 256 requests and up to 128 MiB each way, which is halved when round trips to other nodes show a queue of 25 ms.

- **A query is cheap** until it has used 250 ms of CPU, fetched 80 MB, or held a 32nd of the memory for queries. A rule, or a request with `FromAlert: true`, may use four times the CPU and bytes.
  A query that comes again starts with what it used last time.
- **Tenants take turns.** Of a tenant's queries the least used goes first, but the oldest always gets a share, so that some finish.
- **Shedding.** Once a class has queued for 4 s without a break, most queries that have waited 800 ms, or 1 s if heavy, are shed. A shed task
  goes to an idle follower if there is one. Otherwise its query gets a 503.
- **Memory.** Once large queries hold half of the queries' share, all but the oldest pause, for 5 s at most. If an older or a small query then lacks room, the youngest get a 503.
  One that holds more than `--query-memory` on one node gets a 422, which no retry will change. A PromQL aggregation holds its groups, and not its series. Series that a query returns, relabels or joins are all held at once.
- **One deadline.** `--query-timeout` counts from arrival. Work stops on every node when it passes or the client leaves.

Queries that hold under a 32nd of the queries' memory have a reserve of a quarter more.

Under too many queries, in three runs of version 0.4.0 or earlier on a 32-core AMD EPYC: `experiments/overload/targets.sh BINARY BINARY SEED`. One node of 3 cores and 8 GiB had a Larkspur writer's share of the writes.

| Situation | Acknowledgment p99, ms | Dashboards |
| --- | --- | --- |
| Heavy queries at five times what fits, for 40 s | 459, 467, 465; before it, 454 | p99 738, 80, 79 ms; 2, 0, 0 failed of about 660 |
| Ten times the incident's queries, with a cache of 64 MiB | 459, 467, 467 | Over four fifths refused |

These limits are known:

- The order holds inside one process. Under a CPU quota that is not a whole number, or with `--cores` above the quota, the kernel throttles writes along with queries.
- Flushes are charged to no tenant, so in a storm lines get more than their share of the cores.
- A reply keeps its memory while its client reads it, however slowly, or for 60 s if it does not.
- A query that will be shed first uses its 250 ms.
- One request to the store is never paced, so on a link that is nearly full, a flush's PUT or a large GET delays writes.
- A backlog of more requests than the cluster takes in 4 s is sent more than once, which slows catching up where links are tight.

## Tasks

A worker gets one task for all its ranges, so more ranges make no more calls. A task is shared by time only after it has used a second:
file sizes say little about what one service costs, and a trial piece would add round trips to every small query. Cutting a hot name by key
was not built, because files are in the order of labels, and every helper would read every block. Sharing is tested for its answer, and its
speed has not been measured.
