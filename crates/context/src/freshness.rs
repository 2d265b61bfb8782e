//! When a node may answer from its map.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{join4, try_join},
};
use parking_lot::Mutex;
use tokio::time::timeout;
use treering_core::{Error, Result, Timestamp, policy::Age};
use treering_map::{
    Map, MemberId, layout,
    message::Request,
    safeguard::{self, Safeguard},
    timers::{FRESH_FOR, READ_DEADLINE},
};

use super::{
    Context,
    rounds::{Rounds, Spacing},
    within,
};
use crate::{Lane, store_clock::PRECISION_NANOS};

const fn spacing(least_millis: u64, most_millis: u64, at_once: usize) -> Spacing {
    let least = Duration::from_millis(least_millis);
    let most = Duration::from_millis(most_millis);
    Spacing { least, shared: most, most, at_once }
}

const MAP_READS: Spacing = spacing(2, 40, 6);
const SHARER_CALLS: Spacing = spacing(1, 8, 64);
/// Each is a PUT.
const CLOCK_PROBES: Spacing = spacing(500, 500, 4);
/// How many members share one's reads of the map. This bounds the calls that it gets.
const MEMBERS_PER_SHARER: usize = 64;
const POLICY_PACE: (Duration, Duration) = (Duration::from_millis(2), Duration::from_secs(1));
/// A node that wakes from a pause has read the map within this time.
const WAKING: Duration = Duration::from_secs(1);
const CONFIRMATION: &str = "the object store to confirm the map";

/// What reads and final refusals ask the bucket.
///
/// A hypervisor can pause machines together with their clocks, after which an old map looks fresh.
/// Any node, even a new one, may have taken over meanwhile, so no member can vouch for a map.
/// One can only read it for others, after they have asked.
#[derive(Default)]
pub struct Inquiries {
    map: Rounds<Result<()>>,
    /// Each gives the [`Map::changed`] of a current map.
    shared: Rounds<Result<u64>>,
    /// This node's own read came before its sharer's last answer.
    is_sharer_late: AtomicBool,
    /// When a write first found the map stale, since it was last confirmed.
    found_stale_at: Mutex<Duration>,
    store_time: Rounds<Result<Timestamp>>,
    pub(crate) policy: crate::policy::Known,
}

impl Context {
    /// By both this node's clock and the store's.
    pub fn surely_reached(&self) -> Timestamp {
        self.view.store_time().start.min(self.env.clock.wall())
    }

    /// Records below this are hidden and refused. After a stop it is above the floor, which deletes
    /// and so never jumps.
    pub fn retained_from(&self, map: &Map) -> Timestamp {
        map.retained_from(self.age(map).present)
    }

    /// By this, tenants' retentions hide and refuse records.
    pub fn age(&self, map: &Map) -> Age {
        let cluster_time = map.time.plus_nanos(self.view.nanos_since_written());
        let reached = self.surely_reached().min(self.view.store_time_despite_drift());
        Age { stored: map.policy.aged, present: cluster_time.min(reached) }
    }

    /// A map that holds every change committed before this call, whatever this node's clock says.
    pub async fn current_map(&self) -> Result<Arc<Map>> {
        self.inquiries.map.next().await?;
        Ok(self.view.map())
    }

    /// A map with every epoch, lease and setting that was committed before this call. Its times may be older.
    pub async fn confirmed_map(&self) -> Result<Arc<Map>> {
        let confirm = async {
            let changed = self.inquiries.shared.next().await?;
            Ok(self.view.poll_until(|seen| seen.map.generation >= changed).await)
        };
        within(READ_DEADLINE, CONFIRMATION, confirm).await?
    }

    /// Reads the map for a `member` that has seen `generation`, and returns its [`Map::changed`].
    pub async fn confirm_for(&self, member: MemberId, generation: u64) -> Result<u64> {
        let map = self.current_map().await?;
        // A stranger may use another copy of the bucket.
        if map.members.contains_key(&member) && map.generation >= generation {
            return Ok(map.changed);
        }
        Err(Error::Stale("the two nodes may not read the same map".into()))
    }

    /// The address of the member that reads the map for this one, unless this one does.
    pub fn sharer<'a>(&self, map: &'a Map) -> Option<&'a str> {
        let position = map.members.keys().position(|&id| id == self.id)?;
        let mut group = map.members.iter().skip(position - position % MEMBERS_PER_SHARER);
        let (&id, first) = group.find(|(_, member)| !member.leaving)?;
        (id != self.id && self.links.is_direct(&first.address)).then_some(&first.address)
    }

    /// A sharer that is late is hedged by this node's own read. From then on both are asked at once,
    /// until the sharer is first again.
    async fn ask_sharer(&self) -> Result<u64> {
        let map = self.view.map();
        let is_late = &self.inquiries.is_sharer_late;
        let read_here = async { Ok(self.current_map().await?.changed) };
        let Some(address) = self.sharer(&map) else { return read_here.await };
        let request = Request::ConfirmMap { member: self.id, generation: map.generation };
        let mut shared = std::pin::pin!(self.call(address, &request, READ_DEADLINE).fuse());
        let due = self.control.usual_read_time() + MAP_READS.most;
        if !is_late.load(Relaxed)
            && let Ok(Ok(changed)) = timeout(due, &mut shared).await
        {
            return Ok(changed);
        }
        let (outcome, was_late) = tokio::select! {
            biased;
            Ok(changed) = shared => (Ok(changed), false),
            outcome = read_here => (outcome, true),
        };
        is_late.store(was_late, Relaxed);
        outcome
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
            match self.confirmed_map().await {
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

    /// A fresh map, unless the bucket has had its chance to confirm one. Writes go on without it.
    pub async fn map_for_write(&self) -> Arc<Map> {
        if self.view.age() >= FRESH_FOR {
            let now = self.env.clock.monotonic();
            let confirmed_at = self.view.seen().confirmed_at;
            let until = {
                let mut found_at = self.inquiries.found_stale_at.lock();
                if *found_at <= confirmed_at {
                    *found_at = now;
                }
                *found_at + WAKING
            };
            if now < until {
                _ = timeout(until - now, self.view.fresh()).await;
            }
        }
        self.view.map()
    }

    pub async fn keep_inquiring(self: Arc<Self>) {
        let confirm = || async {
            self.count(|counters| counters.map_polls += 1);
            self.view.poll(&self.control, false).await.map_err(|error| {
                self.view.poll_soon();
                Error::Unavailable(format!("cannot confirm the map: {error}"))
            })
        };
        let Inquiries { map, shared, store_time, policy, .. } = &self.inquiries;
        let probes = store_time.keep_running(CLOCK_PROBES, || self.probe_store_time());
        let calls = shared.keep_running(SHARER_CALLS, || self.ask_sharer());
        let fetches = policy.fetches.keep_running(POLICY_PACE, || self.fetch_policy());
        join4(map.keep_running(MAP_READS, confirm), calls, probes, fetches).await;
    }

    /// The map's own timestamp will not do: its coordinator may have been paused too.
    async fn probe_store_time(self: &Arc<Self>) -> Result<Timestamp> {
        let path = layout::probe(self.random());
        let cx = self.clone();
        self.control.put_if_absent(&path, Bytes::from("probe").into()).await?;
        let found = self.control.get(&path).await?;
        self.spawn(Lane::Control, async move { _ = cx.control.delete(vec![path]).await });
        let lost = || Error::Unavailable("the object store has lost a probe of its clock".into());
        Ok(found.ok_or_else(lost)?.modified.plus_nanos(PRECISION_NANOS))
    }
}
