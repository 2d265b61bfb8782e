# Each alert is silent through a healthy hour, and fires in the bad one that follows.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="treering", instance="a"}', values: 1x59 0x60}
    alert_rule_test:
      - {alertname: TreeringDown, eval_time: 59m}
      - alertname: TreeringDown
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No Treering node answers."}
  - interval: 1m
    input_series:
      - {series: 'treering_failed_writes_total{signal="logs", cause="unavailable"}', values: 0x59 60+60x60}
      - {series: 'treering_write_duration_seconds_count{signal="logs"}', values: 0+60x59 3540x60}
    alert_rule_test:
      - {alertname: TreeringWritesFailing, eval_time: 59m}
      - alertname: TreeringWritesFailing
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: critical, signal: logs}
            exp_annotations: {summary: "Writes of logs get 503 or time out, and senders drop data once they give up."}
  - interval: 1m
    input_series:
      - {series: 'treering_map_age_seconds{instance="a"}', values: 1x59 60+60x60}
    alert_rule_test:
      - {alertname: TreeringMapStale, eval_time: 59m}
      - alertname: TreeringMapStale
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a cannot read the map from the bucket."}
  - interval: 1m
    input_series:
      - {series: 'treering_coordinator{instance="a"}', values: 1x59 0x60}
      - {series: 'treering_coordinator{instance="b"}', values: 0x120}
    alert_rule_test:
      - {alertname: TreeringNoCoordinator, eval_time: 59m}
      - alertname: TreeringNoCoordinator
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No node coordinates, so writes stop when they reach the horizon."}
  - interval: 1m
    input_series:
      - {series: 'treering_refused_records_total{signal="logs", reason="too_old"}', values: 0x114 1x5}
    alert_rule_test:
      - {alertname: TreeringRecordsRefused, eval_time: 59m}
      - alertname: TreeringRecordsRefused
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning, signal: logs, reason: too_old}
            exp_annotations: {summary: "Records of logs were refused for good, as too_old."}
  - interval: 1m
    input_series:
      - {series: 'treering_failed_writes_total{signal="logs", cause="too_large"}', values: 0x114 1x5}
    alert_rule_test:
      - {alertname: TreeringRequestsRefused, eval_time: 59m}
      - alertname: TreeringRequestsRefused
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning, signal: logs, cause: too_large}
            exp_annotations: {summary: "Whole requests of logs were refused for good, as too_large."}
  - interval: 1m
    input_series:
      - {series: 'treering_write_duration_seconds_bucket{le="0.5"}', values: 0+60x59 3540x60}
      - {series: 'treering_write_duration_seconds_bucket{le="2"}', values: 0+60x120}
      - {series: 'treering_write_duration_seconds_bucket{le="+Inf"}', values: 0+60x120}
    alert_rule_test:
      - {alertname: TreeringWritesSlow, eval_time: 59m}
      - alertname: TreeringWritesSlow
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "One write in a hundred waits over a second, so senders may fall behind."}
  - interval: 1m
    input_series:
      - {series: 'treering_query_duration_seconds_count{api="loki", status="503"}', values: 0x59 9+9x60}
      - {series: 'treering_query_duration_seconds_count{api="loki", status="200"}', values: 0+60x120}
    alert_rule_test:
      - {alertname: TreeringQueriesFailing, eval_time: 59m}
      - alertname: TreeringQueriesFailing
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning, api: loki}
            exp_annotations: {summary: "Over 5% of loki queries fail or time out."}
  - interval: 1m
    input_series:
      - {series: 'treering_query_duration_seconds_count{api="loki", status="499"}', values: 0x59 9+9x60}
      - {series: 'treering_query_duration_seconds_count{api="loki", status="200"}', values: 0+60x59 3540x60}
    alert_rule_test:
      - {alertname: TreeringQueriesFailing, eval_time: 59m}
      - alertname: TreeringQueriesFailing
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning, api: loki}
            exp_annotations: {summary: "Over 5% of loki queries fail or time out."}
  - interval: 1m
    input_series:
      - {series: 'treering_denied_requests_total{right="write", status="401"}', values: 0x59 9+9x60}
      - {series: 'treering_denied_requests_total{right="admin", status="401"}', values: 0+9x120}
    alert_rule_test:
      - {alertname: TreeringWritesDenied, eval_time: 59m}
      - alertname: TreeringWritesDenied
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Writes keep being denied for their credentials or tenant, and senders drop them."}
  - interval: 1m
    input_series:
      - {series: 'treering_store_failures_total', values: 0x59 9+9x60}
      - {series: 'treering_store_requests_total', values: 0+60x120}
    alert_rule_test:
      - {alertname: TreeringStoreFailing, eval_time: 59m}
      - alertname: TreeringStoreFailing
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Over 5% of requests to the object store, or of its PUTs, fail or hang."}
  - interval: 1m
    input_series:
      - {series: 'treering_store_failures_total{operation="put"}', values: 0x59 12+12x60}
      - {series: 'treering_store_requests_total{operation="put"}', values: 0+240x59 14172+12x60}
      - {series: 'treering_store_requests_total{operation="get"}', values: 0+6000x120}
    alert_rule_test:
      - {alertname: TreeringStoreFailing, eval_time: 59m}
      - alertname: TreeringStoreFailing
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Over 5% of requests to the object store, or of its PUTs, fail or hang."}
  - interval: 1m
    input_series:
      - {series: 'treering_flush_failures_total{instance="a"}', values: 0x59 1+1x60}
    alert_rule_test:
      - {alertname: TreeringFlushesFailing, eval_time: 59m}
      - alertname: TreeringFlushesFailing
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a cannot flush, and will refuse writes when its memory is full."}
  - interval: 1m
    input_series:
      - {series: 'treering_compaction_backlog_bytes', values: 0x59 0+100000000x60}
    alert_rule_test:
      - {alertname: TreeringCompactionBehind, eval_time: 59m}
      - alertname: TreeringCompactionBehind
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The compaction backlog keeps growing, so queries read more files."}
  - interval: 1m
    input_series:
      - {series: 'treering_wanted_writers', values: 1x59 2x60}
      - {series: 'treering_databases_owned', values: 1x120}
    alert_rule_test:
      - {alertname: TreeringNeedsWriters, eval_time: 59m}
      - alertname: TreeringNeedsWriters
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The load calls for more writers than are writing."}
  - interval: 1m
    input_series:
      # The first rise is a restart's. Later, it is warm for a moment.
      - {series: 'treering_cold_standbys{instance="a"}', values: 0x55 4x1 0 0 4x57 0 4x1}
    alert_rule_test:
      - {alertname: TreeringStandbysCold, eval_time: 59m}
      - alertname: TreeringStandbysCold
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a is a cold standby, so the loss of one writer may stop writes."}
  - interval: 1m
    input_series:
      - {series: treering_rule_failures_total, values: 0x59 1+1x60}
      - {series: treering_rule_group_times_missed_total, values: 0x120}
    alert_rule_test:
      - {alertname: TreeringRulesFailing, eval_time: 59m}
      - alertname: TreeringRulesFailing
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Rules fail or fall behind, so their alerts may not fire."}
  - interval: 1m
    input_series:
      # The first rise is a failover's.
      - {series: treering_rule_group_waits_total, values: 0x55 300x3 360+60x60}
    alert_rule_test:
      - {alertname: TreeringRulesHeldUp, eval_time: 59m}
      - alertname: TreeringRulesHeldUp
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A rule group is not being evaluated, so its alerts can neither fire nor resolve."}
  - interval: 1m
    input_series:
      - {series: treering_alert_send_failures_total, values: 0x59 1+1x60}
      - {series: treering_alerts_dropped_total, values: 0x120}
    alert_rule_test:
      - {alertname: TreeringAlertsUndelivered, eval_time: 59m}
      - alertname: TreeringAlertsUndelivered
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Alerts do not reach an Alertmanager."}
