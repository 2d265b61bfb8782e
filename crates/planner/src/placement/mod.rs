//! Who should own and who should follow each database.
//!
//! All writers own databases, and so have a log, or half in a very large cluster.
//! Each log has one standby. A database
//! with many queries also gets replicas. A planned change is made before anything is broken: the
//! new holder first follows as a replica, so that the database always has a warm standby.

mod balance;
mod failures;
mod loads;
mod moves;
mod owners;
mod replicas;
mod standbys;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use balance::Balancer;
use failures::Failures;
pub(crate) use loads::Loads;
use moves::Moves;
use owners::Owners;
pub(crate) use owners::usual_owners;
use replicas::Replicas;
use standbys::Standbys;
use treering_core::{DatabaseId, nanos};
use treering_map::{Holding, Map, MemberId, Placement, message::Progress, timers::MAP_WRITE_GAP};

use crate::Roster;

/// A member takes work from others only once it has been steady for this long.
const SETTLE_IN: Duration = Duration::from_secs(2);
/// Owners are evened once all new writers have settled in. If more keep coming for this long, a new owner
/// takes one database. With more, it would have to pass most of them on again.
const JOINING_FOR: Duration = Duration::from_secs(4);
/// An epoch that ends this soon would be over before a move had paid.
const ENDS_SOON: Duration = Duration::from_secs(15);
/// A move costs its taker a loading, so otherwise only an imbalance that lasts is evened.
const UNEVEN_FOR: Duration = Duration::from_secs(30);
/// And only while the median writer's demand is below this, with a third of its cores to spare.
const CALM_DEMAND: f32 = 2.0;

/// The writers that may be given work, and for how long each has been steady.
type Writers = BTreeMap<MemberId, Duration>;

/// Tells for how long a condition has held.
#[derive(Clone, Copy, Default)]
pub(crate) struct Streak(Option<Duration>);

impl Streak {
    pub fn has_lasted(&mut self, holds: bool, length: Duration, now: Duration) -> bool {
        self.0 = self.0.or(Some(now)).filter(|_| holds);
        self.0.is_some_and(|since| now >= since + length)
    }

    /// The same, after which it starts over.
    fn take_if_lasted(&mut self, holds: bool, length: Duration, now: Duration) -> bool {
        self.has_lasted(holds, length, now) && self.0.take().is_some()
    }
}

#[derive(Default)]
pub(crate) struct Placer {
    pub loads: Loads,
    pub failures: Failures,
    owners: Owners,
    moves: Moves,
    standbys: Standbys,
    replicas: Replicas,
    /// The writers that stay, and when they last changed, unless owners have been evened since.
    staying: BTreeSet<MemberId>,
    changed_at: Option<Duration>,
    /// That change was one of writers that were told to stop.
    is_shrinking: bool,
    /// How many owners there were when they were last evened. A standby that takes its owner's place
    /// changes nobody's share.
    evened_among: Option<usize>,
    uneven: Streak,
    /// Moves that even the owners are under way. New owners' first databases hold up no others.
    is_evening: bool,
}

impl Placer {
    pub fn new(map: &Map, usual_load: u64, now: Duration) -> Self {
        let standbys = Standbys::on(map);
        let replicas = Replicas::on(map, now);
        let owners =
            BTreeSet::from_iter(map.awake().filter_map(|database| database.holding.owner()));
        let evened_among = Some(owners.len());
        Self { loads: Loads::new(usual_load), evened_among, standbys, replicas, ..Self::default() }
    }

    /// `map` already has its new members, and the holdings that their reports call for.
    pub fn place(&mut self, map: &mut Map, roster: &Roster, now: Duration) {
        let writers = roster.available(map, now).filter(|(_, member, _)| member.roles.writer);
        let writers = Writers::from_iter(writers.map(|(id, _, steady_for)| (id, steady_for)));
        self.moves.prune(map, roster, &self.failures, now);
        self.deal(map, roster, &writers, now);
        self.moves.start(now);
        self.standbys.pair(map, roster, &writers, &self.moves);
        map.replicas = self.replicas.update(map, roster, now);
        moves::carry_out(map, roster, &self.moves, &self.standbys);
    }

