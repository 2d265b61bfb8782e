//! The stored parts of requests that failed while they waited for dormant databases.
//!
//! A request may span more databases than can be awake together. If each retry needed them all
//! again, it would never be acknowledged, and would keep waking them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use treering_core::{Batch, DatabaseId, Signal, Tenant};
use xxhash_rust::xxh3::xxh3_128;

use super::Part;
use crate::{Map, context::Context, protocol::view::nanos};

/// Since the last retry, which may have gone through other gateways meanwhile.
const KEEP_FOR: Duration = Duration::from_secs(600);
const MAX_RECEIPTS: usize = 50_000;
/// Maps that this node missed for longer may have cut the retention, and raised it again.
const LONGEST_BLIND: Duration = Duration::from_secs(3);

/// Names a part's records, within an era.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Receipt(u64, Tenant, Signal, DatabaseId, u128);

#[derive(Default)]
pub(super) struct Receipts(Mutex<State>);

#[derive(Default)]
struct State {
    used_at: BTreeMap<Receipt, Duration>,
    /// A new one begins whenever records may have been deleted that could be sent again.
    era: u64,
    map: Option<Arc<Map>>,
}

impl State {
    fn follow(&mut self, map: &Arc<Map>) {
        let last = self.map.get_or_insert_with(|| map.clone());
        if map.generation > last.generation {
            let was_blind = map.generation > last.generation + 1
                && map.time > last.time.plus_nanos(nanos(LONGEST_BLIND));
            self.era += u64::from(was_blind || map.floor < last.floor);
            *last = map.clone();
        }
    }
}

impl Receipts {
    pub async fn keep_following(self: Arc<Self>, cx: Arc<Context>) {
        loop {
            let (map, now) = (cx.view.map(), cx.now());
            {
                let mut state = self.0.lock();
                state.follow(&map);
                state.used_at.retain(|_, at| now < *at + KEEP_FOR);
            }
            cx.view.until(|newer| newer.generation > map.generation).await;
        }
    }

    /// The receipt that a part would have, if it was routed by `map`.
    pub fn name(&self, map: &Arc<Map>, batch: &dyn Batch, part: &Part) -> Receipt {
        let (hash, mut state) = (xxh3_128(&part.encoded.bytes), self.0.lock());
        state.follow(map);
        Receipt(state.era, batch.tenant().clone(), batch.signal(), part.database, hash)
    }

    pub fn renew(&self, receipt: &Receipt, now: Duration) -> bool {
        self.0.lock().used_at.get_mut(receipt).map(|at| *at = now).is_some()
    }

    pub fn keep(&self, receipt: Receipt, now: Duration) {
        let mut state = self.0.lock();
        if state.used_at.len() < MAX_RECEIPTS {
            state.used_at.insert(receipt, now);
        }
    }

    pub fn forget(&self, receipts: &[Receipt]) {
        receipts.iter().for_each(|receipt| _ = self.0.lock().used_at.remove(receipt));
    }
}

#[cfg(test)]
mod tests {
    use treering_core::Timestamp;

    use super::*;

    #[test]
    fn receipts_end_when_the_floor_falls_or_may_have_unseen() {
        let mut state = State::default();
        let mut era_after = |generation, time, floor| {
            let [time, floor] = [time, floor].map(Timestamp::from_secs);
            state.follow(&Arc::new(Map { generation, time, floor, ..Map::empty(0, [0; 32]) }));
            state.era
        };
        assert_eq!([era_after(1, 100, 10), era_after(2, 130, 40), era_after(4, 132, 90)], [0; 3]);
        assert_eq!(era_after(5, 133, 43), 1);
        assert_eq!(era_after(8, 150, 60), 2);
    }
}
