//! A runtime for each kind of work, so that none waits in another's queue. All keep the process's
//! priority: see [`super::governor`].

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

pub struct Threads {
    /// The map and the leases.
    pub control: Runtime,
    /// Every socket, and the writers' logs.
    pub sockets: Runtime,
    /// Checking the parts that gateways send.
    pub tables: Runtime,
    /// Decompressing, decoding and routing write requests.
    pub gateway: Runtime,
    /// Flushes and compactions.
    pub background: Runtime,
    pub queries: Runtime,
}

impl Threads {
    pub fn start(cores: usize) -> io::Result<Self> {
        Ok(Self {
            control: runtime("control", 1)?,
            sockets: runtime("sockets", cores.div_ceil(2).clamp(2, 8))?,
            tables: runtime("tables", cores)?,
            gateway: runtime("gateway", cores)?,
            background: runtime("background", cores.max(2))?,
            queries: runtime("queries", cores.max(2))?,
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

fn runtime(name: &str, threads: usize) -> io::Result<Runtime> {
    Builder::new_multi_thread().thread_name(name).worker_threads(threads).enable_all().build()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_work_yields_its_cores_to_other_programs() {
        let threads = Threads::start(2).unwrap();
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        for runtime in threads.handles() {
            let found = runtime.spawn(async move {
                [niceness(), tokio::task::spawn_blocking(niceness).await.unwrap()]
            });
            assert_eq!(runtime.block_on(found).unwrap(), [niceness(); 2]);
        }
    }
}
