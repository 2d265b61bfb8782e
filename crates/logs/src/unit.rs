//! Runs a planned read: fetches a unit's blocks, and decodes no more of each than is wanted.

use std::sync::Arc;

use treering_columns::{FieldNames, Verdict};
use treering_core::{Result, TimeRange, Timestamp};

use crate::{
    Block, Run,
    output::{Kept, Projection},
    overlap::{self, Opened},
    scan::Context,
    source::{Pick, Piece},
};

/// Some blocks that are fetched together. It can move to a task of its own.
pub struct Unit {
    context: Arc<Context>,
    pub(crate) pieces: Vec<Piece>,
    pub(crate) time: TimeRange,
    projection: Projection,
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
        let projection = Projection::of(&context.select);
        Self { context, pieces, time: time.intersect(within), projection }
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

    /// Leaves out the lines unless `lines`, and all metadata but `names` if those are given. It
    /// cannot add what the scan did not select. A level or the like then costs no decoding.
    pub fn project(&mut self, lines: bool, names: Option<&[String]>) {
        self.projection.narrow(lines, names);
    }

    /// Says that the reader only takes these names from metadata, JSON and lenient logfmt. A block
    /// may then give one entry's line and metadata for all those in which they are alike.
    pub fn abridge(&mut self, names: &[String]) {
        self.projection.fields = FieldNames::new(names);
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
        let Self { context, time, projection, .. } = self;
        Ok(Blocks { context, pieces: pieces.into_iter(), time, projection })
    }
}

/// A unit's fetched blocks, in the scan's order. Each is decoded when it is asked for.
pub struct Blocks {
    context: Arc<Context>,
    pieces: std::vec::IntoIter<(Piece, Opened)>,
    time: TimeRange,
    projection: Projection,
}

impl Blocks {
    /// From now on, leaves out the entries outside `time`. For a query that has its limit.
    pub fn narrow(&mut self, time: TimeRange) {
        self.time = self.time.intersect(time);
    }

    /// The next block that has a wanted entry, in the form that `shape` gives it.
    pub(crate) fn next_as<T>(
        &mut self,
        shape: impl Fn(Kept<'_>, &Projection) -> Result<T>,
    ) -> Option<Result<T>> {
        loop {
            let (piece, opened) = self.pieces.next()?;
            let shaped = match self.keep(&piece, &opened) {
                Ok(kept) if kept.runs.is_empty() => continue,
                kept => kept.and_then(|kept| shape(kept, &self.projection)),
            };
            return Some(shaped.map_err(|error| piece.source.blame(error)));
        }
    }

    fn keep<'a>(&self, piece: &Piece, opened: &'a Opened) -> Result<Kept<'a>> {
        let (Context { query, test, .. }, Opened { rows, repeats }) = (&*self.context, opened);
        let spans = piece.picks.iter().map(|pick| (pick, rows.within(piece.run(pick), self.time)));
        let spans: Vec<_> = spans.filter(|(_, span)| !span.is_empty()).collect();
        let scanned: usize = spans.iter().map(|(_, span)| span.len()).sum();
        query.record(|stats| stats.records_scanned += scanned as u64);

        let fields = self.projection.fixed_fields(&rows.text);
        let wants_text = fields.is_none();

        if repeats.is_empty() && (test.leaves.is_empty() || piece.source.is_filtered()) {
            let passes = |pick: &Pick| {
                let stream = piece.source.index.stream_of(piece.run(pick));
                piece.source.is_filtered() || test.for_stream(&stream.labels.iter()).passes(&[])
            };
            let (mut runs, mut times, mut places) =
                (Vec::new(), Vec::with_capacity(scanned), Vec::with_capacity(scanned));
            for (pick, span) in spans.into_iter().filter(|(pick, _)| passes(pick)) {
                let own = times.len()..times.len() + span.len();
                runs.push(Run { stream: pick.stream as usize, rows: own });
                times.extend(rows.times[span.clone()].iter().map(|&time| Timestamp(time)));
                places.extend(span.start as u32..span.end as u32);
            }
            let names = self.projection.fields.as_ref().filter(|_| wants_text);
            let classes = names.map(|names| rows.text.classes(names, &places, &rows.times));
            let classes = classes.transpose()?.flatten();
            let (is_abridged, mut needed) = (classes.is_some(), Vec::new());
            if let Some(classes) = classes {
                for (&class, &row) in classes.iter().zip(&places) {
                    needed.extend((class as usize == needed.len()).then_some(row));
                }
                places = classes;
            } else if wants_text {
                needed = std::mem::replace(&mut places, (0..times.len() as u32).collect());
            }
            let (texts, form) = (rows.texts(&needed)?, piece.source.form);
            return Ok(Kept { runs, times, places, fields, texts, form, is_abridged });
        }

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
            let unmatched = test.verdict(|_| Verdict::No);
            for row in span {
                let verdict = match fixed {
                    Verdict::Maybe if verdicts.iter().all(|own| own[row] == Verdict::No) => {
                        unmatched
                    }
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
            places: Vec::with_capacity(candidates.len()),
            fields,
            texts: rows.texts(&needed)?,
            form: piece.source.form,
            is_abridged: false,
        };
        for (stream, span, test) in runs {
            let start = kept.times.len();
            for &(row, place, verdict) in &candidates[span] {
                if verdict == Verdict::Yes || test.passes(kept.texts.get(place as usize)) {
                    kept.times.push(Timestamp(rows.times[row as usize]));
                    kept.places.push(if wants_text { place } else { row });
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
        self.next_as(Block::new)
    }
}
