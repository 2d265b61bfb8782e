# Checking the promises from outside

**Problem.** The simulation runs the cluster code with a toy engine, and the models are abstractions. Neither has the real
engines, query languages, caches, HTTP stack or S3 client, and both were written knowing the code. `crates/faults` was
written from the documents and the public APIs alone, and depends on no product crate.

## The oracle

| Option | Verdict |
| --- | --- |
| Audit once, at the end | Misses stale and partial answers, which heal by themselves. |
| A general linearizability search | Not built. Its cost grows exponentially with the writes in doubt, and a partition leaves hundreds. |
| Bound the instant at which each record became visible | Chosen. The store is a set that only grows, so no search is needed. |

A record becomes visible after it was first sent and after the start of any listing that lacks it. It is visible before
its first acknowledgment and before the end of any listing that has it. Listings set those bounds and must agree with
them. A count or sum must then lie between the records surely visible at its start and those possibly visible at its
end. A count that includes a write which a later listing lacks is therefore caught too.

A reply says how many records it refused, and not which. The checker works out which could have been: those near a time
limit, or with a rival value. Too high a count is an undue refusal, and too low a count a silent drop. Between the two,
later listings must hold as many as the reply left unrefused.

Counts are weaker than listings while writes are in flight, since a doubled record can hide behind one in doubt. So counts
are by stream, sums use unique ids, and the final audit has no writes in flight.

## Partitions

Network namespaces drop real packets, but need root, and this check belongs in `cargo test`. It uses TCP relays instead.
A cut holds bytes and delivers them on healing, which also makes late writes and late replies. The relay in front of the
store sees each request line, so a fault can strike in a flush, wake-up or deletion with no hook in the product. Of 433
strikes, 318 met such a moment, a cutover or a handoff. Wake-ups were met least (31), as they need a wholly dormant epoch.

A node advertises one address to all others, so a partial partition has to find the caller from its socket. The first
version read `/proc/net/tcp` once for each connection, on a blocking thread. Hundreds of lookups piled up during a
partition: one run had 509 runnable threads, and the machine's load average reached 1,300. That spoiled the first
recovery figures, and was at first blamed on compilers. One survey, at most every 250 ms, now serves all waiting
connections, and a run has 6 threads and takes under 0.2 of a core. Recovery is timed without relays.

## Can it fail?

Twenty tests doctor a history, and require exactly the expected kinds of violation. Two real set-ups were also broken on
purpose, under `observe`:

| Set-up | Reported |
| --- | --- |
| Two separate clusters given as one, for 20 s | 189 `Lost`, 125 `Stale`, 164 `WrongTotal`, and five other kinds |
| The bucket put back to a copy from 10 s of writes earlier | 221 `Lost`, 75 `WrongTotal`, 36 `MapWentBack`, and four other kinds |

Six mistakes were then planted in the product, one at a time, each under 70 s of `mixed` (seeds 20040 to 20045):

| Mistake | Reported |
| --- | --- |
| Look-ups name every registered series | 184 `PhantomLookUp` |
| Replay skips its first slot | 5 `Lost`, 279 `Stuck`, and four other kinds, by the time the run was stopped |
| A gateway leaves one part out of those that it joins | 805 `Lost`, 354 `WrongTotal`, and two other kinds |
| A gateway acknowledges lines as it sends them | 770 `Lost`, 260 `Stale`, and two other kinds |
| The result cache ignores unflushed records | 56 `Stale`, 47 `WrongTotal`, and two other kinds |
| The result cache ignores the list of files | 1 `WrongTotal`. It needs a late record and its flush between two askings, so a short run could miss it. |

The protocol's safeguards are removed under the simulation and the models, not here.

## What it found

The first 34 runs acknowledged 1.15M records and checked 144,000 answers. They covered 114 of the 120 pairs of fault and
moment, and every fault hit the coordinator. No answer was lost, doubled, stale or partial, and `fsck` was always clean.
Reroutes peaked at 5 a request, against a limit of 200.

One fault showed in 6 of those runs. A node that started while the store was throttling or down exited, after as little
as one 503, with a message that blamed its credentials. Start-up now waits for the store.

## Reaching the later paths

The write and read paths then gained shortcuts that the workload could not reach, so a clean run said nothing of them.

| Path | Why it was missed | What reaches it |
| --- | --- | --- |
| Series that end | All 48 series were written every few seconds, and a series must rest for an hour of sample time. | `churn` replays 11 hours in 220 s, with streams taking turns. One run's bucket held 178 ended ids for the 48 series. |
| A repeat of the newest sample | Repeats were drawn from all records, and few were their series' newest. | Repeats and conflicts aimed at it |
| Cached results | Queries seldom came twice. | One query before a write and three times after. A minute into one run, two nodes had 28 hits, so this is a light test. |
| Reads of a large metric | Ballast had its own tenant, and so lay apart from the recorded series. | A quarter of the sample ballast now lies within one recorded metric. Its own values are not checked. |
| Histograms, remote write 2.0, OTLP logs | They were not sent. | Each attempt draws a protocol, so a record's identity must be the same in all. |

Refusals for a writer's memory were seen at `--ballast 150000` (seed 5071), among exact answers.

## Series without samples, tails and upgrades

Series came to be registered in the next epoch before a cutover. A check whose 48 series never stop cannot see a series
that is announced and never written, so three things were added.

| Addition | Why this way |
| --- | --- |
| Series whose label changes every 20 s of sample time | The label is a function of the record's time, so the ledger needs no new state, and a retry lands in the same series. Look-ups now have an upper bound as well as a lower one. |
| A crowd that exactly fills the series limit | A record for each of 30,000 series would swamp the history. A scrape is one entry, and sums by cohort and part bound it. Half the crowd is named after its epoch, which the sender knows for certain below the horizon. |
| A rolling upgrade with crashes in each mixture | A plain rolling restart flushes before it hands over, so neither version would read the other's log. |

A tail has no end, and may stall for a minute in a fault, so no deadline says when a line is owed. But its last look began
after the lines of its earlier looks were sent. That makes a whole tail one listing with a known start, which the ledger
already judges. A tail that answers pings but sends nothing for 140 s is `Stuck`.

These found two faults, both in the announcing of series:

| Seed | Fault | Fix |
| --- | --- | --- |
| 20011 | Announced series that never got a sample held the tenant's limit. All 15,000 of their replacements were refused for good, at every cutover to one range. | They count from their first sample. |
| 20010, 20103 | A node of 0.1.0 took over announced series, and ended them before they began. No answer was wrong, but `fsck` called the labels' file damaged. | Compaction clamps such a life, and `fsck` compares labels' times at their stored precision. |

