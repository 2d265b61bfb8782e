//! The map: the one object that says where every record belongs and who owns each database.
//!
//! Nothing here reads a clock. Any two maps that can route a record route it alike.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use treering_core::{DatabaseId, Key, KeyRange, KeyScheme, KeySet, TimeRange, Timestamp, nanos};
use treering_engine::Bounds;

use crate::{
    Cordon, Dormant, Holding, Lease,
    archive::{SharedEpoch, Summary, VolumeId},
    safeguard::{self, Safeguard},
    settings::{DEFAULT_MAX_FUTURE, DEFAULT_RANGES_PER_WRITER, DEFAULT_RETENTION},
    version,
};

/// A backup of the map allows for a horizon this far ahead, or so many times as far as its own.
const LEAST_REACH: Duration = Duration::from_secs(3600);
const REACH_PER_LEAD: u32 = 16;
/// The low bits of a manifest's version count one token's commits.
const VERSION_BITS: u32 = 24;

/// One run of one process. A restarted process is a new member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub u64);

impl MemberId {
    /// In [`Map::ended`], it stands for holders that were too many to list, with the last of their tokens.
    pub const UNLISTED: Self = Self(u64::MAX);
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A fence token: the generation of the map that granted a lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Token(pub u64);

impl Token {
    /// The first version of a manifest under this token. It is above every version that an earlier
    /// owner wrote, even in a manifest that is now lost.
    pub fn first_version(self) -> u64 {
        self.0 << VERSION_BITS
    }

    /// The token under which a version of a manifest was written.
    pub fn of_version(version: u64) -> Self {
        Self(version >> VERSION_BITS)
    }
}

/// The kinds of work that a node takes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    pub gateway: bool,
    pub writer: bool,
    pub querier: bool,
    pub compactor: bool,
    /// May be elected to write the map. A cluster needs at least one such node.
    pub coordinator: bool,
}

impl Roles {
    pub const ALL: Self =
        Self { gateway: true, writer: true, querier: true, compactor: true, coordinator: true };

    /// Whether nodes with the `others` can take all the writes and queries that one with these can.
    pub fn are_among(self, others: impl Iterator<Item = Self> + Clone) -> bool {
        let is_covered = |has: fn(Self) -> bool| !has(self) || others.clone().any(has);
        is_covered(|roles| roles.writer)
            && is_covered(|roles| roles.gateway)
            && is_covered(|roles| roles.querier)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    pub roles: Roles,
    /// The member is shutting down or cordoned, and should be given no new work.
    pub leaving: bool,
    pub cordon: Option<Cordon>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// The member is outside the active zone, and so owns databases only if too few writers are inside.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_reserve: bool,
    /// The member's databases fill its machine, so it should get no requests of clients.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_relieved: bool,
    /// The highest cluster version that it can run.
    pub version: u32,
}

impl Member {
    /// One of this version that is well, and in no zone.
    pub fn new(address: String, roles: Roles) -> Self {
        let (leaving, cordon, zone, is_reserve, is_relieved) = Default::default();
        Self {
            address,
            roles,
            leaving,
            cordon,
            zone,
            is_reserve,
            is_relieved,
            version: version::LATEST,
        }
    }
}

/// A split of the key space, in force from `start` until the next epoch's start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub id: u32,
    pub start: Timestamp,
    /// From then until `start`, it is seeded with series.
    pub announced: Timestamp,
    /// The first key of each range, rising from zero.
    pub firsts: Vec<Key>,
    /// The state of each range's database: with `woken_from`, all of an epoch that ever changes.
    pub holdings: Vec<Holding>,
    /// For each range, a version that its manifest had reached when it was last woken, or that its
    /// owners have since reported.
    pub woken_from: Vec<u64>,
    /// Where it is stored, while it is archived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub volume: Option<VolumeId>,
    /// Of the manifest versions in `holdings`, while it is archived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary: Option<Summary>,
    /// The generation on which it was last summarized for the archive, or zero.
    #[serde(default)]
    pub archived_at: u64,
}

