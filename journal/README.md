# The journal

Each entry records one design decision: the problem, the options with their measurements, and the wrong guesses. An entry describes the code as it was when it was written, and
[the manual](../docs/README.md) describes it as it is now. Many entries also list small cases that the manual leaves out.

[bugs/](bugs) has one report for each bug, with its cause and fix. [experiments/](../experiments) has the code of rival designs.

## Foundations

- [slatedb-vs-log](slatedb-vs-log.md): A database is a plain log of conditional PUTs, and not a SlateDB.
- [parquet-vs-columns](parquet-vs-columns.md): Lines and spans have a format of their own, since Parquet costs too many bytes.
- [key-layouts](key-layouts.md): A key is two bits of salt and then the name, so a named query visits four databases an epoch. **Partly replaced by [job-in-the-key](job-in-the-key.md).**
- [job-in-the-key](job-in-the-key.md): A series' key has its target and job, so a large metric is spread from the start.
- [crate-boundaries](crate-boundaries.md): The cluster moves opaque parts, and a query's shard spans epochs.
- [planner](planner.md): The coordinator's decisions are a pure function.
- [map-encoding](map-encoding.md): The map has named fields, and is polled with a conditional GET.
- [archive](archive.md): Old epochs leave the stored map for immutable volumes.
- [upgrades-checked](upgrades-checked.md): Kills, a restore and a rolling upgrade, from the released binaries.
- [upgrade-at-one-point](upgrade-at-one-point.md): The upgrade to format 3 happens at one moment, and the map gains a cluster version.
- [settings](settings.md): Settings followed a vote of the nodes' flags. **Replaced by [settings-by-command](settings-by-command.md).**
- [settings-by-command](settings-by-command.md): Flags found a cluster, and only commands change it.
- [one-upgrade-path](one-upgrade-path.md): Every earlier release upgrades at one point, and no two releases serve together.
- [version-6](version-6.md): Cluster version 6 is entered in the same way, and what shuts out 0.6.0.

## The log and acknowledgments

- [replay-points](replay-points.md): The three signals share a log, and flush separately.
- [shared-log](shared-log.md): Each writer has one log, in place of one for each database.
- [log-interval](log-interval.md): The tick is as long as the latency target allows, and all writers tick together. **Partly replaced by [store-tail](store-tail.md).**
- [store-tail](store-tail.md): A fixed tick and hedged PUTs replace three controllers. **Partly replaced by [one-departure](one-departure.md).**
- [fewer-logs](fewer-logs.md): Writers never share a log. That only half of them own databases was **reversed for up to 48 writers.**
- [all-to-all](all-to-all.md): A gateway times its messages to each writer's tick, over one connection. **Partly replaced by [departures](departures.md).**
- [departures](departures.md): A gateway makes one part for each database and departure, across requests and tenants.
- [acknowledgment-stages](acknowledgment-stages.md): A write's time is divided along the path of its slowest part.
- [acknowledgment-gate](acknowledgment-gate.md): Other work makes way for each burst of writes. **Partly replaced by [write-priority](write-priority.md).**
- [zone-traffic](zone-traffic.md): Writes can cross zones through the bucket, which is off by default. **Partly replaced by [records-in-their-zone](records-in-their-zone.md).**
- [records-in-their-zone](records-in-their-zone.md): A label keeps samples and lines in their agent's zone.
- [one-departure](one-departure.md): A large cluster ticks twice as often with one message a tick, and a missed tick gets one more slot.
- [slow-store](slow-store.md): Deadlines and credit follow the time of small PUTs.
- [stolen-time](stolen-time.md): The first try at slack, most of which is now in the product.
- [missed-ticks](missed-ticks.md): A slot for each missed tick halves late writes under steal, for a third of the PUTs of a shorter tick.

## Failover