The check was wrong once. It killed a node as soon as an upgrade's trial ended, and blamed the upgrade for requests that
were still in flight. It now waits 5 s, and counts the same requests.

A relay was wrong too. It passed a call whose sender had hung up before it could be identified, and one such call kept a node
that nobody could reach in service (seed 20033). Dropping such calls, the first cure, left late delivery untested. They are now held
until every cut that could be theirs has healed, and the node no longer trusts a stray call. The
same run found that a gateway cut off from the coordinator could not wake a dormant database, since only heartbeats asked.

Up to 0.2.0, large crowds met `--query-memory`, which is 204 MiB on these nodes: a sum needed over 1 KB a series. With 400,000 series, or
with 200,000 on two queriers, the check reported the 422s as `WrongStatus`. This looked like a regression when 0.1.0 passed one
such run (seed 20052), but it failed the next (20053), as the newer code failed 20050 and 20054. So the run with two queriers
was cut to 60,000 for a time. In both versions such a query, alone on a node, often got a 503 that blames other queries instead of the 422.
[query-memory.md](query-memory.md) has the causes of both, and the fixes.

## The runs before 0.2.0

Over 80 runs (seeds 20001 to 20157) followed the changes after the first release. Then the whole check ran on `2fdb921`, and
found two faults whose code was already in 0.1.0:

| Seed | Fault | Fix |
| --- | --- | --- |
| 21016 | A look-up of labels left out two series. Their owner sent one unflushed sample of each as proof, that sample had just passed retention, and the querier dropped it. | Owners are asked only for times above the floor. |
| 307253 and 310014, of 20,000 in the simulation | A query begun after a cut had healed joined a GET begun during it, and shared its failure. | One who joined a GET that fails makes its own. |

The first showed in one run of about a hundred, and a run aimed at it (seed 20060) missed it, so an end-to-end test now
guards it. Everything was repeated on `817faba`, where simulation seeds 300,000 to 339,999 pass. Each run injected faults for 3
to 7 minutes, but 22018 for 100 s. None is left out.

| Scenario and flags | `2fdb921` | `817faba` |
| --- | --- | --- |
| `recovery`, the first with `--ballast 5000` | 21000, 21001 | 22000, 22001 |
| `upgrade --ballast 2000 --crowd 30000` | 21002 | **22002 failed**, 22019 |
| `upgrade --split-roles` | 21003 | 22003 |
| `mixed`, plain and with `--split-roles --ballast 3000` | 21004, 21005 | 22004, 22005 |
| `mixed --nodes 6 --ballast 20000 --crowd 30000` | 21006 | 22006 |
| `cutovers --crowd 30000` | 21007 | 22007 |
| `churn --rate 8`, and with `--split-roles --ballast 2000 --crowd 30000` | 21008, 21009 | 22008, 22009 |
| `zombie` and `late-records`, with `--ballast 2000` | 21010, 21011 | 22010, 22011 |
| `long-absence`, `cut-links` | 21012, 21013 | 22012, 22013 |
| `cutovers --crowd 60000 --flush-interval 2m --split-roles` | 21014 | 22014 |
| `mixed --flush-interval 2m --ballast 10000 --moments takeover,false-alarm,handoff` | 21015 | 22015 |
| `mixed --rate 30 --nodes 3` | **21016 failed** | 21016, 22016, and 22018 with `--flush-interval 2m --faults throttling` |
| `mixed --crowd 200000 --heavy-readers 64 --faults kill,pause,restart` | 21017 | 22017 |

In 22002, queries timed out during two of the four upgrade steps, while eleven runs, the simulation and the test suite shared
the machine. The median read took up to 8 s, and up to 4 s between the steps, while the median write stayed under 0.3 s. Query
threads have the lowest priority, so they probably starved. Seed 20103 failed alike at a load average of 200, and 22019, run
for comparison as the machine emptied, had no error. The run counts as failed.

To test that cause, the same seed then ran twice at once, each on 8 cores of its own. Alone, it had no error, and the median read
was mostly under 250 ms. Beside 20 busy loops of normal priority, the median read was 6 to 16 s for five minutes, and the run was
stopped before its verdict. So other programs can starve a node's queries, whose niceness is meant only to favour its own writes.

A review of the check's own changes found two that were weaker than what they replaced: relays that dropped the calls of an unknown
sender, and the run of 200,000 series cut to 60,000. Both have been undone.

The checker asks each node for its status once a second. That makes the node read the map, so maps are a little fresher under
the checker than without it. The binaries of these runs were built without link-time optimisation.

## Probes

A fresh list of the documents' promises had eight that no run touched: stale markers, a pair's failover, OTLP's deltas and classic
histograms, metadata, lines over 5 minutes late in a tail, queries with a limit, a trace's structure, and TLS with credentials. The
ledger cannot judge most of them, since it assumes that answers only grow. A stale marker removes points, and a first replica's late
sample replaces the second's.

| Option | Verdict |
| --- | --- |
| Teach the ledger each rule | Not built. With writes in doubt, every subset of them gives another right answer. |
| Small exchanges on series of their own, with no write in doubt | Chosen. A query has one right answer, so the judge compares two lists. It says nothing of a write in flight, which the ledger covers. |

Probes and TLS are flags, so that a seed without them sends what it always did. Their first two runs (seeds 31001 and 31002) found
two faults, both in 0.2.0:

| Fault | Cause |
| --- | --- |
| Tails sent lines twice. | A tail opens by counting its old seconds, and then sends their newest lines without remembering them. A line stored between the count and the read was news again at the next look. |
| Acknowledged metadata was missing. | It was dated by the gateway's own clock. At 90 s ahead and `--max-future 10s` the writer refused it, and the gateway ignored the refusal and did not store it again. |

The check was then wrong once more. OTLP's count of rejected points stopped including exemplars, as its specification has it, and
the check took refused exemplars for acknowledged ones. Five runs reported them lost (seeds 30019, 30020, 31001, 31004 and 31005).
It now reads their number from the reply's message, and with that reading the same five histories hold.

## The last runs before format 2

While the code changed, 71 runs took 350 minutes (seeds 20033, 30000 to 30057 and 31001 to 31009). Eight failed: those five, the two
that found the faults above, and 31002 again with only the tail fixed. Simulation seeds 500,000 to 515,999 passed. Then the whole
check ran on `5cc5343`, with link-time optimisation, where simulation seeds 400,000 to 419,999 pass. None is left out.

