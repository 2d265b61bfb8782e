# For Grafana's provisioning/datasources folder. Set TREERING_TOKEN in Grafana's environment.
apiVersion: 1
datasources:
  - name: Treering metrics
    uid: treering-metrics
    type: prometheus
    access: proxy
    url: http://treering:9400
    jsonData:
      httpHeaderName1: Authorization
      exemplarTraceIdDestinations:
        - {name: trace_id, datasourceUid: treering-traces}
    secureJsonData:
      httpHeaderValue1: Bearer $TREERING_TOKEN

  - name: Treering logs
    uid: treering-logs
    type: loki
    access: proxy
    url: http://treering:9400
    jsonData:
      httpHeaderName1: Authorization
      derivedFields:
        - name: Trace
          matcherType: label
          matcherRegex: trace_id
          url: $${__value.raw}
          datasourceUid: treering-traces
        - name: Trace in the line
          matcherRegex: 'trace_?[iI][dD]\W+([0-9a-f]{32})'
          url: $${__value.raw}
          datasourceUid: treering-traces
    secureJsonData:
      httpHeaderValue1: Bearer $TREERING_TOKEN

  - name: Treering span metrics
    uid: treering-span-metrics
    type: prometheus
    access: proxy
    url: http://treering:9400/span-metrics
    jsonData:
      httpHeaderName1: Authorization
    secureJsonData:
      httpHeaderValue1: Bearer $TREERING_TOKEN

  - name: Treering traces
    uid: treering-traces
    type: tempo
    access: proxy
    url: http://treering:9400
    jsonData:
      httpHeaderName1: Authorization
      streamingEnabled: {search: false, metrics: false}
      serviceMap: {datasourceUid: treering-span-metrics}
      tracesToLogsV2:
        datasourceUid: treering-logs
        filterByTraceID: true
        spanStartTimeShift: -1m
        spanEndTimeShift: 1m
        tags:
          - {key: service.name, value: service_name}
    secureJsonData:
      httpHeaderValue1: Bearer $TREERING_TOKEN
