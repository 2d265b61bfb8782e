//! The map, leases and fenced single-writer databases.
