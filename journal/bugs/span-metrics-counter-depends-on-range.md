# Under `/span-metrics`, a raw counter depended on the query's range

**Found by** a review of the known limits.

**How it showed.** `traces_spanmetrics_calls_total` and its `irate` gave other values at one time for each range that was asked.

**Cause.** A derived counter starts from zero where its query does. Among stored series that was refused, and this path had kept it.

**Fix.** It is refused here too, with the same advice, and the code that made such counters is gone. Grafana's service graph takes only `rate`.

**Test.** `span_metrics::a_counter_that_would_start_with_its_query_is_refused`, which fails on 0.6.0.

**Cost.** A query there that uses anything but `rate` or `increase` gets 422.
