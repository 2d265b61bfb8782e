//! Chooses how each kind of task uses again what it has computed before.

use std::ops::Range;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use treering_core::{Result, Signal, TimeRange, Timestamp, wire};
use treering_engine::{
    Shard,
    results::{Match, Page, Piece, Stepped, Whole},
};
use treering_files::Weigh;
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
                if samples.suits_seconds()?
                    && let Some(reply) = samples.by_seconds(&shard).await?
                {
                    return Ok(wire::encode(&reply));
                } else if samples.grid.is_numbered(1) {
                    return shard.reusing(samples).await;
                }
                samples.time()
            }
            Task::Entries(entries)
                if entries.order == Order::NewestFirst
                    && !entries.logs.stages.iter().any(has_template) =>
            {
                return newest(&shard, &entries).await;
            }
            Task::Entries(entries) => return Ok(wire::encode(&search(&shard, entries).await?)),
            Task::Streams(streams) => streams.time,
            _ => return compute(shard, task).await,
        };
        shard.reusing(Whole { signal: Signal::Logs, time, task, compute }).await
    };
    reply.boxed()
}

async fn newest(shard: &Shard, entries: &Entries) -> Result<Bytes> {
    let limit = entries.limit;
    let search = |time| async move {
        // Other lines may share the time of the last one found. One more shows that none shares the limit's.
        let mut matches =
            search(shard, Entries { time, limit: limit + 1, ..entries.clone() }).await?;
        matches.drain(..matches.len().saturating_sub(limit + 1));
        let complete_from =
            if matches.len() > limit { matches[0].time.plus_nanos(1) } else { time.start };
        Ok(Page { matches, complete_from })
    };
    let reply = |found: Vec<&Entry>| wire::encode(&found[found.len().saturating_sub(limit)..]);
    shard.newest((Signal::Logs, entries.time), (&entries.logs, limit), search, reply).await
}

impl Weigh for Entry {
    fn weight_bytes(&self) -> usize {
        self.bytes()
    }
}

impl Match for Entry {
    fn time(&self) -> Timestamp {
        self.time
    }
}

/// At least the task's entries, oldest first. Other nodes may search stretches of its time.
async fn search(shard: &Shard, entries: Entries) -> Result<Vec<Entry>> {
    if shard.databases.helpers().is_none() {
        return entries.run(shard).await;
    }
    let within = |time| wire::encode(&Task::Entries(Entries { time, ..entries.clone() }));
    let mut found = Vec::<Entry>::new();
    let take = |reply: Bytes| {
        found.append(&mut wire::decode(&reply)?);
        Ok(found.len() >= entries.limit)
    };
    shard
        .search((entries.time, entries.order == Order::NewestFirst), compute, within, take)
        .await?;
    found.sort();
    Ok(found)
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
