//! The smallest engine that exercises every contract: a record is a key, a time and a number.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use treering_context::Engines;
use treering_core::{
    Batch, Erased, Fence, FileBuilder, FileList, FileMeta, Key, Result, Selection, Signal, Tenant,
    TimeRange, Timestamp, Workspace, wire,
};
use treering_engine::{
    Bounds, Engine, ErasedOf, Fate, Job, Log, Outcome, Phase, Snapshot, Table, Together, mixed,
};
use treering_files::{FileWriter, Files};
use treering_map::safeguard::{self, Safeguard};

use super::cpu::Work;

const FILES_PER_LEVEL: usize = 3;

thread_local! {
    /// How long a table of metrics takes to load its files, if it has its node's link to itself.
    pub static LOAD_SECONDS: Cell<u64> = const { Cell::new(0) };
    /// How many tables of metrics have been opened.
    pub static LOADS: Cell<u64> = const { Cell::new(0) };
    /// How long a flush computes.
    pub static FLUSH_SECONDS: Cell<u64> = const { Cell::new(0) };
    /// How long a compaction computes.
    pub static COMPACT_SECONDS: Cell<u64> = const { Cell::new(0) };
    /// How long `fsck` takes for a record.
    pub static VERIFY_MILLIS: Cell<u64> = const { Cell::new(0) };
    /// What a table of metrics holds for its series, if it has files.
    pub static SERIES_BYTES: Cell<usize> = const { Cell::new(0) };
    /// What it holds instead, by the time of its first record.
    pub static SERIES_BYTES_FROM: RefCell<BTreeMap<Timestamp, usize>> = RefCell::default();
    /// What a table holds for each unflushed record.
    pub static RECORD_BYTES: Cell<usize> = const { Cell::new(size_of::<Record>()) };
    /// How long a reader waits for a core at the owner.
    pub static READ_SECONDS: Cell<u64> = const { Cell::new(0) };
    /// Whether a table, like that of real metrics, logs no part that it remembers having applied.
    pub static SKIPS_REPEATS: Cell<bool> = const { Cell::new(false) };
    /// Whether a table, like that of real metrics, looks now and then for the files that it lists.
    pub static AUDITS: Cell<bool> = const { Cell::new(false) };
    /// How many parts a table has known for repeats as it logged them, as that of real lines must.
    pub static KNOWN_REPEATS: Cell<u64> = const { Cell::new(0) };
    /// If set, it gets the task in which each part reaches its table.
    pub static WRITING_TASKS: RefCell<Option<Vec<tokio::task::Id>>> = const { RefCell::new(None) };
    /// How many times the writing of a file makes way for other tasks.
    pub static YIELDS_PER_FILE: Cell<u32> = const { Cell::new(0) };
    /// How many rows all tables have applied, repeats included.
    pub static APPLIED_ROWS: Cell<u64> = const { Cell::new(0) };
    /// How many records have had the rows of several shares.
    pub static MIXED_RECORDS: Cell<u64> = const { Cell::new(0) };
    /// How long a part that its table leaves alone searches files.
    pub static SEARCH_SECONDS: Cell<u64> = const { Cell::new(0) };
    /// Whether parts of metrics are joined too. Each must then have one record.
    pub static JOINS_METRICS: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Record {
    pub time: Timestamp,
    pub key: Key,
    pub number: u64,
}

impl Record {
    /// A record's key stands for a trace.
    pub fn is_erased(&self, erased: &Erased) -> bool {
        self.time < erased.floor || erased.traces().contains(self.key)
    }

    pub fn is_in(&self, selection: &Selection) -> bool {
        wanted_number(selection).is_none_or(|number| number == self.number)
            && selection.keys.contains(self.key)
            && selection.time.contains(self.time)
    }
}

fn wanted_number(selection: &Selection) -> Option<u64> {
    (!selection.filter.is_empty()).then(|| wire::decode(&selection.filter).unwrap())
}

pub fn engines() -> Engines {
    engines_where_opening_reads(None)
}

/// Like real metrics, a table of that signal needs its files in order to open.
pub fn engines_where_opening_reads(reader: Option<Signal>) -> Engines {
    Signal::ALL.map(|signal| {
        Arc::new(ToyEngine(signal, Default::default(), reader == Some(signal))) as Arc<dyn Engine>
    })
}

pub struct ToyBatch {
    pub fence: Option<Fence>,
    pub relabelled_by: Option<u64>,
    tenant: Tenant,
    signal: Signal,
    records: Vec<Record>,
    places: Vec<(Key, Timestamp)>,
}

impl ToyBatch {
    pub fn new(signal: Signal, records: Vec<Record>) -> Arc<Self> {
        Self::of(Tenant::default(), signal, records)
    }

    pub fn of(tenant: Tenant, signal: Signal, records: Vec<Record>) -> Arc<Self> {
        let places = records.iter().map(|record| (record.key, record.time)).collect();
        Arc::new(Self { fence: None, relabelled_by: None, tenant, signal, records, places })
    }
}

impl Batch for ToyBatch {
    fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    fn signal(&self) -> Signal {
        self.signal
    }

    fn fence(&self) -> Option<Fence> {
        self.fence
    }

    fn relabelled_by(&self) -> Option<u64> {
        self.relabelled_by
    }

    fn places(&self) -> &[(Key, Timestamp)] {
        &self.places
    }

    /// As with real series, a metric's key must be introduced to each table that has not met it.
    fn encode(&self, rows: &[u32], complete: &[u32]) -> Bytes {
        let is_complete = |at| self.signal != Signal::Metrics || complete.contains(&at);
        let rows =
            rows.iter().zip(0..).map(|(&row, at)| (self.records[row as usize], is_complete(at)));
        wire::encode(&rows.collect::<Vec<_>>())
    }
}

/// One database's records in a selection. Repeats are dropped within the database only.
pub async fn read(snapshot: &Snapshot, selection: &Selection) -> Result<Vec<Record>> {
    let mut files = snapshot.list.to_vec();
    files.retain(|file| file.time.overlaps(selection.time));
    let mut records = read_files(&snapshot.files, &files).await?;
    if !snapshot.unflushed.is_empty() {
        records.extend(wire::decode::<Vec<Record>>(&snapshot.unflushed)?);
    }
    records.retain(|record| record.is_in(selection) && record.time >= snapshot.bounds.time.start);
    Ok(merged(records))
}

fn series_bytes(first: Timestamp) -> usize {
    SERIES_BYTES_FROM.with_borrow(|sizes| sizes.get(&first).copied()).unwrap_or(SERIES_BYTES.get())
}

fn merged(mut records: Vec<Record>) -> Vec<Record> {
    records.sort_unstable();
    if safeguard::holds(Safeguard::Deduplication) {
        records.dedup();
    }
    records
}

async fn read_files(files: &Files, list: &[FileMeta]) -> Result<Vec<Record>> {
    async fn read(files: &Files, file: &FileMeta) -> Result<Vec<Record>> {
        wire::decode::<Vec<Record>>(&files.block(file, wire::decode(&file.summary)?).await?)
    }
    Ok(futures::future::try_join_all(list.iter().map(|file| read(files, file))).await?.concat())
}

async fn write_file(
    out: &FileWriter,
    records: Vec<Record>,
    meta: FileMeta,
) -> Result<Vec<FileMeta>> {
    Work::WriteFile(records.len()).charge();
    for _ in 0..YIELDS_PER_FILE.get() {
        tokio::task::yield_now().await;
    }
    let records = merged(records);
    let mut file = FileBuilder::default();
    let summary = wire::encode(&file.push(&wire::encode(&records)));
    // As real series do, they take some room in files too.
    if let bytes @ 1.. = series_bytes(records[0].time) {
        file.push(&vec![0; bytes / 20]);
    }
    let time = TimeRange::inclusive(records[0].time, records[records.len() - 1].time);
    Ok(vec![
        out.put(file, FileMeta { time, summary, records: records.len() as u64, ..meta }).await?,
    ])
}

/// With the link that its loading tables share, and whether they read their files.
struct ToyEngine(Signal, tokio::sync::Mutex<()>, bool);

#[async_trait]
impl Engine for ToyEngine {
    fn signal(&self) -> Signal {
        self.0
    }

    async fn open(&self, files: Files, list: FileList) -> Result<Arc<dyn Table>> {
        if self.2 {
            read_files(&files, &list).await?;
        }
        LOADS.set(LOADS.get() + u64::from(self.0 == Signal::Metrics));
        for _ in (0..LOAD_SECONDS.get()).filter(|_| self.0 == Signal::Metrics) {
            let _link = self.1.lock().await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Ok(super::replays::measured(Arc::new(ToyTable(
            Mutex::new(Head { list, ..Head::default() }),
            self.0 == Signal::Metrics,
            files,
        ))))
    }

    fn opening_bytes(&self, list: &[FileMeta]) -> u64 {
        let first = list.first().filter(|_| self.0 == Signal::Metrics);
        first.map_or(0, |file| series_bytes(file.time.start) as u64)
    }

    fn join(&self, parts: &mut dyn Iterator<Item = &Bytes>) -> Option<Bytes> {
        let rows = parts.flat_map(|part| wire::decode::<Vec<(Record, bool)>>(part).unwrap());
        (self.0 != Signal::Metrics || JOINS_METRICS.get())
            .then(|| wire::encode(&rows.collect::<Vec<_>>()))
    }

    fn plan_within(&self, list: &[FileMeta], phase: Phase, _: Workspace) -> Vec<Job> {
        let job = |inputs: Vec<FileMeta>| Job { inputs, detail: Bytes::new() };
        if phase == Phase::Closed {
            return Vec::from_iter((list.len() > 1).then(|| job(list.to_vec())));
        }
        let level = |level| list.iter().filter(|file| file.level == level).cloned().collect();
        (0..3).map(level).map(job).filter(|job| job.inputs.len() >= FILES_PER_LEVEL).collect()
    }

    fn plan_expiry(&self, list: &[FileMeta], floor: Timestamp) -> Vec<Job> {
        let job = |file: &FileMeta| Job {
            inputs: vec![file.clone()],
            detail: wire::encode(&Erased { floor, ..Erased::default() }),
        };
        list.iter().filter(|file| file.time.start < floor).map(job).collect()
    }

    async fn plan_erasure(
        &self,
        files: &Files,
        _: &[FileMeta],
        unchecked: &[FileMeta],
        erased: &ErasedOf<'_>,
    ) -> Result<Vec<Job>> {
        let erased = erased(&Tenant::default());
        let mut jobs = Vec::new();
        for inputs in unchecked.chunks(1) {
            if read_files(files, inputs).await?.iter().any(|record| record.is_erased(&erased)) {
                jobs.push(Job { inputs: inputs.to_vec(), detail: wire::encode(&erased) });
            }
        }
        Ok(jobs)
    }

    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>> {
        if COMPACT_SECONDS.get() > 0 {
            tokio::time::sleep(Duration::from_secs(COMPACT_SECONDS.get())).await;
        }
        let meta = FileMeta { level: job.inputs[0].level + 1, ..job.inputs[0].clone() };
        let mut records = read_files(files, &job.inputs).await?;
        let erased = wire::decode(&job.detail).unwrap_or_default();
        records.retain(|record| !record.is_erased(&erased));
        if records.is_empty() {
            return Ok(Vec::new());
        }
        write_file(out, records, meta).await
    }

    async fn verify(&self, files: &Files, list: &[FileMeta], bounds: Bounds) -> Result<u64> {
        let mut count = 0;
        let at_once = if VERIFY_MILLIS.get() > 0 { 1 } else { usize::MAX };
        for some in list.chunks(at_once) {
            let records = read_files(files, some).await?;
            records.iter().try_for_each(|record| bounds.check(record.key, record.time))?;
            count += records.len() as u64;
            if VERIFY_MILLIS.get() > 0 {
                tokio::time::sleep(
                    Duration::from_millis(VERIFY_MILLIS.get()) * records.len() as u32,
                )
                .await;
            }
        }
        Ok(count)
    }

    /// A record's one term is its number. Lines have none that can be listed.
    async fn terms(&self, files: &Files, list: &[FileMeta]) -> Result<Option<Vec<u64>>> {
        let numbers = read_files(files, list).await?.into_iter().map(|record| record.number);
        Ok((self.0 != Signal::Logs).then(|| numbers.collect()))
    }

    fn wanted_terms(&self, selection: &Selection) -> Vec<Vec<u64>> {
        Vec::from_iter(wanted_number(selection).map(|number| vec![number]))
    }

    fn verifies_apart(&self) -> bool {
        self.0 == Signal::Logs
    }
}

/// With whether it is of metrics.
struct ToyTable(Mutex<Head>, bool, Files);

#[derive(Default)]
struct Head {
    list: FileList,
    known: BTreeSet<Key>,
    applied: BTreeSet<(Record, bool)>,
    open: Vec<Record>,
    frozen: Vec<Record>,
    /// Present in a follower, which may learn of several commits at once.
    is_frozen_as_owner: Option<bool>,
    was_read: bool,
}

/// Rows, each with whether it came complete.
type Rows = Vec<(Record, bool)>;

/// A part whose first record's number is a multiple of this stands for one that needs a search of files.
pub const ALONE_ONE_IN: u64 = 16;

fn rows_of(record: &Bytes) -> Result<Rows> {
    let parts = mixed::split(record)?.into_iter().map(|part| wire::decode::<Rows>(&part));
    Ok(parts.collect::<Result<Vec<_>>>()?.concat())
}

impl ToyTable {
    fn has_applied(&self, rows: &Rows) -> bool {
        rows.iter().all(|row| self.0.lock().applied.contains(row))
    }

    fn judge(&self, rows: &Rows, bounds: Bounds) -> Result<Outcome> {
        Work::Admit(rows.len()).charge();
        WRITING_TASKS.with_borrow_mut(|all| all.as_mut().map(|all| all.push(tokio::task::id())));
        let mut incomplete = Vec::new();
        for (&(record, is_complete), at) in rows.iter().zip(0..) {
            bounds.check(record.key, record.time)?;
            if !is_complete && !self.0.lock().known.contains(&record.key) {
                incomplete.push(at);
            }
        }
        let rest = rows.iter().zip(0..).filter(|(_, at)| !incomplete.contains(at));
        let rest = Vec::from_iter(rest.map(|(row, _)| row));
        let goes_on = JOINS_METRICS.get() && !incomplete.is_empty() && !rest.is_empty();
        Ok(Outcome { incomplete, rest: goes_on.then(|| wire::encode(&rest)), ..Outcome::default() })
    }

    fn take(&self, parts: &[Bytes], bounds: Bounds, log: &dyn Log, is_alone: bool) -> Together<'_> {
        let mut taken = Vec::new();
        let mut taken_rows = Rows::new();
        let mut take = |part: &Bytes| {
            let rows = rows_of(part).unwrap();
            if !is_alone && rows.first().is_some_and(|(first, _)| first.number % ALONE_ONE_IN == 0)
            {
                return Fate::Alone;
            }
            let outcome = self.judge(&rows, bounds);
            let is_repeat = self.has_applied(&rows);
            let is_complete = outcome.as_ref().is_ok_and(|outcome| outcome.incomplete.is_empty());
            if is_complete && !(is_repeat && SKIPS_REPEATS.get()) {
                taken.push((part.clone(), rows.clone()));
                taken_rows.extend(rows);
            }
            Fate::Decided(outcome)
        };
        let fates = parts.iter().map(&mut take).collect();
        let (parts, each): (Vec<_>, Vec<_>) = taken.into_iter().unzip();
        if parts.is_empty() {
            return Together { applied: None, fates };
        }
        MIXED_RECORDS.set(MIXED_RECORDS.get() + u64::from(parts.len() > 1));
        let time = TimeRange::around(taken_rows.iter().map(|(record, _)| record.time));
        let appended = log.append(mixed::join(&parts), time);
        let repeats = each.iter().filter(|rows| self.has_applied(rows)).count();
        KNOWN_REPEATS.set(KNOWN_REPEATS.get() + repeats as u64);
        let applied = async move {
            appended.await?;
            assert!(self.has_applied(&taken_rows), "a write waits for its own apply");
            Ok(())
        };
        Together { applied: Some(Box::pin(applied)), fates }
    }
}

#[async_trait]
impl Table for ToyTable {
    async fn write(&self, part: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        if SEARCH_SECONDS.get() > 0 {
            tokio::time::sleep(Duration::from_secs(SEARCH_SECONDS.get())).await;
        }
        self.take(&[part], bounds, log, true).only_outcome().await
    }

    fn write_together<'a>(
        &'a self,
        parts: &[Bytes],
        bounds: Bounds,
        log: &dyn Log,
    ) -> Together<'a> {
        self.take(parts, bounds, log, false)
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        super::replays::measure();
        let mut head = self.0.lock();
        for row @ (record, _) in rows_of(&record)? {
            head.applied.insert(row);
            Work::Apply(1).charge();
            APPLIED_ROWS.set(APPLIED_ROWS.get() + 1);
            head.known.insert(record.key);
            head.open.push(record);
        }
        Ok(())
    }

    fn seeds(&self, since: u32) -> (treering_engine::Seeds, u32) {
        super::seeds::read(since)
    }

    fn remember(&self, record: &Bytes) -> Result<()> {
        self.0.lock().applied.extend(rows_of(record)?);
        Ok(())
    }

    fn turn_follower(&self) -> bool {
        let mut head = self.0.lock();
        head.is_frozen_as_owner = (!head.frozen.is_empty()).then_some(true);
        true
    }

    fn freeze(&self) {
        let mut head = self.0.lock();
        assert!(head.frozen.is_empty(), "the last flush is committed before the next freeze");
        head.frozen = std::mem::take(&mut head.open);
    }

    fn freeze_notes(&self) -> Option<Bytes> {
        let head = self.0.lock();
        self.1.then(|| wire::encode(&BTreeSet::from_iter(&head.frozen).len()))
    }

    fn freeze_as(&self, notes: Bytes) -> Result<()> {
        self.freeze();
        let is_same = self.freeze_notes() == Some(notes);
        self.0.lock().is_frozen_as_owner = Some(is_same);
        Ok(())
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        if FLUSH_SECONDS.get() > 0 {
            tokio::time::sleep(Duration::from_secs(FLUSH_SECONDS.get())).await;
        }
        let records = self.0.lock().frozen.clone();
        write_file(out, records, FileMeta { sequence, ..FileMeta::default() }).await
    }

    fn committed(&self, list: FileList, flushed: bool) {
        let mut head = self.0.lock();
        if flushed {
            match head.is_frozen_as_owner.take() {
                None => assert!(
                    head.list[..] == list[..list.len() - 1],
                    "the table knew every earlier file"
                ),
                Some(is_same) => assert!(
                    is_same || safeguard::REMOVED.get().is_some(),
                    "it froze what its owner did"
                ),
            }
            head.frozen.clear();
        }
        head.list = list;
    }

    async fn unflushed(&self, selection: &Selection, _: &treering_core::Query) -> Result<Bytes> {
        if READ_SECONDS.get() > 0 {
            tokio::time::sleep(Duration::from_secs(READ_SECONDS.get())).await;
        }
        let mut head = self.0.lock();
        head.was_read = true;
        let records = head.frozen.iter().chain(&head.open).filter(|record| record.is_in(selection));
        Ok(wire::encode(&records.collect::<Vec<_>>()))
    }

    fn read_hints(&self) -> Option<Bytes> {
        self.0.lock().was_read.then(Bytes::new)
    }

    async fn audit(&self) -> Result<bool> {
        let list = if AUDITS.get() { self.0.lock().list.to_vec() } else { Vec::new() };
        let looks = list.iter().map(|file| self.2.check_presence(file));
        Ok(futures::future::try_join_all(looks).await.is_err())
    }

    fn memory_bytes(&self) -> usize {
        let series_bytes = self.series_bytes();
        let head = self.0.lock();
        (head.open.len() + head.frozen.len()) * RECORD_BYTES.get() + series_bytes
    }

    fn series_bytes(&self) -> usize {
        let head = self.0.lock();
        head.known.len() * size_of::<Key>()
            + head.list.first().filter(|_| self.1).map_or(0, |file| series_bytes(file.time.start))
    }
}
