//! Range aggregations: lines become samples, and samples become each group's panes.
//!
//! The work depends on what the query reads. If a stream's labels settle the outcome, its lines
//! are counted from the index, or else from their times. If its metadata is needed too, the
//! pipeline runs once for each kind of it. A count by parsed fields runs it once for the lines that
//! storage knows to be alike in those fields. Only otherwise does it run for each line.

mod measured;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bumpalo::Bump;
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};
use treering_core::{
    Error, Labels, LabelsRef, Progress, Query, Result, TimeRange, TimeSet, Timestamp,
    budget::give_way,
};
use treering_engine::Shard;
use treering_eval::{Grid, Grouping, OverTime, distribution::Bracket};
use treering_logs::{
    Block, Order, Run, Scan, Select, Tally, Totals, Unit, is_level, selector_keys,
};

use self::measured::Outcomes;
use super::{
    MAX_PARALLEL_UNITS, Source, Task, counter::Counter, each_unit, member::Scans,
    partials::Partials,
};
use crate::{
    convert::SECOND,
    panes::{Pane, Windows},
    pipeline::{ERROR, FieldsRead, Pipeline, Record, StreamLabels, Wanted},
    syntax::{RangeOp, RangeQuery},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Samples {
    pub range: RangeQuery,
    /// Which labels tell series apart. It replaces the range's own.
    pub grouping: Grouping,
    pub grid: Grid,
    /// For a quantile that is read again: by packed labels, the values that matter at each step.
    pub focus: Option<BTreeMap<String, Vec<Bracket>>>,
    /// Whether it reads only some epochs, which sets its kept steps apart from those of a whole shard.
    pub is_of_lineage: bool,
}

/// The lines that one scan reads, among those of the windows.
pub(super) struct Part {
    pub time: TimeRange,
    pub skipped: Option<Arc<TimeSet>>,
}

impl Samples {
    pub async fn fetch(self, source: Source<'_>) -> Result<Partials> {
        let keys = selector_keys(source.query.tenant(), &self.range.logs.matchers);
        let time = Windows::check(&self.range, self.grid)?.time();
        let mut total = Partials::default();
        for reply in source.scatter(keys, time, Task::Samples(self)).await? {
            total.merge(reply, source.query)?;
            give_way().await;
        }
        Ok(total)
    }

    pub(super) async fn run(self, shard: &Shard) -> Result<Partials> {
        self.run_part(shard, Part { time: TimeRange::ALL, skipped: None }, |_, _| Ok(())).await
    }

    /// After each unit, `show` sees the results so far, and the time from which they have every line.
    pub(super) async fn run_part(
        self,
        shard: &Shard,
        Part { time, skipped }: Part,
        mut show: impl FnMut(&Partials, Timestamp) -> Result<()>,
    ) -> Result<Partials> {
        let Self { range, mut grouping, grid, focus, .. } = self;
        let output = match &mut grouping {
            Grouping::By(names) => {
                names.sort();
                names.dedup();
                Wanted::Only(names.clone())
            }
            Grouping::Without(_) | Grouping::Except(_) => Wanted::All,
        };
        let pipeline = Pipeline::new(&range.logs.stages, output)?;
        let measure = match range.op {
            _ if range.unwrapped().is_some() => Measure::Value,
            RangeOp::Bytes | RangeOp::BytesRate => Measure::Bytes,
            _ => Measure::One,
        };
        let windows = Windows::new(&range, grid);
        let uses_line = pipeline.steps_use_line();
        let lines = uses_line || pipeline.tests_line() || measure == Measure::Bytes;
        let matchers = range.logs.matchers;
        let prefilter = pipeline.prefilter();
        let is_required = |name: &str| matchers.iter().any(|m| m.name() == name && !m.matches(""));
        let metadata = pipeline.wanted().metadata(is_required);
        let time = time.intersect(windows.time());
        let select = Select { prefilter, lines, metadata, ..Select::all(matchers, time) };
        let by_labels = !uses_line && measure != Measure::Value;
        let is_quantile = matches!(range.op, RangeOp::Values(OverTime::Quantile(_)));
        let [mut room_bytes, unit_room_bytes] =
            if is_quantile { quantile_room(shard) } else { [usize::MAX; 2] };
        let plan = Arc::new(Plan {
            query: shard.query.clone(),
            op: range.op,
            measure,
            by_labels,
            windows,
            grouping,
            pipeline,
            focus,
            unit_room_bytes,
        });
        let pipeline = &plan.pipeline;
        let mut total = Partials::default();
        let mut scans = if by_labels && !pipeline.tests_line() && skipped.is_none() {
            plan.take_totals(shard, select, &mut total).await?
        } else {
            Scans::new(shard, select, Order::NewestFirst).await?
        };
        let fields = pipeline.fields_read().filter(|_| uses_line && measure != Measure::Bytes);
        let progress = Progress::new(&shard.query);
        let mut share = 0.0;
        while let Some(Scan { streams, mut units }) = scans.next(TimeRange::ALL).await? {
            let in_all = |name: &str| streams.iter().all(|labels| labels.get(name).is_some());
            let metadata = pipeline.wanted().metadata(in_all);
            for unit in &mut units {
                skipped.iter().for_each(|times| unit.skip(times.clone()));
                unit.project(lines, metadata.as_deref());
                if let Some(FieldsRead { names, parsers, measured }) = &fields {
                    unit.abridge(names, parsers, measured.as_deref());
                }
                if by_labels && windows.are_whole(SECOND) {
                    unit.round_times();
                }
            }
            let streams = Arc::new(plan.settle(streams).await);
            let start = |unit: Unit| {
                let end = unit.time().end;
                Some(plan.clone().read(streams.clone(), unit).map_ok(move |part| (part, end)))
            };
            let of_unit = (scans.share_planned() - share) / units.len() as f64;
            let mut unread_ends = Vec::from_iter(units.iter().map(|unit| unit.time().end));
            unread_ends.push(scans.unread_until());
            unread_ends.sort_unstable();
            let merge = |(part, end): (Partials, Timestamp)| {
                unread_ends.remove(unread_ends.partition_point(|&other| other <= end) - 1);
                share += of_unit;
                progress.check(share + of_unit * MAX_PARALLEL_UNITS as f64)?;
                total.merge(part, &shard.query)?;
                total.fit(&mut room_bytes);
                total.charge(&shard.query)?;
                show(&total, unread_ends[unread_ends.len() - 1])
            };
            let width = if is_quantile { MAX_PARALLEL_UNITS / 4 } else { MAX_PARALLEL_UNITS };
            each_unit(units, width..=width, start, merge).await?;
        }
        total.release(&shard.query);
        Ok(total)
    }
}

/// The bytes in which a shard keeps every value of a quantile, and each of its units. The replies of
/// all shards meet on one node, so they share a quarter of the query's memory by their keys.
fn quantile_room(shard: &Shard) -> [usize; 2] {
    let widths = shard.keys.ranges().iter().map(|keys| (keys.last.0 - keys.first.0) as f64);
    let share = if shard.keys.is_named() { 0.25 } else { widths.sum::<f64>() / u64::MAX as f64 };
    let all = shard.query.limits().memory_bytes as f64;
    [all / 4.0 * share.max(1.0 / 16.0), all / 32.0].map(|bytes| bytes as usize)
}

/// What a line adds to its series.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Measure {
    One,
    Bytes,
    Value,
}

