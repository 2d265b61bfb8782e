//! Which dormant databases may wake now, within the writers' memory.
//!
//! A database holds all of its series while it is open. A dormant one is taken to be like the largest
//! that are open, or as large as this coordinator last heard. An epoch of which it has not heard loads
//! beside no other.
//!
//! Once the longest wait is overdue, only *light* databases may wake before it or stay open past
//! their turn, and it wakes when no others are left.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use treering_core::{DatabaseId, Signal};
use treering_map::{Holding, Map, Usage, message::Progress};

use super::roster::Roster;

/// Of the writers' memory for tables. Above it they flush early, and soon refuse writes.
const ROOMY_SHARE: f32 = 0.625;
/// So many epochs may load while less is known.
const FIRST_EPOCHS: f32 = 2.0;
const ROUNDING: f32 = 1e-4;
/// Longer than senders back off.
const KEEP_PLACE_FOR: Duration = Duration::from_secs(60);
/// Longer than a place is kept, so that a sender that has left ends no turn.
const OVERDUE_AFTER: Duration = Duration::from_secs(65);
/// An opening or a closing that takes longer may never end.
const STALLED_AFTER: Duration = Duration::from_secs(60);
/// An epoch is small if it holds one part in this many of the free memory. The light databases
/// together hold as much of what the live ones leave.
const SMALL_PARTS: f32 = 8.0;
/// Each sample may be a series of its own, and each byte of files may be part of its labels.
const MEMORY_PER_SAMPLE: u64 = 256;
const MEMORY_PER_FILE_BYTE: u64 = 40;
/// A higher bound says nothing, since series usually have many samples.
const TELLING_SHARE: f32 = 1.0 / 64.0;

/// What a coordinator remembers of databases that are dormant, or may become so.
#[derive(Default)]
pub struct Sleepers {
    /// Of its writer's memory, when it was last open.
    shares: BTreeMap<DatabaseId, f32>,
    /// Those whose manifests have been looked into, with the share that each is expected to load.
    sized_up: BTreeMap<DatabaseId, f32>,
    /// When each was first asked for, and last.
    asked_at: BTreeMap<DatabaseId, (Duration, Duration)>,
    /// Since when each has had owners that do not serve it.
    unready_since: BTreeMap<DatabaseId, Duration>,
    updated_at: Duration,
    /// Those that need not end their turn.
    pub light: BTreeSet<DatabaseId>,
}

impl Sleepers {
    pub fn update(&mut self, map: &Map, roster: &Roster, now: Duration) {
        let unready_since = std::mem::take(&mut self.unready_since);
        self.updated_at = now;
        let listed = map.listed_epochs().flat_map(|index| map.databases_of(index));
        for database in listed.chain(roster.requests.wake.iter().filter_map(|&id| map.database(id)))
        {
            let lease = database.holding.leases().next();
            let report = lease.and_then(|lease| roster.report(database.id, lease));
            if lease.is_some() && report.is_none_or(|report| report.progress != Progress::Serving) {
                let since = unready_since.get(&database.id).copied().unwrap_or(now);
                self.unready_since.insert(database.id, since);
            }
            // One that is loading or has closed reports nothing.
            if let Some(report) = report.filter(|report| report.resident_share > 0.0) {
                self.shares.insert(database.id, report.resident_share);
            } else if !database.holding.has_been_opened() {
                self.shares.insert(database.id, 0.0);
            } else if report.is_some_and(|report| {
                !report.is_loading && !matches!(report.progress, Progress::Released(_))
            }) {
                self.shares.entry(database.id).or_default();
            }
        }
        for &id in &roster.requests.wake {
            self.asked_at.entry(id).or_insert((now, now)).1 = now;
        }
        self.asked_at.retain(|&id, (_, last)| {
            matches!(map.holding(id), Some(Holding::Dormant(_))) && now < *last + KEEP_PLACE_FOR
        });
        let matters = |id: &DatabaseId| {
            self.asked_at.contains_key(id)
                || map.epoch(id.epoch).is_some_and(|epoch| !epoch.is_archived())
        };
        self.shares.retain(|id, _| matters(id));
        self.sized_up.retain(|id, _| matters(id));
    }

    /// Whether the manifest of a database that is asked for should be read, for [`Self::hear_usage`].
    /// It says so once, and only of one that this coordinator has not seen open.
    pub fn wants_usage(&mut self, id: DatabaseId) -> bool {
        let is_new = !self.shares.contains_key(&id) && !self.sized_up.contains_key(&id);
        self.sized_up.extend(is_new.then_some((id, f32::INFINITY)));
        is_new
    }

