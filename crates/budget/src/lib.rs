//! A node's budget: the one order in which its work gets cores, memory and the link.
//! `docs/overload.md` states the rule.
//!
//! The map, heartbeats, writes and logs come first, and run on tokio, where writes take [`Turns`].
//! All other work belongs to an [`Account`] of some [`Class`], and gets what they leave. A task finds its account in a
//! thread-local, so code that reads or writes files calls only [`spawn`], [`download`] and
//! [`upload`]. Outside a node these are plain tokio.

mod account;
mod admission;
mod cores;
mod crowd;
mod headroom;
mod jobs;
mod line;
mod link;
mod lock;
mod memory;
mod queue;
pub mod room;
mod task;
#[cfg(test)]
mod tests;
mod turns;
mod worker;
mod writes;

use std::{io, sync::Arc};

use tokio::runtime::Handle;

pub use self::{
    account::{Account, FIRST_LEVEL, Rank, Refusal, least_cost},
    cores::{CpuTime, MachineUse},
    crowd::Topic,
    headroom::Headroom,
    jobs::keep_job_from_resting,
    link::{download, upload},
    lock::Lock,
    memory::HeldReply,
    room::{Credit, LATE},
    task::{Task, give_way, spawn},
    turns::{Turn, Turns, Work},
    writes::WriteThreads,
};
use self::{cores::Cores, link::Link, memory::Memory};

/// Kinds of work, in the order in which they get the link. Cheap queries get cores before flushes do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Takeover,
    Flush,
    /// A query that has used little so far.
    Cheap,
    /// Any other query.
    Heavy,
    Compaction,
}

impl Class {
    pub const ALL: [Self; 5] =
        [Self::Takeover, Self::Flush, Self::Cheap, Self::Heavy, Self::Compaction];

    pub fn as_str(self) -> &'static str {
        ["takeover", "flush", "cheap", "heavy", "compaction"][self as usize]
    }
}

#[derive(Clone, Debug)]
pub struct Config {
    pub cores: usize,
    /// The memory that queries share.
    pub query_bytes: u64,
    /// The most that may be on its way from the store, and the same to it.
    pub link_bytes: u64,
    pub headroom: Headroom,
    pub write_threads: WriteThreads,
    /// Lowers the calling thread's priority in the kernel.
    pub lower_priority: fn(),
}

impl Default for Config {
    fn default() -> Self {
        Self {
            cores: 1,
            query_bytes: 1 << 30,
            link_bytes: 16 << 20,
            headroom: Headroom::default(),
            write_threads: WriteThreads::default(),
            lower_priority: || (),
        }
    }
}

/// Cheap to clone. Its threads last as long as the process.
#[derive(Clone)]
pub struct Budget(Arc<Shared>);

struct Shared {
    cores: Cores,
    memory: Memory,
    downloads: Link,
    uploads: Link,
    /// Drives transfers, and the timers of every task.
    transfers: Handle,
}

impl Budget {
    pub fn start(config: Config, transfers: Handle) -> io::Result<Self> {
        let budget = Self(Arc::new(Shared {
            cores: Cores::new(config.cores, config.write_threads.clone()),
            memory: Memory::new(config.query_bytes, config.headroom),
            downloads: Link::new(config.link_bytes),
            uploads: Link::new(config.link_bytes),
            transfers,
        }));
        budget.start_threads(config.lower_priority)?;
        config.write_threads.read_on(budget.background(Class::Takeover));
        Ok(budget)
    }
}
