//! The wanted runs of one block.

use std::{
    ops::Range,
    sync::{Arc, atomic::AtomicU64},
};

use itertools::Itertools;
use treering_core::{Holes, TimeRange};

use crate::{crowd::Crowd, index::RunEntry, source::Source, summing::Summed};

pub(crate) struct Piece {
    pub source: Arc<Source>,
    pub block: usize,
    /// In row order.
    pub picks: Vec<Pick>,
    pub rivals: Vec<Rival>,
    /// The crowd that has some of its runs, and its number there.
    pub crowd: Option<(Arc<Crowd>, usize)>,
    /// What the reader has from totals, and must not be given again.
    pub summed: Option<Arc<Summed>>,
    /// The runs that may have erased lines, among others.
    pub holes: Vec<(u32, Holes)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Pick {
    /// A position in the index's runs.
    pub run: u32,
    /// A number that is equal for one stream in every source.
    pub stream: u32,
    /// Whether it has a rival or holes, or is in a crowd.
    pub contested: bool,
}

/// A run in an earlier source, of the same stream as one of a piece's own, at overlapping times.
pub(crate) struct Rival {
    pub source: Arc<Source>,
    pub block: usize,
    pub run: u32,
    pub contested_run: u32,
}

impl Piece {
    pub fn new(source: &Arc<Source>, block: usize, picks: Vec<Pick>) -> Self {
        Self {
            source: source.clone(),
            block,
            picks,
            rivals: Vec::new(),
            crowd: None,
            summed: None,
            holes: Vec::new(),
        }
    }

    pub fn cleared(&self) -> &AtomicU64 {
        &self.source.index.derived.cleared[self.block]
    }

    /// Notes that the piece is known to hold no repeat.
    pub fn acquit(&mut self) {
        (self.rivals, self.crowd) = Default::default();
        self.picks
            .iter_mut()
            .for_each(|pick| pick.contested = self.holes.iter().any(|hole| hole.0 == pick.run));
    }

    #[inline]
    pub fn summed_of(&self, run: &RunEntry) -> TimeRange {
        self.summed
            .as_ref()
            .map_or(TimeRange::EMPTY, |summed| summed.of(self.source.index.stream_of(run)))
    }

    /// Whether totals stand for all of a run's entries in `time`.
    pub fn is_summed(&self, run: &RunEntry, time: TimeRange) -> bool {
        self.summed.is_some() && self.summed_of(run).covers(run.time().intersect(time))
    }

    pub fn drop_summed(&mut self, time: TimeRange) {
        let mut picks = std::mem::take(&mut self.picks);
        let mut rivals = std::mem::take(&mut self.rivals);
        let is_left = |run: u32| !self.is_summed(&self.source.index.runs[run as usize], time);
        picks.retain(|pick| is_left(pick.run));
        rivals.retain(|rival| is_left(rival.contested_run));
        self.picks = picks;
        self.rivals = rivals;
    }

    pub fn is_contested(&self) -> bool {
        self.picks.iter().any(|pick| pick.contested)
    }

    /// A piece for each block that has a run which passes `wanted`.
    pub fn select(source: &Arc<Source>, wanted: impl Fn(&RunEntry) -> bool) -> Vec<Self> {
        Self::among(source, 0..source.index.blocks.len(), wanted)
    }

    /// Like [`Self::select`], for the runs of some `wanted` streams that overlap `time`.
    pub fn of_streams(source: &Arc<Source>, wanted: &[bool], time: TimeRange) -> Vec<Self> {
        let has_any = |&block: &usize| {
            let streams = &source.index.derived.block_streams[block];
            wanted[streams.start as usize..streams.end as usize].contains(&true)
        };
        let blocks = (0..source.index.blocks.len()).filter(has_any);
        Self::among(source, blocks, |run| wanted[run.stream as usize] && run.time().overlaps(time))
    }

    fn among(
        source: &Arc<Source>,
        blocks: impl Iterator<Item = usize>,
        wanted: impl Fn(&RunEntry) -> bool,
    ) -> Vec<Self> {
        let index = &source.index;
        let pieces = blocks.filter_map(|block| {
            let runs = index.blocks[block].runs.clone().filter(|&run| wanted(&index.runs[run]));
            let picks: Vec<_> =
                runs.map(|run| Pick { run: run as u32, stream: 0, contested: false }).collect();
            (!picks.is_empty()).then(|| Self::new(source, block, picks))
        });
        pieces.collect()
    }

    #[inline]
    pub fn run(&self, pick: &Pick) -> &RunEntry {
        &self.source.index.runs[pick.run as usize]
    }

    pub fn runs(&self) -> impl Iterator<Item = &RunEntry> {
        self.picks.iter().map(|pick| self.run(pick))
    }

    /// The rows of its runs, with neighbours joined.
    pub fn rows(&self) -> Vec<Range<usize>> {
        let join = |rows: Range<usize>, next: Range<usize>| match rows.end == next.start {
            true => Ok(rows.start..next.end),
            false => Err((rows, next)),
        };
        self.runs().map(RunEntry::rows).coalesce(join).collect()
    }

    pub fn time(&self) -> TimeRange {
        self.runs().map(RunEntry::time).fold(TimeRange::EMPTY, TimeRange::hull)
    }

    pub fn shares_source(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.source, &other.source)
    }
}
