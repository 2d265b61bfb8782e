//! The coordinator role: standing for election, and writing the map once a second while elected.
//!
//! An election is only a compare-and-swap of the map. Two nodes that both believe they hold the
//! office can do no harm, because each version is built on the one that it replaces.

mod heirs;
mod janitor;
mod leases;
mod roster;
mod scaling;
mod spare;
mod time;

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use roster::Roster;
use scaling::Scaler;
pub(crate) use scaling::{boundaries, check_ranges};
use tokio::time::{sleep, timeout};
use treering_core::{Error, Result};

use crate::{
    Lane, Lease, Map, Token,
    context::Context,
    layout,
    membership::Membership,
    protocol::{
        message::{Heartbeat, Request, Sample, ScaleRequest},
        timers::{CALL_TIMEOUT, ELECT_AFTER, HEARTBEAT_EVERY, MAP_WRITE_EVERY, PLEAD_AFTER, STALL},
        view::Seen,
    },
    store::Swap,
};

/// Candidates spread their attempts over this much for each member, up to `MAX_STAGGER`.
const STAGGER_PER_MEMBER: Duration = Duration::from_millis(20);
const MAX_STAGGER: Duration = Duration::from_millis(1000);
/// A coordinator that stood down leaves the office to others for this long.
const ABSTAIN_FOR: Duration = Duration::from_secs(5);
/// What a step may spend asking members or the bucket, since the next write is its lease.
const INQUIRY_TIMEOUT: Duration = Duration::from_millis(600);
const SAMPLES_PER_RANGE: u32 = 800;

pub(crate) struct Coordinator {
    cx: Arc<Context>,
    membership: Arc<Membership>,
    /// Present while this node holds the office or is trying for it.
    roster: Mutex<Option<Roster>>,
}

/// One spell in office.
struct Term {
    lease: Lease,
    /// The version that the next one replaces.
    base: Seen,
    scaler: Scaler,
    /// When the last version's time was read.
    stepped_at: Duration,
}

impl Coordinator {
    pub fn new(cx: Arc<Context>, membership: Arc<Membership>) -> Self {
        Self { cx, membership, roster: Mutex::default() }
    }

    pub fn hear(&self, heartbeat: Heartbeat) -> Result<()> {
        self.with_roster(|roster| roster.hear(heartbeat, self.cx.now()))
    }

    pub fn request_scale(&self, request: ScaleRequest) -> Result<()> {
        if let crate::Scaling::Fixed(ranges) = request.scaling {
            check_ranges(ranges)?;
        }
        self.with_roster(|roster| roster.scale = Some(request))
    }

    pub fn note_damage(&self, epoch: u32) -> Result<()> {
        self.with_roster(|roster| roster.damaged_epoch = roster.damaged_epoch.max(Some(epoch)))
    }

    fn with_roster<R>(&self, action: impl FnOnce(&mut Roster) -> R) -> Result<R> {
        let deposed = || Error::Stale("this node is not the coordinator".into());
        self.roster.lock().as_mut().map(action).ok_or_else(deposed)
    }

    pub async fn keep_standing(self: Arc<Self>) {
        let cx = &self.cx;
        // A coordinator at this address was this node's last process.
        let predecessor = cx.view.map().coordinator.filter(|coordinator| {
            cx.view.map().address(coordinator.member) == Some(&cx.config.address)
        });
        let is_open = |seen: &Seen| {
            seen.map.coordinator.is_none_or(|lease| Some(lease) == predecessor)
                || seen.confirmed_at >= seen.unchanged_since + ELECT_AFTER
        };
        loop {
            let base = cx.view.find(|seen| is_open(seen).then(|| seen.clone())).await;
            let spread = (STAGGER_PER_MEMBER * base.map.members.len() as u32).min(MAX_STAGGER);
            sleep(spread * (cx.random() % 1000) as u32 / 1000).await;
            if self.membership.is_gone() {
                return;
            }
            if cx.view.map().generation != base.map.generation {
                continue;
            }
            let is_unheard = cx.now() >= self.membership.answered_at() + PLEAD_AFTER;
            let suspect = base.map.coordinator.filter(|_| is_unheard).map(|lease| lease.member);
            *self.roster.lock() = Some(Roster::new(cx.now(), suspect));
            let lease = Lease { member: cx.id, token: Token(base.map.generation + 1) };
            let term = Term { lease, base, scaler: Scaler::default(), stepped_at: cx.now() };
            let stood_down = self.serve(term).await;
            *self.roster.lock() = None;
            match stood_down {
                Ok(false) => {}
                Ok(true) => sleep(ABSTAIN_FOR).await,
                Err(error) => {
                    tracing::error!(%error, "cannot write the map");
                    sleep(ABSTAIN_FOR).await;
                }
            }
        }
    }