- [handoff](handoff.md): A planned handoff grants the lease first, and stops the old owner last. **Partly replaced by [following-a-log](following-a-log.md).**
- [takeover-speed](takeover-speed.md): A new owner gets a head start on opening a database. **Partly replaced by [followers](followers.md).**
- [failover](failover.md): A short lease brought failover to 3 s. It remains the fallback. **Partly replaced by [followers](followers.md).**
- [followers](followers.md): A standby follows each owner's log, and promotes itself by the usual takeover.
- [bucket-alone](bucket-alone.md): A freeze is cut at the log, and only a claim records a loss. The guard runs the real tables.
- [last-writer-to-stop](last-writer-to-stop.md): The last writer to stop flushes every database.
- [recovery-at-the-peak](recovery-at-the-peak.md): How far 0.6.0 missed the promise of recovery.
- [spill-and-gateway-logs](spill-and-gateway-logs.md): Standbys beat their two rivals, which acknowledge records that nobody has checked.
- [following-a-log](following-a-log.md): A follower is a replay that does not end.
- [self-promotion](self-promotion.md): Witnesses confirm an owner's silence, and each read gets the standby's word.
- [two-round-trips](two-round-trips.md): A promotion trusts its seal without listing the log again.
- [cheap-standbys](cheap-standbys.md): Standbys keep lines and spans compressed. **Partly replaced by [warm-standbys](warm-standbys.md).**
- [warm-standbys](warm-standbys.md): A standby with spare cores indexes lines and spans in advance, so queries ride a failover.

## Placement and scaling

- [spare-ranges](spare-ranges.md): Extra ranges for each writer lost to a plain cutover, on PUTs. **Replaced by [dealing-ranges](dealing-ranges.md).**
- [dealing-ranges](dealing-ranges.md): Epochs have extra ranges, which are dealt to new writers by load.
- [introductions](introductions.md): Gateways introduced series to a new epoch. **Replaced by [seeds](seeds.md).**
- [seeds](seeds.md): Owners send their series' labels to the next epoch before a cutover.
- [placement](placement.md): Owners, standbys and replicas are chosen by cost and zone. **Partly replaced by [one-allocator](one-allocator.md).**
- [slow-nodes](slow-nodes.md): One comparison with peers finds every kind of slow node. **Partly replaced by [load-is-not-slowness](load-is-not-slowness.md).**
- [load-is-not-slowness](load-is-not-slowness.md): A late writer is cordoned only on evidence against its machine. **Partly replaced by [one-allocator](one-allocator.md).**
- [one-allocator](one-allocator.md): One function deals databases by cost over capacity, and only checks of the machine cordon a node.
- [settled-placement](settled-placement.md): A move needs a lasting gain, and a full writer first loses its clients.
- [paired-by-load](paired-by-load.md): Busy logs get idle standbys, and a split range's pieces stay with their ancestor. **Partly replaced by [ring-of-standbys](ring-of-standbys.md).**
- [ring-of-standbys](ring-of-standbys.md): Why standbys form a ring, and not pairs or a full spread.
- [swaps](swaps.md): A slow owner and its warm standby change roles, and when that makes things worse.
- [spells-move-nothing](spells-move-nothing.md): Why steal left the allocator, and what a slow machine meets.
- [rehearsed-handoffs](rehearsed-handoffs.md): A taker that first computes its owner's tasks showed no gain. It is an experiment.
- [whole-file-copies](whole-file-copies.md): A node copies the recent files of the databases that it serves.
- [kept-boundaries](kept-boundaries.md): A cutover splits hot ranges, and leaves the rest alone.
- [keepers](keepers.md): An ended database sleeps first, and a keeper compacts it afterwards.
- [joining-and-leaving](joining-and-leaving.md): An incident's needless and ill-timed moves are avoided.
- [tight-links](tight-links.md): On tight links, signals flush apart and a backlog waits undecoded. **Partly replaced by [credit](credit.md).**
- [480-writers](480-writers.md): What had to change before 480 processes would settle.

## Overload and memory

