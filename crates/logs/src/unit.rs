//! Runs a planned read: fetches a unit's blocks, and decodes no more of each than is wanted.

use std::sync::Arc;

use treering_columns::{FieldNames, Parsers, Strings, Verdict};
use treering_core::{Result, TimeRange, TimeSet, Timestamp};

use crate::{
    Block, Order, Run,
    ordinal::SECOND_NANOS,
    output::{Kept, Projection},
    overlap::{self, Opened},
    piece::Piece,
    prefilter::{StreamTest, Test},
    rows::Columns,
    scan::Context,
};

/// Some blocks that are fetched together. It can move to a task of its own.
pub struct Unit {
    context: Arc<Context>,
    pub(crate) pieces: Vec<Piece>,
    pub(crate) time: TimeRange,
    /// Times within `time` that are not wanted.
    skipped: Option<Arc<TimeSet>>,
    projection: Projection,
    may_round: bool,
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

/// At most how much of a block is wanted, and where that lies.
pub struct BlockSize {
    /// See [`crate::keys_of_groups`].
    pub groups: std::ops::RangeInclusive<u64>,
    pub time: TimeRange,
    pub entries: u64,
    pub line_bytes: u64,
}

impl Unit {
    pub(crate) fn new(context: Arc<Context>, pieces: Vec<Piece>, within: TimeRange) -> Self {
        let time = pieces.iter().map(Piece::time).fold(TimeRange::EMPTY, TimeRange::hull);
        let projection = Projection::of(&context.search.select);
        Self {
            context,
            pieces,
            time: time.intersect(within),
            skipped: None,
            projection,
            may_round: false,
        }
    }

    /// Covers every entry of the unit.
    pub fn time(&self) -> TimeRange {
        self.time
    }

    /// What the indexes say of its blocks.
    pub fn block_sizes(&self) -> impl Iterator<Item = BlockSize> {
        self.pieces.iter().filter_map(|piece| {
            let groups = || piece.runs().map(|run| piece.source.index.stream_of(run).id.group());
            Some(BlockSize {
                groups: groups().min()?..=groups().max()?,
                time: piece.time(),
                entries: piece.runs().map(|run| u64::from(run.count)).sum(),
                line_bytes: piece.runs().map(|run| run.line_bytes).sum(),
            })
        })
    }

    /// Leaves out the entries outside `time`, and the blocks that have no others.
    pub fn narrow(&mut self, time: TimeRange) {
        self.time = self.time.intersect(time);
        self.pieces.retain(|piece| piece.time().overlaps(self.time));
    }

    /// Leaves out the entries in `times`, and the blocks that have no others.
    pub fn skip(&mut self, times: Arc<TimeSet>) {
        self.pieces.retain(|piece| times.gaps(piece.time().intersect(self.time)).next().is_some());
        self.skipped = Some(times);
    }

    /// Leaves out the lines unless `lines`, and all metadata but `names` if those are given. It
    /// cannot add what the scan did not select. A level or the like then costs no decoding.
    pub fn project(&mut self, lines: bool, names: Option<&[String]>) {
        self.projection.narrow(lines, names);
    }

    /// Says that the reader only takes these names from metadata and by `parsers`. A block
    /// may then give one line and metadata, true in those names, for all entries that are alike.
    /// They may differ in the number that is `measured`: see [`Block::measures`]. No
    /// positional parser may read that.
    pub fn abridge(&mut self, names: &[String], parsers: &Parsers, measured: Option<&[String]>) {
        let projection = &mut self.projection;
        projection.measured = measured.and_then(|names| FieldNames::new(names, parsers));
        projection.fields = FieldNames::new(names, parsers)
            .filter(|_| projection.measured.is_some() == measured.is_some());
    }

    /// Says that the reader treats all times in `(second - 1, second]` alike. A block may then give
    /// a later time of the same second, which is far cheaper to fetch.
    pub fn round_times(&mut self) {
        self.may_round = true;
    }

    /// Offers each group of entries whose totals the index knows exactly. Those that `take`
    /// accepts are left out of [`Self::read`], and a block with nothing left is never fetched.
    pub fn take_tallies(&mut self, mut take: impl FnMut(&Tally) -> bool) {
        for Piece { source, picks, summed, .. } in &mut self.pieces {
            picks.retain(|pick| {
                let run = &source.index.runs[pick.run as usize];
                let all_pass = || {
                    let test = self
                        .context
                        .search
                        .test
                        .for_stream(&source.index.stream_of(run).labels.iter());
                    test.verdict(|_| Verdict::Maybe) == Verdict::Yes
                };
                let tally = Tally {
                    stream: pick.stream as usize,
                    first: run.first,
                    last: run.last,
                    entries: run.count.into(),
                    line_bytes: run.line_bytes,
                };
                let is_cut = summed.as_ref().is_some_and(|summed| {
                    summed.of(source.index.stream_of(run)).overlaps(run.time())
                });
                let is_skipped = |times: &Arc<TimeSet>| times.within(run.time()).next().is_some();
                pick.contested
                    || is_cut
                    || self.skipped.as_ref().is_some_and(is_skipped)
                    || !self.time.covers(run.time())
                    || !all_pass()
                    || !take(&tally)
            });
        }
        self.pieces.retain(|piece| !piece.picks.is_empty());
    }

