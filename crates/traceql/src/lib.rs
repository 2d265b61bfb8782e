//! TraceQL and the Tempo and Jaeger query APIs.