- [overload](overload.md): Excess writes wait at the gateway, and a node watches its resident memory. **Partly replaced by [credit](credit.md).**
- [cpu-priority](cpu-priority.md): A governor rested query threads, in place of niceness. **Replaced by [one-order](one-order.md).**
- [one-order](one-order.md): One order of priority shares out cores, memory and the link.
- [unused-cores](unused-cores.md): Cores that are measured to be idle go to the work that waits.
- [write-priority](write-priority.md): Other work runs at a lower priority in the kernel, unless other programs would gain.
- [compaction-in-calm-minutes](compaction-in-calm-minutes.md): A compaction waits for spare cores before it begins. **Replaced by [strict-order](strict-order.md).**
- [strict-order](strict-order.md): No flush or compaction while a cheap query waits.
- [idle-cores](idle-cores.md): Why a saturated node left cores idle.
- [one-index-of-waiters](one-index-of-waiters.md): Why a backlog slowed its node, which queries a full node makes late, and why the protocol of asking stays.
- [spare-blocks](spare-blocks.md): A thread's cache of small blocks saved 3% of the CPU, and lost on memory.
- [credit](credit.md): Credit, turns and digests keep a record's cost from rising under stress.
- [cold-start](cold-start.md): A writer with a backlog uses all its cores, and late flushes go before queries.
- [resident-memory](resident-memory.md): Why a node held more memory than it counted, and what bounds that.
- [pages-of-a-steady-load](pages-of-a-steady-load.md): A steady load keeps its free pages.
- [blocks-of-replaced-files](blocks-of-replaced-files.md): A replaced file leaves the cache.
- [early-flushes](early-flushes.md): A writer that is short of memory flushes only its largest tables.
- [query-memory](query-memory.md): A query holds groups and hashes, and makes several passes if it must.
- [room-for-standbys](room-for-standbys.md): A writer with peers takes half as many series, so that a loss needs no new memory.

## Running queries

- [shard-placement](shard-placement.md): Neighbouring shards share a worker, and there is no catalogue of databases.
- [offering-tasks](offering-tasks.md): A busy node declines a task, and a follower takes it. **Replaced by [admission](admission.md).**
- [both-holders](both-holders.md): When a task goes to a follower, one position for a whole task, and the rules that lost.
- [shared-confirmations](shared-confirmations.md): One node in 64 confirms the map for the others.
- [query-caches](query-caches.md): Caches are keyed so that none can hide a late record. **Partly replaced by [results-by-steps](results-by-steps.md).**
- [results-by-steps](results-by-steps.md): Results are cached by step, and invalidated by the times that writes touch. **Partly replaced by [stamps](stamps.md).**
- [results-by-time](results-by-time.md): LogQL counts are kept by the second, and searches keep their matches. **Partly replaced by [stamps](stamps.md).**
- [stamps](stamps.md): Every kept piece carries one survey's stamp, and its reader checks that against its own survey.
- [queries-across-a-cutover](queries-across-a-cutover.md): Cold reads are made cheap, in place of keeping caches warm. **Partly replaced by [kept-boundaries](kept-boundaries.md).**
- [dashboards-in-the-incident](dashboards-in-the-incident.md): Why dashboards were slow beside idle cores, and what each fix gained.
- [query-overload](query-overload.md): Which queries move to a follower and which are dropped, and a policy that collapsed. **Partly replaced by [admission](admission.md).**
- [admission](admission.md): A query is admitted once, before its fan-out, with room that its workers grant. **Partly replaced by [room-by-pace](room-by-pace.md).**
- [room-by-pace](room-by-pace.md): A shape of query may queue as many tasks as it has lately finished. **Partly replaced by [working-off-a-surge](working-off-a-surge.md).**
- [working-off-a-surge](working-off-a-surge.md): A surge is queued, and only an overload that lasts is refused.
- [cheaper-queries](cheaper-queries.md): What the incident's queries cost, by kind, and what made them cheaper.
- [cost-of-reads](cost-of-reads.md): What is left to save in the mix's reads, and why hot views and standing sums both stay.
- [long-ranges-left](long-ranges-left.md): Designs for stored panels and span counts across epochs, which are not built.
- [cost-of-a-task](cost-of-a-task.md): What a task costs before it reads anything.
- [api-times-and-odd-values](api-times-and-odd-values.md): Each API reads times as its original does.

## Metrics

