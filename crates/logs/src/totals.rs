//! Lines and bytes by stream, level and minute, for all the files of one compaction.
//!
//! They are summed from the blocks that are written, each of which has its own, so they are right
//! whatever the compaction dropped. A minute ends with its whole number, as a window of LogQL does.

use std::{collections::BTreeMap, ops::Range};

use hashbrown::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_columns::{
    Effort, Encoder, MAX_ROWS,
    cursor::{damaged, put_varint, take_count},
    decode_integers, decode_strings,
};
use treering_core::{
    Extent, FileBuilder, Labels, LabelsRef, Result, TimeRange, Timestamp, Workspace,
    budget::give_way,
};

use crate::{
    index::{RunEntry, columns, decode_streams, encode_streams},
    levels::{Levels, NAMES},
    rows::Times,
    stream::Stream,
};

pub const MINUTE_NANOS: i64 = Timestamp::from_minutes(1).0;
/// The minutes in a cell of each of a page's tables.
pub const CELL_MINUTES: [i64; 3] = [1, 10, 60];
const PAGE_CELLS: usize = 128 << 10;
/// A compaction holds no more cells than this. At that, it gives up its finest table.
const MAX_CELLS: usize = 3 << 20;
const CELLS_PER_STREAM: usize = 16;
const CELLS_PER_SERIES: usize = 10;
/// A level's text is held once as a key, and about twice more while it is encoded.
const LEVEL_BYTES_PER_CELL: usize = size_of::<Cell>() / 3;
/// The finest tables are left out while all take over this share of the files, and over [`ALWAYS_BYTES`].
const MAX_SHARE: usize = 25;
const ALWAYS_BYTES: usize = 16 << 10;

/// A run's rows of one minute and one kind of level.
pub(crate) struct BlockCell {
    run: usize,
    minute: i64,
    kind: usize,
    pub sum: u32,
}

/// Sums `amount` over each cell of a block. Their order is part of the storage format.
#[inline]
pub(crate) fn each_cell<'a>(
    runs: impl Iterator<Item = &'a RunEntry>,
    times: &Times,
    levels: &Levels,
    amount: impl Fn(usize) -> u32,
    mut visit: impl FnMut(BlockCell),
) {
    let mut sums = vec![None; levels.values.len()];
    let mut kinds = Vec::new();
    for (run, entry) in runs.enumerate() {
        let mut rows = entry.rows().peekable();
        while let Some(&first) = rows.peek() {
            let minute = Timestamp(times.nanos[first]).minute();
            while let Some(row) =
                rows.next_if(|&row| times.nanos[row] <= Timestamp::from_minutes(minute).0)
            {
                let kind = levels.kinds[row] as usize;
                *sums[kind].get_or_insert_with(|| (kinds.push(kind), 0).1) += amount(row);
            }
            for kind in kinds.drain(..) {
                visit(BlockCell { run, minute, kind, sum: sums[kind].take().unwrap_or(0) });
            }
        }
    }
}

/// The totals of some services in a row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TotalsPage {
    pub streams: Extent,
    pub cells: [Option<Extent>; 3],
    pub first_service: u32,
    pub last_service: u32,
}

/// A minute, its lines and their bytes. One block's fit in 32 bits.
type Cell = (i32, u32, u32);

struct StreamCells {
    time: TimeRange,
    /// By the packed metadata of their level.
    series: BTreeMap<String, Vec<Cell>>,
}

#[derive(Default)]
pub(crate) struct TotalsWriter {
    streams: HashMap<Stream, StreamCells>,
    cells: usize,
    /// The memory of its series and their levels, in cells. No coarser table frees it.
    series_cells: usize,
    /// The first of [`CELL_MINUTES`] that it can still make.
    finest: usize,
}

