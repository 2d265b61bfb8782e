# An OTLP UpDownCounter of unit `1` is named `_ratio` (open)

**Found by** an outside test of clients, with the OpenTelemetry SDK. 0.3.0 has it too.

**How it shows.** `app.active_requests` becomes `app_active_requests_ratio`. A query that was written for Prometheus finds nothing, and imported history has the other name.

**Cause.** A cumulative sum that is not monotonic has the Prometheus type `gauge`, and the suffix goes by that type. Prometheus's translator adds it only to an OTLP gauge.

**An attempt, not kept.** Going by the OTLP type is one line, and gives Prometheus's name. A node of 0.3.0 stored such a metric, and was replaced by a node with that change.
`active_ratio > 0` was then empty although the sender went on. So every alert on such a metric would fall silent at the upgrade, with no error, and its history would have two names.
That is worse than a name that is found wanting when a query is first written. Storing both names would count the metric twice in any query over several names.

The manual now states the difference.

**Test.** `known_issue_an_up_down_counter_of_unit_1_is_no_ratio` in `e2e/translation.rs` is expected to fail.

**Ended** by [translating with no state](../otlp-names.md).