| Scenario and flags | Seeds |
| --- | --- |
| `recovery`, the first with `--ballast 5000` | 32000, 32001 |
| `upgrade --ballast 2000 --crowd 30000`, from 0.1.0 | **22002 failed**, 32022 |
| `upgrade --split-roles`, from 0.1.0 | **32002 failed**, 32023 |
| `upgrade --ballast 2000 --crowd 30000`, from 0.2.0 | **32003 failed**, 32024 |
| `upgrade --split-roles --secure` with four probes, from 0.2.0 | **32004 failed**, 32025 |
| `cutovers --crowd 200000 --flush-interval 2m --split-roles` | 20050, 20052, 32005 |
| `mixed`, plain and with `--split-roles --ballast 3000` | 32006, 32007 |
| `mixed --nodes 6 --ballast 20000 --crowd 30000` | 32008 |
| `long-absence`; `zombie` and `late-records` with `--ballast 2000` | 32009, 32010, 32011 |
| `cutovers --crowd 30000` | 32012 |
| `churn --rate 8`, and with `--split-roles --ballast 2000 --crowd 30000` | 32013, 32014 |
| `cut-links` | 32015, 20033 |
| `mixed --crowd 200000 --heavy-readers 64 --faults kill,pause,restart` | 32016 |
| `mixed --rate 30 --nodes 3` | 32017 |
| `mixed --flush-interval 2m --ballast 10000 --moments takeover,false-alarm,handoff` | 32018 |
| `exodus --nodes 6 --ballast 5000`, `mixed --secure` and `cutovers`, with every probe | 32019, 32020, 32021 |
| The two runs that found the tail's and the metadata's faults | 31001, 31002 |

### The upgrades that failed

Eleven runs started while four earlier runs, two simulations and compilers were still going, on 24 cores. That was a mistake in the
set-up: the load average reached 225, against 90 when 22002 first failed. All errors fell in those two minutes, while at least half of
the nodes were old, and the median read was at 8 s before the first node was upgraded.

| Seed | What happened |
| --- | --- |
| 22002 | 961 errors in the first step. Of its 868 query time-outs, old nodes gave 786. The rest of the errors were 503s for writes. |
| 32002 | 1,201 and 271 errors in the first two steps, all but one from old nodes |
| 32003 | 1,042 errors in the first step |
| 32004 | Nodes of 0.2.0 lost their leases within 20 s of starting, and TLS connections between them timed out. They had not recovered 100 s later, when the run gave up on the first upgraded node. What it recorded holds, but there was no audit. |

The four count as failed, and nothing was changed for them. Seeds 32022 to 32025 are further runs, on 14 cores of their own, and do not
replace them. The first guess was that only the old versions' niceness was to blame. Controls showed otherwise:

| Control | Old version | `5cc5343` alone |
| --- | --- | --- |
| 22002's flags, on 8 cores beside 20 busy loops: errors in each step | From 0.1.0: 699, 1,192, 707, 1,015 | 0, 0, 127, 654 |
| TLS and split roles, all on one core, with 12 busy loops for 45 s: the median read | 0.2.0: 10 s, until the load ended a minute after the loops | Up to 7 s, and 0.1 s again 25 s after the loops |

So [dropping the niceness](cpu-priority.md) helps, and is no cure. A repeat of the first control, on `5cc5343` alone, had 182
errors, all in its last step. In it `treering_query_slowdown` stayed
at 1, and each node got 0.3 to 0.8 of a core, which is the fair share of one or two threads. The check's readers do not wait for
answers, and reads grew slower as the run added epochs. That looks like a plain lack of CPU, which no priority would mend.

A storm of TLS handshakes was suspected in 32004, since each call between nodes, writes apart, has a connection to itself. On one core
`5cc5343` had reads of up to 11 s with TLS and 4 s without (two short runs, not judged). But neither version lost a lease in the second
control. Heavier starvation did reproduce it, in both versions: 32004's seed, roles, TLS and probes under `--faults late-writes`, on two
cores of an idle machine, with busy loops for 60 s. One run each.

| Busy loops | Members that lost their leases, in 0.2.0 and `5cc5343` | Worst median write, s | Median read and write 24 to 48 s after the loops |
| --- | --- | --- | --- |
| 18 | 0, 0 | 0.4, 0.5 | 33 and 247 ms; 24 and 267 ms |
| 36 | 3, 4 | 1.6, 1.9 | 35 and 271; 25 and 245 |
| 72 | 5, 5 | 6.3, 5.4 | 31 and 290; 26 and 272 |

The last row looks as 32004 did. Every promise held in all six, and no read that began after the loops had ended failed. So the collapse
lasts as long as the starvation and does not feed itself. How much TLS adds to it was not measured.

## After shared logs, moving leases and kept results

### What the check had to learn

| Change | Why this way |
| --- | --- |
| A line at a whole second may count once for each differently composed request that shows a whole-second clock | The first five runs with re-batched lines reported `Doubled`, all for three copies of a line at `.000`, which is what `docs/writing.md` now allows. Keeping such lines out of the workload would have hidden the rule's edges. So the workload stayed, and the oracle has the rule, written from the document. With it those histories hold. |
| `upgrade` kills every old node under load | The upgrade is no longer rolling, so its target of no errors went too. This replaces the four upgrade runs that failed for lack of CPU. In the first run, four `lines` probes had a write in flight at the kill, and their whole-second lines counted twice, as the changelog warns. Probes begun before the upgrade are now 1 ms off the second. |
| Records below the floor must be hidden | Nothing bounded an answer from above there, so a kept result could have shown them for ever. The first version used the floor that the asked node had just shown, and failed four histories, since the node that computes may have a map 3 s older. It now uses the floor of 10 s before. |
| Panels whose windows move, with steps of 2 to 10 s | The old panels moved once in 15 s. A run now reuses thousands of results, where it reused dozens. |
| A frozen clock | A preloaded `clock_gettime` subtracts what a file says, and the file grows while the node is stopped. It took 50 lines of C, and no hook in the product. |
| Limits: 3.5 s for a crash or pause, with no error at other nodes, and 7 s for a cut | They were 7, 10, 10 and 30 s. The pause before a false alarm is 0.7 to 2.4 s, and was 1.2 to 2.4, since the lease is shorter. |
| `elastic`, `minority`, `deletion`, `leases`, `--explosion`, and three probes | New promises. They are scenarios and flags, so that an old seed deals the faults that it always did. |

As a control, the last release ran `minority` with the `access-log` and `sources` probes (seed 41032). It gave 13 `ClockFollowed`,
430 `WrongAnswer` and 2 `WrongTotal`, so the new checks can fail. No such control was run for the frozen clock or the rule probe.

### What it found

