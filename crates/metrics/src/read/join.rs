//! Joins the ids that are one series: in several epochs, as replicas, or after it ended and came back.
//!
//! Such ids share a group, so all the labels of a group must be looked at before any of its series
//! is whole. Where a group's series are too many to hold, it is read in several passes, each for a
//! range of their hashes.

use std::{mem, ops::RangeInclusive};

use foldhash::{HashMap, HashSet};
use hashbrown::{HashTable, hash_table::Entry};
use treering_core::{Charge, Key, KeySet, Labels, LabelsRef, Result, re2::MatchPacer};

use super::plan::{Page, Place, Plan, SPECIAL_LABELS, takes_hashes, waves};
use crate::{
    codec::dictionary::Dictionary,
    id::Id,
    identity::{series_hash, unpack_stored},
    recorded::Recorder,
    samples::Millis,
};

/// The hit, its series' hash, and their places in the tables that join and sort them.
pub const BYTES_PER_HIT: usize = 80;
/// What a table spends on a replica's name beside its text.
const BYTES_PER_REPLICA: usize = 64;
/// The hits of a pass and their labels take one of this many shares of the query's memory.
pub const SHARES: u64 = 24;
/// The labels that are decoded at once take one of this many shares of the query's memory.
const WAVE_SHARES: u64 = 16;
/// About a millisecond of matching.
const TURN_ROWS: usize = 16 << 10;

/// One matching series of one database.
#[derive(Clone, Copy)]
pub struct Hit {
    pub id: Id,
    pub source: u32,
    /// Hits with the same number are one series in the result.
    pub series: u32,
    /// Rises with the name of the replica, and is 0 for none.
    pub replica: u32,
    /// One more than its position in [`Joined::recorders`], or 0 if a sender stored it.
    pub recorder: u32,
    /// The number of its labels' text, which series may share if they show only some labels.
    pub labels: u32,
    /// The group in the id of its series' first hit.
    group: u32,
}

/// The series that one pass takes, by the top of their hashes.
#[derive(Clone)]
pub struct Pass(RangeInclusive<u32>);

impl Pass {
    pub const ALL: Self = Self(0..=u32::MAX);

    #[inline]
    fn takes(&self, hash: u128) -> bool {
        self.0.contains(&((hash >> 96) as u32))
    }

    /// The start of a pass that filled its room with a `share` of the labels, unless it has one hash.
    fn narrowed(&self, share: f64) -> Option<Self> {
        let first = *self.0.start();
        let width = self.0.end() - self.0.start();
        (width > 0).then(|| Self(first..=first + (f64::from(width) * share * 0.75) as u32))
    }

    /// Hashes are even, so the next pass is as wide as this one had to be. But one series of many
    /// hits narrows a pass to its own hash, so after one that `had_room` the next is twice as wide.
    fn next(&self, had_room: bool) -> Option<Self> {
        let first = self.0.end().checked_add(1)?;
        let width = self.0.end() - self.0.start();
        let width = if had_room { width.saturating_mul(2).saturating_add(1) } else { width };
        Some(Self(first..=first.saturating_add(width)))
    }
}

/// What one pass over a slice found.
pub struct Joined {
    /// By series, in the order of their ids, and then by replica, recorder, source and age.
    pub hits: Vec<Hit>,
    /// Each series' hash, by its number, and the position that its first hit had.
    pub hashes: Vec<([u64; 2], u32)>,
    labels: String,
    /// Where each text of labels ends.
    label_ends: Vec<u32>,
    pass: Pass,
    pub next_pass: Option<Pass>,
    pub recorders: Vec<Recorder>,
    /// Whether some series has several replicas.
    pub has_pairs: bool,
    /// The erased times of some hits, by source and id.
    pub holes: HashMap<(u32, Id), Vec<Millis>>,
    charge: Charge,
}

/// A pass under way.
struct Joiner<'a> {
    plan: &'a Plan,
    joined: Joined,
    /// Each series' hash, of its labels as the result shows them, and its first hit.
    hashes: Vec<([u64; 2], u32)>,
    /// The texts that were made from one block, by their pairs.
    texts: HashMap<u64, u32>,
    numbers: HashTable<u32>,
    replicas: HashMap<String, u32>,
    replica_bytes: usize,
    recorders: HashMap<Recorder, u32>,
    /// The labels of a rule's series, without that of the rule.
    recorded: String,
    /// For a series in stored form, the labels that are shown of it, and its replica's name.
    scratch: [String; 3],
    /// The sources and ids of the hits that may have orphans.
    orphaned: HashSet<(u32, Id)>,
}