/// What a stream's labels alone say of its lines.
enum Settled {
    /// Streams with the same number treat equal metadata alike.
    Open(usize),
    Dropped,
    /// The place of the stream's group in [`Streams::groups`].
    Group(Range<usize>),
}

/// The streams of one stage.
struct Streams {
    labels: Arc<[Labels]>,
    settled: Vec<Settled>,
    /// The packed labels of settled groups.
    groups: String,
}

struct Plan {
    query: Query,
    op: RangeOp,
    measure: Measure,
    /// Whether a line's labels alone decide whether it passes, and its group.
    by_labels: bool,
    windows: Windows,
    grouping: Grouping,
    pipeline: Pipeline,
    focus: Option<BTreeMap<String, Vec<Bracket>>>,
    /// What the distributions of each unit that is being read may hold.
    unit_room_bytes: usize,
}

/// One task's buffers.
#[derive(Default)]
struct Scratch {
    partials: Partials,
    room_bytes: usize,
    arena: Bump,
    group: String,
    lines_since_turn: usize,
    /// For each kind of metadata in a block, the [`Settled::Open`] number it last had, and its group.
    kinds: Vec<(usize, Option<u32>)>,
    outcomes: Outcomes,
}

impl Scratch {
    #[inline]
    fn fit(&mut self, query: &Query) -> Result<()> {
        self.partials.fit(&mut self.room_bytes);
        self.partials.charge(query)
    }

