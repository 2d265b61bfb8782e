//! What each database costs, as far as the members' reports can be trusted.
//!
//! The unit of cost is a byte a second of writes. Queries count as the writes that would take as much CPU.

use std::{collections::BTreeMap, time::Duration};

use treering_core::{DatabaseId, Key};
use treering_map::{
    Epoch, Map,
    message::{Progress, Sample},
};

use super::{
    allocator::Cost,
    machines::Machines,
    trend::{Extent, Trend},
};
use crate::Roster;

/// An idle database weighs this share of a writer's usual load, so that light loads go by count.
const IDLE_SHARE: u64 = 1000;
/// The cores that a writer's usual load takes at its owner and its standby.
const USUAL_CORES: f64 = 0.4;
/// A range's queries weigh at most so many cores, or else this multiple of its writes. Any more is a flood, which
/// followers can take off its owner, as they cannot its writes.
const MOST_QUERY_CORES: f64 = 0.25;
const MOST_QUERIES_PER_WRITES: f64 = 2.5;
/// Placement goes by what has lasted for about this long, since a move takes seconds to pay.
const MEMORY: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Default)]
pub(super) struct DatabaseLoad {
    writes: Trend,
    pub query_cores: Trend,
    /// The most that its queries have used, which fades as an average does.
    pub peak_query_cores: f64,
}

#[derive(Default)]
pub(crate) struct Loads {
    /// What one writer usually takes.
    pub usual: u64,
    pub(super) by_database: BTreeMap<DatabaseId, DatabaseLoad>,
    pub(super) machines: Machines,
    /// Each database's share of its epoch's lasting cost, which a surge or a stall of all leaves as it was.
    shares: BTreeMap<DatabaseId, Extent>,
    /// Each epoch's lasting cost.
    totals: BTreeMap<u32, f64>,
    updated_at: Option<Duration>,
}

impl Loads {
    pub fn new(usual: u64) -> Self {
        Self { usual, ..Self::default() }
    }

    pub fn update(&mut self, map: &Map, roster: &Roster, now: Duration) {
        // A new coordinator finds loads that have long been there.
        let elapsed = self.updated_at.replace(now).map(|at| now - at);
        let kept = elapsed.map_or(0.0, |elapsed| (-elapsed.div_duration_f64(MEMORY)).exp());
        self.machines.update(roster, kept, now);
        let query_cores = roster.query_cores();
        let mut known = std::mem::take(&mut self.by_database);
        for index in map.listed_epochs() {
            // Until an epoch begins, its load is only seeds.
            if map.epochs[index].start > map.time {
                self.foresee(map, index);
                continue;
            }
            for database in map.databases_of(index).filter(|d| d.holding.dormant().is_none()) {
                let reports = database.holding.leases().flat_map(|l| roster.report(database.id, l));
                // An owner that is opening a database, or has stopped for a handoff, reports no load.
                let served = reports.filter(|report| report.progress == Progress::Serving);
                let writes = served.map(|report| report.load_bytes_per_second as f64).next();
                let load = known.remove(&database.id);
                let first = || DatabaseLoad {
                    writes: Trend::steady(writes.unwrap_or(0.0)),
                    ..DatabaseLoad::default()
                };
                let Some(mut load) = load.or(writes.map(|_| first())) else { continue };
                load.writes.note(writes.unwrap_or(load.writes.recent), kept);
                let cores = query_cores.get(&database.id).map_or(0.0, |&cores| f64::from(cores));
                load.query_cores.note(cores, kept);
                load.peak_query_cores = cores.max(load.peak_query_cores * kept);
                self.by_database.insert(database.id, load);
            }
        }
        self.update_shares(map, now);
    }

    fn update_shares(&mut self, map: &Map, now: Duration) {
        let costs = self
            .by_database
            .iter()
            .map(|(&id, load)| (id, self.weigh(load.writes.lasting, load.query_cores.lasting)));
        let costs = Vec::from_iter(costs);
        self.totals.clear();
        let mut known = std::mem::take(&mut self.shares);
        for measured in costs.chunk_by(|a, b| a.0.epoch == b.0.epoch) {
            let epoch = measured[0].0.epoch;
            let ranges = map.epoch(epoch).map_or(0, |epoch| epoch.firsts.len());
            let mean = measured.iter().map(|(_, cost)| cost).sum::<f64>() / measured.len() as f64;
            let total = mean * ranges as f64;
            self.totals.insert(epoch, total);
            for &(id, cost) in measured {
                let mut share = known.remove(&id).unwrap_or(Extent::steady(cost / total, now));
                share.note(cost / total, now);
                self.shares.insert(id, share);
            }
        }
    }

