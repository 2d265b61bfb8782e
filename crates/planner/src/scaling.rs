//! When to open a new epoch, and with how many ranges.

use std::{ops::RangeInclusive, time::Duration};

use treering_core::{Key, Timestamp, nanos};
use treering_map::{Epoch, MAX_RANGES, Map, Scaling, ranges_for, timers::HORIZON_STEP};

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
/// A range is too large at this multiple of its share: of the mean range's load in calm hours, and of
/// the mean owner's in a surge.
const TOO_LARGE: f64 = 1.5;
/// A cutover registers every series again. So it usually waits until the median writer's demand is
/// below this, and a range has been too large for this long.
const CALM_DEMAND: f32 = 1.5;
const RECUT_AFTER: Duration = Duration::from_secs(900);
/// A range has outgrown its node once its owner has had this demand for this long, in which moves and
/// replicas would have helped if they could. The cut then waits for no calm.
const OVERLOADED_DEMAND: f32 = 2.4;
const OUTGROWN_AFTER: Duration = Duration::from_secs(30);
/// A cluster is young until it has had a load for this long, of at least this share of one writer's usual.
const YOUNG_LOAD_FOR: Duration = Duration::from_secs(12);
const TELLING_SHARE: u64 = 64;
/// Below this demand, a young cluster has too few series for a cutover to matter.
const LIGHT_DEMAND: f32 = 0.4;

/// An epoch with a bloated database is replaced by one of the same size. Seldom, because the
/// series may all be active, and each epoch adds requests to long queries.
const RENEW_AFTER: Duration = Duration::from_secs(6 * 3600);

/// A lone node that may get peers founds a cluster for so many writers.
const SMALL_CLUSTER: u32 = 3;

/// An epoch that is due.
pub(super) struct Due {
    pub ranges: RangeInclusive<u32>,
    /// Whether its only purpose is to split ranges that are too large.
    pub is_for_splits: bool,
}

impl Due {
    fn with(ranges: u32) -> Self {
        Self { ranges: ranges..=ranges, is_for_splits: false }
    }
}

/// Remembers how long the number of writers, and the newest epoch's loads, have held.
#[derive(Default)]
pub(super) struct Scaler {
    wanted: u32,
    since: Duration,
    loaded: Streak,
    uneven: Streak,
    outgrown: Streak,
}

impl Scaler {
    /// Whether a new epoch is due. Takes in an operator's request.
    pub fn due(
        &mut self,
        map: &mut Map,
        roster: &Roster,
        loads: &Loads,
        now: Duration,
    ) -> Option<Due> {
        let writers = map.members.values().filter(|member| member.roles.writer && !member.leaving);
        let writers = writers.count() as u32;
        let each = map.ranges_per_writer;
        let wanted = ranges_for(writers, each);
        if wanted != self.wanted {
            self.wanted = wanted;
            self.since = now;
        }
        let Some(last) = map.epochs.last() else {
            // A lone founder may be only the first of several, which could take no work from it until a cutover.
            let is_early =
                writers <= 1 && roster.peers.values().any(|peer| peer.last.may_get_peers);
            return Some(Due::with(if is_early {
                ranges_for(SMALL_CLUSTER, each)
            } else {
                wanted
            }));
        };
        if !map.is_founded() {
            return None;
        }
        let index = map.epochs.len() - 1;
        let ranges = last.firsts.len() as u32;
        if let Some(request) = roster.requests.scale {
            map.scaling = request.scaling;
            if let Scaling::Fixed(fixed) = request.scaling {
                return (last.id <= request.after_epoch || ranges != fixed)
                    .then(|| Due::with(fixed));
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
        let is_lopsided = self.is_lopsided(map, roster, loads, owners, now);
        let is_loaded = has_begun && is_telling(&loads.latest(map, index), loads.usual);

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
        if self.loaded.has_lasted(is_loaded, YOUNG_LOAD_FOR, now) {
            map.young_until = Timestamp::MIN;
        }
        let is_automatic = map.scaling == Scaling::Automatic;
        if is_automatic && is_due {
            Some(Due::with(wanted))
        } else if is_worn || is_damaged {
            Some(Due::with(ranges))
        } else if is_automatic && is_lopsided {
            // With more, the next epoch would be due for having too many.
            let most = (wanted * (2 * each - 1) / each).min(MAX_RANGES);
            Some(Due { ranges: ranges.min(wanted)..=ranges.max(most), is_for_splits: true })
        } else {
            None
        }
    }

    /// Takes in that the keys allow no better boundaries, so that a range must be too large all over again.
    pub fn note_futile(&mut self) {
        self.uneven = Streak::default();
        self.outgrown = Streak::default();
    }

    /// Whether the newest epoch's largest range should be split.
    fn is_lopsided(
        &mut self,
        map: &Map,
        roster: &Roster,
        loads: &Loads,
        owners: u32,
        now: Duration,
    ) -> bool {
        let index = map.epochs.len() - 1;
        let epoch = &map.epochs[index];
        let usual_load = loads.usual;
        let loads = loads.latest(map, index);
        let (hottest, range) = loads.iter().copied().zip(0..).max().unwrap_or_default();
        let total = loads.iter().sum::<u64>();
        let is_loaded = epoch.start <= map.time && is_telling(&loads, usual_load);
        let is_too_large_among =
            |shares: usize| is_loaded && hottest as f64 * shares as f64 >= total as f64 * TOO_LARGE;

        let demand = roster.median_demand(map);
        let is_blind = epoch.firsts == Epoch::even_firsts(loads.len() as u32);
        let matters = is_blind || hottest >= usual_load / 2 / u64::from(map.ranges_per_writer);
        let is_uneven = matters && is_too_large_among(loads.len()) && demand < CALM_DEMAND;

        // If the other owners are as busy, only more writers can help.
        let owner = epoch.holdings[range].owner().and_then(|owner| roster.peers.get(&owner));
        let has_outgrown = is_too_large_among(owners as usize)
            && owner.is_some_and(|owner| owner.last.demand >= OVERLOADED_DEMAND)
            && demand < OVERLOADED_DEMAND;
        self.uneven.has_lasted(is_uneven, RECUT_AFTER, now)
            | self.outgrown.has_lasted(has_outgrown, OUTGROWN_AFTER, now)
    }
}

/// Whether ranges with these loads have enough to be judged by.
fn is_telling(loads: &[u64], usual_load: u64) -> bool {
    loads.iter().sum::<u64>() > usual_load / TELLING_SHARE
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
