//! A block: the entries of some streams, one run after another, in columns that are stored apart.

use std::{array, sync::Arc};

use bytes::Bytes;
use treering_columns::{Effort, Encoder, LANES, Strings};
use treering_core::Timestamp;

use crate::{
    entry::{Entry, line_of},
    index::{BlockEntry, RunEntry},
    levels::Levels,
    page::{Page, Taken},
    part::Service,
    prefilter::escapes_in,
    rows::{Times, second_of},
    stream::Stream,
    totals::each_cell,
};

pub(crate) const MAX_ROWS: usize = 16 << 10;
pub(crate) const MAX_TEXT_BYTES: usize = 4 << 20;
/// A block with more keys is mostly random text, whose keys would take half as much memory again.
const MAX_LONG_IDS: usize = 8 * MAX_ROWS;

/// A block's columns, which follow the lanes of its filters. This one also has each row's second.
pub(crate) const LEVELS: usize = LANES;
pub(crate) const TIMES: usize = LANES + 1;
pub(crate) const TEXT: usize = LANES + 2;
pub(crate) const COLUMNS: usize = LANES + 3;

/// What fills a block.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub rows: usize,
    pub text_bytes: usize,
}

impl Room {
    pub const MOST: Self = Self { rows: MAX_ROWS, text_bytes: MAX_TEXT_BYTES };
    /// A block's templates and word filter take a few kilobytes, which this much makes up for.
    pub const SETTLED: Self = Self { rows: 4096, text_bytes: 2 << 20 };
    /// A block settled from one batch of a table has all the service's streams, so a reader of one
    /// fetches them all. Only a service that dominates the batch saves enough CPU to be worth that.
    pub const SETTLED_EARLY: Self = Self { rows: 10_000, text_bytes: MAX_TEXT_BYTES };
}

/// A block being filled.
#[derive(Default)]
pub(crate) struct Draft {
    runs: Vec<(Stream, RunEntry)>,
    times: Times,
    levels: Levels,
    texts: Strings,
    line_lengths: Vec<u32>,
    label_bytes: usize,
}

/// A finished block, with what an index says of it.
pub(crate) struct Finished<T> {
    pub entry: BlockEntry,
    pub runs: Vec<(Stream, RunEntry)>,
    pub content: T,
}

pub(crate) type Encoded = Finished<[Bytes; COLUMNS]>;

impl Draft {
    pub fn with_capacity(rows: usize, text_bytes: usize) -> Self {
        let mut draft = Self { texts: Strings::with_capacity(rows, text_bytes), ..Self::default() };
        draft.times.nanos.reserve(rows);
        draft.levels.kinds.reserve(rows);
        draft.line_lengths.reserve(rows);
        draft
    }

