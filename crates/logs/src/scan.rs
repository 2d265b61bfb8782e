//! Plans a read: prunes files by the manifest, runs by the index and blocks by their filters.

use std::{cmp::Reverse, sync::Arc};

use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use treering_columns::{LANES, Verdict};
use treering_core::{
    FileMeta, KeySet, Labels, Matcher, Query, Result, SERVICE_NAME, Shard, Signal, Snapshot,
    Tenant, TimeRange, wire,
};

use crate::{
    Prefilter, Unit,
    entry::Form,
    head::HeadRequest,
    index::Summary,
    overlap::{StreamNumbers, find_rivals},
    prefilter::Test,
    source::{Piece, Source},
    stream::{Stream, service_keys},
};

/// How many files are planned at once. Each takes two round trips when it is cold.
const PARALLEL_FILES: usize = 64;
const UNIT_BLOCKS: usize = 16;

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
    pub select: Select,
    pub test: Test,
    keys: KeySet,
    /// The unflushed entries that the scan holds.
    charged_bytes: usize,
}

impl Drop for Context {
    fn drop(&mut self) {
        self.query.release(self.charged_bytes);
    }
}

pub async fn scan(shard: &Shard, select: Select, order: Order) -> Result<Scan> {
    let form = if select.lines { Form::Whole } else { Form::Digest };
    plan(shard, select, order, form).await
}

/// `form` is how writers send their unflushed entries.
pub(crate) async fn plan(shard: &Shard, select: Select, order: Order, form: Form) -> Result<Scan> {
    let Shard { query, keys, .. } = shard;
    let keys = keys.intersect(&selector_keys(query.tenant(), &select.matchers));
    if keys.is_empty() || select.time.is_empty() {
        return Ok(Scan { streams: Arc::default(), units: Vec::new() });
    }
    let request = HeadRequest { select, order, form };
    let (time, filter) = (request.select.time, wire::encode(&request));
    let snapshots = shard.within(&keys).snapshots(Signal::Logs, time, filter).await?;
    let select = request.select;
    let charged_bytes = snapshots.iter().map(|snapshot| snapshot.unflushed.len()).sum();
    let test = Test::new(&select.prefilter);
    let context = Arc::new(Context { query: query.clone(), select, test, keys, charged_bytes });
    query.charge(charged_bytes)?;

    let (mut numbers, mut units) = (StreamNumbers::default(), Vec::new());
    for (snapshot, mut pieces) in
        snapshots.iter().zip(select_pieces(&context, &snapshots, form).await?)
    {
        numbers.assign(&mut pieces);
        if form != Form::Presence {
            find_rivals(&mut pieces, numbers.labels.len());
        }
        let time = context.time_in(snapshot);
        while let Some(last) = pieces.last() {
            let others = pieces.iter().rposition(|piece| !piece.shares_source(last));
            let mut own = pieces.split_off(others.map_or(0, |other| other + 1));
            sort_in(order, &mut own, Piece::time);
            let mut own = own.into_iter();
            while own.len() > 0 {
                units.push(Unit::new(
                    context.clone(),
                    own.by_ref().take(UNIT_BLOCKS).collect(),
                    time,
                ));
            }
        }
    }
    sort_in(order, &mut units, Unit::time);
    Ok(Scan { streams: numbers.labels.into(), units })
}

fn sort_in<T>(order: Order, items: &mut [T], time: impl Fn(&T) -> TimeRange) {
    match order {
        Order::OldestFirst => items.sort_by_cached_key(|item| time(item).start),
        Order::NewestFirst => items.sort_by_cached_key(|item| Reverse(time(item).end)),
    }
}

