//! The allocator's other move: one more follower for a database whose queries fill its nodes.

use std::collections::{BTreeMap, BTreeSet};

use treering_core::DatabaseId;
use treering_map::MemberId;

use super::{
    CALM, FULL,
    allocator::{GAIN, MARGIN},
};

/// A replica must take at least this share of the cores of one that answers now, or of its own.
const WORTHWHILE: f64 = 0.1;
/// Following makes a node busier, which must not call for ever more replicas.
const MOST_PER_NODE: usize = 2;
/// A replica's tables may fill this share of its memory for them.
const MOST_MEMORY: f64 = 0.6;

/// A node that answers queries.
#[derive(Clone, Copy)]
pub(super) struct Querier {
    pub cores: f64,
    /// The share of those in use now, and over the last half minute.
    pub level: f64,
    pub lasting_level: f64,
    /// The share of its memory for tables that they hold.
    pub memory: f64,
}

/// A database that is being queried, or has replicas.
pub(super) struct Demand {
    pub id: DatabaseId,
    /// What its queries use on all nodes together: now, and at a recent peak that fades.
    pub cores: f64,
    pub peak_cores: f64,
    /// The share of a node's memory that following it takes.
    pub memory: f64,
    /// The queriers that answer for it, apart from replicas.
    pub servers: Vec<MemberId>,
    /// Oldest first, each with whether it has loaded the database.
    pub replicas: Vec<(MemberId, bool)>,
    /// The nodes that read its owner's log already, for which following is cheaper.
    pub log_readers: BTreeSet<MemberId>,
}

type Queriers = BTreeMap<MemberId, Querier>;

/// The replicas that each database should have, oldest first.
pub(super) fn replicate(
    mut queriers: Queriers,
    mut demands: Vec<Demand>,
) -> BTreeMap<DatabaseId, Vec<MemberId>> {
    let mut counts = BTreeMap::<MemberId, usize>::new();
    for demand in &mut demands {
        for (replica, is_warm) in demand.replicas.clone() {
            *counts.entry(replica).or_default() += 1;
            // The levels do not yet show what one that is loading will take.
            if !is_warm {
                demand.shift(&mut queriers, replica);
            }
            demand.servers.push(replica);
        }
    }
    demands.sort_by(|a, b| b.cores.total_cmp(&a.cores));
    for demand in &mut demands {
        if demand.can_spare_replica(&queriers) {
            demand.replicas.pop();
            continue;
        }
        while let Some(replica) = demand.best_replica(&queriers, &counts) {
            *counts.entry(replica).or_default() += 1;
            demand.shift(&mut queriers, replica);
            demand.servers.push(replica);
            demand.replicas.push((replica, false));
        }
    }
    let replicated = demands.into_iter().filter(|demand| !demand.replicas.is_empty());
    let members = |demand: &Demand| demand.replicas.iter().map(|&(member, _)| member).collect();
    replicated.map(|demand| (demand.id, members(&demand))).collect()
}

/// The mean of a figure over those of `servers` that are queriers.
fn mean(queriers: &Queriers, servers: &[MemberId], figure: impl Fn(&Querier) -> f64) -> f64 {
    let known = servers.iter().filter_map(|id| queriers.get(id));
    known.clone().map(figure).sum::<f64>() / known.count().max(1) as f64
}

impl Demand {
    /// The cores that one more node would take.
    fn share(&self) -> f64 {
        self.cores / (self.servers.len() + 1) as f64
    }

    fn shift(&self, queriers: &mut Queriers, replica: MemberId) {
        let relief = self.share() / self.servers.len() as f64;
        for &id in &self.servers {
            queriers.entry(id).and_modify(|server| server.level -= relief / server.cores);
        }
        queriers.entry(replica).and_modify(|taker| {
            taker.level += self.share() / taker.cores;
            taker.memory += self.memory;
        });
    }

    fn best_replica(
        &self,
        queriers: &Queriers,
        counts: &BTreeMap<MemberId, usize>,
    ) -> Option<MemberId> {
        let level = mean(queriers, &self.servers, |server| server.level);
        if level <= FULL {
            return None;
        }
        let server_cores = mean(queriers, &self.servers, |server| server.cores);
        let helpful = queriers.iter().filter(|(id, taker)| {
            !self.servers.contains(id)
                && self.share() >= WORTHWHILE * taker.cores.min(server_cores)
                && taker.level < FULL * (1.0 - GAIN)
                && taker.level + self.share() / taker.cores < level * (1.0 - MARGIN)
                && counts.get(id).is_none_or(|&count| count < MOST_PER_NODE)
                && taker.memory + self.memory <= MOST_MEMORY
        });
        let ranked = helpful.map(|(&id, taker)| {
            (id, taker.level - if self.log_readers.contains(&id) { GAIN } else { 0.0 })
        });
        ranked.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(id, _)| id)
    }

    /// Whether the others would be calm without the newest replica, even at the recent peak.
    fn can_spare_replica(&self, queriers: &Queriers) -> bool {
        let Some(((newest, _), (_, rest))) = self.replicas.last().zip(self.servers.split_last())
        else {
            return false;
        };
        let server_cores = mean(queriers, rest, |server| server.cores);
        let cores = queriers.get(newest).map_or(server_cores, |newest| newest.cores);
        let share = self.peak_cores / self.servers.len() as f64;
        let more = self.peak_cores / rest.len() as f64 - self.cores / self.servers.len() as f64;
        let without =
            |server: &Querier| server.level.max(server.lasting_level) + more / server.cores;
        share < WORTHWHILE / 2.0 * cores.min(server_cores)
            || !rest.is_empty() && mean(queriers, rest, without) < CALM
            || self.peak_cores == 0.0
    }
}
