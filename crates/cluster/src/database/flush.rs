//! Flushing one table: freeze, write files, and move the signal's replay point past them.
//!
//! Signals flush apart, so that a storm of logs does not cut metrics into small files.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};
use treering_core::{FileMeta, Result, Signal};

use super::{Database, State, TableState, manifest::Position};

const FIRST_RETRY: Duration = Duration::from_millis(100);
const LAST_RETRY: Duration = Duration::from_secs(2);
/// About the most that a table holds for each byte of its log.
const MEMORY_PER_LOG_BYTE: u64 = 2;
const TIDY_EVERY_BYTES: u64 = 1 << 20;

impl Database {
    pub(super) async fn keep_tidying(self: Arc<Self>, signal: Signal) -> Result<()> {
        let applied_bytes = |state: &State| state.tables[signal as usize].applied_bytes;
        loop {
            let due_bytes = self.state.read(applied_bytes) + TIDY_EVERY_BYTES;
            self.state.until(|state| applied_bytes(state) >= due_bytes).await;
            self.tables[signal as usize].tidy().await?;
            self.measure_memory();
        }
    }

    pub(super) async fn keep_flushing(self: Arc<Self>, signal: Signal) -> Result<()> {
        let (index, flush_bytes) = (signal as usize, self.cx.config.flush_bytes);
        // An epoch's databases fill alike, and their uploads, if in step, would delay every log.
        let mut due_bytes = flush_bytes - self.cx.random() % (flush_bytes / 2 + 1);
        // So would one database's three signals, whose timers start together.
        let mut lead = self.cx.config.flush_interval / 8 * index as u32;
        loop {
            let flush_at = self.state.find(|state| state.tables[index].flush_at).await;
            let is_urgent = |state: &State| {
                let table = &state.tables[index];
                table.flush_at != Some(flush_at)
                    || table.applied_bytes - table.frozen_bytes >= due_bytes
            };
            let wait = flush_at.saturating_sub(self.cx.now() + lead);
            let _ = timeout(wait, self.state.until(is_urgent)).await;
            // The flush of what was replayed is due at once, and so sets no signal apart.
            if !flush_at.is_zero() {
                lead = Duration::ZERO;
            }
            self.flush(signal).await?;
            due_bytes = flush_bytes;
        }
    }

    async fn flush(&self, signal: Signal) -> Result<()> {
        let index = signal as usize;
        let (position, sequence, caught_up) = self.freeze(index);
        let (stem, files) = self.write_frozen(signal, sequence).await?;
        let (bytes, time) =
            (files.iter().map(|file| file.size).sum::<u64>(), self.cx.view.map().time);
        let change = |next: &mut super::Manifest| {
            let table = &mut next.tables[index];
            table.files = table.files.iter().cloned().chain(files).collect();
            for (table, _) in next.tables.iter_mut().zip(caught_up).filter(|pair| pair.1) {
                table.replay_from = table.replay_from.max(position);
            }
            next.next_sequence = next.next_sequence.max(sequence + 1);
            next.last_flush = Some(time);
        };
        self.commit(change, Some(signal)).await?;
        self.release_stem(&stem);
        self.measure_memory();
        let held_bytes = self.memory_bytes.lock()[index];
        self.state.update(|state| {
            let table = &mut state.tables[index];
            table.flushed_bytes = table.frozen_bytes;
            // What arrived during the flush is no bloat, though a storm brings plenty.
            let arrived_bytes = table.unflushed_bytes() * MEMORY_PER_LOG_BYTE;
            table.resident_bytes = held_bytes.saturating_sub(arrived_bytes);
        });
        self.cx.count(|counters| {
            counters.flushes += 1;
            counters.flushed_bytes += bytes;
        });
        Ok(())
    }

    /// Freezes a table between two slots. Returns that place, the flush's sequence, and which
    /// signals will have nothing unflushed before the place: an idle one must not pin the log.
    fn freeze(&self, index: usize) -> (Position, u64, [bool; 3]) {
        let applied_below = self.applied_below.lock();
        self.tables[index].freeze();
        self.state.update(|state| {
            let is_flushed = |table: &TableState| table.unflushed_bytes() == 0 && !table.is_damaged;
            let mut caught_up = state.tables.each_ref().map(is_flushed);
            caught_up[index] = true;
            let table = &mut state.tables[index];
            (table.frozen_bytes, table.flush_at) = (table.applied_bytes, None);
            state.next_sequence += 1;
            let position = Position { token: self.target.token, slot: *applied_below };
            (position, state.next_sequence - 1, caught_up)
        })
    }

    async fn write_frozen(&self, signal: Signal, sequence: u64) -> Result<(String, Vec<FileMeta>)> {
        let mut retry_after = FIRST_RETRY;
        loop {
            // A failed attempt's PUT may land later, so the next one takes new names.
            let stem = self.take_stem();
            let out = self.cx.files(self.target.database).writer(stem.clone());
            match self.tables[signal as usize].flush(sequence, &out).await {
                Ok(files) => return Ok((stem, files)),
                Err(error) if error.is_transient() => {
                    tracing::warn!(database = %self.target.database, %error, "a flush failed");
                    self.cx.count(|counters| counters.flush_failures += 1);
                    self.release_stem(&stem);
                }
                Err(error) => return Err(error),
            }
            sleep(retry_after).await;
            retry_after = (retry_after * 2).min(LAST_RETRY);
        }
    }
}