impl Joined {
    /// Finds the series of `pass`, or of as much of its start as there is room for.
    pub async fn find(
        plan: &Plan,
        prefixes: &KeySet,
        places: &[Place],
        mut pass: Pass,
    ) -> Result<Self> {
        let all_rows: usize = places.iter().map(|place| place.series).sum();
        let mut pacer = MatchPacer::default();
        'pass: loop {
            let mut joiner = Joiner::new(plan, pass);
            let mut rows = 0;
            let mut paused_rows = 0;
            for wave in waves(places, plan.share_bytes(WAVE_SHARES)) {
                let pages = plan.pages(wave).await?;
                let mut held = Charge::new(&plan.query);
                held.add(pages.iter().map(Page::weight_bytes).sum())?;
                for (place, page) in wave.iter().zip(pages) {
                    let known = joiner.joined.hits.len();
                    match page {
                        Page::Stored(block) => {
                            let copied = plan.sources[place.source as usize].copied.as_ref();
                            let narrow = copied.map(|copied| prefixes.intersect(copied));
                            let prefixes = narrow.as_ref().unwrap_or(prefixes);
                            let rows =
                                plan.matching(place.source, &block, prefixes, &mut pacer).await;
                            joiner.add_block(place.source, &block, rows);
                        }
                        Page::New(page) => joiner.add_new(place.source, page, prefixes)?,
                    }
                    if place.has_orphans {
                        let hits = joiner.joined.hits[known..].iter();
                        joiner.orphaned.extend(hits.map(|hit| (hit.source, hit.id)));
                    }
                    rows += place.series;
                    let bytes = joiner.held_bytes();
                    let found = joiner.hashes.len();
                    if found * 2 > joiner.numbers.capacity() && rows < all_rows {
                        // The rest are taken to match as often, up to what a pass has room for.
                        let most = plan.share_bytes(SHARES) / BYTES_PER_HIT;
                        joiner.reserve((found * all_rows / rows).min(most).saturating_sub(found));
                    }
                    if bytes > plan.share_bytes(SHARES)
                        && let Some(narrow) =
                            joiner.joined.pass.narrowed(rows as f64 / all_rows as f64)
                    {
                        pass = narrow;
                        tokio::task::yield_now().await;
                        continue 'pass;
                    }
                    joiner.joined.charge.raise_to(bytes)?;
                    if rows - paused_rows >= TURN_ROWS {
                        paused_rows = rows;
                        tokio::task::yield_now().await;
                    }
                }
            }
            let had_room = joiner.held_bytes() < plan.share_bytes(SHARES) / 4;
            joiner.joined.next_pass = joiner.joined.pass.next(had_room);
            return Ok(joiner.finish());
        }
    }

    #[inline]
    pub fn labels(&self, text: u32) -> LabelsRef<'_> {
        let start = text.checked_sub(1).map_or(0, |before| self.label_ends[before as usize]);
        LabelsRef::from_packed(
            &self.labels[start as usize..self.label_ends[text as usize] as usize],
        )
    }

    #[inline]
    pub fn holes_of(&self, hits: &[Hit]) -> impl Iterator<Item = &Millis> {
        let hits = if self.holes.is_empty() { &[] } else { hits };
        hits.iter().filter_map(|hit| self.holes.get(&(hit.source, hit.id))).flatten()
    }

    /// Ends a text that was appended to `labels`, and returns its number.
    #[inline]
    fn close_text(&mut self) -> u32 {
        self.label_ends.push(self.labels.len() as u32);
        self.label_ends.len() as u32 - 1
    }

    /// The first position from `at` on at which a series starts, or the end.
    #[inline]
    pub fn series_start(&self, at: usize) -> usize {
        let Some(before) = self.hits.get(at.wrapping_sub(1)) else {
            return at.min(self.hits.len());
        };
        at + self.hits[at..].iter().take_while(|hit| hit.series == before.series).count()
    }
}

impl<'a> Joiner<'a> {
    fn new(plan: &'a Plan, pass: Pass) -> Self {
        let charge = Charge::new(&plan.query);
        let joined = Joined {
            hits: Default::default(),
            hashes: Default::default(),
            labels: Default::default(),
            label_ends: Default::default(),
            pass,
            next_pass: None,
            recorders: Vec::new(),
            has_pairs: false,
            holes: HashMap::default(),
            charge,
        };
        let (hashes, texts, numbers, replicas, replica_bytes, scratch, orphaned) =
            Default::default();
        Self {
            plan,
            joined,
            hashes,
            texts,
            numbers,
            replicas,
            replica_bytes,
            recorders: Default::default(),
            recorded: Default::default(),
            scratch,
            orphaned,
        }
    }

