//! What a database asks of each signal's storage.
//!
//! A database owns the log, the manifest and every deletion. A signal owns the meaning of the
//! bytes. Work that takes CPU runs inline: the caller picks the runtime.

use std::{any::Any, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    future::{BoxFuture, OptionFuture},
    stream::BoxStream,
};
use serde::{Deserialize, Serialize};

use treering_core::{
    Batch, Erased, Error, FileList, FileMeta, Key, KeyRange, KeyScheme, Query, Refusals, Result,
    Selection, Signal, Tenant, TimeRange, Timestamp, Workspace,
};
use treering_files::{FileWriter, Files};

/// The keys and times that a database may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub keys: KeyRange,
    pub time: TimeRange,
    /// How a record's labels make its key.
    pub key_scheme: KeyScheme,
}

impl Bounds {
    pub const ALL: Self =
        Self { keys: KeyRange::ALL, time: TimeRange::ALL, key_scheme: KeyScheme::ByJob };

    #[inline]
    pub fn contains(&self, key: Key, time: Timestamp) -> bool {
        self.keys.contains(key) && self.time.contains(time)
    }

    /// Fails with [`Error::Stale`] for a record outside, so that its gateway routes it again.
    #[inline]
    pub fn check(&self, key: Key, time: Timestamp) -> Result<()> {
        if self.contains(key, time) {
            return Ok(());
        }
        Err(Error::Stale(format!("a record at {key:?}, {time:?} lies outside {self:?}")))
    }
}

/// Gives what a tenant has lost of one signal.
pub type ErasedOf<'a> = dyn Fn(&Tenant) -> Erased + Send + Sync + 'a;

