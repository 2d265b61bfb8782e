//! Who should own and who should follow each database.
//!
//! This module describes the cluster to the [`allocator`], which decides, and carries its answer out.
//! Each log has one standby. A planned change is made before anything is broken: the new holder first
//! follows as a replica, so that the database always has a warm standby.

mod allocator;
mod failures;
mod loads;
mod machines;
mod moves;
mod openings;
mod owners;
mod relief;
mod replicas;
mod standbys;
mod trend;
mod zones;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use allocator::{Cost, Database, GAIN, GAIN_AT_REST, Node, Place};
use failures::Failures;
pub(crate) use loads::Loads;
use machines::is_bottleneck;
use moves::Moves;
use openings::Openings;
pub(crate) use owners::usual_owners;
use relief::Relief;
use replicas::{Demand, Querier};
use standbys::Standbys;
use treering_core::{DatabaseId, Key, nanos};
use treering_map::{Epoch, Holding, Lease, Map, MemberId, Placement, Token, message::Progress};

use crate::{Roster, leases::may_follow};

/// A member takes over from another only once it has been steady for this long.
const SETTLE_IN: Duration = Duration::from_secs(2);
/// An epoch that ends this soon would be over before a move had paid.
const ENDS_SOON: Duration = Duration::from_secs(15);
/// One that ended this long ago would be asleep before then.
const SLEEPS_SOON_AFTER: Duration = Duration::from_secs(60);
/// A placement is at rest once nothing has moved for this long.
const AT_REST_AFTER: Duration = Duration::from_secs(120);
/// A node that uses this share of its cores needs help, and gives none.
const FULL: f64 = 0.75;
/// Help is taken away again if a node would use under this share without it.
const CALM: f64 = 0.5;
/// A node whose queries use this share of their CPU while others queue has no more cores than it uses.
const QUEUED: f64 = 0.1;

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
}

#[derive(Default)]
pub(crate) struct Placer {
    pub loads: Loads,
    pub failures: Failures,
    moves: Moves,
    openings: Openings,
    relief: Relief,
    standbys: Standbys,
    /// The replicas that answer queries, oldest first. The map also lists those of moves.
    replicas: BTreeMap<DatabaseId, Vec<MemberId>>,
}

impl Placer {
    pub fn new(map: &Map, usual_load: u64) -> Self {
        let replicas = map.replicas.iter().map(|(&id, all)| (id, all.iter().copied().collect()));
        Self {
            loads: Loads::new(usual_load),
            relief: Relief::on(map),
            standbys: Standbys::on(map),
            replicas: replicas.collect(),
            ..Self::default()
        }
    }

    /// `map` already has its new members, and the holdings that their reports call for.
    pub fn place(&mut self, map: &mut Map, roster: &Roster, now: Duration) {
        let writers = roster.available(map, now).filter(|(_, member, _)| member.roles.writer);
        let writers = Writers::from_iter(writers.map(|(id, _, steady_for)| (id, steady_for)));
        self.relief.update(map, roster, &self.loads.machines, now);
        self.moves.prune(map, roster, &self.failures, now);
        self.moves.note_loans(map, roster, |lender| roster.stays(map, lender));
        self.moves.are_held = self.openings.are_awaited(map, roster, now);
        let is_calm = !are_writers_changing(map, roster, now);
        let owners = self.choose_owners(map, roster, &writers, is_calm);
        let round = Round { roster, writers: &writers, owners, is_calm, now };
        // Oldest first, since an epoch that has not begun follows the one before.
        for index in Vec::from_iter(map.listed_epochs()) {
            self.deal(map, index, &round);
        }
        self.standbys.pair(map, roster, &writers, &self.moves, &self.dealt_cores(map));
        let queriers = self.queriers(map, roster, now);
        let demands = self.demands(map, roster, &queriers);
        self.replicas = replicas::replicate(queriers, demands);
        let replicas = self.replicas.iter().map(|(&id, all)| (id, all.iter().copied().collect()));
        let followed = std::mem::replace(&mut map.replicas, replicas.collect());
        moves::carry_out(map, roster, &writers, &self.moves, &self.standbys, &followed);
    }

