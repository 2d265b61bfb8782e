//! Telling a table of its gaps, so that it acknowledges nothing that they would hide.

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Semaphore, SemaphorePermit};
use treering_core::{Error, Result, Signal};
use treering_log::Slot;

use super::{Database, Shared, replay::SLOTS_AT_ONCE};

/// How many times their bytes in the log a gap's records are taken to need while they are loaded.
const LOADING_COPIES: u64 = 8;

/// Lets gaps load together only while they are small, so that a writer can let large ones go before the next.
pub(super) struct GapRoom {
    free_kib: Semaphore,
    all_kib: u32,
}

impl GapRoom {
    pub fn new(memory_bytes: u64) -> Self {
        let all_kib = u32::try_from(memory_bytes >> 10).unwrap_or(u32::MAX).max(1);
        Self { free_kib: Semaphore::new(all_kib as usize), all_kib }
    }

    async fn enter(&self, signal: Signal, slots: &[Slot]) -> Option<SemaphorePermit<'_>> {
        // A slot that no footer describes is lost, and takes nothing.
        let described = slots.iter().filter(|slot| slot.is_described());
        let bytes: u64 = described.filter_map(|slot| slot.extent(signal)).map(|own| own.1).sum();
        let kib = ((bytes * LOADING_COPIES) >> 10).min(self.all_kib.into());
        self.free_kib.acquire_many(kib as u32).await.ok()
    }
}

impl Database {
    pub(super) async fn withhold_gaps(&self, signal: Signal) -> Result<()> {
        let Shared { budget, gap_room, .. } = &*self.shared;
        for (loaded, gap) in self.manifest().table(signal).unfilled_gaps().enumerate() {
            let slots = match gap.described_slots(&self.cx.data, self.target.database).await {
                Err(Error::Stale(_) | Error::Corrupt(_)) => continue,
                slots => slots?,
            };
            let _room = gap_room.enter(signal, &slots).await;
            if loaded > 0 && budget.is_tight() {
                tracing::warn!(database = %self.target.database, "no memory is left to load further gaps");
                break;
            }
            let fetch = async |slot| {
                let records = self.fetch(signal, &slot).await?.into_iter().flatten();
                Result::<_>::Ok(Vec::from_iter(records.filter_map(|own| own.packed.open().ok())))
            };
            let records = stream::iter(slots).map(fetch).buffered(SLOTS_AT_ONCE);
            let (list, cause) = (gap.files.list().clone(), Error::Corrupt(gap.cause.clone()));
            self.tables[signal as usize].withhold(list, records.try_concat().await?, cause).await?;
            self.measure_memory();
        }
        Ok(())
    }

    /// For a writer that would otherwise have no room for new records.
    pub fn forget_withheld(&self) {
        for (index, entry) in self.manifest().tables.iter().enumerate() {
            if !entry.gaps.is_empty() && self.tables[index].forget_withheld() {
                tracing::warn!(database = %self.target.database, "no memory is left to compare new records with a gap's");
                self.measure_memory();
                let held_bytes = self.memory_bytes.lock()[index];
                self.state.update(|state| {
                    let table = &mut state.tables[index];
                    table.resident_bytes = table.resident_bytes.min(held_bytes);
                    table.emptied_bytes = table.emptied_bytes.min(held_bytes);
                });
            }
        }
    }
}
