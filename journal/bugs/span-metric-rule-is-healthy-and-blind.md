# A rule on span metrics was healthy and saw nothing

**Found by** trying the rules that a team brings from Tempo.

**How it showed.** `sum(rate(traces_spanmetrics_calls_total{status_code="STATUS_CODE_ERROR"}[1m])) > 0` loaded, showed `ok` and never fired, while `/span-metrics` gave the series. Its `absent()` twin paged.

**Cause.** Those series are computed for each query under that path. Rules read stored series, and an empty result is no error.

| Option | Verdict |
| --- | --- |
| Refuse the rule on loading | Breaks tenants whose collector stores these names, or makes loading depend on whether it has started |
| Fail while the selector finds nothing | Silences `absent()` just when the collector dies |
| Fail while the metric has never been stored | A collector stores no `…_failed_total` until a call fails |
| **Fail while no metric of its family is stored, in all history** | Chosen. The families are span metrics and the service graph, which are separate connectors |

The failure counts as the rule's own, so it sends no alert.

**Cost.** A rule that names such a metric looks up names until it has found one, in the last hour first. One that is blind does so over the whole retention at each evaluation. Other rules pay a search of their text when they are compiled.
Once the last such series has expired, an alert on its absence turns into this error when its rule next moves.

**Tests.** `a_rule_on_span_metrics_fails_and_pages_nobody_until_a_collector_stores_them` and `the_absence_of_span_metrics_pages_if_their_collector_stopped_long_ago` failed before.
