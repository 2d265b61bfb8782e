//! The stored parts of requests that failed while they waited for dormant databases.
//!
//! A request may span more databases than can be awake together. If each retry needed them all
//! again, it would never be acknowledged, and would keep waking them.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use treering_core::{Batch, DatabaseId, Revision, Signal, Tenant};
use xxhash_rust::xxh3::xxh3_128;

use super::Part;

/// Since the last retry, which may have gone through other gateways meanwhile.
const KEEP_FOR: Duration = Duration::from_secs(600);
const MAX_RECEIPTS: usize = 50_000;

/// Names a part's records.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Receipt(Tenant, Signal, DatabaseId, u128);

impl Receipt {
    pub fn of(batch: &dyn Batch, part: &Part) -> Self {
        Self(batch.tenant().clone(), batch.signal(), part.database, xxh3_128(&part.encoded.bytes))
    }
}

#[derive(Default)]
pub(super) struct Receipts(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each with its database's last removal before the part was stored, and when it was last used.
    kept: BTreeMap<Receipt, (Revision, Duration)>,
    pruned_at: Duration,
}

impl Receipts {
    /// The part is still stored if its database has had no removal after this one.
    pub fn renew(&self, receipt: &Receipt, now: Duration) -> Option<Revision> {
        let mut state = self.0.lock();
        let (removal, used_at) = state.kept.get_mut(receipt)?;
        *used_at = now;
        Some(*removal)
    }

    pub fn keep(&self, receipt: Receipt, removal: Revision, now: Duration) {
        let mut state = self.0.lock();
        if now >= state.pruned_at + KEEP_FOR / 10 {
            state.kept.retain(|_, (_, used_at)| now < *used_at + KEEP_FOR);
            state.pruned_at = now;
        }
        if state.kept.len() < MAX_RECEIPTS || state.kept.contains_key(&receipt) {
            state.kept.insert(receipt, (removal, now));
        }
    }

    pub fn forget(&self, receipts: &[Receipt]) {
        receipts.iter().for_each(|receipt| _ = self.0.lock().kept.remove(receipt));
    }
}
