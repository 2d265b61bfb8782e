//! The bytes a second that each range takes, as far as its owners' reports can be trusted.

use std::{collections::BTreeMap, time::Duration};

use treering_core::DatabaseId;
use treering_map::{Epoch, Map, Token};

use super::roster::Roster;

/// A measure of load is noisy for about this long after its owner changed or its load began.
const WARM_UP: Duration = Duration::from_secs(15);
/// A handoff costs its taker a replay, so writers that all have work trade databases only after
/// one has had this multiple of the mean, or under half, for this long.
const UNEVEN: f64 = 1.25;
const UNEVEN_FOR: Duration = Duration::from_secs(90);
/// And only while the median writer's demand is below this, with a third of its cores to spare.
const CALM_DEMAND: f32 = 2.0;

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
pub(super) struct Loads {
    by_database: BTreeMap<DatabaseId, Measure>,
    by_epoch: BTreeMap<u32, Steady>,
    uneven_since: Option<Duration>,
}

impl Loads {
    pub fn update(&mut self, map: &Map, roster: &Roster, now: Duration) {
        let mut known = std::mem::take(&mut self.by_database);
        for database in map.databases() {
            let Some(lease) = database.holding.leases().next() else { continue };
            let (token, report) = (lease.token, roster.report(database.id, lease));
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
        for (index, epoch) in map.epochs.iter().enumerate() {
            // Until it begins, its load is only introductions.
            if epoch.start > map.time {
                break;
            }
            let loads = self.latest(map, index);
            let (sum, steady) =
                (loads.iter().sum::<u64>(), self.by_epoch.entry(epoch.id).or_default());
            if sum > steady.base * 2 {
                (steady.base, steady.doubled_at) = (sum, now);
            } else if now >= steady.doubled_at + WARM_UP {
                (steady.base, steady.loads) = (steady.base.min(sum), loads);
            }
        }
    }

    /// Whether the writers of the epoch in force have been uneven for long enough to be evened.
    pub fn take_lasting_imbalance(&mut self, map: &Map, roster: &Roster, now: Duration) -> bool {
        let epoch = map.epoch_at(map.time).map(|index| &map.epochs[index]);
        let (Some(epoch), Some(loads)) = (epoch, epoch.and_then(|epoch| self.steady(epoch))) else {
            return false;
        };
        let (mut by_owner, mut counts) = (BTreeMap::new(), BTreeMap::new());
        for (holding, load) in epoch.holdings.iter().zip(loads) {
            *by_owner.entry(holding.owner()).or_insert(0) += load;
            *counts.entry(holding.owner()).or_insert(0) += 1;
        }
        let is_uneven = [by_owner, counts].iter().any(|shares| {
            let mean = shares.values().sum::<u64>() as f64 / shares.len() as f64;
            shares
                .values()
                .any(|&share| share as f64 > mean * UNEVEN || (share as f64) < mean / 2.0)
        });
        let is_due = is_uneven && roster.median_demand(map) < CALM_DEMAND;
        self.uneven_since = self.uneven_since.or(Some(now)).filter(|_| is_due);
        self.uneven_since.take_if(|since| now >= *since + UNEVEN_FOR).is_some()
    }

    /// For each of an epoch's ranges. One that has not been measured gets the mean.
    pub fn latest(&self, map: &Map, index: usize) -> Vec<u64> {
        let load = |id| self.by_database.get(&id).map(|measure| measure.load);
        let loads: Vec<_> = map.databases_of(index).map(|database| load(database.id)).collect();
        let measured = loads.iter().flatten();
        let mean = measured.clone().sum::<u64>() / measured.count().max(1) as u64;
        loads.into_iter().map(|load| load.unwrap_or(mean)).collect()
    }

    /// The same from before any sudden rise, which reaches ranges at different moments.
    pub fn steady(&self, epoch: &Epoch) -> Option<&[u64]> {
        self.by_epoch.get(&epoch.id).map(|steady| &*steady.loads).filter(|loads| !loads.is_empty())
    }
}
