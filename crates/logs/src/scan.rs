//! What a read wants: it prunes runs by the index, and blocks by their filters.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use treering_columns::Verdict;
use treering_core::{
    Charge, KeyRange, KeySet, Labels, Matcher, Query, Result, SERVICE_NAME, Tenant, TimeRange,
    budget::give_way,
};

use crate::{Prefilter, Unit, piece::Piece, prefilter::Test, selector::Selector, source::Source};

/// The keys that a stream selector can match.
pub fn selector_keys(tenant: &Tenant, matchers: &[Matcher]) -> KeySet {
    KeySet::matching(tenant, SERVICE_NAME, matchers)
}

/// The entries that a reader wants, and which of their columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Select {
    pub matchers: Vec<Matcher>,
    pub time: TimeRange,
    pub prefilter: Prefilter,
    pub lines: bool,
    /// The names of the wanted metadata, or `None` for all.
    pub metadata: Option<Vec<String>>,
    /// If the reader keeps only the first so many entries in its order, those behind them in
    /// time may be left out.
    pub limit: Option<usize>,
}

impl Select {
    /// Every entry of the matching streams, whole.
    pub fn all(matchers: Vec<Matcher>, time: TimeRange) -> Self {
        Self { matchers, time, prefilter: Prefilter::All, lines: true, metadata: None, limit: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    OldestFirst,
    NewestFirst,
}

/// A planned read. Every entry is in exactly one unit.
pub struct Scan {
    /// What [`crate::Run::stream`] and [`crate::Tally::stream`] count in.
    pub streams: Arc<[Labels]>,
    /// By falling `time().end` for newest first, and by rising `time().start` for oldest first.
    pub units: Vec<Unit>,
}

/// What the units of one scan share.
pub(crate) struct Context {
    pub query: Query,
    pub search: Arc<Search>,
    /// The indexes and unflushed entries that the scan holds.
    pub _charges: Vec<Charge>,
}

/// A [`Select`], ready to run.
pub(crate) struct Search {
    pub select: Select,
    pub order: Order,
    pub selector: Selector,
    pub test: Test,
}

impl Search {
    pub fn new(tenant: &Tenant, keys: KeySet, select: Select, order: Order) -> Self {
        let selector = Selector::new(tenant, keys, &select.matchers);
        Self { test: Test::new(&select.prefilter), select, order, selector }
    }

    /// The part of `time` that a limit leaves, given the times of some matching runs. Copies of an
    /// entry share their time, so distinct times are distinct entries.
    pub fn within_limit(
        &self,
        time: TimeRange,
        runs: impl Iterator<Item = TimeRange>,
    ) -> TimeRange {
        let Some(limit) = self.select.limit.filter(|_| self.select.prefilter == Prefilter::All)
        else {
            return time;
        };
        let ends = runs.flat_map(|run| [run.start, run.end.plus_nanos(-1)]);
        let mut ends: Vec<_> = ends.filter(|&end| time.contains(end)).collect();
        ends.sort_unstable();
        ends.dedup();
        match self.order {
            _ if ends.len() < limit.max(1) => time,
            Order::OldestFirst => TimeRange::inclusive(time.start, ends[limit.max(1) - 1]),
            Order::NewestFirst => TimeRange::new(ends[ends.len() - limit.max(1)], time.end),
        }
    }

    /// The sources are all in memory, or all partitions of one file.
    pub async fn pieces_of(&self, sources: &[Arc<Source>], time: TimeRange) -> Result<Vec<Piece>> {
        self.pieces_among(sources, time, |_, _| true).await
    }

    /// Like [`Self::pieces_of`], for the blocks that are admitted by their source's position and their own.
    pub async fn pieces_among(
        &self,
        sources: &[Arc<Source>],
        time: TimeRange,
        is_admitted: impl Fn(usize, usize) -> bool,
    ) -> Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        for (position, source) in sources.iter().enumerate() {
            let (first, last) = source.index.derived.service_span;
            if source.index.derived.time.overlaps(time)
                && self.selector.may_want_services(first, last, KeyRange::ALL)
                && let Some(wanted) = self.selector.streams_in(&source.index).await
            {
                let selected = Piece::of_streams(source, &wanted, time).into_iter();
                pieces.extend(selected.filter(|piece| is_admitted(position, piece.block)));
                give_way().await;
            }
        }
        if !self.test.leaves.is_empty() {
            self.sift(&mut pieces).await?;
        }
        Ok(pieces)
    }

    /// Drops the runs that their block's filters rule out.
    async fn sift(&self, pieces: &mut Vec<Piece>) -> Result<()> {
        let leaves = &self.test.leaves;
        let admitted = Source::admitted(pieces, leaves).await?;
        for (piece, mut admitted) in pieces.iter_mut().zip(admitted) {
            let index = &piece.source.index;
            for (admitted, leaf) in admitted.iter_mut().zip(leaves) {
                *admitted &= leaf.may_be_in(&index.blocks[piece.block]);
            }
            if self.test.rules_out_all(&admitted) {
                piece.picks.clear();
            }
            piece.picks.retain(|pick| {
                let stream = index.stream_of(&index.runs[pick.run as usize]);
                let test = self.test.for_stream(&stream.labels.iter());
                test.verdict_from_filters(&admitted) != Verdict::No
            });
        }
        pieces.retain(|piece| !piece.picks.is_empty());
        Ok(())
    }
}
