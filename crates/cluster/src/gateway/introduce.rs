//! Tells the next epoch's databases of series that they will soon be sent, as writers ask.
//!
//! Nobody waits for an introduction or repeats one: a series that misses it is merely new later.

use std::collections::BTreeMap;

use treering_core::{Batch, DatabaseId, Timestamp};

use super::{Gateway, bundle::Parcel};
use crate::{
    message::{PartHead, Target},
    packed::Packed,
};

impl Gateway {
    /// Introduces some rows, which `database` has stored, to the epoch after its own.
    pub(super) fn introduce(
        &self,
        batch: &dyn Batch,
        database: DatabaseId,
        rows: impl Iterator<Item = u32>,
    ) {
        let mut rows = rows.peekable();
        if rows.peek().is_none() {
            return;
        }
        let map = self.cx.view.map();
        let Some(next) = map.epochs.iter().find(|epoch| epoch.id > database.epoch) else { return };
        let mut by_range = BTreeMap::<usize, Vec<u32>>::new();
        for row in rows {
            by_range.entry(next.range_of(batch.places()[row as usize].0)).or_default().push(row);
        }
        for (range, rows) in by_range {
            let Some(lease) = next.holdings[range].leases().next() else { continue };
            let Some(part) = batch.introduce(&rows) else { continue };
            let part = Packed::of_rows(part, rows.len());
            let database = DatabaseId { epoch: next.id, range: range as u32 };
            let target = Target { database, token: lease.token };
            let flow = (batch.tenant().seed(), batch.signal());
            let head = PartHead::new(target, flow, Timestamp::MIN, &part);
            let parcel = Parcel { head, part: part.bytes, loose_rows: None, waiter: None };
            self.outbox.post(&map, [(lease.member, parcel)]);
        }
    }
}