impl Epoch {
    /// An epoch of new, empty databases.
    pub fn new(id: u32, start: Timestamp, firsts: Vec<Key>) -> Self {
        let holdings = vec![Holding::Dormant(Dormant::default()); firsts.len()];
        let woken_from = vec![0; firsts.len()];
        let (volume, summary, archived_at) = Default::default();
        Self {
            id,
            start,
            announced: start,
            woken_from,
            firsts,
            holdings,
            volume,
            summary,
            archived_at,
        }
    }

    /// The first keys of ranges of equal width.
    pub fn even_firsts(ranges: u32) -> Vec<Key> {
        (0..u128::from(ranges)).map(|n| Key(((n << 64) / u128::from(ranges)) as u64)).collect()
    }

    /// Whether they differ in no more than versions of manifests, for which no node is waiting.
    pub fn is_held_like(&self, other: &Self) -> bool {
        let head = |epoch: &Self| (epoch.id, epoch.start, epoch.announced, epoch.volume);
        head(self) == head(other)
            && (self.is_archived()
                || self.firsts == other.firsts && self.holdings == other.holdings)
    }

    pub fn keys(&self, range: usize) -> KeyRange {
        let last = self.firsts.get(range + 1).map_or(u64::MAX, |next| next.0 - 1);
        KeyRange::new(self.firsts[range], Key(last))
    }

    #[inline]
    pub fn range_of(&self, key: Key) -> usize {
        self.firsts.partition_point(|&first| first <= key) - 1
    }
}

/// Who decides the number of ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scaling {
    /// The number of ranges follows the number of writers.
    Automatic,
    Fixed(u32),
}

/// The key with which nodes authenticate each other.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("(hidden)")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// Each version that the cluster has had, and the record time from which its rules apply.
    pub versions: BTreeMap<u32, Timestamp>,
    pub generation: u64,
    /// The last generation that changed the epochs, a lease or a setting, or made the floor jump.
    pub changed: u64,
    /// The last generation that changed the queriers, and so may have moved groups of rules.
    #[serde(default)]
    pub queriers_changed: u64,
    /// Tells a writer whose reply was lost whether this version is its own.
    pub nonce: u64,
    pub secret: Secret,
    /// Cluster time when this version was written. It never falls.
    pub time: Timestamp,
    /// Routing is final for times below this, and no record at or past it is accepted.
    pub horizon: Timestamp,
    /// Records below this are refused, hidden and in time deleted. It falls only when the
    /// retention is raised.
    pub floor: Timestamp,
    /// How high the floor has been, while it is lower. Some records between the two may have been deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_floor: Option<Timestamp>,
    /// When an epoch last expired.
    pub expired_at: Timestamp,
    /// Until then the horizon keeps close, so that writers that start late soon get ranges.
    pub young_until: Timestamp,
    pub retention: Duration,
    /// A command has set the retention, so flags no longer lengthen it.
    pub is_retention_commanded: bool,
    #[serde(default)]
    pub policy: crate::policy::PolicyState,
    pub max_future: Duration,
    /// The scheme is chosen when the map is created, and never changes.
    #[serde(default = "KeyScheme::of_earlier_releases")]
    pub key_scheme: KeyScheme,
    pub ranges_per_writer: u32,
    pub scaling: Scaling,
    /// The number of writers that the present load calls for.
    pub wanted_writers: u32,
    /// The coordinator, with the generation that elected it.
    pub coordinator: Option<Lease>,
    /// The first in line for that office, with the generation that appointed it.
    pub deputy: Option<Lease>,
    pub members: BTreeMap<MemberId, Member>,
    /// The members that the coordinator has not heard, which may use another copy of the bucket.
    pub unheard: BTreeSet<MemberId>,
    /// Oldest first, with consecutive ids. Empty only until the first coordinator has met its peers.
    pub epochs: Vec<SharedEpoch>,
    /// The members that follow a database only to answer reads. They have no token.
    #[serde(default)]
    pub replicas: BTreeMap<DatabaseId, BTreeSet<MemberId>>,
    /// Each member's last lease that has ended, oldest first, while a manifest that lacks its claim
    /// or its log would be accepted.
    pub ended: BTreeMap<DatabaseId, Vec<Lease>>,
    /// If 0.5.0 has used the bucket, a manifest from one of its backups could pass for that of these
    /// databases. Each is listed until an owner has reported after the upgrade.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub open_at_upgrade: BTreeMap<DatabaseId, version::OpenAtUpgrade>,
    /// The horizon of the last backup that this cluster was restored from. Before it, a delta may be
    /// stored without its claim.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_below: Option<Timestamp>,
}