    #[inline]
    async fn take_turn(&mut self, pipeline: &Pipeline) {
        self.lines_since_turn += 1;
        if pipeline.ends_turn(self.lines_since_turn) {
            give_way().await;
        }
    }
}

impl Plan {
    /// Adds what storage has already summed, and returns the scans of the other lines.
    async fn take_totals(
        &self,
        shard: &Shard,
        select: Select,
        total: &mut Partials,
    ) -> Result<Scans> {
        let mut counter = None;
        let Scratch { mut arena, mut group, .. } = Scratch::default();
        let take = |labels: &Labels, totals: &[Totals<'_>]| {
            let metadata = self.pipeline.wanted().metadata(|name| labels.get(name).is_some());
            if !metadata.is_some_and(|names| names.iter().all(|name| is_level(name))) {
                return Ok(false);
            }
            let counter = counter.get_or_insert_with(|| {
                Counter::new(&self.query, self.windows, self.windows.time())
            });
            let stream = Vec::from_iter(labels.iter());
            let mut groups = Vec::new();
            for level_totals in totals {
                arena.reset();
                let mut record = Record::new(&arena, &stream, Timestamp(0), "");
                record.add_metadata(level_totals.metadata.clone());
                // It is a failure only if such a line is in some window, which a scan finds out.
                let Ok(sample) = self.sample(record, &mut group) else { return Ok(false) };
                groups.extend(sample.map(|_| (level_totals, counter.group(&group))));
            }
            for (level_totals, group) in groups {
                let amounts = if self.measure == Measure::One {
                    level_totals.lines
                } else {
                    level_totals.line_bytes
                };
                counter.add_minutes(group, level_totals.minutes, amounts);
            }
            if counter.is_full() {
                counter.drain_into(total, self.op);
                total.charge(&self.query)?;
            }
            counter.charge().map(|()| true)
        };
        let fits = |nanos| self.windows.is_single() || self.windows.are_whole(nanos);
        let scans = Scans::summing(shard, select, fits, take).await?;
        counter.iter_mut().for_each(|counter| counter.drain_into(total, self.op));
        total.charge(&self.query).map(|()| scans)
    }

    async fn settle(&self, all: Arc<[Labels]>) -> Streams {
        let Scratch { mut arena, mut group, .. } = Scratch::default();
        let mut groups = String::with_capacity(1024);
        let wanted = self.pipeline.wanted();
        let can_settle = self.by_labels && wanted.metadata(|_| true).is_some_and(|n| n.is_empty());
        let read = wanted.metadata(|_| false);
        let mut stream = Vec::new();
        let mut first_alike = foldhash::HashMap::default();
        let mut settle = |number: usize| {
            let labels = &all[number];
            let Some(read) = &read else { return Settled::Open(number) };
            stream.clear();
            stream.extend(
                labels.iter().filter(|(name, _)| read.iter().any(|read_name| read_name == name)),
            );
            if !can_settle || stream.len() < read.len() {
                return Settled::Open(*first_alike.entry(stream.clone()).or_insert(number));
            }
            arena.reset();
            match self.sample(Record::new(&arena, &stream, Timestamp(0), ""), &mut group) {
                Ok(Some(_)) => {
                    if !groups.ends_with(&group) {
                        groups.push_str(&group);
                    }
                    Settled::Group(groups.len() - group.len()..groups.len())
                }
                Ok(None) => Settled::Dropped,
                // It is a failure only if the stream has a line in some window.
                Err(_) => Settled::Open(number),
            }
        };
        let mut settled = Vec::with_capacity(all.len());
        for number in 0..all.len() {
            settled.push(settle(number));
            if self.pipeline.ends_turn(settled.len()) {
                give_way().await;
            }
        }
        drop((stream, first_alike));
        Streams { labels: all, settled, groups }
    }