impl TotalsWriter {
    /// Adds a block, given its column of levels. `None` if the files can have no totals.
    pub fn with(
        mut self,
        runs: &[(Stream, RunEntry)],
        mut stored: &[u8],
        workspace: Workspace,
    ) -> Option<Self> {
        let entries = runs.iter().map(|run| run.1).collect_vec();
        let times = Times::decode_rounded(&mut stored, &entries).ok()?;
        let levels = Levels::decode(&mut stored, times.nanos.len()).ok()?;
        let mut cells = Vec::new();
        each_cell(entries.iter(), &times, &levels, |_| 1, |cell| cells.push(cell));
        // A block of format 2 ends here.
        let sizes = decode_integers(&mut stored, cells.len()).ok()?;
        let mut names = vec![String::new(); levels.values.len()];
        for (packed, values) in names.iter_mut().zip(&levels.values) {
            for (name, value) in NAMES.iter().zip(values).filter(|field| !field.1.is_empty()) {
                Labels::pack(packed, name, str::from_utf8(value).ok()?);
            }
        }
        let mut cells = cells.into_iter().zip(sizes).collect_vec();
        for cells in cells.chunk_by_mut(|a, b| a.0.run == b.0.run) {
            let (stream, run) = &runs[cells[0].0.run];
            let empty = StreamCells { time: TimeRange::EMPTY, series: BTreeMap::new() };
            let of_stream = self.streams.entry(stream.clone()).or_insert(empty);
            of_stream.time = of_stream.time.hull(run.time());
            cells.sort_by_key(|cell| cell.0.kind);
            for cells in cells.chunk_by(|a, b| a.0.kind == b.0.kind) {
                let series = of_stream
                    .series
                    .entry(names[cells[0].0.kind].clone())
                    .or_insert_with_key(|level| {
                        self.series_cells += CELLS_PER_SERIES + level.len() / LEVEL_BYTES_PER_CELL;
                        Vec::new()
                    });
                series.extend(
                    cells.iter().map(|(cell, size)| (cell.minute as i32, cell.sum, *size as u32)),
                );
            }
        }
        self.cells += cells.len();
        let most_cells = workspace.scaled(MAX_CELLS);
        if self.series_cells > 2 * most_cells {
            return None;
        }
        while self.cells + CELLS_PER_STREAM * self.streams.len() > most_cells {
            self = self.coarsened()?;
        }
        Some(self)
    }

    fn coarsened(mut self) -> Option<Self> {
        self.finest += 1;
        self.cells = 0;
        let minutes = *CELL_MINUTES.get(self.finest)?;
        for cells in self.streams.values_mut().flat_map(|stream| stream.series.values_mut()) {
            let number = |cell: Cell| cell_of(cell.0.into(), minutes);
            let join = |a: Cell, b: Cell| match a.1.checked_add(b.1).zip(a.2.checked_add(b.2)) {
                Some((lines, bytes)) if number(a) == number(b) => Ok((a.0, lines, bytes)),
                _ => Err((a, b)),
            };
            *cells = cells.iter().copied().sorted().coalesce(join).collect();
            self.cells += cells.len();
        }
        Some(self)
    }

    /// Appends the pages for files that have `file_bytes` so far, unless they are too large for them.
    pub async fn write(self, file_bytes: usize, file: &mut FileBuilder) -> Vec<TotalsPage> {
        let mut streams = self.streams.into_iter().collect_vec();
        streams.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let mut pages = Vec::new();
        let mut cells = 0;
        let room = ALWAYS_BYTES.max(file_bytes / MAX_SHARE);
        let mut sizes = [0; 4];
        let mut finest = self.finest;
        let fills_page = |(_, stream): &(Stream, StreamCells)| {
            cells += CELLS_PER_STREAM + stream.series.values().map(Vec::len).sum::<usize>();
            cells >= PAGE_CELLS && std::mem::take(&mut cells) > 0
        };
        for streams in streams.split_inclusive_mut(fills_page) {
            let stored = encode(streams, finest);
            sizes.iter_mut().zip(&stored).for_each(|(size, part)| *size += part.len());
            let fits = |table: &usize| sizes[0] + sizes[1 + table..].iter().sum::<usize>() <= room;
            let Some(table) = (finest..CELL_MINUTES.len()).find(fits) else { return Vec::new() };
            finest = table;
            pages.push((stored, [0, streams.len() - 1].map(|at| streams[at].0.id.service())));
            give_way().await;
        }
        // A look-up of labels reads only the streams, in one request.
        let streams = pages.iter().map(|(stored, _)| file.push(&stored[0])).collect_vec();
        let page =
            |((stored, [first_service, last_service]), streams): (([Vec<u8>; 4], [u32; 2]), _)| {
                TotalsPage {
                    streams,
                    cells: [0, 1, 2].map(|at| (at >= finest).then(|| file.push(&stored[1 + at]))),
                    first_service,
                    last_service,
                }
            };
        pages.into_iter().zip(streams).map(page).collect()
    }
}