    pub fn hear_opening_share(&mut self, id: DatabaseId, share: f32) {
        self.sized_up.insert(id, share);
    }

    fn expected_share(&self, id: DatabaseId) -> f32 {
        self.shares.get(&id).or(self.sized_up.get(&id)).copied().unwrap_or(f32::INFINITY)
    }

    pub fn stalled(&self) -> Vec<DatabaseId> {
        self.unready_since.keys().copied().filter(|&id| self.is_stalled(id)).collect()
    }

    /// Returns whether the files of a dormant database show it to be small, for a writer's `memory_bytes`.
    pub fn hear_usage(&mut self, id: DatabaseId, usage: &Usage, memory_bytes: u64) -> bool {
        let index = Signal::Metrics as usize;
        let most_bytes = (usage.records[index] * MEMORY_PER_SAMPLE)
            .max(usage.bytes[index] * MEMORY_PER_FILE_BYTE);
        let share = most_bytes as f32 / memory_bytes as f32;
        if share <= TELLING_SHARE {
            self.shares.entry(id).or_insert(share);
        }
        share <= TELLING_SHARE
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        self.asked_at.values().any(|&(since, _)| now >= since + OVERDUE_AFTER)
    }

    fn is_stalled(&self, id: DatabaseId) -> bool {
        self.unready_since.get(&id).is_some_and(|&since| self.updated_at >= since + STALLED_AFTER)
    }

    pub fn is_asked_for(&self, epoch: u32) -> bool {
        let mut from_epoch = self.asked_at.range(DatabaseId { epoch, range: 0 }..);
        from_epoch.next().is_some_and(|(id, _)| id.epoch == epoch)
    }

    /// Since when records have waited for a database, if they have.
    pub fn asked_since(&self, id: DatabaseId) -> Option<Duration> {
        Some(self.asked_at.get(&id)?.0)
    }
}

/// For the databases of ended epochs.
pub(super) struct Room<'a> {
    sleepers: &'a Sleepers,
    epochs: f32,
    /// Of one writer's memory, below [`ROOMY_SHARE`].
    roomy_share: f32,
    /// The same below its limit, while small databases need no turn.
    free_share: Option<f32>,
    /// The epochs with a database that is open or loading, with one that is loading, and with one
    /// of unknown size that is.
    awake: BTreeSet<usize>,
    loading: BTreeSet<usize>,
    blind: BTreeSet<usize>,
    /// The smallest that are open or loading, and the share that is left for more like them.
    pub light: BTreeSet<DatabaseId>,
    light_share: f32,
    /// Whether any other is open or loading.
    has_heavy: bool,
    /// One that is overdue has not fitted.
    is_reserved: bool,
    /// One may never give its room back, so none is kept for a waiter. It still counts, since it
    /// may go on loading at any time.
    has_stalled: bool,
    /// What would be free once the stalled ones had loaded. Nothing is, while any other loads.
    beside_stalled: f32,
}

/// A database's share of an epoch. That of a cluster that was larger counts for more than one.
fn weight(map: &Map, index: usize) -> f32 {
    let ranges = |index: usize| map.epochs[index].holdings.len();
    1.0 / ranges(index).min(ranges(map.epoch_at(map.time).unwrap_or(index))) as f32
}