    /// The cores that each member's current databases take, once the planned moves are done.
    fn dealt_cores(&self, map: &Map) -> BTreeMap<MemberId, f64> {
        let mut cores = BTreeMap::new();
        let current = map.epoch_at(map.time).into_iter().flat_map(|index| map.databases_of(index));
        for database in current {
            if let Some(owner) = self.moves.destination(&database) {
                *cores.entry(owner).or_default() += self.loads.lasting_cores(database.id);
            }
        }
        cores
    }

    fn choose_owners(
        &self,
        map: &Map,
        roster: &Roster,
        writers: &Writers,
        is_calm: bool,
    ) -> BTreeSet<MemberId> {
        let is_staying = |&id: &MemberId| roster.stays(map, id) && map.members[&id].roles.writer;
        let live = map.awake().filter(|database| database.bounds.time.end > map.time);
        let present = live.filter_map(|database| {
            successor(map, roster, &database).or(self.moves.destination(&database))
        });
        let present = BTreeSet::from_iter(present.filter(is_staying));
        // A newcomer cannot own until it has been called, and a standby would be made an owner in its place.
        let is_reached = |id: &MemberId| roster.peers.get(id).is_none_or(|peer| peer.is_reachable);
        let reached = map.members.keys().copied().filter(is_staying).filter(is_reached).collect();
        let count = owners::count(map, roster, &self.loads, &present, &reached);
        owners::choose(map, writers, present, count, &self.standbys, is_calm)
    }

    /// Has the allocator deal one epoch. Each is dealt by itself, since its load comes at its own time.
    fn deal(&mut self, map: &mut Map, index: usize, round: &Round) {
        let epoch = &map.epochs[index];
        if round.roster.leaving_archive.contains(&epoch.id)
            || map.databases_of(index).all(|database| database.holding.dormant().is_some())
        {
            return;
        }
        let describe = |database| self.describe(map, index, &database, round);
        let databases = Vec::from_iter(map.databases_of(index).map(describe));
        if databases.iter().all(|database| matches!(database.place, Place::Fixed(_))) {
            return;
        }
        let destinations = map.databases_of(index).filter_map(|d| self.moves.destination(&d));
        let is_at_rest = round.now >= self.moves.last_started_at + AT_REST_AFTER;
        let gain = if is_at_rest { GAIN_AT_REST } else { GAIN };
        let mut supplied = BTreeSet::from_iter(destinations);
        let nodes = self.nodes(map, index, round);
        for (range, member) in zones::allocate(map, round.roster, index, &nodes, &databases, gain) {
            let Placement { id, holding, .. } = map.placement(index, range);
            let is_first = supplied.insert(member);
            if let Place::Movable(owner) = databases[range].place {
                // A newcomer that took its whole share at once would pass most of it on to later ones.
                let is_settled = round.is_calm && round.writers.get(&member) >= Some(&SETTLE_IN);
                // A borrower has the database already.
                if (is_settled || is_first || databases[range].is_tied)
                    && holding.owner() != Some(member)
                    && self.moves.start(id, owner, member, round.now)
                {
                    self.explain_move(map, id, owner, member);
                    let ancestor = ending_ancestor(map, round.roster, index, range);
                    if let Some(ancestor) =
                        ancestor.filter(|old| self.moves.destination(old) == Some(owner))
                    {
                        self.moves.start(ancestor.id, owner, member, round.now);
                    }
                }
            } else if holding == Holding::Vacant {
                map.set_holding(id, Holding::owned(Lease { member, token: Token(map.generation) }));
            } else {
                map.hand_over(id, member);
            }
        }
    }

    /// Logs the figures that a move goes by. A load of one is a writer's usual.
    fn explain_move(&self, map: &Map, database: DatabaseId, giver: MemberId, taker: MemberId) {
        let describe = |member: MemberId| {
            let machine = self.loads.machines.by_member[&member];
            let owned = map.awake().filter(|other| {
                other.id.epoch == database.epoch && other.holding.owner() == Some(member)
            });
            let mut load = Cost::default();
            owned.for_each(|other| load += self.loads.cost(other.id));
            let [least, most] = [load.least, load.most].map(|load| load / self.loads.usual as f64);
            format!(
                "{}: load {least:.2} to {most:.2}, {:.1} to {:.1} cores, {:.0}% spare",
                map.members[&member].address,
                machine.cores.lasting,
                machine.most_cores(),
                machine.spare.lasting * 100.0
            )
        };
        tracing::info!(%database, from = describe(giver), to = describe(taker), "moving a database");
    }

