//! Storage for log lines.
