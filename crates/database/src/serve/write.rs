//! A part's way through a database: checked by its table, logged, and then applied.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use treering_core::{Changes, Error, Result, Signal, TimeRange, Timestamp};
use treering_engine::{Bounds, ErasedOf, Fate, Log, Outcome, Together, mixed};
use treering_map::{
    Token,
    message::{Piece, Share, load_of},
};
use treering_wal::{Landing, Landings, Packed, is_text};

use crate::{Database, open::fill::is_sequential};

/// Writes are refused once a table's flushes are this many behind, which bounds a replay. That stops
/// nearly every request in the cluster, so it is the second figure if a writer could replay that much.
const MAX_FLUSHES_BEHIND: [f64; 2] = [3.0, 8.0];
/// What a row of samples has beyond this is mostly labels.
const SAMPLE_ROW_BYTES: usize = 64;
const WAKES_PER_FLUSH: u64 = 256;
/// Long enough for the log to notice, and too short for a second slot.
const HURRY_FOR: Duration = Duration::from_millis(20);

/// The log as one table sees it.
struct Appender<'a> {
    database: &'a Database,
    signal: Signal,
    /// The part being written, which most tables log as it is, and the form in which it came.
    part: Bytes,
    packed: Packed,
    pieces: &'a [Piece],
    has_logged: AtomicBool,
}

/// A part whose shares its table has looked at.
pub struct Offered<'a> {
    /// Each share's bytes and fate.
    pub shares: Vec<Bytes>,
    pub fates: Vec<Fate<'a>>,
    /// Ends when the fates that wait for the record hold.
    pub durable: BoxFuture<'a, Result<()>>,
}

impl Appender<'_> {
    /// Runs a table's write so that the table changes only by records that precede the release. It can
    /// then go on as a follower's.
    async fn before_release<T>(&self, write: impl Future<Output = Result<T>>) -> Result<T> {
        let mut write = pin!(write);
        poll_fn(|context| {
            let needs_pass = !self.has_logged.load(Ordering::Relaxed);
            let _pass = needs_pass.then(|| self.database.stream.pass()).transpose()?;
            write.as_mut().poll(context)
        })
        .await
    }
}

impl Log for Appender<'_> {
    fn append(&self, record: Bytes, time: TimeRange) -> BoxFuture<'static, Result<()>> {
        let is_as_it_came = std::ptr::eq(&*record, &*self.part) || record == self.part;
        let rows = self.pieces.iter().map(|piece| piece.rows as usize).sum();
        let packed = match is_as_it_came && self.packed.is_compressed {
            true => Some(self.packed.clone()),
            false => (!is_text(self.signal, &record, rows)).then(|| Packed::plain(record.clone())),
        };
        self.has_logged.store(true, Ordering::Relaxed);
        let digests = || self.pieces.iter().map(|piece| piece.digest).collect();
        let digests = (is_as_it_came && !is_sequential(self.signal)).then(digests).flatten();
        self.database.stream.append(
            self.signal,
            (record, packed),
            time,
            digests.unwrap_or_default(),
        )
    }

    fn database(&self) -> treering_core::DatabaseId {
        self.database.target.database
    }

    fn now(&self) -> Timestamp {
        self.database.cx.view.map().time
    }

    fn lost_samples(&self) -> TimeRange {
        self.database.manifest().lost_samples.unwrap_or(TimeRange::EMPTY)
    }

    fn version_5_from(&self) -> Timestamp {
        self.database.cx.view.map().start_of(treering_map::version::FENCED_UPGRADE)
    }
}

/// A record's size as flushes count it. Never zero, so that a count of bytes shows any record.
pub(crate) fn weight(length: usize) -> u64 {
    length as u64 + 4
}

/// A byte of labels costs little more than one of lines. At a sample's weight, a wave of new series would
/// leave all lines and spans to the owners that have no large metric.
fn load_of_part(signal: Signal, bytes: usize, pieces: &[Piece]) -> u64 {
    let dense = bytes.min(pieces.iter().map(|piece| piece.rows as usize * SAMPLE_ROW_BYTES).sum());
    load_of(signal, dense) + (bytes - dense) as u64
}

/// What the log remembers these pieces by.
fn names(pieces: &[Piece], salt: u128) -> impl Iterator<Item = u128> {
    pieces.iter().filter_map(move |piece| Some(piece.digest? ^ salt))
}

