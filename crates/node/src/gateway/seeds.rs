//! Hands this node's series to the next epoch's databases, so that a cutover brings no new ones.
//!
//! Seeds are parts like any other: their new owner logs them, and its followers read them there. No
//! record rests on them. A series that is missed is merely new later.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{TryStreamExt, future::try_join_all};
use tokio::time::Instant;
use treering_context::within;
use treering_core::{Batch, DatabaseId, Result, Timestamp, nanos};
use treering_log::Packed;
use treering_map::{Epoch, Map, message::Target, timers::WRITE_DEADLINE};

use super::{Gateway, Part, route::Split};

/// A database that could not be seeded in time is still tried for so long after the cutover.
const LAST_UNTIL: Duration = Duration::from_secs(60);
/// Each takes a slot of the log, so this paces a node to about 100,000 series a second.
const BATCHES_AT_ONCE: usize = 16;

/// One old range's rows go to a few new ones.
fn parts(next: &Epoch, batch: &dyn Batch) -> Vec<Part> {
    let mut split = Split::new(next, 0);
    (0..).zip(batch.places()).for_each(|(row, place)| split.add(row, place.0));
    let part = |(database, rows): (DatabaseId, Vec<u32>)| {
        let encoded = Packed::of_rows(batch.encode(&rows, &[]), rows.len());
        let (oldest, newest) = (Timestamp::MAX, Timestamp::MIN);
        Part { database, rows, oldest, newest, encoded, digest: None }
    };
    split.finish().map(part).collect()
}

/// The epoch after a database's, while that takes seeds.
fn seeded_epoch(map: &Map, database: DatabaseId) -> Option<&Epoch> {
    let next = map.epoch(database.epoch + 1)?;
    (next.announced..next.start.plus_nanos(nanos(LAST_UNTIL))).contains(&map.time).then_some(next)
}

impl Gateway {
    /// Sends what each database has gained, once for each map. It takes one database at a time, which
    /// bounds the labels that are held.
    pub async fn keep_seeding(self: Arc<Self>) {
        let mut sent = BTreeMap::new();
        loop {
            let map = self.cx.view.map();
            sent.retain(|target: &Target, _| map.grants(target.database, target.token));
            let open = self.writer.open_databases().into_iter();
            for (target, database) in
                Vec::from_iter(open.map(|own| (own.0, Arc::downgrade(&own.1))))
            {
                let Some(next) = seeded_epoch(&map, target.database) else { continue };
                let since = sent.entry(target).or_default();
                let Some((seeds, until)) = database.upgrade().map(|own| own.seeds(*since)) else {
                    continue;
                };
                let send = async |batch: Box<dyn Batch>| self.deliver_all(next, &*batch).await;
                match seeds.try_for_each_concurrent(BATCHES_AT_ONCE, send).await {
                    Ok(()) => *since = until,
                    Err(error) => {
                        tracing::warn!(database = %target.database, %error, "seeding the next epoch failed");
                    }
                }
            }
            self.cx.view.until(|newer| newer.generation > map.generation).await;
        }
    }

    async fn deliver_all(&self, next: &Epoch, batch: &dyn Batch) -> Result<()> {
        let parts = parts(next, batch);
        let until = Instant::now() + WRITE_DEADLINE;
        let all = try_join_all(parts.iter().map(|part| self.deliver(batch, part, None, until)));
        within(WRITE_DEADLINE, "the next epoch's owners", all).await?.map(drop)
    }
}
