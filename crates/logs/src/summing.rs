//! Answers from compactions' totals where that cannot change the answer, and leaves the rest to a scan.
//!
//! Of two copies of a line, the one in the earlier file counts. So a stream's totals stand for those
//! whole minutes in which no earlier file can have a line of that stream.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hashbrown::HashMap;
use treering_core::{
    FileMeta, KeyRange, Labels, Result, TimeRange, Timestamp, budget, re2::MatchPacer,
};

use crate::{
    Totals,
    stream::Stream,
    survey::{Candidate, Place, Survey, unless_lost},
    totals::{CELL_MINUTES, Cells, TotalsPage, cell_of, decode_page_streams},
};

/// Each compaction's totals take up to some megabytes.
const PARALLEL_FETCHES: usize = 16;
const PARALLEL_PAGES: usize = 4;

/// The times whose lines have been summed, in the files of one compaction.
pub(crate) struct Summed(HashMap<u128, TimeRange>);

impl Summed {
    /// Only streams with lines left over are listed.
    pub fn of(&self, stream: &Stream) -> TimeRange {
        self.0.get(&stream.id.label_hash()).copied().unwrap_or(TimeRange::ALL)
    }
}

/// The part of `lines` that lies in `wanted`, less the cells of so many minutes that `wanted` cuts through.
fn whole_cells(lines: TimeRange, wanted: TimeRange, minutes: i64) -> TimeRange {
    let after = |cell| Timestamp::from_minutes(cell * minutes).plus_nanos(1);
    let mut time = lines;
    if wanted.start > lines.start {
        time.start = after(cell_of(wanted.start.plus_nanos(-1).minute(), minutes));
    }
    if wanted.end < lines.end {
        time.end = after(cell_of(wanted.end.minute(), minutes) - 1);
    }
    time
}

impl Survey {
    /// The file that has the totals of a place and its siblings, and its wanted pages' streams. Each
    /// is followed by one `table` of its cells, if that is given.
    async fn fetch_totals(
        &self,
        place: Place,
        table: Option<usize>,
    ) -> Result<Option<(&FileMeta, Vec<Bytes>)>> {
        let Some((file, summary, listed)) = self.last_sibling(place) else { return Ok(None) };
        let snapshot = &self.snapshots[place.database];
        let has_erased = |listed: &FileMeta| {
            listed.sequence == file.sequence && snapshot.erased.reaches(listed.time)
        };
        let has_erased = !snapshot.is_purged && snapshot.list.iter().any(has_erased);
        let has_table = |page: &TotalsPage| table.is_none_or(|table| page.cells[table].is_some());
        if has_erased
            || summary.rollup.files != listed
            || !summary.rollup.totals.first().is_some_and(has_table)
        {
            return Ok(None);
        }
        let pages = summary.rollup.totals.iter().filter(|page| {
            self.search.selector.may_want_services(
                page.first_service,
                page.last_service,
                KeyRange::ALL,
            )
        });
        let extents =
            pages.flat_map(|page| [Some(page.streams), table.and_then(|table| page.cells[table])]);
        let extents = Vec::from_iter(extents.flatten());
        let stored = self.snapshots[place.database].files.blocks(file, &extents).await;
        Ok(unless_lost(stored)?.map(|stored| (file, stored)))
    }

    async fn selects(&self, stream: &Stream, pacer: &mut MatchPacer) -> bool {
        let selector = &self.search.selector;
        selector.keys.contains(stream.id.key())
            && stream.tenant == selector.tenant
            && selector.matches(&stream.labels.iter(), pacer).await
    }

    /// Shows `visit` the streams that totals show to have a line in the search's time. Leaves the
    /// candidates only the partitions that may have others.
    pub async fn list_streams(
        &self,
        candidates: &mut [Candidate],
        visit: &mut impl FnMut(&Labels) -> Result<()>,
    ) -> Result<()> {
        let fetches = candidates.chunk_by_mut(|a, b| self.are_siblings(a.place, b.place));
        let fetches = Vec::from_iter(fetches.filter(|siblings| is_worth_a_summary(siblings)).map(
            |siblings| async {
                self.fetch_totals(siblings[0].place, None).await.map(|found| (siblings, found))
            },
        ));
        let mut fetched = stream::iter(fetches).buffer_unordered(4 * PARALLEL_FETCHES).boxed();
        let mut pacer = MatchPacer::default();
        while let Some((siblings, found)) = fetched.try_next().await? {
            let Some((file, pages)) = found else { continue };
            let database = siblings[0].place.database;
            let mut open = BTreeSet::new();
            let time = self.time_in(database);
            for page in pages {
                let blame = |error| self.snapshots[database].files.blame(file, error);
                for (stream, lines) in decode_page_streams(&page).map_err(blame)? {
                    if !lines.overlaps(time) || !self.selects(&stream, &mut pacer).await {
                        continue;
                    } else if time.contains(lines.start) || lines.end <= time.end {
                        visit(&stream.labels)?;
                    } else {
                        open.insert(stream.id.service());
                    }
                }
                budget::give_way().await;
            }
            keep_services(siblings, &open);
        }
        Ok(())
    }

