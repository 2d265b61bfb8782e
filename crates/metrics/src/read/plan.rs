//! Finds the series that a selector matches, a slice of their prefixes at a time.

use std::sync::Arc;

use futures::{future::try_join_all, stream::BoxStream};
use tokio::sync::OnceCell;
use treering_core::{
    Extent, Key, KeyRange, KeySet, Labels, LabelsRef, Matcher, Query, Result, Signal, TimeRange,
    re2::MatchPacer,
};
use treering_engine::{Shard, Snapshot};
use treering_files::Weigh;

use super::{
    Needs, Part, Windows, join, select, selector_keys,
    source::{Scope, Source},
};
use crate::{
    codec::dictionary::Dictionary,
    id::Id,
    identity::{Hasher, ids_of, unpack_stored, whole_families},
    life::is_cut_off,
    recorded::{MAX_REVISIONS, RECORDED_BY, Recorder, unseen_by},
    replica::{REPLICA_LABEL, REPLICA_LIST_LABEL, ReplicaLabels},
    samples::Millis,
    table::{Detail, Unflushed},
};

/// Large, since each slice makes requests of its own to every file.
const MAX_SLICE_SERIES: usize = 256 << 10;
const TYPICAL_LABELS_BYTES: usize = 256;
const TYPICAL_LABEL_BYTES: usize = 24;
/// A series with one of these is joined with others, and not by the hash of all its labels.
pub const SPECIAL_LABELS: [&str; 3] = [RECORDED_BY, REPLICA_LABEL, REPLICA_LIST_LABEL];
const NANOS_PER_MILLI: i64 = 1_000_000;

/// What is asked of a shard, in the terms of the store.
#[derive(Clone)]
pub struct Selector {
    pub shard: Shard,
    pub matchers: Vec<Matcher>,
    pub time: TimeRange,
}

impl Selector {
    pub fn new(shard: &Shard, matchers: &[Matcher], time: TimeRange) -> Self {
        let mut matchers = shard.query.stored_matchers(matchers);
        let query = matchers.as_mut().map(|matchers| shard.query.confined_by(matchers));
        let shard = &Shard { query: query.unwrap_or_else(|| shard.query.clone()), ..shard.clone() };
        let keys = matchers.as_ref().map(|matchers| selector_keys(&shard.query, matchers));
        let matchers = matchers.unwrap_or_default().to_vec();
        Self { shard: shard.within(&keys.unwrap_or_default()), matchers, time }
    }

    pub async fn snapshots(&self, detail: Detail) -> Result<Vec<Snapshot>> {
        let Self { shard, matchers, time } = self;
        if shard.keys.is_empty() || time.is_empty() {
            return Ok(Vec::new());
        }
        let request = Unflushed::request(matchers, detail);
        let mut all = shard.snapshots(Signal::Metrics, *time, request).await?;
        for erasure in unseen_by(matchers) {
            for snapshot in &mut all {
                snapshot.erased.erasures.push(erasure.clone());
                snapshot.is_purged = false;
            }
        }
        Ok(all)
    }
}

pub struct Plan {
    pub query: Query,
    pub sources: Vec<Source>,
    pub needs: Needs,
    pub merges_replicas: bool,
    /// Whether series are shown as they are stored, with every replica and revision.
    pub is_raw: bool,
    /// The time that was asked for. The sources may cover more.
    pub shown: Millis,
    /// Whether they do, by enough to have every revision of the samples that rules have recorded.
    pub has_revisions: bool,
    /// How far past the query's time a record may change what is read.
    margin_ms: i64,
    shard: Shard,
    matchers: Vec<Matcher>,
    with_margins: OnceCell<Arc<Self>>,
    with_revisions: OnceCell<Arc<Self>>,
}

/// Where some series' labels lie.
#[derive(Clone)]
pub struct Place {
    pub source: u32,
    pub prefixes: KeyRange,
    pub series: usize,
    /// About what its labels take, spelt out.
    pub decoded_bytes: usize,
    /// The block's series may have orphans: its file was lost when the database was opened.
    pub has_orphans: bool,
    at: At,
}

