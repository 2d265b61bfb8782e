//! Tells the next epoch's databases of series that they will soon be sent.
//!
//! Nobody waits for an introduction that a write's answer asks for, or repeats it: a series that misses
//! it is merely new later. Those that this node's own tables hand over are sent until they are stored.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{TryStreamExt, future::try_join_all};
use itertools::Itertools;
use tokio::time::Instant;
use treering_context::within;
use treering_core::{Batch, DatabaseId, Result, Round, Timestamp, nanos};
use treering_log::Packed;
use treering_map::{Epoch, Map, message::Target, timers::WRITE_DEADLINE};

use super::{
    Gateway, Part,
    bundle::{Parcel, head_of},
    route::Split,
};

/// The share of paced introductions at which the first round begins.
const FIRST_FROM: f32 = 0.5;
/// The rounds are still tried for so long after a cutover, since their series come seldom.
const LAST_UNTIL: Duration = Duration::from_secs(60);
const ROUNDS: [Round; 3] = [Round::Seniors, Round::Sampled, Round::Awaited];
const BATCHES_AT_ONCE: usize = 8;

/// One old range's rows go to a few new ones.
fn parts(next: &Epoch, batch: &dyn Batch, rows: impl Iterator<Item = u32>) -> Vec<Part> {
    let mut split = Split::new(next, 0);
    rows.for_each(|row| split.add(row, batch.places()[row as usize].0));
    let part = |(database, rows): (DatabaseId, Vec<u32>)| {
        let encoded = Packed::of_rows(batch.introduce(&rows)?, rows.len());
        let (oldest, newest) = (Timestamp::MAX, Timestamp::MIN);
        Some(Part { database, rows, oldest, newest, encoded })
    };
    split.finish().filter_map(part).collect()
}

/// The last round that is due for a database, and the epoch after its own.
fn due_round(map: &Map, database: DatabaseId) -> Option<(Round, &Epoch)> {
    let next = map.epoch(database.epoch + 1)?;
    let share = map.share_to_introduce(next.start);
    if share >= 1.0 || (next.start..next.start.plus_nanos(nanos(LAST_UNTIL))).contains(&map.time) {
        return Some((Round::Awaited, next));
    }
    (share >= FIRST_FROM).then_some((Round::Seniors, next))
}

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
        for Part { database, newest, encoded, .. } in parts(next, batch, rows) {
            let Some(lease) = next.holdings[database.range as usize].leases().next() else {
                continue;
            };
            let target = Target { database, token: lease.token };
            let head = head_of(target, batch, newest, &encoded);
            let parcel = Parcel { head, part: encoded.bytes, loose_rows: None, waiter: None };
            self.outbox.post(&map, [(lease.member, parcel)]);
        }
    }

    /// Takes one database at a time, which bounds the labels that are held.
    pub async fn keep_introducing(self: Arc<Self>) {
        let mut done = BTreeMap::new();
        loop {
            let (map, open) = (self.cx.view.map(), self.writer.open_databases());
            done.retain(|target: &Target, _| map.grants(target.database, target.token));
            let rounds = [None].into_iter().chain(ROUNDS.map(Some)).zip(ROUNDS);
            for ((before, round), (target, database)) in rounds.cartesian_product(&open) {
                let due = due_round(&map, target.database).filter(|due| round <= due.0);
                let Some((_, next)) = due.filter(|_| done.get(target).copied() == before) else {
                    continue;
                };
                let send = async |batch: Box<dyn Batch>| self.deliver_all(next, &*batch).await;
                let batches = database.quiet_series(round);
                match batches.try_for_each_concurrent(BATCHES_AT_ONCE, send).await {
                    Ok(()) => drop(done.insert(*target, round)),
                    Err(error) => {
                        tracing::warn!(database = %target.database, %error, "introductions failed");
                    }
                }
            }
            drop(open);
            self.cx.view.until(|newer| newer.generation > map.generation).await;
        }
    }

    async fn deliver_all(&self, next: &Epoch, batch: &dyn Batch) -> Result<()> {
        let parts = parts(next, batch, 0..batch.places().len() as u32);
        let until = Instant::now() + WRITE_DEADLINE;
        let all = try_join_all(parts.iter().map(|part| self.deliver(batch, part, None, until)));
        within(WRITE_DEADLINE, "the next epoch's owners", all).await?.map(drop)
    }
}
