//! Hands this node's series to the next epoch's databases, so that a cutover brings no new ones.
//!
//! Seeds are parts like any other: their new owner logs them, and its followers read them there. No
//! record rests on them. A series that is missed is merely new later.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{TryStreamExt, future::try_join_all};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout_at},
};
use treering_core::{
    Batch, DatabaseId, Error, Result, Timestamp, budget::keep_job_from_resting, nanos,
};
use treering_engine::Seeds;
use treering_map::{Epoch, Map, timers::WRITE_DEADLINE};
use treering_wal::Packed;

use super::{Gateway, Part, route::Routed};

/// What a database gains is still sent for so long after the cutover.
const LAST_UNTIL: Duration = Duration::from_secs(60);
/// One that has had no whole round, as after an outage, is tried for as long as its series are active.
const FIRST_UNTIL: Duration = Duration::from_secs(3600);
/// A batch is answered a tick and a PUT later, so this holds a node to about 100,000 series a second.
const MOST_IN_FLIGHT: u32 = 32 << 10;
/// Longer labels count as several series in flight. This is for an ample workspace.
const BYTES_PER_SERIES: usize = 1024;
/// Seeds compete with writes for the takers' ticks, so they are spread over half of the time that is
/// left. But they go no slower than this.
const LONGEST_PER_SERIES: Duration = Duration::from_micros(100);
/// Timers are coarser than a small batch's time, so this much of a delay is made up for.
const CATCH_UP: Duration = Duration::from_millis(100);
/// Attempts at a part of seeds, which outlast a failover.
/// A part that waited for longer would hold back the seeds of every other database.
const MOST_ATTEMPTS: usize = 3;

/// The next epoch's databases that are passed over until the next round.
type Stuck = Mutex<BTreeSet<DatabaseId>>;

/// One old range's rows go to a few new ones.
fn parts(next: &Epoch, batch: &dyn Batch) -> Vec<Part<'static>> {
    let mut routed = Routed::default();
    routed.add(next, std::slice::from_ref(&(0..batch.places().len() as u32)), batch.places());
    let part = |(database, rows): (DatabaseId, &[u32])| Part {
        database,
        rows: rows.to_vec().into(),
        oldest: Timestamp::MAX,
        newest: Timestamp::MIN,
        encoded: Packed::of_rows(batch.signal(), batch.encode(rows, &[]), rows.len()),
        digest: None,
        complete: Vec::new(),
        journey: Default::default(),
    };
    routed.iter().map(part).collect()
}

/// The epoch after a database's, while that takes its seeds from the ordinal `since` on.
fn seeded_epoch(map: &Map, database: DatabaseId, since: u32) -> Option<&Epoch> {
    let next = map.epoch(database.epoch + 1)?;
    let until = if since == 0 { FIRST_UNTIL } else { LAST_UNTIL };
    (next.announced..next.start.plus_nanos(nanos(until))).contains(&map.time).then_some(next)
}

impl Gateway {
    /// Sends what each database has gained, once for each map. It takes one database at a time, which
    /// bounds the labels that are held.
    pub async fn keep_seeding(self: Arc<Self>) {
        // Its pace makes up for no delay, and the cutover's writes pay for each seed that is late.
        keep_job_from_resting();
        loop {
            let map = self.cx.view.map();
            let stuck = Stuck::default();
            let seeded =
                self.writer.open_databases().into_iter().filter_map(|(target, database)| {
                    let next = seeded_epoch(&map, target.database, *database.seeded_below.lock())?;
                    Some((target, Arc::downgrade(&database), next))
                });
            let mut left = Vec::from_iter(seeded);
            // It never slows within a round, or each database would take half of the time left anew.
            let mut pace = LONGEST_PER_SERIES;
            while let Some((target, database, next)) = left.pop() {
                let Some(open) = database.upgrade() else { continue };
                let since = *open.seeded_below.lock();
                let (seeds, until) = open.seeds(since);
                drop(open);
                let notice = next.start.0.saturating_sub(self.cx.view.map().time.0).max(0) as u64;
                let others =
                    left.iter().filter_map(|entry| Some(entry.1.upgrade()?.unseeded_series()));
                let series = others.fold(until.saturating_sub(since), u32::saturating_add);
                pace = pace.min(Duration::from_nanos(notice / 2) / series.max(1));
                // The next owner of a database that has moved goes on after the last round that ended.
                let is_needless = |map: &Map| {
                    !map.grants(target.database, target.token)
                        || seeded_epoch(map, target.database, since).is_none()
                };
                tokio::select! {
                    biased;
                    _ = self.cx.view.until(is_needless) => {}
                    outcome = self.send_seeds(next, seeds, pace, &stuck) => match outcome {
                        Ok(()) => {
                            database.upgrade().inspect(|database| *database.seeded_below.lock() = until);
                        }
                        Err(error) => {
                            tracing::warn!(database = %target.database, %error, "seeding the next epoch failed");
                        }
                    },
                }
            }
            self.cx.view.until(|newer| newer.generation > map.generation).await;
        }
    }

    /// Takes `pace` for each series.
    async fn send_seeds(
        &self,
        next: &Epoch,
        seeds: Seeds,
        pace: Duration,
        stuck: &Stuck,
    ) -> Result<()> {
        let room = &Semaphore::new(MOST_IN_FLIGHT as usize);
        let mut due_at = Instant::now();
        let bytes_per_series = self.cx.config.workspace.scaled(BYTES_PER_SERIES).max(1);
        let paced = seeds.and_then(|batch| {
            let series = MOST_IN_FLIGHT.min(batch.places().len() as u32);
            let leaves_at = due_at.max(Instant::now() - CATCH_UP);
            due_at = leaves_at + pace * series;
            async move {
                sleep_until(leaves_at).await;
                let parts = parts(next, &*batch);
                let bytes: usize = parts.iter().map(|part| part.encoded.plain_length()).sum();
                let weight = ((bytes / bytes_per_series) as u32).clamp(series, MOST_IN_FLIGHT);
                Ok((batch, parts, room.acquire_many(weight).await))
            }
        });
        let missed = &Mutex::new(None);
        let send = async |(batch, parts, _room): (Box<dyn Batch>, Vec<Part<'static>>, _)| {
            try_join_all(parts.iter().map(|part| self.deliver_seeds(&*batch, part, stuck))).await?;
            if let Some(part) = parts.iter().find(|part| stuck.lock().contains(&part.database)) {
                *missed.lock() = Some(part.database);
            }
            Ok(())
        };
        paced.try_for_each_concurrent(None, send).await?;
        let missed = *missed.lock();
        missed.map_or(Ok(()), |id| Err(Error::Unavailable(format!("database {id} takes no seeds"))))
    }

    /// Sends a part again while its owner is busy or changing, and in the end calls its database `stuck`.
    async fn deliver_seeds(&self, batch: &dyn Batch, part: &Part<'_>, stuck: &Stuck) -> Result<()> {
        for _ in 0..MOST_ATTEMPTS {
            if stuck.lock().contains(&part.database) {
                break;
            }
            let deadline = Instant::now() + WRITE_DEADLINE;
            match timeout_at(deadline, self.deliver(batch, part.clone(), None, deadline)).await {
                Ok(Err(error)) if error.is_transient() => sleep_until(deadline).await,
                Ok(outcome) => return outcome.map(drop),
                Err(_) => {}
            }
        }
        stuck.lock().insert(part.database);
        Ok(())
    }
}
