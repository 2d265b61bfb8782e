//! When a node is ready, and how it leaves.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout, timeout_at};
use treering_context::Lane;
use treering_coordinator::Candidate;
use treering_core::{Error, Result};
use treering_map::{
    Cordon, Holding, Map, Placement, Roles,
    health::WELL_PER_ABSENT,
    timers::{POLL_EVERY, STORE_LEASE, SUSPECT_AFTER, WRITABLE_FOR},
};

use super::{Node, Parts, last_flush};

/// With the steps that follow, this fits the 30 s that Kubernetes allows by default.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(16);
/// An owner that is killed while it waits for a handoff costs little more than one that
/// gives up on it, so that wait may go on for this much longer.
const AWAIT_HANDOFFS_FOR: Duration = Duration::from_secs(80);
const LEAVE_WITHIN: Duration = Duration::from_secs(3);
/// A stopping node first flushes the databases that have this much unflushed.
const SLOW_TO_REPLAY_BYTES: u64 = 8 << 20;

impl Node {
    /// Whether clients should send this node their writes and reads now, or else why not.
    pub fn ready(&self) -> Result<()> {
        self.can_serve()?;
        let cause = "the node is not ready: its databases need all of its cores, so clients should use the other nodes";
        if self.is_relieved() { Err(Error::Unavailable(cause.into())) } else { Ok(()) }
    }

    /// Like [`Self::ready`], but a [relieved](Self::is_relieved) node passes: it is sound, and must not
    /// count as a disruption to whoever drains machines or rolls out a release.
    pub fn can_serve(&self) -> Result<()> {
        let cx = &self.0.cx;
        let map = self.map();
        if let Some(damage) = cx.view.damage() {
            return Err(Error::Unavailable(format!("the node is not ready: {damage}")));
        }
        let current = map.epoch_at(map.time).map(|index| map.databases_of(index));
        // Only at first, or every takeover would take every node out of its load balancer.
        let has_opened = self.0.membership.has_seen_open_epoch();
        let is_open = |database: Placement| has_opened && database.holding.owner().is_some();
        let cordon = map.members.get(&cx.id).and_then(|member| member.cordon);
        // A short outage of the whole store must not take every node out of its load balancer.
        let is_alone = cordon.is_some() || self.0.membership.silence().0 > SUSPECT_AFTER;
        // Of two nodes either may be at fault, and the one that can call still passes requests on.
        let may_be_sound = map.members.len() <= 2 && self.0.membership.pings.lock().answers_itself;
        let obstacle = if self.0.membership.is_leaving() {
            "it is shutting down"
        } else if cordon == Some(Cordon::Unreachable) && !may_be_sound {
            "no other node can call it: check --advertise, and any firewall"
        } else if cx.view.age() > if is_alone { STORE_LEASE } else { WRITABLE_FOR } {
            "it cannot read the map from the object store"
        } else if cordon == Some(Cordon::Store) && others_serve(&map, cx.config.roles) {
            "the object store fails its requests, or is slow for them, and not for other nodes"
        } else if cordon == Some(Cordon::Slow) && can_be_spared(&map, cx.config.roles) {
            "it is much slower than the other nodes"
        } else if !map.members.contains_key(&cx.id) {
            "no coordinator has admitted it yet"
        } else if !cx.links.are_all_proven(&map) {
            "the map lists a member that has not been seen to use this bucket"
        } else if !current.is_some_and(|mut databases| databases.all(is_open)) {
            "the current epoch has a range whose writer is missing or still opening it"
        } else if map.horizon <= self.0.cx.surely_reached() {
            "the horizon is behind: most nodes' clocks must agree with the object store's"
        } else {
            return Ok(());
        };
        Err(Error::Unavailable(format!("the node is not ready: {obstacle}")))
    }

    /// Whether clients' requests should go to other nodes, although this one can serve them.
    pub fn is_relieved(&self) -> bool {
        self.map().members.get(&self.id()).is_some_and(|member| member.is_relieved)
    }

    /// Hands over every database, or flushes it if no writer stays, and leaves the map. Keep calling `handle`
    /// until it returns. An error names the databases whose records may be only in logs.
    ///
    /// The node can still route writes and reads afterwards, so that its last requests finish.
    pub async fn shutdown(&self) -> Result<()> {
        let Parts { cx, writer, membership, coordinator, .. } = &*self.0;
        if cx.config.roles.writer && !cx.config.roles.coordinator {
            // Every step below waits for the map, and all the coordinators may have stopped.
            let (candidate, coordinator) = (cx.clone(), coordinator.clone());
            cx.spawn(Lane::Control, async move {
                // A cluster takes its first settings from the real coordinators' flags.
                candidate.view.until(Map::is_founded).await;
                coordinator.keep_standing().await;
            });
        }
        // This node's cores are free from now on, while those that stay have ever more to do.
        let mut large = writer.open_databases();
        large.retain(|(_, database)| database.usage().unflushed_bytes >= SLOW_TO_REPLAY_BYTES);
        let signalled_at = Instant::now();
        let deadline = signalled_at + HAND_OVER_WITHIN;
        membership.set_leaving(!large.is_empty());
        let flushes = large.into_iter().map(async |(_, database)| database.flush_all().await);
        let _ = timeout(HAND_OVER_WITHIN / 2, join_all(Vec::from_iter(flushes))).await;
        membership.set_leaving(false);
        let has_handed_over = |map: &Map| {
            let mut leases = map.awake().flat_map(|database| database.holding.leases());
            let mut members = map.members.values();
            let is_marked = map.members.get(&cx.id).is_none_or(|member| member.leaving);
            is_marked
                && (leases.all(|lease| lease.member != cx.id)
                    || members.all(|member| member.leaving || !member.roles.writer))
        };
        let _ = timeout_at(deadline, cx.view.until(has_handed_over)).await;
        // A standby that went away after its claim would cost the owner its lease too.
        let is_moving = |holding: Holding| {
            holding.is_moving() && holding.leases().any(|lease| lease.member == cx.id)
        };
        let is_awaited =
            |map: &Map| !has_handed_over(map) && map.awake().any(|d| is_moving(d.holding));
        let handoffs = async {
            while cx.view.age() < STORE_LEASE && is_awaited(&cx.view.map()) {
                let _ = timeout(POLL_EVERY, cx.view.until(|map| !is_awaited(map))).await;
            }
        };
        let _ = timeout(AWAIT_HANDOFFS_FOR, handoffs).await;
        let flushed = last_flush::run(&self.0, signalled_at).await;
        membership.finish_leaving();
        let has_left = |map: &Map| !map.members.contains_key(&cx.id);
        let _ = timeout(LEAVE_WITHIN, cx.view.until(has_left)).await;
        flushed
    }
}

/// Whether the members that are well can carry the requests of all that are cordoned, even at a peak.
fn can_be_spared(map: &Map, roles: Roles) -> bool {
    let alike = || map.members.values().filter(|member| member.roles == roles);
    let cordoned = alike().filter(|member| member.cordon.is_some()).count();
    roles.gateway && alike().filter(|member| !member.leaving).count() >= cordoned * WELL_PER_ABSENT
}

/// Whether members that are well take the requests that a node of these roles would.
fn others_serve(map: &Map, roles: Roles) -> bool {
    let well = || map.members.values().filter(|member| !member.leaving).map(|member| member.roles);
    roles.gateway
        && well().any(|roles| roles.gateway)
        && (!roles.querier || well().any(|roles| roles.querier))
}
