//! Which writer stands by for each log.
//!
//! A seal stops a whole log, and a follower reads whole slots, so one member follows all of an
//! owner's databases. Both answer their queries, so standbys form long rings, round which a busy node's
//! queries can spread: `journal/ring-of-standbys.md`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use treering_map::{Map, MemberId};

use super::{SETTLE_IN, Writers, moves::Moves};
use crate::Roster;

#[derive(Default)]
pub(super) struct Standbys {
    by_owner: BTreeMap<MemberId, MemberId>,
}

impl Standbys {
    /// Those that an earlier coordinator chose.
    pub fn on(map: &Map) -> Self {
        let holdings =
            map.awake().map(|database| database.holding).filter(|holding| !holding.is_moving());
        let pairs =
            holdings.filter_map(|holding| Some((holding.owner()?, holding.standby()?.member)));
        Self { by_owner: pairs.collect() }
    }

    pub fn of(&self, owner: MemberId) -> Option<MemberId> {
        self.by_owner.get(&owner).copied()
    }

    /// Who should load a database that is moving, so as to stand by for its taker at once. Its owner
    /// cannot, so another stands in for that one.
    pub fn after_move(&self, map: &Map, from: MemberId, to: MemberId) -> Option<MemberId> {
        let wanted = self.of(to)?;
        if wanted != from {
            return Some(wanted);
        }
        let others = self.stand_ins(map, to).filter(|&id| id != from);
        others.min_by_key(|&id| Some(id) != self.of(from))
    }

    /// The standbys that would not be lost with `owner`.
    pub fn stand_ins(&self, map: &Map, owner: MemberId) -> impl Iterator<Item = MemberId> {
        self.by_owner.values().copied().filter(move |&id| are_apart(map, owner, id))
    }

    /// Whether following the standbys from `standby` on leads to `owner`.
    fn closes_ring(&self, owner: MemberId, standby: MemberId) -> bool {
        let chain = std::iter::successors(Some(standby), |&member| self.of(member));
        chain.take(self.by_owner.len() + 1).any(|member| member == owner)
    }

    /// For how many logs a member stands by.
    pub fn logs_of(&self, member: MemberId) -> usize {
        self.by_owner.values().filter(|&&standby| standby == member).count()
    }

    /// Gives each owner the writer with the fewest logs, in another zone and not slow if there is one.
    /// Among equals, the busiest owner gets the idlest writer. A standby is replaced only by a better one.
    pub fn pair(
        &mut self,
        map: &Map,
        roster: &Roster,
        writers: &Writers,
        moves: &Moves,
        dealt_cores: &BTreeMap<MemberId, f64>,
    ) {
        let next_owners = map.awake().filter_map(|database| moves.destination(&database));
        let next_owners = BTreeSet::from_iter(next_owners.filter(|&id| !roster.is_flushing(id)));
        let mut owners = next_owners.clone();
        let mut owned = BTreeMap::<_, usize>::new();
        for owner in map.awake().filter_map(|database| database.holding.owner()) {
            *owned.entry(owner).or_default() += 1;
        }
        owners.extend(owned.keys());
        self.by_owner
            .retain(|owner, standby| owners.contains(owner) && roster.stays(map, *standby));
        // The logs that each member will write or follow.
        let mut logs = BTreeMap::from_iter(map.members.keys().map(|&id| (id, 0)));
        for &member in next_owners.iter().chain(self.by_owner.values()) {
            *logs.entry(member).or_default() += 1;
        }
        // The zone with the most unpaired writers is drawn on first, or they would be left to each other.
        let mut unpaired = BTreeMap::<_, i32>::new();
        for id in writers.keys().filter(|id| !self.by_owner.contains_key(id)) {
            let is_standby = logs[id] > usize::from(next_owners.contains(id));
            *unpaired.entry(&map.members[id].zone).or_default() += i32::from(!is_standby);
        }
        // Where a standby has two logs, the one with less to load gets another.
        let mut smallest_first = Vec::from_iter(next_owners.iter().copied());
        // In twentieths of a core, so that light loads go by the other rules.
        let load = |id: MemberId| dealt_cores.get(&id).map_or(0, |cores| (cores * 20.0) as u32);
        smallest_first.sort_by_key(|&owner| (owned.get(&owner), Reverse(load(owner))));
        for owner in smallest_first {
            let zone = &map.members[&owner].zone;
            let present = self.by_owner.get(&owner).copied();
            present.into_iter().for_each(|id| *logs.entry(id).or_default() -= 1);
            // One that is slow for a spell keeps its logs, since another would have to load them.
            let is_unfit = |id: MemberId| present != Some(id) && roster.health.is_outlier(id);
            let rank = |id: MemberId| {
                (zone.is_some() && map.members[&id].zone == *zone, is_unfit(id), logs[&id])
            };
            let others = writers.iter().filter(|&(&id, &steady_for)| {
                id != owner
                    && present != Some(id)
                    && present.is_none_or(|old| steady_for >= SETTLE_IN && rank(id) < rank(old))
            });
            let best = others.min_by_key(|&(&id, steady_for)| {
                let unpaired = unpaired.get(&map.members[&id].zone);
                (
                    rank(id),
                    next_owners.contains(&id),
                    self.closes_ring(owner, id),
                    Reverse(unpaired),
                    load(id),
                    Reverse(steady_for),
                )
            });
            if let Some(standby) = best.map(|(&id, _)| id).or(present) {
                self.by_owner.insert(owner, standby);
                *logs.entry(standby).or_default() += 1;
                for zone in [zone, &map.members[&standby].zone] {
                    *unpaired.entry(zone).or_default() -= i32::from(present.is_none());
                }
            }
        }
    }
}

/// Whether two members would not be lost together.
fn are_apart(map: &Map, owner: MemberId, standby: MemberId) -> bool {
    let zone = |id| map.members.get(&id).and_then(|member| member.zone.as_ref());
    standby != owner && (zone(standby).is_none() || zone(standby) != zone(owner))
}
