//! Splits a search into units of one database, one slice of time and one interval of keys.
//!
//! Every copy of a span has the same key and start, so all its copies meet in one unit.

use std::{cmp::Reverse, sync::Arc};

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use treering_core::{
    Charge, Key, KeyRange, KeySet, Result, Snapshot, TimeRange, Timestamp, Weigh, wire,
};

use super::{
    Hits, Newest, Reader, Spans,
    hits::{Keys, keep_traces, require},
    projected::Projected,
    snapshots,
    spans::Order,
    stored::load_blocks,
};
use crate::{
    Field, Filter,
    segment::directory::BlockEntry,
    source::Source,
    summary::{SEGMENT, Summary, key_hull},
    wanted::{HeadMatches, Wanted},
};

/// A unit reads about this many spans of each file, so that few of its blocks are shared.
const UNIT_SPANS_PER_FILE: u64 = 128 << 10;
const MAX_UNIT_SPANS: u64 = 512 << 10;
/// A larger span counts as several.
const USUAL_SPAN_BYTES: u64 = 64;
/// Files that a cut between slices passes through are read twice. A slice is this many times
/// larger than they are, unless it has reached `MAX_SLICE_FILES`.
const SLICE_TO_OVERLAP: u64 = 8;
const MAX_SLICE_FILES: usize = 32;
/// A shard of at most this many keys is searched through the trace index.
const FEW_KEYS: u64 = 256;
const CLAIM_BYTES: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    /// Bounds the start of the spans that match.
    pub time: TimeRange,
    pub filter: Filter,
    /// What to return besides ids and times.
    pub fields: Vec<Field>,
    /// Return every span, whatever its time, of each trace in which a span matches. Such a trace
    /// comes in exactly one unit. Otherwise each matching span does, and a trace may be in several.
    pub whole_traces: bool,
    /// With `whole_traces`, leaves out a trace unless some span of it, at any time, passes each.
    pub required: Vec<Filter>,
}

impl Default for Search {
    /// Every span's ids and times.
    fn default() -> Self {
        let (filter, fields, required) = Default::default();
        Self { time: TimeRange::ALL, filter, fields, whole_traces: false, required }
    }
}

/// What the units of a search share.
struct Plan {
    reader: Reader,
    search: Search,
    /// The whole traces that a unit has taken, where several units could find them.
    claimed: Option<Mutex<(Keys, Charge)>>,
}

struct Database {
    snapshot: Snapshot,
    /// The matching unflushed spans.
    head: Arc<Projected>,
    _charge: Charge,
}

/// A share of a search, which can be read in a task of its own.
#[derive(Clone)]
pub struct Unit {
    plan: Arc<Plan>,
    time: TimeRange,
    share: Share,
}

#[derive(Clone)]
enum Share {
    Keys(Vec<Key>),
    /// `files` are positions in the snapshot's list.
    Interval {
        database: Arc<Database>,
        files: Arc<[usize]>,
        keys: KeySet,
    },
}

/// A file, or the head, as the planner sees it.
struct Input {
    file: Option<usize>,
    time: TimeRange,
    /// Leaves out late sections, which are small.
    main_start: Timestamp,
    records: u64,
}

impl Reader {
    /// Splits a search into units, in falling order of `Unit::time().end`.
    pub async fn search(&self, search: Search) -> Result<Vec<Unit>> {
        Ok(self.plan(search, false).await?.1)
    }

    /// Like [`Self::search`], but covers only the times from the one that it returns, so that a
    /// search for the newest spans need not fetch every unflushed one.
    pub async fn search_newest(&self, search: Search) -> Result<(Timestamp, Vec<Unit>)> {
        self.plan(search, true).await
    }

    async fn plan(&self, mut search: Search, newest_only: bool) -> Result<(Timestamp, Vec<Unit>)> {
        if let Some(keys) = few_keys(&self.shard.keys) {
            let (time, plan) = (search.time, Plan { reader: self.clone(), search, claimed: None });
            let unit = Unit { plan: Arc::new(plan), time, share: Share::Keys(keys) };
            return Ok((time.start, vec![unit]));
        }
        // Whole traces are gathered afterwards, for which their keys are enough.
        let fields = if search.whole_traces { Vec::new() } else { search.fields.clone() };
        let wanted = Wanted::Matches { filter: search.filter.clone(), fields, newest_only };
        let mut databases = Vec::new();
        for mut snapshot in snapshots(&self.shard, search.time, &wanted).await? {
            let (reply, mut head) = (std::mem::take(&mut snapshot.unflushed), Spans::default());
            if !reply.is_empty() {
                let HeadMatches { complete_from, spans } = wire::decode(&reply)?;
                (search.time.start, head) = (search.time.start.max(complete_from), spans);
            }
            databases.push((snapshot, head));
        }
        Ok((search.time.start, self.units(databases, search)?))
    }