    async fn read(self: Arc<Self>, streams: Arc<Streams>, mut unit: Unit) -> Result<Partials> {
        // Comparing an empty string that has no buffer makes some processors stall.
        let mut scratch = Scratch { group: String::with_capacity(64), ..Scratch::default() };
        scratch.room_bytes = self.unit_room_bytes;
        let mut counter = Counter::new(&self.query, self.windows, unit.time());
        unit.take_tallies(|tally| self.take_tally(&streams, tally, &mut counter));
        for block in unit.read().await? {
            let block = block?;
            scratch.kinds.clear();
            scratch.outcomes.begin(&block);
            scratch.kinds.resize(block.kind_count(), (usize::MAX, None));
            for run in block.runs() {
                if block.is_abridged() && self.measure == Measure::Value {
                    self.measure_run((&streams, &block, run), &counter, &mut scratch).await?;
                } else if self.by_labels || block.is_abridged() {
                    self.count_run((&streams, &block, run), &mut counter, &mut scratch).await?;
                } else {
                    self.read_run((&streams, &block, run), &mut counter, &mut scratch).await?;
                }
            }
            if counter.is_full() {
                counter.drain_into(&mut scratch.partials, self.op);
                scratch.partials.charge(&self.query)?;
            }
            give_way().await;
        }
        counter.drain_into(&mut scratch.partials, self.op);
        scratch.partials.charge(&self.query).map(|()| scratch.partials)
    }

    #[inline]
    fn take_tally(&self, streams: &Streams, tally: &Tally, counter: &mut Counter) -> bool {
        let slot = counter.slot_of(tally.first, 0);
        let (pane, last) = counter.slot(slot);
        match (&streams.settled[tally.stream], pane) {
            (Settled::Dropped, _) => true,
            _ if tally.last > last => false,
            (_, None) => true,
            (Settled::Group(labels), Some(_)) if !self.pipeline.tests_line() => {
                let amount =
                    if self.measure == Measure::One { tally.entries } else { tally.line_bytes };
                let group = counter.group(&streams.groups[labels.clone()]);
                counter.add(group, slot, amount);
                true
            }
            _ => false,
        }
    }

    /// Sums a run in which rows of one kind fare alike, so the pipeline runs once for each kind.
    async fn count_run(
        &self,
        (streams, block, run): (&Streams, &Block, &Run),
        counter: &mut Counter,
        scratch: &mut Scratch,
    ) -> Result<()> {
        let (settled, likeness) = match &streams.settled[run.stream] {
            Settled::Dropped => return Ok(()),
            Settled::Group(labels) => (Some(counter.group(&streams.groups[labels.clone()])), 0),
            &Settled::Open(number) => (None, number),
        };
        let mut stream = Vec::new();
        let mut slot = 0;
        let mut rest = run.rows.clone();
        let times = block.times();
        let kinds = block.kinds();
        let tests_line = self.pipeline.tests_line();
        while !rest.is_empty() {
            slot = counter.slot_of(times[rest.start], slot);
            let (pane, last) = counter.slot(slot);
            let count = match &times[rest.clone()] {
                [.., end] if *end <= last => rest.len(),
                times => times.iter().take_while(|&&time| time <= last).count(),
            };
            let rows = rest.start..rest.start + count;
            rest.start = rows.end;
            if pane.is_none() {
                continue;
            } else if let (Some(group), Measure::One, false) = (settled, self.measure, tests_line) {
                counter.add(group, slot, count as u64);
                continue;
            }
            for row in rows {
                if tests_line {
                    scratch.take_turn(&self.pipeline).await;
                    if !self.pipeline.admits(block.line(row)) {
                        continue;
                    }
                }
                let kind = kinds[row] as usize;
                if settled.is_none() && scratch.kinds[kind].0 != likeness {
                    if stream.is_empty() {
                        stream.extend(streams.labels[run.stream].iter());
                    }
                    let passes = self.sample_row((block, row), &stream, scratch)?.is_some();
                    scratch.kinds[kind] = (likeness, passes.then(|| counter.group(&scratch.group)));
                    counter.charge()?;
                    scratch.take_turn(&self.pipeline).await;
                }
                if let Some(group) = settled.or(scratch.kinds[kind].1) {
                    let is_count = self.measure == Measure::One;
                    counter.add(
                        group,
                        slot,
                        if is_count { 1 } else { block.line(row).len() as u64 },
                    );
                }
            }
        }
        Ok(())
    }

