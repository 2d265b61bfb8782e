//! Tells the next epoch's databases of series that they will soon be sent, as writers ask.
//!
//! Nobody waits for an introduction or repeats one: a series that misses it is merely new later.

use std::collections::BTreeMap;

use treering_core::{Batch, DatabaseId, Timestamp};

use super::Gateway;
use crate::{
    Lane,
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
            let Some((address, part)) = map.address(lease.member).zip(batch.introduce(&rows))
            else {
                continue;
            };
            let Packed { bytes, is_compressed } = Packed::of_rows(part, rows.len());
            let database = DatabaseId { epoch: next.id, range: range as u32 };
            let head = PartHead {
                target: Target { database, token: lease.token },
                signal: batch.signal(),
                tenant: batch.tenant().seed(),
                newest: Timestamp::MIN,
                length: bytes.len() as u64,
                is_compressed,
            };
            let (outbox, address) = (self.outbox.clone(), address.to_owned());
            let send = async move { drop(outbox.send(&address, head, bytes).await) };
            self.cx.spawn(Lane::Ingest, send);
        }
    }
}
