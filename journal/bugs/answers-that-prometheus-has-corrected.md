# Treering kept wrong answers that Prometheus has corrected

**Found by** reading Prometheus's changelog from 3.15 to the candidate for 3.17, and running its newest scripts: 2,336 of 2,602 evaluations passed.

**Cause.** The engine was written to pass the scripts of 3.14, and so had that release's faults. One script even expected the wrong side to be filled.

| Input | Answer | Now | Test, in `crates/promql/tests/scripts` |
| --- | --- | --- | --- |
| `(size - free) / size`, with `__type__` or `__unit__` | Empty | Matching, `without`, `absent` and `info` leave both out, as they do the name | `metadata_labels.test` |
| `histogram_fraction` of a custom bucket that ends at 0 or spans it | 0 for 0.4 | Only a first bucket that ends above 0 begins there | `estimates.test` |
| A quantile at an exact rank beside an infinity | NaN | That value | The same |
| A classic bucket with `le="NaN"` | NaN | It is ignored, with a warning | The same |
| `fill_left` or `fill_right` with `group_right` | The other side was filled | The side that is named | `joins.test` |
| `info`, where only some series have `instance` or `job` | The others got no labels | Each gets its target's | The same |
| `info` of selectors with different `@` or `offset` | Labels as of the first selector's time | As of the step, unless all share a time | The same |
| `resets` of a gauge histogram under `histogram_count` | 0, since the buckets were not read | They are read | `histogram_resets.test` |
| `rad` and `deg` near the largest float, `min_of` with NaN, a date just before 1970, half a millisecond in a duration | Inf, NaN, 1970, 0 | As in Prometheus | `numbers.test` |

Each of those evaluations failed before. `integral`, the bitwise operators and unquoted names with dots were refused clearly, but took only 60 lines together, so they were added.

**The other languages.** LogQL's `quantile_over_time` and PromQL's `quantile` in little memory share the counted quantile, which had a second copy of the interpolation and the same fault.
Both now call `math::interpolate`. TraceQL's quantiles come from buckets, and multiply nothing by a weight. LogQL had shared `Grouping::Without`, and would have lost a label called `__unit__` with this fix.
It now has `Except` from its parser on.

**A choice.** The scripts of 3.16 expect NaN from `min_of(NaN, 3)`, and 3.17 calls that a bug. Treering follows 3.17, so four evaluations of 3.16 differ.

**What is left.** 2,279 of 3.16's 2,315 evaluations pass, on all four layouts. Of the newest scripts 2,561 of 2,602 do, in one run on unflushed data. There, 40 need start timestamps, which Prometheus
reads only behind a flag. One expects more detail in the note on buckets that are not monotonic, with equal values.

**Cost.** A rule that records `sum without (…)` of series with `__type__` or `__unit__` now writes series without them.
