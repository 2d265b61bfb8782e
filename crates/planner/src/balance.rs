//! Which writer gets a database, so that each carries about the same load.
//!
//! Each epoch is balanced by itself, since its load comes at its own time.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use treering_core::DatabaseId;
use treering_map::{Holding, Lease, Map, MemberId, Token, message::Progress};

use super::{leases::progress, roster::Roster};

/// A member takes databases from others only once it has stayed this long.
const SETTLE_IN: Duration = Duration::from_secs(2);
/// While writers are still joining, each takes one database, or the first would have to pass most
/// of its own on again.
const JOINING_FOR: Duration = Duration::from_secs(4);
/// For this long a writer takes its share without waiting for the imbalance to last.
const NEW_FOR: Duration = Duration::from_secs(30);
/// An idle database weighs this share of a writer's usual load, so that light loads go by count.
const IDLE_SHARE: u64 = 1000;

/// A writer's databases, counting those that are on their way to it but not those leaving it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Share {
    weight_in_epoch: u64,
    in_all: usize,
    steady_for: Reverse<Duration>,
}

pub(super) struct Balancer<'a> {
    roster: &'a Roster,
    token: Token,
    idle_weight: u64,
    /// The writers that may be given a database.
    shares: BTreeMap<MemberId, Share>,
}

impl<'a> Balancer<'a> {
    pub fn new(map: &Map, roster: &'a Roster, usual_load: u64, now: Duration) -> Self {
        let takers = roster.available(map, now).filter(|(_, member, _)| member.roles.writer);
        let share = |steady_for| Share { steady_for: Reverse(steady_for), ..Share::default() };
        let shares = takers.map(|(id, _, steady_for)| (id, share(steady_for))).collect();
        let idle_weight = (usual_load / IDLE_SHARE).max(1);
        let mut balancer = Self { roster, token: Token(map.generation), idle_weight, shares };
        for database in map.databases() {
            balancer.share_of(database.holding).into_iter().for_each(|share| share.in_all += 1);
        }
        balancer
    }

    fn share_of(&mut self, holding: Holding) -> Option<&mut Share> {
        self.shares.get_mut(&holding.next_owner()?)
    }

    /// Counts the shares of one epoch, and returns its ranges' weights.
    fn weigh(&mut self, map: &Map, index: usize) -> Vec<u64> {
        let (epoch, idle) = (&map.epochs[index], self.idle_weight);
        let weights = match self.roster.loads.steady(epoch) {
            Some(loads) => loads.iter().map(|load| load + idle).collect(),
            None => vec![idle; epoch.firsts.len()],
        };
        self.shares.values_mut().for_each(|share| share.weight_in_epoch = 0);
        for (&holding, weight) in map.epochs[index].holdings.iter().zip(&weights) {
            self.share_of(holding).into_iter().for_each(|share| share.weight_in_epoch += weight);
        }
        weights
    }

    fn grant(&mut self, member: MemberId, weight: u64) -> Lease {
        let share = self.shares.entry(member).or_default();
        share.weight_in_epoch += weight;
        share.in_all += 1;
        Lease { member, token: self.token }
    }

    fn by_lightness(&self) -> Vec<MemberId> {
        let mut takers: Vec<_> = self.shares.keys().copied().collect();
        takers.sort_by_key(|id| self.shares[id]);
        takers
    }

