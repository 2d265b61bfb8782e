//! One database's handle on its writer's log.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::{mpsc::UnboundedReceiver, oneshot};
use treering_core::{Error, Result, Signal, TimeRange};
use treering_map::{Token, message::Target};

use super::{
    Landing, Log, Packed, Source,
    queue::{FULL_SLOT_BYTES, Pass, Queued},
    recent::Recent,
};

/// A record that is yet to be compressed counts as this many times smaller.
const USUAL_SHRINKAGE: usize = 4;
/// Writes are refused while a slot has been in flight this long and this many bytes wait with
/// it. Otherwise every write would outwait its sender, and the log would carry only retries.
const BEHIND_AFTER: Duration = Duration::from_millis(1500);
const BEHIND_BYTES: usize = 32 << 20;

/// Gives a database its share of each stored slot, or the error that ended the log. Dropping it
/// fails the records that are not yet applied.
pub type Landings = UnboundedReceiver<Result<Landing>>;

/// Dropping it releases the database.
pub struct Stream {
    pub source: Source,
    pub(super) log: Arc<Log>,
    pub(super) target: Target,
}

impl Stream {
    /// An owner confirms its claim only after this. Otherwise its mark could take the place of a
    /// successor's that the store has lost.
    pub async fn until_marked(&self) {
        self.log.queue.until(|queue| queue.is_marked).await;
    }

    /// From now on each slot says where the logs of the database's earlier owners end.
    pub fn repeat_seals(&self, seals: Vec<(Token, u64)>) {
        self.log.queue.update(|queue| queue.set_seals(self.target, seals));
    }

    /// Fails unless a record that is appended now can be expected to be stored soon.
    pub fn check_room(&self, now: Duration) -> Result<()> {
        self.log.queue.read(|queue| {
            if !queue.takes_records(self.target) {
                return Err(self.target.moved());
            }
            let bytes =
                || queue.in_flight.iter().map(|flight| flight.1).sum::<usize>() + queue.bytes;
            let is_slow = queue
                .in_flight
                .front()
                .is_some_and(|&(left_at, _)| now > left_at + BEHIND_AFTER.mul_f32(queue.stretch()));
            if is_slow && bytes() > BEHIND_BYTES {
                let cause =
                    "a writer's log is behind: the object store, or the link to it, is slow";
                return Err(Error::Overloaded(cause.into()));
            }
            Ok(())
        })
    }

    /// A record that is appended while this is held comes before the release.
    pub fn pass(&self) -> Result<Pass> {
        self.log.queue.read(|queue| queue.pass(self.target)).ok_or_else(|| self.target.moved())
    }

    /// Gives a record its place. It is compressed unless it is given `packed`. The future ends when
    /// the record's [`Landing`] has been applied. It is left out if it has `digests`, and all are recent.
    pub fn append(
        &self,
        signal: Signal,
        (plain, packed): (Bytes, Option<Packed>),
        time: TimeRange,
        digests: Vec<u128>,
    ) -> BoxFuture<'static, Result<()>> {
        let bytes =
            packed.as_ref().map_or(plain.len() / USUAL_SHRINKAGE, |packed| packed.bytes.len());
        let packed = Arc::new(packed.map_or_else(OnceLock::new, OnceLock::from));
        let (waiter, applied) = oneshot::channel();
        let target = self.target;
        let queued = Queued { plain: plain.clone(), packed: packed.clone(), time, waiter };
        self.log.queue.update_quietly_unless(|queue| {
            let was_idle = !queue.has_work();
            queue.push((target, signal), queued, bytes, digests, self.log.cx.now());
            was_idle || queue.bytes >= FULL_SLOT_BYTES
        });
        Box::pin(async move {
            packed.get_or_init(|| Packed::compressed(&plain));
            drop((packed, plain));
            applied.await.map_err(|_| target.moved())
        })
    }

    /// Ends when a slot that leaves after this call has been applied. Fails after a release or a seal.
    pub fn barrier(&self) -> BoxFuture<'static, Result<()>> {
        let (waiter, applied) = oneshot::channel();
        let target = self.target;
        self.log.queue.update(|queue| queue.push_barrier(target, waiter));
        Box::pin(async move { applied.await.map_err(|_| target.moved()) })
    }

    /// How far the log is stored, if it has nothing of the database from `slot` on.
    pub fn quiet_from(&self, slot: u64) -> Option<u64> {
        self.log.queue.read(|queue| {
            let is_quiet = queue.takes_records(self.target) && queue.end_of(self.target) <= slot;
            is_quiet.then_some(queue.stored_below).filter(|&end| end > slot)
        })
    }

    /// Notes parts whose records have all been applied, in whatever form they were logged.
    pub fn remember(&self, signal: Signal, digests: impl Iterator<Item = u128>) {
        self.with_recent(signal, |recent, now| {
            digests.for_each(|digest| _ = recent.note(digest, now))
        });
    }

    /// The positions of those that are remembered.
    pub fn recall(&self, signal: Signal, digests: impl Iterator<Item = u128>) -> Vec<usize> {
        let mut found = Vec::new();
        self.with_recent(signal, |recent, now| {
            found.extend(
                digests.enumerate().filter(|entry| recent.has(entry.1, now)).map(|entry| entry.0),
            );
        });
        found
    }

    fn with_recent(&self, signal: Signal, action: impl FnOnce(&mut Recent, Duration)) {
        self.log.queue.update_quietly_unless(|queue| {
            if let Some(recent) = queue.recent((self.target, signal)) {
                action(recent, self.log.cx.now());
            }
            false
        });
    }

    /// Repeats of the records so far are stored again.
    pub fn forget_records(&self) {
        self.log.queue.update(|queue| queue.forget_records(self.target));
    }

    /// Forgets the digests of one signal's records before `slot`.
    pub fn forget_records_below(&self, signal: Signal, slot: u64) {
        self.log.queue.update(|queue| queue.forget_records_below((self.target, signal), slot));
    }

    /// Takes records until the next tick, whose slot is then the last. A successor that is handed
    /// that slot catches the tick after, so that no write waits longer than usual.
    pub fn release(&self) {
        self.log.queue.update(|queue| queue.close(self.target));
    }

    /// Neither the manifest nor its backup needs these slots any more, by signal.
    pub fn note_flushed(&self, below: [u64; 3]) {
        self.log.queue.update(|queue| queue.note_flushed(self.target, below));
    }

    /// Has the log's databases flush, and ends once no slot is left that now has a record of this one.
    pub async fn expunge(&self) {
        let end = self.log.queue.update(|queue| {
            let end = queue.end_of(self.target);
            queue.unwanted_below = queue.unwanted_below.max(end);
            end
        });
        self.log.queue.until(|queue| queue.deleted_below >= end).await;
    }

    /// If an [`Self::expunge`] waits for this database's flush and backup, the slot that it must get past.
    pub fn holds_up(&self) -> Option<u64> {
        self.log
            .queue
            .read(|queue| queue.needs_unwanted(self.target).then_some(queue.unwanted_below))
    }

    /// Says how long the requests of a record that has just been appended have waited. If it has
    /// missed its tick, a slot may leave for it before the next.
    pub fn note_waited(&self, waited: Duration) {
        self.log.catch_up(waited);
    }

    /// Until then slots leave without waiting for a tick, for writes that have waited already.
    pub fn hurry(&self, until: Duration) {
        self.log.queue.update(|queue| queue.hurry_until = until.max(queue.hurry_until));
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.release();
    }
}
