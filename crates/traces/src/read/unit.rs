//! A share of a search, and how it is read.

use std::{cmp::Reverse, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{join_all, try_join_all},
};
use itertools::Itertools;
use treering_core::{Key, KeySet, Result, TimeRange, Timestamp, budget};
use treering_engine::Snapshot;

use super::{
    Hits, Newest, Spans,
    counted::{Counted, Steps},
    extract::{Detail, Extract, Wish, extract, name_traces},
    hits::{Keys, keep_traces},
    search::Plan,
    spans::{Grouping, Order, may_have_ties},
    split,
};
use crate::{
    Field,
    segment::stored::Stored,
    service::{ALL_SERVICES, narrow_to_services},
    source::{Source, not_asked_for},
};

const CLAIM_BYTES: usize = 16;
const FEW_BYTES: u64 = 256 << 10;

/// A share of a search, which can be read in a task of its own.
#[derive(Clone)]
pub struct Unit {
    pub(super) plan: Arc<Plan>,
    pub(super) time: TimeRange,
    pub(super) share: Share,
}

#[derive(Clone)]
pub(super) enum Share {
    Keys(Vec<Key>),
    /// `files` are positions in the snapshot's list. The piece lacks their blocks.
    Files {
        snapshot: Arc<Snapshot>,
        files: Vec<usize>,
        piece: Piece,
    },
    Blocks(Piece),
    /// With its stored counts, once they are fetched.
    Counts(Counted, Steps, Vec<Bytes>),
}

/// The spans of some keys and services, in one database's blocks and among its unflushed matches.
#[derive(Clone)]
pub(super) struct Piece {
    pub keys: KeySet,
    pub services: RangeInclusive<u32>,
    pub blocks: Vec<Candidate>,
    pub head: Option<Arc<Extract>>,
}

impl Piece {
    pub fn new(keys: KeySet, head: Option<Arc<Extract>>) -> Self {
        Self { keys, services: ALL_SERVICES, blocks: Vec::new(), head }
    }
}

/// A block that may have matches, which start within `time`.
#[derive(Clone)]
pub(super) struct Candidate {
    pub stored: Stored,
    pub block: u32,
    pub time: TimeRange,
}

impl Unit {
    /// Covers the start of each matching span, or of at least one in each whole trace.
    pub fn time(&self) -> TimeRange {
        self.time
    }

    /// The part of the unit that lies in `time`, if there is any.
    pub fn within(self, time: TimeRange) -> Option<Self> {
        Some(Self { time: self.time.intersect(time), ..self }).filter(|unit| !unit.time.is_empty())
    }

    /// Asks the files' indexes what may match, and cuts that into units of a bounded size, in
    /// falling order of their ends. A unit that came from here is returned as it is.
    pub async fn split(mut self) -> Result<Vec<Self>> {
        let Share::Files { .. } = self.share else { return self.fetch_counts().await };
        self.find_blocks().await?;
        Ok(self.cut())
    }

    /// Like [`Self::split`], and brings what may match into the cache if that is little. Many units
    /// can do this at once, where reading them might take any memory.
    pub async fn split_and_fetch(mut self) -> Result<Vec<Self>> {
        let Share::Files { .. } = self.share else { return self.fetch_counts().await };
        self.find_blocks().await?;
        if let Share::Blocks(Piece { blocks, .. }) = &self.share {
            let entries = blocks.iter().map(|one| one.stored.entry(one.block));
            let extents = entries.flat_map(|entry| [entry.front, entry.values, entry.dictionary]);
            if extents.map(|extent| u64::from(extent.length)).sum::<u64>() <= FEW_BYTES {
                let files = blocks.chunk_by(|a, b| a.stored.identity() == b.stored.identity());
                let fetch = async |of_file: &[Candidate]| {
                    let blocks = Vec::from_iter(of_file.iter().map(|one| one.block));
                    // A read that needs them meets the failure again.
                    drop(of_file[0].stored.fetch(&blocks, |_| true).await);
                };
                join_all(Vec::from_iter(files.map(|of_file| fetch(of_file).boxed()))).await;
            }
        }
        Ok(self.cut())
    }

