//! A database's manifest: its files, its logs, and the token of the only node that may change it.

mod file_set;
mod format1;
mod gap;
mod stored;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
pub(crate) use file_set::check_base;
pub use file_set::{Delta, FileSet};
pub use gap::Gap;
pub(crate) use gap::advise;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
pub use stored::{Backup, Listed, Stored, is_backup_whole, read_backup};
pub(crate) use stored::{copy_to_backup, listed_logs, out_of_date, superseded};
use treering_bucket::Bucket;
use treering_context::Context;
use treering_core::{
    Changes, DatabaseId, FileList, FileMeta, Result, Signal, TimeRange, Timestamp, wire,
};
use treering_engine::Engine;
use treering_files::Weigh;
use treering_map::{
    Dormant, Map, Token, Usage, layout,
    message::{BackedUp, Target},
};
use treering_wal::{Scanner, Source};

/// No node of an earlier release claims a manifest of this number, or commits to it.
const MAGIC: &layout::Magic = b"TRMANI\x06\x00";
/// These mark the same layout, but the body may end before any of the trailing fields.
const EARLIER_MAGICS: [&layout::Magic; 2] = [b"TRMANI\x03\x00", b"TRMANI\x05\x00"];
/// Marks a manifest whose body lacks [`Manifest::lost_samples`].
const FORMAT_2_MAGIC: &layout::Magic = b"TRMANI\x02\x00";

/// A place in the chain of a database's logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub token: Token,
    pub slot: u64,
}

impl Position {
    /// Past every log.
    pub const END: Self = Self { token: Token(u64::MAX), slot: u64::MAX };

    /// Past all that `token` logs.
    pub fn after(token: Token) -> Self {
        Self { token, slot: u64::MAX }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub token: Token,
    pub source: Source,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableEntry {
    pub files: FileSet,
    /// The manifest version that last changed `files`.
    pub version: u64,
    /// The signal's records before this are in `files` or `gaps`. The rest are replayed.
    pub replay_from: Position,
    pub gaps: Vec<Gap>,
    pub changes: Changes,
}

impl TableEntry {
    /// Fails, naming the lost object, if records of these times may be missing.
    pub fn check_whole(&self, time: TimeRange) -> Result<()> {
        self.gaps.iter().find(|gap| gap.time.overlaps(time)).map_or(Ok(()), |gap| Err(gap.error()))
    }

    pub fn sets_mut(&mut self) -> impl Iterator<Item = &mut FileSet> {
        self.gaps.iter_mut().map(|gap| &mut gap.files).chain([&mut self.files])
    }
}

/// A table's files as readers must take them. 0.3.0 could drop or spoil an index without a trace, and no
/// bucket shows whether it did. So no index is trusted for records from before an upgrade from 0.4.0 or earlier.
pub fn distrusting_old_indexes(list: FileList, engine: &dyn Engine, map: &Map) -> FileList {
    match engine.tombstone_of_any(&list, map.identity_switch()) {
        Some(tombstone) => list.iter().cloned().chain([tombstone]).collect(),
        None => list,
    }
}

/// No two writes carry the same `version`, so it serves as a nonce.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u64,
    pub token: Token,
    /// The logs that may hold unflushed records, oldest first.
    pub logs: Vec<LogEntry>,
    pub tables: [TableEntry; 3],
    /// Above the sequence of every committed flush.
    pub next_sequence: u64,
    pub last_flush: Option<Timestamp>,
    /// The retention or `accept-loss` may have deleted samples of these times. They never shrink, and
    /// are stored after the other fields.
    #[serde(skip)]
    pub lost_samples: Option<TimeRange>,
    /// Where owners have found the seals of `logs`. Each stores that in the backup before it serves, so
    /// that all replay the same slots whatever becomes of a seal.
    #[serde(skip)]
    pub seals: BTreeMap<Token, u64>,
    /// No owner takes a part while its map is of an earlier generation: see [`crate::Database::settle`].
    /// Stored as a trailing field.
    #[serde(skip)]
    pub least_generation: u64,
    /// The versions that claims have jumped over, lowest first. One of them was written only if the claim
    /// was made on a manifest that had gone back. They are kept until the earlier owners' logs are flushed.
    #[serde(skip)]
    pub skipped: Vec<Range<u64>>,
}

impl Manifest {
    pub fn encode(&self) -> Bytes {
        let (start, end) = self.lost_samples.map(|lost| (lost.start, lost.end)).unzip();
        let seals = BTreeMap::from_iter(self.seals_of(&self.logs));
        let start = start.unwrap_or(Timestamp::MIN);
        layout::encode(MAGIC, &(self, end, start, seals, self.least_generation, &self.skipped))
    }