    /// Offers `take` each stream's totals. Leaves the candidates only the partitions that have other
    /// lines, and returns what must be left out of those.
    pub async fn sum(
        &self,
        candidates: &mut [Candidate],
        table: usize,
        take: &mut impl FnMut(&Labels, &[Totals<'_>]) -> Result<bool>,
    ) -> Result<HashMap<Place, Arc<Summed>>> {
        let fetches = candidates.chunk_by_mut(|a, b| self.are_siblings(a.place, b.place));
        let fetches = Vec::from_iter(fetches.map(|siblings| async {
            let found = match is_worth_a_summary(siblings) || !self.search.selector.keys.is_named()
            {
                true => self.fetch_totals(siblings[0].place, Some(table)).await?,
                false => None,
            };
            Result::<_>::Ok((siblings, found))
        }));
        let mut fetched = stream::iter(fetches).buffered(PARALLEL_FETCHES).boxed();
        let mut all = HashMap::new();
        let mut pacer = MatchPacer::default();
        let mut database = usize::MAX;
        // The times of the database's earlier files: by stream, and of those that have no totals.
        let mut earlier = HashMap::new();
        let mut unknown = TimeRange::EMPTY;
        while let Some((siblings, found)) = fetched.try_next().await? {
            if std::mem::replace(&mut database, siblings[0].place.database) != database {
                earlier = HashMap::new();
                unknown = TimeRange::EMPTY;
            }
            let Some((file, stored)) = found else {
                unknown =
                    siblings.iter().map(|candidate| candidate.time).fold(unknown, TimeRange::hull);
                continue;
            };
            let with_bytes = self.search.select.lines;
            let pages = Vec::from(stored.as_chunks().0).into_iter().map(move |[streams, cells]| {
                budget::spawn(async move {
                    let streams = decode_page_streams(&streams)?;
                    Cells::decode(&cells, streams.len(), CELL_MINUTES[table], with_bytes)
                        .map(|cells| (streams, cells))
                })
            });
            let mut pages = stream::iter(pages).buffered(PARALLEL_PAGES).boxed();
            let time = self.time_in(database);
            let mut open = BTreeSet::new();
            let mut left = HashMap::new();
            let blame = |error| self.snapshots[database].files.blame(file, error);
            while let Some((streams, cells)) = pages.try_next().await.map_err(blame)? {
                for (at, (stream, lines)) in streams.into_iter().enumerate() {
                    if !lines.overlaps(time) || !self.selects(&stream, &mut pacer).await {
                        continue;
                    }
                    let known = earlier.entry(stream.id.label_hash()).or_insert(TimeRange::EMPTY);
                    let before = known.hull(unknown);
                    let mut wanted = time;
                    *known = known.hull(lines);
                    if before.overlaps(lines) {
                        wanted.start = wanted.start.max(before.end);
                    }
                    let mut summed = whole_cells(lines, wanted, CELL_MINUTES[table]);
                    // A line at the end of time lies in no range.
                    if summed.is_empty()
                        || lines.end == Timestamp::MAX
                        || !take(&stream.labels, &cells.of(at, summed))?
                    {
                        summed = TimeRange::EMPTY;
                    }
                    if !summed.covers(lines.intersect(time)) {
                        open.insert(stream.id.service());
                        left.insert(stream.id.label_hash(), summed);
                    }
                }
                budget::give_way().await;
            }
            keep_services(siblings, &open);
            let left = Arc::new(Summed(left));
            all.extend(siblings.iter().map(|candidate| (candidate.place, left.clone())));
        }
        Ok(all)
    }
}

/// One partition is as quick to read as a summary.
pub(crate) fn is_worth_a_summary(siblings: &[Candidate]) -> bool {
    siblings.iter().map(|candidate| candidate.partitions.len()).sum::<usize>() > 1
}

fn keep_services(candidates: &mut [Candidate], services: &BTreeSet<u32>) {
    for candidate in candidates {
        candidate.keep_partitions(|range| services.range(range).next().is_some());
    }
}
