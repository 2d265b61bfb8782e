//! Lets a worker use again the matches of a search, and the steps of a metrics query.

use std::ops::Range;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use treering_core::{Result, Signal, TimeRange, wire};
use treering_engine::{
    Shard,
    results::{Piece, Stepped, Whole},
};

use super::{
    Steps, Task, compute,
    counts::Counts,
    metrics::Measure,
    tally::{Listed, Tally},
};
use crate::{engine::Program, syntax::Function};

/// The [`treering_engine::Worker`] for traces.
pub fn work(shard: Shard, task: Bytes) -> BoxFuture<'static, Result<Bytes>> {
    let reply = async move {
        let whole = |time| Whole { signal: Signal::Traces, time, task: task.clone(), compute };
        let measure = match wire::decode(&task)? {
            Task::Measure(measure) => measure,
            Task::Find(find) => {
                let program = Program::matching(&find.pipeline)?;
                if !program.projection.whole_traces {
                    return Ok(wire::encode(&find.run_keeping(&shard).await?));
                }
                // Each helper would join the trace indexes of all times.
                let compute = if program.least_trace_nanos > 0 { compute } else { find_with_help };
                return shard.reusing(Whole { compute, ..whole(TimeRange::ALL) }).await;
            }
            _ => return compute(shard, task).await,
        };
        let Steps { grid, time } = measure.steps;
        if reads_whole_traces(&measure)? {
            shard.reusing(whole(TimeRange::ALL)).await
        } else if grid.is_numbered(1) && time == Steps::over(grid).time {
            shard.reusing(measure).await
        } else {
            shard.reusing(whole(time)).await
        }
    };
    reply.boxed()
}

fn find_with_help(shard: Shard, task: Bytes) -> BoxFuture<'static, Result<Bytes>> {
    match wire::decode(&task) {
        Ok(Task::Find(find)) => {
            async move { Ok(wire::encode(&find.run_with_help(&shard).await?)) }.boxed()
        }
        _ => compute(shard, task),
    }
}

/// Then a span of any time may change any step.
fn reads_whole_traces(Measure { pipeline, metrics, .. }: &Measure) -> Result<bool> {
    let mut program = Program::matching(pipeline)?;
    metrics
        .by
        .iter()
        .chain(metrics.function.operand())
        .for_each(|field| _ = program.projection.bind(field));
    Ok(program.projection.whole_traces || matches!(metrics.function, Function::Compare { .. }))
}

impl Stepped for Measure {
    fn signal(&self) -> Signal {
        Signal::Traces
    }

    fn steps(&self) -> Range<i64> {
        self.steps.grid.numbers()
    }

    fn step_nanos(&self) -> i64 {
        self.steps.grid.step
    }

    fn at(&self, steps: Range<i64>) -> Self {
        Self { steps: Steps::over(self.steps.grid.numbered(steps)), ..self.clone() }
    }

    fn time(&self) -> TimeRange {
        self.steps.time
    }

    async fn compute(self, shard: &Shard) -> Result<Bytes> {
        Ok(wire::encode(&self.run(shard).await?))
    }

    fn encoded(self) -> Option<Bytes> {
        Some(wire::encode(&Task::Measure(self)))
    }

    fn splice(&self, pieces: &[Piece]) -> Result<Option<Bytes>> {
        let mut all = Tally::default();
        let mut counts = Counts::new(self.steps.grid.len);
        for piece in pieces {
            let ((groups, _), piece_counts): (Listed, _) = wire::decode(&piece.reply)?;
            counts.merge(piece_counts, piece.kept.clone(), piece.place);
            for (key, cells) in groups {
                let kept =
                    cells.into_iter().filter_map(|(step, cell)| Some((piece.moved(step)?, cell)));
                let mut kept = kept.peekable();
                if kept.peek().is_some() {
                    all.add(key, kept);
                }
            }
        }
        Ok(Some(wire::encode(&(all, counts))))
    }
}
