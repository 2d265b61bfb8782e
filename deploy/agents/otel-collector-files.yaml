# Adds Kubernetes's container logs to otel-collector.yaml:
#   otelcol-contrib --config otel-collector.yaml --config otel-collector-files.yaml \
#     --feature-gates=stanza.synchronousLogEmitter
# Without that gate, a crash loses the lines that are read and not yet queued.
receivers:
  filelog:
    include: [/var/log/pods/*/*/*.log]
    start_at: beginning
    # Keeps each file's offset across restarts.
    storage: file_storage
    include_file_path: true
    # With this position each line counts once, although it is read again or has a twin.
    include_file_record_offset: true
    # Two machines' files can have the same positions. Set NODE_NAME to a name that outlasts a
    # restart, which that of the Collector's own pod does not.
    resource:
      host.name: ${env:NODE_NAME:-unknown}
    retry_on_failure: {enabled: true, max_elapsed_time: 0}
    # Takes each line's time from the file. For other files, use a parser with a `timestamp`.
    operators: [{type: container}]

service:
  pipelines:
    logs/files: {receivers: [filelog], processors: [memory_limiter], exporters: [otlphttp]}