/// Each snapshot's pieces: those of its oldest file first, and its unflushed ones last.
async fn select_pieces(
    context: &Arc<Context>,
    snapshots: &[Snapshot],
    form: Form,
) -> Result<Vec<Vec<Piece>>> {
    let (mut tasks, mut found) = (JoinSet::new(), Vec::new());
    for (database, snapshot) in snapshots.iter().enumerate() {
        let time = context.time_in(snapshot);
        let mut files: Vec<_> =
            snapshot.list.iter().filter(|f| context.may_want(f, time)).collect();
        files.sort_by_key(|file| file.sequence);
        context.query.record(|stats| {
            stats.files_read += files.len() as u64;
            stats.files_pruned += (snapshot.list.len() - files.len()) as u64;
        });
        let head = (!snapshot.unflushed.is_empty()).then_some(None);
        for (rank, file) in files.into_iter().cloned().map(Some).chain(head).enumerate() {
            if tasks.len() >= PARALLEL_FILES
                && let Some(pieces) = tasks.join_next().await
            {
                found.push(pieces??);
            }
            let (context, snapshot) = (context.clone(), snapshot.clone());
            tasks.spawn(async move {
                let source = match file {
                    Some(file) => Source::file(snapshot.files, file).await?,
                    None => Source::reply(&snapshot.unflushed, form)?,
                };
                Result::<_>::Ok((
                    (database, rank),
                    context.pieces_of(Arc::new(source), time).await?,
                ))
            });
        }
    }
    while let Some(pieces) = tasks.join_next().await {
        found.push(pieces??);
    }
    found.sort_by_key(|(place, _)| *place);
    let mut by_database: Vec<_> = snapshots.iter().map(|_| Vec::new()).collect();
    found.into_iter().for_each(|((database, _), pieces)| by_database[database].extend(pieces));
    Ok(by_database)
}

impl Context {
    fn time_in(&self, snapshot: &Snapshot) -> TimeRange {
        self.select.time.intersect(snapshot.bounds.time)
    }

    /// A summary that cannot be read is reported when the file is opened.
    fn may_want(&self, file: &FileMeta, time: TimeRange) -> bool {
        file.time.overlaps(time)
            && self.keys.overlaps(file.keys)
            && Summary::of(file).map_or(true, |summary| {
                let services = service_keys(summary.first_service..=summary.last_service);
                services.clip(file.keys).ranges().iter().any(|&range| self.keys.overlaps(range))
            })
    }

    async fn pieces_of(&self, source: Arc<Source>, time: TimeRange) -> Result<Vec<Piece>> {
        let index = &source.index;
        let (of_service, others): (Vec<_>, Vec<_>) =
            self.select.matchers.iter().partition(|matcher| matcher.name() == SERVICE_NAME);
        let mut wanted = vec![false; index.streams.len()];
        for own in &index.services {
            let streams = &index.streams[own.clone()];
            let matches = |stream: &Stream, matchers: &[&Matcher]| {
                matchers.iter().all(|matcher| matcher.matches_labels(&stream.labels.iter()))
            };
            let mut is_service = None;
            for (stream, wanted) in streams.iter().zip(&mut wanted[own.clone()]) {
                *wanted = self.keys.contains(stream.id.key())
                    && *is_service.get_or_insert_with(|| {
                        stream.tenant == *self.query.tenant() && matches(stream, &of_service)
                    })
                    && matches(stream, &others);
            }
        }
        let mut pieces =
            Piece::select(&source, |run| wanted[run.stream as usize] && run.time().overlaps(time));
        if !source.is_filtered() && !self.test.leaves.is_empty() {
            self.sift(&source, &mut pieces).await?;
        }
        let pruned = source.index.blocks.len() - pieces.len();
        self.query.record(|stats| stats.blocks_pruned += pruned as u64);
        Ok(pieces)
    }

    /// Drops the runs that their block's filters rule out.
    async fn sift(&self, source: &Source, pieces: &mut Vec<Piece>) -> Result<()> {
        let longest_id = |piece: &Piece| source.index.blocks[piece.block].longest_id;
        let probes = || self.test.leaves.iter().map(|leaf| leaf.probe.as_ref());
        let wanted = pieces.iter().map(|piece| {
            let mut parts = [false; LANES + 1];
            for probe in probes().flatten() {
                parts
                    .iter_mut()
                    .zip(probe.lanes(longest_id(piece)))
                    .for_each(|(all, own)| *all |= own);
            }
            (piece.block, parts)
        });
        let stored = source.stored(&wanted.collect::<Vec<_>>()).await?;
        for (piece, [lanes @ .., _]) in pieces.iter_mut().zip(&stored) {
            let lanes = lanes.each_ref().map(|lane| &lane[..]);
            let admitted = probes()
                .map(|probe| probe.map_or(Ok(true), |p| p.admits(longest_id(piece), lanes)));
            let admitted =
                admitted.collect::<Result<Vec<_>>>().map_err(|error| source.blame(error))?;
            if self.test.rules_out_all(&admitted) {
                piece.picks.clear();
            }
            piece.picks.retain(|pick| {
                let stream = source.index.stream_of(&source.index.runs[pick.run as usize]);
                let test = self.test.for_stream(&stream.labels.iter());
                test.verdict_from_filters(&admitted) != Verdict::No
            });
        }
        pieces.retain(|piece| !piece.picks.is_empty());
        Ok(())
    }
}
