//! Finds the series that a selector matches, a slice of the key space at a time.

use std::{ops::Range, sync::Arc};

use futures::future::try_join_all;
use tokio::sync::OnceCell;
use treering_core::{Key, KeyRange, KeySet, Matcher, Query, Result, Shard, TimeRange};

use super::{replicas::MARGIN_MS, selector_keys, source::Source};
use crate::{
    codec::dictionary::Dictionary,
    identity::{Hasher, ids_of, whole_families},
    replica::{REPLICA_LABEL, REPLICA_LIST_LABEL, ReplicaLabels},
    samples::Millis,
    segment::index::Block,
    table::Detail,
};

/// A slice is cut between families after about this many series for each database.
const SLICE_SERIES: usize = 16 << 10;
const MAX_SLICE_SERIES: usize = 256 << 10;

pub struct Plan {
    pub query: Query,
    pub sources: Vec<Source>,
    pub merges_replicas: bool,
    /// The time that was asked for. The sources may cover more.
    pub shown: Millis,
    pub has_margin: bool,
    shard: Shard,
    /// The families that other shards have a part of.
    shared_families: KeySet,
    matchers: Arc<[Matcher]>,
    with_margin: OnceCell<Arc<Self>>,
}

/// Where a block of labels lies.
#[derive(Clone, Copy)]
pub struct Place {
    pub source: u32,
    segment: u32,
    pub block: Block,
}

/// A decoded block of labels.
#[derive(Clone)]
pub struct Page {
    pub place: Place,
    pub dictionary: Arc<Dictionary>,
    /// The pairs of `__replica_labels__`.
    lists: Range<u32>,
    /// The selector, if some rows are replicas.
    selector: Option<Arc<[Matcher]>>,
}

impl Plan {
    pub async fn new(
        shard: &Shard,
        matchers: &[Matcher],
        time: TimeRange,
        detail: Detail,
    ) -> Result<Self> {
        let shard = shard.within(&selector_keys(shard.query.tenant(), matchers));
        let edges = shard.keys.ranges().iter().flat_map(|range| {
            let whole = whole_families(range.first.0, range.last.0);
            [(range.first, whole.first), (range.last, whole.last)]
        });
        let cut = edges.filter(|(own, whole)| own != whole);
        let shared_families = cut.map(|(own, _)| whole_families(own.0, own.0)).collect();
        Ok(Self {
            sources: Source::open_all(&shard, matchers, time, detail).await?,
            merges_replicas: !ReplicaLabels::default().are_named_in(matchers),
            matchers: matchers.into(),
            query: shard.query.clone(),
            shown: Millis::within(time),
            has_margin: false,
            shard,
            shared_families,
            with_margin: OnceCell::new(),
        })
    }

    /// The same plan, with sources that reach far enough on each side to choose between replicas.
    pub async fn with_margin(&self) -> Result<Arc<Self>> {
        let widen = || async {
            let (time, margin) = (self.shown.range(), MARGIN_MS * 1_000_000);
            self.query.record(|stats| stats.margin_nanos = margin);
            let time = time.widened(margin);
            let plan = Self::new(&self.shard, &self.matchers, time, Detail::All).await?;
            Ok(Arc::new(Self { shown: self.shown, has_margin: true, ..plan }))
        };
        self.with_margin.get_or_try_init(widen).await.cloned()
    }

    /// One of so many equal shares of the query's memory.
    pub fn share_bytes(&self, shares: u64) -> usize {
        (self.query.limits().memory_bytes / shares) as usize
    }

    /// The ids of each slice. A family is cut only where its labels reach `most_bytes`.
    pub fn slices(&self, most_bytes: usize) -> Vec<KeySet> {
        let ids = ids_of(&self.shard.keys);
        let mut places = self.places(&ids);
        places.sort_unstable_by_key(|place| place.block.last_id);
        let limit = (SLICE_SERIES * self.sources.len()).min(MAX_SLICE_SERIES);
        let (mut slices, mut first, mut series, mut bytes) = (Vec::new(), 0, 0, 0);
        for place in places {
            let Block { last_id, series: rows, .. } = place.block;
            (series, bytes) = (series + rows as usize, bytes + place.decoded_bytes());
            // Cutting before the family in which this block ends leaves that one whole.
            let cut = match bytes < most_bytes {
                true => whole_families(last_id, last_id).first.0,
                false => last_id.saturating_add(1),
            };
            if (series >= limit || bytes >= most_bytes) && cut > first {
                slices.push(ids.clip(KeyRange::new(Key(first), Key(cut - 1))));
                (first, series, bytes) = (cut, 0, 0);
            }
        }
        slices.push(ids.clip(KeyRange::new(Key(first), Key(u64::MAX))));
        slices.retain(|slice| !slice.is_empty());
        slices
    }

    /// The blocks of labels that may have these ids, oldest first.
    pub fn places(&self, ids: &KeySet) -> Vec<Place> {
        let mut places = Vec::new();
        for (source, Source { labels, window, .. }) in (0..).zip(&self.sources) {
            for (segment, labels) in (0..).zip(labels) {
                let blocks = labels.blocks_among(ids, *window);
                places.extend(blocks.map(|&block| Place { source, segment, block }));
            }
        }
        places
    }