| Seed | Finding | Outcome |
| --- | --- | --- |
| 41017 | Introduced series held their tenant's limit again, so 15,000 replacements were refused for good. The test that guarded the earlier fix had been replaced in a rewrite. Reading that replacement showed it, and this run confirmed it. | Fixed, and the old test restored. The seed then passed. |
| None | A simulated slow log had been halved, from 3 s a read, after a two-round replay failed it. | Restored. A short log is now read in one round. |
| 41029, 42014 | Under frozen clocks, nodes with a few megabytes of data reached 870 MiB, and one aborted when it could not start a thread. | The check's fault. The first guess, uncharged memory for reading files, was wrong. Rust waits on a futex until an absolute time, which the kernel saw as past, so idle blocking threads ended at once and were replaced: one node had 8,025. With the deadline shifted too, the same seeds pass, with about 120 threads and 202 MiB. |
| 41013 | Reads on all nodes waited up to 1.9 s, of 2 s allowed, while one node replayed six databases in a rolling restart. | Open. The first guess, a leaving coordinator, was wrong. |
| 41002 | A writer that woke from a long pause logged that a file of labels was lost. Its heir had compacted it. | No answer was affected. [Fixed](bugs/paused-owner-reports-false-loss.md). |

Some tests were dropped or loosened on the way, and have since been [put back](weakened-tests.md).

### The runs while the code changed

On `2fb6e22` and `b3faadf`, up to six at once on six cores. None is left out.

| Scenario | Seeds |
| --- | --- |
| `mixed` | **1**, **41000**, 1 again, 41019 with an explosion, 41021, 41023 with heavy readers, 41024, 41027 |
| `cutovers` | **41001**, **41017 failed**, 41017 after the fix, 41035 |
| `zombie`, `late-records` | **41002**, 41031; **41003**, 41033 |
| `churn`, `long-absence`, `cut-links`, `exodus` | 41004, 41026; 41015; 41011; 41014, 41034 |
| `upgrade` | **41005**, 41022 |
| `frozen`, `minority` | **41006**, 41029; **41010** |
| `elastic`, `deletion` | 41009, 41025; 41018, 41030 |
| `leases`, `recovery` | 41007; 41013 |

The other eight in bold failed for the check's own reasons above. Seven of those histories hold when judged again, and 41005 cannot be.

### The final runs

On 18 cores, up to twelve at once. Most had every probe.

| Scenario | `2811524` | `4d1984f` |
| --- | --- | --- |
| `recovery`, `leases`, at first with `--ballast 2000` | **42000 failed**, 42001 | 44003, 44006 |
| `upgrade` from `c2538e2` | 42002, and 42018 with TLS and split roles | 44007 |
| `mixed` | 1, 42003, 42022 with long replays, 42024 with TLS and split roles | 1, 44001 |
| `mixed` with `--explosion 30000`, and with `--crowd 100000 --heavy-readers 16` | 42019, 42021 | |
| `cutovers --crowd 30000`, `zombie`, `churn` | 42005, 42006, 42008 | 44002, 44009, 44005 |
| `late-records` | 42007 never started: another run held its store's port | 42007 |
| `long-absence`, `cut-links`, `exodus` | 42009, 42010, 42011 | 44013, 44017, 44014 |
| `elastic`, `minority`, `deletion` | 42013, 42015, 42017 | 44010, 44015, 44011 |
| `frozen` | **42014 failed** | 42014 and 41029, with the clock mended |

In 42000, one trace search took 3.35 s in the rolling restart, where 2 s are allowed. Its node had started 3 s before, with an empty
cache, and 42014's threads shared the cores then. Neither was shown to be the cause, nothing was changed for it, and 44003 does not
replace it. A further run of 42014 with the faulty clock, made to count threads, took the load average to 850 and was stopped unjudged.

| On separate machines | Result |
| --- | --- |
| 43001 on `b3faadf`, with a retention of 10 minutes | **Failed**, with 962 `WrongAnswer` and 1 `WrongTotal`. Those shown were late-tail lines of 11 to 18 minutes refused as too old, and the crowd's sums asked 613 s after their time, so the probes outlasted the retention. The rest were not examined. `observe` now refuses such a retention. |
| 43002 on `2811524`, with 25 minutes | Every promise held, and `fsck` was clean. The benchmark's audit beside it was exact, for 73M samples, 6M lines and 10M spans. |

### Totals of the last runs

| Code | Where | Runs | Failed | Minutes | Records acknowledged | Answers checked | Probes' answers | Tails | Most memory in a node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `4d1984f` | One machine | 17 | 0 | 54 | 1,022,686 | 363,628 | 63,409 | 341 | 487 MiB of 1 GiB |
| `2811524`, one fix earlier | One machine, with `--explosion` and `--heavy-readers` too | 20 | 2 | 73 | 1,188,145 | 468,848 | 122,246 | 418 | 880 MiB of 1 GiB |
| `2811524` | Separate machines | 1 | 0 | 5 | 67,394 | 42,020 | 20,685 | 51 | |

## Alerts, damage and what had been loosened

| Change | Why this way |
| --- | --- |
| Each condition of an alert has labels of its own, and lasts until its alert has been seen | A rule that catches up after an outage may fire and resolve late. With shared labels, that looks like the loss of the next alert. |
| Damage aims at files that a manifest names, and at the log of a node that is then killed. Two nodes in three flush every 24 s | The first version took the newest files and slots over 3 s old, which compactions and flushes had mostly made needless. |
| Only nodes meet the store's latency in those scenarios | `fsck` took 20 to 48 s a run. It now takes about 2. |
| `accept-loss` has a scenario of its own | Its ranges excuse much, and would blunt the check of restorations. They are cut to their database's epoch. |
| The rolling upgrade is back as it was, with no error allowed | It had gone with format 2, whose upgrade did not roll. |
| Refusals and expiry are held to the horizon and to the floor that the node has shown | They had ten minutes and 10 s of slack. Nothing checked that the floor rose at all. Queries have since got their 10 s back: `damage` with seed 901 summed three samples under a floor that the asked node had shown 0.2 s before, and its workers had not. The promise is "within seconds", so the tester who read the change judged the check wrong. |
| Probes and the crowd know when their records expire | So a retention of 10 minutes can be judged. |

| Control, on 0.3.0 | Reported |
| --- | --- |
| `alerts`, seed 1, 100 s | 8 `AlertDropped`, 1 `AlertLingered` |
| `damage --targets manifest-and-spare,slots --manners deleted,rolled-back`, seed 5, 4 minutes | 61 `Lost`, 466 `WrongTotal`, 1 `DamageUnseen`, and three other kinds |

