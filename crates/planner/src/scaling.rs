//! When to open a new epoch, and where to put its boundaries.

use std::time::Duration;

use treering_core::{Key, Timestamp, nanos};
use treering_map::{Epoch, Map, Scaling, message::Sample, ranges_for, timers::HORIZON_STEP};

use super::{
    placement::{Loads, Streak, usual_owners},
    roster::Roster,
    time::USUAL_LEAD,
};

/// How long the number of writers must hold before an epoch follows it. Writers with no range to
/// take are urgent. Having too few to spare is not, since a surge usually ends, and a fall is
/// usually a restart.
const SETTLE_SHORT: Duration = Duration::from_secs(8);
const SETTLE_UP: Duration = Duration::from_secs(900);
const SETTLE_DOWN: Duration = Duration::from_secs(300);
/// A cutover costs about as much as a cold start, so ranges are cut anew only while the median
/// writer's demand is below this, and only once one has had twice the mean load for this long.
const CALM_DEMAND: f32 = 1.5;
const RECUT_AFTER: Duration = Duration::from_secs(900);
/// Or for this long, if it is most of the load of a writer with this demand.
const URGENT_RECUT_AFTER: Duration = Duration::from_secs(180);
const OVERLOADED_DEMAND: f32 = 2.4;
/// Ranges that were cut with no keys to go by are judged after this much load, if the writers'
/// demand is so low that a cutover is nothing to them.
const SAMPLE_FOR: Duration = Duration::from_secs(12);
const LIGHT_DEMAND: f32 = 0.4;
/// Such a load is at least this share of one writer's usual.
const TELLING_SHARE: u64 = 64;

/// An epoch with a bloated database is replaced by one of the same size. Seldom, because the
/// series may all be active, and each epoch adds requests to long queries.
const RENEW_AFTER: Duration = Duration::from_secs(6 * 3600);

/// Remembers how long the number of writers, and the newest epoch's loads, have held.
#[derive(Default)]
pub(super) struct Scaler {
    wanted: u32,
    since: Duration,
    loaded: Streak,
    uneven: Streak,
    overloaded: Streak,
}

impl Scaler {
    /// The number of ranges for a new epoch, if one is due. Takes in an operator's request.
    pub fn due(
        &mut self,
        map: &mut Map,
        roster: &Roster,
        loads: &Loads,
        now: Duration,
    ) -> Option<u32> {
        let writers = map.members.values().filter(|member| member.roles.writer && !member.leaving);
        let writers = writers.count() as u32;
        let each = map.ranges_per_writer;
        let wanted = ranges_for(writers, each);
        if wanted != self.wanted {
            self.wanted = wanted;
            self.since = now;
        }
        let Some(last) = map.epochs.last() else { return Some(wanted) };
        if !map.is_founded() {
            return None;
        }
        let index = map.epochs.len() - 1;
        let ranges = last.firsts.len() as u32;
        if let Some(request) = roster.requests.scale {
            map.scaling = request.scaling;
            if let Scaling::Fixed(fixed) = request.scaling {
                return (last.id <= request.after_epoch || ranges != fixed).then_some(fixed);
            }
        }

        let has_lasted = |time| last.start.plus_nanos(nanos(time)) <= map.time;
        let has_begun = has_lasted(Duration::ZERO);
        let owned =
            map.databases_of(index).filter_map(|d| Some((d.id, d.holding.leases().next()?)));
        let mut reports = owned.filter_map(|(id, lease)| roster.report(id, lease));
        let is_worn = has_lasted(RENEW_AFTER) && reports.any(|report| report.is_bloated);
        drop(reports);
        let is_damaged = has_begun && roster.requests.damaged_epoch == Some(last.id);

        let owners = usual_owners(writers as usize, each, roster) as u32;
        let held_for = now - self.since;
        let demand = roster.median_demand(map);
        let (is_judged, is_lopsided) = self.judge(map, roster, loads, owners, now);

        // With several ranges for each writer, their number may drift by nearly a factor of two.
        let exceeds = |more: u32, fewer: u32| more * each > fewer * (2 * each - 1);
        // Writers that join one by one must not get an epoch each.
        let is_short = writers > ranges && (has_begun || writers * 2 >= ranges * 3);
        let is_young = map.time < map.young_until;
        let has_grown = exceeds(wanted, ranges) && has_begun;
        let is_due = (is_short || has_grown && is_young && demand < LIGHT_DEMAND)
            && held_for >= SETTLE_SHORT
            || has_grown && held_for >= SETTLE_UP && demand < CALM_DEMAND
            || exceeds(ranges, wanted) && has_begun && writers > 0 && held_for >= SETTLE_DOWN;
        if is_judged {
            map.young_until = Timestamp::MIN;
        }
        let is_automatic = map.scaling == Scaling::Automatic;
        (is_automatic && is_due)
            .then_some(wanted)
            .or((is_automatic && is_lopsided || is_worn || is_damaged).then_some(ranges))
    }

