//! Range aggregations: lines become samples, and samples become each group's panes.
//!
//! The work depends on what the query reads. If a stream's labels settle the outcome, its lines
//! are counted from the index, or else from their times. Otherwise each runs the pipeline.

use std::{ops::Range, sync::Arc};

use bumpalo::Bump;
use serde::{Deserialize, Serialize};
use treering_core::{Error, Labels, LabelsRef, Query, Result, Shard, Timestamp};
use treering_eval::{Grid, Grouping, Groups};
use treering_logs::{Block, Order, Run, Select, Tally, Unit, scan, selector_keys};

use super::{LINES_PER_TURN, MAX_PARALLEL_UNITS, Source, Task, each_unit};
use crate::{
    panes::{Pane, Panes, Windows},
    pipeline::{CLASH_SUFFIX, ERROR, Pipeline, Record, Wanted},
    syntax::{RangeOp, RangeQuery},
};

const GROUP_OVERHEAD_BYTES: usize = 128;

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
        let matchers = range.logs.matchers;
        let in_every_stream =
            |name: &str| matchers.iter().any(|m| m.name() == name && !m.matches(""));
        let select = Select {
            time: windows.time(),
            prefilter: pipeline.prefilter(),
            lines: uses_line || pipeline.tests_line() || measure == Measure::Bytes,
            metadata: !ignores_metadata(&pipeline, in_every_stream),
            matchers,
        };
        let scan = scan(shard, select, Order::OldestFirst).await?;
        let (query, op, streams) = (shard.query.clone(), range.op, scan.streams);
        let mut plan =
            Plan { query, op, measure, windows, grouping, pipeline, streams, settled: Vec::new() };
        plan.settled = plan.settle(uses_line);
        let plan = Arc::new(plan);
        let mut total = Partials::default();
        let start = |unit| Some(plan.clone().read(unit));
        each_unit(scan.units, MAX_PARALLEL_UNITS, start, |part| total.merge(part, &shard.query))
            .await?;
        shard.query.release(total.bytes[1]);
        Ok(total)
    }
}

/// Metadata cannot take a name that the stream has, so it matters only for other names.
fn ignores_metadata(pipeline: &Pipeline, in_stream: impl Fn(&str) -> bool) -> bool {
    let shadowed = |name: &String| in_stream(name) && !name.ends_with(CLASH_SUFFIX);
    matches!(pipeline.wanted(), Wanted::Only(names) if names.iter().all(shadowed))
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
    fn settle(&self, uses_line: bool) -> Vec<Settled> {
        let Scratch { mut arena, mut group, .. } = Scratch::default();
        let settle = |labels: &Labels| {
            let by_labels = ignores_metadata(&self.pipeline, |name| labels.get(name).is_some());
            if uses_line || self.measure == Measure::Value || !by_labels {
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
        let times = block.times();
        let mut spans =
            std::iter::successors(Some((None, run.rows.start..run.rows.start)), |(_, done)| {
                let rest = &times[done.end..run.rows.end];
                let (pane, last) = self.windows.locate(*rest.first()?);
                Some((pane, done.end..done.end + rest.partition_point(|&time| time <= last)))
            })
            .filter_map(|(pane, rows)| Some((pane?, rows)));
        match &self.settled[run.stream] {
            Settled::Dropped => {}
            Settled::Group(labels) => {
                let Some(first) =
                    spans.find_map(|(pane, rows)| Some((pane, self.total(block, rows)?)))
                else {
                    return Ok(());
                };
                let rest = spans.filter_map(|(pane, rows)| Some((pane, self.total(block, rows)?)));
                scratch.partials.update(labels.iter(), |panes| {
                    for (pane, amount) in [first].into_iter().chain(rest) {
                        panes.add(self.op, pane, times[run.rows.start], amount as f64);
                    }
                });
            }
            Settled::Open => {
                let stream: Vec<_> = self.streams[run.stream].iter().collect();
                for (pane, rows) in spans {
                    for row in rows {
                        self.read_line(block, row, &stream, pane, scratch)?;
                        scratch.lines_since_turn += 1;
                        if scratch.lines_since_turn == LINES_PER_TURN {
                            scratch.lines_since_turn = 0;
                            tokio::task::yield_now().await;
                        }
                    }
                }
            }
        }
        scratch.partials.charge(&self.query)
    }

    /// The count or the bytes of the rows that pass the line tests, if any does.
    fn total(&self, block: &Block, rows: Range<usize>) -> Option<usize> {
        if self.measure == Measure::One && !self.pipeline.tests_line() {
            return Some(rows.len());
        }
        let lines = rows.map(|row| block.line(row)).filter(|line| self.pipeline.admits(line));
        lines
            .map(|line| if self.measure == Measure::One { 1 } else { line.len() })
            .reduce(|a, b| a + b)
    }

    #[inline]
    fn read_line(
        &self,
        block: &Block,
        row: usize,
        stream: &[(&str, &str)],
        pane: Pane,
        scratch: &mut Scratch,
    ) -> Result<()> {
        let (time, line) = (block.times()[row], block.line(row));
        if !self.pipeline.admits(line) {
            return Ok(());
        }
        let Scratch { partials, arena, group, .. } = scratch;
        arena.reset();
        let mut record = Record::new(arena, stream, time, line);
        record.add_metadata(block.metadata(row), self.pipeline.wanted());
        if let Some(value) = self.sample(record, group)? {
            partials.update(LabelsRef::from_packed(group), |panes| {
                panes.add(self.op, pane, time, value)
            });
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
