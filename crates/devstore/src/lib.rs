//! A local S3-compatible store that injects faults. `docs/internals/devstore.md` is its manual.
//!
//! A request passes through `server` (counting and faults), `s3` (the protocol), `objects` (atomic conditions) and
//! `disk`. Its body is copied once, into `blocks`.

mod blocks;
mod disk;
mod effort;
mod faults;
mod latency;
mod objects;
mod s3;
mod server;
mod stats;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use tokio::net::TcpListener;

pub use effort::{Effort, Histogram};
pub use faults::{Delay, Fault, Faults, Operation, Rule};
pub use latency::Latency;
pub use stats::Stats;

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
    /// The memory for objects, beyond which large PUTs are refused [default: 85% of the machine's]
    #[arg(long, value_name = "SIZE", conflicts_with = "dir")]
    pub memory_limit: Option<bytesize::ByteSize>,
    /// Time added to every request: fixed (50ms), uniform in a range (20ms..200ms), or like S3's with its rate
    /// caps (s3 or s3-cold)
    #[arg(long, default_value = "0s")]
    pub latency: Latency,
}

/// Serves until the process ends. No shutdown is needed, because every write is complete when it is answered.
pub async fn run(args: Args) -> anyhow::Result<()> {
    if args.memory {
        // Socket buffers and small objects are not in blocks, and must not meet fresh memory either.
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    }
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
        let usual_limit = || effort::machine_memory_bytes() / 100 * 85;
        let blocks = blocks::Blocks::new(args.memory_limit.map_or_else(usual_limit, |size| size.0));
        let task = tokio::spawn(server::serve(listener, objects, blocks, args.latency));
        Ok(Self { address, task })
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
