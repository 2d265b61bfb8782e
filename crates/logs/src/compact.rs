//! Merges files or unflushed blocks in service order: settled blocks move as they are, and loose ones are regrouped.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use treering_columns::Strings;
use treering_core::{ErasedByTenant, FileMeta, Result, Timestamp, budget::give_way};
use treering_files::{FileWriter, Files};

use crate::{
    block::{COLUMNS, Encoded, Finished},
    entry::Entry,
    id_set::IdSetWriter,
    number_index::MovedNumbers,
    overlap::{self, Opened, StreamNumbers},
    part::Service,
    piece::Piece,
    rows::{Columns, Times},
    source::{Held, Source},
    stream::Stream,
    summary::Summary,
    writer::SegmentWriter,
};

const PARALLEL_INDEXES: usize = 16;
/// How many stored bytes are fetched at once.
const WINDOW_BYTES: usize = 8 << 20;
/// How many rows' times are decoded at once. They may be stored in next to nothing.
const WINDOW_ROWS: usize = 2 << 20;
/// Past this much decoded text, services are written before all their entries are in.
const MAX_PENDING_BYTES: usize = 48 << 20;

pub(crate) async fn compact(
    inputs: &[FileMeta],
    (meta, floor): (FileMeta, Timestamp),
    erased: &ErasedByTenant,
    files: &Files,
    out: &FileWriter,
) -> Result<Vec<FileMeta>> {
    let files = files.passing();
    let sources = inputs.iter().map(|file| sources_of(&files, file)).collect::<Vec<_>>();
    let sources: Vec<_> = stream::iter(sources).buffered(PARALLEL_INDEXES).try_collect().await?;
    let mut numbers = MovedNumbers::default();
    for (file, partitions) in inputs.iter().zip(&sources) {
        numbers.add_input(&files, file, partitions.iter().map(|source| &*source.index));
    }
    let ids = IdSetWriter::merging(&files, inputs);
    merge(&sources.concat(), (meta, ids, numbers), (floor, erased), out).await
}

pub(crate) async fn sources_of(files: &Files, file: &FileMeta) -> Result<Vec<Arc<Source>>> {
    let summary = Summary::of(file).map_err(|error| files.blame(file, error))?;
    Source::of_file(files, file, &summary.partitions).await
}

pub(crate) fn count_repeats(repeats: u64) {
    metrics::counter!("treering_repeated_lines_total").increment(repeats);
}