    /// Gives a unit of counts its own, or else the units of the spans that they stand for.
    async fn fetch_counts(self) -> Result<Vec<Self>> {
        let Share::Counts(counted, steps, _) = self.share else { return Ok(vec![self]) };
        let mut wanted = vec![counted];
        let mut units = Vec::new();
        let unit = |time, share| Self { plan: self.plan.clone(), time, share };
        while let Some(mut counted) = wanted.pop() {
            if let Some(stored) = counted.fetch(steps).await? {
                units.push(unit(self.time, Share::Counts(counted, steps, stored)));
            } else if counted.parts.is_empty() {
                let snapshot = counted.snapshot;
                let files = vec![counted.file];
                let share =
                    Share::Files { snapshot, files, piece: Piece::new(KeySet::all(), None) };
                for time in counted.minutes.times().collect_vec() {
                    let mut unit = unit(time, share.clone());
                    unit.find_blocks().await?;
                    units.extend(unit.cut());
                }
            } else {
                wanted.append(&mut counted.parts);
            }
        }
        Ok(units)
    }

    fn cut(self) -> Vec<Self> {
        let (Self { plan, time, .. }, Share::Blocks(piece)) = (self.clone(), self.share) else {
            unreachable!()
        };
        let cuts = match plan.allows_repeats {
            true => split::by_recency(time, piece, plan.search.whole_traces),
            false => split::disjointly(time, piece, plan.search.whole_traces),
        };
        let cuts =
            cuts.into_iter().filter(|(_, piece)| piece.head.is_some() || !piece.blocks.is_empty());
        let units = cuts.map(|(time, piece)| Self {
            plan: plan.clone(),
            time,
            share: Share::Blocks(piece),
        });
        units.sorted_by_key(|unit| Reverse(unit.time.end)).collect()
    }

    async fn find_blocks(&mut self) -> Result<()> {
        let Share::Files { snapshot, files, piece } = &self.share else { return Ok(()) };
        let Plan { reader, pruner, .. } = &*self.plan;
        let time = self.time;
        let files =
            files.iter().map(|&file| &snapshot.list[file]).filter(|file| file.time.overlaps(time));
        let each = files.map(|file| async move {
            let mut found = Vec::new();
            for stored in Stored::open(&snapshot.files, file).await? {
                if stored.section().tenant == *reader.query().tenant() {
                    let blocks = pruner.blocks(&stored, &piece.keys, time).await?;
                    let pruned = stored.section().blocks.len() - blocks.len();
                    reader.query().record(|stats| stats.blocks_pruned += pruned as u64);
                    found.extend(blocks.into_iter().map(|(block, time)| Candidate {
                        stored: stored.clone(),
                        block,
                        time,
                    }));
                }
            }
            Result::<_>::Ok(found)
        });
        let blocks = try_join_all(each).await?.into_iter().flatten().collect();
        self.share = Share::Blocks(Piece { blocks, ..piece.clone() });
        Ok(())
    }

    pub async fn read(self) -> Result<Spans> {
        Ok(self.read_newest(usize::MAX).await?.0)
    }

    /// Reads about the newest `count` matching spans, and returns the rest of the unit.
    pub async fn read_newest(mut self, count: usize) -> Result<(Spans, Option<Self>)> {
        if let Share::Counts(counted, _, stored) = &self.share {
            return Ok((counted.decode(&self.plan, stored)?, None));
        }
        let plan = self.plan.clone();
        let mut newest = Newest::new(count, self.time.start);
        let matches = self.matches(Detail::Fields(plan.scanned_fields()), &mut newest).await?;
        let rest = self.clone().within(TimeRange::new(Timestamp::MIN, newest.cut));
        self.time.start = newest.cut;
        Ok((self.collect(matches).await?, rest))
    }