    /// The even blocks of a service whose entries fill `least`, and so get blocks of their own.
    pub fn settled<'a>(
        service: &'a Service<'_>,
        least: Room,
    ) -> Option<impl Iterator<Item = Self> + Send + 'a> {
        let rows = service.entries.len();
        let bytes: usize = service.entries.iter().map(|entry| entry.text.len()).sum();
        if rows < least.rows && bytes < least.text_bytes {
            return None;
        }
        let blocks = rows.div_ceil(MAX_ROWS).max(bytes.div_ceil(MAX_TEXT_BYTES * 7 / 8));
        let room = Room { rows: rows.div_ceil(blocks), ..Room::MOST };
        let mut streams = service.iter().filter(|(_, entries)| !entries.is_empty()).peekable();
        Some(std::iter::from_fn(move || {
            streams.peek()?;
            let mut draft = Self::with_capacity(room.rows, bytes / blocks * 9 / 8);
            while let Some((stream, entries)) = streams.peek_mut() {
                let is_full = draft.fill(stream, entries, room);
                streams.next_if(|(_, entries)| entries.is_empty());
                if is_full {
                    break;
                }
            }
            Some(draft)
        }))
    }

    pub fn rows(&self) -> usize {
        self.texts.len()
    }

    pub fn text_bytes(&self) -> usize {
        self.texts.total_bytes()
    }

    /// Moves entries from the front of `entries` into a run. Returns whether the block is full.
    pub fn fill(&mut self, stream: &Stream, entries: &mut &[Entry<'_>], room: Room) -> bool {
        let row = self.rows();
        let mut line_bytes = 0;
        let is_full = |draft: &Self| {
            draft.rows() >= room.rows
                || draft.text_bytes() >= room.text_bytes
                || draft.label_bytes >= MAX_TEXT_BYTES
        };
        while !is_full(self)
            && let Some(entry) = entries.split_off_first()
        {
            self.times.push(entry);
            self.texts.push(entry.text);
            let length = line_of(entry.text).len();
            self.levels.push(&entry.text[length..]);
            self.line_lengths.push(length as u32);
            line_bytes += length as u64;
        }
        if let Some(&first) = self.times.nanos.get(row) {
            let first = Timestamp(first);
            let last = Timestamp(self.times.nanos[self.rows() - 1]);
            self.label_bytes += stream.labels.packed().len();
            let count = (self.rows() - row) as u32;
            let row = row as u32;
            let run = RunEntry { stream: 0, row, count, first, last, line_bytes };
            self.runs.push((stream.clone(), run));
        }
        is_full(self)
    }

    pub fn encode(self, settled: bool) -> Encoded {
        let mut encoder = Encoder::new(Effort::Tight);
        let mut columns: [Vec<u8>; COLUMNS] = array::from_fn(|_| Vec::new());
        encoder.integers(&self.steps(second_of), &mut columns[LEVELS]);
        self.levels.encode(&mut encoder, &mut columns[LEVELS]);
        let runs = self.runs.iter().map(|run| &run.1);
        let mut sizes = Vec::new();
        let length = |row: usize| self.line_lengths[row];
        each_cell(runs, &self.times, &self.levels, length, |cell| sizes.push(cell.sum.into()));
        encoder.integers(&sizes, &mut columns[LEVELS]);
        encoder.integers(&self.steps(|nanos| nanos), &mut columns[TIMES]);
        self.times.encode_ordinals_and_edges(&mut encoder, &mut columns[TIMES]);
        let sieve = encoder.text(&self.texts, &self.times.nanos, &mut columns[TEXT]);
        columns.iter_mut().zip(sieve.lanes).for_each(|(column, lane)| *column = lane);
        let longest_id = sieve.longest_id;
        let escapes = escapes_in(self.texts.as_bytes());
        let long_ids = (sieve.long_ids.len() <= MAX_LONG_IDS).then(|| Arc::new(sieve.long_ids));
        let entry = BlockEntry {
            longest_id,
            escapes,
            settled,
            folds_case: true,
            long_ids,
            numbers: sieve.numbers.map(Arc::new),
            ..BlockEntry::default()
        };
        let content = columns.map(|column| column.into_boxed_slice().into());
        Finished { entry, runs: self.runs, content }
    }

    /// The differences within each run. The index has its first time.
    fn steps(&self, unit: impl Fn(i64) -> i64) -> Vec<i64> {
        let mut steps = Vec::with_capacity(self.rows());
        for (_, run) in &self.runs {
            let pairs = self.times.nanos[run.rows()].windows(2);
            steps.extend(pairs.map(|pair| unit(pair[1]).wrapping_sub(unit(pair[0]))));
        }
        steps
    }

    /// The text stays plain if it has `room`.
    pub fn into_page(self, room: Option<Taken>) -> Finished<Page> {
        let entry = BlockEntry {
            escapes: escapes_in(self.texts.as_bytes()),
            folds_case: true,
            ..Default::default()
        };
        let content = Page::new(self.times, self.levels.finish(), self.texts, room);
        Finished { entry, runs: self.runs, content }
    }
}