    /// Format 3 may end after the end of the lost times, their start, or the seals.
    fn decode_body(body: &[u8]) -> Result<Self> {
        let ((manifest, end), rest): ((Self, Option<Timestamp>), _) = wire::take(body)?;
        let (start, rest) = take_or(rest, Timestamp::MIN)?;
        let (seals, rest) = take_or(rest, BTreeMap::new())?;
        let (least_generation, rest) = take_or(rest, 0)?;
        let (skipped, _) = take_or(rest, Vec::new())?;
        let lost_samples = end.map(|end| TimeRange::new(start, end));
        Ok(Self { lost_samples, seals, least_generation, skipped, ..manifest })
    }

    /// Decodes a manifest, and leaves its lists of files for [`FileSet::resolve`].
    pub fn decode(bytes: &[u8], at: &Path) -> Result<Self> {
        let mut manifest: Self = match bytes.first_chunk() {
            Some(format1::MAGIC) => format1::decode(bytes, at),
            Some(FORMAT_2_MAGIC) => layout::decode(FORMAT_2_MAGIC, bytes, at),
            magic => {
                let magic = magic.filter(|found| EARLIER_MAGICS.contains(found)).unwrap_or(MAGIC);
                let body = layout::unframe(magic, bytes);
                body.and_then(Self::decode_body).map_err(|error| error.in_object(at))
            }
        }?;
        // Format 2 gave no cause to a gap whose log it had guessed to be whole, and was still watching.
        let gaps = manifest.tables.iter_mut().flat_map(|table| &mut table.gaps);
        for gap in gaps.filter(|gap| gap.cause.is_empty()) {
            gap.awaiting_command().into_iter().for_each(|open| *gap = open);
        }
        Ok(manifest)
    }

    pub fn lose_samples_below(&mut self, end: Timestamp) {
        self.lose_samples(TimeRange::new(Timestamp::MIN, end));
    }

    pub fn lose_samples(&mut self, time: TimeRange) {
        self.lost_samples = Some(self.lost_samples.map_or(time, |lost| lost.hull(time)));
    }

    /// About what its tables hold once they have loaded their files.
    pub fn opening_bytes(&self, cx: &Context) -> u64 {
        let of = |signal| cx.engine(signal).opening_bytes(self.table(signal).files.list());
        Signal::ALL.map(of).iter().sum()
    }

    /// Whether it has all that the manifest of this version had. A claim raises the version, and adds nothing.
    pub fn descends_from(&self, version: u64) -> bool {
        self.version >= version && !self.skipped.iter().any(|skipped| skipped.contains(&version))
    }

    /// What to tell the map of it, given a version that the map has `noted` already.
    pub fn backed_up(&self, noted: u64) -> BackedUp {
        let skipped = self.skipped.iter().find(|skipped| skipped.end > noted);
        BackedUp { version: self.version, skips_from: skipped.map(|skipped| skipped.start) }
    }

    /// Makes it a new owner's.
    fn add_claim(&mut self, log: LogEntry) {
        let version = log.token.first_version().max(self.version + 1);
        // Version 1 stands for any manifest at all.
        self.skipped.push(self.version.max(1) + 1..version);
        self.version = version;
        self.token = log.token;
        self.logs.push(log);
    }

    /// Whether `token`, or a later one, has claimed it.
    pub fn follows_claim_of(&self, token: Token) -> bool {
        self.version >= token.first_version()
    }

    pub fn table(&self, signal: Signal) -> &TableEntry {
        &self.tables[signal as usize]
    }

