//! A part's way through a database: checked by its table, logged, and then applied.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use treering_core::{Changes, Error, Result, Signal, TimeRange, Timestamp};
use treering_engine::{Bounds, Log, Outcome};
use treering_map::{
    Token,
    message::{Piece, load_of},
};
use treering_wal::{Landing, Landings, Packed};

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

impl Log for Appender<'_> {
    fn append(&self, record: Bytes, time: TimeRange) -> BoxFuture<'static, Result<()>> {
        let is_as_it_came = std::ptr::eq(&*record, &*self.part);
        let packed = match self.packed.is_compressed {
            true => is_as_it_came.then(|| self.packed.clone()),
            false => Some(Packed::plain(record.clone())),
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

    /// The positions of the pieces that were lately stored whole, and need only a [`Self::barrier`].
    /// A table of samples would have to read its files to tell. For the others a repeat costs no more.
    pub fn repeats_among(&self, signal: Signal, pieces: &[Piece]) -> Vec<usize> {
        self.names_of(signal, pieces)
            .map(|names| self.stream.recall(signal, names))
            .unwrap_or_default()
    }

    /// Digests that change whenever records are taken away.
    fn names_of(&self, signal: Signal, pieces: &[Piece]) -> Option<impl Iterator<Item = u128>> {
        if !is_sequential(signal) || pieces.iter().any(|piece| piece.digest.is_none()) {
            return None;
        }
        let salt = u128::from(self.changes[signal as usize].lock().last_removal());
        Some(pieces.iter().filter_map(move |piece| Some(piece.digest? ^ salt)))
    }

    pub async fn write(
        &self,
        signal: Signal,
        (packed, pieces): (Packed, &[Piece]),
        bounds: Bounds,
    ) -> Result<Outcome> {
        let index = signal as usize;
        let now = self.cx.now();
        if let Err(moved @ Error::Stale(_)) = self.stream.check_room(now) {
            return Err(moved);
        }
        let part = packed.open()?;
        self.load.lock().add(part.len() as u64, now);
        self.weighted_load.lock().add(load_of_part(signal, part.len(), pieces), now);
        let has_logged = AtomicBool::new(false);
        let log =
            Appender { database: self, signal, part: part.clone(), packed, pieces, has_logged };
        let names = self.names_of(signal, pieces);
        let outcome = self.tables[index].write(part, bounds, &log).await?;
        if outcome.incomplete.is_empty() {
            self.confirmed().await?;
            if !log.has_logged.into_inner() {
                // A new owner may have deleted what it repeats.
                self.barrier().await?;
            }
            if let Some(names) = names.filter(|_| outcome.refusals.is_empty()) {
                self.stream.remember(signal, names);
            }
        }
        Ok(outcome)
    }

    /// Ends once a slot that is sent after this call has been stored. No later token had then served
    /// at the time of the call, since it would first have sealed the log or waited for its release.
    pub fn barrier(&self) -> BoxFuture<'static, Result<()>> {
        self.stream.barrier()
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
