//! What the coordinator has heard from members, and whom it therefore keeps on the map.
//!
//! Expiry is elapsed time on the coordinator's own clock, less any time that it did not run.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use treering_core::{DatabaseId, Timestamp, nanos};
use treering_map::{
    Cordon, Lease, Map, Member, MemberId, Placement, SettingsChange, Token,
    heartbeat::{Heartbeat, HeartbeatReply, Lapses},
    message::{BackedUp, LeaseReport, Progress, ScaleRequest, Target},
    timers::{FRESH_FOR, HEARTBEAT_EVERY, LEASE, LONGEST_LEASE, MAP_WRITE_GAP, SUSPECT_AFTER},
};

use super::{health::Health, time::MemberTimes, wakes::Sleepers};

/// A member that nobody has told needs a poll to find a new coordinator.
const FINDING_TIME: Duration = Duration::from_millis(1300);
/// The roster is looked at far more often, so a longer gap is this node's own pause.
const OWN_STALL: Duration = Duration::from_millis(300);
const LATE_AFTER: Duration = Duration::from_millis(450);
/// A little under the time between two heartbeats.
const DEAF_AFTER: Duration = Duration::from_millis(200);
/// Most members falling silent together may mean that this node is cut off. They get this long to
/// elect another, unless the election that they have just lost was about that.
const MAJORITY_GRACE: Duration = Duration::from_millis(1500);
/// One write drops at most this many members, or one in this many. A mass silence is more often a
/// stall than a loss, and the rest could not open all of those databases at once anyway.
const MOST_DROPPED: usize = 16;
const DROP_ONE_IN: usize = 8;
/// With nothing owned yet, grants wait until no writer has joined for this long.
const GATHER_GAP: Duration = Duration::from_millis(1000);
const GATHER_AT_MOST: Duration = Duration::from_secs(5);
/// For so long the horizon keeps ahead of a sender whose clock was seen to be fast.
const LEAD_MEMORY: Duration = Duration::from_secs(600);

/// What is known of a member that has been heard.
pub struct Peer {
    pub last: Heartbeat,
    pub heard_at: Duration,
    /// When its last heartbeat came, though that may not have counted.
    arrived_at: Duration,
    /// Since when its heartbeats have said that they get no reply.
    deaf_since: Option<Duration>,
    /// Since when it has been heard without losing its lease.
    pub steady_since: Duration,
    pub lapses: Lapses,
    /// A call to it has got through.
    pub is_reachable: bool,
    /// It has refused a connection since it was last heard, so its lease ends as soon as it is late.
    has_refused: bool,
    /// When it was first heard.
    pub(super) joined_at: Duration,
    /// When it was last heard to have begun serving under a lease.
    took_over_at: Duration,
    pub(super) judged: Judged,
}

/// A member's clocks in the last of its heartbeats that was compared with others'.
pub(super) struct Judged {
    pub sent_at: Duration,
    pub stopped: Duration,
}

impl From<&Heartbeat> for Judged {
    fn from(beat: &Heartbeat) -> Self {
        Self { sent_at: beat.sent_at, stopped: beat.delays.stopped }
    }
}

/// What members and operators have asked for.
#[derive(Default)]
pub struct Requests {
    /// Asked for again until there is room.
    pub wake: BTreeSet<DatabaseId>,
    /// Those that a cut of the retention goes through, which are asked for only once.
    pub cut: BTreeSet<DatabaseId>,
    /// They stand until the next map is decided.
    pub archive: Vec<treering_map::archive::Offer>,
    /// The latest time of a record that waits for the horizon.
    waiting_record: Option<Timestamp>,
    pub scale: Option<ScaleRequest>,
    pub settings: Vec<SettingsChange>,
    pub policy: Vec<treering_map::policy::PolicyRequest>,
    /// The newest in which a member has met a damaged database.
    pub damaged_epoch: Option<u32>,
}

