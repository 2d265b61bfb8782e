//! Which streams exist and how large they are. Blocks are read only at the edges of the time
//! range, and where a retry may have been stored twice.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use treering_core::{Labels, Matcher, Result, Shard, TimeRange};

use crate::{Blocks, Order, Prefilter, Scan, Select, Unit, entry::Form, scan::plan};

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
    let (matchers, lines) = (matchers.to_vec(), form == Form::Digest);
    let select = Select { matchers, time, prefilter: Prefilter::All, lines, metadata: false };
    plan(shard, select, Order::OldestFirst, form).await
}

fn read(units: Vec<Unit>) -> impl Stream<Item = Result<Blocks>> {
    stream::iter(units).map(Unit::read).buffer_unordered(PARALLEL_UNITS)
}

/// The matching streams that have an entry in `time`, in label order. Label names and values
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
    let mut found: Vec<_> =
        streams.iter().zip(present).filter(|s| s.1).map(|s| s.0.clone()).collect();
    found.sort_unstable();
    Ok(found)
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
        while let Some(kept) = blocks.next_as(|kept, _| Ok(kept)).transpose()? {
            for run in &kept.runs {
                let line_bytes = run.rows.clone().map(|row| kept.form.line_bytes(kept.text(row)));
                add(run.stream, run.rows.len() as u64, line_bytes.sum());
            }
            tokio::task::yield_now().await;
        }
    }
    volumes.retain(|volume| volume.entries > 0);
    volumes.sort_unstable_by(|a, b| a.labels.cmp(&b.labels));
    Ok(volumes)
}
