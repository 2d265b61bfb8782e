//! Joins the ids that are one series: in several epochs, as replicas, or after it ended and came back.
//!
//! Ids say nothing of that, so all the labels of a family must be looked at before any series is
//! whole. To bound the memory, labels pass through in waves and only a hash of each is kept. Where
//! even the hashes are too many, the family is read in several passes, each for a range of them.

use std::{mem, ops::RangeInclusive};

use foldhash::HashMap;
use hashbrown::HashTable;
use treering_core::{Charge, KeySet, Result, Weigh};

use super::plan::{Page, Place, Plan, waves};
use crate::identity::stored_hash;

/// The hit, and its place in the tables that sort it, join it and cut it into a part.
const BYTES_PER_HIT: usize = 96;
/// What a table spends on a replica's name beside its text.
const BYTES_PER_REPLICA: usize = 64;
/// A wave of labels takes one of this many shares of the query's memory. The pages that are kept
/// take another, and the hits two.
const SHARES: u64 = 16;

/// One matching series of one database.
#[derive(Clone, Copy)]
pub struct Hit {
    /// Of its labels as the result shows them.
    hash: u128,
    pub id: u64,
    pub source: u32,
    /// A position in [`Joined::blocks`].
    pub block: u32,
    pub row: u32,
    /// Hits with the same number are one series in the result.
    pub series: u32,
    /// Rises with the name of the replica, and is 0 for none.
    pub replica: u32,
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

    /// Leaves its top quarter to later passes, unless it has one hash.
    fn narrow(&mut self) -> bool {
        let (first, last) = (*self.0.start(), *self.0.end());
        self.0 = first..=last - (last - first).div_ceil(4);
        first < last
    }

    /// Hashes are even, so the next pass is as wide as this one had to be.
    pub fn next(&self) -> Option<Self> {
        let first = self.0.end().checked_add(1)?;
        Some(Self(first..=first.saturating_add(self.0.end() - self.0.start())))
    }
}

/// What one pass over a slice found.
pub struct Joined {
    /// The blocks in which something matched, with the pages of those that there was room to keep.
    pub blocks: Vec<(Place, Option<Page>)>,
    /// In order of series and replica.
    pub hits: Vec<Hit>,
    pub pass: Pass,
    /// Whether any pass over the slice has replicas to merge.
    pub has_replicas: bool,
    kept_bytes: usize,
    replica_bytes: usize,
    charge: Charge,
}

impl Joined {
    /// What a slice may hold while it is joined, or any number of smaller ones together.
    pub fn budget_bytes(plan: &Plan) -> usize {
        4 * plan.share_bytes(SHARES)
    }

    /// How much of that a slice with these blocks can need.
    pub fn most_bytes(plan: &Plan, places: &[Place]) -> usize {
        let pages: usize = places.iter().map(Place::decoded_bytes).sum();
        let rows: usize = places.iter().map(|place| place.block.series as usize).sum();
        let half = Self::budget_bytes(plan) / 2;
        pages.min(half) + (rows * BYTES_PER_HIT).min(half)
    }

    pub fn held_bytes(&self) -> usize {
        self.kept_bytes + self.replica_bytes + self.hits.len() * BYTES_PER_HIT
    }