/// Writes the entries of sources, given oldest first, as files with the level and sequence of `meta`.
/// It leaves out those from before `floor`, and those that are erased.
pub(crate) async fn merge(
    sources: &[Arc<Source>],
    (meta, ids, mut moved_numbers): (FileMeta, IdSetWriter, MovedNumbers),
    (floor, erased): (Timestamp, &ErasedByTenant),
    out: &FileWriter,
) -> Result<Vec<FileMeta>> {
    let mut pieces: Vec<_> =
        sources.iter().flat_map(|source| Piece::select(source, |_| true)).collect();
    if !erased.is_empty() {
        pieces.iter_mut().for_each(|piece| piece.erase(|tenant| erased.get(tenant)));
        pieces.retain(|piece| !piece.picks.is_empty());
    }
    let mut numbers = StreamNumbers::default();
    numbers.assign(&mut pieces).await;
    overlap::find_rivals(&mut pieces, numbers.labels.len()).await;
    drop(numbers);
    pieces.sort_by_cached_key(first_service);

    let stored_bytes = |Piece { source, block, .. }: &Piece| {
        let stored =
            source.index.blocks[*block].columns.iter().map(|extent| extent.length as usize).sum();
        source.held().get(*block).map_or(stored, Held::memory_bytes)
    };
    let expected_bytes = pieces.iter().map(stored_bytes).sum();
    let mut writer = SegmentWriter::new(out, meta, ids, expected_bytes);
    let mut repeats = 0;
    let mut pending = Pending { floor, ..Pending::default() };
    let mut rest = pieces.as_slice();
    let [window_bytes, window_rows, pending_bytes] =
        [WINDOW_BYTES, WINDOW_ROWS, MAX_PENDING_BYTES].map(|size| out.workspace().scaled(size));
    while !rest.is_empty() {
        let mut bytes = 0;
        let mut rows = 0;
        let count = rest.iter().take_while(|piece| {
            let fits = bytes < window_bytes && rows < window_rows;
            if piece.is_contested() || !piece.source.index.blocks[piece.block].settled {
                rows += piece.runs().map(|run| run.count as usize).sum::<usize>();
            }
            bytes += stored_bytes(piece);
            fits
        });
        let window;
        (window, rest) = rest.split_at(count.count());
        let fetched = fetch(window, floor).await?;
        let moved = window.iter().zip(&fetched).filter(|pair| matches!(pair.1, Fetched::Moved(_)));
        let moved = Vec::from_iter(moved.map(|(piece, _)| piece));
        moved_numbers.fetch(moved.into_iter()).await?;
        for (piece, fetched) in window.iter().zip(fetched) {
            let numbers = moved_numbers.take(piece);
            let is_crowded = pending.bytes > pending_bytes;
            pending
                .write_before(if is_crowded { u32::MAX } else { first_service(piece) }, &mut writer)
                .await?;
            match fetched {
                Fetched::Moved(mut block) => {
                    block.entry.numbers = block.entry.numbers.or(numbers.map(Arc::new));
                    writer.add_block(*block).await?;
                }
                Fetched::Opened(opened) => {
                    repeats += opened.repeats.len() as u64;
                    pending.add(piece, opened)?;
                }
            }
            give_way().await;
        }
    }
    pending.write_before(u32::MAX, &mut writer).await?;
    writer.finish().await.inspect(|_| count_repeats(repeats))
}

fn first_service(piece: &Piece) -> u32 {
    piece.source.index.stream_of(piece.run(&piece.picks[0])).id.service()
}

enum Fetched {
    Moved(Box<Encoded>),
    Opened(Opened),
}

/// Fetches pieces of any sources, and returns them in the order given.
async fn fetch(window: &[Piece], floor: Timestamp) -> Result<Vec<Fetched>> {
    let mut by_source: Vec<_> = window.iter().enumerate().collect();
    by_source.sort_by_key(|(_, piece)| Arc::as_ptr(&piece.source).addr());
    let fetches = by_source
        .chunk_by(|a, b| a.1.shares_source(b.1))
        .map(|of_source| fetch_from_one_source(of_source, floor));
    let mut fetched: Vec<_> =
        try_join_all(fetches.collect::<Vec<_>>()).await?.into_iter().flatten().collect();
    fetched.sort_by_key(|(position, _)| *position);
    Ok(fetched.into_iter().map(|(_, fetched)| fetched).collect())
}