    /// Each snapshot comes with its matching unflushed spans.
    pub(super) fn units(
        &self,
        databases: Vec<(Snapshot, Spans)>,
        search: Search,
    ) -> Result<Vec<Unit>> {
        let mut shares = Vec::new();
        for (snapshot, head) in databases {
            let mut charge = Charge::new(self.query());
            charge.add(head.columns.iter().map(Weigh::weight_bytes).sum())?;
            let head = Arc::new(Projected::new(head, &search.fields, self.query().tenant().seed()));
            charge.add(head.frame().memory_bytes())?;
            self.split(
                Arc::new(Database { snapshot, head, _charge: charge }),
                search.time,
                &mut shares,
            )?;
        }
        shares.sort_by_key(|(time, _)| Reverse(time.end));
        let is_sliced =
            shares.iter().fold(TimeRange::ALL, |all, (time, _)| all.intersect(*time)).is_empty();
        let claimed =
            is_sliced.then(|| Mutex::new((Default::default(), Charge::new(self.query()))));
        let plan = Arc::new(Plan { reader: self.clone(), search, claimed });
        Ok(shares
            .into_iter()
            .map(|(time, share)| Unit { plan: plan.clone(), time, share })
            .collect())
    }

    fn split(
        &self,
        database: Arc<Database>,
        time: TimeRange,
        out: &mut Vec<(TimeRange, Share)>,
    ) -> Result<()> {
        let (snapshot, head) = (&database.snapshot, database.head.frame());
        let (time, keys) =
            (time.intersect(snapshot.bounds.time), self.shard.keys.clip(snapshot.bounds.keys));
        let Some(hull) = keys.ranges().iter().copied().reduce(key_hull) else { return Ok(()) };
        let (head_time, records) = (head.time, head.len() as u64);
        let mut inputs =
            vec![Input { file: None, time: head_time, main_start: head_time.start, records }];
        let mut pruned = 0;
        for (position, file) in snapshot.list.iter().enumerate() {
            let main_start = Summary::of(&snapshot.files, file)?.main_start;
            match (file.kind, file.keys.intersect(hull)) {
                (SEGMENT, Some(shared)) if file.time.overlaps(time) => {
                    let records = file.records.max(file.size / USUAL_SPAN_BYTES);
                    let records = (records as f64 * width(shared) / width(file.keys)) as u64;
                    inputs.push(Input {
                        file: Some(position),
                        time: file.time,
                        main_start,
                        records,
                    });
                }
                (kind, _) => pruned += u64::from(kind == SEGMENT),
            }
        }
        self.query().record(|stats| {
            stats.files_pruned += pruned;
            stats.files_read += inputs.len() as u64 - 1;
        });
        inputs.retain(|input| input.time.overlaps(time));

        for slice in slices(&mut inputs, time) {
            let within = || inputs.iter().filter(|input| input.time.overlaps(slice));
            let sizes = || within().filter(|i| i.main_start < slice.end).map(|input| input.records);
            let by_largest = sizes().max().unwrap_or(0) / UNIT_SPANS_PER_FILE;
            let count = by_largest.max(sizes().sum::<u64>().div_ceil(MAX_UNIT_SPANS)).max(1);
            let files: Arc<[_]> = within().filter_map(|input| input.file).collect();
            for interval in intervals(hull, count) {
                let (database, files, keys) =
                    (database.clone(), files.clone(), keys.clip(interval));
                out.push((slice, Share::Interval { database, files, keys }));
            }
        }
        Ok(())
    }
}

fn few_keys(keys: &KeySet) -> Option<Vec<Key>> {
    let all = keys.ranges().iter().flat_map(|range| range.first.0..=range.last.0).map(Key);
    Some(all.take(FEW_KEYS as usize + 1).collect::<Vec<_>>())
        .filter(|few| few.len() as u64 <= FEW_KEYS)
}

fn width(keys: KeyRange) -> f64 {
    keys.last.0.saturating_sub(keys.first.0) as f64 + 1.0
}

fn intervals(keys: KeyRange, count: u64) -> impl Iterator<Item = KeyRange> {
    let (first, width) = (u128::from(keys.first.0), u128::from(keys.last.0 - keys.first.0) + 1);
    let count = width.min(count.into());
    let edge = move |n: u128| first + width * n / count;
    (0..count).map(move |n| KeyRange::new(Key(edge(n) as u64), Key((edge(n + 1) - 1) as u64)))
}

/// Cuts the part of `time` that has any input into slices, newest first.
fn slices(inputs: &mut [Input], time: TimeRange) -> Vec<TimeRange> {
    inputs.sort_by_key(|input| Reverse(input.time.end));
    let time =
        time.intersect(inputs.iter().fold(TimeRange::EMPTY, |all, input| all.hull(input.time)));
    let (mut slices, mut end, mut first) = (Vec::new(), time.end, 0);
    for next in 1..inputs.len() {
        let (taken, cut) = (&inputs[first..next], inputs[next].time.end);
        let crossing = taken.iter().filter(|input| input.main_start < cut);
        let overlap: u64 = crossing.map(|input| input.records).sum();
        let size: u64 = taken.iter().map(|input| input.records).sum();
        let is_cheap = overlap.saturating_mul(SLICE_TO_OVERLAP) <= size;
        if cut < end && (is_cheap || taken.len() >= MAX_SLICE_FILES) {
            slices.push(TimeRange::new(cut, end));
            (end, first) = (cut, next);
        }
    }
    slices.push(TimeRange::new(time.start, end));
    slices.retain(|slice| !slice.is_empty());
    slices
}

