//! `treering store` on its own, for work on this crate without building the rest.

#[derive(clap::Parser)]
struct Command {
    #[command(flatten)]
    args: treering_devstore::Args,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    treering_devstore::run(<Command as clap::Parser>::parse().args).await
}
