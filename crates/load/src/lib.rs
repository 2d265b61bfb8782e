//! A load generator and benchmark that speak only public protocols.
//!
//! [`data`] invents a company's telemetry, and [`wire`] turns it into the request bodies that agents send. Nothing here
//! depends on the storage crates, so the same load drives other stores.

pub mod data;
pub mod wire;
