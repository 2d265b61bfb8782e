# An OpenTelemetry Collector that passes all three signals on. OTLP/gRPC works on the same port.
# otel-collector-files.yaml reads log files, and gives each line a position so that counts are exact.
receivers:
  otlp:
    protocols:
      grpc: {endpoint: localhost:4317}
      http: {endpoint: localhost:4318}

processors:
  # Refuses new records, which their senders retry, before the queues below exhaust the memory.
  memory_limiter: {check_interval: 1s, limit_percentage: 80, spike_limit_percentage: 20}
  batch: {timeout: 1s, send_batch_size: 8192, send_batch_max_size: 16384}

exporters:
  # Newer Collectors ask for the name otlp_http, which older ones do not know.
  otlphttp:
    endpoint: http://treering:9400
    compression: zstd
    headers:
      Authorization: Bearer ${env:TREERING_TOKEN}
    # A write is answered once it is in the bucket, so keep more requests in flight.
    # Each signal's queue holds 30 minutes of batches at up to 40,000 records a second. When it is
    # full, senders wait instead of losing records.
    sending_queue: {num_consumers: 32, queue_size: 9000, block_on_overflow: true}
    # Retries are safe: a record that arrives twice is stored once.
    retry_on_failure: {initial_interval: 1s, max_elapsed_time: 30m}

service:
  pipelines:
    metrics: {receivers: [otlp], processors: [memory_limiter, batch], exporters: [otlphttp]}
    logs: {receivers: [otlp], processors: [memory_limiter, batch], exporters: [otlphttp]}
    traces: {receivers: [otlp], processors: [memory_limiter, batch], exporters: [otlphttp]}
