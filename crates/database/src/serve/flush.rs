//! Flushing one table: freeze, write files, and move the signal's replay point past them.
//!
//! Signals flush apart, so that a storm of logs does not cut metrics into small files.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use tokio::time::sleep;
use treering_context::Lane;
use treering_core::{FileMeta, Joint, Result, Signal, budget::keep_job_from_resting};
use treering_engine::{Table, with_flushed};

use crate::{
    Database, State, TableState,
    follow::announce::Freeze,
    manifest::{Gap, Manifest, Position},
    open::fill::is_sequential,
};

const FIRST_RETRY: Duration = Duration::from_millis(100);
const LAST_RETRY: Duration = Duration::from_secs(10);
/// About the most that a table holds for each byte of its log.
pub(crate) const MEMORY_PER_LOG_BYTE: u64 = 2;
const AUDITS_PER_INTERVAL: u32 = 5;
const TIDY_EVERY_BYTES: u64 = 1 << 20;
/// A node with more tables than this flushes the small ones less often, so that its PUTs do not
/// follow the number of its databases.
const TIMED_FLUSHES_PER_INTERVAL: u32 = 100;

/// A table that has been frozen between two slots.
struct Frozen {
    position: Position,
    sequence: u64,
    has_records: bool,
    /// The signals that will have nothing unflushed before `position`.
    caught_up: [bool; 3],
}

impl State {
    /// Leaves the table due for another flush, of what came after.
    fn take_inherited_freeze(&mut self, index: usize) -> Option<Frozen> {
        std::mem::take(&mut self.tables[index].has_inherited_freeze).then_some(())?;
        self.next_sequence += 1;
        let position = self.tables[index].frozen_at;
        let caught_up = [0, 1, 2].map(|other| other == index);
        Some(Frozen { position, sequence: self.next_sequence - 1, has_records: true, caught_up })
    }
}

impl Database {
    pub(crate) async fn keep_tidying(self: Arc<Self>, signal: Signal) -> Result<()> {
        // Each reader sorts for itself what is not packed yet.
        keep_job_from_resting();
        let applied_bytes = |state: &State| state.tables[signal as usize].applied_bytes;
        loop {
            let due_bytes = self.state.read(applied_bytes) + TIDY_EVERY_BYTES;
            self.state.until(|state| applied_bytes(state) >= due_bytes).await;
            self.tables[signal as usize].tidy().await?;
            self.measure_memory();
        }
    }

    pub(crate) async fn keep_auditing(self: Arc<Self>, signal: Signal) -> Result<()> {
        let index = signal as usize;
        loop {
            self.state.until(|state| state.tables[index].flush_at.is_some()).await;
            match self.tables[index].audit().await {
                Ok(false) => {}
                Ok(true) => {
                    self.state.update(|state| state.tables[index].flush_now());
                    // An owner that was paused may miss a file that its new owner has compacted.
                    if self.barrier().await.is_ok() {
                        tracing::error!(database = %self.target.database, "a file of labels is lost: run treering fsck");
                    }
                }
                Err(error) => {
                    tracing::warn!(database = %self.target.database, %error, "an audit failed")
                }
            }
            tokio::time::sleep(self.cx.config.flush_interval / AUDITS_PER_INTERVAL).await;
        }
    }

    pub(crate) async fn keep_flushing(self: Arc<Self>, signal: Signal) -> Result<()> {
        let index = signal as usize;
        let flush_bytes = self.cx.config.flush_bytes;
        // An epoch's databases fill alike, and their uploads, if in step, would delay every log.
        let mut due_bytes = flush_bytes - self.cx.random() % (flush_bytes / 2 + 1);
        // A table that was followed keeps its last owner's step. Its node has the takeover's backlog to work off.
        if self.state.read(|state| state.tables[index].is_inherited) {
            due_bytes = flush_bytes;
        }
        loop {
            let flush_at = self.state.find(|state| state.tables[index].flush_at).await;
            let is_urgent = |state: &State| {
                let table = &state.tables[index];
                table.flush_at == Some(Duration::ZERO)
                    || table.applied_bytes - table.frozen_bytes >= due_bytes
            };
            tokio::select! {
                biased;
                () = self.state.until(is_urgent) => {}
                () = self.timed_turn(flush_at) => {}
            }
            Box::pin(self.flush_with_gaps(signal, Vec::new())).await?;
            // The flush of what was replayed is due at once, and so sets no table apart.
            due_bytes = if flush_at.is_zero() { due_bytes } else { flush_bytes };
        }
    }

