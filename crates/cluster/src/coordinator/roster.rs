//! What the coordinator has heard from members, and whom it therefore keeps on the map.
//!
//! Expiry is elapsed time on the coordinator's own clock. None of it is stored: a new coordinator
//! starts every timer afresh.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use treering_core::{DatabaseId, Timestamp};

use crate::{
    Lease, Map, MemberId,
    protocol::{
        message::{Heartbeat, LeaseReport, ScaleRequest, Target},
        timers::{HEARTBEAT_EVERY, HEARTBEAT_TIMEOUT, LEASE, STORE_LEASE},
        view::nanos,
    },
};

/// Members need a poll and a heartbeat to find a new coordinator, or a store that has healed.
const RESTART_GRACE: Duration = Duration::from_millis(1000);

struct Peer {
    last: Heartbeat,
    heard_at: Duration,
    /// Since when it has been heard without a lapse.
    steady_since: Duration,
}

pub(super) struct Roster {
    peers: BTreeMap<MemberId, Peer>,
    /// No member counts as silent from before this.
    timers_started_at: Duration,
    /// The last coordinator, if it is known to have been silent since before the election.
    suspect: Option<MemberId>,
    pub wake: BTreeSet<DatabaseId>,
    pub scale: Option<ScaleRequest>,
    /// The newest in which a member has met a damaged database.
    pub damaged_epoch: Option<u32>,
}

impl Roster {
    pub fn new(now: Duration, suspect: Option<MemberId>) -> Self {
        let (peers, wake, timers_started_at) =
            (BTreeMap::new(), BTreeSet::new(), now + RESTART_GRACE);
        Self { peers, timers_started_at, suspect, wake, scale: None, damaged_epoch: None }
    }

    pub fn restart_timers(&mut self, now: Duration) {
        self.timers_started_at = now + RESTART_GRACE;
    }

    pub fn hear(&mut self, heartbeat: Heartbeat, now: Duration) {
        self.wake.extend(&heartbeat.wake);
        let known = self.peers.get(&heartbeat.from);
        if known.is_some_and(|peer| peer.last.sent_at > heartbeat.sent_at) {
            return;
        }
        let steady = known.filter(|peer| now < peer.heard_at + LEASE);
        let steady_since = steady.map_or(now, |peer| peer.steady_since);
        self.peers.insert(heartbeat.from, Peer { last: heartbeat, heard_at: now, steady_since });
    }

    /// The members on the map that have not been heard for a whole lease.
    pub fn silent(&self, map: &Map, now: Duration) -> BTreeSet<MemberId> {
        let is_silent = |id: &MemberId| match self.peers.get(id) {
            Some(peer) => now >= peer.heard_at.max(self.timers_started_at) + LEASE,
            None => self.suspect == Some(*id) || now >= self.timers_started_at + LEASE,
        };
        map.members.keys().copied().filter(is_silent).collect()
    }

    /// Whether a member has been heard from lately, and had itself heard from the bucket.
    pub fn is_well(&self, id: MemberId, now: Duration) -> bool {
        self.peers.get(&id).is_some_and(|peer| {
            now <= peer.heard_at + HEARTBEAT_EVERY + HEARTBEAT_TIMEOUT
                && peer.last.map_age < LEASE
                && !peer.last.gone
        })
    }

    pub fn steady_for(&self, id: MemberId, now: Duration) -> Duration {
        self.peers.get(&id).map_or(Duration::ZERO, |peer| now.saturating_sub(peer.steady_since))
    }

    pub fn report(&self, database: DatabaseId, lease: Lease) -> Option<LeaseReport> {
        let reports = &self.peers.get(&lease.member)?.last.leases;
        let target = Target { database, token: lease.token };
        Some(reports[reports.binary_search_by_key(&target, |report| report.target).ok()?])
    }

    pub fn total_load(&self) -> u64 {
        let reports = self.peers.values().flat_map(|peer| &peer.last.leases);
        reports.map(|report| report.load_bytes_per_second).sum()
    }

    /// A time that most members' clocks have reached, if most have been heard.
    pub fn majority_time(&self, map: &Map, now: Duration) -> Option<Timestamp> {
        let peers = map.members.keys().filter_map(|id| self.peers.get(id));
        let wall =
            |peer: &Peer| peer.last.wall.plus_nanos(nanos(now.saturating_sub(peer.heard_at)));
        let mut times: Vec<_> = peers.map(wall).collect();
        times.sort_unstable();
        times.into_iter().rev().nth(map.members.len() / 2)
    }

    /// The setting that most of the members that may coordinate were started with.
    ///
    /// Neither floor nor horizon ever moves back, so one node's mistyped flag must not move them.
    pub fn vote(
        &self,
        map: &Map,
        setting: impl Fn(&Heartbeat) -> Option<Duration>,
    ) -> Option<Duration> {
        let voters = map.members.iter().filter(|(_, member)| member.roles.coordinator);
        let mut votes: Vec<_> = voters.map(|(id, _)| setting(&self.peers.get(id)?.last)).collect();
        votes.sort_unstable();
        let mut camps = votes.chunk_by(|a, b| a == b);
        camps.find(|camp| camp.len() * 2 > votes.len())?[0]
    }

    /// Takes the lost off the map, and puts the newly heard on it.
    pub fn update_members(&mut self, map: &mut Map, own: MemberId, now: Duration) {
        let is_cut_off = |peer: &Peer| {
            peer.last.map_age.min(now.saturating_sub(self.timers_started_at)) >= STORE_LEASE
        };
        let cut_off = self.peers.iter().filter(|(_, peer)| is_cut_off(peer)).map(|(&id, _)| id);
        let mut lost = self.silent(map, now);
        lost.extend(cut_off.filter(|id| map.members.contains_key(id)));
        lost.remove(&own);
        // A cap, so that one wave of takeovers cannot overload the survivors into the next.
        for id in lost.into_iter().take(map.members.len().div_ceil(3).max(2)) {
            tracing::warn!(address = map.address(id), "a member has lost its leases");
            map.members.remove(&id);
        }

        // Of two processes at one address, the one that was heard first has ended.
        let mut newest = BTreeMap::new();
        for (&id, peer) in self.peers.iter().filter(|(id, _)| self.is_well(**id, now)) {
            let rank = (id == own, peer.heard_at, id);
            let best = newest.entry(peer.last.member.address.as_str()).or_insert(rank);
            *best = rank.max(*best);
        }
        map.members.retain(|id, member| {
            newest.get(member.address.as_str()).is_none_or(|(_, _, newest)| newest == id)
                && self.peers.get(id).is_none_or(|peer| !peer.last.gone)
        });
        for (_, _, id) in newest.into_values() {
            map.members.insert(id, self.peers[&id].last.member.clone());
        }
        self.peers.retain(|id, peer| map.members.contains_key(id) || now < peer.heard_at + LEASE);
    }
}
