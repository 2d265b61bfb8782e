//! A local S3-compatible store that injects faults. `docs/devstore.md` is its manual.
//!
//! A request passes through `server` (counting and faults), `s3` (the protocol), `objects` (atomic conditions) and
//! `disk`.

mod disk;
mod faults;
mod objects;
mod s3;
mod server;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use tokio::net::TcpListener;

pub use faults::{Delay, Fault, Faults, Operation, Rule};
pub use server::Stats;

/// The bucket that always exists.
pub const BUCKET: &str = "treering";
/// The secret of every access key id. Ids only tell clients apart, so that a fault can be aimed at one.
pub const SECRET_ACCESS_KEY: &str = "treering-dev-secret";

/// Runs a local S3-compatible store, for development and tests
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Address to listen on. Anyone who can reach it can read, write and inject faults
    #[arg(long, default_value = "127.0.0.1:9000")]
    pub listen: SocketAddr,
    /// Directory that holds the objects. It is created, or reused
    #[arg(long, required_unless_present = "memory")]
    pub dir: Option<PathBuf>,
    /// Keep objects in memory only
    #[arg(long, conflicts_with = "dir")]
    pub memory: bool,
    /// Time added to every request, fixed (50ms) or uniform in a range (20ms..200ms)
    #[arg(long, default_value = "0s")]
    pub latency: Delay,
}

/// Serves until the process ends. No shutdown is needed, because every write is complete when it is answered.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let store = Store::start(args).await?;
    tracing::info!(url = store.url(), bucket = BUCKET, "the store is ready");
    std::future::pending().await
}

/// A store that serves in the background until it is dropped.
pub struct Store {
    address: SocketAddr,
    task: tokio::task::JoinHandle<()>,
}

impl Store {
    pub async fn start(args: Args) -> anyhow::Result<Self> {
        let objects =
            tokio::task::spawn_blocking(move || objects::Objects::open(args.dir.as_deref()))
                .await??;
        let listener = TcpListener::bind(args.listen)
            .await
            .with_context(|| format!("listening on {}", args.listen))?;
        let address = listener.local_addr()?;
        Ok(Self { address, task: tokio::spawn(server::serve(listener, objects, args.latency)) })
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.task.abort();
    }
}