    fn nodes(&self, map: &Map, index: usize, round: &Round) -> BTreeMap<MemberId, Node> {
        let machines = &self.loads.machines;
        let is_slow = |id: MemberId| round.roster.health.is_outlier(id);
        let dealt_to =
            map.databases_of(index).filter_map(|database| self.moves.destination(&database));
        let dealt_to = BTreeSet::from_iter(dealt_to);
        // A slow member keeps what it has, and gets no more.
        let takers = round.writers.iter().filter(|&(id, _)| {
            round.owners.contains(id) && (!is_slow(*id) || dealt_to.contains(id))
        });
        let mut nodes = BTreeMap::from_iter(takers.map(|(&id, &steady_for)| {
            let machine = machines.by_member[&id];
            let has_room = machine.busy_cores.recent < machine.cores.recent * FULL
                && !is_bottleneck(machine.spare.recent, machines.usual_spare.recent)
                && !map.members[&id].is_relieved
                && !is_slow(id);
            let cores = machine.cores.lasting;
            let most_cores = machine.most_cores();
            (id, Node { cores, most_cores, has_room, databases: 0, steady_for })
        }));
        let elsewhere = map.awake().filter(|database| database.id.epoch != map.epochs[index].id);
        for owner in elsewhere.filter_map(|database| self.moves.destination(&database)) {
            nodes.entry(owner).and_modify(|node| node.databases += 1);
        }
        nodes
    }

    fn describe(&self, map: &Map, index: usize, database: &Placement, round: &Round) -> Database {
        let roster = round.roster;
        let is_available = |id: &MemberId| round.writers.contains_key(id);
        let destination = self.moves.destination(database);
        let place = match database.holding {
            Holding::Vacant => Place::Wanted,
            Holding::Owned { lease: Lease { member, .. }, is_moving: false, .. } => {
                if map.members[&member].leaving && !roster.is_flushing(member) {
                    Place::Wanted
                } else if let Some(giver) = destination
                    && !self.moves.is_planned(database.id)
                    && [member, giver].iter().all(is_available)
                    && is_lasting(map, database)
                    && may_follow(map, roster, database)
                {
                    Place::Movable(giver)
                } else {
                    // One that its leaver is still flushing will go to its standby, which must keep room for it.
                    Place::Fixed(successor(map, roster, database).or(destination))
                }
            }
            _ => Place::Fixed(destination),
        };
        // The keys of an epoch that has not begun stay with their series and files, as far as they can.
        let first = database.bounds.keys.first;
        let before = index.checked_sub(1).filter(|_| database.bounds.time.start > map.time);
        let ancestor =
            before.map(|before| map.placement(before, map.epochs[before].range_of(first)));
        let ancestral_home = ancestor.and_then(|ancestor| self.moves.destination(&ancestor));
        let is_heir = ancestor.is_some_and(|ancestor| {
            ancestor.bounds.keys.first == first
                && (is_lasting(map, &ancestor) || place == Place::Wanted)
        });
        let warm_replica = || {
            let mut replicas = map.replicas.get(&database.id)?.iter().copied();
            replicas.find(|&id| is_available(&id) && is_warm(map, roster, database.id, id))
        };
        let successor = match database.holding {
            Holding::Vacant => warm_replica(),
            _ => successor(map, roster, database),
        };
        Database {
            cost: self.loads.cost(database.id),
            place,
            home: successor.or(ancestral_home.filter(is_available)),
            is_tied: successor.is_some() || is_heir,
            kin: kin(&map.epochs[index], database.id.range as usize),
            failures: self.failures.of(database.id),
        }
    }

    fn queriers(&self, map: &Map, roster: &Roster, now: Duration) -> BTreeMap<MemberId, Querier> {
        let queriers = roster.available(map, now).filter(|(_, member, _)| member.roles.querier);
        let describe = |id| {
            let beat = &roster.peers[&id].last;
            let load = self.loads.machines.by_member[&id];
            let used = load.busy_cores.recent.max(load.query_cores.recent);
            // Other programs and the network can leave a node fewer cores than it seems to have.
            let queued: f64 = beat.spilled_cores.iter().map(|&(_, cores)| f64::from(cores)).sum();
            let cores = load.cores.recent;
            let cores = if queued > QUEUED * used { used.min(cores) } else { cores };
            Querier {
                cores,
                level: (used / cores).max(1.0 - load.spare.recent),
                lasting_level: load.busy_cores.lasting / cores,
                memory: beat.memory.into(),
            }
        };
        queriers.map(|(id, ..)| (id, describe(id))).collect()
    }