/// The members' reports, the results of probes, and operators' requests.
#[derive(Default)]
pub struct Roster {
    /// So many writers own databases, or half of all if that is more.
    pub(super) all_own_up_to: usize,
    pub peers: BTreeMap<MemberId, Peer>,
    /// Since when each member has been silent that has never been heard.
    absent_since: BTreeMap<MemberId, Duration>,
    /// The same, for those that have not been asked either.
    unasked_since: Duration,
    /// The lease that this node gave its predecessor, and until when members get as long.
    inherited_lease: (Duration, Duration),
    running_at: Duration,
    /// When this node's last pause ended. It may plan before its own heartbeat reports that.
    resumed_at: Duration,
    /// Until it is elected, if this node is a member of a cluster at work.
    pub is_failover: bool,
    pub(super) health: Health,
    /// The versions that backups had reached under leases that ended unreported.
    pub found_backups: BTreeMap<DatabaseId, BackedUp>,
    pub sleepers: Sleepers,
    pub requests: Requests,
    /// Epochs that start then or later are not in the backup map yet, and so get no owners.
    pub(super) unbacked_from: Option<Timestamp>,
    /// The epochs whose vacant databases get no owners, until a backup has them outside the archive.
    pub(super) leaving_archive: BTreeSet<u32>,
    /// No writer can acknowledge a record for an epoch with a lower id.
    pub sealed_below: u32,
    /// By then, all members that were told to stop together have said so, and those that started together have
    /// been heard and called.
    changes_known_at: Duration,
    /// How far ahead of the cluster a record has been, and when.
    senders_lead: (Duration, Duration),
}

impl Roster {
    pub fn new(map: &Map, all_own_up_to: usize, now: Duration) -> Self {
        let mut health = Health::default();
        map.members.iter().for_each(|(&id, member)| health.adopt(id, member.cordon, now));
        Self { all_own_up_to, health, running_at: now, ..Self::default() }
    }

    /// It may not be on the map yet.
    pub fn cordon(&self, id: MemberId) -> Option<Cordon> {
        self.health.cordon(id)
    }

    /// Readies a candidate's roster for the write that would elect it.
    pub(super) fn resume(&mut self, now: Duration) {
        self.running_at = now;
        self.unasked_since = now;
    }

    /// Where silences have lately been long, they count as usual until each member's own have been seen.
    pub fn inherit_lease(&mut self, lease: Duration, now: Duration) {
        self.inherited_lease = (lease, now + LONGEST_LEASE * 2);
    }

    /// Members that voted, or were not asked, can only now learn where to send their heartbeats.
    pub(super) fn begin_term(&mut self, now: Duration) {
        self.unasked_since = now + FINDING_TIME;
        self.is_failover = false;
        self.peers.values_mut().for_each(|peer| peer.heard_at = now);
        self.absent_since.values_mut().for_each(|since| *since = now.min(*since + HEARTBEAT_EVERY));
    }