    async fn read_run(
        &self,
        (streams, block, run): (&Streams, &Block, &Run),
        counter: &mut Counter,
        scratch: &mut Scratch,
    ) -> Result<()> {
        let stream = streams.labels[run.stream].iter().collect::<Vec<_>>();
        let mut slot = 0;
        for row in run.rows.clone() {
            let time = block.times()[row];
            slot = counter.slot_of(time, slot);
            if let Some(pane) = counter.slot(slot).0
                && self.pipeline.admits(block.line(row))
                && let Some(value) = self.sample_row((block, row), &stream, scratch)?
            {
                if self.measure == Measure::Value {
                    self.add_value(
                        (&scratch.group, &mut None),
                        (pane, time, value),
                        &mut scratch.partials,
                    );
                    scratch.fit(&self.query)?;
                } else {
                    let group = counter.group(&scratch.group);
                    counter.add(group, slot, value as u64);
                    counter.charge()?;
                }
            }
            scratch.take_turn(&self.pipeline).await;
        }
        Ok(())
    }

    #[inline]
    fn add_value(
        &self,
        (group, position): (&str, &mut Option<usize>),
        (pane, time, value): (Pane, Timestamp, f64),
        to: &mut Partials,
    ) {
        let position =
            *position.get_or_insert_with(|| to.position_of(LabelsRef::from_packed(group)));
        to.update_at(position, |panes| match self.op {
            RangeOp::Values(OverTime::Quantile(_)) => {
                panes.add_ranked(pane, value, || self.focus_of(group, pane))
            }
            op => panes.add(op, pane, time, value),
        });
    }

    fn focus_of(&self, group: &str, pane: Pane) -> Bracket {
        let Some(focus) = &self.focus else { return Bracket::ALL };
        let brackets = focus.get(group).and_then(|brackets| brackets.get(pane.steps()));
        brackets.into_iter().flatten().copied().fold(Bracket::EMPTY, Bracket::hull)
    }

    /// A row's sample, if it passes. Its group is left in the scratch.
    #[inline]
    fn sample_row(
        &self,
        (block, row): (&Block, usize),
        stream: &StreamLabels<'_>,
        Scratch { arena, group, .. }: &mut Scratch,
    ) -> Result<Option<f64>> {
        arena.reset();
        let mut record = Record::new(arena, stream, block.times()[row], block.line(row));
        record.add_metadata(block.metadata(row));
        self.sample(record, group)
    }

    /// Runs the pipeline, and packs the labels of the sample's group.
    #[inline]
    fn sample<'a>(&'a self, mut record: Record<'a>, group: &mut String) -> Result<Option<f64>> {
        if !self.pipeline.run(&mut record)? {
            return Ok(None);
        }
        if !record.error.is_empty() && !self.counts_failure(record.error) {
            return Err(pipeline_failure(&record));
        }
        group.clear();
        if let Grouping::By(names) = &self.grouping {
            for name in names {
                if let Some(value) = record.get_or_failure(name) {
                    Labels::pack(group, name, value);
                }
            }
        } else {
            for label in record.labels().iter().filter(|label| self.grouping.keeps(label.name)) {
                Labels::pack(group, label.name, label.value);
            }
        }
        Ok(Some(match self.measure {
            Measure::One => 1.0,
            Measure::Bytes => record.line.len() as f64,
            Measure::Value => record.value,
        }))
    }

    /// As in Loki, a grouped query that names `__error__` may count the lines that fail to parse.
    /// It also counts other failures that a filter asks for, unless it needs a value from the line.
    fn counts_failure(&self, kind: &str) -> bool {
        let named = matches!(self.pipeline.wanted(), Wanted::Only(names) if names.iter().any(|n| n == ERROR));
        let is_asked_for =
            || self.measure != Measure::Value && self.pipeline.asks_for_failure(kind);
        named && (kind.ends_with("ParserErr") || is_asked_for())
    }
}

fn pipeline_failure(record: &Record<'_>) -> Error {
    let series = Labels::from_sorted(record.labels().iter().map(|label| (label.name, label.value)));
    let kind = record.error;
    Error::Invalid(format!(
        "pipeline error: '{kind}' for series: '{series}'. To skip such lines, end the pipeline \
         with | {ERROR}!=\"{kind}\", or with | {ERROR}=\"\" for failures of any kind"
    ))
}