    fn held_bytes(&self) -> usize {
        (self.joined.hits.len() + self.orphaned.len() + self.joined.holes.len()) * BYTES_PER_HIT
            + self.joined.labels.len()
            + self.replica_bytes
    }

    fn add_block(&mut self, source: u32, block: &Dictionary, rows: Vec<u32>) {
        let has_erased = !self.plan.sources[source as usize].erased.is_empty();
        if rows.is_empty()
            || has_erased
            || self.plan.query.is_member()
            || !takes_hashes(block, rows.len())
        {
            let mut stored = mem::take(&mut self.scratch[0]);
            for row in rows {
                block.stored(row as usize, &mut stored);
                self.add_stored(source, block.ids[row as usize], &stored);
            }
            return self.scratch[0] = stored;
        }
        let hashes = block.hashes();
        let mut texts = mem::take(&mut self.texts);
        let names = self.plan.needs.labels.as_ref();
        let is_shown = names.map(|names| {
            let mut is_shown = vec![false; block.pair_count()];
            names
                .iter()
                .flat_map(|name| block.column(name))
                .for_each(|pair| is_shown[pair as usize] = true);
            is_shown
        });
        let pair_bits = usize::BITS - block.pair_count().leading_zeros();
        let has_keys = names.is_some_and(|names| names.len() as u32 * pair_bits <= u64::BITS);
        texts.clear();
        for row in rows {
            let pairs = block.labels(row).iter().copied();
            let shown = pairs
                .filter(|&pair| is_shown.as_ref().is_none_or(|is_shown| is_shown[pair as usize]));
            self.add(source, block.ids[row as usize], hashes[row as usize], 0, |joined| {
                let mut spell = || {
                    shown.clone().for_each(|pair| joined.labels.push_str(block.packed(pair)));
                    joined.close_text()
                };
                if !has_keys {
                    return spell();
                }
                let key = shown.clone().fold(0, |key, pair| key << pair_bits | u64::from(pair + 1));
                *texts.entry(key).or_insert_with(spell)
            });
        }
        self.texts = texts;
    }

    fn add_new(&mut self, number: u32, page: usize, prefixes: &KeySet) -> Result<()> {
        let plan = self.plan;
        let source = &self.plan.sources[number as usize];
        let series = &source.new_series[page];
        let is_plain = source.erased.is_empty() && !plan.query.is_member();
        if let Some(names) = plan.needs.labels.as_deref().filter(|_| is_plain) {
            let mut texts: [HashMap<Vec<u32>, u32>; 2] = Default::default();
            let labels = (names, &SPECIAL_LABELS[..]);
            let is_done =
                source.unflushed.visit_picked(series, labels, |(id, hash), generation, picker| {
                    let prefix = Key(id.prefix());
                    let texts = &mut texts[generation];
                    let is_own =
                        !source.shared_families.contains(prefix) || plan.has_key_of(id, hash);
                    if is_own && prefixes.contains(prefix) {
                        self.add(number, id, hash, 0, |joined| {
                            texts.get(&picker.pairs).copied().unwrap_or_else(|| {
                                picker.spell(&mut joined.labels);
                                *texts.entry(picker.pairs.clone()).or_insert(joined.close_text())
                            })
                        });
                    }
                });
            if is_done {
                return Ok(());
            }
        }
        source.unflushed.visit(series, |id, stored| {
            if prefixes.contains(Key(id.prefix())) && plan.is_own(source, id, || stored) {
                self.add_stored(number, id, stored);
            }
        })
    }

    fn add_stored(&mut self, source: u32, id: Id, stored: &str) {
        let (tenant, packed) = unpack_stored(stored);
        let mut buffer = mem::take(&mut self.recorded);
        let (recorder, packed) = self.plan.split_recorder(packed, &mut buffer);
        let known = self.joined.hits.len();
        self.add_labelled(source, id, tenant, packed);
        if let Some((recorder, hit)) = recorder.zip(self.joined.hits.get_mut(known)) {
            hit.recorder = *self.recorders.entry(recorder).or_insert_with(|| {
                self.joined.recorders.push(recorder);
                self.joined.recorders.len() as u32
            });
        }
        self.recorded = buffer;
        let holes = self.plan.sources[source as usize].holes(stored);
        if !holes.is_empty() && self.joined.hits.len() > known {
            self.joined.holes.insert((source, id), holes);
        }
    }

