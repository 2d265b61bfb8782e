# Options of Jaeger, Loki and Prometheus got 200 and the answer to another question

**Found by** listing each parameter and header that their query handlers read at the start of 2027, [as for Tempo](tempo-options-are-ignored.md).

**Cause.** Handlers read what they knew, and passed over the rest.

| API | Option | It gave | Now |
| --- | --- | --- | --- |
| Jaeger | `service` on `/dependencies` | All services' calls | Honoured |
| Jaeger, version 3 | `query.filter`, `query.pagination.*` | Traces that the filter excludes, and always the first page | 400 |
| Loki | `shards` | The whole answer for each shard, so that their sum was a multiple | 400 |
| Loki | `regexp` on a tail | Unfiltered lines | 400. Loki ignores it on the other paths that Treering serves |
| Prometheus | `X-Prometheus-Use-Start-Timestamps: true` | Rates without start timestamps | 400 |
| Prometheus | `exclude_alerts=1` or `True` | The alerts | Honoured. A value that is no boolean gets 400 |

Jaeger's `query.*` is a closed list, so a part that a later Jaeger adds cannot be ignored again. Other names are not, since proxies and browsers add their own.
Grafana's Jaeger plugin sends seven of them, by its source, and the test sends the same seven. No Grafana was run.

**Still ignored, on purpose.**

- Jaeger's `raw` and `rawTraces`, since spans always come as they were sent, and `prettyPrint`. Its times on a trace by id are hints.
- Loki's `storeChunks` and `hintRanges`, which its frontend sends to its queriers. `X-Loki-Query-Limits` lowers limits for one request, and is not honoured.
- Prometheus's `cost`, `max_series`, `max_samples_read` and `max_query_duration`, which it ignores too without a feature flag.

**Tests.** All six failed before: `dependencies_of_one_service_are_its_callers_and_callees`, `a_part_of_a_search_that_is_not_supported_is_refused_by_name`, `a_shard_is_refused_and_not_answered_with_the_whole`,
`the_deprecated_regexp_is_refused_unless_it_is_empty`, `a_query_that_asks_for_start_timestamps_is_refused` and `exclude_alerts_is_read_in_each_spelling_of_a_boolean`.

**Cost.** A misspelt `query.*`, which Jaeger ignores, now gets 400.