    /// Writes the map until deposed. Returns whether it stood down instead.
    async fn serve(self: &Arc<Self>, mut term: Term) -> Result<bool> {
        let cx = &self.cx;
        let in_office = cx.stop.child_token();
        let _ends_janitor = in_office.clone().drop_guard();
        loop {
            let next = Arc::new(self.next_map(&mut term).await?);
            let (sent_at, expected) = (cx.now(), Some(&term.base.version));
            match cx.control.swap(&layout::map(), expected, next.encode().into()).await? {
                Swap::Done(version) => {
                    cx.view.install(next.clone(), version.clone(), sent_at);
                    self.hint_members(&term.base.map, &next);
                    (term.base.map, term.base.version) = (next, version);
                }
                Swap::Lost(found) => {
                    cx.view.install_object(found, sent_at, term.base.map.generation)?;
                    return Ok(false);
                }
            }
            cx.count(|counters| counters.map_writes += 1);
            if term.base.map.coordinator.is_none() {
                return Ok(true);
            }
            if term.base.map.generation == term.lease.token.0 {
                tracing::info!("elected coordinator");
                cx.count(|counters| counters.elections_won += 1);
                cx.spawn_until(&in_office, Lane::Control, self.clone().keep_warning_heirs());
                cx.spawn_until(&in_office, Lane::Compaction, janitor::keep_tidying(cx.clone()));
                cx.spawn_until(&in_office, Lane::Compaction, spare::keep_a_spare(cx.clone()));
            }
            cx.sleep_until(sent_at + MAP_WRITE_EVERY).await;
        }
    }

    async fn next_map(&self, term: &mut Term) -> Result<Map> {
        let (cx, config) = (&self.cx, &self.cx.config);
        let mut map = Map::clone(&term.base.map);
        map.generation += 1;
        map.nonce = cx.random();
        map.coordinator = Some(term.lease);
        self.hear(self.membership.heartbeat())?;

        // Taken once, so that a pause within this step cannot make anyone look silent.
        let now = cx.now();
        let store = cx.view.store_time().start;
        let elapsed = now - std::mem::replace(&mut term.stepped_at, now);
        if elapsed > STALL {
            self.with_roster(|roster| roster.restart_timers(now))?;
        }
        if self.is_isolated(&map, term.lease.token, now).await? {
            tracing::warn!("standing down, because most members cannot reach this node");
            map.coordinator = None;
            return Ok(map);
        }
        let ranges = self.with_roster(|roster| {
            roster.update_members(&mut map, cx.id, now);
            map.retention = roster.vote(&map, |beat| beat.retention).unwrap_or(map.retention);
            map.max_future = roster.vote(&map, |beat| beat.max_future).unwrap_or(map.max_future);
            term.scaler.due(&mut map, roster, config.writer_bytes_per_second, now)
        })?;
        if let Some(ranges) = ranges {
            let firsts = boundaries(self.gather_samples(&map, ranges).await, ranges);
            scaling::open_epoch(&mut map, firsts);
        }
        self.with_roster(|roster| {
            let members = roster.majority_time(&map, now);
            time::advance(&mut map, time::Clocks { elapsed, store, members });
            leases::deal(&mut map, roster, now);
            roster.wake.clear();
            let wanted = roster.total_load().div_ceil(config.writer_bytes_per_second.max(1));
            map.wanted_writers = wanted.clamp(1, crate::MAX_RANGES.into()) as u32;
        })?;
        if !map.members.contains_key(&cx.id) && self.membership.is_gone() {
            map.coordinator = None;
        }
        Ok(map)
    }

    /// Whether more members are alive and cannot reach this node than can.
    async fn is_isolated(&self, map: &Map, term: Token, now: Duration) -> Result<bool> {
        let (is_due, silent) = self.with_roster(|roster| {
            // Members fall silent up to a heartbeat apart, so those about to expire count too.
            let soon = now + HEARTBEAT_EVERY * 2;
            (!roster.silent(map, now).is_empty(), roster.silent(map, soon))
        })?;
        let heard = map.members.len() - silent.len();
        if !is_due || silent.len() <= heard.max(1) {
            return Ok(false);
        }
        let listing = timeout(INQUIRY_TIMEOUT, self.cx.control.list(&layout::pleas(term))).await;
        let pleas = listing.unwrap_or(Ok(Vec::new()))?;
        let has_pleaded = |id| pleas.iter().any(|plea| plea.location == layout::plea(term, id));
        let candidates = silent.iter().filter(|id| map.members[id].roles.coordinator);
        let has_candidate = candidates.copied().any(has_pleaded);
        Ok(has_candidate && silent.into_iter().filter(|&id| has_pleaded(id)).count() > heard)
    }

    async fn gather_samples(&self, map: &Map, ranges: u32) -> Vec<Sample> {
        let gateways: Vec<_> = map.members.values().filter(|member| member.roles.gateway).collect();
        let limit = (SAMPLES_PER_RANGE * ranges / gateways.len().max(1) as u32).max(512);
        let request = Request::Sample { limit };
        let ask = |address| self.cx.call::<Vec<Sample>>(address, &request, INQUIRY_TIMEOUT);
        let replies = join_all(gateways.iter().map(|member| ask(&member.address))).await;
        replies.into_iter().flatten().flatten().collect()
    }

    /// Spares members the wait for their next poll, if more than the time has changed.
    fn hint_members(&self, old: &Map, new: &Map) {
        if (old.coordinator, &old.members, &old.epochs)
            == (new.coordinator, &new.members, &new.epochs)
        {
            return;
        }
        let departed = old.members.iter().filter(|(id, _)| !new.members.contains_key(id));
        for (_, member) in new.members.iter().chain(departed).filter(|(id, _)| **id != self.cx.id) {
            let (cx, address) = (self.cx.clone(), member.address.clone());
            let hint = Request::Hint { generation: new.generation };
            self.cx.spawn(Lane::Control, async move {
                let _ = cx.call::<()>(&address, &hint, CALL_TIMEOUT).await;
            });
        }
    }
}
