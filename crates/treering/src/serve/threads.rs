//! A runtime for each kind of work, so that none waits in another's queue, and the kernel's
//! priorities decide who gets a busy core.

use std::io;

use rustix::process::{getpriority_process, setpriority_process};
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
    /// Also level with the gateway. The governor slows them while writes wait.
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
            queries: runtime("queries", cores.max(2), 2)?,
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
    // Not added to each thread's own, which it inherits from whichever thread started it.
    let niceness = getpriority_process(None)? + niceness;
    Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(threads)
        // Only on Linux is niceness a thread's own. Failing to yield the core is harmless.
        .on_thread_start(move || {
            _ = cfg!(target_os = "linux").then(|| setpriority_process(None, niceness))
        })
        .enable_all()
        .build()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queries_and_their_disk_reads_compete_with_other_programs_as_writes_do() {
        let threads = Threads::start(2).unwrap();
        let niceness = || getpriority_process(None).unwrap();
        let of_writes = threads.gateway.spawn(async move { niceness() });
        let of_queries = threads.queries.spawn(async move {
            [niceness(), tokio::task::spawn_blocking(niceness).await.unwrap()]
        });
        let of_writes = threads.sockets.block_on(of_writes).unwrap();
        assert_eq!(threads.sockets.block_on(of_queries).unwrap(), [of_writes; 2]);
    }
}
