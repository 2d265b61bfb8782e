//! `treering bench` on its own, for work on this crate without building the rest.

#[derive(clap::Parser)]
struct Command {
    #[command(flatten)]
    args: treering_load::Args,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    // The binary that mounts these may spawn them.
    tokio::spawn(treering_load::run(<Command as clap::Parser>::parse().args)).await?
}
