//! A load generator and benchmark that speak only public protocols.
//!
//! [`data`] invents a company's telemetry, and [`wire`] turns it into the request bodies that agents send. Nothing here
//! depends on the storage crates, so the same load drives other stores.

pub mod data;
pub mod wire;

/// Sends generated load, checks the answers, and prints the figures
#[derive(Clone, Debug, clap::Args)]
pub struct Args {}

pub async fn run(_args: Args) -> anyhow::Result<()> {
    anyhow::bail!("the benchmark is not built yet")
}

/// Sends an endless small stream of all three signals.
pub async fn demo(_urls: Vec<String>) -> anyhow::Result<()> {
    anyhow::bail!("the demo is not built yet")
}