    /// Compares the times of contested blocks, so that those without a repeat can be tallied.
    pub(crate) async fn settle_contests(&mut self) -> Result<()> {
        let mut contested: Vec<_> =
            self.pieces.iter_mut().filter(|piece| piece.is_contested()).collect();
        let opened =
            overlap::open(&Vec::from_iter(contested.iter().map(|piece| &**piece)), Columns::TIMES)
                .await?;
        for (piece, _) in contested.iter_mut().zip(opened).filter(|pair| pair.1.repeats.is_empty())
        {
            piece.acquit();
        }
        Ok(())
    }

    fn columns(&self) -> Columns {
        let leaves = &self.context.search.test.leaves;
        let slots = self.projection.levels();
        let Some(slots) = slots.filter(|_| leaves.iter().all(|leaf| leaf.level().is_some())) else {
            return Columns::TEXT;
        };
        let is_between_seconds = |edge: Timestamp| edge.0.rem_euclid(SECOND_NANOS) == 1;
        let is_cut_well = |piece: &Piece| {
            let piece_time = piece.time();
            let TimeRange { start, end } = self.time;
            (start <= piece_time.start || is_between_seconds(start))
                && (end >= piece_time.end || is_between_seconds(end))
        };
        let rounded = self.may_round
            && self.skipped.is_none()
            && self.pieces.iter().all(|piece| is_cut_well(piece) && !piece.is_contested());
        Columns { rounded, levels: !slots.is_empty() || !leaves.is_empty(), ..Columns::TIMES }
    }

    pub async fn read(self) -> Result<Blocks> {
        let opened = overlap::open(&self.pieces.iter().collect::<Vec<_>>(), self.columns()).await?;
        let pieces: Vec<_> = self.pieces.into_iter().zip(opened).collect();
        let Self { context, time, skipped, projection, .. } = self;
        Ok(Blocks { context, pieces: pieces.into_iter(), time, skipped, projection })
    }
}

/// A unit's fetched blocks, in the scan's order. Each is decoded when it is asked for.
pub struct Blocks {
    context: Arc<Context>,
    pieces: std::vec::IntoIter<(Piece, Opened)>,
    time: TimeRange,
    skipped: Option<Arc<TimeSet>>,
    projection: Projection,
}

struct Candidates<'a> {
    /// Each names places in `rows`.
    runs: Vec<(Run, StreamTest<'a>)>,
    rows: Vec<u32>,
    /// The places in `rows` of those that only their text can decide.
    doubts: Vec<u32>,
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
        let rows = &opened.rows;
        let times = &opened.rows.times.nanos;
        let Candidates { mut runs, rows: mut kept, doubts } = self.candidates(piece, opened)?;
        let fields = if kept.is_empty() { None } else { self.projection.fixed_fields(rows)? };
        let names = self.projection.fields.as_ref().filter(|_| fields.is_none());

        // Text is put together once if it is wanted anyway, and else only where there is doubt.
        let mut whole = None;
        if !doubts.is_empty() {
            let is_whole = fields.is_none() && (names.is_none() || 2 * doubts.len() > kept.len());
            let doubtful: Vec<_> = doubts.iter().map(|&at| kept[at as usize]).collect();
            let texts = rows.texts(if is_whole { &kept } else { &doubtful })?;
            let mut doubts = doubts.iter().enumerate().peekable();
            let mut passed = Vec::with_capacity(kept.len());
            for (run, test) in &mut runs {
                let start = passed.len();
                passed.extend((run.rows.start as u32..run.rows.end as u32).filter(|at| {
                    doubts.next_if(|doubt| doubt.1 == at).is_none_or(|(nth, _)| {
                        test.passes(texts.get(if is_whole { *at as usize } else { nth }))
                    })
                }));
                run.rows = start..passed.len();
            }
            kept = passed.iter().map(|&at| kept[at as usize]).collect();
            whole = is_whole.then_some((texts, passed));
        }

        let runs = runs.into_iter().map(|(run, _)| run).filter(|run| !run.rows.is_empty());
        let kept_times = kept.iter().map(|&row| Timestamp(times[row as usize])).collect();
        let mut is_abridged = false;
        let mut measures = Default::default();
        let (texts, places) = if let Some(whole) = whole {
            whole
        } else if fields.is_some() || kept.is_empty() {
            (Strings::default(), kept)
        } else if let Some(names) = names
            && let Some((classes, texts, found_measures)) =
                rows.text()?.classes((names, self.projection.measured.as_ref()), &kept, times)?
        {
            is_abridged = true;
            measures = found_measures;
            (texts, classes)
        } else {
            (rows.texts(&kept)?, (0..kept.len() as u32).collect())
        };
        Ok(Kept {
            runs: runs.collect(),
            times: kept_times,
            places,
            fields,
            texts,
            is_abridged,
            measures,
        })
    }

