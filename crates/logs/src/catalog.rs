//! Which streams exist and how large they are. Blocks are read only at the edges of the time
//! range, and where a retry may have been stored twice.

use futures::{StreamExt, TryStreamExt, stream};
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use treering_core::{Charge, Labels, Matcher, Result, TimeRange, budget::give_way};
use treering_engine::Shard;

use crate::{
    Order, Scan, Scans, Select, Totals, Unit,
    entry::line_of,
    output::{Kept, Projection},
    overlap::{self, Opened},
    piece::Piece,
    rows::Columns,
    survey::{Found, Survey},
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

/// Shows `visit` the matching streams that have an entry in `time`, in any order and often more
/// than once. It holds only a few files' streams at a time.
pub async fn each_stream(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
    mut visit: impl FnMut(&Labels) -> Result<()>,
) -> Result<()> {
    let survey =
        Survey::new(shard, Select::all(matchers.to_vec(), time), Order::OldestFirst).await?;
    let Found { heads, charge: _charge, mut candidates } = survey.find().await?;
    for (place, pieces) in heads {
        let streams = present_streams(pieces, survey.time_in(place.database)).await?;
        streams.iter().try_for_each(&mut visit)?;
    }
    survey.list_streams(&mut candidates, &mut visit).await?;
    candidates.retain(|candidate| !candidate.partitions.is_empty());
    let mut files = survey.load(candidates, present_streams);
    while let Some((_, streams)) = files.try_next().await? {
        streams.iter().try_for_each(&mut visit)?;
    }
    Ok(())
}

async fn present_streams(mut pieces: Vec<Piece>, time: TimeRange) -> Result<Vec<Labels>> {
    let mut found = Vec::new();
    for piece in Vec::from_iter(pieces.extract_if(.., |piece| !piece.holes.is_empty())) {
        let Opened { rows, repeats } = overlap::open(&[&piece], Columns::TIMES).await?.remove(0);
        let is_kept = |row: usize| repeats.binary_search(&(row as u32)).is_err();
        let present = piece.runs().filter(|run| rows.within(run, time).any(is_kept));
        found.extend(present.map(|run| piece.source.index.stream_of(run).labels.clone()));
    }
    for pieces in pieces.chunk_by(Piece::shares_source) {
        let source = &pieces[0].source;
        let mut present = vec![false; source.index.streams.len()];
        for run in pieces.iter().flat_map(Piece::runs) {
            present[run.stream as usize] |= time.contains(run.first) || time.contains(run.last);
        }
        let undecided = pieces.iter().filter(|p| p.runs().any(|run| !present[run.stream as usize]));
        let undecided: Vec<_> = undecided.collect();
        let blocks: Vec<_> = undecided.iter().map(|piece| piece.block).collect();
        for (piece, rows) in undecided.iter().zip(source.open(&blocks, Columns::TIMES).await?) {
            for run in piece.runs() {
                present[run.stream as usize] |= !rows.within(run, time).is_empty();
            }
        }
        let streams = source.index.streams.iter().zip(present);
        found.extend(streams.filter(|stream| stream.1).map(|stream| stream.0.labels.clone()));
    }
    Ok(found)
}

/// Each run's stream, entries and bytes of lines.
fn sizes_of(kept: Kept<'_>, _: &Projection) -> Result<Vec<(usize, u64, u64)>> {
    let sizes = kept.runs.iter().map(|run| {
        let line_bytes = run.rows.clone().map(|row| line_of(kept.text(row)).len() as u64);
        (run.stream, run.rows.len() as u64, line_bytes.sum())
    });
    Ok(sizes.collect())
}

/// The streams that match and have lines in `time`, with their exact sizes.
pub async fn volumes(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<StreamVolume>> {
    let select = Select { metadata: Some(Vec::new()), ..Select::all(matchers.to_vec(), time) };
    let mut volumes = HashMap::<_, StreamVolume>::new();
    let mut charge = Charge::new(&shard.query);
    let mut add = |more: StreamVolume| {
        if let Some(volume) = volumes.get_mut(&more.labels) {
            volume.blocks += more.blocks;
            volume.entries += more.entries;
            volume.line_bytes += more.line_bytes;
        } else if more.entries > 0 {
            charge.add(size_of::<StreamVolume>() + more.labels.packed().len())?;
            volumes.insert(more.labels.clone(), more);
        }
        Result::<_>::Ok(())
    };
    let take = |labels: &Labels, totals: &[Totals<'_>]| {
        let entries = totals.iter().flat_map(|level| level.lines).sum::<i64>() as u64;
        let line_bytes = totals.iter().flat_map(|level| level.line_bytes).sum::<i64>() as u64;
        add(StreamVolume { labels: labels.clone(), blocks: 1, entries, line_bytes }).map(|()| true)
    };
    let mut scans = Scans::summing(shard, select, |_| true, take).await?;
    while let Some(scan) = scans.next(time).await? {
        volumes_in(scan).await?.into_iter().try_for_each(&mut add)?;
    }
    Ok(volumes.into_values().collect())
}

async fn volumes_in(Scan { streams, mut units }: Scan) -> Result<Vec<StreamVolume>> {
    let empty =
        |labels: &Labels| StreamVolume { labels: labels.clone(), ..StreamVolume::default() };
    let mut volumes: Vec<_> = streams.iter().map(empty).collect();
    let mut add = |stream: usize, entries: u64, line_bytes: u64| {
        let volume = &mut volumes[stream];
        volume.blocks += 1;
        volume.entries += entries;
        volume.line_bytes += line_bytes;
    };
    let settling: Vec<_> = units.iter_mut().map(Unit::settle_contests).collect();
    stream::iter(settling).buffer_unordered(PARALLEL_UNITS).try_collect::<()>().await?;
    for unit in &mut units {
        unit.take_tallies(|tally| {
            add(tally.stream, tally.entries, tally.line_bytes);
            true
        });
    }
    let mut rest = stream::iter(units).map(Unit::read).buffer_unordered(PARALLEL_UNITS);
    while let Some(mut blocks) = rest.try_next().await? {
        while let Some(sizes) = blocks.next_as(sizes_of).transpose()? {
            sizes.into_iter().for_each(|(stream, entries, bytes)| add(stream, entries, bytes));
            give_way().await;
        }
    }
    Ok(volumes)
}
