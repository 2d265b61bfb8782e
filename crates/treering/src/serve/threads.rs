//! A runtime for each kind of work, so that none waits in another's queue, and the kernel's
//! priorities decide who gets a busy core.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

pub struct Threads {
    /// The map and the leases.
    pub control: Runtime,
    /// Every socket, and the writers' logs.
    pub sockets: Runtime,
    /// Checking the parts that gateways send. Ahead of the gateway, so that begun work ends first.
    pub tables: Runtime,
    /// Decompressing, decoding and routing write requests.
    pub gateway: Runtime,
    /// Flushes and compactions. Level with the gateway, since writes stop if these fall behind.
    pub background: Runtime,
    pub queries: Runtime,
}

impl Threads {
    pub fn start(cores: usize) -> io::Result<Self> {
        Ok(Self {
            control: runtime("control", 1, 0)?,
            sockets: runtime("sockets", cores.div_ceil(2).clamp(2, 8), 0)?,
            tables: runtime("tables", cores, 1)?,
            gateway: runtime("gateway", cores, 2)?,
            background: runtime("background", cores.max(2), 2)?,
            queries: runtime("queries", cores.max(2), 5)?,
        })
    }

    /// Of the runtimes that move data.
    pub fn handles(&self) -> Vec<Handle> {
        [&self.sockets, &self.tables, &self.gateway, &self.background, &self.queries]
            .map(|runtime| runtime.handle().clone())
            .into()
    }

    /// Stops without waiting for work that nobody needs any more.
    pub fn abandon(self) {
        let Self { control, sockets, tables, gateway, background, queries } = self;
        [control, sockets, tables, gateway, background, queries]
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

fn runtime(name: &str, threads: usize, niceness: i32) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(threads)
        // Only on Linux is niceness a thread's own. Failing to yield the core is harmless.
        .on_thread_start(move || {
            _ = cfg!(target_os = "linux").then(|| rustix::process::nice(niceness))
        })
        .enable_all()
        .build()
}
