//! Learns which records have been taken away, so that no revision takes them for records that never were.
//!
//! A recorded sample stays as it is if its input may have lost records since it was evaluated. A
//! retention takes records all the time. A deletion or a repair takes them once, and so cannot concern
//! a time that comes after the group has noticed it, or that has been found right since. So does a
//! restore, but that takes recorded samples too, and those are recorded again.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use treering_core::{
    Matcher, Revision, Signal, Subject, Survey, Tenant, Territory, TimeRange, Timestamp,
    policy::{Deletion, Policy},
};
use xxhash_rust::xxh3::xxh3_64;

use super::{readers::reader_ids, times::Times, watch::Reach};
use crate::{lines::to_json, rule::Rule};

/// Each checkpoint dates so many of a tenant's deletions. An older one counts as noticed with the last removal.
const DATED_DELETIONS: usize = 16;

/// The records of one tenant and signal.
pub type Source = (Tenant, Signal);

/// The deletions and repairs that a group knows of. Its checkpoints hold them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Noticed {
    /// When it learned of the last. A repair does not say when it was made.
    pub at_ms: i64,
    /// By a hash of each tenant or table: a hash of its last one, and when the group last saw that.
    last: BTreeMap<u64, (u64, i64)>,
    /// By a hash of each source.
    #[serde(default)]
    retentions: BTreeMap<u64, Retention>,
    /// By a hash of each tenant, and of each deletion that the group's rules may have read: when it
    /// learned of that one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    deletions_ms: BTreeMap<u64, BTreeMap<u64, i64>>,
}

/// A longer retention lowers the floor, but brings back no epoch that was deleted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Retention {
    floor_ms: i64,
    seen_ms: i64,
    /// How high the floor may have been before it last fell.
    highest_ms: i64,
}

pub fn hash(value: impl Serialize) -> u64 {
    xxh3_64(to_json(&value).as_bytes())
}

fn key_of(deletion: &Deletion) -> u64 {
    hash((&deletion.id, deletion.version))
}

impl Noticed {
    pub fn is_empty(&self) -> bool {
        self.last.is_empty() && self.retentions.is_empty()
    }

    fn note(&mut self, place: impl Serialize, removal: impl Serialize, now_ms: i64) {
        let removal = hash(removal);
        if self.last.insert(hash(place), (removal, now_ms)).is_none_or(|old| old.0 != removal) {
            self.at_ms = now_ms.max(self.at_ms + 1);
        }
    }

    /// Dates the newest deletions that may have had one of these readers, once the last has been noted.
    fn date_deletions(&mut self, tenant: &Tenant, deletions: &[Deletion], readers: &BTreeSet<u32>) {
        let is_read = |deletion: &&Deletion| {
            deletion.readers.as_ref().is_none_or(|ids| !ids.is_disjoint(readers))
        };
        let newest = deletions.iter().rev().filter(is_read).take(DATED_DELETIONS);
        let dates = newest.map(|deletion| (key_of(deletion), self.deletion_ms(tenant, deletion)));
        self.deletions_ms.insert(hash(tenant), dates.collect());
    }

    /// No later time was evaluated with the deletion's records.
    fn deletion_ms(&self, tenant: &Tenant, deletion: &Deletion) -> i64 {
        let dates = self.deletions_ms.get(&hash(tenant));
        dates.and_then(|dates| dates.get(&key_of(deletion))).copied().unwrap_or(self.at_ms)
    }

    /// Returns the time before which this floor or an earlier one may have taken records.
    fn note_floor(&mut self, source: &Source, floor: Timestamp, now_ms: i64) -> Timestamp {
        let noted = self.retentions.entry(hash(source)).or_default();
        let floor_ms = floor.millis().max(0);
        if floor_ms < noted.floor_ms {
            noted.highest_ms =
                noted.highest_ms.max(noted.floor_ms + (now_ms - noted.seen_ms).max(0));
        }
        noted.floor_ms = floor_ms;
        noted.seen_ms = now_ms;
        floor.max(Timestamp::from_millis(noted.highest_ms))
    }
}

#[derive(Clone, Copy)]
struct Floors {
    retention: Timestamp,
    /// The highest that it has been.
    expired: Timestamp,
    /// No record has ever lain before this, so none has expired there.
    first_record: Timestamp,
    /// Databases may have given up or deleted records before this.
    removed: Timestamp,
    /// Whether a database comes from a backup that lacked its unflushed records, of whatever times.
    is_restored: bool,
}

/// What a group's sources had lost at its last look.
#[derive(Default)]
pub struct Removals {
    pub noticed: Noticed,
    pub policy: Arc<Policy>,
    floors: BTreeMap<Source, Floors>,
    looked_ms: i64,
}

impl Removals {
    pub fn new(noticed: Noticed) -> Self {
        Self { noticed, ..Self::default() }
    }

