//! More followers for the databases whose queries keep their nodes busy.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use treering_core::DatabaseId;
use treering_map::{Holding, Map, MemberId};

use super::{Streak, is_warm};
use crate::Roster;

/// A database gets a replica while those that answer for it use this share of their cores on average.
const BUSY: f32 = 0.75;
/// If the replica would take at least this share of its cores or of theirs, and still be less busy than they.
const WORTHWHILE: f32 = 0.1;
/// It loses one when the others would have stayed below this share without it, for this long.
const CALM: f32 = 0.5;
const CALM_FOR: Duration = Duration::from_secs(30);
/// From when a replica is warm until reports show the queries that it has taken.
const SHOWS_AFTER: Duration = Duration::from_secs(2);
/// One that takes longer to load no longer holds back the next.
const LOADS_WITHIN: Duration = Duration::from_secs(20);
/// Following makes a node busier, which must not call for ever more replicas.
const MOST_PER_NODE: usize = 2;
/// A replica's tables may fill this share of its memory for them.
const MOST_MEMORY: f32 = 0.6;

#[derive(Default)]
struct Group {
    /// Oldest first.
    members: Vec<MemberId>,
    /// How many of them were added last, and when.
    added: (usize, Duration),
    warm: Streak,
    calm: Streak,
}

#[derive(Default)]
pub(super) struct Replicas(BTreeMap<DatabaseId, Group>);

/// A node that answers queries, as it will be once the replicas that are loading do.
struct Querier {
    /// Those that it has, or those that it gets if its queries queue for them.
    cores: f32,
    busy: f32,
    memory: f32,
    replicas: usize,
}

impl Querier {
    fn has_room(&self, memory: f32) -> bool {
        self.replicas < MOST_PER_NODE && self.memory + memory <= MOST_MEMORY
    }
}

impl Replicas {
    pub fn on(map: &Map, now: Duration) -> Self {
        let group = |members: &BTreeSet<MemberId>| Group {
            members: members.iter().copied().collect(),
            added: (0, now),
            ..Group::default()
        };
        Self(map.replicas.iter().map(|(&id, members)| (id, group(members))).collect())
    }

    pub fn update(
        &mut self,
        map: &Map,
        roster: &Roster,
        now: Duration,
    ) -> BTreeMap<DatabaseId, BTreeSet<MemberId>> {
        let queriers = roster.available(map, now).filter(|(_, member, _)| member.roles.querier);
        let mut queriers = BTreeMap::from_iter(queriers.map(|(id, ..)| {
            let last = &roster.peers[&id].last;
            let replicas = self.0.values().filter(|group| group.members.contains(&id)).count();
            // A node whose cores other programs take has a queue, and does not look busy.
            let queued: f32 = last.spilled_cores.iter().map(|used_cores| used_cores.1).sum();
            let used = last
                .query_cores
                .iter()
                .map(|used_cores| used_cores.1)
                .sum::<f32>()
                .max(last.busy * last.cores);
            let (cores, busy) = match queued > WORTHWHILE * used {
                true => (used.min(last.cores), 1.0),
                false => (last.cores, last.busy),
            };
            (id, Querier { cores, busy, memory: last.memory, replicas })
        }));
        let mut demands = roster.query_cores();
        self.0.keys().for_each(|&id| _ = demands.entry(id).or_default());
        let mut demands = Vec::from_iter(demands);
        demands.sort_by(|a, b| b.1.total_cmp(&a.1));

        let mut settled = Vec::new();
        for (id, cores) in demands {
            let group = self.0.entry(id).or_default();
            let demand = Demand { map, roster, id, cores };
            let holders = demand.holders();
            let is_replica = |member: &MemberId| !holders.is_empty() && !holders.contains(member);
            group.members.retain(|member| roster.stays(map, *member) && is_replica(member));
            let are_warm = group.members.iter().all(|&member| is_warm(map, roster, id, member));
            let shows = group.warm.has_lasted(are_warm, SHOWS_AFTER, now);
            if shows || group.members.is_empty() || now >= group.added.1 + LOADS_WITHIN {
                settled.push(demand);
                continue;
            }
            for at in group.members.len().saturating_sub(group.added.0)..group.members.len() {
                demand.shift(&mut queriers, &group.members[..at], group.members[at]);
            }
        }
        for demand in settled {
            let group = self.0.entry(demand.id).or_default();
            // Busy nodes shed queries, so the demand may be more than it seems. It is met by doubling.
            let before = group.members.len();
            let most = group.members.len() * 2 + 2;
            while group.members.len() < most
                && let Some(replica) = demand.best_replica(&queriers, &group.members)
            {
                demand.shift(&mut queriers, &group.members, replica);
                group.members.push(replica);
                queriers.entry(replica).and_modify(|querier| querier.replicas += 1);
                group.added = (group.members.len() - before, now);
                group.warm = Streak::default();
            }
            if group.calm.has_lasted(demand.can_spare(&queriers, &group.members), CALM_FOR, now) {
                group.members.pop();
                group.added = (0, now);
                group.warm = Streak::default();
            }
        }
        self.0.retain(|_, group| !group.members.is_empty());
        self.0.iter().map(|(&id, group)| (id, group.members.iter().copied().collect())).collect()
    }
}

