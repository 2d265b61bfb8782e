//! Finds the series that a selector matches, a slice of the key space at a time.

use std::{ops::Range, sync::Arc};

use foldhash::{HashMap, HashMapExt};
use futures::future::try_join_all;
use tokio::sync::OnceCell;
use treering_core::{
    Charge, Key, KeyRange, KeySet, Matcher, Query, Result, Shard, TimeRange, Weigh,
};

use super::{replicas::MARGIN_MS, selector_keys, source::Source};
use crate::{
    REPLICA_LABEL,
    codec::dictionary::Dictionary,
    identity::{Hasher, ids_of, stored_hash, whole_families},
    samples::Millis,
    table::Detail,
};

/// A slice is cut after about this many series for each database, but never inside a family:
/// a series' copies in other epochs and replicas must meet in one slice.
const SLICE_SERIES: usize = 16 << 10;
const MAX_SLICE_SERIES: usize = 256 << 10;

/// The hit, and its place in the tables that join it and cut it into a part.
const BYTES_PER_HIT: usize = 96;

pub struct Plan {
    pub query: Query,
    pub sources: Vec<Source>,
    pub merges_replicas: bool,
    /// The time that was asked for. The sources may cover more.
    pub shown: Millis,
    shard: Shard,
    matchers: Vec<Matcher>,
    with_margin: OnceCell<Arc<Self>>,
}

/// A block of labels in which something matched.
pub struct Page {
    pub dictionary: Arc<Dictionary>,
    /// The pairs that are left out of the result.
    replicas: Range<u32>,
    /// Many of its rows matched.
    is_dense: bool,
}

/// One matching series of one database.
#[derive(Clone, Copy)]
pub struct Hit {
    pub id: u64,
    pub source: u32,
    pub page: u32,
    pub row: u32,
    /// Hits with the same number are one series in the result. Set by [`Slice::join`].
    pub series: u32,
}

pub struct Slice {
    pub pages: Vec<Page>,
    /// In order of source and id, until joined.
    pub hits: Vec<Hit>,
    pub charge: Charge,
}

impl Plan {
    pub async fn new(
        shard: &Shard,
        matchers: &[Matcher],
        time: TimeRange,
        detail: Detail,
    ) -> Result<Self> {
        let shard = shard.within(&selector_keys(shard.query.tenant(), matchers));
        Ok(Self {
            sources: Source::open_all(&shard, matchers, time, detail).await?,
            merges_replicas: matchers.iter().all(|matcher| matcher.name() != REPLICA_LABEL),
            matchers: matchers.to_vec(),
            query: shard.query.clone(),
            shown: Millis::within(time),
            shard,
            with_margin: OnceCell::new(),
        })
    }

    /// The same plan, with sources that reach far enough on each side to choose between replicas.
    pub async fn with_margin(&self) -> Result<Arc<Self>> {
        let widen = || async {
            let (time, margin) = (self.shown.range(), MARGIN_MS * 1_000_000);
            let time = TimeRange::new(time.start.plus_nanos(-margin), time.end.plus_nanos(margin));
            let plan = Self::new(&self.shard, &self.matchers, time, Detail::All).await?;
            Ok(Arc::new(Self { shown: self.shown, ..plan }))
        };
        self.with_margin.get_or_try_init(widen).await.cloned()
    }

    /// The ids of each slice.
    pub fn slices(&self) -> Vec<KeySet> {
        let ids = ids_of(&self.shard.keys);
        let segments = self.sources.iter().flat_map(|s| s.labels.iter().map(|l| (l, s.window)));
        let mut blocks: Vec<_> =
            segments.flat_map(|(s, time)| s.blocks_among(&ids, time)).collect();
        blocks.sort_unstable_by_key(|block| block.last_id);
        let limit = (SLICE_SERIES * self.sources.len()).min(MAX_SLICE_SERIES);
        let (mut slices, mut first, mut series) = (Vec::new(), 0, 0);
        for block in blocks {
            series += block.series as usize;
            // Cutting before the family in which this block ends leaves that one whole.
            let cut = whole_families(block.last_id, block.last_id).first.0;
            if series >= limit && cut > first {
                slices.push(ids.clip(KeyRange::new(Key(first), Key(cut - 1))));
                (first, series) = (cut, 0);
            }
        }
        slices.push(ids.clip(KeyRange::new(Key(first), Key(u64::MAX))));
        slices.retain(|slice| !slice.is_empty());
        slices
    }

    pub async fn find(&self, ids: &KeySet) -> Result<Slice> {
        self.find_in(ids, self.dictionaries(ids).await?)
    }