- [sample-write-path](sample-write-path.md): Gateways name series by hash, and the writer keeps no labels. **Partly replaced by [unflushed-samples](unflushed-samples.md).**
- [unflushed-samples](unflushed-samples.md): Each series has a chain of samples, which readers do not lock.
- [sample-bytes-and-cpu](sample-bytes-and-cpu.md): A sample has a short name between nodes and in the log.
- [sample-passes](sample-passes.md): Samples take fewer passes, and series get their own share of memory.
- [sample-speed](sample-speed.md): What profiling gained for samples, from end to end.
- [new-series](new-series.md): Labels travel as symbols and are indexed outside the lock. Rows are still judged on one thread.
- [table-lock](table-lock.md): Series are looked up before the table's lock, and nothing yields at it.
- [fresh-pages](fresh-pages.md): A new series takes fewer bytes and no zstd, and a node can touch its pages ahead of need.
- [ended-series](ended-series.md): An idle series is forgotten, and gets a new id if it returns.
- [sample-codec](sample-codec.md): Samples are decimal integers, with a predictor for each series.
- [gauge-pool](gauge-pool.md): Gauges that are not decimals share a pool of fractions.
- [series-order](series-order.md): Series are sorted by namespace and service, so a service is read alone.
- [series-cost](series-cost.md): Queries with the same selector share a scan.
- [hot-selectors](hot-selectors.md): A frequently used selector's series stay decoded. **Partly replaced by [standing-sums](standing-sums.md).**
- [standing-sums](standing-sums.md): An aggregate that is graphed in several phases is kept for every second.
- [label-witnesses](label-witnesses.md): One series proves each value of a label.
- [hourly-summaries](hourly-summaries.md): Blocks are summarised by the hour, for long graphs. **Partly replaced by [half-hourly-summaries](half-hourly-summaries.md).**
- [half-hourly-summaries](half-hourly-summaries.md): Summaries have edges at each half hour, in fewer bytes.
- [pairs-from-summaries](pairs-from-summaries.md): HA pairs read summaries where the choice of replica is certain.
- [promql-parser](promql-parser.md): PromQL has a parser of our own.
- [promql-evaluation](promql-evaluation.md): PromQL is evaluated a column at a time, beside the data.
- [ha-pairs](ha-pairs.md): Replicas were merged sample by sample. **Replaced by [ha-by-window](ha-by-window.md) and [ha-order](ha-order.md).**
- [ha-by-window](ha-by-window.md): Each window reads one replica, and fills its holes only if it must. **Partly replaced by [ha-right-clocks](ha-right-clocks.md).**
- [ha-crash-loops](ha-crash-loops.md): In a crash loop under wrong clocks, a restart counts twice only where the readings fit right clocks too. **Partly replaced by [ha-right-clocks](ha-right-clocks.md).**
- [ha-right-clocks](ha-right-clocks.md): A pair is read by its dates unless its readings prove a skew: three designs, and what was lost.
- [ha-pace](ha-pace.md): What a counter's pace tells of a switch: an independent oracle, the evidence that was weighed, and what cannot be won.
- [what-a-sample-is-stored-as](what-a-sample-is-stored-as.md): That depends on the sample and its time alone.

## OTLP

- [otlp-translation](otlp-translation.md): Translation merges no sources, and deltas claim their millisecond. **Partly replaced by [otlp-names](otlp-names.md).**
- [otlp-names](otlp-names.md): Names are translated with no stored state.
- [otlp-variants](otlp-variants.md): Equal points are resends only if they were sent alike.
- [otlp-deltas](otlp-deltas.md): Deltas that name no sender are refused.
- [ways-in](ways-in.md): What each write protocol costs, and what made them cheaper.

## Logs

- [log-codec](log-codec.md): Text is stored as templates and typed variables.
- [log-blocks](log-blocks.md): A large service's blocks are encoded once, and compaction moves them as they are.
- [log-columns](log-columns.md): A block's columns lie apart, and an index comes in partitions.
- [log-filters](log-filters.md): Filters cover substrings, and not tokens.
- [log-head](log-head.md): Unflushed lines are packed into blocks, and read like a file.
- [log-write-path](log-write-path.md): Why a line is still encoded twice.
- [passes-over-lines-and-spans](passes-over-lines-and-spans.md): Unflushed lines and spans are not compressed while there is room.
- [numbers-in-lines](numbers-in-lines.md): Each file has an index of its whole numbers, by block.
- [log-summaries](log-summaries.md): Each compaction carries its totals and ids.
- [identical-lines](identical-lines.md): Identical lines of whole seconds are told apart by a hash of their request. **Partly replaced by [line-identity](line-identity.md).**
- [line-identity](line-identity.md): A line is known by what was sent, and by its position or its request's key.
- [twins-in-any-order](twins-in-any-order.md): A possible repeat is found from what is stored, by any owner.
- [logql-evaluation](logql-evaluation.md): Metric queries add lines to panes of time, without a label set for each.
- [log-speed](log-speed.md): Queries parse each class of lines once.
- [positional-parsers](positional-parsers.md): Counts by `pattern` and `regexp` follow templates, without putting lines together.
- [log-quantiles](log-quantiles.md): Exact quantiles count first, and then read again near the answer.
- [live-tail](live-tail.md): A tail polls counts, and reads only the seconds that changed.
- [unidentified-lines](unidentified-lines.md): Lines that nothing identifies get no more guesses, and a tenant can refuse them.

