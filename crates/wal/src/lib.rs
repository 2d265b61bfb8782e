//! A writer's write-ahead log, which all its databases share. `docs/internals/log.md` describes it.
//!
//! In a store that loses nothing, durability rests on conditional writes alone, and on no lease or clock.

mod batches;
mod end;
mod fence;
mod fetch;
mod format1;
mod log;
mod packed;
mod queue;
mod recent;
mod replayers;
mod scan;
mod slot;
mod stream;
mod tails;

use std::{fmt, ops::Range, sync::Arc, time::Duration};

pub use end::check_end;
pub use fetch::fetch;
use log::Log;
pub use log::MAX_SLOTS_IN_FLIGHT;
use object_store::path::Path;
pub use packed::{Packed, is_text};
pub use queue::{Landing, Pass};
pub use replayers::Replayers;
pub use scan::{Owners, Scanner, Slot, close_log, is_seal, mark_collected, owners_in};
use serde::{Deserialize, Serialize};
pub use slot::Record;
pub use stream::{Landings, Stream};
pub use tails::{Tail, Tails};
use treering_context::Context;
use treering_core::budget::Lock;
use treering_map::{MemberId, layout, message::Target};

/// A process starts a new log whenever its last has been sealed or has no open database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId {
    pub member: MemberId,
    pub number: u32,
}

impl LogId {
    pub fn folder(self) -> Path {
        layout::writers().join(self.to_string()).join("log")
    }

    pub fn end(self) -> Path {
        layout::log_ends().join(self.to_string())
    }

    /// The object that says whether the log is open or sealed.
    pub fn mark(self) -> Path {
        layout::seal_marks().join(self.to_string())
    }

    /// The log whose folder lies in `writer`, or whose end or mark that is.
    pub fn parse(writer: &Path) -> Option<Self> {
        let (member, number) = writer.filename()?.split_once('-')?;
        let member = MemberId(u64::from_str_radix(member, 16).ok()?);
        Some(Self { member, number: number.parse().ok()? })
    }
}

impl fmt::Display for LogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.member, self.number)
    }
}

/// Where one owner of a database logged its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// None lies before slot `from`.
    Shared { log: LogId, from: u64 },
    /// A log of its own, with the slot of its seal if that is known.
    Format1 { end: Option<u64> },
}

impl Source {
    pub fn folder(self, owner: Target) -> Path {
        match self {
            Self::Shared { log, .. } => log.folder(),
            Self::Format1 { .. } => format1::folder(owner),
        }
    }

    pub fn log(self) -> Option<LogId> {
        if let Self::Shared { log, .. } = self { Some(log) } else { None }
    }
}

/// This node's logs. Only the last takes new databases.
pub struct Wal {
    cx: Arc<Context>,
    /// With the number of the next.
    logs: Lock<(Vec<Arc<Log>>, u32)>,
}

impl Wal {
    pub fn new(cx: Arc<Context>) -> Self {
        Self { cx, logs: Lock::default() }
    }

    /// Gives a database its place. It may append once its manifest lists [`Stream::source`].
    pub fn attach(&self, target: Target) -> (Stream, Landings) {
        let (logs, next) = &mut *self.logs.lock();
        // A log whose databases were all taken away has probably been sealed unnoticed.
        if let Some(stream) = logs.last().and_then(|log| log.attach(target)) {
            return stream;
        }
        logs.retain(|log| !log.queue.read(|queue| queue.is_finished()));
        let (log, stream) =
            Log::start(&self.cx, LogId { member: self.cx.id, number: *next }, target);
        logs.push(log);
        *next += 1;
        stream
    }

    /// When the slot left that took what was queued at `queued_at`, and when it and all before it were
    /// stored. If that is not stored yet, it is the last one that is.
    pub fn flight_of(&self, queued_at: Duration) -> Range<Duration> {
        let of = |log: &Arc<Log>| log.queue.read(|queue| queue.flight_from(queued_at));
        self.logs.lock().0.last().map(of).unwrap_or_default()
    }

    /// Of the last few slots, among those that were stored after `moment`.
    pub fn longest_flight_since(&self, moment: Duration) -> Duration {
        let of = |log: &Arc<Log>| log.queue.read(|queue| queue.longest_flight_since(moment));
        self.logs.lock().0.last().map(of).unwrap_or_default()
    }

    /// How many times longer than usual writes should be waited for, since the store is slow.
    pub fn stretch(&self) -> f32 {
        self.logs.lock().0.last().map_or(1.0, |log| log.queue.read(|queue| queue.stretch()))
    }

    fn all(&self) -> Vec<Arc<Log>> {
        self.logs.lock().0.clone()
    }

    /// The databases that have been released, and whose slots are kept for their new owners.
    pub fn released(&self) -> Vec<Target> {
        self.all().iter().flat_map(|log| log.queue.read(|queue| queue.released())).collect()
    }

    /// No manifest lists a released database's part of the log any more.
    pub fn forget(&self, target: Target) {
        self.all().iter().for_each(|log| log.queue.update(|queue| queue.forget(target)));
    }

    /// Waits until a database's release is stored, or never can be.
    pub async fn until_released(&self, target: Target) {
        for log in self.all() {
            log.queue.until(|queue| !queue.awaits_release(target)).await;
        }
    }
}