fn encode(streams: &mut [(Stream, StreamCells)], finest: usize) -> [Vec<u8>; 4] {
    let mut encoder = Encoder::new(Effort::Tight);
    let mut head = Vec::new();
    put_varint(&mut head, streams.len() as u64);
    encode_streams(
        &streams.iter().map(|stream| stream.0.clone()).collect_vec(),
        &mut encoder,
        &mut head,
    );
    let times = || streams.iter().map(|stream| stream.1.time);
    encoder.integers(&times().map(|stream| stream.start.0).collect_vec(), &mut head);
    encoder.integers(
        &times().map(|stream| stream.end.0.wrapping_sub(stream.start.0)).collect_vec(),
        &mut head,
    );
    let mut all = [head, Vec::new(), Vec::new(), Vec::new()];
    for (table, minutes) in all[1..].iter_mut().zip(CELL_MINUTES).skip(finest) {
        *table = encode_cells(streams, minutes, &mut encoder);
    }
    all
}

/// The number of the cell of so many minutes that has `minute`. It too ends with its number.
pub(crate) fn cell_of(minute: i64, minutes: i64) -> i64 {
    (minute - 1).div_euclid(minutes) + 1
}

fn encode_cells(
    streams: &mut [(Stream, StreamCells)],
    minutes: i64,
    encoder: &mut Encoder,
) -> Vec<u8> {
    let number = |cell: &Cell| cell_of(cell.0.into(), minutes);
    let mut body = Vec::new();
    let [mut lengths, mut firsts, mut steps, mut lines, mut bytes] =
        [const { Vec::<i64>::new() }; 5];
    for cells in streams.iter_mut().flat_map(|stream| stream.1.series.values_mut()) {
        cells.sort_by_key(|cell| cell.0);
        let start = steps.len();
        let mut minute = number(&cells[0]);
        firsts.push(minute);
        for cells in cells.chunk_by(|a, b| number(a) == number(b)) {
            steps.push(number(&cells[0]) - std::mem::replace(&mut minute, number(&cells[0])));
            lines.push(cells.iter().map(|cell| i64::from(cell.1)).sum());
            bytes.push(cells.iter().map(|cell| i64::from(cell.2)).sum());
        }
        lengths.push((steps.len() - start) as i64);
    }
    let levels = streams.iter().flat_map(|stream| stream.1.series.keys()).map(String::as_bytes);
    encoder.integers(
        &streams.iter().map(|stream| stream.1.series.len() as i64).collect_vec(),
        &mut body,
    );
    encoder.strings(&levels.collect_vec(), &mut body);
    for column in [lengths, firsts, steps, lines, bytes] {
        encoder.integers(&column, &mut body);
    }
    body
}

/// A page's streams, each with the times of its lines.
pub(crate) fn decode_page_streams(mut stored: &[u8]) -> Result<Vec<(Stream, TimeRange)>> {
    let count = take_count(&mut stored, MAX_ROWS)?;
    let streams = decode_streams(&mut stored, count)?;
    let [starts, lengths] = columns(&mut stored, count)?;
    let time = |(start, length): (i64, i64)| {
        TimeRange::new(Timestamp(start), Timestamp(start.wrapping_add(length)))
    };
    Ok(streams.into_iter().zip(starts.into_iter().zip(lengths).map(time)).collect())
}

/// A page's cells.
pub(crate) struct Cells {
    /// Where each stream's series lie, and each series' cells.
    streams: Vec<Range<usize>>,
    series: Vec<(String, Range<usize>)>,
    cell_minutes: i64,
    minutes: Vec<i64>,
    lines: Vec<i64>,
    bytes: Vec<i64>,
}

