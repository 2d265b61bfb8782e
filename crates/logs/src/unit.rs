//! Runs a planned read: fetches a unit's blocks, and decodes no more of each than is wanted.

use std::{ops::Range, sync::Arc};

use treering_columns::{Strings, Verdict, cursor::damaged};
use treering_core::{Labels, LabelsRef, Result, TimeRange, Timestamp};

use crate::{
    entry::{Form, labels_of, line_of},
    overlap::{self, Opened},
    scan::Context,
    source::Piece,
};

/// Some blocks that are fetched together. It can move to a task of its own.
pub struct Unit {
    context: Arc<Context>,
    pub(crate) pieces: Vec<Piece>,
    pub(crate) time: TimeRange,
}

/// Some entries of one stream, summed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tally {
    pub stream: usize,
    pub first: Timestamp,
    pub last: Timestamp,
    pub entries: u64,
    pub line_bytes: u64,
}

impl Unit {
    pub(crate) fn new(context: Arc<Context>, pieces: Vec<Piece>, within: TimeRange) -> Self {
        let time = pieces.iter().map(Piece::time).fold(TimeRange::EMPTY, TimeRange::hull);
        Self { context, pieces, time: time.intersect(within) }
    }

    /// Covers every entry of the unit.
    pub fn time(&self) -> TimeRange {
        self.time
    }

    /// Leaves out the entries outside `time`, and the blocks that have no others.
    pub fn narrow(&mut self, time: TimeRange) {
        self.time = self.time.intersect(time);
        self.pieces.retain(|piece| piece.time().overlaps(self.time));
    }

    /// Offers each group of entries whose totals the index knows exactly. Those that `take`
    /// accepts are left out of [`Self::read`], and a block with nothing left is never fetched.
    pub fn take_tallies(&mut self, mut take: impl FnMut(&Tally) -> bool) {
        for Piece { source, picks, .. } in &mut self.pieces {
            picks.retain(|pick| {
                let run = &source.index.runs[pick.run as usize];
                let all_pass = || {
                    let test =
                        self.context.test.for_stream(&source.index.stream_of(run).labels.iter());
                    source.is_filtered() || test.verdict(|_| Verdict::Maybe) == Verdict::Yes
                };
                let tally = Tally {
                    stream: pick.stream as usize,
                    first: run.first,
                    last: run.last,
                    entries: run.count.into(),
                    line_bytes: run.line_bytes,
                };
                !(!pick.contested && self.time.covers(run.time()) && all_pass() && take(&tally))
            });
        }
        self.pieces.retain(|piece| !piece.picks.is_empty());
    }

    pub async fn read(self) -> Result<Blocks> {
        let opened = overlap::open(&self.pieces.iter().collect::<Vec<_>>()).await?;
        let pieces: Vec<_> = self.pieces.into_iter().zip(opened).collect();
        Ok(Blocks { context: self.context, pieces: pieces.into_iter(), time: self.time })
    }
}

/// A unit's fetched blocks, in the scan's order. Each is decoded when it is asked for.
pub struct Blocks {
    context: Arc<Context>,
    pieces: std::vec::IntoIter<(Piece, Opened)>,
    time: TimeRange,
}

/// The wanted entries of one block.
pub(crate) struct Kept {
    pub runs: Vec<Run>,
    times: Vec<Timestamp>,
    /// Each entry's place in `texts`. Both are empty if no text was selected.
    places: Vec<u32>,
    texts: Strings,
    pub form: Form,
}

impl Kept {
    pub fn text(&self, row: usize) -> &[u8] {
        self.texts.get(self.places[row] as usize)
    }
}

impl Blocks {
    /// From now on, leaves out the entries outside `time`. For a query that has its limit.
    pub fn narrow(&mut self, time: TimeRange) {
        self.time = self.time.intersect(time);
    }

    /// The next block that has a wanted entry, in the form that `shape` gives it.
    pub(crate) fn next_as<T>(&mut self, shape: impl Fn(Kept) -> Result<T>) -> Option<Result<T>> {
        loop {
            let (piece, opened) = self.pieces.next()?;
            let shaped = match self.keep(&piece, &opened) {
                Ok(kept) if kept.runs.is_empty() => continue,
                kept => kept.and_then(&shape),
            };
            return Some(shaped.map_err(|error| piece.source.blame(error)));
        }
    }