    /// What is known after some surveys. It forgets what it has not seen since `oldest_ms`.
    #[must_use]
    pub fn after<'a>(
        &self,
        surveys: impl Iterator<Item = (&'a Source, &'a Survey)>,
        policy: Arc<Policy>,
        readers: &BTreeSet<u32>,
        [oldest_ms, now_ms]: [i64; 2],
    ) -> Self {
        let mut noticed = self.noticed.clone();
        let mut floors = BTreeMap::new();
        for (source @ (tenant, signal), survey) in surveys {
            if let version @ 1.. = policy.terms(tenant).erased_by {
                noticed.note(tenant, version, now_ms);
                noticed.date_deletions(tenant, &policy.terms(tenant).deletions, readers);
            }
            let expired = noticed.note_floor(source, survey.floor, now_ms);
            let mut removed = Timestamp::MIN;
            let mut is_restored = false;
            for (id, changes) in &survey.databases {
                let loss = changes.last_loss();
                let end = changes.removed_below();
                if loss.is_some() || end > Timestamp::MIN {
                    noticed.note((id, signal), (changes.last_removal(), loss), now_ms);
                    removed = removed.max(end);
                    is_restored |= loss.is_some() && end < Timestamp::MAX;
                }
            }
            let first_record = first_record(survey);
            let retention = survey.floor;
            floors.insert(
                source.clone(),
                Floors { retention, expired, first_record, removed, is_restored },
            );
        }
        noticed.last.retain(|_, removal| removal.1 >= oldest_ms);
        noticed
            .deletions_ms
            .retain(|tenant, dates| !dates.is_empty() && noticed.last.contains_key(tenant));
        if !floors.is_empty() {
            noticed.retentions.retain(|_, noted| noted.seen_ms >= oldest_ms);
        }
        Self { noticed, policy, floors, looked_ms: now_ms }
    }

    /// Records before this are past retention.
    pub fn floor_ms(&self, source: &Source) -> i64 {
        self.floors.get(source).map_or(0, |floors| floors.retention.millis())
    }

    /// Whether a tenant's recorded samples come from a backup, which may lack any of them.
    pub fn has_restored_samples(&self, tenant: &Tenant) -> bool {
        self.floors.get(&(tenant.clone(), Signal::Metrics)).is_some_and(|floors| floors.is_restored)
    }

    /// The times of a rule that may have lost input by `now_ms`. It has found the `verified` ones
    /// right since the last deletion or repair.
    pub fn eroded(
        &self,
        rule: &Rule,
        inputs: &[(Source, Reach)],
        verified: &Times,
        now_ms: i64,
    ) -> Eroded {
        let selection = LazyCell::new(|| rule.selection());
        let all = Subject::default();
        let mut is_restored = false;
        let mut ongoing = Times::default();
        let mut past = Times::default();
        for (source @ (tenant, signal), reach) in inputs {
            let add = |times: &mut Times, subject: &Subject, time: TimeRange| {
                if !time.is_empty() && selection.may_have(|selector| may_share(subject, selector)) {
                    times.add(reach.touched_by(time));
                }
            };
            let floors = self.floors.get(source);
            let first_record = floors.map_or(Timestamp::MIN, |floors| floors.first_record);
            let before = |end| TimeRange::new(first_record, end);
            if let Some(floors) = floors {
                let risen = Timestamp::from_millis(now_ms - self.looked_ms).0;
                let expired = before(floors.expired.plus_nanos(risen));
                if !expired.is_empty() {
                    ongoing.add(reach.touched_by(expired));
                }
                add(&mut past, &all, TimeRange::new(Timestamp::MIN, floors.removed));
                is_restored |= floors.is_restored;
            }
            let terms = self.policy.terms(tenant);
            for expiry in terms.expiries.iter().filter(|expiry| expiry.signal == *signal) {
                let times = if expiry.is_current() { &mut ongoing } else { &mut past };
                add(times, &expiry.subject, before(expiry.cutoff(Timestamp::from_millis(now_ms))));
            }
            for deletion in &terms.deletions {
                if deletion.signal.is_none_or(|deleted| deleted == *signal)
                    && deletion
                        .readers
                        .as_ref()
                        .is_none_or(|ids| reader_ids(rule).iter().any(|id| ids.contains(id)))
                {
                    let mut times = Times::default();
                    deletion
                        .subjects
                        .iter()
                        .for_each(|subject| add(&mut times, subject, deletion.time));
                    past.extend(
                        times.take(i64::MIN..self.noticed.deletion_ms(tenant, deletion) + 1),
                    );
                }
            }
        }
        let unverified = |mut times: Times| {
            times.remove(verified);
            times.take(i64::MIN..self.noticed.at_ms + 1)
        };
        ongoing.extend(unverified(past));
        let mut by_restore = Times::default();
        by_restore.add(if is_restored { i64::MIN..i64::MAX } else { 0..0 });
        Eroded { by_removal: ongoing, by_restore: unverified(by_restore) }
    }
}

/// The times of a rule that may have lost input.
pub struct Eroded {
    pub by_removal: Times,
    by_restore: Times,
}

impl Eroded {
    pub fn contains(&self, time_ms: i64) -> bool {
        self.by_removal.contains(time_ms) || self.by_restore.contains(time_ms)
    }
}

/// A time before which the surveyed times have never had a record, as in a young cluster.
fn first_record(survey: &Survey) -> Timestamp {
    let reaches_back = |territory: &Territory| territory.time.start <= survey.time.start;
    if survey.first_epoch > 0 && !survey.territories.iter().any(reaches_back) {
        // Those of deleted epochs have left no mark.
        return Timestamp::MIN;
    }
    let firsts = survey
        .databases
        .iter()
        .filter_map(|(_, changes)| changes.since(Revision::default()).next());
    firsts.map(|written| written.start).min().unwrap_or(Timestamp::MAX)
}

/// Whether a series or stream may belong to a subject and pass a selector too.
pub fn may_share(subject: &Subject, selector: &[Matcher]) -> bool {
    let is_excluded = |matcher: &Matcher| selector.iter().any(|other| other.excludes(matcher));
    let is_implied = |matcher| selector.iter().any(|other| other.implies(matcher));
    !subject.matchers.iter().any(is_excluded)
        && !subject.unless.iter().any(|exception| exception.iter().all(is_implied))
}
