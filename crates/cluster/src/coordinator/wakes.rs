//! Which dormant databases may wake now, within the writers' memory.
//!
//! A database holds all of its series while it is open, and what a dormant one would hold is not
//! known. So it is taken to be like the largest that are open, and few wake until those have told.

use super::roster::Roster;
use crate::{Holding, Map};

/// Of the writers' memory for tables. Above it they flush early, and soon refuse writes.
const ROOMY_SHARE: f32 = 0.625;
/// So many epochs may load while less is known.
const FIRST_EPOCHS: f32 = 2.0;
const ROUNDING: f32 = 1e-4;

/// For the databases of ended epochs.
pub(super) struct Room {
    epochs: f32,
    /// None is open or loading, so one may wake whatever it needs.
    is_unused: bool,
}

/// A database's share of an epoch. That of a cluster that was larger counts for more than one.
fn weight(map: &Map, index: usize) -> f32 {
    let ranges = |index: usize| map.epochs[index].holdings.len();
    1.0 / ranges(index).min(ranges(map.epoch_at(map.time).unwrap_or(index))) as f32
}

impl Room {
    pub fn new(map: &Map, roster: &Roster) -> Self {
        let (mut held, mut largest) = (0.0, f32::MIN_POSITIVE);
        let (mut open, mut loading) = (0.0, 0.0);
        for index in 0..map.epochs.len() {
            let (mut shares, mut unknown) = (Vec::new(), 0.0);
            for database in map.databases_of(index) {
                let lease = database.holding.leases().next();
                match lease.and_then(|lease| roster.report(database.id, lease)) {
                    _ if matches!(database.holding, Holding::Dormant(_)) => {}
                    Some(report) if !report.is_loading => shares.push(report.resident_share),
                    _ => unknown += weight(map, index),
                }
            }
            // One that holds nothing, as a damaged one does, is in nobody's way.
            shares.retain(|&share| share > 0.0);
            let (sum, known) =
                (shares.iter().sum::<f32>(), shares.len() as f32 * weight(map, index));
            (held, largest) = (held + sum, largest.max(sum / known.max(ROUNDING)));
            if map.epoch_time(index).end <= map.time {
                (open, loading) = (open + known, loading + unknown);
            }
        }
        let writers = map.members.values().filter(|own| own.roles.writer && !own.leaving).count();
        let fitting = |share: f32| (writers as f32 * share - held) / largest;
        // As at a cutover, one epoch beside the live one may use all that there is.
        let assured = fitting(1.0).min(1.0 - open);
        let further = fitting(ROOMY_SHARE).min(FIRST_EPOCHS.max(open * 2.0));
        Self { epochs: assured.max(further) - loading, is_unused: open + loading == 0.0 }
    }

    /// Takes the room for one of an epoch's databases, if there is any.
    pub fn take(&mut self, map: &Map, index: usize) -> bool {
        let weight = weight(map, index);
        let fits = std::mem::take(&mut self.is_unused) || weight <= self.epochs + ROUNDING;
        self.epochs -= if fits { weight } else { 0.0 };
        fits
    }
}
