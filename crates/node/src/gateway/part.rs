//! One database's rows of a request, as its gateway keeps them until they are durable.

use std::borrow::Cow;

use treering_core::{Batch, DatabaseId, Error, Result, Timestamp};
use treering_map::{Holding, Map};
use treering_wal::Packed;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    ack_times::Journey,
    bundle::{Sender, pack},
};

#[derive(Clone)]
pub(super) struct Part<'a> {
    pub database: DatabaseId,
    pub rows: Cow<'a, [u32]>,
    pub oldest: Timestamp,
    pub newest: Timestamp,
    /// Left plain if it is small, for the outbox to join with others.
    pub encoded: Packed,
    pub digest: Option<u128>,
    /// The rising positions in `rows` of those that the owner has asked for in full.
    pub complete: Vec<u32>,
    /// Its trips that did not end it.
    pub journey: Journey,
}

impl<'a> Part<'a> {
    pub fn new(
        batch: &dyn Batch,
        sender: &Sender,
        database: DatabaseId,
        rows: Cow<'a, [u32]>,
    ) -> Result<Self> {
        let places = batch.places();
        let mut oldest = Timestamp::MAX;
        let mut newest = Timestamp::MIN;
        for &row in &*rows {
            let (_, time) = places[row as usize];
            oldest = oldest.min(time);
            newest = newest.max(time);
        }
        let plain = batch.encode(&rows, &[]);
        // A rule that gives an earlier result again may be revising a later one.
        let is_of_rule = sender.fence.is_some_and(|fence| fence.queriers.is_some());
        let digest = (!is_of_rule).then(|| xxh3_128(&plain) ^ u128::from(sender.tenant));
        let encoded = pack(batch.signal(), plain, rows.len());
        batch.hold(encoded.bytes.len())?;
        let journey = Journey::default();
        Ok(Self { database, rows, oldest, newest, encoded, digest, complete: Vec::new(), journey })
    }

    pub fn is_dormant(&self, map: &Map) -> bool {
        matches!(map.holding(self.database), Some(Holding::Dormant(_)))
    }

    /// Encodes it again, with all that its owner lacks of the rows at these positions.
    pub fn add_complete(&mut self, batch: &dyn Batch, positions: &[u32]) -> Result<()> {
        let before = self.complete.len();
        self.complete.extend(positions.iter().filter(|&&at| (at as usize) < self.rows.len()));
        self.complete.sort_unstable();
        self.complete.dedup();
        if self.complete.len() == before {
            let cause = format!("database {} asked again for what it was just sent", self.database);
            return Err(Error::Unavailable(cause));
        }
        let held = self.encoded.bytes.len();
        self.encoded =
            pack(batch.signal(), batch.encode(&self.rows, &self.complete), self.rows.len());
        batch.hold(self.encoded.bytes.len().saturating_sub(held))
    }
}