    /// The first slot of a token's log that each signal needs, or `u64::MAX` if it needs none.
    pub fn first_needed(&self, token: Token) -> [u64; 3] {
        let start = Position { token, slot: 0 };
        self.tables
            .each_ref()
            .map(|table| table.replay_from.clamp(start, Position::after(token)).slot)
    }

    /// Reads what any signal needs of one of its logs.
    pub fn scanner(&self, bucket: Bucket, database: DatabaseId, log: LogEntry) -> Scanner {
        let LogEntry { token, source } = log;
        let from = self.first_needed(token).into_iter().min().unwrap_or_default();
        let mut scanner = Scanner::new(bucket, source, Target { database, token }, from);
        if let Some(&place) = self.seals.get(&token) {
            scanner.expect_seal(place);
        }
        scanner
    }

    /// The seals that it has of these logs.
    pub(crate) fn seals_of(&self, logs: &[LogEntry]) -> impl Iterator<Item = (Token, u64)> {
        let shared = self.logs.iter().filter(|log| logs.contains(log));
        shared.filter_map(|log| Some((log.token, *self.seals.get(&log.token)?)))
    }

    pub fn drop_flushed_logs(&mut self) {
        let from = self.tables.iter().map(|table| table.replay_from).min().unwrap_or_default();
        self.logs.retain(|log| from < Position::after(log.token));
    }

    pub fn gaps(&self) -> impl Iterator<Item = &Gap> {
        self.tables.iter().flat_map(|table| &table.gaps)
    }

    /// Every log that must be kept, some perhaps more than once.
    pub fn needed_logs(&self) -> impl Iterator<Item = LogEntry> {
        let of_gaps = self.gaps().flat_map(|gap| &gap.slots).map(|(log, _)| *log);
        self.logs.iter().copied().chain(of_gaps)
    }

    /// The name of every object in the folder of files that must be kept.
    pub fn needed_files(&self) -> impl Iterator<Item = &str> {
        self.sets().flat_map(FileSet::objects)
    }

    pub fn sets(&self) -> impl Iterator<Item = &FileSet> {
        self.tables.iter().map(|table| &table.files).chain(self.gaps().map(|gap| &gap.files))
    }

    pub fn files(&self) -> impl Iterator<Item = &FileMeta> {
        self.tables.iter().flat_map(|table| table.files.list().iter())
    }

    /// The floor at which retention can drop a file or a gap.
    pub fn expires(&self) -> Option<Timestamp> {
        self.files().map(|file| file.time.end).chain(self.gaps().map(|gap| gap.time.end)).min()
    }

    /// One that still needs a log asks to be woken at once, since only an owner can mend it.
    pub fn dormant(&self) -> Dormant {
        let expires = self.needed_logs().next().map(|_| Timestamp::MIN).or_else(|| self.expires());
        Dormant::tidy(self.version, expires)
    }

    /// Whether its files have all records, as a map with `dormant` takes them to. If not, it has been
    /// woken since that map, which may have been put back from a copy and so never get to know.
    pub fn is_at_rest(&self, dormant: Dormant) -> bool {
        self.version == dormant.manifest_version || self.logs.is_empty()
    }

    pub fn usage(&self) -> Usage {
        let lists = self.tables.each_ref().map(|table| table.files.list());
        let damage = BTreeSet::from_iter(self.gaps().map(|gap| gap.error().to_string()));
        Usage {
            damage: damage.into_iter().collect(),
            bytes: lists.map(|list| list.iter().map(|file| file.size).sum()),
            records: lists.map(|list| list.iter().map(|file| file.records).sum()),
            files: lists.map(|list| list.len() as u64),
            last_flush: self.last_flush,
            ..Usage::default()
        }
    }
}

fn take_or<'a, T: Deserialize<'a>>(bytes: &'a [u8], absent: T) -> Result<(T, &'a [u8])> {
    if bytes.is_empty() { Ok((absent, bytes)) } else { wire::take(bytes) }
}

impl Weigh for Manifest {
    /// A list is held twice: as it is, and as its base or its delta.
    fn weight_bytes(&self) -> usize {
        let listed =
            self.files().map(|file| size_of_val(file) + file.name.len() + file.summary.len());
        size_of::<Self>() + 2 * listed.sum::<usize>()
    }
}
