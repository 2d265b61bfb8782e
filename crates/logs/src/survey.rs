//! Finds the blocks that a search may want, in a shard's unflushed lines and in its files.

use std::{ops::RangeInclusive, sync::Arc};

use futures::{
    StreamExt, TryStreamExt,
    future::{ready, try_join_all},
    stream::{self, BoxStream},
};
use hashbrown::HashMap;
use treering_core::{
    Charge, Erased, Error, FileMeta, Query, Result, Signal, TimeRange, budget, wire,
};
use treering_engine::{Shard, Snapshot};

use crate::{
    Order, Select,
    head::Head,
    piece::Piece,
    reply,
    scan::{Search, selector_keys},
    source::Source,
    summary::{Directory, Partition, Summary},
    summing::is_worth_a_summary,
};

/// How many files are planned at once. Each takes two round trips when it is cold.
const PARALLEL_FILES: u64 = 64;
/// Fewer are, if their indexes would take more than this.
const PARALLEL_INDEX_BYTES: u64 = 64 << 20;
/// How many files are asked for a number at once. A range has thousands in a month, and each gives a small page.
const PARALLEL_LOOKUPS: usize = 512;

/// What is made of some files, each with its place.
pub(crate) type Loading<T> = BoxStream<'static, Result<(Place, T)>>;

pub(crate) struct Survey {
    pub search: Arc<Search>,
    pub query: Query,
    pub snapshots: Vec<Snapshot>,
}

/// Orders a database's files from the oldest, and then its unflushed lines.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Place {
    pub database: usize,
    sequence: u64,
    position: usize,
}

/// A file, and those of its partitions that may have a matching stream.
#[derive(Clone)]
pub(crate) struct Candidate {
    pub place: Place,
    /// The times that are wanted of it.
    pub time: TimeRange,
    pub summary: Arc<Summary>,
    pub partitions: Vec<usize>,
    /// By partition, whether each block may have a sought number. Empty if the file has not been asked.
    admitted: Vec<Vec<bool>>,
}

impl Candidate {
    pub fn keep_partitions(&mut self, mut is_wanted: impl FnMut(RangeInclusive<u32>) -> bool) {
        self.partitions.retain(|&at| {
            let Partition { first_service, last_service, .. } = self.summary.partitions[at];
            is_wanted(first_service..=last_service)
        });
    }
}

/// What a search may want, before any file's index is read.
pub(crate) struct Found {
    pub heads: Vec<(Place, Vec<Piece>)>,
    /// For the unflushed entries that the heads' pieces hold.
    pub charge: Charge,
    /// By place.
    pub candidates: Vec<Candidate>,
}

impl Survey {
    pub async fn new(shard: &Shard, mut select: Select, order: Order) -> Result<Arc<Self>> {
        let query = shard.query.confined_by(&mut select.matchers);
        let shard = Shard { query: query.clone(), ..shard.clone() };
        let time = select.time;
        let shard = shard.within(&selector_keys(query.tenant(), &select.matchers));
        let mut snapshots = Vec::new();
        if !shard.keys.is_empty() && !time.is_empty() {
            let filter = wire::encode(&(&select, order));
            snapshots = shard.snapshots(Signal::Logs, time, filter).await?;
            // Owners and indexes would count erased lines towards a limit.
            if snapshots.iter().any(|snapshot| !snapshot.is_purged) && select.limit.take().is_some()
            {
                snapshots =
                    shard.snapshots(Signal::Logs, time, wire::encode(&(&select, order))).await?;
            }
        }
        let search = Arc::new(Search::new(query.tenant(), shard.keys, select, order));
        Ok(Arc::new(Self { search, query, snapshots }))
    }

    pub fn time_in(&self, database: usize) -> TimeRange {
        self.search.select.time.intersect(self.snapshots[database].bounds.time)
    }

    /// `None` for unflushed lines.
    pub fn file(&self, place: Place) -> Option<&FileMeta> {
        self.snapshots[place.database].list.get(place.position)
    }

    /// Whether two places are of one flush or compaction.
    pub fn are_siblings(&self, a: Place, b: Place) -> bool {
        a.database == b.database
            && self.file(a).map(FileMeta::stem) == self.file(b).map(FileMeta::stem)
    }

    /// The last of a file's siblings, its summary, and how many of them are still listed.
    pub fn last_sibling(&self, place: Place) -> Option<(&FileMeta, Summary, usize)> {
        let (before, after) = self.snapshots[place.database].list.split_at(place.position);
        let is_sibling = |file: &&FileMeta| file.stem() == after[0].stem();
        let (later, last) = after.iter().take_while(is_sibling).enumerate().last()?;
        let listed = before.iter().rev().take_while(is_sibling).count() + 1 + later;
        Some((last, Summary::of(last).ok()?, listed))
    }