/// One stream's lines of one level, by minute.
pub struct Totals<'a> {
    /// The lines' `detected_level` and `level`.
    pub metadata: LabelsRef<'a>,
    /// Each cell's last [minute](Timestamp::minute). They rise.
    pub minutes: &'a [i64],
    pub lines: &'a [i64],
    /// Empty unless lines were selected.
    pub line_bytes: &'a [i64],
}

/// Takes a column of lengths, and returns the stretches that they make and their sum.
fn take_stretches(input: &mut &[u8], count: usize) -> Result<(Vec<Range<usize>>, usize)> {
    let lengths = decode_integers(input, count)?;
    let mut end = 0usize;
    let stretch = |length| std::mem::replace(&mut end, length)..end;
    let ends = lengths.iter().scan(0usize, |end, &length| {
        *end = end.saturating_add(length as usize);
        Some(*end)
    });
    let stretches = ends.map(stretch).collect();
    if end <= MAX_CELLS { Ok((stretches, end)) } else { Err(damaged("a page of totals")) }
}

impl Cells {
    pub fn decode(
        mut stored: &[u8],
        streams: usize,
        cell_minutes: i64,
        with_bytes: bool,
    ) -> Result<Self> {
        let input = &mut stored;
        let (streams, series) = take_stretches(input, streams)?;
        let levels = decode_strings(input, series)?;
        let (stretches, cells) = take_stretches(input, series)?;
        let firsts = decode_integers(input, series)?;
        let [mut minutes, lines] = columns(input, cells)?;
        let bytes = if with_bytes { decode_integers(input, cells)? } else { Vec::new() };
        let mut series = Vec::new();
        for ((level, cells), mut minute) in levels.iter().zip(stretches).zip(firsts) {
            for step in &mut minutes[cells.clone()] {
                minute = minute.wrapping_add(*step);
                *step = minute.wrapping_mul(cell_minutes);
            }
            let level = String::from_utf8(level.into()).map_err(|_| damaged("a level"))?;
            series.push((level, cells));
        }
        Ok(Self { streams, series, cell_minutes, minutes, lines, bytes })
    }

    /// The stream's totals in the minutes that `time` touches, for each level that has any.
    pub fn of(&self, stream: usize, time: TimeRange) -> Vec<Totals<'_>> {
        let last_minute =
            |time: Timestamp| cell_of(time.minute(), self.cell_minutes) * self.cell_minutes;
        let wanted = last_minute(time.start)..=last_minute(time.end.plus_nanos(-1));
        let each = self.series[self.streams[stream].clone()].iter().map(|(level, cells)| {
            let all = &self.minutes[cells.clone()];
            let within = cells.start + all.partition_point(|minute| minute < wanted.start())
                ..cells.start + all.partition_point(|minute| minute <= wanted.end());
            Totals {
                metadata: LabelsRef::from_packed(level),
                minutes: &self.minutes[within.clone()],
                lines: &self.lines[within.clone()],
                line_bytes: self.bytes.get(within).unwrap_or_default(),
            }
        });
        each.filter(|totals| !totals.minutes.is_empty()).collect()
    }
}

#[cfg(test)]
mod tests {
    use treering_core::Tenant;

    use super::*;
    use crate::stream::StreamId;

    #[test]
    fn giving_up_a_table_leaves_the_coarser_ones_as_they_were() {
        let tenant = Tenant::default();
        let labels = Labels::from_pairs([("pod", "a")]);
        let stream =
            Stream { id: StreamId::new(tenant.seed(), &labels.iter(), true), tenant, labels };
        let tables = |given_up, finest| {
            let cells = (0..900).map(|at| (at * 7 % 301, at as u32, (at as u32) << 20));
            let series = [(String::new(), cells.collect())].into();
            let mut all = TotalsWriter::default();
            all.streams.insert(stream.clone(), StreamCells { time: TimeRange::ALL, series });
            let all = (0..given_up).fold(all, |all, _| all.coarsened().unwrap());
            assert!(all.cells < 200);
            encode(&mut all.streams.into_iter().collect_vec(), finest)
        };
        assert_eq!([tables(1, 1), tables(2, 2)], [tables(0, 1), tables(0, 2)]);
    }
}
