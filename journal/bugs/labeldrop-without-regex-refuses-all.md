# A `labeldrop` without a pattern had every sample refused

**Found by** an outside test.

**How it showed.** `{source_labels: [pod_uid], action: labeldrop}` was put in force. Its default pattern dropped every label, so senders got 400 and dropped their samples.

**Cause.** The check of a rule lacked Prometheus's test that `labeldrop` and `labelkeep` have only a `regex`.

**Fix.** That test is made. Prometheus also loads rules that remove `__name__` from every series, such as a `labelkeep` that forgets it. Those are refused too, unless a later rule can set the name again. Rules that are stored already are not checked anew.

**Test.** `relabelling::rules_are_read_as_prometheus_reads_them_and_none_is_loaded_that_refuses_everything`.

**Cost.** A file with a needless field in such a rule no longer loads.
