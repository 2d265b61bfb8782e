//! Which owner gets a database, so that each carries about the same cost.
//!
//! Each epoch is balanced by itself, since its load comes at its own time.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use treering_core::{DatabaseId, Key};
use treering_map::{Holding, Lease, Map, MemberId, Placement, Token};

use super::{
    JOINING_FOR, SETTLE_IN, Writers, failures::Failures, loads::Loads, moves::Moves, successor,
};
use crate::{Roster, leases::may_follow};

/// An owner's databases, counting those that are on their way to it but not those leaving it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Share {
    weight_in_epoch: u64,
    in_all: usize,
    steady_for: Reverse<Duration>,
}

pub(super) struct Balancer<'a> {
    roster: &'a Roster,
    loads: &'a Loads,
    failures: &'a Failures,
    moves: &'a mut Moves,
    owners: &'a BTreeSet<MemberId>,
    /// Those of the owners that may be given a database.
    shares: BTreeMap<MemberId, Share>,
}

impl<'a> Balancer<'a> {
    pub fn new(
        map: &Map,
        roster: &'a Roster,
        loads: &'a Loads,
        failures: &'a Failures,
        moves: &'a mut Moves,
        writers: &Writers,
        owners: &'a BTreeSet<MemberId>,
    ) -> Self {
        let takers = writers.iter().filter(|(id, _)| owners.contains(id));
        let share = |steady_for| Share { steady_for: Reverse(steady_for), ..Share::default() };
        let shares = takers.map(|(&id, &steady_for)| (id, share(steady_for))).collect();
        let mut balancer = Self { roster, loads, failures, moves, owners, shares };
        for database in map.awake() {
            balancer.share_of(&database).into_iter().for_each(|share| share.in_all += 1);
        }
        balancer
    }

    fn share_of(&mut self, database: &Placement) -> Option<&mut Share> {
        self.shares.get_mut(&self.moves.destination(database)?)
    }

    /// Counts the shares of one epoch, and returns its ranges' weights.
    fn weigh(&mut self, map: &Map, index: usize) -> Vec<u64> {
        let weights = self.loads.weights(&map.epochs[index]);
        self.shares.values_mut().for_each(|share| share.weight_in_epoch = 0);
        for (database, weight) in map.databases_of(index).zip(&weights) {
            self.share_of(&database).into_iter().for_each(|share| share.weight_in_epoch += weight);
        }
        weights
    }

    fn add(&mut self, member: MemberId, weight: u64) {
        self.shares.entry(member).and_modify(|share| {
            share.weight_in_epoch += weight;
            share.in_all += 1;
        });
    }

    fn lightest(&self, may_take: impl Fn(&Share) -> bool) -> Option<MemberId> {
        let takers = self.shares.iter().filter(|(_, share)| may_take(share));
        takers.min_by_key(|(_, share)| **share).map(|(&id, _)| id)
    }

    /// The owner with most ranges of the large names in this one. Each further owner of a name
    /// costs its queries a task, and a reading of the files of earlier epochs.
    fn with_same_name(
        &self,
        map: &Map,
        index: usize,
        range: usize,
        may_take: impl Fn(&Share) -> bool,
    ) -> Option<MemberId> {
        let epoch = &map.epochs[index];
        let mut counts = BTreeMap::<_, usize>::new();
        let keys = epoch.keys(range);
        let names = [keys.first, keys.last].map(Key::of_same_name).into_iter();
        let names = names.map(|keys| epoch.range_of(keys.first)..epoch.range_of(keys.last) + 1);
        // Nearly every boundary cuts some name in two.
        let others = names.filter(|ranges| ranges.len() > 2).flatten();
        for owner in others
            .filter_map(|other_range| self.moves.destination(&map.placement(index, other_range)))
        {
            *counts.entry(owner).or_default() += 1;
        }
        counts.retain(|id, _| self.shares.get(id).is_some_and(&may_take));
        counts.into_iter().max_by_key(|count| count.1).map(|count| count.0)
    }

