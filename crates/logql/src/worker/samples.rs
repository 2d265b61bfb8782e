//! Range aggregations: lines become samples, and samples become each group's panes.
//!
//! The work depends on what the query reads. If a stream's labels settle the outcome, its lines
//! are counted from the index, or else from their times. If its metadata is needed too, the
//! pipeline runs once for each kind of it. Only otherwise does it run for each line.

use std::{ops::Range, sync::Arc};

use bumpalo::Bump;
use serde::{Deserialize, Serialize};
use treering_core::{Error, Labels, LabelsRef, Query, Result, Shard, Timestamp};
use treering_eval::{Grid, Grouping, Groups};
use treering_logs::{Block, Order, Run, Scan, Select, Tally, Unit, scan, selector_keys};

use super::{LINES_PER_TURN, MAX_PARALLEL_UNITS, Source, Task, each_unit};
use crate::{
    panes::{Pane, Panes, Windows},
    pipeline::{ERROR, Pipeline, Record, StreamLabels, Wanted},
    syntax::{RangeOp, RangeQuery},
};

const GROUP_OVERHEAD_BYTES: usize = 128;
/// How many kinds of metadata are summed at once, which are searched one by one.
const MAX_KINDS: usize = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Samples {
    pub range: RangeQuery,
    /// Which labels tell series apart. It replaces the range's own.
    pub grouping: Grouping,
    pub grid: Grid,
}

/// Each group's panes.
#[derive(Default, Serialize, Deserialize)]
pub struct Partials {
    groups: Groups<Panes>,
    /// The memory held, and how much of it the query has been charged for.
    #[serde(skip)]
    bytes: [usize; 2],
}

impl Partials {
    /// Changes the panes of the group with exactly these labels.
    #[inline]
    pub fn update(&mut self, labels: LabelsRef<'_>, change: impl FnOnce(&mut Panes)) {
        let held = &mut self.bytes[0];
        let panes = self.groups.group(&Grouping::Without(Vec::new()), labels.clone(), || {
            *held += GROUP_OVERHEAD_BYTES + labels.packed().len();
            Panes::default()
        });
        let before = panes.heap_bytes();
        change(panes);
        *held += panes.heap_bytes() - before;
    }

    pub fn charge(&mut self, query: &Query) -> Result<()> {
        let [held, charged] = self.bytes;
        self.bytes[1] = held;
        if held > charged { query.charge(held - charged) } else { Ok(()) }
    }

    pub fn merge(&mut self, other: Self, query: &Query) -> Result<()> {
        for (labels, panes) in other.groups {
            self.update(labels.iter(), |own| own.merge(panes));
        }
        query.release(other.bytes[1]);
        self.charge(query)
    }

    pub fn into_groups(self) -> Groups<Panes> {
        self.groups
    }
}

impl Samples {
    pub async fn fetch(self, source: Source<'_>) -> Result<Partials> {
        let keys = selector_keys(source.query.tenant(), &self.range.logs.matchers);
        let time = Windows::new(&self.range, self.grid).time();
        let mut total = Partials::default();
        for reply in source.scatter(keys, time, Task::Samples(self)).await? {
            total.merge(reply, source.query)?;
        }
        Ok(total)
    }

    pub(super) async fn run(self, shard: &Shard) -> Result<Partials> {
        let Self { range, mut grouping, grid } = self;
        let output = match &mut grouping {
            Grouping::By(names) => {
                names.sort();
                names.dedup();
                Wanted::Only(names.clone())
            }
            Grouping::Without(_) => Wanted::All,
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
        let (matchers, prefilter) = (range.logs.matchers, pipeline.prefilter());
        let select = Select { matchers, time: windows.time(), prefilter, lines, metadata: true };
        let Scan { streams, mut units } = scan(shard, select, Order::OldestFirst).await?;
        let in_all = |name: &str| streams.iter().all(|labels| labels.get(name).is_some());
        let metadata = pipeline.wanted().metadata(in_all);
        units.iter_mut().for_each(|unit| unit.project(lines, metadata.as_deref()));

        let (query, op, settled) = (shard.query.clone(), range.op, Vec::new());
        let by_labels = !uses_line && measure != Measure::Value;
        let mut plan =
            Plan { query, op, measure, by_labels, windows, grouping, pipeline, streams, settled };
        plan.settled = plan.settle();
        let plan = Arc::new(plan);
        let mut total = Partials::default();
        let start = |unit| Some(plan.clone().read(unit));
        each_unit(units, MAX_PARALLEL_UNITS, start, |part| total.merge(part, &shard.query)).await?;
        shard.query.release(total.bytes[1]);
        Ok(total)
    }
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
    Open,
    Dropped,
    Group(Labels),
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
    streams: Arc<[Labels]>,
    settled: Vec<Settled>,
}

/// One task's buffers.
#[derive(Default)]
struct Scratch {
    partials: Partials,
    arena: Bump,
    group: String,
    lines_since_turn: usize,
}

impl Plan {
    fn settle(&self) -> Vec<Settled> {
        let Scratch { mut arena, mut group, .. } = Scratch::default();
        let settle = |labels: &Labels| {
            let metadata = self.pipeline.wanted().metadata(|name| labels.get(name).is_some());
            if !self.by_labels || metadata.is_none_or(|names| !names.is_empty()) {
                return Settled::Open;
            }
            arena.reset();
            let stream: Vec<_> = labels.iter().collect();
            match self.sample(Record::new(&arena, &stream, Timestamp(0), ""), &mut group) {
                Ok(Some(_)) => Settled::Group(Labels::from_packed(&group)),
                Ok(None) => Settled::Dropped,
                // It is a failure only if the stream has a line in some window.
                Err(_) => Settled::Open,
            }
        };
        self.streams.iter().map(settle).collect()
    }

