# Turning span metrics off erased what rules had recorded from them

**Found by** an outside test.

**How it showed.** A rule recorded a rate of `traces_spanmetrics_calls_total`. A file of limits with no `span_metrics` was stored, and the node was restarted. The rule's past samples were withdrawn.

**Cause.** A new evaluator checks the last 65 minutes, and a late span the times after it. Both asked by the tenant's present settings. The rule now failed at those times by its own fault, and such a time has no samples.

**Fix.** The policy keeps former settings, each with the time at which it was replaced. A query can name the time whose settings it goes by, and `rules/src/settings.rs` cuts a rule's times at each change.
The time is the one at which the evaluation was due, not that of its sample. An edit of a rule with a `query_offset` is dated in the same way, so buckets and a rule that are changed together stay in step.
The few times that were evaluated before their node learned of the change are revised.

**What was rejected.** Freezing the times before a change, as after a deletion. It needs the date all the same, and a late span would then revise nothing.

**Other settings.** Each way in which a rule can fail by its own fault, or give another answer, was traced to its settings:

| Setting | Verdict |
| --- | --- |
| A group's interval, offset, labels, `limit`, selectors and sources | Dated by the rule's versions |
| Relabelling, dropped lines, replica labels | Applied as records arrive |
| Retention and deletions | Freeze the times that lost input |
| A query's memory and time, the series limit, the author's rights | They withdraw nothing, but [left holes](series-limit-leaves-recorded-hole.md) |
| `blocked_queries` | Do not apply to rules |

**Test.** `span_metrics::a_late_span_revises_each_time_by_the_settings_that_it_had`, on a real node. Before the fix its revision never came.

**Cost.** The policy's frame is `TRPOLI` 4. It grows by the former settings at each change, until that is older than the retention. Turning span metrics on no longer fills in the times at which a rule had failed for want of them.
