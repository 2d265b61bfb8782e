# A point's `instance` attribute empties the join to `target_info` (fixed for `info()`)

**Found by** an outside test of clients, with the OpenTelemetry SDK.

**How it shows.** A resource has no `service.instance.id`, and a point has the attribute `instance`. The series has `instance="redis-1"`, and its `target_info` has the instance that
the translation made. So the manual's join `on (job, instance)` is empty, and `info()` added nothing.

**Cause.** An instance that was only made up yields to one that the sender gave, so that the series has the label that Prometheus would give it.

The same mistake had a worse form, which the attempt below brought out. Where two resources state one `service.instance.id`, `info()` gave both the labels of whichever sent last,
so one pod's value showed under another's name. If they sent in one millisecond it failed with 422.

**Fix, for `info()`.** A series that has `instance` and `otel_resource_id` takes the `target_info` with its `job` and that id, and no other. Other info metrics still go by `job` and `instance`.
Nothing stored changes, so it holds for the series of 0.3.0 too, and no resend is affected. `info_adds_the_labels_of_a_series_own_resource_whatever_its_instance` failed before.

**A regression,** found by an outside test of that fix. A service with a fixed `service.instance.id` restarted with a new version. Five minutes later its old resource had no `target_info`, so `info(increase(x[1h]), {…})` gave 1,050 of 6,000.
Where its own has ended, a series now goes by `job` and `instance` again, as in Prometheus. `info_gives_a_resource_that_has_ended_the_labels_of_its_instance` failed before.

**Cost.** `info()` of such series reads `target_info` twice.

**An attempt for the join, not kept.** A second `target_info` was stored under the point's `instance`. To try it, those series were sent to a real node by remote write.

| | Today | With it |
| --- | --- | --- |
| One pod: the join by `instance` | Empty | Right |
| Two pods name one `instance`: that join | Empty | 422 |
| The same join, for their other metrics | Right | 422 |
| Any join by `otel_resource_id` | Right | 422 |
| `count(target_info)` | The number of pods | Twice that |

**No fix of the join keeps both promises.** Two pods of a job each send a point with `instance="redis-1"`. If their series keep that label, they agree in `job` and `instance`, so no `target_info` can give each its own pod by those two.
If it becomes `exported_instance`, every query and alert that names `instance="redis-1"` falls silent at the upgrade, and a delta that is resent across it counts twice. 0.3.0 stores these labels, so they stay.

The manual gives the join that works, `on (job, otel_resource_id)`.

**Test.** `known_issue_a_point_with_an_instance_of_its_own_joins_target_info` in `e2e/translation.rs` is expected to fail.

**Ended** by [translating with no state](../otlp-names.md).