#[derive(Clone)]
enum At {
    /// A block of one of the source's files of labels.
    File(usize, Extent),
    /// Some of the source's new series.
    New(usize),
}

/// The labels at a place.
pub enum Page {
    Stored(Arc<Dictionary>),
    New(usize),
}

impl Page {
    pub fn weight_bytes(&self) -> usize {
        match self {
            Self::Stored(block) => block.weight_bytes(),
            Self::New(_) => 0,
        }
    }
}

impl Plan {
    pub async fn new(
        shard: &Shard,
        matchers: &[Matcher],
        time: TimeRange,
        detail: Detail,
        needs: Needs,
    ) -> Result<Self> {
        let selector = Selector::new(shard, matchers, time);
        let snapshots = selector.snapshots(detail).await?;
        Self::of(selector, Scope::all_of(snapshots), detail, needs).await
    }

    pub async fn of(
        selector: Selector,
        snapshots: Vec<(Snapshot, Scope)>,
        detail: Detail,
        needs: Needs,
    ) -> Result<Self> {
        let sources = Source::open_all(&selector, snapshots, detail).await?;
        let Selector { shard, matchers, time } = selector;
        Ok(Self {
            sources,
            merges_replicas: !ReplicaLabels::default().are_named_in(&matchers),
            is_raw: Recorder::is_named_in(&matchers),
            matchers,
            query: shard.query.clone(),
            shown: Millis::within(time),
            has_revisions: false,
            margin_ms: 0,
            needs,
            shard,
            with_margins: OnceCell::new(),
            with_revisions: OnceCell::new(),
        })
    }

    /// This plan, widened to a time that takes in [`Needs::history_ms`] and [`Needs::lookahead_ms`].
    pub async fn with_margins(&self) -> Result<Arc<Self>> {
        let Needs { history_ms, lookahead_ms: ahead_ms, .. } = self.needs;
        let widen = async || {
            let windows = self
                .needs
                .windows
                .map(|windows| Windows { margins_ms: (history_ms, ahead_ms), ..windows });
            let time =
                Millis { first: self.shown.first - history_ms, last: self.shown.last + ahead_ms }
                    .range();
            let needs = Needs { windows, history_ms: 0, lookahead_ms: 0, ..self.needs.clone() };
            self.widened(time, needs, history_ms.max(ahead_ms)).await.map(Arc::new)
        };
        self.with_margins.get_or_try_init(widen).await.cloned()
    }

    /// This plan, with sources that have every revision of the samples that rules have recorded.
    pub async fn with_revisions(&self) -> Result<Arc<Self>> {
        let widen = async || {
            let time = self.shown.range().widened(MAX_REVISIONS * NANOS_PER_MILLI);
            let needs = Needs { windows: None, ..self.needs.clone() };
            let plan = self.widened(time, needs, MAX_REVISIONS).await?;
            Ok(Arc::new(Self { shown: self.shown, has_revisions: true, ..plan }))
        };
        self.with_revisions.get_or_try_init(widen).await.cloned()
    }

    async fn widened(&self, time: TimeRange, needs: Needs, by_ms: i64) -> Result<Self> {
        let margin_ms = self.margin_ms + by_ms;
        let margin_nanos = margin_ms * NANOS_PER_MILLI;
        self.query.record(|stats| stats.margin_nanos = stats.margin_nanos.max(margin_nanos));
        // These matchers already have the stored names.
        let selector =
            Selector { shard: self.shard.clone(), matchers: self.matchers.clone(), time };
        let snapshots = Scope::all_of(selector.snapshots(Detail::All).await?);
        let plan = Self::of(selector, snapshots, Detail::All, needs).await?;
        Ok(Self { margin_ms, ..plan })
    }