    fn demands(
        &self,
        map: &Map,
        roster: &Roster,
        queriers: &BTreeMap<MemberId, Querier>,
    ) -> Vec<Demand> {
        let mut log_readers = BTreeMap::<_, BTreeSet<_>>::new();
        for Placement { id, holding, .. } in map.awake() {
            log_readers.entry(holding.owner()).or_default().extend(map.followers(id));
        }
        let describe = |Placement { id, holding, .. }| {
            let load = self.loads.by_database.get(&id)?;
            let lease = holding.lease()?;
            let holders = Vec::from_iter(holding.leases().map(|lease| lease.member));
            let mut replicas = self.replicas.get(&id).cloned().unwrap_or_default();
            replicas.retain(|member| roster.stays(map, *member) && !holders.contains(member));
            if replicas.is_empty() && load.peak_query_cores == 0.0 {
                return None;
            }
            let mut servers = holders;
            servers.retain(|member| queriers.contains_key(member));
            if servers.is_empty() {
                let answers = |member: &&MemberId| {
                    let mut queried = roster.peers[member].last.query_cores.iter();
                    !replicas.contains(member) && queried.any(|&(database, _)| database == id)
                };
                servers.extend(queriers.keys().filter(answers));
            }
            // Its series, and as much again for its unflushed records.
            let memory = roster.report(id, lease).map(|report| report.resident_share * 2.0);
            let with_warmth = |member| (member, is_warm(map, roster, id, member));
            Some(Demand {
                id,
                cores: load.query_cores.recent,
                peak_cores: load.peak_query_cores,
                memory: memory.map_or(f64::INFINITY, f64::from),
                servers,
                replicas: replicas.into_iter().map(with_warmth).collect(),
                log_readers: log_readers[&holding.owner()].clone(),
            })
        };
        map.awake().filter_map(describe).collect()
    }
}

/// What all epochs are dealt by, in one call of the planner.
struct Round<'a> {
    roster: &'a Roster,
    writers: &'a Writers,
    /// The writers that should own databases.
    owners: BTreeSet<MemberId>,
    /// No writer is joining or leaving, so shares that are evened now will stand.
    is_calm: bool,
    now: Duration,
}

fn are_writers_changing(map: &Map, roster: &Roster, now: Duration) -> bool {
    let mut writers = roster.peers.values().filter(|peer| peer.last.member.roles.writer);
    let mut owners = map.awake().filter_map(|database| database.holding.next_owner());
    writers.any(|peer| now < peer.joined_at + SETTLE_IN)
        || owners.any(|owner| map.members.get(&owner).is_some_and(|member| member.leaving))
}

fn is_lasting(map: &Map, database: &Placement) -> bool {
    database.bounds.time.end > map.time.plus_nanos(nanos(ENDS_SOON))
}

/// The database that had just a range's keys in the epoch before, if it is still served and no longer dealt.
/// It moves with the range, or each query across the cutover would call its node.
fn ending_ancestor(map: &Map, roster: &Roster, index: usize, range: usize) -> Option<Placement> {
    let before = index.checked_sub(1).filter(|&before| !map.epochs[before].is_archived())?;
    let keys = map.epochs[index].keys(range);
    let ancestor = map.placement(before, map.epochs[before].range_of(keys.first));
    let is_young = map.time < ancestor.bounds.time.end.plus_nanos(nanos(SLEEPS_SOON_AFTER));
    let can_move = !ancestor.holding.is_moving() && may_follow(map, roster, &ancestor);
    (ancestor.bounds.keys == keys && !is_lasting(map, &ancestor) && is_young && can_move)
        .then_some(ancestor)
}

/// The ranges of the large names at either end of one. Nearly every boundary cuts some name in two.
fn kin(epoch: &Epoch, range: usize) -> Range<usize> {
    let keys = epoch.keys(range);
    let names = [keys.first, keys.last].map(Key::of_same_name).into_iter();
    let spans = names.map(|name| epoch.range_of(name.first)..epoch.range_of(name.last) + 1);
    let large = spans.filter(|span| span.len() > 2);
    large.reduce(|first, last| first.start..last.end).unwrap_or_default()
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
