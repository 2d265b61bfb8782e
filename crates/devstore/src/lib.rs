//! A local S3-compatible store that injects faults.
