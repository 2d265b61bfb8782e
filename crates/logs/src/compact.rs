//! Merges files in service order: settled blocks move as they are, and loose ones are regrouped.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use treering_columns::{LANES, Strings};
use treering_core::{FileMeta, FileWriter, Files, Result, tiers};

use crate::{
    block::Encoded,
    entry::Entry,
    overlap::{self, Opened, StreamNumbers},
    source::{Piece, Source},
    stream::Stream,
    writer::SegmentWriter,
};

const PARALLEL_INDEXES: usize = 16;
/// How many stored bytes are fetched at once.
const WINDOW_BYTES: u64 = 32 << 20;
/// Past this much decoded text, services are written before all their entries are in.
const MAX_PENDING_BYTES: usize = 96 << 20;

pub(crate) async fn compact(
    inputs: &[FileMeta],
    files: &Files,
    out: &FileWriter,
) -> Result<Vec<FileMeta>> {
    let sources = inputs.iter().map(|file| Source::file(files.passing(), file.clone()));
    let sources = stream::iter(sources.collect::<Vec<_>>()).buffered(PARALLEL_INDEXES);
    let sources: Vec<_> = sources.map_ok(Arc::new).try_collect().await?;
    let mut pieces: Vec<_> =
        sources.iter().flat_map(|source| Piece::select(source, |_| true)).collect();
    let mut numbers = StreamNumbers::default();
    numbers.assign(&mut pieces);
    overlap::find_rivals(&mut pieces, numbers.labels.len());
    pieces.sort_by_key(first_service);

    let mut writer = SegmentWriter::new(out, tiers::successor(inputs));
    let (mut pending, mut rest) = (Pending::default(), pieces.as_slice());
    while !rest.is_empty() {
        let mut bytes = 0;
        let count = rest.iter().take_while(|piece| {
            let fits = bytes < WINDOW_BYTES;
            bytes += u64::from(piece.source.index.blocks[piece.block].data.length);
            fits
        });
        let window;
        (window, rest) = rest.split_at(count.count());
        for (piece, fetched) in window.iter().zip(fetch(window).await?) {
            let is_crowded = pending.bytes > MAX_PENDING_BYTES;
            pending
                .write_before(if is_crowded { u32::MAX } else { first_service(piece) }, &mut writer)
                .await?;
            match fetched {
                Fetched::Moved(block) => writer.add_block(block).await?,
                Fetched::Opened(opened) => pending.add(piece, &opened)?,
            }
            tokio::task::yield_now().await;
        }
    }
    pending.write_before(u32::MAX, &mut writer).await?;
    writer.finish().await
}

fn first_service(piece: &Piece) -> u32 {
    piece.source.index.stream_of(piece.run(&piece.picks[0])).id.service()
}

enum Fetched {
    Moved(Encoded),
    Opened(Opened),
}

/// Fetches pieces of any sources, and returns them in the order given.
async fn fetch(window: &[Piece]) -> Result<Vec<Fetched>> {
    let mut by_source: Vec<_> = window.iter().enumerate().collect();
    by_source.sort_by_key(|(_, piece)| Arc::as_ptr(&piece.source).addr());
    let fetches = by_source.chunk_by(|a, b| a.1.shares_source(b.1)).map(fetch_from_one_source);
    let mut fetched: Vec<_> =
        try_join_all(fetches.collect::<Vec<_>>()).await?.into_iter().flatten().collect();
    fetched.sort_by_key(|(position, _)| *position);
    Ok(fetched.into_iter().map(|(_, fetched)| fetched).collect())
}

async fn fetch_from_one_source(pieces: &[(usize, &Piece)]) -> Result<Vec<(usize, Fetched)>> {
    let source = &pieces[0].1.source;
    let is_settled = |piece: &Piece| source.index.blocks[piece.block].settled;
    let (mut moving, opening): (Vec<_>, Vec<_>) =
        pieces.iter().copied().partition(|(_, piece)| is_settled(piece) && !piece.is_contested());
    let opened =
        overlap::open(&opening.iter().map(|(_, piece)| *piece).collect::<Vec<_>>()).await?;
    let mut fetched = Vec::new();
    for ((position, piece), opened) in opening.into_iter().zip(opened) {
        if is_settled(piece) && opened.repeats.is_empty() {
            moving.push((position, piece));
        } else {
            fetched.push((position, Fetched::Opened(opened)));
        }
    }

    let wanted: Vec<_> = moving.iter().map(|(_, piece)| (piece.block, [true; LANES + 1])).collect();
    for ((position, piece), [lanes @ .., data]) in
        moving.into_iter().zip(source.stored(&wanted).await?)
    {
        let index = &source.index;
        let runs =
            index.runs_of(piece.block).iter().map(|run| (index.stream_of(run).clone(), *run));
        let longest_id = index.blocks[piece.block].longest_id;
        let block = Encoded { runs: runs.collect(), data, lanes, longest_id, settled: true };
        fetched.push((position, Fetched::Moved(block)));
    }
    Ok(fetched)
}

/// Decoded entries whose service may yet get more.
#[derive(Default)]
struct Pending {
    streams: BTreeMap<Stream, Vec<DecodedRun>>,
    bytes: usize,
}

struct DecodedRun {
    texts: Arc<Strings>,
    /// Each entry's time, ordinal and place in `texts`.
    entries: Vec<(i64, u64, u32)>,
}

impl DecodedRun {
    fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let entries = self.entries.iter();
        entries.map(|&(time, ordinal, row)| Entry {
            time,
            ordinal,
            text: self.texts.get(row as usize),
        })
    }

    fn bytes(&self) -> usize {
        self.entries().map(|entry| entry.text.len() + size_of::<Entry<'_>>()).sum()
    }
}

impl Pending {
    fn add(&mut self, piece: &Piece, Opened { rows, repeats }: &Opened) -> Result<()> {
        let all: Vec<_> = (0..rows.times.len() as u32).collect();
        let texts = Arc::new(rows.texts(&all).map_err(|error| piece.source.blame(error))?);
        for run in piece.picks.iter().map(|pick| piece.run(pick)) {
            let kept = run.rows().filter(|&row| repeats.binary_search(&(row as u32)).is_err());
            let entries =
                kept.map(|row| (rows.times[row], rows.ordinal(row), row as u32)).collect();
            let decoded = DecodedRun { texts: texts.clone(), entries };
            self.bytes += decoded.bytes();
            self.streams
                .entry(piece.source.index.stream_of(run).clone())
                .or_default()
                .push(decoded);
        }
        Ok(())
    }

    async fn write_before(&mut self, end: u32, writer: &mut SegmentWriter<'_>) -> Result<()> {
        while let Some(service) = self.streams.keys().next().map(|stream| stream.id.service())
            && service < end
        {
            let mut runs = Vec::new();
            while let Some(next) = self.streams.first_entry()
                && next.key().id.service() == service
            {
                runs.push(next.remove_entry());
            }
            self.bytes -=
                runs.iter().flat_map(|(_, runs)| runs).map(DecodedRun::bytes).sum::<usize>();
            let streams = runs.iter().map(|(stream, runs)| {
                let mut entries: Vec<_> = runs.iter().flat_map(DecodedRun::entries).collect();
                entries.sort_by_key(|entry| entry.time);
                (stream.clone(), entries)
            });
            writer.add_service(&streams.collect::<Vec<_>>()).await?;
        }
        Ok(())
    }
}