| Found while the code changed | Seed | Outcome |
| --- | --- | --- |
| A restored slot's sample lost to a later, conflicting value | `damage` 3 | Fixed |
| A lost file of labels made queries blame a sound slot | `loss` 3 | Fixed |
| An HA pair's gauge lost its second replica's samples | 43001 | Fixed |
| An alert that fired in an outage was left to lapse | `alerts` 1 | [Open](bugs/unstored-alert-never-resolved.md), and excused. One run showed the like of an alert that fired 2 s before the outage, and whose evaluator was then paused. |
| New samples of HA pairs fail by name after a loss, as do new traces beside lost manifests | `damage` 2 and 4 | Open, and excused |
| A line that falls on a whole second doubles if gateways of both versions take it | `rolling-upgrade` 1 | Open, and excused |
| After an outage of 260 s, renames and kills, five ended alerts fired on for 4 to 5 minutes | `alerts` 2, 10 minutes | **Open**, and not excused. No firing alert was dropped. |
| A restored spare's horizon was 222 s ahead, where the check allowed 200 | `damage` 4 and 7 | Excused at first, but it was [a bug](bugs/late-cure-lifts-horizon-too-far.md). |

Run 43001 was repeated on one machine, as `mixed` for 630 s with a retention of 10 minutes and every probe but `rule`. On `7f98c05` every promise held, in 37,477
acknowledged records and 30,032 answers of probes. That fits the guess that 43001's probes had outlasted their retention. Its own history was not judged again.

## Narrower allowances

A second reading found four places where the check excused more than the manual does. Each has a doctored history.

| Allowance | Now |
| --- | --- |
| Any damaged slot or file excused every acknowledged conflict | The sample's epoch must have had a takeover in that round. The object must be a slot that was written as the first value was, or a later file of the database that was taken over. From outside, a sample's range and a file's signal are unknown, so these still count alike. |
| Any round on the map excused a horizon that led by a minute and the round's length | A minute, and only after a spare was copied over it |
| Such a round made the check forget all epochs and tokens | Only the generation and the floor may go back |
| Overlapping faults stopped an alert's clock twice | Once |

These runs of `damage` are of `4605b18`, unless another commit is named. Every promise held in all but one.

| Seed | Targets | Store | Check | Rounds |
| --- | --- | --- | --- | --- |
| 7101 | All | Built in | Before | 4 |
| 7102 | Rules, without `--probes rule`, so there was nothing to damage | Built in | Before | 0 |
| 6 | As in CI | Built in | Narrowed | 1 |
| 7105 | The map and its spare | Built in | Narrowed | 6 |
| 7106 | The map, its spare, manifests, a slot and a log | MinIO | Narrowed | 5 |
| 7107 | Slots, a log and a file | Built in | Narrowed | 4 |
| 7108 | Rules. **Failed**, since [`fsck` did not read them](bugs/fsck-misses-damaged-rules.md). It passes on `e6d9d15` | Built in | Narrowed | 6 |
| 7109 | Those of `loss` | MinIO | Narrowed | 3 |
| 7110 | All, on `e6d9d15` | Built in | Narrowed | 5 |

Seed 7103 was stopped to free its cores. Seed 7104, on MinIO, stalled for minutes while a run of the incident had its cores and most of the machine's ports, and was stopped too.

## A silent tail

`alerts` with seed 4 reported 25 times that a tail fell silent. It was the check's fault: writes failed for 260 s while reads worked, no line was acknowledged, and so no tail had
anything to send. Silence now counts if the tail's lines were acknowledged in ten different seconds of it. `a_tail_may_be_silent_only_while_no_lines_are_stored` has both cases.
That let a tail pass that sent nothing while a few lines came. So silence also counts if it never sent a line that was acknowledged over 70 s before its end.

## Damage, cures and old buckets once more

All are of release builds but the last. A seed fixes the faults but not their timing, so a later run of it may damage other objects.

| Scenario | Seed | Commit | Rounds | Result |
| --- | --- | --- | --- | --- |
| `damage`, with rules and traces | 8101 | `1f9c913` | 8 | **Failed:** [a hole in recorded series](bugs/damage-leaves-hole-in-recorded-series.md) |
| The same | 8101 | `5e22431` | 7 | Every promise held |
| `damage` of the map, manifests, slots, logs and files, on MinIO | 8103 | `1f9c913` | 4 | Every promise held |
| `loss` on MinIO | 8104 | `1f9c913` | 3 | Every promise held |
| `upgrade` from c2538e2 | 8106 | `1f9c913` | | Every promise held |
| `upgrade` from d01889f | 8105 | `1f9c913` | | **Failed,** as below |
| `rolling-upgrade` from d01889f | 8107 | `1f9c913` | | Every promise held |
| `damage`, with rules and traces | 8102 | `5e22431` | | **Failed:** [`fsck` gave half a name](bugs/fsck-names-file-without-folder.md) |
| The same | 8102 | `5e22431` and later fixes, with that one | 7 | Every promise held |