/// Marks ranges that overlap together, but a late record's apart from the live ones'.
pub(crate) fn mark(changes: &mut Changes, token: Token, mut times: Vec<TimeRange>) {
    times.retain(|time| !time.is_empty());
    times.sort_unstable_by_key(|time| time.start);
    times.dedup_by(|next, joined| {
        let touches = next.start <= joined.end;
        *joined = if touches { joined.hull(*next) } else { *joined };
        touches
    });
    times.into_iter().for_each(|time| changes.mark(token.0, time));
}

impl Database {
    /// A tenant may go up to one flush further behind, by its `leeway` from 0 to 1.
    pub fn check_room(&self, signal: Signal, leeway: f64) -> Result<()> {
        let index = signal as usize;
        let now = self.cx.now();
        let unflushed = self.state.read(|state| state.tables[index].unflushed_bytes());
        let flushes = |bytes: u64| bytes as f64 / self.cx.config.flush_bytes as f64;
        let [least, most] = MAX_FLUSHES_BEHIND;
        let allowed = flushes(self.cx.config.memory_bytes / 4 * 3).clamp(least, most);
        if flushes(unflushed) >= allowed + leeway {
            let signal = signal.as_str();
            let database = self.target.database;
            Err(Error::Overloaded(format!("flushes of {signal} in database {database} are behind")))
        } else {
            self.stream.check_room(now)
        }
    }

    /// The positions of the pieces that have lately come before. Those of samples were stored whole, and
    /// need only a [`Self::barrier`]. The log leaves out a record of lines or spans that has no others.
    pub fn repeats_among(&self, signal: Signal, pieces: &[Piece]) -> Vec<usize> {
        if pieces.iter().any(|piece| piece.digest.is_none()) {
            return Vec::new();
        }
        self.stream.recall(signal, names(pieces, self.salt(signal)))
    }

    /// Changes the digests of samples whenever any are taken away.
    fn salt(&self, signal: Signal) -> u128 {
        let last_removal = || self.changes[signal as usize].lock().last_removal();
        if is_sequential(signal) { last_removal().into() } else { 0 }
    }

