//! Which tables flush early when a writer holds too much: the largest, and no more than it takes.
//!
//! Tables then take turns, and each flush is about twice the mean table. If all flushed at once, the
//! flushes would be many and small just when the node is busiest. See `journal/early-flushes.md`.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use treering_core::Signal;

use crate::{Database, Shared};

/// No table is flushed for less than this part of its database's share of the memory.
const LEAST_PART: u64 = 128;

impl Database {
    /// By signal, the memory that a flush would free.
    pub(crate) fn flushable_bytes(&self) -> [u64; 3] {
        let mut held = *self.memory_bytes.lock();
        let samples = &mut held[Signal::Metrics as usize];
        *samples = samples.saturating_sub(*self.series_bytes.lock());
        held
    }
}

/// Starts the flushes that keep a writer's open databases within its memory.
pub fn relieve_memory(Shared { cx, budget, .. }: &Shared, databases: &[Arc<Database>]) {
    let memory_bytes = cx.config.memory_bytes;
    let least_bytes = memory_bytes / LEAST_PART / databases.len().max(1) as u64;
    let mut excess = budget.excess_bytes();
    let mut by_memory = Vec::new();
    let mut by_log = Vec::new();
    for database in databases {
        let flushable = database.flushable_bytes();
        database.state.read(|state| {
            for (index, table) in state.tables.iter().enumerate() {
                let unfrozen = table.applied_bytes - table.frozen_bytes;
                if table.flush_at == Some(Duration::ZERO) {
                    excess = excess.saturating_sub(flushable[index]);
                } else if table.unflushed_bytes() > 0 {
                    let share = unfrozen as f64 / table.unflushed_bytes() as f64;
                    let staying = (flushable[index] as f64 * share) as u64;
                    excess = excess.saturating_sub(flushable[index].saturating_sub(staying));
                    by_memory.push((staying, &**database, index));
                    by_log.push((unfrozen, &**database, index));
                }
            }
        });
    }
    // Tables pack their lines and spans, but the next owner must first hold them all unpacked.
    let logged: u64 = by_log.iter().map(|table| table.0).sum();
    by_memory.retain(|table| table.0 >= least_bytes);
    flush_largest(by_log, logged.saturating_sub(memory_bytes / 8 * 5));
    flush_largest(by_memory, excess);
}

fn flush_largest(mut tables: Vec<(u64, &Database, usize)>, mut excess: u64) {
    tables.sort_by_key(|table| Reverse(table.0));
    for (bytes, database, index) in tables {
        if excess == 0 {
            return;
        }
        database.state.update(|state| state.tables[index].flush_now());
        excess = excess.saturating_sub(bytes);
    }
}