    /// The lightest of those that have not given the database back, or else the one that did so first.
    fn next_to_try(&self, id: DatabaseId) -> Option<MemberId> {
        let rank = |&(&member, &share): &(_, &Share)| (self.failures.last(id, member), share);
        self.shares.iter().min_by_key(rank).map(|(&member, _)| member)
    }

    /// Finds an owner for each vacant database of an epoch, and hands each leaver's over.
    pub fn fill(&mut self, map: &mut Map, index: usize) {
        let epoch = &map.epochs[index];
        if epoch.is_archived() || self.roster.leaving_archive.contains(&epoch.id) {
            return;
        }
        let needs_one = |holding: Holding| match holding {
            Holding::Owned { lease, is_moving: false, .. } => {
                map.members[&lease.member].leaving && !self.roster.is_flushing(lease.member)
            }
            other => other == Holding::Vacant,
        };
        let mut needy: Vec<_> = map.databases_of(index).filter(|d| needs_one(d.holding)).collect();
        if needy.is_empty() || self.shares.is_empty() {
            return;
        }
        let weights = self.weigh(map, index);
        let is_new = map.databases_of(index).all(|database| database.holding == Holding::Vacant)
            && weights.iter().all(|&weight| weight == weights[0]);
        let first_owners = is_new.then(|| self.first_owners(map, index));
        needy.sort_by_key(|database| Reverse(weights[database.id.range as usize]));
        let mean = weights.iter().sum::<u64>() / self.shares.len() as u64;
        for database @ Placement { id, holding, .. } in needy {
            let range = id.range as usize;
            let standby = successor(map, self.roster, &database);
            let first = first_owners.as_ref().map(|owners| owners[range]);
            let first = first.filter(|&member| self.failures.last(id, member).is_none());
            let has_room = |share: &Share| share.weight_in_epoch + weights[range] / 2 < mean;
            let member = standby.or(first).or_else(|| {
                let member = self.with_same_name(map, index, range, has_room);
                member.filter(|&member| self.failures.last(id, member).is_none())
            });
            let Some(member) = member.or_else(|| self.next_to_try(id)) else { return };
            self.add(member, weights[range]);
            if holding == Holding::Vacant {
                map.set_holding(id, Holding::owned(Lease { member, token: Token(map.generation) }));
            } else {
                map.hand_over(id, member);
            }
        }
    }

    /// How much of a range each member holds in the epoch before, in ranges of that one.
    fn overlaps(&self, map: &Map, index: usize, range: usize) -> BTreeMap<MemberId, f64> {
        let keys = map.epochs[index].keys(range);
        let mut overlaps = BTreeMap::new();
        let Some(before) = index.checked_sub(1) else { return overlaps };
        let epoch = &map.epochs[before];
        for old in epoch.range_of(keys.first)..=epoch.range_of(keys.last) {
            let database = map.placement(before, old);
            let old = database.bounds.keys;
            let shared = keys.last.min(old.last).0 - keys.first.max(old.first).0;
            let share = (shared as f64 + 1.0) / ((old.last.0 - old.first.0) as f64 + 1.0);
            if let Some(owner) = self.moves.destination(&database) {
                *overlaps.entry(owner).or_default() += share;
            }
        }
        overlaps
    }

    /// Deals a new epoch evenly. Keys stay on their node, with its series and caches, as far as that
    /// allows. The other ranges go out in runs, so that a name that spans two has one owner.
    fn first_owners(&self, map: &Map, index: usize) -> Vec<MemberId> {
        let ranges = map.epochs[index].firsts.len();
        let mut takers = Vec::from_iter(self.shares.keys().copied());
        takers.sort_by_key(|id| self.shares[id]);
        let each = ranges / takers.len();
        let mut extra = ranges % takers.len();
        let mut counts = BTreeMap::from_iter(takers.iter().map(|&id| (id, 0)));
        let mut take = |member: &MemberId| {
            let count = counts.get_mut(member).filter(|count| **count < each + extra.min(1));
            let Some(count) = count else { return false };
            *count += 1;
            extra -= usize::from(*count > each);
            true
        };
        let overlaps = |range| {
            self.overlaps(map, index, range).into_iter().map(move |overlap| (range, overlap))
        };
        let mut claims = Vec::from_iter((0..ranges).flat_map(overlaps));
        claims.sort_by(|(_, (_, a)), (_, (_, b))| b.total_cmp(a));
        let mut owners = vec![None; ranges];
        for (range, (member, _)) in claims {
            owners[range] = owners[range].or_else(|| Some(member).filter(&mut take));
        }
        let mut next_with_room = || takers.iter().copied().find(&mut take).unwrap_or(takers[0]);
        owners.into_iter().map(|owner| owner.unwrap_or_else(&mut next_with_room)).collect()
    }

