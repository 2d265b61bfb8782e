//! Log queries: the first lines in a direction that pass a pipeline.
//!
//! The tasks of a shard share the best lines so far. Once there are enough, the time of the
//! worst becomes a bound that ends runs, skips blocks and leaves later units unread.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
};

use bumpalo::Bump;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use treering_core::{Labels, Query, Result, TimeRange, Timestamp, budget::give_way};
use treering_engine::Shard;
use treering_logs::{Block, Order, Run, Scan, Select, Unit, selector_keys};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{MAX_PARALLEL_UNITS, Source, Task, each_unit, member::Scans};
use crate::{
    convert::SECOND,
    pipeline::{Origin, Pipeline, Record, Wanted},
    syntax::LogQuery,
};

const FIRST_UNITS: usize = 4;
const FIRST_WINDOW_NANOS: i64 = 3600 * SECOND;
const MIN_GROWTH: usize = 4;
const MAX_GROWTH: usize = 24;
const ENTRY_OVERHEAD_BYTES: usize = 200;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entries {
    pub logs: LogQuery,
    pub time: TimeRange,
    pub order: Order,
    pub limit: usize,
}

/// A line as the pipeline left it. The order of the fields breaks ties in time, so that a limit
/// cuts at the same line wherever the data lies.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub time: Timestamp,
    pub stream: Labels,
    pub line: String,
    pub metadata: Labels,
    pub parsed: Labels,
    /// A hash of the line as it is stored, which a template that reads the clock cannot change.
    pub origin: u64,
}

impl Entry {
    fn new(record: &Record<'_>, stored: &Labels, origin: u64) -> Self {
        let labels = record.labels();
        let mut packed = String::new();
        let [stream, metadata, parsed] =
            [Origin::Stream, Origin::Metadata, Origin::Parsed].map(|origin| {
                packed.clear();
                for label in labels.iter().filter(|label| label.origin == origin) {
                    Labels::pack(&mut packed, label.name, label.value);
                }
                if packed == stored.packed() {
                    stored.clone()
                } else {
                    Labels::from_packed(&packed)
                }
            });
        Self { time: record.time, stream, line: record.line.into(), metadata, parsed, origin }
    }

    pub fn bytes(&self) -> usize {
        // Entries share their stream's labels, but a reply spells them out for each.
        let labels =
            [&self.stream, &self.metadata, &self.parsed].map(|labels| labels.packed().len());
        ENTRY_OVERHEAD_BYTES + self.line.len() + labels.iter().sum::<usize>()
    }
}

impl Entries {
    /// The entries, in the task's order. A long range is read in widening windows from its near
    /// end, which often has enough, and then the indexes of the other days are never read.
    pub async fn fetch(self, source: Source<'_>) -> Result<Vec<Entry>> {
        let mut rest = self.time;
        let mut window_nanos = FIRST_WINDOW_NANOS;
        let mut entries = Vec::new();
        while entries.len() < self.limit && !rest.is_empty() {
            let mut time = rest;
            match self.order {
                _ if rest.end.0.saturating_sub(rest.start.0) / 4 < window_nanos => {
                    rest = TimeRange::EMPTY
                }
                Order::OldestFirst => {
                    time.end = rest.start.plus_nanos(window_nanos);
                    rest.start = time.end;
                }
                Order::NewestFirst => {
                    time.start = rest.end.plus_nanos(-window_nanos);
                    rest.end = time.start;
                }
            }
            let limit = self.limit - entries.len();
            entries.extend(Self { time, limit, ..self.clone() }.fetch_at_once(source).await?);
            // Twice what the lines so far suggest, since each window costs round trips.
            let growth = (2 * self.limit / entries.len().max(1)).clamp(MIN_GROWTH, MAX_GROWTH);
            let growth = if entries.is_empty() { MAX_GROWTH } else { growth };
            window_nanos = window_nanos.saturating_mul(growth as i64);
        }
        Ok(entries)
    }

    async fn fetch_at_once(self, source: Source<'_>) -> Result<Vec<Entry>> {
        let time = self.time;
        let order = self.order;
        let limit = self.limit;
        let keys = selector_keys(source.query.tenant(), &self.logs.matchers);
        let replies: Vec<Vec<Entry>> = source.scatter(keys, time, Task::Entries(self)).await?;
        let mut entries: Vec<_> = replies.into_iter().flatten().collect();
        entries.sort();
        if order == Order::NewestFirst {
            entries.reverse();
        }
        entries.truncate(limit);
        Ok(entries)
    }

    /// Like [`Self::fetch`], but each entry is at least `interval` nanoseconds from the last.
    pub async fn fetch_spaced(mut self, source: Source<'_>, interval: i64) -> Result<Vec<Entry>> {
        let mut kept = Vec::new();
        loop {
            let page = self.clone().fetch(source).await?;
            let is_last = page.len() < self.limit;
            for entry in page {
                if kept.len() < self.limit && self.time.contains(entry.time) {
                    match self.order {
                        Order::OldestFirst => self.time.start = entry.time.plus_nanos(interval),
                        Order::NewestFirst => self.time.end = entry.time.plus_nanos(1 - interval),
                    }
                    kept.push(entry);
                }
            }
            if is_last || kept.len() == self.limit {
                return Ok(kept);
            }
        }
    }

