//! Splits a search into units of one database, one slice of time and one interval of keys.
//!
//! Every copy of a span has the same key and start, so all its copies meet in one unit.

use std::{cmp::Reverse, sync::Arc};

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use treering_core::{Charge, Key, KeyRange, KeySet, Result, Snapshot, TimeRange, Timestamp};

use super::{
    Reader, Spans, snapshots,
    stored::{Hits, load_blocks},
};
use crate::{
    Field, Filter,
    column::keep,
    rows::Rows,
    segment::directory::BlockEntry,
    source::{RowSource, narrow},
    summary::{SEGMENT, Summary, key_hull},
    wanted::{HeadSpans, Wanted},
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
    claimed: Option<Mutex<(foldhash::HashSet<Key>, Charge)>>,
}

struct Database {
    snapshot: Snapshot,
    /// The matching unflushed spans, in key order.
    head: Arc<Rows>,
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
        let wanted = Wanted::Spans { filter: search.filter.clone(), newest_only };
        let snapshots = snapshots(&self.shard, search.time, &wanted).await?;
        for snapshot in &snapshots {
            search.time.start = search.time.start.max(HeadSpans::of(snapshot)?.complete_from);
        }
        Ok((search.time.start, self.units(snapshots, search)?))
    }

    pub(super) fn units(&self, snapshots: Vec<Snapshot>, search: Search) -> Result<Vec<Unit>> {
        let mut shares = Vec::new();
        for snapshot in snapshots {
            self.split(snapshot, search.time, &mut shares)?;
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
        snapshot: Snapshot,
        time: TimeRange,
        out: &mut Vec<(TimeRange, Share)>,
    ) -> Result<()> {
        let (time, keys) =
            (time.intersect(snapshot.bounds.time), self.shard.keys.clip(snapshot.bounds.keys));
        let Some(hull) = keys.ranges().iter().copied().reduce(key_hull) else { return Ok(()) };
        let (mut charge, head) = (Charge::new(self.query()), HeadSpans::rows(&snapshot)?);
        charge.add(
            snapshot.unflushed.len() + size_of_val(&head.rows[..]) + head.catalog.memory_bytes(),
        )?;
        let head_time = HeadSpans::of(&snapshot)?.time()?;

        let records = head.rows.len() as u64;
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

        let database = Arc::new(Database { snapshot, head: Arc::new(head), _charge: charge });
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
    pub async fn read_newest(self, count: usize) -> Result<(Spans, Option<Self>)> {
        let (mut matches, mut newest, mut cut) =
            (self.matches().await?, Vec::new(), self.time.start);
        for hits in &matches {
            let starts = &hits.source.frame().starts;
            for start in hits.rows.iter().map(|&row| starts[row as usize]) {
                newest.extend((start > cut.0).then_some(start));
                if newest.len() > 2 * count {
                    cut.0 = *newest.select_nth_unstable_by_key(count, |&start| Reverse(start)).1;
                    newest.truncate(count);
                }
            }
        }
        for Hits { source, rows } in &mut matches {
            source.frame().narrow_to(TimeRange::new(cut, Timestamp::MAX), rows);
        }
        Ok((self.collect(matches).await?, self.within(TimeRange::new(Timestamp::MIN, cut))))
    }

    /// The rows that pass the filter, with repeats.
    pub(super) async fn matches(&self) -> Result<Vec<Hits>> {
        let (Plan { reader, search, .. }, mut matches) = (&*self.plan, Vec::new());
        for mut hits in self.candidates().await? {
            reader.query().record(|stats| stats.records_scanned += hits.rows.len() as u64);
            narrow(&*hits.source, &search.filter, &mut hits.rows)?;
            hits.source.frame().narrow_to(self.time, &mut hits.rows);
            matches.extend(Some(hits).filter(|hits| !hits.rows.is_empty()));
            tokio::task::yield_now().await;
        }
        Ok(matches)
    }

    async fn collect(&self, mut matches: Vec<Hits>) -> Result<Spans> {
        let Plan { reader, search, claimed } = &*self.plan;
        if search.whole_traces {
            let traces =
                matches.iter().flat_map(|hits| hits.source.frame().with_traces(&hits.rows));
            let mut keys: Vec<_> =
                itertools::Itertools::dedup(traces.map(|(trace, _)| trace.key)).collect();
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
        Spans::collect(reader.query(), &matches, &search.fields)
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

        for range in keys.ranges() {
            let first = head.rows.partition_point(|row| row.key < range.first);
            let end = head.rows.partition_point(|row| row.key <= range.last);
            all.extend((first < end).then(|| Hits::new(RowSource::new(head.clone(), first..end))));
        }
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

/// Keeps the traces in which some span passes.
fn require(all: &mut Vec<Hits>, filter: &Filter) -> Result<()> {
    let mut keys = foldhash::HashSet::default();
    for Hits { source, rows } in &*all {
        let mut rows = rows.clone();
        narrow(&**source, filter, &mut rows)?;
        let passed = source.frame().with_traces(&rows).map(|(trace, _)| trace.key);
        keys.extend(itertools::Itertools::dedup(passed));
    }
    all.retain_mut(|Hits { source, rows }| {
        let (frame, mut is_kept) = (source.frame(), vec![false; source.frame().len()]);
        for trace in frame.traces.iter().filter(|trace| keys.contains(&trace.key)) {
            is_kept[trace.rows.start as usize..trace.rows.end as usize].fill(true);
        }
        keep(rows, |row| is_kept[row]);
        !rows.is_empty()
    });
    Ok(())
}