    async fn timed_turn(&self, due_at: Duration) {
        self.cx.sleep_until(due_at).await;
        let mut next_at = self.shared.timed_flush_at.lock().await;
        self.cx.sleep_until(*next_at).await;
        *next_at = self.cx.now() + self.cx.config.flush_interval / TIMED_FLUSHES_PER_INTERVAL;
    }

    /// About what its tables would hold if they flushed now.
    pub fn lasting_bytes(&self) -> u64 {
        let held = *self.memory_bytes.lock();
        let lasting = |(table, held): (&TableState, u64)| {
            let flushable = table.unflushed_bytes() * MEMORY_PER_LOG_BYTE;
            held.saturating_sub(flushable).max(table.resident_bytes)
        };
        self.state.read(|state| state.tables.iter().zip(held).map(lasting).sum())
    }

    /// Flushes every table that has at least `bytes` in the log, or has grown as if it had, to free
    /// memory. A series' first sample after a flush takes far more memory than log.
    pub fn flush_larger_than(&self, bytes: u64) {
        let held = self.flushable_bytes();
        let is_large = |(table, held): &(&mut TableState, u64)| {
            let logged = table.applied_bytes - table.frozen_bytes;
            let is_flushing = table.frozen_bytes > table.flushed_bytes;
            let has_grown = *held >= bytes * MEMORY_PER_LOG_BYTE;
            logged >= bytes || (logged > 0 && has_grown && !is_flushing)
        };
        self.state.update(|state| {
            state.tables.iter_mut().zip(held).filter(is_large).for_each(|pair| pair.0.flush_now());
        });
    }

    /// Flushes all that has been applied so far.
    pub async fn flush_all(&self) {
        let goals = self.state.update(|state| {
            state.tables.iter_mut().for_each(TableState::flush_now);
            state.tables.each_ref().map(|table| table.applied_bytes)
        });
        let reached = |(table, goal): (&TableState, u64)| table.flushed_bytes >= goal;
        self.state.until(|state| state.tables.iter().zip(goals).all(reached)).await;
    }

    /// The commit that moves the replay point also lists the `gaps` that it moves past.
    pub(crate) async fn flush_with_gaps(&self, signal: Signal, mut gaps: Vec<Gap>) -> Result<()> {
        let index = signal as usize;
        self.tables[index].unpack().await?;
        let Frozen { position, sequence, has_records, caught_up } = self.freeze(index);
        // A resend must outlast the loss of these files.
        self.stream.forget_records_below(signal, position.slot);
        let (stem, files) = match has_records {
            true => self.write_frozen(self.tables[index].clone(), sequence).await?,
            false => Default::default(),
        };
        let bytes = files.iter().map(|file| file.size).sum::<u64>();
        let time = self.cx.view.map().time;
        let change = |next: &mut Manifest| {
            let table = &mut next.tables[index];
            if has_records {
                table.files.set(with_flushed(table.files.list(), files, &stem));
                next.last_flush = Some(time);
            }
            for gap in &mut gaps {
                tracing::error!(database = %self.target.database, error = %gap.error(), "records are lost");
                gap.files =
                    if is_sequential(signal) { table.files.clone() } else { Default::default() };
            }
            table.gaps.append(&mut gaps);
            for (table, _) in next.tables.iter_mut().zip(caught_up).filter(|pair| pair.1) {
                table.replay_from = table.replay_from.max(position);
            }
            next.next_sequence = next.next_sequence.max(sequence + 1);
        };
        self.commit(change, has_records.then_some(signal)).await?;
        self.release_stem(&stem, true);
        self.measure_memory();
        let held_bytes = self.memory_bytes.lock()[index];
        self.state.update(|state| {
            let table = &mut state.tables[index];
            table.flushed_bytes = table.frozen_bytes;
            table.is_damaged = false;
            // What arrived during the flush is no bloat, though a storm brings plenty.
            let arrived_bytes = table.unflushed_bytes() * MEMORY_PER_LOG_BYTE;
            table.resident_bytes = held_bytes.saturating_sub(arrived_bytes);
        });
        self.cx.count(|counters| {
            counters.flushes += u64::from(has_records);
            counters.flushed_bytes += bytes;
        });
        Ok(())
    }