## Traces

- [span-layout](span-layout.md): Spans are stored as trees, with a dictionary that learns in one pass. **Partly replaced by [spans-by-service](spans-by-service.md).**
- [spans-by-service](spans-by-service.md): Spans lie with their service, and are modelled only in compaction.
- [span-identity](span-identity.md): Attributes are compared in any order, and stored as sent.
- [trace-index](trace-index.md): The trace index names flushes, so it outlasts compactions.
- [long-traces](long-traces.md): Long traces are found by joining the trace indexes.
- [span-search-speed](span-search-speed.md): Searches keep columns, and prune by values. **Partly replaced by [spans-by-service](spans-by-service.md).**
- [span-summaries](span-summaries.md): Segments count their spans, and prove that they share none.
- [spans-flushed-in-place](spans-flushed-in-place.md): A flush reads spans where they lie, and parts stay with zstd.
- [traceql-evaluation](traceql-evaluation.md): Only queries that need whole traces gather them.

## Rules

- [rules](rules.md): Queriers share rules by hashing, with no lease, and keep their state in log lines. **Partly replaced by [alerts](alerts.md).**
- [alerts](alerts.md): An alert belongs to its name, and ends only behind one watermark.
- [revisions](revisions.md): Recorded samples are revised when records come late.
- [alerts-and-revisions](alerts-and-revisions.md): An alert's own node works out stale samples, and senders that get 503 are late.
- [recorded-succession](recorded-succession.md): A changed rule takes over from its predecessor, and stale evaluators are fenced.
- [unstored-samples](unstored-samples.md): Running totals, and alerts while writes fail, read samples that are not stored yet.
- [alerts-from-spans](alerts-from-spans.md): Rules read span metrics that are never stored.

## Tenants and operations

- [tenant-limits](tenant-limits.md): One node deals out shares of a global series limit, which contains a runaway metric.
- [stream-limit](stream-limit.md): A runaway service gets half of its tenant's streams.
- [erasure](erasure.md): One policy covers retention and deletion.
- [damage](damage.md): A lost object fails only the queries that need it. **Partly replaced by [fail-by-name](fail-by-name.md).**
- [fail-by-name](fail-by-name.md): A damaged bucket names the object, and never guesses.
- [backup](backup.md): A backup is a cluster at rest, with no format of its own.
- [following-copy](following-copy.md): A copy in another region follows its cluster.
- [rounds-of-a-copy](rounds-of-a-copy.md): A round of a copy counts whole, or not at all.
- [access-by-team](access-by-team.md): What a team may not read is treated as deleted.
- [a-teams-world](a-teams-world.md): How rules of different teams are kept apart, and how selectors are counted.
- [production-chart](production-chart.md): How a pod learns its zone, and trusts its peers.
- [export-and-import](export-and-import.md): Imports and exports share one reader of the public APIs. **Partly replaced by [scans-as-parquet](scans-as-parquet.md).**
- [scans-as-parquet](scans-as-parquet.md): A scan is many small queries, joined as one Parquet file.
- [web-page](web-page.md): The page ships its sources, and asks one node.
- [relabelling-by-time](relabelling-by-time.md): Rules that change labels go by the sample's time.
- [fenced-imports](fenced-imports.md): An import closes its times to senders, and copies the difference.
- [imports-after-a-move](imports-after-a-move.md): An import translates nothing twice.

## The bill and the main job