`upgrade` took the old release to be of format 1, whose lines never count again. d01889f itself counted whole-second lines again that were resent in other batches, from 25 s before the upgrade.
The same history was judged again with the rule that `rolling-upgrade` has for that release, and every promise held. Both old binaries give the version 0.2.0, so the check cannot tell them apart by that.
It [now goes by the map's format](bugs/upgrade-check-assumes-format-1.md).

## Every scenario on one commit

On `27691c6`, up to seven at once on 18 cores, beside builds. Every promise held in each, at its first run. Those in bold had all probes.

| Seed | Scenario | Minutes of faults |
| --- | --- | --- |
| **81001**, **81002** | `mixed` at `--rate 10`, and with six nodes, split roles and TLS | 6, 5 |
| **81003** | `cutovers --crowd 30000` | 5 |
| 81004, **81005**, **81006**, 81007 | `churn`, `zombie`, `late-records`, `long-absence` | 4 each |
| 81008, **81009** | `cut-links`, `exodus` | 3 each |
| 81010, 81011 | `upgrade` from `c2538e2`, and `rolling-upgrade` from `d01889f` | 3, 4 |
| **81012**, **81013**, 81014 | `elastic`, `frozen`, `minority` | 4, 3, 3 |
| 81015, 81016 | `deletion`, `damage` | 4 each |
| 81017, 81018 | `recovery`, `leases` | Their own |

On `60783bd`, `treering bench` ran an incident at a hundredth of Larkspur for six minutes. Three nodes joined three, two cutovers followed, and a node was killed.
The audit found exactly 25,203,400 samples, 2,092,945 lines and 3,420,273 spans, and `fsck` was clean. The machine was overloaded, so its timings do not count.

An outside checker of the core reported about 200 stale answers a run at the edge of the retention. It took the map's floor for the only edge, while nodes also hide what is past the retention when the floor lags.
With that allowed it reported none, and still caught records that were hidden 3 s early.

## Every scenario again

The same 18 runs on `10ca321`, with seeds 91001 to 91018, seven at once on nine cores of a busy machine. Sixteen held.

| Seed | Failure | Cause |
| --- | --- | --- |
| 91001, `mixed` at `--rate 10` | 771 probes were never accepted. For 5 minutes next to nothing was stored, and openings took up to 43 s. No answer was wrong. | It shared four cores with two other runs: [the collapse](bugs/collapse-short-of-cores.md) |
| 91011, `rolling-upgrade` | One line counted twice | [Two new gateways and an old node](bugs/rolling-upgrade-doubles-lines.md), which is wider than we had thought |

Seed 91001 was run again only to find its cause. It held on seven cores and on two (`c937381`), and on two with `7e53e9c`. On one core both `1819f0c` and `7e53e9c` collapsed in the same way, with
1,950 and 2,067 probes never accepted when the runs were stopped. So the fixes between those commits did not cause it.

On `1819f0c`, seeds 92001 to 92007 ran on two or three cores each, and all held: `mixed` twice, once with split roles and TLS, `cutovers` and `zombie`, all with every probe, and `damage`, `loss` and `upgrade` from `d01889f`.

## What the check does, at `025adb94`

| Promise | Assumes | Caught as |
| --- | --- | --- |
| An acknowledged record survives any crash until its retention or deletion, and a fenced-out writer never overwrites it. | The store is durable, and honours `If-None-Match` and `If-Match`. No clock is involved. | `Lost`, `Damaged` |
| From its acknowledgment on, every node's queries return it. | No clock is involved. | `Stale` |
| It is returned and counted once, however late or differently batched its retries are. | Retries keep the record's identity. A line dated to the whole second may count again if its retry is batched differently, unless it has a position. | `Doubled`, `WrongTotal` |
| A record that was not acknowledged is stored at most once, and stays once it has been read. | | `Flickered`, `Doubled` |
| A query is complete, or it fails. It returns nothing that was refused, or that another tenant sent. | | `Lost`, `Stale`, `WrongTotal`, `PartialLookUp`, `Phantom` |
| A cached result never changes an answer, under late records, compaction, takeover, retention and cutovers. | | `Stale`, `WrongTotal` |
| Distinct inputs stay distinct: the identical lines of an access log, and OTLP's sources and deltas. | | `WrongAnswer` |
| A recording rule leaves out no time, and each sample comes to be what the rule gives at its time, whichever nodes evaluate it. | Records are late, and the cluster is away, for under an hour. | `WrongAnswer` |
| An alert fires while its condition holds, without being resolved or lapsing, and resolves once it has ended, through renames too. | Senders resend within 60 s of an outage, and a querier runs. | `AlertMissed`, `AlertDropped`, `AlertLingered` |
| A look-up of series or labels names a series or stream only for times when it has a record. | | `PhantomLookUp` |
| A live tail sends each line once, and skips none. | A line over 5 minutes late may be named as dropped if its second has other lines. | `Lost`, `Stale`, `Doubled`, `Stuck`, `WrongAnswer` |
| Stale markers, HA pairs, OTLP's deltas, metadata, limits on lines and a trace's structure read the same whatever the order of writes, and across epochs. | | `WrongAnswer` |
| Of two values for one sample, the first stays. The second is refused once the first is durable. | | `Overwritten`, `Lost` |
| A record is routed by its own time. Generations, tokens and the horizon only rise, as does the floor unless the retention is raised. An epoch never changes, but for the oldest taking on expired ones' times. | Nobody else writes to the prefix, or puts back an older copy under running nodes. | `MapWentBack`, `EpochChanged`, `Damaged` |
| A node's wrong clock deletes nothing, and refuses nothing. | The store's clock is right. A query with no time or range of its own uses its node's clock. | `ClockFollowed`, `UndueRefusal` |
| Once a cluster runs, no node's flags shorten its retention or change its max-future, whatever happens to the others. | | `ClockFollowed`, `Lost` |
| Records past retention are hidden within seconds, and a shorter retention deletes no others. | | `Expired`, `WrongTotal`, `Lost` |
| A record past retention or max-future is refused explicitly, and the rest of its request is stored. | | `MissingRefusal`, `UndueRefusal`, `Lost` |
| A tenant that stays within its series limit is refused nothing for it, across cutovers and takeovers, and while another tenant's series or streams explode. | | `UndueRefusal` |
| Every passing failure is a 503, or UNAVAILABLE in gRPC. | The bucket is not damaged. | `WrongStatus` |
| With a damaged bucket a query is exact or names the object, as `fsck` does, and new records are stored and read. Restoring the object restores every answer, and no sample that it would hide is acknowledged meanwhile. A log that had lost its end also takes a command. `accept-loss` gives up only what it prints. | Nodes serve nothing while the map is damaged. | `WrongStatus`, `Stuck`, `Damaged`, `DamageUnseen`, `Lost` |
| Retries between nodes, and memory, are bounded. | | `UnboundedRetries`, `UnboundedMemory` |
| A bucket that an earlier release wrote opens whole, unflushed logs included, even after a SIGKILL. | Writes pause for up to 15 s. | Any |
| When any one node is killed, paused or cut off, no write through another waits over 1.5 s, no query waits over 2 s, and none fails. | There are three nodes, the standby has caught up, cores are to spare, and the store answers within 200 ms. | `SlowRecovery` |
| No node exits by itself, and once a fault ends the cluster recovers unaided. | A starting node can connect to the store within 15 s, and gets an answer within 10 minutes. | `NodeExited`, `Stuck` |

| `--scenario` | What happens |
| --- | --- |
| `mixed` | The faults below, up to two at once. `--faults` and `--moments` narrow them. |
| `churn` | The same faults, while 11 hours are replayed into one epoch at 180 times their speed. Series end and come back, and get repeats, conflicts and late samples in between. |
| `zombie` | A writer is paused or cut off in mid-flush for 40 or 60 s, while its standby takes over, flushes and deletes. Clients go on sending it writes and queries, and wait for the answers. |
| `late-records` | Clocks are at −90, 0 and +90 s. Records hours late are retried and re-batched across cutovers, while one node's map is stale. |
| `long-absence` | All nodes, or the store, are gone for 80 s, so that cluster time must jump while clocks disagree. |
| `cutovers` | One cutover follows another, every second one to a single range, and two in three meet a fault. With `--crowd 30000` or more, a tenant then exactly fills its series limit. |
| `cut-links` | The link between two nodes is cut for 20 s, or nobody can call one node for 45 s. Requests that start over 7 s into it must not be refused. |
| `exodus` | From two nodes to all of them get SIGTERM at once. Two times in three, a fault meets the handoffs. |
| `upgrade` | Under load and after a scaling, every node of `--old-binary` gets SIGKILL, and `--binary` opens the bucket. Then as `mixed`. If the old one is of format 1, no line that it took may count again. If it is of format 2, lines may count no more often than under one version. |
| `rolling-upgrade` | Nodes go from `--old-binary` to `--binary` one at a time. One old node is paused as the first new one starts, and the others go on getting requests. Writes may pause for 15 s, and lines count as in `upgrade`. Then as `mixed`. |
| `elastic` | With four ranges a node, some nodes leave and return, and a fault meets the leases as they move. In between, one node's PUTs fail or take 5 to 8 s. |
| `frozen` | One node, or all but one, are paused for 4 to 12 s together with their clocks, by a preloaded library that needs a C compiler and x86-64. They wake with requests in hand. |
| `promotions` | An owner is paused until its standby seals its log, and then either of them meets a fault. Half of the time the map cannot be written meanwhile. |
| `minority` | One node has `--retention 30m --max-future 2d`, and all the others are paused, killed, cut off or stopped. |
| `deletion` | As `mixed`, while `treering settings` shortens the retention three times. |
| `damage`, `loss` | Objects are damaged around a failure of nodes, and then restored or given up. |
| `alerts` | Alerts meet kills, pauses, rolling restarts, and outages of the store or its writes for about 20 s. From `--duration 10m`, one outage takes 260 s. |
| `recovery`, `leases` | The recovery targets, with default timers |

| Faults of | |
| --- | --- |
| Processes | SIGKILL of one or all, SIGSTOP, SIGTERM, rolling restarts. Each start draws an old or empty directory, and a clock that is right or 90 s off. |
| The network | Full, partial and one-way partitions between nodes, and between a node and the store. Bytes are held and delivered late, or connections are reset. |
| The store | Throttling, slowness, 500, 409, dropped connections, lost replies, late writes and outages, for one node or all |

Two faults in five are aimed at the coordinator. Each strikes at any time, or in a cutover, handoff, takeover, promotion, flush, wake-up
or deletion, which the checker sees in the nodes' requests to the store. Others follow a pause of about one
lease. Three epochs pass retention in the first 150 s.

| Flag | Effect |
| --- | --- |
| `--split-roles` | Separates writers from gateways. |
| `--flush-interval` | 3 s by default. A longer one leaves more to replay. |
| `--rate` | Recorded batches a second. At 30, a gateway often joins several requests' records in one part. |
| `--ballast` | Adds unrecorded load: another tenant's, and up to 20,000 series within one recorded metric. |
| `--crowd` | The series of a third tenant, scraped every 2 s and checked by sums and counts. Half are replaced at each cutover. |
| `--explosion` | New series and log streams a second, of a fourth tenant that alone may be refused |
| `--heavy-readers` | Clients that loop a join of the whole crowd over 60 steps. It may fail, but must not be wrong. |
| `--retention` | 12 hours by default, and at least 10 minutes. An answer is owed until its records expire. |
| `--alertmanager` | The program's path. It adds alerts to any scenario. |
| `--minio` | The program's path. It is then the store of `damage` or `loss`. |
| `--restarts` | `recovery` times so many rolling restarts, and nothing else. |
| `--secure` | Nodes speak TLS, to each other too, and ask for credentials. |
| `--probes` | Adds short exchanges of the kinds below, one of each every 2 s. |

A probe has series of its own, at times that straddle a cutover or end near the present. It sends its writes in any order, retries
each until it is acknowledged, and repeats some. So each of its queries has one right answer. They are asked after every write,
at random later, and in both audits. A late tail is followed once, and a rule is asked about only in the audits.

| Probe | Sends | Asks |
| --- | --- | --- |
| `staleness` | Numbers, NaNs and stale markers, with gaps | The samples, steps that look back, and their count |
| `failover` | An HA pair whose first replica has gaps and stale markers, and whose second scrapes later | The same |
| `otlp` | Gauges, deltas, counters and histograms, some with no recorded value | The same, and their metadata |
| `lines` | Lines of five streams, with structured metadata | The first and last three, a filter on metadata, and `index/stats` |
| `trace` | A chain of eight spans | The trace by id, and searches with `>`, `>>` and `count()` over half its time |
| `late-tail` | Lines 7 to 18 minutes late, while a tail opens and after | That the tail sends each once |
| `access-log` | Identical lines with whole seconds, in batches that end within a second | Their count |
| `sources` | OTLP deltas from two pods, all in one millisecond | Each pod's sum |
| `rule` | A rule that records its own time every 5 s | That every time has its sample |

Senders use remote write 1.0 and 2.0, Loki push in JSON and protobuf, and OTLP in JSON, protobuf and gRPC, and a retry may
change protocol. They send samples, lines, spans and exemplars. One metric in six is a native histogram, six series are HA
pairs, and a quarter of the series live for 20 s. Senders time out, give up, re-batch, resend old records and each series'
newest, send conflicts, and have clocks 90 s off.

Each acknowledgment is followed by a query on a random node: a listing, a count, a sum, a search for one record, or a
look-up of series or labels. Some writes have one query asked before them and three times after, which a stale cached result
would fail. Other readers tail logs, ask about each side of cutovers, and refresh panels in all three languages, whose windows move with
the present, with the floor or over a cutover. At the end
every record is listed, all nodes are killed and started empty, every record is listed again, and `treering fsck` reads the
bucket. Memory is the kernel's peak for each process.

It does not send wrong credentials, remote write's metadata or requests past a size limit, or raise the retention.
The simulation and the end-to-end tests do. It does not check `dropped_entries`, or the memory and cache limits one by one.

A record must be taken if it is 5 s inside retention and max-future. It must be refused if it is 20 s past max-future, or below the floor that its node
has shown, and 10 s later that node must not return it. In between, the cluster is held to the answer that it gave. The floor may be 20 s behind, and more only around a fault.

### Alerts

Six rules, in PromQL and LogQL and with or without `for`, are loaded every 8 to 45 s into groups with other names and intervals. Each has one condition
that holds throughout, and others that come and go. A real Alertmanager is asked five times a second what fires. An alert must stay for as long as
its condition holds. It must fire, and later go, within 100 s of time without a fault.

### Damage

Each round deletes, cuts short or rolls back one of the `--targets`: files that a manifest lists, slots, the note of a log's end, a whole log, a manifest or its backup or
both, a database's folder, the map or its backup or both, seals, and rule groups. Before or after that, their owner or all nodes are killed, paused or
restarted. Then, under the usual load:

1. A new record of every stream must be stored and read, and so must new traces.
2. Queries of all records must succeed or name a damaged object. `fsck` must name what they name, and nothing sound.
3. `damage` puts the objects back, and `accept-loss` must then refuse them. A log that had lost its end is then declared whole. `loss` runs `accept-loss`, which excuses the signals and times that it prints, until a record is sent again.
4. Within 160 s every query must succeed, and `fsck` be clean.

It leaves out the README's known issues with a margin: it deletes none of a log's last 8 slots unless they are 11 s old, and damages no database within 7 s of its takeover. Nor
does it roll back the map and its backup while all nodes die. New traces beside a lost slot or manifest may fail by name.
A restored map may take back the generation and the floor, but no epoch, token or horizon. Only a backup may put the horizon a minute further ahead.

Fourteen runs of 0.5.0's development builds, from `19578bd` to `5312064`, had 157 faults and scalings on one busy machine. They acknowledged 1,554,392 records, and lost and doubled none. No answer was stale, and `fsck` was clean.
Three of them were by other checkers than this one, and three runs raised alarms that were the checkers' own. `alerts` also passed with three seeds, for 10 minutes each.

Give it the cluster's `--retention`. On a commit before 0.3.0, every promise held in a five-minute run with five to seven nodes, a retention of 25 minutes, and the
benchmark's incident beside it at 4% of its size. Its faults were clocks 90 s off, a join, two power losses, a split, a pause, a cut
from the store, a one-way cut, and a machine destroyed and replaced.

### Recovery times

From one run each of `--scenario recovery` on `276a3de` and `leases` near `a73791a`. The last two rows are from `cut-links` on `27691c6`, which had no standbys. Four nodes with `--cores 2 --memory 1GiB`
had 20 to 200 ms of store latency. They shared 2 to 5 cores of an AMD EPYC machine with other
runs. The table has the worst figure. For recovery under heavy load, see the incident.

| Fault | Target | Measured | Method |
| --- | --- | --- | --- |
| A writer is killed, paused, or cut off from the others | 1.5 s, no error | 0.7 s, worst of 4 | From the fault until each signal has had a new request acknowledged, and the longest write at any other node. Every request has a record for each of 72 streams. Queries waited up to 0.9 s. |
| It was also the coordinator | The same | 0.7 s, worst of 3 | The same. The longest query took 1.1 s. |
| Half the nodes leave together | No error, no wait over 2 s | 0 errors; writes 0.5 s, queries 0.7 s | Clients stop choosing a node 200 ms before its SIGTERM, and return once it is ready. |
| They join again | 20 s, no error | 9.5 s, worst of 2 | From its start until the node owns a current range |
| One node's PUTs fail or take 5 to 8 s | 15 s | 4.9 s, worst of 2 | Until it owns no current range. Writes waited up to 4.0 s. |
| Rolling restart | No error, no wait over 2 s | 0 errors; writes 0.5 s, queries 0.9 s. Some cold trace searches [miss it](../docs/known-issues.md): one took 2.2 s in another run. | As when nodes leave |
| 10% of store requests fail for 60 s | No lease lost | 0 lost, 0 errors; writes 3.1 s, queries 0.7 s | 503, 500, dropped connections and lost replies in equal shares. No database's token may change. |
| The store is silent for 60 s | Recovery unaided, in bounded memory | Writes resume 3.5 s after it ends; 225 MiB a node at most | Senders keep retrying. Peak resident memory must stay under `--memory`. |
| The link between two nodes is cut | 7 s | No request was refused, in 3 cuts | From the cut until the start of the last request that was refused |
| No node can call one node | 7 s | 1.8 s, worst of 2 | The same |

## Format 3, `19578bd` to `5312064`

The read leases and the grant wait were gone, so these runs aimed at stale reads and acknowledgments around takeovers, wakes and handoffs. Up to three clusters shared three cores of a
busy machine, with dev builds, so no timing counts. No record was lost or doubled, no answer was stale, and `fsck` was clean.

| Commit | Seed | Run | Faults and scalings | Records acknowledged | Answers | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `19578bd` | 7101 | An outside script with a quick store, and a fault every few seconds | 29 | 794,920, with resends | 19,921 | Held |
| `19578bd` | 7201 | An outside checker: frozen clocks, also on all nodes while a new one takes over, in a handoff, and with a GET of the map in flight | 16 | 144,452 | 8,342 | One false alarm |
| `323d125` | 7302, 7303 | `frozen`, `damage` | 22 | 88,247 | 59,075 | Held |
| `e144cc1` | 7203 | The outside checker, with all its faults and a rolling upgrade from `df938de` | 21 | 155,029 | 8,637 | Two false alarms |
| `e144cc1` | 7305 | `rolling-upgrade` from `df938de`, with every probe | 10 | 49,182 | 12,369 | 106 wrong answers, all of the old release |
| `e144cc1` | 7306, 7307, 7309 | `exodus` and `elastic` with every probe, and `alerts` | 25 | 125,555 | 56,408 | Held |
| `e144cc1` | 7308, 7310 to 7312 | `zombie` with split roles, `loss`, `minority`, `deletion` | 27 | 145,601 | 91,845 | Held |
| `5312064` | 7313 | As 7305, with the probe mended | 7 | 51,406 | 22,779 | Held |

| Alarm | Cause |
| --- | --- |
| 7201: whole-second lines that were resent in other batches counted again | The stated rule. `df938de` gives the same count for the same requests. |
| 7203: 69 manifests changed and kept their version | The upgrade stores each open manifest again in the new format. All 69 fell within 0.3 s of that step. |
| 7203: four files reached below their range | Their bounds were rounded outwards to 2^20 keys, as a trace index's are. `fsck` places each record. |
| 7305: the `failover` probe | It held 0.4.0 to the new rule for HA pairs. The last such answer came 1.9 s before the upgrade. The probe now writes to an old release, and asks only the new one. |

The fault runs ask few kinds of query, so a script tried 24 read endpoints of all four APIs. It froze the only node with its clock, had a new node take over and acknowledge records, and killed that one,
so that nobody could tell the first. The first then woke with the requests in hand, and with its reads of the map delayed by 2 s. All 24 answers had the new records, for a current database and for an old one, and a second value
for a sample was not acknowledged.

Of 85 scripts for earlier bugs, 79 passed on `19578bd`. Four show cases that the manual states as rules: identical requests, re-batched whole seconds, a log's last slot, and a sample within a lost file's times.
One is the known issue of a request that 0.2.1 stored, and one is out of date. Those two end alike on `df938de`.