    /// Finds an owner for each vacant database of an epoch, and plans a handoff of each leaver's.
    pub fn fill(&mut self, map: &mut Map, index: usize) {
        let needs_one = |holding: Holding| match holding {
            Holding::Owned { lease, is_moving: false, .. } => map.members[&lease.member].leaving,
            other => other == Holding::Vacant,
        };
        let mut needy: Vec<_> = map.databases_of(index).filter(|d| needs_one(d.holding)).collect();
        if needy.is_empty() || self.shares.is_empty() {
            return;
        }
        let weights = self.weigh(map, index);
        needy.sort_by_key(|database| Reverse(weights[database.id.range as usize]));
        // Neighbours go together at first, so that a name that spans two ranges has one owner.
        let is_new = needy.len() == weights.len() && weights.iter().all(|&w| w == weights[0]);
        let in_order = is_new.then(|| self.by_lightness());
        for database in needy {
            let range = database.id.range as usize;
            let standby = database.holding.standby().map(|lease| lease.member);
            let standby = standby.as_ref().filter(|id| self.shares.contains_key(id));
            let lightest = || self.shares.iter().min_by_key(|(_, share)| **share).map(|(id, _)| id);
            let neighbours = in_order
                .as_ref()
                .map(|takers| &takers[range * takers.len().min(weights.len()) / weights.len()]);
            let Some(&member) = standby.or(neighbours).or_else(lightest) else { return };
            let granted = self.grant(member, weights[range]);
            match database.holding {
                Holding::Vacant => map.set_holding(database.id, Holding::owned(granted)),
                _ => _ = map.hand_over(database.id, member),
            }
        }
    }

    /// Moves databases from the heaviest writers to the lightest, while that evens them by much.
    /// Unless the epoch `is_uneven` for good, only writers that are new or have none take any.
    pub fn rebalance(&mut self, map: &mut Map, index: usize, is_uneven: bool) {
        let weights = self.weigh(map, index);
        let mean = weights.iter().sum::<u64>() / self.shares.len().max(1) as u64;
        let mut movable: BTreeMap<MemberId, Vec<(usize, DatabaseId)>> = BTreeMap::new();
        for database in map.databases_of(index) {
            if let Holding::Owned { lease, is_moving: false, .. } = database.holding
                && self.shares.contains_key(&lease.member)
                && progress(map, self.roster, database.id, lease) == Progress::Serving
            {
                movable
                    .entry(lease.member)
                    .or_default()
                    .push((database.id.range as usize, database.id));
            }
        }
        let stays = self.shares.values().map(|share| share.steady_for.0);
        let (is_joining, longest_stay) = (stays.clone().min() < Some(JOINING_FOR), stays.max());
        let peers = &self.roster.peers;
        let uptime = |id: &MemberId| peers[id].last.uptime.unwrap_or(Duration::MAX);
        let longest_uptime = self.shares.keys().map(uptime).max();
        let is_recent = |age: Duration, oldest| age < NEW_FOR && Some(age + SETTLE_IN) < oldest;
        let may_take = |id, Share { weight_in_epoch, steady_for: Reverse(stay), .. }: Share| {
            // To a new coordinator, every member has come at once.
            let is_new = is_recent(stay, longest_stay) || is_recent(uptime(&id), longest_uptime);
            stay >= SETTLE_IN && (weight_in_epoch == 0 || !is_joining && (is_new || is_uneven))
        };
        loop {
            let takers = self.shares.iter().filter(|(id, share)| may_take(**id, **share));
            let Some((&taker, least)) = takers.min_by_key(|(_, share)| **share) else { return };
            let light = least.weight_in_epoch;
            let best_of = |(giver, owned): (&MemberId, &Vec<(usize, DatabaseId)>)| {
                let heavy = self.shares[giver].weight_in_epoch;
                let is_worth_it = heavy > mean * 7 / 6 || light < mean * 5 / 6;
                let margin = if light == 0 { 0 } else { mean / 10 };
                let helpful = owned.iter().enumerate().filter(|(_, (range, _))| {
                    is_worth_it && light + weights[*range] + margin < heavy
                });
                let worse = |range: usize| (heavy - weights[range]).max(light + weights[range]);
                let (position, _) = helpful.min_by_key(|(_, (range, _))| worse(*range))?;
                Some((heavy, *giver, position))
            };
            let Some((_, giver, position)) = movable.iter().filter_map(best_of).max() else {
                return;
            };
            let (range, database) = movable.entry(giver).or_default().remove(position);
            let share = self.shares.entry(giver).or_default();
            share.weight_in_epoch -= weights[range];
            share.in_all -= 1;
            self.grant(taker, weights[range]);
            map.hand_over(database, taker);
        }
    }
}
