# An OpenTelemetry Collector, in its contrib or k8s build, that passes all three signals on. OTLP/gRPC
# works on the same port. otel-collector-files.yaml reads log files, and gives each line a position so
# that counts are exact.
extensions:
  # This folder must outlast the Collector's restarts.
  file_storage: {directory: /var/lib/otelcol, create_directory: true}

receivers:
  otlp:
    protocols:
      grpc: {endpoint: localhost:4317}
      http: {endpoint: localhost:4318}

# Add no batch processor: it acknowledges records before they are queued, and has no limit in bytes.
processors:
  # Refuses new records, which their senders retry, before the memory is exhausted.
  memory_limiter: {check_interval: 1s, limit_percentage: 80, spike_limit_percentage: 20}

exporters:
  # Newer Collectors ask for the name otlp_http, which older ones do not know.
  otlphttp:
    endpoint: http://treering:9400
    compression: zstd
    headers:
      Authorization: Bearer ${env:TREERING_TOKEN}
    sending_queue:
      # Each signal has 2 GiB on disk. When that is full, senders wait instead of losing records.
      storage: file_storage
      sizer: bytes
      queue_size: 2147483648
      block_on_overflow: true
      # A write is answered once it is in the bucket, so keep more requests in flight.
      num_consumers: 32
      # A batch that gets 413 is dropped, and histograms grow many times as they are decoded.
      batch: {flush_timeout: 1s, sizer: bytes, min_size: 1048576, max_size: 4194304}
    # Retries never end. They are safe: a record that arrives twice is stored once.
    retry_on_failure: {initial_interval: 1s, max_elapsed_time: 0s}

service:
  extensions: [file_storage]
  pipelines:
    metrics: {receivers: [otlp], processors: [memory_limiter], exporters: [otlphttp]}
    logs: {receivers: [otlp], processors: [memory_limiter], exporters: [otlphttp]}
    traces: {receivers: [otlp], processors: [memory_limiter], exporters: [otlphttp]}
