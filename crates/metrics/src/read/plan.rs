//! Finds the series that a selector matches, a slice of the key space at a time.

use std::{ops::Range, sync::Arc};

use foldhash::{HashMap, HashMapExt};
use futures::future::try_join_all;
use treering_core::{Key, KeyRange, KeySet, Matcher, Query, Result, Shard, TimeRange};

use super::{selector_keys, source::Source};
use crate::{
    REPLICA_LABEL,
    codec::dictionary::Dictionary,
    identity::{Hasher, ids_of, whole_families},
    segment::{Segment, index::Block},
};

/// A slice is cut after about this many series for each database, but never inside a family:
/// a series' copies in other epochs and replicas must meet in one slice.
const SLICE_SERIES: usize = 16 << 10;
const MAX_SLICE_SERIES: usize = 256 << 10;

pub struct Plan {
    pub query: Query,
    pub sources: Vec<Source>,
    pub merges_replicas: bool,
    keys: KeySet,
    matchers: Vec<Matcher>,
}

/// A block of labels in which something matched.
pub struct Page {
    pub dictionary: Arc<Dictionary>,
    /// The pairs that are left out of the result.
    replicas: Range<u32>,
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
}

impl Plan {
    pub async fn new(
        shard: &Shard,
        matchers: &[Matcher],
        time: TimeRange,
        presence_only: bool,
    ) -> Result<Self> {
        let shard = shard.within(&selector_keys(shard.query.tenant(), matchers));
        Ok(Self {
            sources: Source::open_all(&shard, matchers, time, presence_only).await?,
            merges_replicas: matchers.iter().all(|matcher| matcher.name() != REPLICA_LABEL),
            matchers: matchers.to_vec(),
            query: shard.query,
            keys: shard.keys,
        })
    }

    /// The ids of each slice.
    pub fn slices(&self) -> Vec<KeySet> {
        let ids = ids_of(&self.keys);
        let segments = self.sources.iter().flat_map(|source| &source.labels);
        let mut blocks: Vec<_> = segments.flat_map(|s| blocks_among(s, &ids)).collect();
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
        let mut loads = Vec::new();
        for (source, segments) in (0..).zip(self.sources.iter().map(|source| &source.labels)) {
            for segment in segments {
                let extents: Vec<_> = blocks_among(segment, ids).map(|b| b.extent).collect();
                if !extents.is_empty() {
                    loads.push(async move {
                        segment.dictionaries(&extents).await.map(|blocks| (source, blocks))
                    });
                }
            }
        }
        let mut slice = Slice { pages: Vec::new(), hits: Vec::new() };
        for (source, dictionaries) in try_join_all(loads).await? {
            for dictionary in dictionaries {
                let rows = dictionary.matching(self.query.tenant(), &self.matchers, ids);
                if rows.is_empty() {
                    continue;
                }
                let page = slice.pages.len() as u32;
                let hit =
                    |row| Hit { id: dictionary.ids[row as usize], source, page, row, series: 0 };
                slice.hits.extend(rows.into_iter().map(hit));
                let replicas =
                    if self.merges_replicas { dictionary.column(REPLICA_LABEL) } else { 0..0 };
                slice.pages.push(Page { dictionary, replicas });
            }
        }
        // A flush can put a series in both a file and the unflushed data.
        slice.hits.sort_by_key(|hit| (hit.source, hit.id));
        slice.hits.dedup_by_key(|hit| (hit.source, hit.id));
        self.keep_own_keys(&mut slice);
        Ok(slice)
    }

    /// Drops the series of other shards, from families that this shard has only part of.
    fn keep_own_keys(&self, slice: &mut Slice) {
        let edges = self.keys.ranges().iter().flat_map(|range| {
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
                self.keys.contains(hasher.identify(&labels).key)
            }
        });
    }
}

fn blocks_among<'a>(segment: &'a Segment, ids: &'a KeySet) -> impl Iterator<Item = &'a Block> {
    let overlaps = |b: &&Block| ids.overlaps(KeyRange::new(Key(b.first_id), Key(b.last_id)));
    segment.index.0.iter().filter(overlaps)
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
    /// Numbers the series of the result, and sorts the hits by series and replica. Returns whether
    /// any series has more than one hit.
    pub fn join(&mut self) -> bool {
        let Self { pages, hits } = self;
        let one_source = hits.first().map(|hit| hit.source) == hits.last().map(|hit| hit.source);
        if one_source && pages.iter().all(|page| page.replicas.is_empty()) {
            (0..).zip(hits).for_each(|(series, hit)| hit.series = series);
            return false;
        }
        let (mut numbers, mut labels) = (HashMap::with_capacity(hits.len()), String::new());
        for hit in hits.iter_mut() {
            labels.clear();
            pages[hit.page as usize].append_labels(hit.row, &mut labels);
            let (hash, next) =
                (xxhash_rust::xxh3::xxh3_128(labels.as_bytes()), numbers.len() as u32);
            hit.series = *numbers.entry(hash).or_insert(next);
        }
        hits.sort_by_key(|hit| hit.series);
        for series in hits.chunk_by_mut(|a, b| a.series == b.series) {
            series.sort_by_key(|hit| pages[hit.page as usize].replica(hit.row));
        }
        numbers.len() < hits.len()
    }
}