    async fn read(self: Arc<Self>, mut unit: Unit) -> Result<Partials> {
        let mut scratch = Scratch::default();
        unit.take_tallies(|tally| self.take_tally(tally, &mut scratch.partials));
        for block in unit.read().await? {
            let block = block?;
            for run in block.runs() {
                self.read_run(&block, run, &mut scratch).await?;
            }
            tokio::task::yield_now().await;
        }
        scratch.partials.charge(&self.query).map(|()| scratch.partials)
    }

    fn take_tally(&self, tally: &Tally, partials: &mut Partials) -> bool {
        let (pane, last) = self.windows.locate(tally.first);
        match (&self.settled[tally.stream], pane) {
            (Settled::Dropped, _) => true,
            _ if tally.last > last => false,
            (_, None) => true,
            (Settled::Group(labels), Some(pane)) if !self.pipeline.tests_line() => {
                let amount =
                    if self.measure == Measure::One { tally.entries } else { tally.line_bytes };
                partials.update(labels.iter(), |panes| {
                    panes.add(self.op, pane, tally.first, amount as f64)
                });
                true
            }
            _ => false,
        }
    }

    async fn read_run(&self, block: &Block, run: &Run, scratch: &mut Scratch) -> Result<()> {
        let settled = match &self.settled[run.stream] {
            Settled::Dropped => return Ok(()),
            Settled::Group(labels) => Some(labels),
            Settled::Open => None,
        };
        let stream: Vec<_> =
            if settled.is_none() { self.streams[run.stream].iter().collect() } else { Vec::new() };
        let mut start = run.rows.start;
        while start < run.rows.end {
            let times = &block.times()[start..run.rows.end];
            let (pane, last) = self.windows.locate(times[0]);
            let rows =
                start..start + times.partition_point(|&time| time <= last).min(LINES_PER_TURN);
            start = rows.end;
            scratch.lines_since_turn += rows.len();
            match (pane, settled) {
                (None, _) => {}
                (Some(pane), Some(labels)) => {
                    if let Some(total) = self.total(block, rows) {
                        scratch.partials.update(labels.iter(), |panes| {
                            panes.add(self.op, pane, last, total as f64)
                        });
                    }
                }
                (Some(pane), None) if self.by_labels => {
                    self.read_kinds(block, rows, &stream, pane, scratch)?
                }
                (Some(pane), None) => {
                    for row in rows.filter(|&row| self.pipeline.admits(block.line(row))) {
                        self.read_line((block, row), &stream, pane, None, scratch)?;
                    }
                }
            }
            if scratch.lines_since_turn >= LINES_PER_TURN {
                scratch.lines_since_turn = 0;
                tokio::task::yield_now().await;
            }
        }
        scratch.partials.charge(&self.query)
    }

    /// The count or the bytes of the rows that pass the line tests, if any does.
    fn total(&self, block: &Block, rows: Range<usize>) -> Option<usize> {
        if self.measure == Measure::One && !self.pipeline.tests_line() {
            return Some(rows.len());
        }
        rows.filter_map(|row| self.amount(block.line(row))).reduce(|a, b| a + b)
    }

    #[inline]
    fn amount(&self, line: &str) -> Option<usize> {
        self.pipeline
            .admits(line)
            .then(|| if self.measure == Measure::One { 1 } else { line.len() })
    }

    /// Sums the rows with equal metadata, and lets the first of each kind stand for them all.
    fn read_kinds(
        &self,
        block: &Block,
        mut rows: Range<usize>,
        stream: &StreamLabels<'_>,
        pane: Pane,
        scratch: &mut Scratch,
    ) -> Result<()> {
        while !rows.is_empty() {
            let (mut kinds, mut count) = ([("", 0, 0); MAX_KINDS], 0);
            while count < MAX_KINDS
                && let Some(row) = rows.next()
            {
                let Some(amount) = self.amount(block.line(row)) else { continue };
                let metadata = block.metadata(row).packed();
                match kinds[..count].iter_mut().find(|(own, ..)| *own == metadata) {
                    Some((.., total)) => *total += amount,
                    None => (kinds[count], count) = ((metadata, row, amount), count + 1),
                }
            }
            for &(_, row, total) in &kinds[..count] {
                self.read_line((block, row), stream, pane, Some(total as f64), scratch)?;
            }
        }
        Ok(())
    }

    /// Adds a line's sample, or `total` in its place.
    #[inline]
    fn read_line(
        &self,
        (block, row): (&Block, usize),
        stream: &StreamLabels<'_>,
        pane: Pane,
        total: Option<f64>,
        Scratch { partials, arena, group, .. }: &mut Scratch,
    ) -> Result<()> {
        let time = block.times()[row];
        arena.reset();
        let mut record = Record::new(arena, stream, time, block.line(row));
        record.add_metadata(block.metadata(row));
        if let Some(value) = self.sample(record, group)? {
            let add = |panes: &mut Panes| panes.add(self.op, pane, time, total.unwrap_or(value));
            partials.update(LabelsRef::from_packed(group), add);
        }
        partials.charge(&self.query)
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
    fn counts_failure(&self, kind: &str) -> bool {
        let named = matches!(self.pipeline.wanted(), Wanted::Only(names) if names.iter().any(|n| n == ERROR));
        named && kind.ends_with("ParserErr")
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
