//! LogQL and the Loki query API.
