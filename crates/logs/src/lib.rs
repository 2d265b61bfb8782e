//! Storage for log lines.
#![allow(unused)]
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};
use treering_core::*;

fn pending<T>() -> Result<T> {
    Err(Error::Unavailable("log storage is not built yet".into()))
}

/// The engine to register for [`Signal::Logs`].
#[derive(Clone, Copy, Debug, Default)]
pub struct LogEngine;
#[async_trait::async_trait]
impl Engine for LogEngine {
    fn signal(&self) -> Signal {
        Signal::Logs
    }
    async fn open(&self, files: Files, list: FileList) -> Result<Arc<dyn Table>> {
        pending()
    }
    fn plan(&self, list: &[FileMeta], phase: Phase) -> Vec<Job> {
        Vec::new()
    }
    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>> {
        pending()
    }
    async fn verify(&self, files: &Files, list: &[FileMeta], bounds: Bounds) -> Result<u64> {
        pending()
    }
}

/// Collects one request's lines.
pub struct LogBatchBuilder;
impl LogBatchBuilder {
    pub fn new(tenant: &Tenant) -> Self {
        Self
    }
    /// Makes room for this many bytes of lines and metadata.
    pub fn reserve(&mut self, bytes: usize) {}
    /// Names the stream of the entries that follow. A stream may be named again later.
    pub fn stream(&mut self, labels: LabelsRef<'_>) {}
    /// Adds an entry to the stream named last. `metadata` is in name order.
    pub fn push(&mut self, time: Timestamp, line: &str, metadata: LabelsRef<'_>) {}
    pub fn finish(self) -> LogBatch {
        LogBatch
    }
}
pub struct LogBatch;
impl Batch for LogBatch {
    fn signal(&self) -> Signal {
        Signal::Logs
    }
    fn places(&self) -> &[(Key, Timestamp)] {
        &[]
    }
    fn encode(&self, rows: &[u32], complete: &[u32]) -> Bytes {
        Bytes::new()
    }
}

/// The keys that a stream selector can match.
pub fn selector_keys(tenant: &Tenant, matchers: &[Matcher]) -> KeySet {
    KeySet::matching(tenant, SERVICE_NAME, matchers)
}

/// A test on entries. It is applied exactly: a scan returns the entries that pass, and no others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Prefilter {
    #[default]
    All,
    /// The line contains this text.
    Contains(String),
    /// The entry's metadata or its stream has this label, with this value.
    Label {
        name: String,
        value: String,
    },
    Not(Box<Prefilter>),
    And(Vec<Prefilter>),
    Or(Vec<Prefilter>),
}

/// The entries that a reader wants, and which of their columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Select {
    pub matchers: Vec<Matcher>,
    pub time: TimeRange,
    pub prefilter: Prefilter,
    pub lines: bool,
    pub metadata: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    OldestFirst,
    NewestFirst,
}

/// A planned read. Every entry is in exactly one unit.
pub struct Scan {
    /// What [`Run::stream`] and [`Tally::stream`] count in.
    pub streams: Arc<[Labels]>,
    /// By falling `time().end` for newest first, and by rising `time().start` for oldest first.
    pub units: Vec<Unit>,
}
pub async fn scan(shard: &Shard, select: Select, order: Order) -> Result<Scan> {
    pending()
}

/// Some blocks that are fetched together. It can move to a task of its own.
pub struct Unit;
impl Unit {
    /// Covers every entry of the unit.
    pub fn time(&self) -> TimeRange {
        TimeRange::EMPTY
    }
    /// Offers each group of entries whose totals the index knows exactly. Those that `take`
    /// accepts are left out of [`Self::read`], and a block with nothing left is never fetched.
    pub fn take_tallies(&mut self, take: impl FnMut(&Tally) -> bool) {}
    pub async fn read(self) -> Result<Blocks> {
        pending()
    }
}

/// Some entries of one stream, summed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tally {
    pub stream: usize,
    pub first: Timestamp,
    pub last: Timestamp,
    pub entries: u64,
    pub line_bytes: u64,
}

/// A unit's fetched blocks, in the scan's order. Each is decoded when it is asked for.
pub struct Blocks;
impl Blocks {
    /// From now on, leaves out the entries outside `time`. For a query that has its limit.
    pub fn narrow(&mut self, time: TimeRange) {}
}
impl Iterator for Blocks {
    type Item = Result<Block>;
    fn next(&mut self) -> Option<Self::Item> {
        None
    }
}

/// Entries in columns. A stream's entries may be spread over blocks that overlap in time.
pub struct Block;
/// The rows of one stream in a block, oldest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub stream: usize,
    pub rows: Range<usize>,
}
impl Block {
    pub fn runs(&self) -> &[Run] {
        &[]
    }
    pub fn times(&self) -> &[Timestamp] {
        &[]
    }
    /// Empty unless lines were selected.
    pub fn line(&self, row: usize) -> &str {
        ""
    }
    /// Empty unless metadata was selected.
    pub fn metadata(&self, row: usize) -> LabelsRef<'_> {
        LabelsRef::default()
    }
}

/// One stream's share of a time range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamVolume {
    pub labels: Labels,
    pub blocks: u64,
    pub entries: u64,
    pub line_bytes: u64,
}

/// The matching streams that have an entry in `time`, in label order. Label names and values
/// follow from them.
pub async fn streams(shard: &Shard, matchers: &[Matcher], time: TimeRange) -> Result<Vec<Labels>> {
    pending()
}
/// The same streams with their exact sizes, from the indexes wherever those suffice.
pub async fn volumes(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<StreamVolume>> {
    pending()
}