    fn keep(&self, piece: &Piece, Opened { rows, repeats }: &Opened) -> Result<Kept> {
        let Context { query, select, test, .. } = &*self.context;
        let wants_text = select.lines || select.metadata;
        let spans = piece.picks.iter().filter_map(|pick| {
            let all = piece.run(pick).rows();
            let before = |end: Timestamp| {
                all.start + rows.times[all.clone()].partition_point(|&t| t < end.0)
            };
            Some((pick, before(self.time.start)..before(self.time.end)))
                .filter(|span| !span.1.is_empty())
        });
        let spans: Vec<_> = spans.collect();
        let scanned: usize = spans.iter().map(|(_, span)| span.len()).sum();
        query.record(|stats| stats.records_scanned += scanned as u64);

        // First what the templates say, then the text of the rows that they leave open.
        let is_tested = scanned > 0 && !piece.source.is_filtered();
        let leaves = if is_tested { test.leaves.as_slice() } else { &[] };
        let verdicts = leaves.iter().map(|leaf| rows.text.search(&leaf.needle));
        let verdicts = verdicts.collect::<Result<Vec<_>>>()?;
        let (mut candidates, mut needed, mut runs) = (Vec::new(), Vec::new(), Vec::new());
        for (pick, span) in spans {
            let test =
                test.for_stream(&piece.source.index.stream_of(piece.run(pick)).labels.iter());
            let fixed = if is_tested { test.verdict(|_| Verdict::Maybe) } else { Verdict::Yes };
            let start = candidates.len();
            for row in span {
                let verdict = match fixed {
                    Verdict::Maybe => test.verdict(|leaf| verdicts[leaf][row]),
                    fixed => fixed,
                };
                if verdict != Verdict::No && repeats.binary_search(&(row as u32)).is_err() {
                    candidates.push((row as u32, needed.len() as u32, verdict));
                    if wants_text || verdict == Verdict::Maybe {
                        needed.push(row as u32);
                    }
                }
            }
            runs.push((pick.stream as usize, start..candidates.len(), test));
        }

        let mut kept = Kept {
            runs: Vec::new(),
            times: Vec::with_capacity(candidates.len()),
            places: Vec::new(),
            texts: rows.texts(&needed)?,
            form: piece.source.form,
        };
        for (stream, span, test) in runs {
            let start = kept.times.len();
            for &(row, place, verdict) in &candidates[span] {
                if verdict == Verdict::Yes || test.passes(kept.texts.get(place as usize)) {
                    kept.times.push(Timestamp(rows.times[row as usize]));
                    kept.places.extend(wants_text.then_some(place));
                }
            }
            if kept.times.len() > start {
                kept.runs.push(Run { stream, rows: start..kept.times.len() });
            }
        }
        Ok(kept)
    }
}

impl Iterator for Blocks {
    type Item = Result<Block>;

    fn next(&mut self) -> Option<Self::Item> {
        let (lines, metadata) = (self.context.select.lines, self.context.select.metadata);
        self.next_as(|kept| Block::new(kept, lines, metadata))
    }
}

/// Entries in columns. A stream's entries may be spread over blocks that overlap in time.
pub struct Block {
    runs: Vec<Run>,
    times: Vec<Timestamp>,
    /// Each row's line, then its packed metadata.
    text: String,
    /// Zero, then where each of those ends.
    bounds: Vec<u32>,
}

/// The rows of one stream in a block, oldest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub stream: usize,
    pub rows: Range<usize>,
}

impl Block {
    fn new(kept: Kept, lines: bool, metadata: bool) -> Result<Self> {
        let utf8 = |bytes| simdutf8::basic::from_utf8(bytes).map_err(|_| damaged("a line's text"));
        let room = if lines && !kept.places.is_empty() { kept.texts.total_bytes() } else { 0 };
        let (mut text, mut bounds) = (String::with_capacity(room), vec![0]);
        for row in 0..kept.places.len() {
            let line = line_of(kept.text(row));
            if lines {
                text.push_str(utf8(line)?);
            }
            bounds.push(text.len() as u32);
            if metadata {
                for (name, value) in labels_of(&kept.text(row)[line.len()..]) {
                    Labels::pack(&mut text, utf8(name)?, utf8(value)?);
                }
            }
            bounds.push(text.len() as u32);
        }
        Ok(Self { runs: kept.runs, times: kept.times, text, bounds })
    }

    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    pub fn times(&self) -> &[Timestamp] {
        &self.times
    }

    /// Empty unless lines were selected.
    #[inline]
    pub fn line(&self, row: usize) -> &str {
        self.field(2 * row)
    }

    /// Empty unless metadata was selected.
    #[inline]
    pub fn metadata(&self, row: usize) -> LabelsRef<'_> {
        LabelsRef::from_packed(self.field(2 * row + 1))
    }

    #[inline]
    fn field(&self, index: usize) -> &str {
        self.bounds
            .get(index..index + 2)
            .map_or("", |at| &self.text[at[0] as usize..at[1] as usize])
    }
}