impl Unit {
    /// Covers the start of each matching span, or of at least one in each whole trace.
    pub fn time(&self) -> TimeRange {
        self.time
    }

    /// The part of the unit that lies in `time`, if there is any.
    pub fn within(self, time: TimeRange) -> Option<Self> {
        Some(Self { time: self.time.intersect(time), ..self }).filter(|unit| !unit.time.is_empty())
    }

    pub async fn read(self) -> Result<Spans> {
        self.collect(self.matches().await?).await
    }

    /// Reads about the newest `count` matching spans, and returns the rest of the unit.
    pub async fn read_newest(mut self, count: usize) -> Result<(Spans, Option<Self>)> {
        let (mut matches, mut newest) =
            (self.matches().await?, Newest::new(count, self.time.start));
        matches.iter().for_each(|hits| newest.see(hits));
        newest.keep(&mut matches);
        let rest = self.clone().within(TimeRange::new(Timestamp::MIN, newest.cut));
        self.time.start = newest.cut;
        Ok((self.collect(matches).await?, rest))
    }

    /// The rows that pass the filter, with repeats.
    pub(super) async fn matches(&self) -> Result<Vec<Hits>> {
        self.narrow(self.candidates().await?).await
    }

    async fn narrow(&self, candidates: Vec<Hits>) -> Result<Vec<Hits>> {
        let (Plan { reader, search, .. }, mut matches) = (&*self.plan, Vec::new());
        for mut hits in candidates {
            reader.query().record(|stats| stats.records_scanned += hits.rows.len() as u64);
            // A head has applied the filter already.
            if hits.source.is_whole() {
                hits.narrow(&search.filter)?;
            }
            hits.source.frame().narrow_to(self.time, &mut hits.rows);
            matches.extend(Some(hits).filter(|hits| !hits.rows.is_empty()));
            tokio::task::yield_now().await;
        }
        Ok(matches)
    }

    async fn collect(&self, mut matches: Vec<Hits>) -> Result<Spans> {
        let Plan { reader, search, claimed } = &*self.plan;
        if search.whole_traces {
            let mut keys: Vec<_> = matches.iter().flat_map(Hits::keys).collect();
            if let Some(claimed) = claimed {
                let (claimed, charge) = &mut *claimed.lock();
                keys.retain(|&key| claimed.insert(key));
                charge.add(CLAIM_BYTES * keys.len())?;
            }
            matches.clear();
            matches = reader.gather(keys, TimeRange::ALL, &|_| true).await?;
            for filter in &search.required {
                require(&mut matches, filter)?;
                tokio::task::yield_now().await;
            }
        }
        let mut order = Order::of(reader.query(), &matches)?;
        if !order.unsettled.is_empty() {
            // An unflushed span may be a repeat. Its trace is read again, with all content.
            let keys = std::mem::take(&mut order.unsettled);
            drop(order);
            keep_traces(&mut matches, |key| !keys.contains(&key));
            let again = reader.gather(keys.into_iter().collect(), self.time, &|_| true).await?;
            matches.extend(self.narrow(again).await?);
            order = Order::of(reader.query(), &matches)?;
        }
        Spans::arrange(reader.query(), &matches, order, &search.fields)
    }

    /// The rows within the unit's keys, of the blocks that may match.
    async fn candidates(&self) -> Result<Vec<Hits>> {
        let (Plan { reader, search, .. }, time) = (&*self.plan, self.time);
        let (Database { snapshot, head, .. }, files, keys) = match &self.share {
            Share::Keys(keys) => return reader.gather(keys.clone(), time, &|_| true).await,
            Share::Interval { database, files, keys } => (&**database, files, keys),
        };
        let wants = |entry: &BlockEntry| entry.time.overlaps(time) && keys.overlaps(entry.keys);
        let files = files.iter().map(|&file| &snapshot.list[file]);
        let each =
            files.map(|file| load_blocks(reader.query(), snapshot, file, &search.filter, &wants));
        let mut all: Vec<_> = try_join_all(each).await?.into_iter().flatten().collect();

        all.push(Hits { source: head.clone(), rows: Vec::new() });
        for hits in &mut all {
            let frame = hits.source.frame();
            for range in keys.ranges() {
                let first = frame.traces.partition_point(|trace| trace.key < range.first);
                let end = frame.traces.partition_point(|trace| trace.key <= range.last);
                let row = |trace: usize| {
                    frame.traces.get(trace).map_or(frame.len() as u32, |t| t.rows.start)
                };
                hits.rows.extend(row(first)..row(end));
            }
        }
        Ok(all)
    }
}