- [baseline](baseline.md): The first commit that ran the main job, and its figures.
- [against-baseline](against-baseline.md): Later versions, and Mimir, Loki and Tempo, measured against it.
- [requests-in-the-bill](requests-in-the-bill.md): Where the PUTs and GETs go, and why recent files are cached on disk.
- [bytes-and-entropy](bytes-and-entropy.md): Lines and spans cannot be made a fifth smaller.
- [scans-beside-victoria](scans-beside-victoria.md): Scans beside the Victoria servers, and why numbers have no index. **Partly replaced by [numbers-in-lines](numbers-in-lines.md).**
- [incident-on-separate-machines](incident-on-separate-machines.md): What the first incidents on a real network broke.
- [incident-with-queries](incident-with-queries.md): The incident with its full query load.
- [narrow-incident](narrow-incident.md): That collapse, reproduced on one machine.
- [incident-with-followers](incident-with-followers.md): The first incidents with standbys.
- [full-size-on-one-machine](full-size-on-one-machine.md): The full steady load and the short incident, on one quiet machine.
- [incident-at-full-size](incident-at-full-size.md): The full incident with standbys and credit: why it collapsed, and why all writers now own ranges.
- [where-the-time-goes](where-the-time-goes.md): The full incident before and after the redesign of writes, queries and cutovers, with what the machines did.
- [company-at-full-size](company-at-full-size.md): 90M series in 1,000 tenants on 18 writers, and the loss of a zone.
- [final-against-releases](final-against-releases.md): 0.6.0 beside earlier releases on one machine, and the upgrades from them.
- [earlier-figures](earlier-figures.md): The sizing, bill and incident that the manual gave for earlier releases.

## Testing

- [model](model.md): The protocol is checked by several small models, and not by one.
- [simulation](simulation.md): All simulated nodes share one paused runtime, in place of turmoil.
- [local-store](local-store.md): The test store is our own, for atomic conditional writes and late faults.
- [load-generator](load-generator.md): Every generated record is a pure function, so answers can be recomputed.
- [query-load](query-load.md): The benchmark asks a real company's rate and mix of queries.
- [wide-benchmark](wide-benchmark.md): Each of the benchmark's tenants is a world of its own.
- [nothing-slid-back](nothing-slid-back.md): Earlier outside scripts, old buckets and old commands were run again, and each that fails has its reason.
- [trusted-tests](trusted-tests.md): Tests run under nextest in two groups, and claim their ports.
- [outside-check](outside-check.md): A checker that shares no code with the product judges recorded histories.
- [outside-check-followers](outside-check-followers.md): The check of standbys, summaries and deletion.
- [outside-check-archive](outside-check-archive.md): The check of the archive, promotions and exports.
- [outside-check-last](outside-check-last.md): Every promise of 0.5.0, its check, and the faults that were planted.
- [outside-check-after-0.5.0](outside-check-after-0.5.0.md): The runs of damage and loss end, and what they showed.
- [cost-of-fixes](cost-of-fixes.md): The incident on one machine, before and after the fixes since 0.5.0.
- [against-the-specs](against-the-specs.md): The code, read beside the specifications and run with real clients.
- [admitted-faults](admitted-faults.md): What became of the faults that 0.3.0 admitted.
- [weakened-tests](weakened-tests.md): Tests that had been dropped or loosened were put back.
- [tests-changed-in-0.7.0](tests-changed-in-0.7.0.md): A second reading of each older test that changed after 0.6.0.
- [tests-changed-for-speed](tests-changed-for-speed.md): A second reading of the tests that changed with swaps, both holders and the new admission.
- [made-up-queries](made-up-queries.md): Indexes are tested with made-up names, patterns and escapes.
- [outside-check-version-5](outside-check-version-5.md): An outside check of takeovers, the upgrade and relabelling at cluster version 5.
- [outside-check-imports-and-rules](outside-check-imports-and-rules.md): An outside check of fenced imports, rules, rights and HA pairs.
- [outside-check-redesign](outside-check-redesign.md): An outside check of kept results, departures, keepers, admission and the allocator.
- [outside-check-keys-and-teams](outside-check-keys-and-teams.md): An outside check of the new key, teams and long ranges.
- [outside-check-scans-and-regions](outside-check-scans-and-regions.md): An outside check of scans, cardinality, a following backup, the chart and key rotation.
- [outside-check-final](outside-check-final.md): The promises of 0.6.0 under faults, and whether its shortcuts were reached.
- [outside-scripts-final](outside-scripts-final.md): All 257 outside scripts on 0.6.0, and why each of 19 does not pass.
- [outside-check-after-0.6.0](outside-check-after-0.6.0.md): Six outside tests of 0.6.0 and its fixes, and the leads that are left.
- [promql-leads-checked](promql-leads-checked.md): Two leads on PromQL were no bugs.
- [rules-leads-checked](rules-leads-checked.md): Leads on rules, and what each came to.
- [span-checks-reviewed](span-checks-reviewed.md): Two doubtful checks of spans, reviewed.