    /// This shard's entries, oldest first.
    pub(super) async fn run(self, shard: &Shard) -> Result<Vec<Entry>> {
        let pipeline = Pipeline::new(&self.logs.stages, Wanted::All)?;
        let Self { logs: LogQuery { matchers, .. }, time, order, limit } = self;
        let prefilter = pipeline.prefilter();
        let kept = pipeline.keeps_every_line().then_some(limit);
        let select = Select { prefilter, limit: kept, ..Select::all(matchers, time) };
        let mut scans = Scans::new(shard, select, order).await?;
        let bound = if order == Order::NewestFirst { i64::MIN } else { i64::MAX };
        let search = Arc::new(Search {
            query: shard.query.clone(),
            pipeline,
            order,
            limit,
            best: Mutex::default(),
            bound: AtomicI64::new(bound),
        });
        while let Some(Scan { streams, units }) = scans.next(search.open_time()).await? {
            let start = |mut unit: Unit| {
                unit.narrow(search.open_time());
                (!unit.time().is_empty()).then(|| search.clone().read(unit, streams.clone()))
            };
            each_unit(units, FIRST_UNITS..=MAX_PARALLEL_UNITS, start, Ok).await?;
        }
        let best = std::mem::take(&mut search.best.lock().entries);
        shard.query.release(best.iter().map(|(entry, _)| entry.bytes()).sum());
        Ok(best.into_iter().map(|(entry, _)| entry).collect())
    }
}

struct Search {
    query: Query,
    pipeline: Pipeline,
    order: Order,
    limit: usize,
    best: Mutex<Best>,
    /// The time of the worst of `limit` entries.
    bound: AtomicI64,
}

#[derive(Default)]
struct Best {
    /// The number keeps equal entries apart.
    entries: BTreeSet<(Entry, u64)>,
    offered: u64,
}

impl Search {
    /// The times at which a line can still be among the best.
    fn open_time(&self) -> TimeRange {
        let bound = Timestamp(self.bound.load(Ordering::Relaxed));
        match self.order {
            Order::NewestFirst => TimeRange::new(bound, Timestamp::MAX),
            Order::OldestFirst => TimeRange::inclusive(Timestamp::MIN, bound),
        }
    }

    async fn read(self: Arc<Self>, unit: Unit, streams: Arc<[Labels]>) -> Result<()> {
        let mut blocks = unit.read().await?;
        let mut arena = Bump::new();
        loop {
            blocks.narrow(self.open_time());
            let Some(block) = blocks.next().transpose()? else { return Ok(()) };
            for run in block.runs() {
                self.read_run(&block, run, &streams[run.stream], &mut arena).await?;
            }
            give_way().await;
        }
    }

    async fn read_run(
        &self,
        block: &Block,
        run: &Run,
        stored: &Labels,
        arena: &mut Bump,
    ) -> Result<()> {
        let mut stream = Vec::new();
        for count in 1..=run.rows.len() {
            let row = match self.order {
                Order::NewestFirst => run.rows.end - count,
                Order::OldestFirst => run.rows.start + count - 1,
            };
            let time = block.times()[row];
            let line = block.line(row);
            if !self.open_time().contains(time) {
                break;
            }
            if self.pipeline.admits(line) {
                if stream.is_empty() {
                    stream.extend(stored.iter());
                }
                arena.reset();
                let mut record = Record::new(arena, &stream, time, line);
                record.add_metadata(block.metadata(row));
                if self.pipeline.run(&mut record)? {
                    let parts = [stored.packed(), line, block.metadata(row).packed()];
                    let hash = |seed, part: &&str| xxh3_64_with_seed(part.as_bytes(), seed);
                    self.offer(Entry::new(&record, stored, parts.iter().fold(0, hash)))?;
                }
            }
            if self.pipeline.ends_turn(count) {
                give_way().await;
            }
        }
        Ok(())
    }

    fn offer(&self, entry: Entry) -> Result<()> {
        self.query.charge(entry.bytes())?;
        let newest_first = self.order == Order::NewestFirst;
        let Best { entries, offered } = &mut *self.best.lock();
        *offered += 1;
        entries.insert((entry, *offered));
        if entries.len() > self.limit {
            let worst = if newest_first { entries.pop_first() } else { entries.pop_last() };
            self.query.release(worst.map_or(0, |(entry, _)| entry.bytes()));
        }
        let worst = if newest_first { entries.first() } else { entries.last() };
        if let Some((entry, _)) = worst.filter(|_| entries.len() == self.limit) {
            self.bound.store(entry.time.0, Ordering::Relaxed);
        }
        Ok(())
    }
}
