//! When a node may answer from its map.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{join, try_join};
use treering_core::{Error, Result, Timestamp, nanos};
use treering_map::{
    Map, layout,
    safeguard::{self, Safeguard},
    timers::READ_DEADLINE,
};

use super::{Context, rounds::Rounds, within};
use crate::{Lane, store_clock::PRECISION_NANOS};

/// The least time between two reads of the map, and how much longer one waits for the last.
const CONFIRMATION_PACE: (Duration, Duration) =
    (Duration::from_millis(2), Duration::from_millis(50));
/// The same for probes of the store's clock, each of which is a PUT.
const CLOCK_PROBE_PACE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(1));
const POLICY_PACE: (Duration, Duration) = (Duration::from_millis(2), Duration::from_secs(1));
const LEAST_FLOOR_LEAD: Duration = Duration::from_secs(3600);
const CONFIRMATION: &str = "the object store to confirm the map";

/// What reads and final refusals ask the bucket.
///
/// A hypervisor can pause machines together with their clocks, after which an old map looks fresh.
/// Any node, even a new one, may have taken over meanwhile, so no member can vouch for a map.
#[derive(Default)]
pub struct Inquiries {
    map: Rounds<Result<()>>,
    store_time: Rounds<Result<Timestamp>>,
    pub(crate) policy: crate::policy::Known,
}

impl Context {
    /// By both this node's clock and the store's.
    pub fn surely_reached(&self) -> Timestamp {
        self.view.store_time().start.min(self.env.clock.wall())
    }

    /// Records below this are hidden and refused. After a stop it is above the floor, which deletes
    /// and so never jumps. In case every clock is wrong, it leads that only so far.
    pub fn retained_from(&self, map: &Map) -> Timestamp {
        let due = map.time.min(self.surely_reached()).plus_nanos(-nanos(map.retention));
        due.clamp(map.floor, map.floor.plus_nanos(nanos(LEAST_FLOOR_LEAD.max(map.retention / 2))))
    }

    /// A map that holds every change committed before this call, whatever this node's clock says.
    pub async fn current_map(&self) -> Result<Arc<Map>> {
        self.inquiries.map.next().await?;
        Ok(self.view.map())
    }

    /// A time that the store's clock had not passed at this call, whatever this node's clock says.
    pub async fn latest_store_time(&self) -> Result<Timestamp> {
        self.inquiries.store_time.next().await
    }

    /// Runs `read` on a fresh map while the bucket is asked, and again if that has a map that
    /// differs in more than its times.
    pub async fn on_current_map<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Arc<Map>) -> F,
    ) -> Result<T> {
        let map = self.fresh_map().await?;
        if !safeguard::holds(Safeguard::Confirmation) {
            return read(map).await;
        }
        let generation = map.generation;
        let confirmed = async {
            match within(READ_DEADLINE, CONFIRMATION, self.current_map()).await.flatten() {
                Ok(current) if current.changed <= generation => Ok(()),
                other => Err(other),
            }
        };
        match try_join(confirmed, async { Ok(read(map).await) }).await {
            Ok(((), outcome)) => outcome,
            Err(newer) => read(newer?).await,
        }
    }

    /// A map that the bucket has lately confirmed, by this node's clock.
    pub async fn fresh_map(&self) -> Result<Arc<Map>> {
        within(READ_DEADLINE, CONFIRMATION, self.view.fresh()).await
    }

    pub async fn keep_inquiring(self: Arc<Self>) {
        let confirm = || async {
            self.count(|counters| counters.map_polls += 1);
            self.view.poll(&self.control).await.map_err(|error| {
                self.view.poll_soon();
                Error::Unavailable(format!("cannot confirm the map: {error}"))
            })
        };
        let Inquiries { map, store_time, policy } = &self.inquiries;
        let probes = store_time.keep_running(CLOCK_PROBE_PACE, || self.probe_store_time());
        let fetches = policy.fetches.keep_running(POLICY_PACE, || self.fetch_policy());
        join(map.keep_running(CONFIRMATION_PACE, confirm), join(probes, fetches)).await;
    }

    /// The map's own timestamp will not do: its coordinator may have been paused too.
    async fn probe_store_time(self: &Arc<Self>) -> Result<Timestamp> {
        let (path, cx) = (layout::probe(self.random()), self.clone());
        self.control.put_if_absent(&path, Bytes::from("probe").into()).await?;
        let found = self.control.get(&path).await?;
        self.spawn(Lane::Control, async move { _ = cx.control.delete(vec![path]).await });
        let lost = || Error::Unavailable("the object store has lost a probe of its clock".into());
        Ok(found.ok_or_else(lost)?.modified.plus_nanos(PRECISION_NANOS))
    }
}
