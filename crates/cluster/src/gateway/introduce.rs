//! Tells the next epoch's databases of series that they will soon be sent, as writers ask.
//!
//! Nobody waits for an introduction or repeats one: a series that misses it is merely new later.

use treering_core::{Batch, DatabaseId, Timestamp};

use super::{Gateway, bundle::Parcel, route::Split};
use crate::{
    protocol::message::{PartHead, Target},
    wal::Packed,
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
        let Some(next) = map.epoch(database.epoch + 1) else { return };
        // One old range's rows go to a few new ones.
        let mut split = Split::new(next, 0);
        rows.for_each(|row| split.add(row, batch.places()[row as usize].0));
        for (database, rows) in split.finish() {
            let Some(lease) = next.holdings[database.range as usize].leases().next() else {
                continue;
            };
            let Some(part) = batch.introduce(&rows) else { continue };
            let part = Packed::of_rows(part, rows.len());
            let target = Target { database, token: lease.token };
            let head = PartHead::new(target, batch, Timestamp::MIN, &part);
            let parcel = Parcel { head, part: part.bytes, loose_rows: None, waiter: None };
            self.outbox.post(&map, [(lease.member, parcel)]);
        }
    }
}