    /// Whether the newest epoch has had a load to be judged by, and whether it should be cut anew.
    fn judge(
        &mut self,
        map: &Map,
        roster: &Roster,
        loads: &Loads,
        owners: u32,
        now: Duration,
    ) -> (bool, bool) {
        let index = map.epochs.len() - 1;
        let epoch = &map.epochs[index];
        let usual_load = loads.usual;
        let loads = loads.latest(map, index);
        let (hottest, range) = loads.iter().copied().zip(0..).max().unwrap_or_default();
        let total = loads.iter().sum::<u64>();
        let demand = roster.median_demand(map);
        let is_loaded = epoch.start <= map.time && total > usual_load / TELLING_SHARE;
        let is_over = |share: f64, parts: usize| {
            is_loaded && hottest as f64 * parts as f64 >= total as f64 * share
        };
        let is_judged = self.loaded.has_lasted(is_loaded, SAMPLE_FOR, now);
        let is_blind = epoch.firsts == Epoch::even_firsts(loads.len() as u32);
        let matters = is_blind || hottest >= usual_load / 2 / u64::from(map.ranges_per_writer);
        let is_uneven = matters && is_over(2.0, loads.len()) && demand < CALM_DEMAND;
        let owner = epoch.holdings[range].owner().and_then(|owner| roster.peers.get(&owner));
        let is_overloaded = is_uneven
            && is_over(1.5, owners as usize)
            && owner.is_some_and(|owner| owner.last.demand >= OVERLOADED_DEMAND);
        let is_cheap = is_blind && map.time < map.young_until && demand < LIGHT_DEMAND;
        let is_lopsided = self.uneven.has_lasted(is_uneven, RECUT_AFTER, now)
            | self.overloaded.has_lasted(is_overloaded, URGENT_RECUT_AFTER, now)
            | (is_judged && is_cheap && is_over(1.3, loads.len()));
        (is_judged, is_lopsided)
    }
}

/// Adds an epoch. `map` must still have the horizon of the generation that it replaces.
pub(super) fn open_epoch(map: &mut Map, firsts: Vec<Key>) {
    let (id, start) = match map.epochs.last() {
        Some(last) => (last.id + 1, map.horizon.max(last.start.plus_nanos(nanos(HORIZON_STEP)))),
        None => (0, Timestamp::MIN),
    };
    tracing::info!(epoch = id, ranges = firsts.len(), "opening an epoch");
    let announced = map.time.max(start.plus_nanos(-nanos(USUAL_LEAD)));
    map.epochs.push(Epoch { announced, ..Epoch::new(id, start, firsts) }.into());
}

/// The first keys of `ranges` ranges of equal weight, or of equal width if too few keys are known.
pub(super) fn boundaries(mut samples: Vec<Sample>, ranges: u32) -> Vec<Key> {
    samples.sort_unstable();
    samples.dedup_by(|next, kept| {
        let is_same = next.key == kept.key;
        kept.weight = kept.weight.saturating_add(if is_same { next.weight } else { 0 });
        is_same
    });
    let ranges = ranges as usize;
    if samples.len() < 2 * ranges {
        return Epoch::even_firsts(ranges as u32);
    }
    let mut firsts = vec![Key(0)];
    let mut weight_left: u128 = samples.iter().map(|sample| u128::from(sample.weight)).sum();
    let mut filled = 0;
    for (index, sample) in samples.iter().enumerate() {
        // The goal is a share of what is left, so that one very hot key skews no other range.
        let weight = u128::from(sample.weight);
        let cuts_left = ranges - firsts.len();
        let is_full = filled + weight / 2 > weight_left / (cuts_left as u128 + 1);
        if index > 0 && cuts_left > 0 && (is_full || samples.len() - index == cuts_left) {
            firsts.push(sample.key);
            weight_left -= std::mem::take(&mut filled);
        }
        filled += weight;
    }
    firsts
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn boundaries_always_rise_from_zero_and_are_as_many_as_asked() {
        let mut random = StdRng::seed_from_u64(2);
        for _ in 0..2000 {
            let ranges = random.random_range(1..20);
            let samples = (0..random.random_range(0..100)).map(|_| Sample {
                key: Key(random.random_range(0..60)),
                weight: random.random::<u64>() >> random.random_range(0..64),
            });
            let firsts = boundaries(samples.collect(), ranges);
            assert_eq!((firsts.len(), firsts[0]), (ranges as usize, Key(0)));
            assert!(firsts.is_sorted_by(|a, b| a < b), "{firsts:?}");
        }
    }

    #[test]
    fn a_hot_key_gets_a_range_of_its_own_and_the_rest_are_even() {
        let weight = |key| if key == 300 { 5000 } else { 1 };
        let samples = (0..900).map(|key| Sample { key: Key(key), weight: weight(key) });
        assert_eq!(boundaries(samples.collect(), 4), [0, 300, 301, 601].map(Key));
    }
}