/// One signal's storage format: opens tables, and compacts and checks files.
#[async_trait]
pub trait Engine: Send + Sync + 'static {
    fn signal(&self) -> Signal;

    /// Opens a table over its committed files. The log is replayed into it next.
    async fn open(&self, files: Files, list: FileList) -> Result<Arc<dyn Table>>;

    /// About the most that [`Self::open`] holds for these files.
    fn opening_bytes(&self, _list: &[FileMeta]) -> u64 {
        0
    }

    /// Opens a table for the records of a gap that is back, over the files as they were when it was
    /// left out. It is only replayed into, frozen and flushed. Its files join those of a table
    /// that has moved on, and must not contradict them.
    async fn open_gap(&self, files: Files, list: FileList) -> Result<Arc<dyn Table>> {
        self.open(files, list).await
    }

    /// One part with the rows of several, in their order, if they can be joined.
    fn join(&self, _parts: &mut dyn Iterator<Item = &Bytes>) -> Option<Bytes> {
        None
    }

    /// A joined part without those that have any of these rising rows, if it can be taken apart.
    fn without(&self, _joined: &Bytes, _rows: &[u32]) -> Option<Bytes> {
        None
    }

    /// A part that was never joined, with what [`treering_core::Batch::may_collide`] calls for, unless
    /// this signal's rows never collide.
    fn with_rivalry(&self, _part: Bytes, _rivalry: &Rivalry) -> Option<Bytes> {
        None
    }

    /// The compactions that are due, most urgent first, with no input in two of them. Running
    /// them and asking again must end in none. Damaged files are left out of `list`.
    fn plan_within(&self, list: &[FileMeta], phase: Phase, workspace: Workspace) -> Vec<Job>;

    /// The compactions that are due on a node with plenty of memory.
    fn plan(&self, list: &[FileMeta], phase: Phase) -> Vec<Job> {
        self.plan_within(list, phase, Workspace::LARGEST)
    }

    /// Whether a job that another node has planned can be computed in this much memory.
    fn fits(&self, _job: &Job, _workspace: Workspace) -> bool {
        true
    }

    /// Whether a file that a merge of `inputs` writes will probably never be merged again.
    fn is_final(&self, _inputs: &[FileMeta], _file: &FileMeta) -> bool {
        false
    }

    /// The jobs that rewrite files without their records from before `floor`. Running them and
    /// asking again must end in none.
    fn plan_expiry(&self, _list: &[FileMeta], _floor: Timestamp) -> Vec<Job> {
        Vec::new()
    }

    /// The jobs that rewrite those `unchecked` files of `list` which have erased records. Running
    /// them and asking again, of their outputs, must end in none.
    async fn plan_erasure(
        &self,
        files: &Files,
        list: &[FileMeta],
        unchecked: &[FileMeta],
        erased: &ErasedOf<'_>,
    ) -> Result<Vec<Job>>;

    /// The jobs that remove what only described records that are `deleted`, and are in no file any
    /// more, once [`Table::end_emptied`] has been flushed. Running them and asking again must end in none.
    async fn plan_forgetting(
        &self,
        _files: &Files,
        _list: &[FileMeta],
        _deleted: &ErasedOf<'_>,
    ) -> Result<Vec<Job>> {
        Ok(Vec::new())
    }

    /// What is left of `list` at `floor`. Nothing in it may end at or below that.
    fn expire(&self, list: &[FileMeta], floor: Timestamp) -> Vec<FileMeta> {
        list.iter().filter(|file| file.time.end > floor).cloned().collect()
    }

    /// Writes the files that replace a job's inputs, within the workspace of `files`, on any node.
    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>>;

    /// Decodes every file, checks that each record lies within `bounds`, and counts the records.
    async fn verify(&self, files: &Files, list: &[FileMeta], bounds: Bounds) -> Result<u64>;

    /// Checks the files of a list that may have been expired up to `floor`.
    async fn verify_at(
        &self,
        files: &Files,
        list: &[FileMeta],
        bounds: Bounds,
        _floor: Timestamp,
    ) -> Result<u64> {
        self.verify(files, list, bounds).await
    }

    /// Checks one file of `list`. Its count includes records that other files repeat.
    async fn verify_one(
        &self,
        files: &Files,
        (file, _list): (&FileMeta, &[FileMeta]),
        bounds: Bounds,
        floor: Timestamp,
    ) -> Result<u64> {
        self.verify_at(files, std::slice::from_ref(file), bounds, floor).await
    }

    /// Hashes of all that a selection can ask of the records in `list`, such as their labels, if those
    /// can be listed.
    async fn terms(&self, _files: &Files, _list: &[FileMeta]) -> Result<Option<Vec<u64>>> {
        Ok(None)
    }

    /// Lists of such terms. Files that have a record of the selection have a term from each list.
    fn wanted_terms(&self, _selection: &Selection) -> Vec<Vec<u64>> {
        Vec::new()
    }

    /// Whether each file can be verified alone, and the counts added up.
    fn verifies_apart(&self) -> bool {
        false
    }

    /// Whether later flushes' files can be verified only together with this one.
    fn is_dictionary(&self, _file: &FileMeta) -> bool {
        false
    }

    /// Whether a file only repeats what others have, so that no record goes with it.
    fn is_spare(&self, _file: &FileMeta) -> bool {
        false
    }

    /// What stays in the list in place of a file whose loss an operator has accepted, if anything
    /// must. It has a size of zero, and is never fetched.
    fn tombstone(&self, _lost: &FileMeta) -> Option<FileMeta> {
        None
    }

    /// The tombstone that `list` needs if an earlier release may have dropped, without one, any file
    /// that has records from before `below`.
    fn tombstone_of_any(&self, _list: &[FileMeta], _below: Timestamp) -> Option<FileMeta> {
        None
    }

    /// Writes what `list` lacks for readers to find every record from `floor` on in a sound `file` of it.
    /// That is nothing, unless an earlier release stored some where they do not look.
    async fn mend(
        &self,
        _files: &Files,
        (_file, _list): (&FileMeta, &[FileMeta]),
        (_bounds, _floor): (Bounds, Timestamp),
        _out: &FileWriter,
    ) -> Result<Vec<FileMeta>> {
        Ok(Vec::new())
    }

    /// The tombstone that a sound `file` of `list` needs, if an earlier release gave up another without one.
    async fn missing_tombstone(
        &self,
        _files: &Files,
        _list: &[FileMeta],
        _file: &FileMeta,
    ) -> Result<Option<FileMeta>> {
        Ok(None)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// More flushes will come: keep write amplification low.
    Live,
    /// Writes have stopped: leave the fewest, smallest files. A trickle may yet follow, and must
    /// not have large files rewritten.
    Closed,
}

/// A compaction. Committing it swaps `inputs` for its outputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub inputs: Vec<FileMeta>,
    /// Whatever else the engine needs to run it.
    pub detail: Bytes,
}

