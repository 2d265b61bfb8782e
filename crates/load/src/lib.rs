//! A load generator and benchmark that speak only public protocols. `docs/benchmark.md` is its manual.
//!
//! [`data`] invents a company's telemetry and [`wire`] turns it into request bodies. `send` delivers them as agents do,
//! `check` asks questions whose answers it recomputes, and `bench` runs both and measures the cost. Nothing here depends on
//! the storage crates, so the same load drives other stores.

mod bench;
mod check;
mod clock;
pub mod data;
mod demo;
mod send;
mod target;
pub mod wire;

pub use bench::{Args, run};
pub use demo::demo;
