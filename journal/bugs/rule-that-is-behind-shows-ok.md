# A rule that was behind showed `ok`

**Found by** asking what the API shows in each case where a rule cannot keep up.

| Case | Health before |
| --- | --- |
| A recording rule's writes fail, while checkpoints are stored | `ok` |
| A running total takes many minutes to revise its past | `ok` |
| An alert cannot end, since senders may still resend | `ok` |
| An alerting rule waits for a recording rule, or all writes fail | `unknown` after two intervals and 30 s, and its alerts left the list although they were still sent |

**Cause.** Health was the last query's error. Whether work was outstanding showed only in counters of the node.

**Fix.** Such a rule is `err`, and says how far behind it is. Clients know only Prometheus's three values, and take `unknown` for a new rule.

- The API judges the age of a checkpoint, because an evaluator that cannot write cannot report. While writes fail, it reads the checkpoints from when they last worked.
- An alerting rule that waits now stores a checkpoint every two intervals.
- A recording rule reports its first missed time, and revisions that have waited longer than their turn can take.

**A wrong guess.** The age of the oldest sample to be revised looked like the measure. But a record that is an hour late makes that an hour at once, in a sound group. What counts is how long it has waited, so times are kept in cohorts by the minute in which they were marked.

**No new threshold.** The limits are the age at which a checkpoint already stopped being current, and the longest wait of a revision's turn.

**Left as it is.** A rule that reads one which is behind stays `ok`. It is right about the samples that are stored, as in Prometheus.

**Tests.** Four in `health.rs` failed before: `while_writes_fail_rules_say_how_far_behind…`, `a_rule_whose_samples_cannot_be_stored…`, `a_rule_that_no_node_evaluates…` and `a_rule_that_is_slow_to_revise_its_past…`.