async fn fetch_from_one_source<'a>(
    pieces: &[(usize, &'a Piece)],
    floor: Timestamp,
) -> Result<Vec<(usize, Fetched)>> {
    let source = &pieces[0].1.source;
    let is_settled = |piece: &Piece| {
        source.index.blocks[piece.block].settled && piece.time().start >= floor && piece.is_whole()
    };
    let (mut moving, opening): (Vec<_>, Vec<_>) =
        pieces.iter().copied().partition(|(_, piece)| is_settled(piece) && !piece.is_contested());
    let (settled, loose): (Vec<_>, Vec<_>) =
        opening.into_iter().partition(|member| is_settled(member.1));
    let open = |some: &[(usize, &'a Piece)], columns| {
        let pieces: Vec<_> = some.iter().map(|(_, piece)| *piece).collect();
        async move { overlap::open(&pieces, columns).await }
    };
    // A settled block's text is opened only if it turns out to hold a repeat.
    let mut opening = loose;
    for (member, opened) in settled.iter().zip(open(&settled, Columns::TIMES).await?) {
        if opened.repeats.is_empty() { moving.push(*member) } else { opening.push(*member) }
    }

    let wanted: Vec<_> =
        moving.iter().map(|(_, piece)| (&**source, piece.block, [true; COLUMNS])).collect();
    let (opened, stored) =
        futures::try_join!(open(&opening, Columns::DEFERRED_TEXT), Source::stored(&wanted))?;
    let positions = opening.iter().map(|(position, _)| *position);
    let mut fetched: Vec<_> = positions.zip(opened.into_iter().map(Fetched::Opened)).collect();
    for ((position, piece), content) in moving.into_iter().zip(stored) {
        let entry = source.index.blocks[piece.block].clone();
        let block = Finished { entry, runs: source.index.streams_and_runs(piece.block), content };
        fetched.push((position, Fetched::Moved(block.into())));
    }
    Ok(fetched)
}

/// Decoded entries whose service may yet get more.
#[derive(Default)]
struct Pending<'a> {
    services: BTreeMap<u32, Vec<DecodedRun<'a>>>,
    bytes: usize,
    floor: Timestamp,
}

struct DecodedRun<'a> {
    stream: &'a Stream,
    rows: Range<usize>,
    block: Arc<DecodedBlock>,
}

struct DecodedBlock {
    texts: Arc<Strings>,
    times: Arc<Times>,
    repeats: Vec<u32>,
}

impl DecodedRun<'_> {
    fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let DecodedBlock { texts, times, repeats } = &*self.block;
        let kept = self.rows.clone().filter(|&row| repeats.binary_search(&(row as u32)).is_err());
        kept.map(|row| Entry {
            time: times.nanos[row],
            ordinal: times.ordinal(row),
            text: texts.get(row),
            edge: times.edge(row),
        })
    }

    fn bytes(&self) -> usize {
        let texts = &self.block.texts;
        let Range { start, end } = self.rows.clone();
        texts.span(end - 1).end - texts.span(start).start + self.rows.len() * size_of::<Entry<'_>>()
    }
}

impl<'a> Pending<'a> {
    fn add(&mut self, piece: &'a Piece, Opened { rows, repeats }: Opened) -> Result<()> {
        let texts = rows.all_texts().map_err(|error| piece.source.blame(error))?;
        let block = Arc::new(DecodedBlock { texts, times: rows.times, repeats });
        for run in piece.runs() {
            let stream = piece.source.index.stream_of(run);
            let decoded = DecodedRun { stream, rows: run.rows(), block: block.clone() };
            self.bytes += decoded.bytes();
            self.services.entry(stream.id.service()).or_default().push(decoded);
        }
        Ok(())
    }

    async fn write_before(&mut self, end: u32, writer: &mut SegmentWriter<'_>) -> Result<()> {
        while let Some(first) = self.services.first_entry().filter(|first| *first.key() < end) {
            let mut runs = first.remove();
            self.bytes -= runs.iter().map(DecodedRun::bytes).sum::<usize>();
            runs.sort_by_key(|run| run.stream);
            let mut service = Service::default();
            service.entries.reserve(runs.iter().map(|run| run.rows.len()).sum());
            for runs in runs.chunk_by(|a, b| a.stream == b.stream) {
                let start = service.entries.len();
                let entries = runs.iter().flat_map(DecodedRun::entries);
                service.entries.extend(entries.filter(|entry| entry.time >= self.floor.0));
                if service.entries.len() == start {
                    continue;
                }
                service.entries[start..].sort_by_key(|entry| entry.time);
                service.streams.push((runs[0].stream.clone(), service.entries.len()));
            }
            if !service.entries.is_empty() {
                writer.add_service(&service).await?;
            }
            give_way().await;
        }
        Ok(())
    }
}
