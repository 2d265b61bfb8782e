//! A table's unflushed lines. Nothing in it changes once it is shared, so a copy is a snapshot.

use std::sync::Arc;

use bytes::Bytes;
use treering_core::{Charge, Result, Tenant, TimeRange, budget::give_way, re2::MatchPacer};

use crate::{
    chunk::Chunk,
    pack::{Gathered, Packed, Purpose},
    part::{Body, Part},
    scan::Search,
    source::Source,
};

/// Parts are packed this much at a time. More would compress better, and make readers of the
/// parts that wait do more.
const BATCH_BYTES: usize = 8 << 20;

#[derive(Clone, Default)]
pub(crate) struct Head {
    /// What a flush is writing.
    pub frozen: Generation,
    pub live: Generation,
    open: Arc<Chunk>,
}

/// Oldest first.
#[derive(Clone, Default)]
pub(crate) struct Generation {
    /// How many were frozen before it.
    pub number: u64,
    pub packed: Arc<Vec<Arc<Packed>>>,
    pub chunks: Arc<Vec<Arc<Chunk>>>,
}

impl Head {
    pub fn push(&mut self, part: Bytes) {
        Arc::make_mut(&mut self.open).push(part);
        if self.open.is_full() {
            self.close_chunk();
        }
    }

    fn close_chunk(&mut self) {
        if self.open.bytes > 0 {
            Arc::make_mut(&mut self.live.chunks).push(std::mem::take(&mut self.open));
        }
    }

    pub fn freeze(&mut self) {
        self.close_chunk();
        let next = Generation { number: self.live.number + 1, ..Generation::default() };
        self.frozen = std::mem::replace(&mut self.live, next);
    }

    pub fn memory_bytes(&self) -> usize {
        let of_generation = |generation: &Generation| {
            let packed = generation.packed.iter().map(|packed| packed.memory_bytes);
            packed.chain(generation.chunks.iter().map(|chunk| chunk.bytes)).sum::<usize>()
        };
        of_generation(&self.frozen) + of_generation(&self.live) + self.open.bytes
    }

    /// Sources, oldest first, that have all the entries which a search may want within `time`.
    /// Those that are made for it count against `charge`.
    pub async fn sources(
        &self,
        search: &Search,
        time: TimeRange,
        charge: &mut Charge,
    ) -> Result<Vec<Arc<Source>>> {
        let mut sources = Vec::new();
        for (generation, open) in [(&self.frozen, None), (&self.live, Some(&*self.open))] {
            let packed = generation.packed.iter().filter(|all| all.may_have(&search.selector));
            sources.extend(packed.flat_map(|packed| packed.sources.iter().cloned()));
            let chunks: Vec<_> =
                generation.chunks.iter().map(|chunk| &**chunk).chain(open).collect();
            for batch in batches(&chunks) {
                let packed = select(batch, search, time).await?.pack(Purpose::Read, &[]).await?;
                charge.add(packed.memory_bytes)?;
                sources.extend(packed.sources);
                give_way().await;
            }
        }
        Ok(sources)
    }
}

impl Generation {
    pub fn sources(&self) -> impl Iterator<Item = Arc<Source>> {
        self.packed.iter().flat_map(|packed| packed.sources.iter().cloned())
    }

    /// Packs the oldest chunks, if they fill a batch or if `is_ending`. Returns how many they were.
    /// `purpose` is that of a full batch.
    pub async fn pack_batch(
        &self,
        is_ending: bool,
        purpose: Purpose<'_>,
    ) -> Result<Option<(usize, Packed)>> {
        let chunks: Vec<_> = self.chunks.iter().map(|chunk| &**chunk).collect();
        let Some(batch) = batches(&chunks).next() else { return Ok(None) };
        let purpose = match batch.iter().map(|chunk| chunk.bytes).sum() {
            BATCH_BYTES.. => purpose,
            _ if is_ending => Purpose::Flush,
            _ => return Ok(None),
        };
        let mut gathered = Gathered::default();
        for part in batch.iter().flat_map(|chunk| &chunk.parts) {
            let part = Part::parse(part)?;
            let tenant = part.tenant;
            let seed = Tenant::from_stored(part.tenant).seed();
            for section in part {
                let section = section?;
                gathered.push(tenant, seed, &section, Body::parse(section.body)?);
            }
        }
        let earlier = self.packed.last().map_or(&[][..], |packed| &packed.sources);
        Ok(Some((batch.len(), gathered.pack(purpose, earlier).await?)))
    }

    /// Puts what [`Self::pack_batch`] gave in the place of its chunks.
    pub fn replace(&mut self, chunks: usize, packed: Arc<Packed>) {
        Arc::make_mut(&mut self.chunks).drain(..chunks);
        Arc::make_mut(&mut self.packed).push(packed);
    }
}

fn batches<'a, 'b>(chunks: &'a [&'b Chunk]) -> impl Iterator<Item = &'a [&'b Chunk]> {
    let mut bytes = 0;
    chunks.split_inclusive(move |chunk| {
        bytes += chunk.bytes;
        bytes >= BATCH_BYTES && std::mem::take(&mut bytes) > 0
    })
}

/// The sections that a search may want.
async fn select<'a>(
    chunks: &[&'a Chunk],
    search: &'a Search,
    time: TimeRange,
) -> Result<Gathered<'a>> {
    let selector = &search.selector;
    let mut found = Vec::new();
    let tenant = selector.tenant.as_str();
    let seed = selector.tenant.seed();
    let mut pacer = MatchPacer::default();
    for chunk in chunks {
        chunk.select(selector, time, &mut pacer, &mut found).await?;
    }
    let time = search.within_limit(time, found.iter().map(|(section, _)| section.time()));
    let mut gathered = Gathered::default();
    for (section, body) in found.into_iter().filter(|(section, _)| section.time().overlaps(time)) {
        gathered.push(tenant, seed, &section, body);
    }
    Ok(gathered)
}