    /// Gives an epoch that has not begun the loads of the one before. Ranges are cut by cost, so those
    /// between two boundaries that both epochs have share equally what was there.
    fn foresee(&mut self, map: &Map, index: usize) {
        let Some(old) = index.checked_sub(1).map(|before| &map.epochs[before]) else { return };
        let new = &map.epochs[index];
        if old.is_archived() {
            return;
        }
        let is_new_boundary = |first: &Key| old.firsts.binary_search(first).is_err();
        let mut range = 0;
        for run in new.firsts.chunk_by(|_, next| is_new_boundary(next)) {
            let last = new.keys(range + run.len() - 1).last;
            let mut writes = 0.0;
            let mut query_cores = 0.0;
            for ancestor in old.range_of(run[0])..=old.range_of(last) {
                let load = self.load(old, ancestor).unwrap_or_default();
                writes += load.writes.lasting / run.len() as f64;
                query_cores += load.query_cores.lasting / run.len() as f64;
            }
            let load = DatabaseLoad {
                writes: Trend::steady(writes),
                query_cores: Trend::steady(query_cores),
                peak_query_cores: 0.0,
            };
            for _ in run {
                self.by_database.insert(DatabaseId { epoch: new.id, range: range as u32 }, load);
                range += 1;
            }
        }
    }

    fn load(&self, epoch: &Epoch, range: usize) -> Option<DatabaseLoad> {
        self.by_database.get(&DatabaseId { epoch: epoch.id, range: range as u32 }).copied()
    }

    fn as_writes(&self, query_cores: f64) -> f64 {
        query_cores / USUAL_CORES * self.usual as f64
    }

    fn idle(&self) -> f64 {
        (self.usual / IDLE_SHARE).max(1) as f64
    }

    /// Adds the cost of each range's queries to the keys that were written to it.
    pub fn add_queries(&self, map: &Map, samples: &mut [Sample]) {
        let Some(epoch) = map.epoch_at(map.time).map(|index| &map.epochs[index]) else { return };
        for sample in samples {
            let load = self.load(epoch, epoch.range_of(sample.key)).unwrap_or_default();
            let per_byte =
                self.as_writes(load.query_cores.lasting) / (load.writes.recent + self.idle());
            sample.weight = sample.weight.saturating_add((sample.weight as f64 * per_byte) as u64);
        }
    }

    /// For each of an epoch's ranges. One that has not been measured gets the mean.
    pub fn latest(&self, map: &Map, index: usize) -> Vec<u64> {
        let epoch = &map.epochs[index];
        let cost = |load: DatabaseLoad| {
            let query_cores = load.query_cores.lasting.min(MOST_QUERY_CORES);
            (load.writes.recent + self.as_writes(query_cores)) as u64
        };
        let loads = (0..epoch.firsts.len()).map(|range| self.load(epoch, range).map(cost));
        let measured = loads.clone().flatten();
        let mean = measured.clone().sum::<u64>() / measured.count().max(1) as u64;
        loads.map(|load| load.unwrap_or(mean)).collect()
    }

    fn weigh(&self, writes: f64, query_cores: f64) -> f64 {
        let most = self.as_writes(MOST_QUERY_CORES).max(writes * MOST_QUERIES_PER_WRITES);
        writes + self.idle() + self.as_writes(query_cores).min(most)
    }

    /// The most that a database's moving average has lately been, in cores.
    pub(super) fn lasting_cores(&self, id: DatabaseId) -> f64 {
        let Some(share) = self.shares.get(&id) else { return 0.0 };
        share.most() * self.totals[&id.epoch] / self.as_writes(1.0)
    }

    /// Anything that a database has lately cost.
    pub(super) fn cost(&self, id: DatabaseId) -> Cost {
        let load = self.by_database.get(&id).copied().unwrap_or_default();
        let least = self.weigh(load.writes.least(), load.query_cores.least());
        let most = self.weigh(load.writes.most(), load.query_cores.most());
        let Some(share) = self.shares.get(&id) else { return Cost { least, most } };
        let total = self.totals[&id.epoch];
        Cost { least: least.min(share.least() * total), most: most.max(share.most() * total) }
    }
}