/// One signal's unflushed state in one database, under one fence token.
///
/// `apply` and `freeze` are called one at a time, in log order. The rest may run beside them.
#[async_trait]
pub trait Table: Send + Sync + 'static {
    /// Checks a part against `bounds`, appends it to the log and waits until it is durable.
    /// Runs to its end even if the client has gone.
    async fn write(&self, part: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome>;

    /// A record's size as flushes count it: about half of the memory that the table needs for it.
    fn weight(&self, record: &[u8]) -> usize {
        record.len()
    }

    /// Checks parts of any tenants, and appends as one record those that need wait for nothing but the
    /// log. Each has a fate of its own, and learns nothing of another's.
    fn write_together<'a>(&'a self, parts: &[Bytes], _: Bounds, _: &dyn Log) -> Together<'a> {
        Together { applied: None, fates: parts.iter().map(|_| Fate::Alone).collect() }
    }

    /// Makes a durable log record visible, live or in replay.
    fn apply(&self, record: Bytes) -> Result<()>;

    /// Lets writes find what they repeat of a durable record, which will be applied later.
    fn remember(&self, _record: &Bytes) -> Result<()> {
        Ok(())
    }

    /// Applies the records that a follower's table has kept as the log has them. It comes before a freeze.
    async fn unpack(&self) -> Result<()> {
        Ok(())
    }

    /// Applies an earlier owner's record in two steps. This one is taken for many records at once,
    /// on any thread. The steps that it returns are taken in log order, before any write.
    fn prepare_replay(self: Arc<Self>, record: Bytes) -> Result<Replay> {
        Ok(Box::new(move || self.apply(record)))
    }

    /// Whether it was opened without a listed file that it could not read, and whose loss nobody has accepted.
    fn has_missed_a_file(&self) -> bool {
        false
    }

    /// Replay has stopped at a lost slot, with this many bytes of records left out. They may be
    /// restored later, so no id that they could have defined may be handed out again.
    fn skip_ids(&self, _log_bytes: u64) {}

    /// Says, before any write, that records of these times are lost for now. A row that one of them
    /// could contradict must be deferred with `cause`, since the lost one would hide it once restored.
    fn note_gap(&self, _time: TimeRange, _cause: Error) {}

    /// For a gap's table that has all its records: those that its flush will leave out, since they name
    /// something that is stored nowhere.
    async fn unreadable(&self) -> Result<Option<Unreadable>> {
        Ok(None)
    }

    /// Sets aside everything applied so far, for the next flush. It stays visible. Not called
    /// again until that flush is committed.
    fn freeze(&self);

    /// What the freeze that was just made has decided, beyond what the log says. A table that gives no
    /// such notes is opened anew by its followers after the flush.
    fn freeze_notes(&self) -> Option<Bytes> {
        None
    }

    /// Freezes a follower's table, at the place in the log where its owner's gave these notes.
    fn freeze_as(&self, _notes: Bytes) -> Result<()> {
        self.freeze();
        Ok(())
    }

    /// Makes an owner's table a follower's, once all its records are applied and its other calls have ended.
    /// A freeze stays. Returns false if it knows something that no replay of the log would, and is of no more use.
    fn turn_follower(&self) -> bool;

    /// Writes the frozen records as files. `sequence` rises with each flush of the database.
    /// Called again after a failure. Besides new files it may return changed entries of listed
    /// ones: see [`with_flushed`].
    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>>;

    /// The manifest now lists `list`, and readers already see it. If `flushed`, it holds the
    /// frozen records, which the table drops.
    fn committed(&self, list: FileList, flushed: bool);

    /// Encodes the unflushed records, frozen ones included, that a reader may need. It must not
    /// hold up `write` or `apply` for long. The result counts against `query` while it is built.
    async fn unflushed(&self, selection: &Selection, query: &Query) -> Result<Bytes>;

    /// Every unflushed record, frozen ones included, for a reader in this process. It takes
    /// constant time, but for what a replay's last few records have left. A table that gives none is asked for [`Self::unflushed`] instead.
    fn view(&self) -> Option<View> {
        None
    }

    /// Packs what the table holds, as records arrive. It runs in the background, one call at a
    /// time, and beside anything else.
    async fn tidy(&self) -> Result<()> {
        Ok(())
    }

    /// What readers have lately needed of the table, if a follower's would have to prepare for them.
    fn read_hints(&self) -> Option<Bytes> {
        None
    }

    /// Takes a step towards the packing and indexes that readers need, by the owner's `hints`. Returns
    /// whether more is left. It counts as a call of [`Self::tidy`], and changes no answer.
    async fn preheat(&self, _hints: &Bytes) -> Result<bool> {
        self.tidy().await.map(|()| false)
    }

    /// Checks that the files are there without which new records could not be read. It is called
    /// now and then while records arrive. Returns whether the table should be flushed at once.
    async fn audit(&self) -> Result<bool> {
        Ok(false)
    }

    /// Ends the series that are left with no record, now that no file has a `deleted` one. Returns whether
    /// it found any. It has then logged a record, so that there is a flush to store that.
    async fn end_emptied(&self, _deleted: &ErasedOf<'_>, _log: &dyn Log) -> Result<bool> {
        Ok(false)
    }

    /// Counts the table's series against their tenants' limits, without waiting for its first write.
    fn count_series(&self, _database: treering_core::DatabaseId) {}

    /// The memory that the table holds.
    fn memory_bytes(&self) -> usize;

    /// The part of that which knows its series, and which no flush frees.
    fn series_bytes(&self) -> usize {
        0
    }

    /// The active series that the table has gained since a point, which is at first 0, and the next such
    /// point. Their parts hold no record, and are written to the next epoch's tables before it begins.
    fn seeds(&self, since: u32) -> (Seeds, u32) {
        (Box::pin(futures::stream::empty()), since)
    }
}

