# For one cluster, scraped as job="treering". docs/operations.md says what to do about each.
groups:
  - name: treering
    rules:
      - alert: TreeringDown
        expr: absent(up{job="treering"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No Treering node answers.
      - alert: TreeringWritesFailing
        expr: |
          sum by (signal) (rate(treering_failed_writes_total{cause="unavailable"}[2m]))
            > 0.05 * sum by (signal) (rate(treering_write_duration_seconds_count[2m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Writes of {{ $labels.signal }} get 503 or time out, and senders drop data once they give up.
      - alert: TreeringMapStale
        expr: treering_map_age_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read the map from the bucket."
      - alert: TreeringNoCoordinator
        expr: max(treering_coordinator) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node coordinates, so writes stop when they reach the horizon.
      - alert: TreeringRecordsRefused
        expr: sum by (signal, reason) (increase(treering_refused_records_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Records of {{ $labels.signal }} were refused for good, as {{ $labels.reason }}.
      - alert: TreeringRequestsRefused
        expr: |
          sum by (signal, cause) (increase(treering_failed_writes_total{cause!="unavailable"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Whole requests of {{ $labels.signal }} were refused for good, as {{ $labels.cause }}.
      - alert: TreeringWritesDenied
        expr: sum(increase(treering_denied_requests_total{right="write"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Writes keep being denied for their credentials or tenant, and senders drop them.
      - alert: TreeringWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(treering_write_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One write in a hundred waits over a second, so senders may fall behind.
      - alert: TreeringQueriesFailing
        expr: |
          sum by (api) (rate(treering_query_duration_seconds_count{status=~"5..|499"}[5m]))
            > 0.05 * sum by (api) (rate(treering_query_duration_seconds_count[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of {{ $labels.api }} queries fail or time out.
      - alert: TreeringStoreFailing
        # PUTs apart, since few are sent while they hang, and reads would outnumber them.
        expr: |
          sum(rate(treering_store_failures_total[5m])) > 0.05 * sum(rate(treering_store_requests_total[5m]))
            or sum(rate(treering_store_failures_total{operation="put"}[5m]))
              > 0.05 * sum(rate(treering_store_requests_total{operation="put"}[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of requests to the object store, or of its PUTs, fail or hang.
      - alert: TreeringFlushesFailing
        expr: increase(treering_flush_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot flush, and will refuse writes when its memory is full."
      - alert: TreeringCompactionBehind
        expr: sum(treering_compaction_backlog_bytes) > 2^30 and sum(deriv(treering_compaction_backlog_bytes[30m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The compaction backlog keeps growing, so queries read more files.
      - alert: TreeringNeedsWriters
        expr: max(treering_wanted_writers) > count(treering_databases_owned > 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The load calls for more writers than are writing.
      - alert: TreeringStandbysCold
        # The median, since a standby that lacks memory is warm for a moment whenever it tries again.
        expr: quantile_over_time(0.5, treering_cold_standbys[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is a cold standby, so the loss of one writer may stop writes."
      - alert: TreeringRulesFailing
        expr: sum(increase(treering_rule_failures_total[5m])) + sum(increase(treering_rule_group_times_missed_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Rules fail or fall behind, so their alerts may not fire.
      - alert: TreeringRulesHeldUp
        # A group that is held up waits about once a second, or once in each timeout of what it waits for.
        expr: sum(increase(treering_rule_group_waits_total[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A rule group is not being evaluated, so its alerts can neither fire nor resolve.
      - alert: TreeringAlertsUndelivered
        expr: sum(increase(treering_alert_send_failures_total[5m])) + sum(increase(treering_alerts_dropped_total[5m])) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Alerts do not reach an Alertmanager.
