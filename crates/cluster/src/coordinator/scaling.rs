//! When to open a new epoch, and where to put its boundaries.

use std::time::Duration;

use treering_core::{Error, Key, Result, Timestamp};

use super::roster::Roster;
use crate::{
    Epoch, MAX_RANGES, Map, Scaling,
    protocol::{
        message::{LeaseReport, Sample},
        timers::HORIZON_STEP,
        view::nanos,
    },
};

/// How long the number of writers must hold before an epoch follows it. Growth is urgent, while
/// a fall is usually a restart.
const SETTLE_FIRST: Duration = Duration::from_millis(1500);
const SETTLE_UP: Duration = Duration::from_secs(8);
const SETTLE_DOWN: Duration = Duration::from_secs(300);
/// An epoch with one range far hotter than the rest is cut anew, but no more often than this.
const RECUT_AFTER: Duration = Duration::from_secs(900);

/// An epoch with a bloated database is replaced by one of the same size. Seldom, because the
/// series may all be active, and each epoch adds requests to long queries.
const RENEW_AFTER: Duration = Duration::from_secs(6 * 3600);

pub(crate) fn check_ranges(ranges: u32) -> Result<()> {
    if (1..=MAX_RANGES).contains(&ranges) {
        return Ok(());
    }
    Err(Error::Invalid(format!("an epoch has 1 to {MAX_RANGES} ranges, not {ranges}")))
}

/// Remembers how long the number of writers has held.
#[derive(Default)]
pub(super) struct Scaler {
    writers: u32,
    since: Duration,
}

impl Scaler {
    /// The number of ranges for a new epoch, if one is due. Takes in an operator's request.
    pub fn due(
        &mut self,
        map: &mut Map,
        roster: &mut Roster,
        usual_load: u64,
        now: Duration,
    ) -> Option<u32> {
        let writers = map.members.values().filter(|member| member.roles.writer && !member.leaving);
        let writers = (writers.count() as u32).min(MAX_RANGES);
        if writers != self.writers {
            *self = Self { writers, since: now };
        }
        let held_for = now - self.since;
        let Some(last) = map.epochs.last() else {
            return (writers > 0 && held_for >= SETTLE_FIRST).then_some(writers);
        };
        if map.horizon == Timestamp::MIN {
            return None;
        }
        let ranges = last.firsts.len() as u32;
        if let Some(request) = roster.scale.take() {
            map.scaling = request.scaling;
            if let Scaling::Fixed(wanted) = request.scaling {
                return (last.id <= request.after_epoch || ranges != wanted).then_some(wanted);
            }
        }

        let is_old = last.start.plus_nanos(nanos(RENEW_AFTER)) <= map.time;
        let is_worn = is_old && newest_reports(map, roster).any(|report| report.is_bloated);
        let has_begun = last.start <= map.time;
        let is_damaged = has_begun && roster.damaged_epoch == Some(last.id);
        // Writers that join one by one must not get an epoch each.
        let has_grown = writers > ranges && (has_begun || writers * 2 >= ranges * 3);
        let has_shrunk = (1..ranges).contains(&writers) && has_begun;
        let is_due = has_grown && held_for >= SETTLE_UP
            || has_shrunk && held_for >= SETTLE_DOWN
            || writers == ranges && held_for >= SETTLE_DOWN && is_lopsided(map, roster, usual_load);
        (map.scaling == Scaling::Automatic && is_due)
            .then_some(writers)
            .or((is_worn || is_damaged).then_some(ranges))
    }
}

fn newest_reports(map: &Map, roster: &Roster) -> impl Iterator<Item = LeaseReport> {
    map.databases_of(map.epochs.len() - 1)
        .filter_map(|database| roster.report(database.id, database.holding.leases().next()?))
}

/// Whether the newest epoch is old enough, and has a busy range with twice the mean load.
fn is_lopsided(map: &Map, roster: &Roster, usual_load: u64) -> bool {
    let index = map.epochs.len() - 1;
    let loads: Vec<_> =
        newest_reports(map, roster).map(|report| report.load_bytes_per_second).collect();
    let (hottest, total) = (loads.iter().copied().max().unwrap_or(0), loads.iter().sum::<u64>());
    map.epochs[index].start.plus_nanos(nanos(RECUT_AFTER)) <= map.time
        && hottest >= usual_load / 2
        && hottest * loads.len() as u64 >= 2 * total
}

/// Adds an epoch. `map` must still have the horizon of the generation that it replaces.
pub(super) fn open_epoch(map: &mut Map, firsts: Vec<Key>) {
    let (id, start) = match map.epochs.last() {
        Some(last) => (last.id + 1, map.horizon.max(last.start.plus_nanos(nanos(HORIZON_STEP)))),
        None => (0, Timestamp::MIN),
    };
    tracing::info!(epoch = id, ranges = firsts.len(), "opening an epoch");
    map.epochs.push(Epoch::new(id, start, firsts));
}

/// The first keys of `ranges` ranges of equal weight, or of equal width if too few keys are known.
pub(crate) fn boundaries(mut samples: Vec<Sample>, ranges: u32) -> Vec<Key> {
    samples.sort_unstable();
    samples.dedup_by(|next, kept| {
        let is_same = next.key == kept.key;
        kept.weight = kept.weight.saturating_add(if is_same { next.weight } else { 0 });
        is_same
    });
    let ranges = ranges as usize;
    if samples.len() < 2 * ranges {
        return (0..ranges as u128).map(|n| Key(((n << 64) / ranges as u128) as u64)).collect();
    }
    let mut firsts = vec![Key(0)];
    let mut weight_left: u128 = samples.iter().map(|sample| u128::from(sample.weight)).sum();
    let mut filled = 0;
    for (index, sample) in samples.iter().enumerate() {
        // The goal is a share of what is left, so that one very hot key skews no other range.
        let (weight, cuts_left) = (u128::from(sample.weight), ranges - firsts.len());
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