    /// Finds an owner for each database that needs one, and plans the moves that even the owners.
    fn deal(&mut self, map: &mut Map, roster: &Roster, writers: &Writers, now: Duration) {
        let staying = map
            .members
            .iter()
            .filter(|(id, member)| member.roles.writer && roster.stays(map, **id));
        let staying = BTreeSet::from_iter(staying.map(|(&id, _)| id));
        if staying != self.staying {
            let is_leaving = |id| map.members.get(id).is_some_and(|member| member.leaving);
            self.is_shrinking = self.staying.difference(&staying).any(is_leaving);
            self.staying = staying;
            self.changed_at = Some(now);
            // A fault distorts the loads, and its takers have enough to do.
            self.uneven = Streak::default();
        }
        let live =
            Vec::from_iter((0..map.epochs.len()).filter(|&at| map.epoch_time(at).end > map.time));
        let databases = || live.iter().flat_map(|&index| map.databases_of(index));
        let is_served = |id, lease| {
            roster.report(id, lease).is_some_and(|report| report.progress == Progress::Serving)
        };
        // One that never opens must not stop the others from being evened.
        let is_opening = databases().any(|database| {
            database.holding.owner().is_some_and(|owner| map.members[&owner].leaving)
                || !database.holding.is_moving()
                    && !database.holding.lease().is_some_and(|lease| is_served(database.id, lease))
        });
        self.is_evening &= !self.moves.is_empty();
        let has_settled = |id| writers.get(id).is_some_and(|&steady_for| steady_for >= SETTLE_IN);
        let wait = match self.staying.iter().all(has_settled) {
            _ if is_opening || self.is_evening => UNEVEN_FOR,
            true => MAP_WRITE_GAP,
            false => JOINING_FOR,
        };
        let has_changed = self.changed_at.take_if(|at| now >= *at + wait).is_some();

        let present = databases().filter_map(|database| {
            successor(map, roster, &database).or(self.moves.destination(&database))
        });
        let present = BTreeSet::from_iter(present.filter(|id| self.staying.contains(id)));
        let has_shrunk = has_changed && self.is_shrinking;
        // A newcomer cannot own until it has been called, and a standby would be made an owner in its place.
        let is_reached = |id: &MemberId| roster.peers.get(id).is_none_or(|peer| peer.is_reachable);
        let reached = BTreeSet::from_iter(self.staying.iter().copied().filter(is_reached));
        let (count, is_resized) =
            self.owners.count(map, roster, &present, &reached, has_shrunk, now);
        // A standby outside the active zone can take over though no writer has come or gone.
        let is_reserve = |id: &MemberId| map.members[id].is_reserve;
        if present.iter().any(is_reserve)
            && writers.keys().any(|id| !is_reserve(id) && !present.contains(id) && has_settled(id))
        {
            self.changed_at.get_or_insert(now);
        }
        let may_retire = has_changed || is_resized;
        let owners =
            owners::choose(map, writers, present.clone(), count, &self.standbys, may_retire);
        self.evened_among.take_if(|count| *count != present.len() || owners != present);
        let has_changed = has_changed && self.evened_among.replace(owners.len()).is_none();

        let mut balancer = Balancer::new(
            map,
            roster,
            &self.loads,
            &self.failures,
            &mut self.moves,
            writers,
            &owners,
        );
        (0..map.epochs.len()).rev().for_each(|index| balancer.fill(map, index));
        let is_uneven = live.first().is_some_and(|&index| balancer.is_uneven(map, index))
            && roster.median_demand(map) < CALM_DEMAND;
        let evens =
            self.uneven.take_if_lasted(is_uneven, UNEVEN_FOR, now) || has_changed || is_resized;
        self.is_evening |= evens;
        let soon = map.time.plus_nanos(nanos(ENDS_SOON));
        let lasting = live.into_iter().filter(|&index| map.epoch_time(index).end > soon);
        lasting.for_each(|index| balancer.rebalance(map, index, evens));
    }
}

/// The standby to which an owner that is leaving can hand a database at once.
fn successor(map: &Map, roster: &Roster, database: &Placement) -> Option<MemberId> {
    let owner = database.holding.owner()?;
    let standby = database.holding.standby()?.member;
    let is_ready = roster.stays(map, standby) && is_warm(map, roster, database.id, standby);
    (map.members.get(&owner)?.leaving && is_ready).then_some(standby)
}

/// Whether a member could take a database over, or answer its reads, without loading it.
fn is_warm(map: &Map, roster: &Roster, id: DatabaseId, member: MemberId) -> bool {
    match map.holding(id).and_then(Holding::standby).filter(|lease| lease.member == member) {
        Some(lease) => {
            roster.report(id, lease).is_some_and(|report| report.progress == Progress::Following)
        }
        None => roster.peers.get(&member).is_some_and(|peer| peer.last.warm_replicas.contains(&id)),
    }
}
