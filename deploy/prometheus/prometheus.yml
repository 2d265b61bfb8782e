# Sends all that this Prometheus scrapes to Treering, and watches Treering itself.
global:
  external_labels:
    # For an HA pair, give each its own value. Both are stored, and read as one series.
    __replica__: a

remote_write:
  - url: http://treering:9400/api/v1/write
    authorization:
      credentials_file: /etc/prometheus/treering-token
    send_exemplars: true
    send_native_histograms: true
    queue_config:
      # A write is answered once it is in the bucket, so keep more samples in flight.
      capacity: 20000
      max_samples_per_send: 5000
      max_shards: 100

rule_files: [alerts.yml]

scrape_configs:
  # Each node has its own figures, so scrape every one and not their load balancer.
  - job_name: treering
    scrape_interval: 15s
    dns_sd_configs:
      - {names: [_http._tcp.treering-nodes.default.svc.cluster.local], type: SRV}
