//! What each range costs, as far as the members' reports can be trusted.
//!
//! The unit is a byte a second of writes. Queries count as the writes that would take as much CPU.

use std::{collections::BTreeMap, time::Duration};

use treering_core::DatabaseId;
use treering_map::{Epoch, Map, Token, message::Sample};

use crate::Roster;

/// A measure of load is noisy for about this long after its owner changed or its load began.
const WARM_UP: Duration = Duration::from_secs(15);
/// An idle database weighs this share of a writer's usual load, so that light loads go by count.
const IDLE_SHARE: u64 = 1000;
/// The cores that a writer's usual load takes at its owner and its standby.
const USUAL_CORES: f32 = 0.4;
/// A range's queries weigh at most this share of a writer's usual load. Followers can take the rest
/// off its owner, as they cannot its writes.
const MOST_QUERY_SHARE: u64 = 4;
/// Replicas meet a burst of queries, so placement goes by their average over this long.
const QUERY_MEMORY: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
struct Measure {
    load: u64,
    token: Token,
    /// When this owner took over. The last one's measure stands while its own warms up.
    moved_at: Option<Duration>,
}

/// An epoch's loads, which are not updated for a while after their sum has doubled.
#[derive(Default)]
struct Steady {
    loads: Vec<u64>,
    /// The sum when it last doubled, or the least since.
    base: u64,
    doubled_at: Duration,
}

#[derive(Default)]
pub(crate) struct Loads {
    /// What one writer usually takes.
    pub usual: u64,
    by_database: BTreeMap<DatabaseId, Measure>,
    by_epoch: BTreeMap<u32, Steady>,
    query_cores: BTreeMap<DatabaseId, f32>,
    updated_at: Option<Duration>,
}

impl Loads {
    pub fn new(usual: u64) -> Self {
        Self { usual, ..Self::default() }
    }

    pub fn update(&mut self, map: &Map, roster: &Roster, now: Duration) {
        let elapsed = self.updated_at.replace(now).map(|at| now - at);
        let kept = elapsed.map_or(0.0, |elapsed| (-elapsed.div_duration_f32(QUERY_MEMORY)).exp());
        self.query_cores.retain(|id, cores| {
            *cores *= kept;
            self.by_database.contains_key(id)
        });
        for (id, cores) in roster.query_cores() {
            *self.query_cores.entry(id).or_default() += cores * (1.0 - kept);
        }

        let mut known = std::mem::take(&mut self.by_database);
        for database in map.awake() {
            let Some(lease) = database.holding.leases().next() else { continue };
            let token = lease.token;
            let report = roster.report(database.id, lease);
            let measure = match (known.remove(&database.id), report) {
                (Some(last), _) if last.token != token => {
                    Measure { token, moved_at: Some(now), ..last }
                }
                (Some(last), _) if last.moved_at.is_some_and(|at| now < at + WARM_UP) => last,
                // An owner that has stopped for a handoff reports none.
                (Some(last), _) if database.holding.is_moving() => last,
                (_, Some(report)) => {
                    Measure { load: report.load_bytes_per_second, token, moved_at: None }
                }
                (Some(last), None) => last,
                (None, None) => continue,
            };
            self.by_database.insert(database.id, measure);
        }

        self.by_epoch.retain(|&id, _| map.epoch(id).is_some());
        for (index, epoch) in map.listed_epochs().map(|index| (index, &map.epochs[index])) {
            // Until it begins, its load is only seeds.
            if epoch.start > map.time {
                break;
            }
            let loads = self.latest(map, index);
            let sum = loads.iter().sum::<u64>();
            let steady = self.by_epoch.entry(epoch.id).or_default();
            if elapsed.is_none() {
                // A new coordinator finds loads that have long been there.
                steady.base = sum;
                steady.loads = loads;
            } else if sum > steady.base * 2 {
                steady.base = sum;
                steady.doubled_at = now;
            } else if now >= steady.doubled_at + WARM_UP {
                steady.base = steady.base.min(sum);
                steady.loads = loads;
            }
        }
    }

    fn of_queries(&self, id: DatabaseId) -> u64 {
        self.query_cores
            .get(&id)
            .map_or(0, |cores| (cores / USUAL_CORES * self.usual as f32) as u64)
    }

    /// Adds the cost of each range's queries to the keys that were written to it.
    pub fn add_queries(&self, map: &Map, samples: &mut [Sample]) {
        let Some(epoch) = map.epoch_at(map.time).map(|index| &map.epochs[index]) else { return };
        for sample in samples {
            let id = DatabaseId { epoch: epoch.id, range: epoch.range_of(sample.key) as u32 };
            let written =
                self.by_database.get(&id).map_or(0, |measured| measured.load) + self.idle();
            let more = sample.weight as f64 * self.of_queries(id) as f64 / written as f64;
            sample.weight = sample.weight.saturating_add(more as u64);
        }
    }

    fn idle(&self) -> u64 {
        (self.usual / IDLE_SHARE).max(1)
    }

    /// For each of an epoch's ranges. One that has not been measured gets the mean.
    pub fn latest(&self, map: &Map, index: usize) -> Vec<u64> {
        let of_queries = |id| self.of_queries(id).min(self.usual / MOST_QUERY_SHARE);
        let load = |id| self.by_database.get(&id).map(|measured| measured.load + of_queries(id));
        let loads: Vec<_> = map.databases_of(index).map(|database| load(database.id)).collect();
        let measured = loads.iter().flatten();
        let mean = measured.clone().sum::<u64>() / measured.count().max(1) as u64;
        loads.into_iter().map(|load| load.unwrap_or(mean)).collect()
    }

    /// The same from before any sudden rise, which reaches ranges at different moments.
    pub fn weights(&self, epoch: &Epoch) -> Vec<u64> {
        let steady = self.by_epoch.get(&epoch.id).map_or(&[][..], |steady| &steady.loads);
        (0..epoch.firsts.len()).map(|range| steady.get(range).unwrap_or(&0) + self.idle()).collect()
    }
}
