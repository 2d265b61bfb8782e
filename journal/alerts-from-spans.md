# Rules on series that are never stored

**Problem.** Span metrics lived only under `/span-metrics`, so no rule could read them. They had four labels and Tempo's buckets, so there was no `le="0.3"`, and a p99 read 533 ms where the slowest span took 320.

| Option | Verdict |
| --- | --- |
| A generator that writes series, as Tempo's | Cheap to query, and ordinary counters. But it counts a resent span twice and a late one late, and a new dimension has no past. Not built. |
| **Derive them in the backend that PromQL and the ruler use** | Chosen. The derived series' replies join those of the stored shards, so joins, aggregates and queries across tenants need nothing new. |

## A counter with no beginning

A derived counter starts from zero where its query does. That was tolerable under a path of its own. Beside stored series and in rules it gave three wrong answers.

| Fault | Cure |
| --- | --- |
| `x`, `x - x offset 5m` and `irate(x[5m])` depended on the query's range | Only `rate` and `increase` are answered. Anything else gets an error that says so. |
| Samples at a window's edges were extrapolated over its first millisecond, except where the counter was zero. So a time gave another value alone than among others, and the recorder, which asks in both ways, would have seen a change. | The task is rewritten to read one finished value at each window's end, computed in whole numbers. |
| A series was there at every step if any step had a span, and absent from an instant query | It is there if a span started in the window or the last 15 minutes, which is Tempo's staleness. |

Dropping a series as soon as its window is empty would read a third of the spans for a 5-minute window. But `rate(…) == 0` could then never fire, and nothing would say so.
`/span-metrics` keeps its old presence, since the extra edges also rule out stored counts for windows under 15 minutes.

The recorder watches what a query has read, to revise late times. It sees only a read of samples, so it adds the tenant's spans. That also stops it from revising a time whose spans have expired.

## A clash

A Collector's connector stores the same names from the same spans. The search for such series runs after the stored shards have answered, so any series that they saw is found. It goes by name alone, since a connector's labels differ.

## What a real client found

The names are listed without a scan, so that Grafana's editor offers them. `treering export` lists names too, asked for each by remote read, and stopped at the first 422. Raw reads now get only what is stored.

## Cost

One node of a test build, a million spans of 100 services in 15 minutes, one dimension and custom buckets. CPU of `sum(rate(…_bucket{le="0.3"}[5m]))`, three runs:

| Selector | ms |
| --- | --- |
| All services | 297, 293, 294 |
| One service | 6.2, 5.7, 5.6 |

That is 0.3 µs a span. At 400,000 spans a second, a rule over all services would take about 110 core-seconds an evaluation (computed), so such a tenant must write its rules by service.
The cure is to keep each finished minute's cells in the result cache. Windows end between minutes, though, and a sliver of a block costs nearly as much as the whole. Not built.
