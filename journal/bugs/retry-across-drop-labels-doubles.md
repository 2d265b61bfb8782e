# A retry that spans a change of relabelling was stored under both rules

**Found by** the outside test of the operator's tools.

**How it showed.** A delta of 10 was stored, `drop_labels` took one of its labels, and it was sent again. The metric summed to 20. Any sample does the same.

**Cause.** A sample is known by its stored series, and the retry has another.

| Weighed | Why not |
| --- | --- |
| Look the sample up under the former rules | It is exact only where a rule was added. After one is removed, a stored 10 without `instance` may be this pod's, or an equal sample of another, and the bucket is the same. It also puts a read in each write, for as long as former rules are within the retention |
| Claim each sample by the labels that were sent | It is exact, but stores the very series that the rule is there to avoid |
| Apply a change only to records dated after it | It is exact, as cluster versions are. But a rule against a flood would wait minutes for the horizon, and late records would keep a label that is dropped as a secret |

**Fix.** The third, with [a start that is brought forward](../relabelling-by-time.md) to the newest stored sample, so that a rule waits for seconds and not minutes.

**Tests.** `a_retry_after_a_label_is_dropped_counts_once` was an expected failure. `a_retry_that_spans_a_change_of_rules_keeps_the_labels_of_its_first_attempt` shows it on real nodes.