    fn freeze(&self, index: usize) -> Frozen {
        let _between_slots = self.applied.lock();
        if let Some(inherited) = self.state.update(|state| state.take_inherited_freeze(index)) {
            return inherited;
        }
        let has_records = self.state.read(|state| state.tables[index].unflushed_bytes() > 0);
        let notes = has_records.then(|| {
            self.tables[index].freeze();
            self.tables[index].freeze_notes()
        });
        self.state.update(|state| {
            // An idle signal must not keep earlier owners' logs.
            let is_flushed = |table: &TableState| table.unflushed_bytes() == 0 && !table.is_damaged;
            let mut caught_up = state.tables.each_ref().map(is_flushed);
            caught_up[index] = true;
            let table = &mut state.tables[index];
            table.frozen_bytes = table.applied_bytes;
            table.flush_at = None;
            state.next_sequence += 1;
            let position = Position { token: self.target.token, slot: state.applied_below };
            let from = state.manifest.tables[index].replay_from;
            table.last_freeze = notes.flatten().map(|notes| Freeze { from, to: position, notes });
            table.frozen_at = position;
            Frozen { position, sequence: state.next_sequence - 1, has_records, caught_up }
        })
    }

    /// If it got much later, nearly every request would wait for it, as for a takeover.
    fn is_flush_late(&self, state: &State) -> bool {
        let most_bytes = self.cx.config.flush_bytes / 2 * 3;
        state.tables.iter().any(|table| table.unflushed_bytes() >= most_bytes)
            || self.shared.budget.is_nearly_full()
    }

    /// Returns the files, and their stem, which is still in use.
    pub(crate) async fn write_frozen(
        &self,
        table: Arc<dyn Table>,
        sequence: u64,
    ) -> Result<(String, Vec<FileMeta>)> {
        let mut retry_after = FIRST_RETRY;
        loop {
            // A failed attempt's PUT may land later, so the next one takes new names.
            let stem = self.take_stem();
            let table = table.clone();
            let out = self.cx.files(self.target.database).writer(stem.clone());
            let flush = self.counted(async move { table.flush(sequence, &out).await });
            let is_late = self.state.until(|state| self.is_flush_late(state));
            let flushed = escalating(flush, is_late, |lane, work| self.cx.run(lane, work)).await;
            match flushed {
                Ok(files) => return Ok((stem, files)),
                Err(error) if error.is_transient() => {
                    tracing::warn!(database = %self.target.database, %error, "a flush failed");
                    self.cx.count(|counters| counters.flush_failures += 1);
                    self.release_stem(&stem, false);
                }
                Err(error) => {
                    self.release_stem(&stem, false);
                    return Err(error);
                }
            }
            sleep(retry_after).await;
            retry_after = (retry_after * 2).min(LAST_RETRY);
        }
    }
}

/// Runs a flush in the lane of flushes until it is late, and then goes on in that of takeovers.
async fn escalating<T: Clone + Send + Sync + 'static, F: Future<Output = T>>(
    flush: impl Future<Output = T> + Send + 'static,
    is_late: impl Future<Output = ()>,
    run: impl Fn(Lane, BoxFuture<'static, T>) -> F,
) -> T {
    let flush = Joint::new(flush);
    tokio::select! {
        biased;
        flushed = run(Lane::Flush, flush.clone().wait().boxed()) => flushed,
        () = is_late => run(Lane::Takeover, flush.wait().boxed()).await,
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, sync::mpsc, task::Poll};

    use tokio::{sync::oneshot, time::timeout};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_flush_that_turns_late_in_the_middle_of_a_poll_ends() {
        let (turn_late, is_late) = oneshot::channel();
        let (polled, has_polled) = mpsc::channel();
        let mut turn_late = Some(turn_late);
        let flush = poll_fn(move |context| {
            let Some(turn_late) = turn_late.take() else { return Poll::Ready(()) };
            // It yields, and the other lane finds it busy before this poll has returned.
            context.waker().wake_by_ref();
            turn_late.send(()).unwrap();
            has_polled.recv().unwrap();
            Poll::Pending
        });
        let run = |_, mut work: BoxFuture<'static, ()>| {
            let polled = polled.clone();
            let watched = poll_fn(move |context| (work.poll_unpin(context), polled.send(())).0);
            let (task, result) = watched.remote_handle();
            tokio::spawn(task);
            result
        };
        let flushed = escalating(flush, is_late.map(drop), run);
        timeout(Duration::from_secs(20), flushed).await.expect("the flush hangs");
    }
}