    pub fn is_uneven(&mut self, map: &Map, index: usize) -> bool {
        let mean = self.weigh(map, index).iter().sum::<u64>() / self.owners.len().max(1) as u64;
        self.shares.values().any(|share| is_far(share.weight_in_epoch, mean))
    }

    /// Plans moves from the heaviest owners to the lightest, while that evens them by much, and from
    /// members that should own nothing. Unless it `evens` all, only owners that have none take any.
    pub fn rebalance(&mut self, map: &Map, index: usize, evens: bool) {
        let weights = self.weigh(map, index);
        let weight = |database: &Placement| weights[database.id.range as usize];
        let mean = weights.iter().sum::<u64>() / self.owners.len().max(1) as u64;
        let may_take = |share: &Share| match evens {
            true => share.steady_for.0 >= SETTLE_IN,
            false => share.steady_for.0 >= JOINING_FOR && share.weight_in_epoch == 0,
        };
        if self.lightest(may_take).is_none() {
            return;
        }
        let mut movable: BTreeMap<MemberId, Vec<Placement>> = BTreeMap::new();
        let mut databases = Vec::from_iter(map.databases_of(index));
        databases.sort_by_key(|database| Reverse(weight(database)));
        for database in
            databases.into_iter().filter(|database| may_follow(map, self.roster, database))
        {
            let stays = |&owner: &MemberId| self.moves.destination(&database) == Some(owner);
            let Some(owner) = database.holding.owner().filter(stays) else { continue };
            if self.shares.contains_key(&owner) {
                movable.entry(owner).or_default().push(database);
            } else if !self.owners.contains(&owner)
                && self.roster.stays(map, owner)
                && let Some(taker) = self.lightest(may_take)
            {
                self.add(taker, weight(&database));
                self.moves.plan(database.id, owner, taker);
            }
        }
        while let Some(taker) = self.lightest(may_take) {
            let light = self.shares[&taker].weight_in_epoch;
            let is_future = map.epochs[index].start > map.time;
            let has_keys = |database: &Placement| {
                is_future
                    && self.overlaps(map, index, database.id.range as usize).contains_key(&taker)
            };
            let best_of = |(giver, owned): (&MemberId, &Vec<Placement>)| {
                let heavy = self.shares[giver].weight_in_epoch;
                let is_worth_it = is_far(heavy.max(mean), mean) || is_far(light.min(mean), mean);
                let margin = if light == 0 { 0 } else { mean / 20 };
                let helps = |database: &Placement| {
                    is_worth_it
                        && light + weight(database) + margin < heavy
                        && self.failures.last(database.id, taker).is_none()
                };
                let worse = |database| (heavy - weight(database)).max(light + weight(database));
                let helpful = owned.iter().enumerate().filter(|&(_, database)| helps(database));
                let (position, best) =
                    helpful.min_by_key(|&(_, database)| (worse(database), !has_keys(database)))?;
                Some((has_keys(best) && heavy >= mean + weight(best), heavy, *giver, position))
            };
            let Some((.., giver, position)) = movable.iter().filter_map(best_of).max() else {
                return;
            };
            let database = movable.entry(giver).or_default().remove(position);
            let share = self.shares.entry(giver).or_default();
            share.weight_in_epoch -= weight(&database);
            share.in_all -= 1;
            self.add(taker, weight(&database));
            self.moves.plan(database.id, giver, taker);
        }
    }
}

fn is_far(weight: u64, mean: u64) -> bool {
    weight.abs_diff(mean) > mean / 7
}