    /// Finds the series of `pass`, or of as much of its start as there is room for.
    pub async fn find(plan: &Plan, ids: &KeySet, places: &[Place], pass: Pass) -> Result<Self> {
        let (blocks, hits, has_replicas, kept_bytes, replica_bytes) = Default::default();
        let charge = Charge::new(&plan.query);
        let mut this = Self { blocks, hits, pass, has_replicas, kept_bytes, replica_bytes, charge };
        let (share_bytes, mut replicas) = (plan.share_bytes(SHARES), HashMap::default());
        for wave in waves(places, share_bytes) {
            let pages = plan.pages(wave).await?;
            let mut wave_bytes: usize = pages.iter().map(|p| p.dictionary.weight_bytes()).sum();
            for page in pages {
                let rows = plan.matching(&page, ids);
                if rows.is_empty() {
                    wave_bytes -= page.dictionary.weight_bytes();
                    continue;
                }
                this.add_hits(&page, rows, &mut replicas);
                while this.hits.len() * BYTES_PER_HIT > 2 * share_bytes && this.pass.narrow() {
                    this.hits.retain(|hit| this.pass.takes(hit.hash));
                }
                this.charge.raise_to(this.held_bytes() + wave_bytes)?;
                let page_bytes = page.dictionary.weight_bytes();
                let has_room = this.kept_bytes + page_bytes <= share_bytes;
                this.kept_bytes += if has_room { page_bytes } else { 0 };
                wave_bytes -= page_bytes;
                this.blocks.push((page.place, has_room.then_some(page)));
                tokio::task::consume_budget().await;
            }
        }
        this.rank_replicas(replicas);
        this.number_series();
        this.charge = Charge::new(&plan.query);
        this.charge.add(this.held_bytes())?;
        Ok(this)
    }

    fn add_hits(&mut self, page: &Page, rows: Vec<u32>, replicas: &mut HashMap<String, u32>) {
        let (dictionary, source, block) =
            (&page.dictionary, page.place.source, self.blocks.len() as u32);
        self.has_replicas |= page.has_replicas();
        // Hashing a whole block pays only where much of it is wanted.
        let is_dense = !page.has_replicas() && rows.len() > dictionary.ids.len() / 8;
        let mut labels = String::new();
        for row in rows {
            let hash = if is_dense {
                dictionary.hashes()[row as usize]
            } else {
                labels.clear();
                labels.push_str(dictionary.packed(dictionary.row(row as usize)[0]));
                page.append_labels(row, &mut labels);
                stored_hash(&labels)
            };
            if !self.pass.takes(hash) {
                continue;
            }
            let replica = page.replica(row).map_or(0, |name| {
                replicas.get(&name).copied().unwrap_or_else(|| {
                    self.replica_bytes += name.len() + BYTES_PER_REPLICA;
                    replicas.insert(name, replicas.len() as u32 + 1);
                    replicas.len() as u32
                })
            });
            self.hits.push(Hit { hash, id: page.id(row), source, block, row, series: 0, replica });
        }
    }

    /// Replicas were numbered as they were met.
    fn rank_replicas(&mut self, replicas: HashMap<String, u32>) {
        let (mut ranks, mut names) = (vec![0; replicas.len() + 1], Vec::from_iter(replicas));
        names.sort_unstable();
        (1..).zip(names).for_each(|(rank, (_, number))| ranks[number as usize] = rank);
        if mem::take(&mut self.replica_bytes) > 0 {
            self.hits.iter_mut().for_each(|hit| hit.replica = ranks[hit.replica as usize]);
        }
    }

    /// A series' number is the position of its first hit, so neighbours share blocks.
    fn number_series(&mut self) {
        let hits = &mut self.hits;
        // A flush can put a series in both a file and the unflushed data.
        hits.sort_by_key(|hit| (hit.source, hit.id));
        hits.dedup_by_key(|hit| (hit.source, hit.id));
        // The bits that choose keys and passes are much alike here.
        let spread = |hash: u128| (hash >> 32) as u64;
        let mut firsts = HashTable::<u32>::with_capacity(hits.len());
        for index in 0..hits.len() {
            let (hash, hash_at) = (hits[index].hash, |&at: &u32| hits[at as usize].hash);
            let first =
                firsts.entry(spread(hash), |at| hash_at(at) == hash, |at| spread(hash_at(at)));
            hits[index].series = *first.or_insert(index as u32).get();
        }
        if firsts.len() < hits.len() {
            hits.sort_by_key(|hit| (hit.series, hit.replica));
        }
    }

    /// Each series' hits.
    pub fn series(hits: &[Hit]) -> impl Iterator<Item = &[Hit]> {
        hits.chunk_by(|a, b| a.series == b.series)
    }
}
