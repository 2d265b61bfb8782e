//! The write protocols: remote write, OTLP and Loki push.
