//! Which streams exist and how large they are. Blocks are read only at the edges of the time
//! range, and where a retry may have been stored twice.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use treering_core::{Labels, Matcher, Result, Shard, TimeRange};

use crate::{
    Blocks, Order, Scan, Select, Unit,
    entry::Form,
    output::{Kept, Projection},
    scan::plan,
};

const PARALLEL_UNITS: usize = 16;

/// One stream's share of a time range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamVolume {
    pub labels: Labels,
    pub blocks: u64,
    pub entries: u64,
    pub line_bytes: u64,
}

async fn plan_all(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
    form: Form,
) -> Result<Scan> {
    let (lines, metadata) = (form == Form::Digest, Some(Vec::new()));
    let select = Select { lines, metadata, ..Select::all(matchers.to_vec(), time) };
    plan(shard, select, Order::OldestFirst, form).await
}

fn read(units: Vec<Unit>) -> impl Stream<Item = Result<Blocks>> {
    stream::iter(units).map(Unit::read).buffer_unordered(PARALLEL_UNITS)
}

/// The matching streams that have an entry in `time`, in any order. Label names and values
/// follow from them.
pub async fn streams(shard: &Shard, matchers: &[Matcher], time: TimeRange) -> Result<Vec<Labels>> {
    let Scan { streams, mut units } = plan_all(shard, matchers, time, Form::Presence).await?;
    let mut present = vec![false; streams.len()];
    for Unit { pieces, time, .. } in &units {
        for (piece, pick) in pieces.iter().flat_map(|p| p.picks.iter().map(move |pick| (p, pick))) {
            let run = piece.run(pick);
            present[pick.stream as usize] |= time.contains(run.first) || time.contains(run.last);
        }
    }
    for unit in &mut units {
        unit.pieces.retain(|piece| piece.picks.iter().any(|pick| !present[pick.stream as usize]));
    }
    let mut undecided = read(units);
    while let Some(blocks) = undecided.try_next().await? {
        for block in blocks {
            block?.runs().iter().for_each(|run| present[run.stream] = true);
        }
    }
    Ok(streams.iter().zip(present).filter(|s| s.1).map(|s| s.0.clone()).collect())
}

/// Each run's stream, entries and bytes of lines.
fn sizes_of(kept: Kept<'_>, _: &Projection) -> Result<Vec<(usize, u64, u64)>> {
    let sizes = kept.runs.iter().map(|run| {
        let line_bytes = run.rows.clone().map(|row| kept.form.line_bytes(kept.text(row)));
        (run.stream, run.rows.len() as u64, line_bytes.sum())
    });
    Ok(sizes.collect())
}

/// The same streams with their exact sizes.
pub async fn volumes(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<StreamVolume>> {
    let Scan { streams, mut units } = plan_all(shard, matchers, time, Form::Digest).await?;
    let empty =
        |labels: &Labels| StreamVolume { labels: labels.clone(), ..StreamVolume::default() };
    let mut volumes: Vec<_> = streams.iter().map(empty).collect();
    let mut add = |stream: usize, entries: u64, line_bytes: u64| {
        let volume = &mut volumes[stream];
        volume.blocks += 1;
        volume.entries += entries;
        volume.line_bytes += line_bytes;
    };
    for unit in &mut units {
        unit.take_tallies(|tally| {
            add(tally.stream, tally.entries, tally.line_bytes);
            true
        });
    }
    let mut rest = read(units);
    while let Some(mut blocks) = rest.try_next().await? {
        while let Some(sizes) = blocks.next_as(sizes_of).transpose()? {
            sizes.into_iter().for_each(|(stream, entries, bytes)| add(stream, entries, bytes));
            tokio::task::yield_now().await;
        }
    }
    volumes.retain(|volume| volume.entries > 0);
    Ok(volumes)
}
