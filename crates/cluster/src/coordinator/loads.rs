//! The bytes a second that each range takes, as far as its owners' reports can be trusted.

use std::{collections::BTreeMap, time::Duration};

use treering_core::DatabaseId;

use super::roster::Roster;
use crate::{Epoch, Map, Token};

/// A measure of load is noisy for about this long after its owner changed or its load began.
const WARM_UP: Duration = Duration::from_secs(15);
/// Writers that all have work are compared this seldom, so that a burst moves nothing.
const CALM_PASS_EVERY: Duration = Duration::from_secs(20);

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
    last_calm_pass: Option<Duration>,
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
                // An owner that has stopped for its successor reports none.
                (Some(last), _) if database.holding.leases().count() > 1 => last,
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

    pub fn take_calm_pass(&mut self, now: Duration) -> bool {
        let is_due = now >= *self.last_calm_pass.get_or_insert(now) + CALM_PASS_EVERY;
        if is_due {
            self.last_calm_pass = Some(now);
        }
        is_due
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