    /// Fetches and decodes some of [`Self::places`], in the order given.
    pub async fn pages(&self, places: &[Place]) -> Result<Vec<Page>> {
        let mut loads = Vec::new();
        for run in places.chunk_by(|a, b| (a.source, a.segment) == (b.source, b.segment)) {
            let segment = &self.sources[run[0].source as usize].labels[run[0].segment as usize];
            let extents: Vec<_> = run.iter().map(|place| place.block.extent).collect();
            loads.push(async move { segment.dictionaries(&extents).await });
        }
        let dictionaries = try_join_all(loads).await?.into_iter().flatten();
        let page = |(&place, dictionary): (&Place, Arc<Dictionary>)| {
            let lists = dictionary.column(REPLICA_LIST_LABEL);
            let has_replicas = !(lists.is_empty() && dictionary.column(REPLICA_LABEL).is_empty());
            let selector = (self.merges_replicas && has_replicas).then(|| self.matchers.clone());
            Page { place, dictionary, lists, selector }
        };
        Ok(places.iter().zip(dictionaries).map(page).collect())
    }

    /// The rows of a page that match, among `ids` and this shard's keys.
    pub fn matching(&self, page: &Page, ids: &KeySet) -> Vec<u32> {
        let (tenant, window) =
            (self.query.tenant(), self.sources[page.place.source as usize].window);
        let mut rows = page.dictionary.matching(tenant, &self.matchers, ids, window);
        if !rows.is_empty() && !self.shared_families.is_empty() {
            let (mut hasher, mut labels) = (Hasher::new(tenant.as_str()), String::new());
            rows.retain(|&row| {
                !self.shared_families.contains(Key(page.id(row))) || {
                    labels.clear();
                    page.append_labels(row, &mut labels);
                    self.shard.keys.contains(hasher.identify(&labels).key)
                }
            });
        }
        rows
    }

    /// Sorts hits, each a source and an id, into a list of rising ids for each source. An id comes
    /// with the number that `slot` gives its hit's position.
    pub fn ids_by_source(
        &self,
        hits: impl Iterator<Item = (u32, u64)>,
        mut slot: impl FnMut(usize) -> u64,
    ) -> Vec<Vec<(u64, u64)>> {
        let mut lists = vec![Vec::new(); self.sources.len()];
        for (index, (source, id)) in hits.enumerate() {
            lists[source as usize].push((id, slot(index)));
        }
        lists.iter_mut().for_each(|list| list.sort_unstable());
        lists
    }
}

impl Place {
    /// About what its labels take, in a page or spelt out.
    pub fn decoded_bytes(&self) -> usize {
        8 * self.block.weight as usize
    }
}

/// Cuts places into runs that decode to at most `most_bytes`, or else have one block.
pub fn waves(mut places: &[Place], most_bytes: usize) -> impl Iterator<Item = &[Place]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fitting = places.iter().take_while(|place| {
            bytes += place.decoded_bytes();
            bytes <= most_bytes
        });
        places.split_off(..fitting.count().max(1))
    })
}

impl Page {
    #[inline]
    pub fn id(&self, row: u32) -> u64 {
        self.dictionary.ids[row as usize]
    }

    /// A series' pairs, as the result shows them.
    pub fn pairs(&self, row: u32) -> impl Iterator<Item = u32> {
        let hidden = self.hidden(row);
        let is_shown = move |&pair: &u32| {
            hidden.is_none_or(|hidden| !hidden.contains(self.dictionary.label(pair).0))
        };
        self.dictionary.labels(row).iter().copied().filter(is_shown)
    }

    #[inline]
    pub fn append_labels(&self, row: u32, out: &mut String) {
        self.pairs(row).for_each(|pair| out.push_str(self.dictionary.packed(pair)));
    }

    /// Whether it has replicas that are to be merged.
    pub fn has_replicas(&self) -> bool {
        self.selector.is_some()
    }

    /// The labels that a series loses, if it is to be merged with its replicas.
    #[inline]
    fn hidden(&self, row: u32) -> Option<ReplicaLabels<'_>> {
        let selector = self.selector.as_ref()?;
        let list = self.dictionary.labels(row).iter().find(|pair| self.lists.contains(pair));
        let labels = ReplicaLabels::of(list.map_or("", |&pair| self.dictionary.label(pair).1));
        (!labels.are_named_in(selector)).then_some(labels)
    }

    /// The values of the labels that are left out, if any, which name the replica.
    #[inline]
    pub fn replica(&self, row: u32) -> Option<String> {
        let hidden = self.hidden(row)?;
        let labels = self.dictionary.labels(row).iter().map(|&pair| self.dictionary.label(pair));
        let values = labels.filter(|(name, _)| hidden.contains(name));
        let name: String = values.flat_map(|(_, value)| [value, "\0"]).collect();
        (!name.is_empty()).then_some(name)
    }
}