    /// The wanted rows, as far as their times, levels and templates tell.
    fn candidates(&self, piece: &Piece, opened: &Opened) -> Result<Candidates<'_>> {
        let Context { query, search, .. } = &*self.context;
        let rows = &opened.rows;
        let index = &piece.source.index;
        let test = &search.test;
        let scanned: usize = piece.runs().map(|run| rows.within(run, self.time).len()).sum();
        query.record(|stats| stats.records_scanned += scanned as u64);

        let leaves = test.leaves.iter().filter(|_| scanned > 0);
        let verdicts = leaves.map(|leaf| leaf.search(&index.blocks[piece.block], rows));
        let verdicts = verdicts.collect::<Result<Vec<_>>>()?;
        let pick_rows = |time| self.pick_rows(piece, opened, (test, &verdicts), time);
        let all = pick_rows(self.time);
        let Some(limit) =
            search.select.limit.filter(|&limit| limit.max(1) < all.rows.len() - all.doubts.len())
        else {
            return Ok(all);
        };
        // Rows behind so many that are sure to pass need not be put together.
        let mut doubts = all.doubts.iter().peekable();
        let sure = (0..).zip(&all.rows).filter(|(at, _)| doubts.next_if_eq(&at).is_none());
        let mut times: Vec<_> = sure.map(|(_, &row)| rows.times.nanos[row as usize]).collect();
        let TimeRange { start, end } = self.time;
        let beyond = times.len() - limit.max(1);
        Ok(pick_rows(match search.order {
            Order::OldestFirst => TimeRange::inclusive(
                start,
                Timestamp(*times.select_nth_unstable(limit.max(1) - 1).1),
            ),
            Order::NewestFirst => {
                TimeRange::new(Timestamp(*times.select_nth_unstable(beyond).1), end)
            }
        }))
    }

    fn pick_rows<'a>(
        &self,
        piece: &Piece,
        Opened { rows, repeats }: &Opened,
        (test, verdicts): (&'a Test, &[Vec<Verdict>]),
        time: TimeRange,
    ) -> Candidates<'a> {
        let mut runs = Vec::new();
        let mut kept = Vec::new();
        let mut doubts = Vec::new();
        let mut spans = Vec::with_capacity(piece.picks.len());
        for pick in &piece.picks {
            let run = piece.run(pick);
            let summed = piece.summed_of(run);
            let mut add = |time: TimeRange| {
                if summed.overlaps(time) {
                    let before = TimeRange::new(time.start, summed.start.max(time.start));
                    let after = TimeRange::new(summed.end.min(time.end), time.end);
                    spans.extend([before, after].map(|time| (pick, rows.within(run, time))));
                } else {
                    spans.push((pick, rows.within(run, time)));
                }
            };
            match &self.skipped {
                Some(skipped) => skipped.gaps(time.intersect(run.time())).for_each(add),
                None => add(time),
            }
        }
        for (pick, span) in spans.into_iter().filter(|(_, span)| !span.is_empty()) {
            let test =
                test.for_stream(&piece.source.index.stream_of(piece.run(pick)).labels.iter());
            let start = kept.len();
            if repeats.is_empty() && test.verdict(|_| Verdict::Maybe) == Verdict::Yes {
                kept.extend(span.start as u32..span.end as u32);
            } else {
                for (row, verdict) in span.clone().zip(test.verdicts(verdicts, span)) {
                    if verdict != Verdict::No && repeats.binary_search(&(row as u32)).is_err() {
                        doubts.extend((verdict == Verdict::Maybe).then_some(kept.len() as u32));
                        kept.push(row as u32);
                    }
                }
            }
            runs.push((Run { stream: pick.stream as usize, rows: start..kept.len() }, test));
        }
        Candidates { runs, rows: kept, doubts }
    }
}

impl Iterator for Blocks {
    type Item = Result<Block>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_as(Block::new)
    }
}