/// The cores that one database's queries use, on all nodes together.
struct Demand<'a> {
    map: &'a Map,
    roster: &'a Roster,
    id: DatabaseId,
    cores: f32,
}

type Queriers = BTreeMap<MemberId, Querier>;

fn most_cores(queriers: &Queriers, among: &[MemberId]) -> f32 {
    among.iter().map(|id| queriers[id].cores).reduce(f32::max).unwrap_or(f32::INFINITY)
}

impl Demand<'_> {
    fn holders(&self) -> Vec<MemberId> {
        let leases = self.map.holding(self.id).into_iter().flat_map(Holding::leases);
        leases.map(|lease| lease.member).collect()
    }

    /// Those that answer the queries, and the mean share of their cores that they use.
    fn servers(&self, queriers: &Queriers, replicas: &[MemberId]) -> (Vec<MemberId>, f32) {
        let mut servers = [&self.holders(), replicas].concat();
        servers.retain(|id| queriers.contains_key(id));
        if !self.holders().iter().any(|id| queriers.contains_key(id)) {
            let answers = |id: &&MemberId| {
                !replicas.contains(id)
                    && self.roster.peers[id]
                        .last
                        .query_cores
                        .iter()
                        .any(|used_cores| used_cores.0 == self.id)
            };
            servers.extend(queriers.keys().filter(answers));
        }
        let busy = servers.iter().map(|id| queriers[id].busy / servers.len() as f32).sum();
        (servers, busy)
    }

    /// What its series take, and as much again for its unflushed records.
    fn memory(&self) -> f32 {
        let lease = self.map.holding(self.id).and_then(Holding::lease);
        let report = lease.and_then(|lease| self.roster.report(self.id, lease));
        report.map_or(f32::INFINITY, |report| report.resident_share * 2.0)
    }

    /// The idlest node, if one more would help. One that reads the owner's log already is cheaper.
    fn best_replica(&self, queriers: &Queriers, replicas: &[MemberId]) -> Option<MemberId> {
        let (servers, busy) = self.servers(queriers, replicas);
        let map = self.map;
        if busy <= BUSY {
            return None;
        }
        let share = self.cores / (servers.len() + 1) as f32;
        let memory = self.memory();
        let owner = map.holding(self.id)?.owner();
        let same_log = map.awake().filter(|database| database.holding.owner() == owner);
        let readers = BTreeSet::from_iter(same_log.flat_map(|database| map.followers(database.id)));
        let helpful = queriers.iter().filter(|(id, querier)| {
            !servers.contains(id)
                && share >= WORTHWHILE * querier.cores.min(most_cores(queriers, &servers))
                && share / querier.cores < busy - querier.busy - WORTHWHILE
                && querier.has_room(memory)
        });
        let ranked = helpful.map(|(&id, querier)| {
            (id, querier.busy - if readers.contains(&id) { WORTHWHILE * 2.0 } else { 0.0 })
        });
        ranked.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(id, _)| id)
    }

    /// Moves an equal share of the queries to one `more` replica.
    fn shift(&self, queriers: &mut Queriers, replicas: &[MemberId], more: MemberId) {
        let (servers, _) = self.servers(queriers, replicas);
        let share = self.cores / (servers.len() + 1) as f32;
        for &id in &servers {
            let relief = share / servers.len() as f32;
            queriers.entry(id).and_modify(|querier| querier.busy -= relief / querier.cores);
        }
        queriers.entry(more).and_modify(|querier| {
            querier.busy += share / querier.cores;
            querier.memory += self.memory();
        });
    }

    /// Whether the newest replica is not needed.
    fn can_spare(&self, queriers: &Queriers, replicas: &[MemberId]) -> bool {
        let Some((newest, rest)) = replicas.split_last() else { return false };
        let (servers, busy) = self.servers(queriers, rest);
        let cores = queriers.get(newest).map_or(f32::INFINITY, |querier| querier.cores);
        let cores = cores.min(most_cores(queriers, &servers));
        let share = self.cores / (servers.len() + 1) as f32 / cores;
        share < WORTHWHILE / 2.0 || busy + share / (servers.len().max(1) as f32) < CALM
    }
}