/// What a map says of one database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placement {
    pub id: DatabaseId,
    /// The database's keys, and its epoch's times, whatever the floor and horizon.
    pub bounds: Bounds,
    pub holding: Holding,
}

impl Placement {
    /// Whether senders that keep up are writing to it.
    pub fn is_current(&self, map: &Map) -> bool {
        self.bounds.time.overlaps(map.present())
    }
}

impl Map {
    pub fn empty(nonce: u64, secret: [u8; 32]) -> Self {
        Self {
            versions: [(version::LATEST, Timestamp::MIN)].into(),
            generation: 1,
            changed: 0,
            queriers_changed: 0,
            nonce,
            secret: Secret(secret),
            time: Timestamp::MIN,
            horizon: Timestamp::MIN,
            floor: Timestamp::MIN,
            former_floor: None,
            expired_at: Timestamp::MIN,
            young_until: Timestamp::MIN,
            retention: DEFAULT_RETENTION,
            is_retention_commanded: false,
            policy: Default::default(),
            max_future: DEFAULT_MAX_FUTURE,
            key_scheme: KeyScheme::default(),
            ranges_per_writer: DEFAULT_RANGES_PER_WRITER,
            scaling: Scaling::Automatic,
            wanted_writers: 1,
            coordinator: None,
            deputy: None,
            members: BTreeMap::new(),
            unheard: BTreeSet::new(),
            epochs: Vec::new(),
            replicas: BTreeMap::new(),
            ended: BTreeMap::new(),
            open_at_upgrade: BTreeMap::new(),
            restored_below: None,
        }
    }

    /// Whether a coordinator has met its peers, and set the time.
    pub fn is_founded(&self) -> bool {
        self.time > Timestamp::MIN
    }

    /// The times that senders who keep up are writing. The map's time and theirs both lag.
    pub fn present(&self) -> TimeRange {
        const SECOND: i64 = 1_000_000_000;
        TimeRange::new(self.time.plus_nanos(-10 * SECOND), self.time.plus_nanos(8 * SECOND))
    }

    /// The floor, or where the `present` has taken it since.
    pub fn retained_from(&self, present: Timestamp) -> Timestamp {
        let present = present.plus_nanos(-nanos(self.retention));
        treering_core::policy::Age { stored: self.floor, present }.for_period(self.retention)
    }

    /// Where the floor falls to after the retention was raised, as far as the epochs reach back.
    pub fn lowest_floor(&self) -> Timestamp {
        let kept_from = self.time.plus_nanos(-nanos(self.retention));
        self.epochs.first().map_or(self.floor, |oldest| self.floor.min(kept_from.max(oldest.start)))
    }

    /// How far ahead of the present a fast sender may take the horizon while this map's backup is the last.
    pub fn backup_reach(&self) -> Duration {
        let lead = Duration::from_nanos(self.horizon.0.saturating_sub(self.time.0).max(0) as u64);
        (lead * REACH_PER_LEAD).max(LEAST_REACH).min(self.max_future)
    }

    /// The id of the oldest epoch that has not been dropped.
    pub fn first_epoch(&self) -> u32 {
        self.epochs.first().map_or(0, |epoch| epoch.id)
    }

    /// The times of the epoch at `index`. The newest has no end yet.
    pub fn epoch_time(&self, index: usize) -> TimeRange {
        let end = self.epochs.get(index + 1).map_or(Timestamp::MAX, |next| next.start);
        TimeRange::new(self.epochs[index].start, end)
    }

    /// The index of the epoch in force at `time`.
    pub fn epoch_at(&self, time: Timestamp) -> Option<usize> {
        self.epochs.partition_point(|epoch| epoch.start <= time).checked_sub(1)
    }

    /// The times of the records that may be written on this map.
    pub fn writable(&self) -> TimeRange {
        let end = if safeguard::holds(Safeguard::Horizon) { self.horizon } else { Timestamp::MAX };
        TimeRange::new(self.floor, end)
    }

    pub(crate) fn index_of(&self, epoch: u32) -> Option<usize> {
        let index = epoch.checked_sub(self.epochs.first()?.id)? as usize;
        (index < self.epochs.len()).then_some(index)
    }

