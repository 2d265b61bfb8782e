//! Finds the blocks that a search may want, in a shard's unflushed lines and in its files.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use hashbrown::HashMap;
use treering_core::{
    Charge, Error, FileMeta, Query, Result, Shard, Signal, Snapshot, TimeRange, budget, wire,
};

use crate::{
    Order, Select,
    head::Head,
    piece::Piece,
    reply,
    scan::{Search, selector_keys},
    source::Source,
    summary::{Directory, Partition, Summary},
};

/// How many files are planned at once. Each takes two round trips when it is cold.
const PARALLEL_FILES: u64 = 64;
/// Fewer are, if their indexes would take more than this.
const PARALLEL_INDEX_BYTES: u64 = 64 << 20;

pub(crate) struct Survey {
    pub search: Arc<Search>,
    query: Query,
    snapshots: Vec<Snapshot>,
}

/// Orders a database's files from the oldest, and then its unflushed lines.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub database: usize,
    sequence: u64,
    position: usize,
}

/// A file, and those of its partitions that may have a matching stream.
struct Candidate {
    place: Place,
    summary: Summary,
    partitions: Vec<usize>,
}

impl Survey {
    pub async fn new(shard: &Shard, select: Select, order: Order) -> Result<Self> {
        let (query, time) = (shard.query.clone(), select.time);
        let shard = shard.within(&selector_keys(query.tenant(), &select.matchers));
        let mut snapshots = Vec::new();
        if !shard.keys.is_empty() && !time.is_empty() {
            let filter = wire::encode(&(&select, order));
            snapshots = shard.snapshots(Signal::Logs, time, filter).await?;
        }
        let search = Arc::new(Search::new(query.tenant(), shard.keys, select, order));
        Ok(Self { search, query, snapshots })
    }

    pub fn time_in(&self, database: usize) -> TimeRange {
        self.search.select.time.intersect(self.snapshots[database].bounds.time)
    }

    /// Runs `work` on the pieces of each file and head that has any, and gives `keep` each result.
    /// Returns the charge for the unflushed entries that the pieces hold.
    pub async fn visit<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: fn(Vec<Piece>, TimeRange) -> F,
        mut keep: impl FnMut(Place, T) -> Result<()>,
    ) -> Result<Charge> {
        let (mut charge, mut candidates) = (Charge::new(&self.query), Vec::new());
        for database in 0..self.snapshots.len() {
            let (pieces, time) = self.unflushed(database, &mut charge).await?;
            if !pieces.is_empty() {
                let place = Place { database, sequence: u64::MAX, position: usize::MAX };
                keep(place, work(pieces, self.time_in(database)).await?)?;
            }
            candidates.extend(self.candidates(database, time)?);
        }
        if self.search.selector.seeks_labels() {
            self.consult_directories(&mut candidates).await?;
        }
        let listed: usize = self.snapshots.iter().map(|snapshot| snapshot.list.len()).sum();
        self.query.record(|stats| {
            stats.files_read += candidates.len() as u64;
            stats.files_pruned += (listed - candidates.len()) as u64;
        });

        let largest = candidates.iter().map(|own| {
            let all = own.summary.partitions.len() as u64;
            own.summary.index_memory_bytes * own.partitions.len() as u64 / all
        });
        let width = PARALLEL_INDEX_BYTES / largest.max().unwrap_or(0).max(1);
        let tasks = candidates.into_iter().map(|Candidate { place, summary, partitions }| {
            let Snapshot { files, list, .. } = &self.snapshots[place.database];
            let (files, list, time) = (files.clone(), list.clone(), self.time_in(place.database));
            let (search, query) = (self.search.clone(), self.query.clone());
            let partitions: Vec<_> = partitions.iter().map(|&at| summary.partitions[at]).collect();
            budget::spawn(async move {
                let sources = Source::of_file(&files, &list[place.position], &partitions).await?;
                let pieces = search.pieces_of(&sources, time).await?;
                let blocks: usize = sources.iter().map(|source| source.index.blocks.len()).sum();
                query.record(|stats| stats.blocks_pruned += (blocks - pieces.len()) as u64);
                if pieces.is_empty() {
                    return Ok(None);
                }
                Result::<_>::Ok(Some((place, work(pieces, time).await?)))
            })
        });
        let mut results =
            stream::iter(tasks).buffer_unordered(width.clamp(2, PARALLEL_FILES) as usize).boxed();
        while let Some(result) = results.try_next().await? {
            result.map_or(Ok(()), |(place, result)| keep(place, result))?;
        }
        Ok(charge)
    }

    /// Also returns the time that a limit leaves for the files.
    async fn unflushed(
        &self,
        database: usize,
        charge: &mut Charge,
    ) -> Result<(Vec<Piece>, TimeRange)> {
        let (Snapshot { view, unflushed, .. }, search) = (&self.snapshots[database], &self.search);
        let time = self.time_in(database);
        let sources = match view {
            Some(view) => {
                let head: &Head = view.downcast_ref().expect("a table of lines gives a head");
                head.sources(search, time, charge).await?
            }
            None => charge.add(2 * unflushed.len()).and_then(|()| reply::decode(unflushed))?,
        };
        let mut pieces = search.pieces_of(&sources, time).await?;
        let runs = pieces.iter().flat_map(Piece::runs).map(|run| run.time());
        let time = search.within_limit(time, runs);
        pieces.retain(|piece| piece.time().overlaps(time));
        Ok((pieces, time))
    }

    fn candidates(&self, database: usize, time: TimeRange) -> Result<Vec<Candidate>> {
        let (Snapshot { files, list, .. }, selector) =
            (&self.snapshots[database], &self.search.selector);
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
                candidates.push(Candidate { place, summary, partitions });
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
                loads.extend(Summary::of(file).ok().and_then(|own| own.directory).map(
                    |extent| async move {
                        let decode = |stored: bytes::Bytes| Directory::decode(&stored);
                        (members, files.decoded(file, extent, decode).await)
                    },
                ));
            }
        }
        let mut loads = stream::iter(loads).buffer_unordered(PARALLEL_FILES as usize).boxed();
        while let Some((members, directory)) = loads.next().await {
            let directory = match directory {
                Err(Error::Corrupt(_) | Error::Stale(_)) => continue,
                directory => directory?,
            };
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
