//! A block: the entries of some streams, one run after another, as three columns.

use std::ops::Range;

use bytes::Bytes;
use treering_columns::{Effort, Encoder, LANES, Strings, Text, cursor::damaged, decode_integers};
use treering_core::{Result, TimeRange, Timestamp, Weigh};

use crate::{
    entry::{Entry, Form},
    index::RunEntry,
    stream::Stream,
};

pub(crate) const MAX_ROWS: usize = 16 << 10;
pub(crate) const MAX_TEXT_BYTES: usize = 4 << 20;

/// A block being filled.
#[derive(Default)]
pub(crate) struct Draft {
    pub runs: Vec<(Stream, RunEntry)>,
    times: Vec<i64>,
    ordinals: Vec<i64>,
    texts: Strings,
    label_bytes: usize,
}

/// A block as a file holds it.
pub(crate) struct Encoded {
    pub runs: Vec<(Stream, RunEntry)>,
    pub data: Bytes,
    pub lanes: [Bytes; LANES],
    pub longest_id: u32,
    pub settled: bool,
}

impl Draft {
    pub fn with_capacity(rows: usize, text_bytes: usize) -> Self {
        Self { texts: Strings::with_capacity(rows, text_bytes), ..Self::default() }
    }

    pub fn rows(&self) -> usize {
        self.times.len()
    }

    pub fn text_bytes(&self) -> usize {
        self.texts.total_bytes()
    }

    /// Moves entries from the front of `entries` into a run, until the block has `rows` of them or
    /// its most text. Returns whether it is full.
    pub fn fill(
        &mut self,
        stream: &Stream,
        entries: &mut &[Entry<'_>],
        form: Form,
        rows: usize,
    ) -> bool {
        let (row, mut line_bytes) = (self.rows(), 0);
        let is_full = |draft: &Self| {
            draft.rows() >= rows || draft.text_bytes().max(draft.label_bytes) >= MAX_TEXT_BYTES
        };
        while !is_full(self)
            && let Some(entry) = entries.split_off_first()
        {
            self.times.push(entry.time);
            self.ordinals.push(entry.ordinal as i64);
            self.texts.push(entry.text);
            line_bytes += form.line_bytes(entry.text);
        }
        if let Some(&first) = self.times.get(row) {
            let (first, last) = (Timestamp(first), Timestamp(self.times[self.rows() - 1]));
            self.label_bytes += stream.labels.packed().len();
            let (row, count) = (row as u32, (self.rows() - row) as u32);
            self.runs.push((
                stream.clone(),
                RunEntry { stream: 0, row, count, first, last, line_bytes },
            ));
        }
        is_full(self)
    }

    pub fn encode(self, settled: bool) -> Encoded {
        let (mut encoder, mut data) = (Encoder::new(Effort::Tight), Vec::new());
        // The index has each run's first time.
        let steps = self.runs.iter().flat_map(|(_, run)| self.times[run.rows()].windows(2));
        let steps: Vec<_> = steps.map(|pair| pair[1].wrapping_sub(pair[0])).collect();
        encoder.integers(&steps, &mut data);
        encoder.integers(&self.ordinals, &mut data);
        let sieve = encoder.text(&self.texts.iter().collect::<Vec<_>>(), &self.times, &mut data);
        let (lanes, longest_id) = (sieve.lanes.map(Bytes::from), sieve.longest_id);
        Encoded { runs: self.runs, data: data.into(), lanes, longest_id, settled }
    }

    pub fn into_rows(self) -> Rows {
        Rows::new(self.times, self.ordinals, self.texts.into())
    }
}

/// An open block. Its text is decoded only when it is asked for.
pub(crate) struct Rows {
    pub times: Vec<i64>,
    /// Empty if all are zero.
    ordinals: Vec<i64>,
    pub text: Text,
}

impl Rows {
    fn new(times: Vec<i64>, ordinals: Vec<i64>, text: Text) -> Self {
        let ordinals =
            if ordinals.iter().all(|&ordinal| ordinal == 0) { Vec::new() } else { ordinals };
        Self { times, ordinals, text }
    }

    pub fn decode(mut input: &[u8], runs: &[RunEntry]) -> Result<Self> {
        let count = runs.last().map_or(0, |run| run.rows().end);
        let mut steps = decode_integers(&mut input, count - runs.len())?.into_iter();
        let mut times = Vec::with_capacity(count);
        for run in runs {
            let mut time = run.first.0;
            times.push(time);
            times.extend(steps.by_ref().take(run.count as usize - 1).map(|step| {
                time = time.wrapping_add(step);
                time
            }));
            if time != run.last.0 || !times[run.rows()].is_sorted() {
                return Err(damaged("a block's times"));
            }
        }
        let ordinals = decode_integers(&mut input, count)?;
        Ok(Self::new(times, ordinals, Text::open(input, count)?))
    }

    /// The rows of `run` that lie in `time`.
    pub fn within(&self, run: &RunEntry, time: TimeRange) -> Range<usize> {
        if time.covers(run.time()) {
            return run.rows();
        }
        let before = |end: Timestamp| self.times[run.rows()].partition_point(|&own| own < end.0);
        run.row as usize + before(time.start)..run.row as usize + before(time.end)
    }

    #[inline]
    pub fn ordinal(&self, row: usize) -> u64 {
        self.ordinals.get(row).map_or(0, |&ordinal| ordinal as u64)
    }

    /// The texts of `rows`, which rise strictly.
    pub fn texts(&self, rows: &[u32]) -> Result<Strings> {
        self.text.render(rows, &self.times)
    }
}

impl Weigh for Rows {
    fn weight_bytes(&self) -> usize {
        8 * (self.times.len() + self.ordinals.len()) + self.text.memory_bytes()
    }
}
