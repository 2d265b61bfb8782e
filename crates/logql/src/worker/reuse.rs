//! Lets a worker use again the steps that it has computed before.

use std::ops::Range;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use treering_core::{Result, Signal, TimeRange, wire};
use treering_engine::{
    Shard,
    results::{Piece, Stepped, Whole},
};
use treering_logs::Order;

use super::{Entries, Entry, Samples, Task, compute, partials::Partials};
use crate::{
    panes::Windows,
    syntax::{LabelSource, Stage},
};

/// The [`treering_engine::Worker`] for [`Signal::Logs`].
pub fn work(shard: Shard, task: Bytes) -> BoxFuture<'static, Result<Bytes>> {
    let reply = async move {
        let time = match wire::decode(&task)? {
            Task::Samples(Samples { focus: Some(_), .. }) => return compute(shard, task).await,
            // A template may read the clock.
            Task::Samples(samples) if !samples.range.logs.stages.iter().any(has_template) => {
                if samples.grid.is_numbered(1) {
                    return shard.reusing(samples).await;
                }
                samples.time()
            }
            Task::Entries(entries) if shard.databases.helpers().is_some() => {
                return search(&shard, entries).await;
            }
            Task::Streams(streams) => streams.time,
            _ => return compute(shard, task).await,
        };
        shard.reusing(Whole { signal: Signal::Logs, time, task, compute }).await
    };
    reply.boxed()
}

async fn search(shard: &Shard, entries: Entries) -> Result<Bytes> {
    let within = |time| wire::encode(&Task::Entries(Entries { time, ..entries.clone() }));
    let mut found = Vec::<Entry>::new();
    let take = |reply: Bytes| {
        found.append(&mut wire::decode(&reply)?);
        Ok(found.len() >= entries.limit)
    };
    shard
        .search((entries.time, entries.order == Order::NewestFirst), compute, within, take)
        .await?;
    Ok(wire::encode(&found))
}

fn has_template(stage: &Stage) -> bool {
    match stage {
        Stage::LineFormat(_) => true,
        Stage::LabelFormat(labels) => {
            labels.iter().any(|(_, source)| matches!(source, LabelSource::Template(_)))
        }
        _ => false,
    }
}

impl Stepped for Samples {
    fn signal(&self) -> Signal {
        Signal::Logs
    }

    fn steps(&self) -> Range<i64> {
        self.grid.numbers()
    }

    fn step_nanos(&self) -> i64 {
        self.grid.step
    }

    fn at(&self, steps: Range<i64>) -> Self {
        Self { grid: self.grid.numbered(steps), ..self.clone() }
    }

    fn time(&self) -> TimeRange {
        Windows::new(&self.range, self.grid).time()
    }

    async fn compute(self, shard: &Shard) -> Result<Bytes> {
        Ok(wire::encode(&self.run(shard).await?))
    }

    fn encoded(self) -> Option<Bytes> {
        Some(wire::encode(&Task::Samples(self)))
    }

    fn splice(&self, pieces: &[Piece]) -> Result<Option<Bytes>> {
        let mut all = Partials::default();
        for piece in pieces {
            for (labels, panes) in wire::decode::<Partials>(&piece.reply)?.into_groups() {
                let Some(panes) = panes.cut(piece) else { return Ok(None) };
                if !panes.is_empty() {
                    all.update(labels.iter(), |group| group.merge(panes));
                }
            }
        }
        Ok(Some(wire::encode(&all)))
    }
}