    fn add_labelled(&mut self, source: u32, id: Id, tenant: &str, packed: &str) {
        let plan = self.plan;
        let mut packed = packed;
        let [_, shown, name] = &mut self.scratch;
        let mut replica = 0;
        let is_replica = plan.split_replica(packed, shown, name);
        let hash = series_hash(tenant, if is_replica { shown } else { packed });
        // Names that only other passes need would fill this one however narrow it became.
        if !self.joined.pass.takes(hash) {
            return;
        }
        if is_replica {
            replica = self.replicas.get(name).copied().unwrap_or_else(|| {
                self.replica_bytes += name.len() + BYTES_PER_REPLICA;
                self.replicas.insert(name.clone(), self.replicas.len() as u32 + 1);
                self.replicas.len() as u32
            });
        }
        let shown = mem::take(shown);
        packed = if is_replica { &shown } else { packed };
        let of_member =
            plan.query.is_member().then(|| plan.query.member_labels(&Labels::from_packed(packed)));
        packed = of_member.as_ref().map_or(packed, Labels::packed);
        self.add(source, id, hash, replica, |joined| {
            match &plan.needs.labels {
                None => joined.labels.push_str(packed),
                Some(names) => LabelsRef::from_packed(packed)
                    .filter(|(name, _)| names.iter().any(|wanted| wanted == name))
                    .for_each(|(name, value)| Labels::pack(&mut joined.labels, name, value)),
            }
            joined.close_text()
        });
        self.scratch[1] = shown;
    }

    /// Makes room for so many more series at once, which saves moving them again and again.
    fn reserve(&mut self, series: usize) {
        let Self { joined, hashes, numbers, .. } = self;
        numbers.reserve(series, |&number| spread(hashes[number as usize].0));
        hashes.reserve(series);
        joined.hits.reserve(series);
    }

    /// Adds a hit. If it is its series' first, `label` gives the number of its labels' text.
    #[inline]
    fn add(
        &mut self,
        source: u32,
        id: Id,
        hash: u128,
        replica: u32,
        label: impl FnOnce(&mut Joined) -> u32,
    ) {
        let Self { joined, hashes, numbers, .. } = self;
        if !joined.pass.takes(hash) {
            return;
        }
        let hash = [hash as u64, (hash >> 64) as u64];
        let hash_of = |&number: &u32| hashes[number as usize].0;
        let entry = numbers.entry(
            spread(hash),
            |number| hash_of(number) == hash,
            |number| spread(hash_of(number)),
        );
        let hit = match entry {
            Entry::Occupied(known) => {
                let first = joined.hits[hashes[*known.get() as usize].1 as usize];
                Hit { id, source, replica, recorder: 0, ..first }
            }
            Entry::Vacant(place) => {
                let series = *place.insert(hashes.len() as u32).get();
                hashes.push((hash, joined.hits.len() as u32));
                Hit {
                    id,
                    source,
                    series,
                    replica,
                    recorder: 0,
                    labels: label(joined),
                    group: id.group,
                }
            }
        };
        joined.hits.push(hit);
    }

    fn finish(self) -> Joined {
        let mut joined = self.joined;
        let mut names = Vec::from_iter(self.replicas);
        let has_replicas = !names.is_empty();
        if has_replicas {
            // Replicas were numbered as they were met.
            let mut ranks = vec![0; names.len() + 1];
            names.sort_unstable();
            (1..).zip(names).for_each(|(rank, (_, number))| ranks[number as usize] = rank);
            joined.hits.iter_mut().for_each(|hit| hit.replica = ranks[hit.replica as usize]);
        }
        // Each file's hits are a sorted run.
        joined.hits.sort_by_key(|hit| {
            (
                hit.id.family,
                hit.group,
                hit.series,
                hit.replica,
                hit.recorder,
                hit.source,
                hit.id.ordinal,
            )
        });
        if joined.hits.len() > self.hashes.len() {
            // A flush can put a series in both a file and the unflushed data.
            joined.hits.dedup_by_key(|hit| (hit.source, hit.id));
        }
        let is_pair =
            |[one, next]: &[Hit; 2]| one.series == next.series && one.replica != next.replica;
        joined.has_pairs = has_replicas && joined.hits.array_windows().any(is_pair);
        if !self.orphaned.is_empty() {
            let with_orphans = |hit: Hit| {
                let has_orphans = self.orphaned.contains(&(hit.source, hit.id));
                [hit].into_iter().chain(has_orphans.then(|| Hit { id: hit.id.orphaned(), ..hit }))
            };
            joined.hits = joined.hits.into_iter().flat_map(with_orphans).collect();
        }
        Joined { hashes: self.hashes, ..joined }
    }
}

/// The bits that choose keys and passes are much alike in one join, and lie at the hash's ends.
#[inline]
fn spread([low, high]: [u64; 2]) -> u64 {
    high << 32 | low >> 32
}
