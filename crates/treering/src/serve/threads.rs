//! A node's threads. All keep the process's priority, but for those that the [`Budget`] has lowered.

use std::io;

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};
use treering_context::{Lane, Spawner};
use treering_core::budget::{self, Account, Budget, Class, Rank, WriteThreads};

use super::args::Shares;

/// A busy thread looks at sockets and timers after so many tasks, which may take milliseconds each.
const TASKS_BETWEEN_POLLS: u32 = 8;
const CORES_PER_RULES_THREAD: usize = 4;
const CORES_PER_TRANSFER_THREAD: usize = 4;
/// This gives a thread a tenth of the weight. With much less, one that holds a lock would keep it too long.
const LOWERED_BY: i32 = 10;

pub struct Threads {
    /// The map and the leases.
    pub control: Runtime,
    /// Clients' connections, and a write's whole way from there to the log's queue.
    pub writes: Runtime,
    /// The log's ticks, and its connections to the store.
    pub log: Runtime,
    /// The connections that carry files, and queries between nodes.
    pub transfers: Runtime,
    /// What rules do between their queries: compiling, alerts and checkpoints.
    pub rules: Runtime,
    /// Everything else.
    pub budget: Budget,
}

impl Threads {
    pub fn start(cores: usize, shares: &Shares) -> io::Result<Self> {
        let write_threads = WriteThreads::default();
        let mut writes = builder("writes");
        // Turns take one for each core and at times one more, so logs and sockets always find one.
        write_threads.watch(&mut writes, cores + 2);
        let mut log = builder("log");
        write_threads.watch(&mut log, 1);
        let transfers = builder("transfers")
            .worker_threads(cores.div_ceil(CORES_PER_TRANSFER_THREAD))
            .build()?;
        let config = budget::Config {
            cores,
            query_bytes: shares.queries,
            link_bytes: shares.link,
            headroom: shares.headroom.clone(),
            write_threads,
            lower_priority,
        };
        Ok(Self {
            control: builder("control").worker_threads(1).build()?,
            log: log.build()?,
            rules: builder("rules")
                .worker_threads(cores.div_ceil(CORES_PER_RULES_THREAD))
                .build()?,
            writes: writes.event_interval(TASKS_BETWEEN_POLLS).build()?,
            budget: Budget::start(config, transfers.handle().clone())?,
            transfers,
        })
    }

    pub fn runtimes(&self) -> treering_rpc::Runtimes {
        let [control, writes, queries] =
            [&self.control, &self.writes, &self.transfers].map(|runtime| runtime.handle().clone());
        treering_rpc::Runtimes { control, writes, queries }
    }

    pub fn lanes(&self) -> Lanes {
        Lanes(self.runtimes(), self.log.handle().clone(), self.budget.clone())
    }

    /// Leaves every thread running until the process exits. The budget's cannot be stopped, and
    /// need the runtimes' timers.
    pub fn abandon(self) {
        std::mem::forget(self);
    }
}

/// Only on Linux has each thread a niceness of its own.
fn lower_priority() {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(LOWERED_BY)
    {
        tracing::debug!(%error, "cannot lower a thread's priority");
    }
}

fn builder(name: &str) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).enable_all();
    builder
}

pub struct Lanes(treering_rpc::Runtimes, tokio::runtime::Handle, Budget);

impl Spawner for Lanes {
    fn spawn(&self, lane: Lane, task: BoxFuture<'static, ()>) {
        let Self(runtimes, log, budget) = self;
        let account = match lane {
            Lane::Control => return drop(runtimes.control.spawn(task)),
            Lane::Log => return drop(log.spawn(task)),
            Lane::Ingest => return drop(runtimes.writes.spawn(task)),
            Lane::Takeover => budget.background(Class::Takeover),
            Lane::Flush => budget.background(Class::Flush),
            Lane::Compaction => budget.background(Class::Compaction),
            Lane::Queries => Account::current().unwrap_or_else(|| budget.query(Rank::default())),
        };
        account.spawn(task).detach();
    }

    fn compaction_time(&self) -> std::time::Duration {
        let Self(.., budget) = self;
        budget.cpu_time()[Class::Compaction as usize].total
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Serve {
        #[command(flatten)]
        args: crate::serve::args::Args,
    }

    #[test]
    fn no_work_yields_its_cores_to_other_programs() {
        let args = Serve::parse_from(["serve", "--store", "s3://bucket"]).args;
        let threads = Threads::start(2, &args.shares()).unwrap();
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        for lane in [
            Lane::Control,
            Lane::Log,
            Lane::Ingest,
            Lane::Takeover,
            Lane::Flush,
            Lane::Compaction,
            Lane::Queries,
        ] {
            let (tell, told) = std::sync::mpsc::channel();
            threads.lanes().spawn(lane, Box::pin(async move { tell.send(niceness()).unwrap() }));
            assert_eq!(told.recv().unwrap(), niceness());
        }
        for runtime in [&threads.transfers, &threads.rules] {
            let found = runtime.spawn(async move {
                [niceness(), tokio::task::spawn_blocking(niceness).await.unwrap()]
            });
            assert_eq!(runtime.block_on(found).unwrap(), [niceness(); 2]);
        }
        threads.abandon();
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn on_a_machine_of_its_own_queries_yield_their_cores_to_writes() {
        let args = Serve::parse_from(["serve", "--store", "s3://bucket"]).args;
        let threads = Threads::start(2, &args.shares()).unwrap();
        threads
            .budget
            .observe_machine(budget::MachineUse { is_main_user: true, ..Default::default() });
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let found = [Lane::Control, Lane::Log, Lane::Ingest, Lane::Queries].map(|lane| {
            let (tell, told) = std::sync::mpsc::channel();
            threads.lanes().spawn(lane, Box::pin(async move { tell.send(niceness()).unwrap() }));
            told.recv().unwrap()
        });
        assert_eq!(found, [niceness(), niceness(), niceness(), (niceness() + LOWERED_BY).min(19)]);
        threads.abandon();
    }
}
