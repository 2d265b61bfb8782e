//! Lets a worker use again the steps that it has computed before.

use std::ops::Range;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use serde::Serialize;
use treering_core::{Result, Signal, TimeRange, wire};
use treering_engine::{
    Shard,
    results::{Piece, Stepped, Whole},
};
use treering_eval::Grid;

use super::{Read, Reduce, Scan, Stage, Step, Task, compute, shared::may_share, slices, standing};
use crate::{notes::Notes, syntax::Position};

/// The [`treering_engine::Worker`] for metrics.
pub fn work(shard: Shard, task: Bytes) -> BoxFuture<'static, Result<Bytes>> {
    let reply = async move {
        let time = match Task::decode(&task)? {
            Task::Columns(scan, reduce) => {
                let mut columns = Columns { scan: *scan, reduce: *reduce };
                if columns.steps_are_alike() {
                    return standing::reply(&shard, columns).await;
                }
                columns.time()
            }
            Task::Samples(..) | Task::Raw(..) | Task::Cardinality(_) | Task::Parquet(_) => {
                return compute(shard, task).await;
            }
            Task::Series(lookup) | Task::Labels(_, lookup) => lookup.time,
        };
        shard.reusing(Whole { signal: Signal::Metrics, time, task, compute }).await
    };
    reply.boxed()
}

impl Scan {
    /// Swaps each position in the query's text for its index in the result, so that queries which
    /// differ around a scan, as a median and a 99th percentile do, send the same task.
    pub fn number_positions(&mut self, reduce: &mut Reduce) -> Vec<Position> {
        let mut all = vec![&mut reduce.position];
        if let Read::Windows(windows) = &mut self.source.read {
            all.push(&mut windows.position);
        }
        for Stage(position, step) in &mut self.stages {
            all.push(position);
            if let Step::Subquery(_, windows) = step {
                all.push(&mut windows.position);
            }
        }
        all.into_iter()
            .zip(0..)
            .map(|(position, index)| std::mem::replace(position, Position(index)))
            .collect()
    }
}

/// A scan and its reduction, as a task of steps. The encoding names its cached results.
#[derive(Clone, Serialize)]
pub(super) struct Columns {
    pub scan: Scan,
    pub reduce: Reduce,
}

impl Columns {
    pub fn ends(&self) -> Grid {
        match &self.scan.source.read {
            Read::Latest(extent)
            | Read::Counter(extent)
            | Read::LatestTime(extent)
            | Read::InfoTime(extent) => extent.ends,
            Read::Windows(windows) => windows.extent.ends,
        }
    }

    /// A copy of the task whose windows have other ends. Its steps must be alike.
    pub fn on(&self, ends: Grid) -> Self {
        let mut moved = self.clone();
        let first_end = self.ends().start;
        let (grids, scalars) = moved.by_step();
        for grid in grids {
            *grid = ends.earlier(first_end - grid.start);
        }
        for column in scalars {
            *column = vec![column[0]; ends.len];
        }
        moved
    }

    /// Everything in the task that has a time or a number for each step.
    fn by_step(&mut self) -> (Vec<&mut Grid>, Vec<&mut Vec<f64>>) {
        let mut grids = Vec::new();
        let mut scalars = Vec::from_iter(self.reduce.parameter());
        match &mut self.scan.source.read {
            Read::Latest(extent)
            | Read::Counter(extent)
            | Read::LatestTime(extent)
            | Read::InfoTime(extent) => {
                grids.push(&mut extent.ends);
            }
            Read::Windows(windows) => {
                grids.extend([&mut windows.extent.ends, &mut windows.steps]);
                scalars.extend(&mut windows.arguments);
            }
        }
        for stage in &mut self.scan.stages {
            match &mut stage.1 {
                Step::Map(_, arguments) => scalars.extend(arguments),
                Step::Scalar { scalar, .. } => scalars.push(scalar),
                Step::Time(grid) => grids.push(grid),
                Step::Subquery(..) => {}
            }
        }
        (grids, scalars)
    }

    /// Whether every step does the same, a step later. An `@`, a subquery or a scalar that varies
    /// makes them differ, and so do a quantile's brackets. Fingerprints cannot be cut into steps.
    pub fn steps_are_alike(&mut self) -> bool {
        let ends = self.ends();
        let has_subquery =
            self.scan.stages.iter().any(|stage| matches!(stage.1, Step::Subquery(..)));
        let is_whole = self.reduce.ranked().is_some() || self.reduce.fingerprints().is_some();
        let (grids, scalars) = self.by_step();
        let is_constant = |column: &&mut Vec<f64>| {
            column.len() == ends.len
                && column.iter().all(|value| value.to_bits() == column[0].to_bits())
        };
        !has_subquery
            && !is_whole
            && ends.is_numbered(NANOS_PER_MILLI)
            && grids.iter().all(|grid| (grid.step, grid.len) == (ends.step, ends.len))
            && scalars.iter().all(is_constant)
    }
}

const NANOS_PER_MILLI: i64 = 1_000_000;

impl Stepped for Columns {
    fn signal(&self) -> Signal {
        Signal::Metrics
    }

    fn steps(&self) -> Range<i64> {
        self.ends().numbers()
    }

    fn step_nanos(&self) -> i64 {
        self.ends().step * NANOS_PER_MILLI
    }

    fn at(&self, steps: Range<i64>) -> Self {
        self.on(self.ends().numbered(steps))
    }

    fn time(&self) -> TimeRange {
        self.scan.source.time()
    }

    async fn compute(self, shard: &Shard) -> Result<Bytes> {
        slices::compute(shard, self).await
    }

    fn measures_itself(&self) -> bool {
        may_share(&self.scan, &self.reduce)
    }

    fn encoded(self) -> Option<Bytes> {
        Some(self.into_task().encode())
    }

    fn splice(&self, pieces: &[Piece]) -> Result<Option<Bytes>> {
        let mut parts = Vec::new();
        for piece in pieces {
            let (part, notes): (Reduce, Notes) = wire::decode(&piece.reply)?;
            if !notes.is_empty() {
                return Ok(None);
            }
            parts.push((part, piece));
        }
        let all = self.reduce.clone().spliced(parts, self.ends().len);
        Ok(Some(wire::encode(&(all, Notes::default()))))
    }
}