    /// Reads some of the same series, for another time and with no label of their tenant.
    pub async fn select_again(
        &self,
        keys: &KeySet,
        time: TimeRange,
    ) -> Result<BoxStream<'static, Result<Part>>> {
        let query = self.query.reading(self.query.tenant().clone(), false);
        select(&Shard { query, ..self.shard.within(keys) }, &self.matchers, time, Needs::default())
            .await
    }

    /// One of so many equal shares of the query's memory.
    pub fn share_bytes(&self, shares: u64) -> usize {
        (self.query.limits().memory_bytes / shares) as usize
    }

    pub fn prefixes(&self) -> KeySet {
        ids_of(&self.shard.keys)
    }

    /// The prefixes of each slice. The ids of one series are in one slice.
    pub fn slices(&self) -> Vec<KeySet> {
        let prefixes = self.prefixes();
        let mut places = self.places(&prefixes);
        if places.is_empty() {
            return Vec::new();
        }
        places.sort_unstable_by_key(|place| place.prefixes.last);
        let is_grouped = !self.sources.iter().any(|source| source.has_ungrouped);
        let mut slices = Vec::new();
        let mut first = 0;
        let mut series = 0;
        let mut bytes = 0;
        for place in places {
            let label_bytes = match &self.needs.labels {
                Some(names) => place.series * names.len() * TYPICAL_LABEL_BYTES,
                None => place.decoded_bytes,
            };
            series += place.series;
            bytes += place.series * join::BYTES_PER_HIT + label_bytes;
            let Key(last) = place.prefixes.last;
            // Cutting before the group or family in which this block ends leaves that one whole.
            let cut = if is_grouped { last } else { whole_families(last, last).first.0 };
            // What is left of a share is for the blocks that straddle the cut.
            let is_full = bytes >= self.share_bytes(join::SHARES) * 3 / 4;
            if (is_full || series >= MAX_SLICE_SERIES) && cut > first {
                slices.push(prefixes.clip(KeyRange::new(Key(first), Key(cut - 1))));
                first = cut;
                series = 0;
                bytes = 0;
            }
        }
        slices.push(prefixes.clip(KeyRange::new(Key(first), Key(u64::MAX))));
        slices.retain(|slice| !slice.is_empty());
        slices
    }

    /// The labels that may have these prefixes, oldest first.
    pub fn places(&self, prefixes: &KeySet) -> Vec<Place> {
        let mut places = Vec::new();
        for (source, Source { labels, new_series, has_orphans, .. }) in (0..).zip(&self.sources) {
            for (segment, (file, blocks)) in labels.iter().enumerate() {
                places.extend(blocks.iter().map(|block| Place {
                    source,
                    prefixes: block.prefixes(),
                    series: block.series as usize,
                    decoded_bytes: 8 * block.weight as usize,
                    has_orphans: *has_orphans && is_cut_off(file.meta()),
                    at: At::File(segment, block.extent),
                }));
            }
            places.extend(new_series.iter().enumerate().map(|(number, page)| Place {
                source,
                prefixes: page.prefixes,
                series: page.count,
                decoded_bytes: page.count * TYPICAL_LABELS_BYTES,
                has_orphans: false,
                at: At::New(number),
            }));
        }
        places.retain(|place| prefixes.overlaps(place.prefixes));
        places
    }

    /// Fetches and decodes some of [`Self::places`], in the order given.
    pub async fn pages(&self, places: &[Place]) -> Result<Vec<Page>> {
        let blocks = places.iter().filter_map(|place| match place.at {
            At::File(segment, extent) => Some((place.source as usize, segment, extent)),
            At::New(_) => None,
        });
        let blocks = blocks.collect::<Vec<_>>();
        let mut loads = Vec::new();
        for run in blocks.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            let (segment, _) = &self.sources[run[0].0].labels[run[0].1];
            let extents: Vec<_> = run.iter().map(|block| block.2).collect();
            loads.push(async move { segment.decoded(&extents, Dictionary::decode).await });
        }
        let mut dictionaries = try_join_all(loads).await?.into_iter().flatten();
        let page = |place: &Place| match &place.at {
            At::File(..) => dictionaries.next().map(Page::Stored),
            At::New(number) => Some(Page::New(*number)),
        };
        Ok(places.iter().filter_map(page).collect())
    }

    /// The rows of a source's block that match, among `prefixes` and this shard's keys.
    pub async fn matching(
        &self,
        source: u32,
        block: &Dictionary,
        prefixes: &KeySet,
        pacer: &mut MatchPacer,
    ) -> Vec<u32> {
        let source = &self.sources[source as usize];
        let mut rows = block
            .matching(self.query.tenant(), (&self.matchers, pacer), prefixes, source.lives)
            .await;
        if !rows.is_empty() && !source.shared_families.is_empty() {
            let is_hashed = takes_hashes(block, rows.len());
            let mut stored = String::new();
            rows.retain(|&row| {
                let id = block.ids[row as usize];
                if is_hashed && source.shared_families.contains(Key(id.prefix())) {
                    return self.has_key_of(id, block.hashes()[row as usize]);
                }
                self.is_own(source, id, || {
                    block.stored(row as usize, &mut stored);
                    &stored
                })
            });
        }
        rows
    }

    /// [`Self::is_own`] for a series with none of the [`SPECIAL_LABELS`].
    #[inline]
    pub fn has_key_of(&self, id: Id, hash: u128) -> bool {
        self.shard.keys.contains(id.key(hash))
    }

    /// Whether a series has one of this shard's keys.
    #[inline]
    pub fn is_own<'a>(&self, source: &Source, id: Id, stored: impl FnOnce() -> &'a str) -> bool {
        !source.shared_families.contains(Key(id.prefix())) || {
            let (tenant, labels) = unpack_stored(stored());
            self.shard.keys.contains(Hasher::new(tenant).key_in(id.family, labels))
        }
    }

    /// The rule that stored a series, if any, and the series' other labels, for which `buffer` has room.
    #[inline]
    pub fn split_recorder<'a>(
        &self,
        packed: &'a str,
        buffer: &'a mut String,
    ) -> (Option<Recorder>, &'a str) {
        let labels = LabelsRef::from_packed(packed);
        let text = Recorder::label_of(&labels).filter(|_| !self.is_raw);
        let Some(recorder) = text.and_then(|text| text.parse().ok()) else { return (None, packed) };
        buffer.clear();
        let others = labels.filter(|(name, _)| *name != RECORDED_BY);
        others.for_each(|(name, value)| Labels::pack(buffer, name, value));
        (Some(recorder), buffer)
    }

    /// If a series is to be merged with its replicas, writes the labels that are shown of it, and
    /// the values of the others, which name the replica.
    pub fn split_replica(&self, packed: &str, shown: &mut String, replica: &mut String) -> bool {
        let mut hidden = None;
        for (name, value) in LabelsRef::from_packed(packed) {
            match name {
                REPLICA_LABEL => hidden = Some(ReplicaLabels::default()),
                REPLICA_LIST_LABEL => hidden = Some(ReplicaLabels::of(value)),
                _ if name > REPLICA_LIST_LABEL => break,
                _ => {}
            }
        }
        let Some(hidden) = hidden
            .filter(|replica_labels| !self.is_raw && !replica_labels.are_named_in(&self.matchers))
        else {
            return false;
        };
        shown.clear();
        replica.clear();
        for (name, value) in LabelsRef::from_packed(packed) {
            if hidden.contains(name) {
                replica.extend([value, "\0"]);
            } else {
                Labels::pack(shown, name, value);
            }
        }
        true
    }
}

/// Whether to take some rows' hashes from those of the whole block, which are worked out once. That
/// does not pay for one pod's few, and does not do for replicas or rules' series.
pub fn takes_hashes(block: &Dictionary, rows: usize) -> bool {
    (block.is_hashed() || rows * 64 > block.ids.len())
        && SPECIAL_LABELS.iter().all(|name| block.column(name).is_empty())
}

/// Cuts places into runs that decode to at most `most_bytes`, or else have one block.
pub fn waves(mut places: &[Place], most_bytes: usize) -> impl Iterator<Item = &[Place]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fitting = places.iter().take_while(|place| {
            bytes += place.decoded_bytes;
            bytes <= most_bytes
        });
        places.split_off(..fitting.count().max(1))
    })
}
