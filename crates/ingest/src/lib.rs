//! The write protocols: Prometheus remote write, OTLP over HTTP and gRPC, and Loki push.
//!
//! A request is admitted against a memory budget, decoded into batches, and handed to a
//! [`Sink`]. The reply waits until every record is durable or refused for good.

mod admission;
pub mod as_sent;
mod body;
mod counts;
mod decoded;
mod gaps;
mod grpc;
mod gzip;
mod http;
mod label_set;
mod ledger;
mod level;
mod lines;
mod loki;
mod lz4;
mod memory;
mod native;
mod otlp;
mod parts;
mod remote_write;
mod samples;
mod service;
mod snappy;
mod spellings;
mod stream_id;
mod throughput;

pub use body::discard;
pub use http::refuse;
pub use ledger::{Ledger, TenantUsage};
pub use otlp::claims;
pub use service::{Config, Ingest};
pub use spellings::{SPELLINGS_FOLDER, check_spellings};
