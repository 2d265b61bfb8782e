# Loki's look-ups ignored a query's filters

**Found by.** An outside test of the clients.

**How it showed.** `logcli stats '{app="a"} |= "error"'` gave 100 entries where 1 matched. Volumes, series, label names and values and `detected_labels` did likewise, with 200.

**Cause.** They shared a parser with `detected_fields` and `patterns`, which read lines, and dropped the stages that it returned.

**Fix.** They answer 400, "only label matchers are supported", as Loki's source does. PromQL's look-ups already took only a selector.

**Test.** `a_look_up_of_streams_refuses_stages_and_does_not_answer_without_them` failed before.

**Cost.** A dashboard variable with a filter fails, where it listed too much.

**Also weighed.** Applying the stages would be a feature, and Grafana sends none, since Loki refuses them.
