# Results kept step by step

**Problem.** A result served only an identical task, and only while its snapshots were identical. A dashboard's window moves at
every refresh, a live database's unflushed records change at every tick, and a compaction changes the files. So the cache hit almost
only in benchmarks. A 30-day panel moved by one step cost 1,478 ms, where VictoriaMetrics took 19 with a cache that hides late data.

**Roofline.** A moved window needs its new steps, and any that a late record touched. All else is copying the old reply: a quantile's
12 buckets of 1,000 steps are 290 KB a shard, or well under a millisecond.

## How to know that a step is still true

| Option | Verdict |
| --- | --- |
| Treat data older than some minutes as final | Hides late records. Ruled out by the promises. |
| Fingerprint the files and unflushed records that a slice read (what there was) | A flush or a compaction voids everything, and taking the fingerprint costs reading the unflushed records. |
| Count the records of each slice of time | Repeats of lines and spans are dropped late, so counts change without a write. It also needs a table in each file. |
| **Mark record time with the revision of each write** | Chosen. It knows nothing of signals, files or languages. |

Each database keeps, for each signal, a step function from record time to the last revision that wrote there (`core/changes.rs`). A
kept reply has the revision of each database that it covered. To use it, the worker gets the functions afresh, as it would a snapshot,
and forgets each step whose window meets a later revision or a move of the floor. The function is in the manifest, and replay marks
with the new owner's token, so a takeover voids only the time of the unflushed records.

A live stream adds a stair at every tick, so the function is held to 64 stretches by joining neighbours, which is always safe. Which to
join matters. The first idea was by distance from the newest time, but one sender whose clock is ten minutes fast then makes the
present look old and coarse. The rule used is the least length voided, divided by the age in writes of the revision that it takes on.
After a simulated day of writes, a result of a minute ago loses under 20 s more than it must.

The price of being generic: marks are for a whole database, not a series. One late sender voids that time for every query of its
database, and a record that holds both late and live samples voids all the time between.

## Where to keep them

| Option | For | Against |
| --- | --- | --- |
| The final result, on the node that the client reached | One implementation | Behind a load balancer each of 48 nodes computes each panel whole once, in the first seconds of an incident |
| The final result, on a home node chosen by the query's hash | Survives moves of leases | Two more rounds of calls for every query: to the home, and to each owner for its changes. Rules would pay that and never hit |
| **Each task's reply, on its worker** | The changes are local. Panels that differ above the aggregation, such as p50 and p90, can share a task | A splice for each language, and a worker whose ranges change starts cold |

These were weighed on paper, and only the last was built.

Replies are spliced at single steps, not kept as fixed slices. With slices, a cold query would find its series once for each slice,
and the slice at the edge would be computed whole at every refresh. A 5-minute and a 1-hour window of one query share an entry.

## Identical queries in flight

Joining a run that is under way is wrong: it may have begun before a write that the newcomer has seen acknowledged. So a newcomer
waits for that run, and then all who waited share the next, which computes only the edge. A question thus has one run at a time
however many people ask it, and each waits for at most two. The run is a shared future that any waiter drives, because a heavy
query may not be polled for seconds and must not hold a lock meanwhile.

## What the property tests found

Each language has a test that moves generated queries over arriving and late data, and compares with uncached evaluation.

- **LogQL gave wrong sums at first.** Its partial results are panes, named by the run of steps that hold them, and the final pass assumed
  that both ends rise together. One shard's spliced panes lie inside another's whole ones. They are now taken in chains that do rise.
- **HA pairs read outside their window.** A sample is judged by five minutes on either side. Widening every query by that would
  recompute 20 steps for each new one. So a reader that met replicas says so, and only that entry is widened.
- A native histogram's reset hint differs with where a query starts, cached or not. No reply shows it.
- PromQL's warnings belong to no step. A reply that has any is used only whole, and its entry remembers that, so that a splice is not
  tried and thrown away each time.

Not cut by step: subqueries, `@`, scalars that vary, TraceQL that needs whole traces, and LogQL functions that need every value. These
are kept whole. LogQL with a template is not kept, since a template can read the clock.

## Against the release

`experiments/moved-window/fill.sh`, on one 8-core machine: 31 days in 11 epochs, 1.16 billion samples. CPU in ms for a 30-day window
that has moved, one run of each build.

| Query | c2538e2 | b3faadf: not kept, kept | 2811524: not kept, kept |
| --- | --- | --- | --- |
| Error ratio panel | 707 | 599, 10.5 | 600, 16.5 |
| Quantile panel | 1,671 | 1,135, 13.0 | 1,115, 14.5 |
| A rule over `[30d]` | 699 | 36 | 36, 35.5 |

So keeping steps gains 36 to 87 times by itself on a panel, and nothing on a rule, whose gain comes from the read path alone.

## Its limits

| Limit | |
| --- | --- |
| Steps must coincide | A query with another step, or a start that is not a whole number of steps away, has results of its own. |
| Writes are noted for a whole database | One late sender voids that time for every query there. For an instant selector of HA pairs, a minute on either side goes too. |
| Results live on the worker | When a range moves, or a new epoch cuts the keys anew, its steps are computed again. |
| Some replies are cached only whole | Those with subqueries, `@`, scalars that vary or warnings; LogQL's quantiles; TraceQL that needs whole traces. LogQL with a template is not cached. |

A 30-day panel of a small service that has moved takes 15 ms of CPU, against 600 to 1,100 ms without the cache (`experiments/moved-window`).
