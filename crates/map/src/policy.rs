//! What the map says of the tenants' policy: which one holds, and how far files are rid of what it erases.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use treering_core::{DatabaseId, Result, TimeRange, Timestamp, nanos, policy::Policy};

use crate::{Epoch, Map, Placement, layout, message::Target};

pub const FOLDER: &str = "policy";
const MAGIC: &layout::Magic = b"TRPOLI\x04\x00";
/// This layout only lacks fields, which then have their defaults.
const MAGIC_3: &layout::Magic = b"TRPOLI\x03\x00";
/// Expired records leave the bucket each time that this share of their retention has passed.
const PURGES_PER_PERIOD: u32 = 30;
const LEAST_PURGE_GAP: Duration = Duration::from_secs(300);
/// A gateway with an old map may let in records that have been expired for this long.
const LATE_NANOS: i64 = 300_000_000_000;
/// In [`PolicyState::purged`], stands for the databases of an epoch that have no entry of their own.
const EVERY_RANGE: u32 = u32::MAX;

/// Names one immutable policy. Version 0 is the empty one, which is not stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyId {
    pub version: u64,
    pub nonce: u64,
}

impl PolicyId {
    /// A policy is stored twice, since nothing can be read or written without it.
    pub fn paths(self) -> [Path; 2] {
        ["a", "b"]
            .map(|copy| Path::from(format!("{FOLDER}/{}-{:016x}-{copy}", self.version, self.nonce)))
    }
}

pub fn encode(policy: &Policy) -> Bytes {
    layout::encode_named(MAGIC, policy)
}

pub fn decode(bytes: &[u8]) -> Result<Policy> {
    layout::decode_named(if bytes.starts_with(MAGIC_3) { MAGIC_3 } else { MAGIC }, bytes)
}

/// No object of a database has a record that this version erased when the map had `aged` so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Purged {
    pub version: u64,
    pub aged: Timestamp,
}

impl Default for Purged {
    fn default() -> Self {
        Self { version: 0, aged: Timestamp::MIN }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyState {
    pub id: PolicyId,
    /// The time from which tenants' retentions count back. Like the floor it never jumps, and it never falls.
    pub aged: Timestamp,
    /// The periods of all retentions that the policy has.
    pub periods: BTreeSet<Duration>,
    /// By version, the times of the erased records that some database may still have.
    pub unpurged: BTreeMap<u64, TimeRange>,
    pub purged: BTreeMap<DatabaseId, Purged>,
    /// The first version that changes relabelling, and that no backup of the map is known to name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unbacked_from: Option<u64>,
}

impl Default for PolicyState {
    fn default() -> Self {
        let (id, periods, unpurged, purged) = Default::default();
        Self { id, aged: Timestamp::MIN, periods, unpurged, purged, unbacked_from: None }
    }
}

/// For the coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PolicyRequest {
    /// A compare-and-swap, which lapses at `until`. The new policy `erases` records of these times at once.
    Replace {
        from: PolicyId,
        to: PolicyId,
        until: Timestamp,
        /// The proposal also lapses once the horizon has passed this, where the new policy's relabelling starts.
        horizon: Timestamp,
        periods: BTreeSet<Duration>,
        erases: TimeRange,
        changes_relabelling: bool,
    },
    Purged(Target, Purged),
}

impl PolicyState {
    pub fn now(&self) -> Purged {
        Purged { version: self.id.version, aged: self.aged }
    }

    /// Whether restoring the backup of the map would keep the relabelling that came with this version.
    pub fn is_backed_up(&self, version: u64) -> bool {
        version <= self.id.version && self.unbacked_from.is_none_or(|first| version < first)
    }

    /// Takes in that a backup of the map names the policy `backed_up`.
    pub fn note_backup(&mut self, backed_up: PolicyId) {
        let first = self.unbacked_from.filter(|_| backed_up != self.id);
        self.unbacked_from = first.map(|first| first.max(backed_up.version + 1));
    }

    pub fn purged(&self, database: DatabaseId) -> Purged {
        let of_epoch = || self.purged.get(&DatabaseId { range: EVERY_RANGE, ..database });
        self.purged.get(&database).or_else(of_epoch).copied().unwrap_or_default()
    }