    /// Takes this node's own pauses off everyone's silence.
    pub fn note_running(&mut self, now: Duration) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.running_at, now));
        if let Some(stall) = gap.checked_sub(OWN_STALL) {
            let heard = self.peers.values_mut().map(|peer| &mut peer.heard_at);
            for since in heard.chain(self.absent_since.values_mut()) {
                *since = now.min(*since + stall);
            }
            self.unasked_since += stall;
            self.resumed_at = now;
        }
    }

    /// Takes in a heartbeat, and returns its reply. `map` is the last that was stored.
    pub fn answer(&mut self, heartbeat: Heartbeat, map: &Map, now: Duration) -> HeartbeatReply {
        let is_wake_overdue = self.sleepers.is_overdue(now);
        let held = heartbeat.leases.iter().map(|report| report.target.database);
        let light = held.filter(|id| is_wake_overdue && self.sleepers.light.contains(id)).collect();
        let awaits_open_epoch = heartbeat.awaits_open_epoch;
        let is_new =
            !self.peers.contains_key(&heartbeat.from) && !map.members.contains_key(&heartbeat.from);
        if is_new {
            self.changes_known_at = gathered_at(self.changes_known_at, now);
        }
        self.hear(heartbeat, now);
        let is_epoch_open = awaits_open_epoch && self.is_epoch_open(map);
        // A tie goes to the later clock, by which a query misses less.
        let middle_clocks = self.member_clocks(map, now).map(|times| {
            let middle = times.len() / 2;
            [times[middle], middle.checked_sub(1).map_or(Timestamp::MAX, |later| times[later])]
        });
        HeartbeatReply {
            changed: map.changed,
            is_wake_overdue,
            light,
            is_epoch_open,
            middle_clocks,
        }
    }

    fn is_epoch_open(&self, map: &Map) -> bool {
        map.epoch_at(map.time)
            .is_some_and(|index| map.databases_of(index).all(|database| self.is_open(&database)))
    }

    /// A damaged database counts as open, since its repair needs nodes that take requests.
    pub(super) fn is_open(&self, database: &Placement) -> bool {
        let report = database.holding.lease().and_then(|lease| self.report(database.id, lease));
        report.is_some_and(|report| !report.is_loading)
    }

    fn hear(&mut self, heartbeat: Heartbeat, now: Duration) {
        let from = heartbeat.from;
        self.requests.wake.extend(&heartbeat.wake);
        if let Some(time) = heartbeat.waiting_record {
            self.requests.waiting_record = self.requests.waiting_record.max(Some(time));
        }
        // A member that steadily sends heartbeats and hears no replies can serve nobody. After a
        // pause on either side they look the same, but only for a moment.
        let is_deaf = heartbeat.unanswered_for >= DEAF_AFTER;
        if let Some(peer) = self.peers.get_mut(&from) {
            let gap = now.saturating_sub(std::mem::replace(&mut peer.arrived_at, now));
            let since = peer.deaf_since.filter(|_| gap < LATE_AFTER).unwrap_or(now);
            peer.deaf_since = is_deaf.then_some(since);
            if is_deaf && now >= since + DEAF_AFTER {
                return;
            }
        } else if is_deaf {
            return;
        }
        self.admit(heartbeat, now);
    }

    /// Takes in what a member said when it was called.
    pub fn hear_ballot(&mut self, heartbeat: Heartbeat, now: Duration) {
        self.health.adopt(heartbeat.from, heartbeat.member.cordon, now);
        self.admit(heartbeat, now).is_reachable = true;
    }

    fn admit(&mut self, heartbeat: Heartbeat, now: Duration) -> &mut Peer {
        self.absent_since.remove(&heartbeat.from);
        let peer = self.peers.entry(heartbeat.from).or_insert_with(|| Peer {
            last: heartbeat.clone(),
            heard_at: now,
            arrived_at: now,
            deaf_since: None,
            steady_since: now,
            lapses: Lapses::default(),
            is_reachable: false,
            has_refused: false,
            joined_at: now,
            took_over_at: Duration::ZERO,
            judged: (&heartbeat).into(),
        });
        if peer.last.sent_at <= heartbeat.sent_at {
            let silence = now.saturating_sub(peer.heard_at);
            if silence >= peer.lapses.timeout(now) || heartbeat.delays.stall > OWN_STALL {
                peer.steady_since = now;
            }
            peer.lapses.note(silence, now);
            if heartbeat.member.leaving && !peer.last.member.leaving {
                self.changes_known_at = gathered_at(self.changes_known_at, now);
            }
            let is_news = |report: &LeaseReport| {
                has_taken_over(*report)
                    && !report_in(&peer.last, report.target).is_some_and(has_taken_over)
            };
            if heartbeat.leases.iter().any(is_news) {
                peer.took_over_at = now;
            }
            peer.last = heartbeat;
            peer.has_refused = false;
            peer.heard_at = now;
        }
        peer
    }

    pub fn note_absent(&mut self, id: MemberId, since: Duration) {
        if !self.peers.contains_key(&id) {
            let known = self.absent_since.entry(id).or_insert(since);
            *known = since.min(*known);
        }
    }

    /// For each member on the map, since when it has been silent and when it will count as lost.
    fn silences<'a>(
        &'a self,
        map: &'a Map,
        now: Duration,
    ) -> impl Iterator<Item = (MemberId, Duration, Duration)> + 'a {
        let coordinator = map.coordinator.map(|lease| lease.member);
        let least = if now < self.inherited_lease.1 { self.inherited_lease.0 } else { LEASE };
        map.members.keys().filter(move |&&id| Some(id) != coordinator).map(move |&id| {
            let (since, timeout) = match (self.peers.get(&id), self.absent_since.get(&id)) {
                (Some(peer), _) if peer.has_refused => (peer.heard_at, LATE_AFTER),
                (Some(peer), _) => (peer.heard_at, peer.lapses.timeout(now).max(least)),
                (None, Some(&since)) => (since, LEASE),
                (None, None) => (self.unasked_since, least),
            };
            (id, since, since + timeout)
        })
    }

    /// The late members that hold a database which no other holder can serve, so that writes wait for their
    /// leases to end. None if half of all are late, since this node may then be the one that is cut off.
    pub fn awaited(&self, map: &Map, now: Duration) -> BTreeSet<MemberId> {
        let late = self.silences(map, now).filter(|&(_, since, _)| now >= since + LATE_AFTER);
        let late = BTreeSet::from_iter(late.map(|(id, ..)| id));
        if late.is_empty() || late.len() * 2 >= map.members.len() {
            return BTreeSet::new();
        }
        let is_unserved = |database: &Placement| {
            database.holding.leases().all(|lease| {
                let progress = self.report(database.id, lease).map(|report| report.progress);
                late.contains(&lease.member) || progress == Some(Progress::HandedOver)
            })
        };
        let leases = map.awake().filter(is_unserved).flat_map(|database| database.holding.leases());
        leases.map(|lease| lease.member).filter(|id| late.contains(id)).collect()
    }

    /// Takes in that a member refused a call which was made at `called_at`. No delay explains that.
    pub fn note_refusal(&mut self, id: MemberId, called_at: Duration) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.has_refused = peer.arrived_at < called_at;
        }
    }

    /// The owners whose standbys have taken over since they were last heard. Others may have been lost
    /// with one, and a map that only recorded the promotion would hold theirs up for a second.
    fn overtaken(&self, map: &Map) -> BTreeSet<MemberId> {
        let overtaken_owner = |Placement { id, holding, .. }| {
            let owner = holding.lease().filter(|_| !holding.is_moving())?;
            let standby = holding.standby()?;
            let is_overtaken = has_taken_over(self.report(id, standby)?)
                && self.report(id, owner)?.progress == Progress::Serving
                && self.peers[&owner.member].heard_at < self.peers[&standby.member].took_over_at;
            is_overtaken.then_some(owner.member)
        };
        map.awake().filter_map(overtaken_owner).collect()
    }

    /// How long the next write should wait for late members to be heard or lost, and whether that is
    /// for a failover, whose lease bounds the wait.
    pub(super) fn hold(&self, map: &Map, now: Duration) -> (Duration, bool) {
        let overtaken = self.overtaken(map);
        let late = self
            .silences(map, now)
            .filter(|&(id, since, _)| now >= since + LATE_AFTER || overtaken.contains(&id));
        let ends: Vec<_> = late.map(|(_, _, lost_at)| lost_at).collect();
        let (Some(&first), Some(&last)) = (ends.iter().min(), ends.iter().max()) else {
            // Or else the first leavers' databases would go to the last, and joiners would get none until the next map.
            return (self.changes_known_at.saturating_sub(now), false);
        };
        // Members that fail together were last heard up to a heartbeat apart.
        let are_most = ends.len() > 1 && ends.len() * 2 >= map.members.len();
        let until = if are_most && first > self.unasked_since + LEASE {
            first + MAJORITY_GRACE
        } else {
            last.min(first + HEARTBEAT_EVERY)
        };
        (until.saturating_sub(now), first <= now || !overtaken.is_empty())
    }

    /// Whether a member has been heard from lately, and had itself heard from the bucket.
    fn is_well(&self, id: MemberId, now: Duration) -> bool {
        self.peers.get(&id).is_some_and(|peer| {
            now <= peer.heard_at + SUSPECT_AFTER
                && !peer.has_refused
                && peer.last.map_age < FRESH_FOR
                && !peer.last.gone
        })
    }

    /// Whether the coordinator has left, or is unwell and has a deputy that can follow it.
    pub(super) fn should_resign(&self, map: &Map, coordinator: MemberId, now: Duration) -> bool {
        let has_deputy = map.deputy.is_some_and(|deputy| self.is_well(deputy.member, now));
        match map.members.get(&coordinator) {
            // Only a cordon is on the map. The next coordinator must find any other fault again.
            Some(member) => {
                (member.cordon.is_some() || self.health.lacks_time(coordinator)) && has_deputy
            }
            None => self.peers.get(&coordinator).is_some_and(|peer| peer.last.gone),
        }
    }

    /// Whether a member may keep what it has been given, even if its last heartbeat is late.
    pub(super) fn stays(&self, map: &Map, id: MemberId) -> bool {
        map.members.get(&id).is_some_and(|member| !member.leaving) && !self.health.is_barred(id)
    }

    /// Whether a member that is leaving is still making its databases cheap to load.
    pub(super) fn is_flushing(&self, id: MemberId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.last.is_flushing)
    }

    /// The cores that each database's queries use, on all members together.
    pub(super) fn query_cores(&self) -> BTreeMap<DatabaseId, f32> {
        let mut sums = BTreeMap::new();
        for &(id, cores) in self.peers.values().flat_map(|peer| &peer.last.query_cores) {
            *sums.entry(id).or_default() += cores;
        }
        sums
    }

    /// The members that may be given work, each with how long it has been steady.
    pub fn available<'a>(
        &'a self,
        map: &'a Map,
        now: Duration,
    ) -> impl Iterator<Item = (MemberId, &'a Member, Duration)> + 'a {
        map.members.iter().filter_map(move |(&id, member)| {
            let peer = self.peers.get(&id).filter(|peer| peer.is_reachable)?;
            let is_punctual = now <= peer.heard_at + HEARTBEAT_EVERY * 3 / 2;
            let is_own = map.coordinator.is_some_and(|lease| lease.member == id);
            let since =
                if is_own { peer.steady_since.max(self.resumed_at) } else { peer.steady_since };
            let steady_for = now.saturating_sub(if is_punctual { since } else { now });
            (self.stays(map, id) && self.is_well(id, now)).then_some((id, member, steady_for))
        })
    }

    /// Whether the nodes that start together have all been heard, so that the first does not get
    /// every database, nor set the cluster's settings alone.
    pub(super) fn is_gathered(&self, map: &Map, now: Duration) -> bool {
        let writers = self.peers.values().filter(|peer| peer.last.member.roles.writer);
        let stays: Vec<_> = writers.map(|peer| now.saturating_sub(peer.steady_since)).collect();
        let is_quiet = stays.iter().min() >= Some(&GATHER_GAP) && now >= self.unasked_since;
        self.is_failover
            || is_quiet
            || stays.iter().max() >= Some(&GATHER_AT_MOST)
            || map.awake().any(|database| {
                database.holding.owner().is_some_and(|owner| self.peers.contains_key(&owner))
            })
    }

    pub fn report(&self, database: DatabaseId, lease: Lease) -> Option<LeaseReport> {
        report_in(&self.peers.get(&lease.member)?.last, Target { database, token: lease.token })
    }

    /// Each writer's work, as a multiple of what it should usually have, in rising order.
    pub fn demands(&self, map: &Map) -> Vec<f32> {
        let writers = map.members.iter().filter(|(_, member)| member.roles.writer);
        let demands = writers.filter_map(|(id, _)| Some(self.peers.get(id)?.last.demand));
        let mut demands: Vec<_> = demands.collect();
        demands.sort_unstable_by(f32::total_cmp);
        demands
    }

    /// At 3, half of the owners have no core to spare. So it is if their writes wait for one, since other
    /// programs may be taking them.
    pub fn median_demand(&self, map: &Map) -> f32 {
        let owners =
            BTreeSet::from_iter(map.awake().filter_map(|database| database.holding.owner()));
        let demand = |beat: &Heartbeat| match beat.delays.core < HEARTBEAT_EVERY {
            true => beat.demand,
            false => beat.demand.max(3.0),
        };
        let demands = owners.iter().filter_map(|id| Some(demand(&self.peers.get(id)?.last)));
        let mut demands = Vec::from_iter(demands);
        demands.sort_unstable_by(f32::total_cmp);
        demands.get(demands.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
    }

    /// What the clocks of most members have reached, and of half, if most have been heard.
    pub(super) fn member_times(&self, map: &Map, now: Duration) -> Option<MemberTimes> {
        let times = self.member_clocks(map, now)?;
        let members = map.members.len();
        Some(MemberTimes { most: times[members / 2], half: times[(members - 1) / 2] })
    }

    /// What the members' clocks have reached, latest first, if most have been heard.
    fn member_clocks(&self, map: &Map, now: Duration) -> Option<Vec<Timestamp>> {
        let peers = map.members.keys().filter_map(|id| self.peers.get(id));
        let wall =
            |peer: &Peer| peer.last.wall.plus_nanos(nanos(now.saturating_sub(peer.heard_at)));
        let mut times: Vec<_> = peers.map(wall).collect();
        times.sort_unstable_by(|a, b| b.cmp(a));
        (times.len() > map.members.len() / 2).then_some(times)
    }

    /// How far ahead of `time` senders' records have lately been.
    pub(super) fn senders_lead(&mut self, time: Timestamp, now: Duration) -> Duration {
        if now >= self.senders_lead.1 + LEAD_MEMORY {
            self.senders_lead.0 = Duration::ZERO;
        }
        if let Some(waiting) = self.requests.waiting_record.take() {
            let lead = Duration::from_nanos(waiting.0.saturating_sub(time.0).max(0) as u64);
            self.senders_lead = self.senders_lead.max((lead, now));
        }
        self.senders_lead.0
    }

    /// Takes the lost off the map, puts the newly heard on it, and sees that there is a deputy.
    pub(super) fn update_members(&mut self, map: &mut Map, coordinator: MemberId, now: Duration) {
        let lost = self.silences(map, now).filter(|&(_, _, lost_at)| now >= lost_at);
        let mut lost = Vec::from_iter(lost.map(|(id, ..)| id));
        let owners =
            BTreeSet::from_iter(map.awake().filter_map(|database| database.holding.owner()));
        lost.sort_by_key(|id| !owners.contains(id));
        lost.truncate(MOST_DROPPED.max(map.members.len() / DROP_ONE_IN));
        for id in lost {
            tracing::warn!(address = map.address(id), "a member has lost its leases");
            map.members.remove(&id);
        }

        // Of two processes at one address, the one that was heard first has ended.
        let mut newest = BTreeMap::new();
        let is_listed = |id: MemberId| self.is_well(id, now) || map.members.contains_key(&id);
        for (&id, peer) in self.peers.iter().filter(|(id, peer)| is_listed(**id) && !peer.last.gone)
        {
            let rank = (id == coordinator, peer.heard_at, id);
            let best = newest.entry(peer.last.member.address.as_str()).or_insert(rank);
            *best = rank.max(*best);
        }
        map.members.retain(|id, member| {
            newest.get(member.address.as_str()).is_none_or(|(_, _, newest)| newest == id)
                && self.peers.get(id).is_none_or(|peer| !peer.last.gone)
        });
        for (_, _, id) in newest.into_values() {
            let member = &self.peers[&id].last.member;
            let cordon = self.health.cordon(id);
            let leaving = member.leaving || cordon.is_some();
            map.members.insert(id, Member { leaving, cordon, ..member.clone() });
        }
        map.unheard =
            map.members.keys().filter(|id| !self.peers.contains_key(id)).copied().collect();
        self.peers
            .retain(|id, peer| map.members.contains_key(id) || now < peer.heard_at + LONGEST_LEASE);

        let may_stand = |id, member: &Member| {
            id != coordinator
                && member.roles.coordinator
                && !member.leaving
                && !self.health.is_outlier(id)
        };
        let zone = map.members.get(&coordinator).and_then(|member| member.zone.as_ref());
        let is_apart = |member: &Member| member.zone.as_ref() != zone;
        // The longest steady is the least likely to leave when the cluster shrinks.
        let candidates = self.available(map, now).filter(|&(id, member, _)| may_stand(id, member));
        let next = candidates.max_by_key(|&(_, member, steady_for)| (is_apart(member), steady_for));
        let stays = |deputy: &Lease| {
            map.members.get(&deputy.member).is_some_and(|member| {
                may_stand(deputy.member, member)
                    && (is_apart(member) || !next.is_some_and(|(_, next, _)| is_apart(next)))
            })
        };
        let next = next.map(|(member, ..)| Lease { member, token: Token(map.generation) });
        map.deputy = map.deputy.filter(stays).or(next);
    }
}

/// When the members will be known that come or go with one that is heard `now`. The map waits at most once in a gap.
fn gathered_at(last: Duration, now: Duration) -> Duration {
    if now >= last + MAP_WRITE_GAP { now + HEARTBEAT_EVERY } else { last }
}

fn report_in(heartbeat: &Heartbeat, target: Target) -> Option<LeaseReport> {
    let reports = &heartbeat.leases;
    Some(reports[reports.binary_search_by_key(&target, |report| report.target).ok()?])
}

fn has_taken_over(report: LeaseReport) -> bool {
    matches!(report.progress, Progress::Promoting | Progress::Serving)
}
