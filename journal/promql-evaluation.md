# Evaluating PromQL: a column at a time, beside the data

**Problem.** A series lives whole in one shard, but a query's series are spread over many. Sending samples to the querier
makes its cost follow the data, not the answer: 24 million samples for an hour of `sum(rate(x[5m]))` on 100,000 series,
against 241 numbers a shard.

## Pushing down without a planner

A vector starts as a scan that has not run. Each operation that needs only one series (a range function, a scalar
operator, `abs`, even a subquery) is appended to it as a stage. The first that needs several runs it, ending in a
partial aggregate or a partial `topk` if it can. The same stages and reducers run on the querier when a vector is already
there, so there is one implementation and no rewrite rule to get wrong. Scalars are evaluated first and travel as columns.

Rewriting the query as text (`avg` into `sum / count`) was the alternative, and was not built: it cannot carry a compensated
sum or a variance between nodes, so answers would depend on the number of shards.

Not pushed down: `quantile`, and anything after `label_replace` or a join. They read every
series' column to the querier. `label_replace` could be a stage, but no shard could then notice that two series became equal.

## Names are dropped late

By default Prometheus drops `__name__` in `rate`, and fails if two series are then equal. Those two have different keys, so
no shard sees both, and keeping the check would mean sending every label set to the querier. Prometheus's delayed name
removal, which its own test scripts assume, needs no such check. It is adopted with three changes that keep default behaviour:

- A join drops pending names first. Otherwise `rate(a[5m]) > rate(b[5m])` would come out named `a`.
- Series that take turns and differ only in a dropped name are joined before a subquery, so that a renamed metric's
  `max_over_time((rate(old[5m]) or rate(new[5m]))[1h:])` still works.
- An aggregation `by (__name__)` whose groups have several dropped names is run again without the names,
  unless a label function above it reads them. The test scripts expect a failure there, but on series that share their labels,
  which fail by default too.

## Gaps are stale markers

A column is a `Vec<f64>` with a slot for each step. A gap is the stale marker's bit pattern: it is a signalling NaN, which
arithmetic never produces, so no validity bitmap is needed, and an instant selector copies a stored marker straight into a
gap. Histograms are a second vector that stays empty for float series.

## Wrong guesses

- **One partial aggregate for each task.** No locks, and fine for one group. With 2,000 groups, 16 tasks and 4 shards,
  `histogram_quantile` over 100,000 series passed the 1 GiB limit and failed. Now a task keeps 512 KiB of groups to itself,
  and then adds to 32 shared stripes chosen by group. The query takes 848 ms of CPU, against 620 ms for one group.
- **Welford's variance with a compensated mean is order-proof.** It rounded the mean before subtracting it, so
  `stdvar(timestamp(x))` differed in the 8th digit between one epoch and eight. The generated queries found it. Subtracting
  the two halves of the mean in turn makes the layouts agree to 12 digits, and now differs from Prometheus in the 8th.
- **The first histogram read has an unknown reset hint.** Prometheus knows from the sample before the range, which we do
  not read, and 7 evaluations failed. The hint now means "no reset among the samples read". No window looks further back.

## Conformance, at `025adb94`

| Check | Result |
| --- | --- |
| 19 of Prometheus 3.14's `promqltest` scripts, each on unflushed, flushed and compacted data, and on data spread over 8 epochs | **2,066 of 2,090** evaluations pass on all four, with their warnings and infos |
| Distinct expressions of kube-prometheus's rules and dashboards and of Node Exporter Full | All 1,006 run, as instant and range queries |
| 1,500 generated queries on those four layouts | Equal to 12 digits |
| 5,000 generated queries on float series, against Prometheus's engine as Mimir 3.2 embeds it | 4,946 equal to 9 digits, or refused by both. The rest are the `timestamp` (23) and variance (31) differences above. |

The last check runs when `PROMETHEUS_URL` names an empty Prometheus 3 that accepts remote writes.

The 24 exclusions all need **start timestamps**, an experimental feature. Treering does not store them, so `rate`, `irate`,
`increase` and `resets` find resets from values alone, as Prometheus does by default, and `start_timestamp` is refused.

| `start_timestamps.test` lines | Evaluation |
| --- | --- |
| 8, 13, 18, 24, 42, 207, 210, 213, 217 | `increase`, `rate`, `irate` and `resets` of `cumulative` |
| 66, 74, 82, 234, 240, 246 | `increase`, `rate` and `irate` of `delta` |
| 144, 169, 189, 259 | `increase` and `rate` of `series` |
| 276, 284, 289 | `rate` of `counter_total` |
| 305, 310 | `start_timestamp` |

| Case | Prometheus | Treering |
| --- | --- | --- |
| `sum(rate({__name__=~"a\|b"}[5m]))`, where `a` and `b` share labels | An error, without delayed name removal | The sum |
| `sum by (__name__) (a or rate(a[5m]))`, where both sides have a value at one step | Two groups, without delayed name removal | One group without a name, as with it |
| Sums of native histograms that differ in both schema and zero threshold | The zero bucket's width depends on the order in storage | Those of each threshold are added up, and then those sums, from the lowest threshold |

This times eight shapes of warm query on an hour of 100,000 series, beside a peer with its result cache off:

```sh
TOKIO_WORKER_THREADS=4 PEER_URL=http://127.0.0.1:8428 PEER_PID=… cargo run --release -p treering-promql --example speed
```

## Speed

In CPU time, heavy queries are 2.0 to 3.7 times faster than VictoriaMetrics, `topk` 11 times, and a join with an 81 MB
reply 1.4 times. `rate` finds a series' resets once, not once a window,
and reuses its divisions while windows have the same shape. It keeps Prometheus's order of operations, to round as
Prometheus does; that costs up to six divisions a step, and `rate` is 30% of the quantile query's profile.

Small queries lose: 500 series of 100,000 take 60 ms against 8.5 ms. `rate` is 2% of that profile, and over 65% is
decompressing the blocks that those series share with others. The remedy is in storage: smaller blocks, a cache of decoded
ones, or an order within a metric that keeps a service's series together.