    /// The rows that pass the filter, with repeats, from the cut that `newest` finds.
    pub(super) async fn matches(
        &mut self,
        detail: Detail<'_>,
        newest: &mut Newest,
    ) -> Result<Vec<Hits>> {
        self.find_blocks().await?;
        let Plan { reader, search, .. } = &*self.plan;
        let time = self.time;
        let piece = match &self.share {
            Share::Keys(keys) => {
                let fields = search.filter.fields_with(&search.fields);
                let detail =
                    if let Detail::Whole = detail { detail } else { Detail::Fields(&fields) };
                return self.gather_matches(keys.clone(), detail).await;
            }
            Share::Files { piece, .. } | Share::Blocks(piece) => piece,
            Share::Counts(..) => return Err(not_asked_for()),
        };
        let query = reader.query();
        let services = piece.services.clone();
        let wish = &Wish { filter: &search.filter, time, services, traces: None, detail };
        let wanted = piece.blocks.iter().filter(|candidate| candidate.time.overlaps(time));
        let wanted: Vec<_> =
            wanted.sorted_by_key(|one| (one.stored.identity(), one.block)).collect();
        let each = wanted.chunk_by(|a, b| a.stored.identity() == b.stored.identity()).map(|of_file| {
            let stored = &of_file[0].stored;
            let blocks = Vec::from_iter(of_file.iter().map(|one| one.block));
            async move { Result::<_>::Ok((stored, extract(query, stored, &blocks, wish).await?)) }
        });
        let mut found = try_join_all(Vec::from_iter(each)).await?;

        let mut all = Vec::new();
        if let Some(head) = &piece.head {
            let mut rows = (0..head.frame.len() as u32).collect();
            head.frame.narrow_to(time, &mut rows);
            if piece.services != ALL_SERVICES {
                narrow_to_services(&*head.column(&Field::service())?, &piece.services, &mut rows);
            }
            newest.see(&head.frame, &rows);
            all.push(Hits { source: head.clone(), rows });
        }
        let rows_of = |extract: &Extract| Vec::from_iter(0..extract.frame.len() as u32);
        if newest.may_cut() {
            // Only the traces that are kept need their ids fetched.
            found
                .iter()
                .flat_map(|(_, extracts)| extracts)
                .for_each(|extract| newest.see(&extract.frame, &rows_of(extract)));
            all.iter_mut().for_each(|hits| newest.keep(hits.source.frame(), &mut hits.rows));
            for extract in found.iter_mut().flat_map(|(_, extracts)| extracts) {
                let mut rows = rows_of(extract);
                newest.keep(&extract.frame, &mut rows);
                *extract = Extract::of(query, extract, &rows, detail)?;
            }
        }
        try_join_all(Vec::from_iter(
            found.iter_mut().map(|(stored, extracts)| name_traces(stored, extracts)),
        ))
        .await?;
        let is_covered =
            |stored: &Stored| piece.keys.clip(stored.file().keys).ranges() == [stored.file().keys];
        let is_narrower =
            !found.iter().all(|(stored, _)| is_covered(stored)) || piece.head.is_some();
        all.extend(found.into_iter().flat_map(|(_, extracts)| extracts).map(Extract::into_hits));
        if is_narrower {
            keep_traces(&mut all, |key| piece.keys.contains(key));
        }
        all.retain(|hits| !hits.rows.is_empty());
        Ok(all)
    }

    /// The unit's matches among some traces, found through the trace index.
    async fn gather_matches(&self, keys: Vec<Key>, detail: Detail<'_>) -> Result<Vec<Hits>> {
        let Plan { reader, search, .. } = &*self.plan;
        let mut all = reader.gather(keys, self.time, detail).await?;
        for hits in &mut all {
            reader.query().record(|stats| stats.records_scanned += hits.rows.len() as u64);
            hits.narrow(&search.filter)?;
            if let Share::Blocks(Piece { services, .. }) = &self.share {
                narrow_to_services(
                    &*hits.source.column(&Field::service())?,
                    services,
                    &mut hits.rows,
                );
            }
        }
        Ok(all)
    }

    async fn collect(&self, mut matches: Vec<Hits>) -> Result<Spans> {
        let Plan { reader, search, claimed, .. } = &*self.plan;
        if search.whole_traces {
            let mut keys: Vec<_> =
                matches.drain(..).flat_map(|hits| hits.keys().collect_vec()).collect();
            {
                let (claimed, charge) = &mut *claimed.lock();
                keys.retain(|&key| claimed.insert(key));
                charge.add(CLAIM_BYTES * keys.len())?;
            }
            // Most traces usually lack something. The scan has already tested its own filter.
            for filter in search.required.iter().filter(|filter| **filter != search.filter) {
                let passing = reader.gather_passing(keys, filter, &[]).await?;
                keys = passing.iter().flat_map(Hits::keys).collect();
                tokio::task::yield_now().await;
            }
            return reader.whole_traces(keys, &search.needed, &search.fields).await;
        }
        let order =
            may_have_ties(&matches).then(|| Order::of(reader.query(), &matches, Grouping::ByTrace));
        let mut order = order.transpose()?;
        let mut keys: Keys =
            order.as_mut().map(|order| std::mem::take(&mut order.unsettled)).unwrap_or_default();
        if search.parent_ids {
            keys.extend(
                matches
                    .iter()
                    .filter(|hits| hits.source.frame().has_ranked_parents())
                    .flat_map(Hits::keys),
            );
        }
        if !keys.is_empty() {
            // A span may be a repeat, or lacks its parent's id. Its trace is read again, whole.
            drop(order);
            let read_whole = |keys| self.gather_matches(keys, Detail::Whole);
            return reader.settle(matches, keys, &search.fields, read_whole).await;
        }
        budget::give_way().await;
        match order {
            Some(order) => Spans::arrange(reader.query(), &matches, order, &search.fields).await,
            None => Spans::concatenate(reader.query(), &matches, &search.fields).await,
        }
    }
}