    /// Opens a part, and counts its load.
    fn appender<'a>(
        &'a self,
        signal: Signal,
        packed: Packed,
        pieces: &'a [Piece],
    ) -> Result<Appender<'a>> {
        let now = self.cx.now();
        if let Err(moved @ Error::Stale(_)) = self.stream.check_room(now) {
            return Err(moved);
        }
        let part = packed.open()?;
        self.load.lock().add(part.len() as u64, now);
        self.weighted_load.lock().add(load_of_part(signal, part.len(), pieces), now);
        Ok(Appender { database: self, signal, part, packed, pieces, has_logged: false.into() })
    }

    /// Takes all of a part's shares as far as the log's queue, in one record, but for those that must
    /// go through [`Self::write`].
    pub fn write_together<'a>(
        &'a self,
        signal: Signal,
        (packed, shares, mut pieces): (Packed, &[Share], &[Piece]),
        bounds: Bounds,
    ) -> Result<Offered<'a>> {
        let log = self.appender(signal, packed, pieces)?;
        let parts = mixed::split(&log.part)?;
        if parts.len() != shares.len() {
            return Err(Error::Corrupt("a part has other shares than its message lists".into()));
        }
        let salt = self.salt(signal);
        let pass = self.stream.pass()?;
        let Together { applied, fates } =
            self.tables[signal as usize].write_together(&parts, bounds, &log);
        drop(pass);
        let mut is_awaited = applied.is_some();
        let mut stored_whole = Vec::new();
        for (share, fate) in shares.iter().zip(&fates) {
            let of_share = pieces.split_off(..share.pieces as usize).unwrap_or_default();
            if let Fate::Decided(Ok(outcome)) = fate
                && outcome.incomplete.is_empty()
            {
                is_awaited = true;
                if is_sequential(signal) && outcome.refusals.is_empty() {
                    stored_whole.extend(names(of_share, salt));
                }
            }
        }
        let durable = Box::pin(async move {
            let has_logged = OptionFuture::from(applied).await.transpose()?.is_some();
            if is_awaited {
                self.confirm_write(has_logged).await?;
            }
            if !stored_whole.is_empty() {
                self.stream.remember(signal, stored_whole.into_iter());
            }
            Ok(())
        });
        Ok(Offered { shares: parts, fates, durable })
    }

    /// Writes one tenant's part, for which its table may have to read files.
    pub async fn write(
        &self,
        signal: Signal,
        (packed, pieces): (Packed, &[Piece]),
        bounds: Bounds,
    ) -> Result<Outcome> {
        let log = self.appender(signal, packed, pieces)?;
        let salt = self.salt(signal);
        let write = self.tables[signal as usize].write(log.part.clone(), bounds, &log);
        let outcome = log.before_release(write).await?;
        if outcome.incomplete.is_empty() {
            self.confirm_write(log.has_logged.into_inner()).await?;
            if is_sequential(signal) && outcome.refusals.is_empty() {
                self.stream.remember(signal, names(pieces, salt));
            }
        }
        Ok(outcome)
    }

    /// See [`treering_engine::Table::end_emptied`].
    pub(crate) async fn end_emptied(&self, signal: Signal, deleted: &ErasedOf<'_>) -> Result<bool> {
        let log = self.appender(signal, Packed::plain(Bytes::new()), &[])?;
        log.before_release(self.tables[signal as usize].end_emptied(deleted, &log)).await
    }

    /// See [`treering_engine::Table::count_series`]. After the release they are the next owner's to count.
    pub fn count_series(&self) {
        if let Ok(_pass) = self.stream.pass() {
            self.tables[Signal::Metrics as usize].count_series(self.target.database);
        }
    }

    /// Ends when a write whose record, if any, is applied may be acknowledged.
    async fn confirm_write(&self, has_logged: bool) -> Result<()> {
        self.confirmed().await?;
        // A new owner may have deleted what it repeats.
        if has_logged { Ok(()) } else { self.barrier().await }
    }

    /// Ends once a slot that is sent after this call has been stored. No later token had then served
    /// at the time of the call, since it would first have sealed the log or waited for its release.
    pub fn barrier(&self) -> BoxFuture<'static, Result<()>> {
        self.stream.barrier()
    }

    /// Says how long the requests of a record that has just joined the log's queue have waited.
    pub fn note_waited(&self, waited: Duration) {
        self.stream.note_waited(waited);
    }

    /// Has the next slot leave before its tick.
    pub fn hurry(&self) {
        self.stream.hurry(self.cx.now() + HURRY_FOR);
    }

    pub(crate) async fn keep_applying(self: Arc<Self>, mut landings: Landings) -> Result<()> {
        loop {
            let landing = landings.recv().await.unwrap_or_else(|| Err(self.target.moved()))?;
            self.apply(&landing)?;
            let waiters = landing.records.into_iter().flatten().map(|record| record.waiter);
            waiters.chain(landing.repeats).for_each(|waiter| _ = waiter.send(()));
            self.measure_memory();
            if landing.is_last {
                self.state.update(|state| state.is_drained = true);
                return Ok(());
            }
        }
    }

    /// Makes one slot's records visible.
    fn apply(&self, landing @ Landing { slot, records, .. }: &Landing) -> Result<()> {
        let mut applied = self.applied.lock();
        for (index, records) in
            records.iter().enumerate().filter(|(_, of_signal)| !of_signal.is_empty())
        {
            let times = records.iter().map(|record| record.time).collect();
            mark(&mut self.changes[index].lock(), self.target.token, times);
            records.iter().try_for_each(|record| self.tables[index].apply(record.plain.clone()))?;
            self.changes[index].lock().publish();
        }
        applied.note(landing);
        let now = self.cx.now();
        let weights = Signal::ALL.map(|signal| {
            let table = &self.tables[signal as usize];
            let records = records[signal as usize].iter();
            records.map(|record| weight(table.weight(&record.plain))).sum::<u64>()
        });
        // A database has about twenty tasks that wait on its state, and few slots matter to any of them.
        let step = (self.cx.config.flush_bytes / WAKES_PER_FLUSH).max(1);
        self.state.update_quietly_unless(|state| {
            let mut matters = false;
            state.applied_below = slot + 1;
            for (table, bytes) in state.tables.iter_mut().zip(weights).filter(|pair| pair.1 > 0) {
                matters |= table.is_quiet
                    || table.flush_at.is_none()
                    || table.applied_bytes % step + bytes >= step;
                table.applied_bytes += bytes;
                table.last_write = now;
                table.is_quiet = false;
                table.flush_at.get_or_insert(now + self.cx.config.flush_interval);
            }
            matters
        });
        self.slots.update(|()| ());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_weigh_less_than_samples() {
        let load = |signal, bytes| load_of_part(signal, bytes, &[Piece { rows: 10, digest: None }]);
        assert_eq!(load(Signal::Metrics, 100), 4 * load(Signal::Traces, 100));
        assert!(load(Signal::Metrics, 3000) < 2 * load(Signal::Traces, 3000));
    }
}