    /// Keeps one entry for all of an epoch's databases: that of the opened one which is furthest behind.
    pub(crate) fn merge_epoch(&mut self, epoch: &Epoch) {
        let id = |range| DatabaseId { epoch: epoch.id, range };
        let opened = (0..).zip(&epoch.holdings).filter(|entry| entry.1.has_been_opened());
        let least = opened.map(|(range, _)| self.purged(id(range))).min();
        self.purged.extract_if(id(0)..=id(EVERY_RANGE), |_, _| true).for_each(drop);
        let least = least.filter(|&least| least != Purged::default());
        self.purged.extend(least.map(|least| (id(EVERY_RANGE), least)));
    }

    /// Whether the bucket is rid of what a version erased at once.
    pub fn is_done(&self, version: u64) -> bool {
        version <= self.id.version && !self.unpurged.contains_key(&version)
    }

    pub fn is_done_in(&self, database: DatabaseId, version: u64) -> bool {
        self.is_done(version) || version <= self.purged(database).version
    }

    /// The times in which a database may have erased records.
    pub fn pending(&self, database: DatabaseId) -> impl Iterator<Item = TimeRange> {
        let purged = self.purged(database);
        let expired = self.periods.iter().map(move |&period| {
            let time = self.expired_since(purged, period);
            TimeRange::new(time.start.plus_nanos(-LATE_NANOS), time.end)
        });
        self.unpurged.range(purged.version + 1..).map(|entry| *entry.1).chain(expired)
    }

    fn expired_since(&self, purged: Purged, period: Duration) -> TimeRange {
        TimeRange::new(purged.aged.plus_nanos(-nanos(period)), self.aged.plus_nanos(-nanos(period)))
    }

    /// Whether a database needs an owner, to rewrite its files.
    pub fn is_due(&self, database: &Placement) -> bool {
        if self.id.version == 0 {
            return false;
        }
        let purged = self.purged(database.id);
        let has_expired = |&period: &Duration| {
            let time = self.expired_since(purged, period);
            let bounds = database.bounds.time;
            let slack = nanos(LEAST_PURGE_GAP.max(period / PURGES_PER_PERIOD));
            may_have(database, time) && time.start.max(bounds.start).plus_nanos(slack) <= time.end
        };
        self.unpurged.range(purged.version + 1..).any(|span| may_have(database, *span.1))
            || self.periods.iter().any(has_expired)
    }
}

fn may_have(database: &Placement, time: TimeRange) -> bool {
    database.bounds.time.overlaps(time) && database.holding.has_been_opened()
}

impl Map {
    /// Carries out requests, moves `aged` on, and notes which erasures are complete.
    pub fn advance_policy(&mut self, requests: Vec<PolicyRequest>) {
        let mut state = std::mem::take(&mut self.policy);
        for request in requests {
            match request {
                PolicyRequest::Replace {
                    from,
                    to,
                    until,
                    horizon,
                    periods,
                    erases,
                    changes_relabelling,
                } => {
                    if from == state.id && self.time <= until && self.horizon <= horizon {
                        state.id = to;
                        state.periods = periods;
                        if changes_relabelling {
                            state.unbacked_from.get_or_insert(to.version);
                        }
                        state.unpurged.extend((!erases.is_empty()).then_some((to.version, erases)));
                    }
                }
                PolicyRequest::Purged(Target { database, token }, purged) => {
                    if self.grants(database, token) && purged.version <= state.id.version {
                        state.purged.insert(database, purged.max(state.purged(database)));
                    }
                }
            }
        }
        if self.is_founded() {
            state.aged =
                state.aged.max(self.time.min(self.floor.plus_nanos(nanos(self.retention))));
        }
        state.purged.retain(|id, _| id.epoch >= self.first_epoch());
        let mut unpurged = std::mem::take(&mut state.unpurged);
        unpurged.retain(|&version, time| {
            self.databases().any(|database| {
                may_have(&database, *time) && state.purged(database.id).version < version
            })
        });
        self.policy = PolicyState { unpurged, ..state };
    }
}