impl<'a> Room<'a> {
    pub fn new(map: &Map, roster: &'a Roster) -> Self {
        let sleepers = &roster.sleepers;
        let (epochs, roomy_share, free_share, awake, blind, loading) = Default::default();
        let (light, light_share, has_heavy, is_reserved, has_stalled) = Default::default();
        let mut room = Self {
            sleepers,
            epochs,
            roomy_share,
            free_share,
            awake,
            blind,
            loading,
            light,
            light_share,
            has_heavy,
            is_reserved,
            has_stalled,
            beside_stalled: 0.0,
        };
        let mut held = 0.0;
        let mut largest = f32::MIN_POSITIVE;
        let mut open = 0.0;
        let mut ended_sums = Vec::new();
        let mut in_turn = Vec::new();
        for index in map.listed_epochs() {
            let mut shares = Vec::new();
            let has_ended = map.epoch_time(index).end <= map.time;
            for database in map.databases_of(index) {
                room.has_stalled |= has_ended && sleepers.is_stalled(database.id);
                let lease = database.holding.leases().next();
                match lease.and_then(|lease| roster.report(database.id, lease)) {
                    _ if matches!(database.holding, Holding::Dormant(_)) => {}
                    // It would never end its turn, so it takes none.
                    Some(report) if has_ended && report.cannot_sleep => {
                        held += report.resident_share
                    }
                    Some(report) if !report.is_loading => {
                        shares.push(report.resident_share);
                        in_turn.extend(has_ended.then_some((report.resident_share, database.id)));
                    }
                    _ if has_ended => {
                        room.note_loading(map, index, database.id);
                        in_turn.push((room.most_share(database.id), database.id));
                    }
                    _ => {}
                }
            }
            // One that holds nothing, as a damaged one does, is in nobody's way.
            shares.retain(|&share| share > 0.0);
            let sum = shares.iter().sum::<f32>();
            let known = shares.len() as f32 * weight(map, index);
            held += sum;
            largest = largest.max(sum / known.max(ROUNDING));
            if has_ended && known > 0.0 {
                open += known;
                ended_sums.push(sum);
                room.awake.insert(index);
            }
        }
        let writers =
            map.members.values().filter(|member| member.roles.writer && !member.leaving).count();
        let fitting = |share: f32| (writers as f32 * share - held) / largest;
        // As at a cutover, one epoch beside the live one may use all that there is.
        let assured = fitting(1.0).min(1.0 - open);
        let further = fitting(ROOMY_SHARE).min(FIRST_EPOCHS.max(open * 2.0));
        room.epochs += assured.max(further);
        room.roomy_share += writers as f32 * ROOMY_SHARE - held;
        // Those that were small may have grown, as in an import.
        let free = writers as f32 - held;
        room.beside_stalled += free;
        let large = ended_sums.iter().filter(|&sum| sum * SMALL_PARTS > free).count();
        room.free_share = (large <= 1).then_some(free);
        room.light_share = (free + ended_sums.iter().sum::<f32>()).max(0.0) / SMALL_PARTS;
        in_turn.sort_by(|a, b| a.0.total_cmp(&b.0));
        in_turn.into_iter().for_each(|(share, id)| room.note_turn(id, share));
        room
    }

    fn most_share(&self, id: DatabaseId) -> f32 {
        self.sleepers.shares.get(&id).copied().unwrap_or(f32::INFINITY)
    }

    fn note_turn(&mut self, id: DatabaseId, share: f32) {
        if share <= self.light_share {
            self.light_share -= share;
            self.light.insert(id);
        } else {
            self.has_heavy = true;
        }
    }

    fn note_loading(&mut self, map: &Map, index: usize, id: DatabaseId) {
        self.epochs -= weight(map, index);
        self.beside_stalled -= if self.sleepers.is_stalled(id) {
            self.sleepers.expected_share(id)
        } else {
            f32::INFINITY
        };
        match self.sleepers.shares.get(&id) {
            Some(share) => {
                self.roomy_share -= share;
                self.free_share = self.free_share.map(|free| free - share);
            }
            None => _ = self.blind.insert(index),
        }
        self.awake.insert(index);
        self.loading.insert(index);
    }

    /// Takes the room for one of an epoch's databases, if there is any. The longest waiting asks first.
    pub fn take(&mut self, map: &Map, index: usize, id: DatabaseId) -> bool {
        let is_alone = |among: &BTreeSet<usize>| among.iter().all(|&other| other == index);
        let is_safe = match self.sleepers.shares.get(&id) {
            Some(&share) => is_alone(&self.blind) && share <= self.roomy_share,
            None => is_alone(&self.loading),
        };
        let is_small = self
            .sleepers
            .shares
            .get(&id)
            .zip(self.free_share)
            .is_some_and(|(share, free)| share / weight(map, index) * SMALL_PARTS <= free);
        let asked_since = self.sleepers.asked_since(id);
        let is_overdue =
            asked_since.is_some_and(|since| self.sleepers.updated_at >= since + OVERDUE_AFTER);
        // With none open or loading, one may wake whatever it needs.
        let fits = self.awake.is_empty()
            || is_overdue && !self.has_heavy
            || is_small
            || self.has_stalled && self.sleepers.expected_share(id) < self.beside_stalled
            || weight(map, index) <= self.epochs + ROUNDING && (is_safe || is_alone(&self.awake));
        let share = self.most_share(id);
        let wakes = fits && (!self.is_reserved || share <= self.light_share);
        if wakes {
            self.note_loading(map, index, id);
            self.note_turn(id, share);
        }
        self.is_reserved |= is_overdue && !wakes && !self.has_stalled;
        wakes
    }
}