    pub async fn find(&self) -> Result<Found> {
        let mut charge = Charge::new(&self.query);
        let mut heads = vec![];
        let mut candidates = vec![];
        for database in 0..self.snapshots.len() {
            let (pieces, time) = self.unflushed(database, &mut charge).await?;
            let place = Place { database, sequence: u64::MAX, position: usize::MAX };
            heads.extend((!pieces.is_empty()).then_some((place, pieces)));
            candidates.extend(self.candidates(database, time)?);
        }
        candidates.sort_by_key(|candidate| candidate.place);
        if self.search.selector.seeks_labels() {
            self.consult_directories(&mut candidates).await?;
        }
        if self.search.test.rules_out_files(0, |_| false) {
            self.consult_id_sets(&mut candidates).await?;
        }
        let listed: usize = self.snapshots.iter().map(|snapshot| snapshot.list.len()).sum();
        self.query.record(|stats| stats.files_pruned += (listed - candidates.len()) as u64);
        Ok(Found { heads, charge, candidates })
    }

    /// Runs `work` on each candidate's pieces, a bounded way ahead of the reader, and keeps their order.
    /// It leaves out the files that lack a sought number.
    pub fn load<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        candidates: Vec<Candidate>,
        work: fn(Vec<Piece>, TimeRange) -> F,
    ) -> Loading<T> {
        let largest = candidates.iter().map(|candidate| {
            let all = candidate.summary.partitions.len() as u64;
            candidate.summary.index_memory_bytes * candidate.partitions.len() as u64 / all
        });
        let width = PARALLEL_INDEX_BYTES / largest.max().unwrap_or(0).max(1);
        let survey = self.clone();
        let tasks = self.with_numbers(candidates).map_ok(move |candidate| {
            let Candidate { place, time, summary, partitions: positions, admitted } = candidate;
            let survey = survey.clone();
            let partitions: Vec<_> = positions.iter().map(|&at| summary.partitions[at]).collect();
            let is_admitted = move |source: usize, block: usize| {
                admitted.get(positions[source]).and_then(|all| all.get(block)) != Some(&false)
            };
            budget::spawn(async move {
                let Snapshot { files, list, erased, .. } = &survey.snapshots[place.database];
                let sources = Source::of_file(files, &list[place.position], &partitions).await?;
                let pieces = survey.search.pieces_among(&sources, time, is_admitted).await?;
                let pieces = without(erased, pieces);
                let blocks: usize = sources.iter().map(|source| source.index.blocks.len()).sum();
                survey.query.record(|stats| {
                    stats.files_read += 1;
                    stats.blocks_pruned += (blocks - pieces.len()) as u64;
                });
                Ok((place, work(pieces, time).await?))
            })
        });
        tasks.try_buffered(width.clamp(2, PARALLEL_FILES) as usize).boxed()
    }

    /// The candidates in order, narrowed to the blocks that may have a sought number. They are asked only
    /// as the reader goes on, since a search with a limit may end in the first.
    fn with_numbers(
        self: &Arc<Self>,
        candidates: Vec<Candidate>,
    ) -> BoxStream<'static, Result<Candidate>> {
        if !self.search.test.rules_out_block(0, |_| false) {
            return stream::iter(candidates).map(Ok).boxed();
        }
        let survey = self.clone();
        let lookups = stream::iter(candidates)
            .map(move |candidate| budget::spawn(survey.clone().consult_numbers(candidate)));
        let is_left = |candidate: &Candidate| ready(!candidate.partitions.is_empty());
        lookups.buffered(PARALLEL_LOOKUPS).try_filter(is_left).boxed()
    }

    /// An index that is damaged rules nothing out.
    async fn consult_numbers(self: Arc<Self>, mut candidate: Candidate) -> Result<Candidate> {
        let Snapshot { files, list, .. } = &self.snapshots[candidate.place.database];
        let test = &self.search.test;
        if let Some(index) = &candidate.summary.numbers
            && test.leaves.iter().any(|leaf| leaf.number.is_some())
            && test.rules_out_block(index.escapes, |_| false)
        {
            let admitted = index.admitted(files, &list[candidate.place.position], test).await;
            let admitted = unless_lost(admitted)?.unwrap_or_default();
            candidate
                .partitions
                .retain(|&at| admitted.get(at).is_none_or(|all| all.contains(&true)));
            candidate.admitted = admitted;
            self.query
                .record(|stats| stats.files_pruned += u64::from(candidate.partitions.is_empty()));
        }
        Ok(candidate)
    }

    /// Drops the files whose set lacks a sought id. One that is lost rules nothing out.
    async fn consult_id_sets(&self, candidates: &mut Vec<Candidate>) -> Result<()> {
        let test = &self.search.test;
        let mut checks = Vec::new();
        for siblings in candidates.chunk_by_mut(|a, b| self.are_siblings(a.place, b.place)) {
            if is_worth_a_summary(siblings)
                && let Some((file, summary, _)) = self.last_sibling(siblings[0].place)
                && let Some(set) = summary.rollup.ids
                && test.rules_out_files(set.escapes, |_| false)
            {
                let files = &self.snapshots[siblings[0].place.database].files;
                checks.push(async move {
                    let keys = Vec::from_iter(test.leaves.iter().filter_map(|leaf| leaf.long_id));
                    let found =
                        Vec::from_iter(keys.iter().map(|&key| set.contains(files, file, key)));
                    let found = try_join_all(found).await?;
                    let has_id =
                        |key| keys.iter().zip(&found).any(|answer| answer == (&key, &true));
                    if test.rules_out_files(set.escapes, has_id) {
                        siblings.iter_mut().for_each(|sibling| sibling.partitions.clear());
                    }
                    Ok(())
                });
            }
        }
        let checks = stream::iter(checks).buffer_unordered(PARALLEL_FILES as usize).boxed();
        for checked in checks.collect::<Vec<_>>().await {
            unless_lost(checked)?;
        }
        candidates.retain(|candidate| !candidate.partitions.is_empty());
        Ok(())
    }

    /// Also returns the time that a limit leaves for the files.
    async fn unflushed(
        &self,
        database: usize,
        charge: &mut Charge,
    ) -> Result<(Vec<Piece>, TimeRange)> {
        let Snapshot { view, unflushed, .. } = &self.snapshots[database];
        let search = &self.search;
        let time = self.time_in(database);
        let sources = match view {
            Some(view) => {
                let head: &Head = view.downcast_ref().expect("a table of lines gives a head");
                head.sources(search, time, charge).await?
            }
            None => charge.add(2 * unflushed.len()).and_then(|()| reply::decode(unflushed))?,
        };
        let mut pieces =
            without(&self.snapshots[database].erased, search.pieces_of(&sources, time).await?);
        let runs = pieces.iter().flat_map(Piece::runs).map(|run| run.time());
        let time = search.within_limit(time, runs);
        pieces.retain(|piece| piece.time().overlaps(time));
        Ok((pieces, time))
    }

    fn candidates(&self, database: usize, time: TimeRange) -> Result<Vec<Candidate>> {
        let Snapshot { files, list, .. } = &self.snapshots[database];
        let selector = &self.search.selector;
        let mut candidates = Vec::new();
        for (position, file) in list.iter().enumerate() {
            if !file.time.overlaps(time) || !selector.keys.overlaps(file.keys) {
                continue;
            }
            let summary = Summary::of(file).map_err(|error| files.blame(file, error))?;
            let is_wanted = |&at: &usize| {
                let Partition { first_service, last_service, .. } = summary.partitions[at];
                selector.may_want_services(first_service, last_service, file.keys)
            };
            let partitions: Vec<_> = (0..summary.partitions.len()).filter(is_wanted).collect();
            if !partitions.is_empty() {
                let place = Place { database, sequence: file.sequence, position };
                let time = time.intersect(file.time);
                let summary = Arc::new(summary);
                candidates.push(Candidate {
                    place,
                    time,
                    summary,
                    partitions,
                    admitted: Vec::new(),
                });
            }
        }
        Ok(candidates)
    }

    /// Drops the partitions that lack a sought label. A directory is only a short cut, so one that
    /// has expired or is damaged rules nothing out.
    async fn consult_directories(&self, candidates: &mut Vec<Candidate>) -> Result<()> {
        let mut by_run = HashMap::<_, Vec<usize>>::new();
        for (at, Candidate { place, .. }) in candidates.iter().enumerate() {
            by_run.entry((place.database, place.sequence)).or_default().push(at);
        }
        let mut loads = Vec::new();
        for (database, Snapshot { files, list, .. }) in self.snapshots.iter().enumerate() {
            let run = |file: &FileMeta| by_run.get(&(database, file.sequence));
            for (file, members) in list.iter().filter_map(|file| Some((file, run(file)?))) {
                loads.extend(Summary::of(file).ok().and_then(|summary| summary.directory).map(
                    |extent| async move {
                        let decode = |stored: bytes::Bytes| Directory::decode(&stored);
                        (members, files.decoded(file, extent, decode).await)
                    },
                ));
            }
        }
        let mut loads = stream::iter(loads).buffer_unordered(PARALLEL_FILES as usize).boxed();
        while let Some((members, directory)) = loads.next().await {
            let Some(directory) = unless_lost(directory)? else { continue };
            for &member in members {
                let Candidate { summary, partitions, .. } = &mut candidates[member];
                partitions.retain(|&at| {
                    let filter = directory.filter(summary.id, at);
                    filter.is_none_or(|filter| self.search.selector.passes_filter(&filter))
                });
            }
        }
        candidates.retain(|candidate| !candidate.partitions.is_empty());
        Ok(())
    }
}

/// `None` for a short cut that is missing or damaged, without which a read goes on.
pub(crate) fn unless_lost<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Corrupt(_) | Error::Stale(_)) => Ok(None),
        read => read.map(Some),
    }
}

fn without(erased: &Erased, mut pieces: Vec<Piece>) -> Vec<Piece> {
    if !erased.is_empty() {
        pieces.iter_mut().for_each(|piece| piece.erase(|_| Some(erased)));
        pieces.retain(|piece| !piece.picks.is_empty());
    }
    pieces
}