/// See [`Table::unreadable`].
pub struct Unreadable {
    pub time: TimeRange,
    /// Says which they are, for an operator.
    pub description: String,
}

pub type Seeds = BoxStream<'static, Result<Box<dyn Batch>>>;

/// A table's unflushed records at one moment, in a type that only its own signal knows.
pub type View = Arc<dyn Any + Send + Sync>;

/// A list with what [`Table::flush`] returned. An entry for a file of another stem
/// gives that file a new time, if it is still listed.
pub fn with_flushed(list: &[FileMeta], flushed: Vec<FileMeta>, stem: &str) -> FileList {
    let (new, changed): (Vec<_>, Vec<_>) = flushed.into_iter().partition(|flushed_file| {
        flushed_file.name.strip_prefix(stem).is_some_and(|rest| rest.starts_with('-'))
    });
    let current = |file: &FileMeta| {
        let changed = changed.iter().find(|flushed_file| flushed_file.name == file.name);
        FileMeta {
            time: changed.map_or(file.time, |flushed_file| flushed_file.time),
            ..file.clone()
        }
    };
    list.iter().map(current).chain(new).collect()
}

/// What is left of applying a record after [`Table::prepare_replay`].
pub type Replay = Box<dyn FnOnce() -> Result<()> + Send>;

/// A database's log, as one of its tables sees it.
pub trait Log: Send + Sync {
    /// Gives the record its place in the log before returning. The future ends once the record
    /// and all before it are durable and applied. If it fails, the table is never written again.
    /// `time` covers every sample, line or span in the record, and is empty if it has none.
    fn append(&self, record: Bytes, time: TimeRange) -> BoxFuture<'static, Result<()>>;

    fn database(&self) -> treering_core::DatabaseId {
        treering_core::DatabaseId { epoch: 0, range: 0 }
    }

    /// The cluster's time, which may be some seconds behind.
    fn now(&self) -> Timestamp {
        Timestamp::MIN
    }

    /// The database may have deleted samples of these times, and of no others. They grow before the
    /// table learns of such a deletion.
    fn lost_samples(&self) -> TimeRange {
        TimeRange::EMPTY
    }

    /// See [`treering_core::Sink::version_5_from`].
    fn version_5_from(&self) -> Timestamp {
        Timestamp::MIN
    }
}

/// What [`Table::write_together`] did.
pub struct Together<'a> {
    /// From [`Log::append`], if there was a record.
    pub applied: Option<BoxFuture<'a, Result<()>>>,
    /// By part.
    pub fates: Vec<Fate<'a>>,
}

pub enum Fate<'a> {
    /// An error or an incomplete outcome holds at once, and any other once the record is applied.
    Decided(Result<Outcome>),
    /// The part is in the record. Once that is applied, this gives its outcome.
    Checked(BoxFuture<'a, Result<Outcome>>),
    /// The part would keep the others waiting. Nothing of it was taken, and it is for [`Table::write`].
    Alone,
}

impl Together<'_> {
    /// Makes a [`Table::write`] of one part, for a table that leaves none alone.
    pub async fn only_outcome(mut self) -> Result<Outcome> {
        OptionFuture::from(self.applied).await.transpose()?;
        match self.fates.pop() {
            Some(Fate::Decided(outcome)) => outcome,
            Some(Fate::Checked(check)) => check.await,
            Some(Fate::Alone) | None => unreachable!("the table decides every part"),
        }
    }
}

/// What became of a part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    pub refusals: Refusals,
    /// Positions, among the part's rows, of those to encode as complete. If any are named,
    /// nothing was stored or waited for, and the gateway sends the whole part again.
    pub incomplete: Vec<u32>,
    /// If an incomplete part was joined: the join of those in it that have no such row. The writer
    /// goes on with that, so only the others are sent again.
    #[serde(skip)]
    pub rest: Option<Bytes>,
}

impl Outcome {
    /// Whether every row was simply stored.
    pub fn is_usual(&self) -> bool {
        self.refusals.is_empty() && self.incomplete.is_empty()
    }

    /// The share of one of the parts that were joined.
    #[must_use]
    pub fn within(&self, rows: std::ops::Range<u32>) -> Self {
        if self.is_usual() {
            return Self::default();
        }
        let in_rows = self.incomplete.iter().filter(|row| rows.contains(row));
        let incomplete = in_rows.map(|row| row - rows.start).collect();
        Self { refusals: self.refusals.of_request(rows), incomplete, rest: None }
    }
}

/// What a part says of the other sources that may hold its series from before a cutover.
pub struct Rivalry {
    /// The rows are of a later epoch. The table stores none, and refuses those that would collide.
    pub is_question: bool,
    /// The rows that the epoch before the table's would refuse as collisions, rising.
    pub taken: Vec<u32>,
}