    /// An epoch, unless it is yet to be planned or retention has dropped it.
    pub fn epoch(&self, id: u32) -> Option<&Epoch> {
        self.index_of(id).map(|index| &*self.epochs[index])
    }

    pub fn database(&self, id: DatabaseId) -> Option<Placement> {
        let index = self.index_of(id.epoch)?;
        let range = id.range as usize;
        (range < self.epochs[index].firsts.len()).then(|| self.placement(index, range))
    }

    /// Every database, oldest epoch first.
    pub fn databases(&self) -> impl Iterator<Item = Placement> + '_ {
        (0..self.epochs.len()).flat_map(|index| self.databases_of(index))
    }

    /// The databases of the epoch at `index`, in key order.
    pub fn databases_of(&self, index: usize) -> impl Iterator<Item = Placement> + '_ {
        (0..self.epochs[index].firsts.len()).map(move |range| self.placement(index, range))
    }

    /// The databases that can hold records of these keys and times, oldest epoch first.
    pub fn overlapping<'a>(
        &'a self,
        keys: &'a KeySet,
        time: TimeRange,
    ) -> impl Iterator<Item = Placement> + 'a {
        self.epochs_within(time).flat_map(|index| self.databases_with(index, keys))
    }

    /// The indexes of the epochs that can hold records of these times.
    pub fn epochs_within(&self, time: TimeRange) -> impl Iterator<Item = usize> + '_ {
        let time = time.intersect(TimeRange::new(self.floor, Timestamp::MAX));
        (self.epoch_at(time.start).unwrap_or(0)..self.epochs.len())
            .filter(move |&index| self.epoch_time(index).overlaps(time))
    }

    /// The databases of the epoch at `index` that have some of these keys.
    pub fn databases_with<'a>(
        &'a self,
        index: usize,
        keys: &'a KeySet,
    ) -> impl Iterator<Item = Placement> + 'a {
        self.databases_of(index).filter(|database| keys.overlaps(database.bounds.keys))
    }

    pub fn queriers(&self) -> impl Iterator<Item = (MemberId, &Member)> {
        self.members.iter().filter(|entry| entry.1.roles.querier).map(|(&id, member)| (id, member))
    }

    pub fn address(&self, member: MemberId) -> Option<&str> {
        self.members.get(&member).map(|member| member.address.as_str())
    }

    /// A database's state, or `None` once retention has dropped it.
    pub fn holding(&self, id: DatabaseId) -> Option<Holding> {
        self.database(id).map(|database| database.holding)
    }

    /// A version that a database's manifest is known to have had. It is never a mere bound, since a manifest
    /// whose claim has skipped it is refused.
    pub fn least_version(&self, id: DatabaseId) -> u64 {
        match (self.epoch(id.epoch), self.holding(id)) {
            (_, Some(Holding::Dormant(dormant))) => dormant.manifest_version,
            (Some(epoch), Some(_)) => epoch.woken_from[id.range as usize],
            _ => 0,
        }
    }

    /// Whether this map, and every later one, accepts only manifests that descend from `version`. A later
    /// owner's version says nothing, since that owner may have claimed an older manifest.
    pub fn has_noted(&self, id: DatabaseId, version: u64) -> bool {
        let noted = self.least_version(id);
        noted >= version && Token::of_version(noted) == Token::of_version(version)
    }

    /// Whether this map would accept a manifest that `token` has not claimed.
    pub fn is_unreported(&self, id: DatabaseId, token: Token) -> bool {
        self.least_version(id) < token.first_version()
    }

    /// Whether a lease with this token stands, as the owner's or its standby's.
    pub fn grants(&self, id: DatabaseId, token: Token) -> bool {
        self.holding(id).is_some_and(|holding| holding.leases().any(|lease| lease.token == token))
    }

    pub fn placement(&self, index: usize, range: usize) -> Placement {
        let epoch = &self.epochs[index];
        Placement {
            id: DatabaseId { epoch: epoch.id, range: range as u32 },
            bounds: Bounds {
                keys: epoch.keys(range),
                time: self.epoch_time(index),
                key_scheme: self.key_scheme,
            },
            holding: epoch.holdings[range],
        }
    }
}