    /// The blocks of labels that may have these ids, oldest first, each with its source.
    pub async fn dictionaries(&self, ids: &KeySet) -> Result<Vec<(u32, Arc<Dictionary>)>> {
        let mut loads = Vec::new();
        for (source, Source { labels, window, .. }) in (0..).zip(&self.sources) {
            for segment in labels {
                let extents: Vec<_> =
                    segment.blocks_among(ids, *window).map(|b| b.extent).collect();
                if !extents.is_empty() {
                    loads.push(async move {
                        segment.dictionaries(&extents).await.map(|blocks| (source, blocks))
                    });
                }
            }
        }
        let loaded = try_join_all(loads).await?.into_iter();
        Ok(loaded
            .flat_map(|(source, blocks)| blocks.into_iter().map(move |b| (source, b)))
            .collect())
    }

    pub fn find_in(&self, ids: &KeySet, blocks: Vec<(u32, Arc<Dictionary>)>) -> Result<Slice> {
        let mut slice =
            Slice { pages: Vec::new(), hits: Vec::new(), charge: Charge::new(&self.query) };
        for (source, dictionary) in blocks {
            let window = self.sources[source as usize].window;
            let rows = dictionary.matching(self.query.tenant(), &self.matchers, ids, window);
            if rows.is_empty() {
                continue;
            }
            slice.charge.add(dictionary.weight_bytes() + rows.len() * BYTES_PER_HIT)?;
            let is_dense = rows.len() > dictionary.ids.len() / 8;
            let page = slice.pages.len() as u32;
            let hit = |row| Hit { id: dictionary.ids[row as usize], source, page, row, series: 0 };
            slice.hits.extend(rows.into_iter().map(hit));
            let replicas =
                if self.merges_replicas { dictionary.column(REPLICA_LABEL) } else { 0..0 };
            slice.pages.push(Page { dictionary, replicas, is_dense });
        }
        // A flush can put a series in both a file and the unflushed data.
        slice.hits.sort_by_key(|hit| (hit.source, hit.id));
        slice.hits.dedup_by_key(|hit| (hit.source, hit.id));
        self.keep_own_keys(&mut slice);
        Ok(slice)
    }

    /// Drops the series of other shards, from families that this shard has only part of.
    fn keep_own_keys(&self, slice: &mut Slice) {
        let edges = self.shard.keys.ranges().iter().flat_map(|range| {
            let whole = whole_families(range.first.0, range.last.0);
            [(range.first, whole.first), (range.last, whole.last)]
        });
        let cut = edges.filter(|(own, whole)| own != whole);
        let partial: KeySet = cut.map(|(own, _)| whole_families(own.0, own.0)).collect();
        let (mut hasher, mut labels) = (Hasher::new(self.query.tenant().as_str()), String::new());
        slice.hits.retain(|hit| {
            !partial.contains(Key(hit.id)) || {
                labels.clear();
                slice.pages[hit.page as usize].append_labels(hit.row, &mut labels);
                self.shard.keys.contains(hasher.identify(&labels).key)
            }
        });
    }
}

impl Page {
    /// A series' pairs, as the result shows them.
    pub fn pairs(&self, row: u32) -> impl Iterator<Item = u32> {
        self.dictionary.labels(row).iter().copied().filter(|pair| !self.replicas.contains(pair))
    }

    #[inline]
    pub fn append_labels(&self, row: u32, out: &mut String) {
        self.pairs(row).for_each(|pair| out.push_str(self.dictionary.packed(pair)));
    }

    /// The replica whose label is left out, if any.
    pub fn replica(&self, row: u32) -> &str {
        if self.replicas.is_empty() {
            return "";
        }
        let pair = self.dictionary.labels(row).iter().find(|pair| self.replicas.contains(pair));
        pair.map_or("", |&pair| self.dictionary.label(pair).1)
    }
}

impl Slice {
    /// Whether replicas are to be merged.
    pub fn has_replicas(&self) -> bool {
        self.pages.iter().any(|page| !page.replicas.is_empty())
    }

    /// Numbers the series of the result, and sorts the hits by series and replica. A series has
    /// several hits if it spans epochs, has replicas, or ended and came back. Returns whether
    /// that is common.
    pub fn join(&mut self) -> bool {
        let replicated = self.has_replicas();
        let Self { pages, hits, .. } = self;
        let (mut numbers, mut labels) = (HashMap::with_capacity(hits.len()), String::new());
        for hit in hits.iter_mut() {
            let page = &pages[hit.page as usize];
            // Hashing a whole block pays only where much of it is wanted.
            let hash = if !replicated && page.is_dense {
                page.dictionary.hashes()[hit.row as usize]
            } else {
                labels.clear();
                labels.push_str(page.dictionary.packed(page.dictionary.row(hit.row as usize)[0]));
                page.append_labels(hit.row, &mut labels);
                stored_hash(&labels)
            };
            let next = numbers.len() as u32;
            hit.series = *numbers.entry(hash).or_insert(next);
        }
        if numbers.len() < hits.len() {
            hits.sort_by_key(|hit| hit.series);
            for series in hits.chunk_by_mut(|a, b| a.series == b.series) {
                series.sort_by_key(|hit| pages[hit.page as usize].replica(hit.row));
            }
        }
        numbers.len() < hits.len() * 7 / 8
    }
}
