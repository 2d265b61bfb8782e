//! A table's unflushed lines. Nothing in it changes once it is shared, so a copy is a snapshot.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use treering_core::{Charge, Key, Result, Tenant, TimeRange, budget::give_way};

use crate::{
    pack::{Gathered, Packed, Purpose},
    part::{Body, Part, Section},
    scan::Search,
    source::Source,
    stream::signature,
};

/// A snapshot copies a pointer for each part of the open chunk, and one for all closed chunks.
const CHUNK_PARTS: usize = 32;
const CHUNK_BYTES: usize = 512 << 10;
/// Parts are packed this much at a time. More would compress better, and make readers of the
/// parts that wait do more.
const BATCH_BYTES: usize = 8 << 20;

#[derive(Clone, Default)]
pub(crate) struct Head {
    /// What a flush is writing.
    pub frozen: Generation,
    pub live: Generation,
    open: Chunk,
}

/// Oldest first.
#[derive(Clone, Default)]
pub(crate) struct Generation {
    /// How many were frozen before it.
    pub number: u64,
    pub packed: Arc<Vec<Arc<Packed>>>,
    pub chunks: Arc<Vec<Arc<Chunk>>>,
}

#[derive(Clone, Default)]
pub(crate) struct Chunk {
    arrivals: Vec<Arc<Arrival>>,
    bytes: usize,
}

/// A part as it arrived. Its readers list its sections, so a write only keeps it.
struct Arrival {
    part: Bytes,
    places: OnceLock<Result<Vec<Place>>>,
    signatures: OnceLock<Result<Vec<u128>>>,
}

/// Side by side, so that a reader passes over other streams without a cache miss each.
struct Place {
    key: Key,
    time: TimeRange,
    body: Range<u32>,
}

impl Head {
    pub fn push(&mut self, part: Bytes) {
        self.open.bytes += part.len() + size_of::<Arrival>();
        let (places, signatures) = Default::default();
        self.open.arrivals.push(Arc::new(Arrival { part, places, signatures }));
        if self.open.arrivals.len() >= CHUNK_PARTS || self.open.bytes >= CHUNK_BYTES {
            self.close_chunk();
        }
    }

    fn close_chunk(&mut self) {
        if self.open.bytes > 0 {
            Arc::make_mut(&mut self.live.chunks).push(Arc::new(std::mem::take(&mut self.open)));
        }
    }

    pub fn freeze(&mut self) {
        self.close_chunk();
        let next = Generation { number: self.live.number + 1, ..Generation::default() };
        self.frozen = std::mem::replace(&mut self.live, next);
    }

    pub fn memory_bytes(&self) -> usize {
        let of_generation = |own: &Generation| {
            let packed = own.packed.iter().map(|packed| packed.memory_bytes);
            packed.chain(own.chunks.iter().map(|chunk| chunk.bytes)).sum::<usize>()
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
        for (generation, open) in [(&self.frozen, None), (&self.live, Some(&self.open))] {
            sources.extend(generation.sources());
            let chunks: Vec<_> = generation.chunks.iter().map(|own| &**own).chain(open).collect();
            for batch in batches(&chunks) {
                let packed = select(batch, search, time)?.pack(Purpose::Read, &[]).await?;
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
    pub async fn pack_batch(&self, is_ending: bool) -> Result<Option<(usize, Packed)>> {
        let chunks: Vec<_> = self.chunks.iter().map(|chunk| &**chunk).collect();
        let Some(batch) = batches(&chunks).next() else { return Ok(None) };
        let purpose = match batch.iter().map(|chunk| chunk.bytes).sum() {
            BATCH_BYTES.. => Purpose::Keep,
            _ if is_ending => Purpose::Flush,
            _ => return Ok(None),
        };
        let mut gathered = Gathered::default();
        for arrival in batch.iter().flat_map(|chunk| &chunk.arrivals) {
            let part = Part::parse(&arrival.part)?;
            let (tenant, seed) = (part.tenant, Tenant::from_stored(part.tenant).seed());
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
fn select<'a>(chunks: &[&'a Chunk], search: &'a Search, time: TimeRange) -> Result<Gathered<'a>> {
    let (selector, mut found) = (&search.selector, Vec::new());
    let (tenant, seed) = (selector.tenant.as_str(), selector.tenant.seed());
    for arrival in chunks.iter().flat_map(|chunk| &chunk.arrivals) {
        if Part::parse(&arrival.part)?.tenant != tenant {
            continue;
        }
        let places = arrival.places()?;
        let add = |place: &Place| {
            if place.time.overlaps(time) && selector.keys.contains(place.key) {
                let section = arrival.section(place);
                let body = Body::parse(section.body)?;
                found.extend(selector.matches(&body.labels).then_some((section, body)));
            }
            Result::<()>::Ok(())
        };
        if selector.seeks_labels() {
            let candidates = selector.candidates(arrival.signatures()?);
            candidates.into_iter().map(|at| &places[at]).try_for_each(add)?;
        } else {
            places.iter().try_for_each(add)?;
        }
    }
    let time = search.within_limit(time, found.iter().map(|(section, _)| section.time()));
    let mut gathered = Gathered::default();
    for (section, body) in found.into_iter().filter(|(section, _)| section.time().overlaps(time)) {
        gathered.push(tenant, seed, &section, body);
    }
    Ok(gathered)
}

impl Arrival {
    fn places(&self) -> Result<&[Place]> {
        let place = |section: Section<'_>| {
            let start = (section.body.as_ptr().addr() - self.part.as_ptr().addr()) as u32;
            let body = start..start + section.body.len() as u32;
            Place { key: section.key, time: section.time(), body }
        };
        let list = || Part::parse(&self.part)?.map(|section| section.map(place)).collect();
        self.places.get_or_init(list).as_deref().map_err(Clone::clone)
    }

    fn signatures(&self) -> Result<&[u128]> {
        let of_place = |place| Ok(signature(Body::parse(self.section(place).body)?.labels));
        let list = || self.places()?.iter().map(of_place).collect();
        self.signatures.get_or_init(list).as_deref().map_err(Clone::clone)
    }

    #[inline]
    fn section(&self, Place { key, time, body }: &Place) -> Section<'_> {
        let body = &self.part[body.start as usize..body.end as usize];
        Section { key: *key, first: time.start, last: time.end.plus_nanos(-1), body }
    }
}
