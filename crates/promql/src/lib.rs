//! PromQL and the Prometheus query API.
