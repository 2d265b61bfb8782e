# Adds Kubernetes's container logs to otel-collector.yaml, in the Collector's contrib or k8s build:
#   otelcol-contrib --config otel-collector.yaml --config otel-collector-files.yaml
extensions:
  # Keeps each file's offset across restarts.
  file_storage: {directory: /var/lib/otelcol, create_directory: true}

receivers:
  filelog:
    include: [/var/log/pods/*/*/*.log]
    start_at: beginning
    storage: file_storage
    include_file_path: true
    # With this position each line counts once, although it is read again or has a twin.
    include_file_record_offset: true
    retry_on_failure: {enabled: true, max_elapsed_time: 0}
    # Takes each line's time from the file. For other files, use a parser with a `timestamp`.
    operators: [{type: container}]

service:
  extensions: [file_storage]
  pipelines:
    logs/files: {receivers: [filelog], processors: [memory_limiter, batch], exporters: [otlphttp]}
