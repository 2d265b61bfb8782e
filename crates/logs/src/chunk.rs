//! Some unflushed parts, and what readers have worked out about them.
//!
//! A write only lists a part's sections. Digests and filters are made by the readers that need
//! them, and kept for the next, so a database that nobody reads pays nothing.

use std::{
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicU32, Ordering},
    },
};

use bytes::Bytes;
use hashbrown::HashMap;
use treering_columns::Sieve;
use treering_core::{Key, Result, Tenant, TimeRange};

use crate::{
    entry::{Entry, Form, SUMMARY_BYTES},
    part::{Body, Part},
    stream::label_hash,
};

/// A reader shares full chunks, and copies the open one under the lock.
const FULL_SECTIONS: usize = 2048;
const FULL_BYTES: usize = 2 << 20;
/// Making the id filters costs about as much as this many searches without them.
const SEARCHES_BEFORE_SIEVE: u32 = 3;

#[derive(Default)]
pub(crate) struct Chunk {
    pub parts: Vec<Bytes>,
    /// Kept side by side, so that a reader passes over other streams without a cache miss each.
    pub sections: Vec<Place>,
    part_bytes: usize,
    gists: OnceLock<Gists>,
    searches: AtomicU32,
    sieve: OnceLock<Sieve>,
}

#[derive(Clone)]
pub(crate) struct Place {
    pub key: Key,
    pub stream: [u64; 2],
    pub time: TimeRange,
    pub part: u32,
    body: Range<u32>,
}

/// An entry without its text.
#[derive(Clone, Copy)]
pub(crate) struct Gist {
    pub time: i64,
    pub ordinal: u64,
    pub summary: [u8; SUMMARY_BYTES],
    /// Entries with equal metadata have one kind.
    pub kind: u32,
}

pub(crate) struct Gists {
    all: Vec<Gist>,
    /// Zero, then where each section's end.
    bounds: Vec<u32>,
    /// For each kind, a part and the place in it of what follows a line.
    kinds: Vec<(u32, Range<u32>)>,
}

impl Gists {
    fn new(chunk: &Chunk) -> Result<Self> {
        let mut gists = Self { all: Vec::new(), bounds: vec![0], kinds: Vec::new() };
        let mut known = HashMap::new();
        for place in &chunk.sections {
            for entry in chunk.body(place)? {
                let Entry { time, ordinal, text } = entry?;
                let summary = Form::summarise(text);
                let rest = &text[Form::Digest.line_bytes(&summary) as usize..];
                let kind = *known.entry(rest).or_insert_with(|| {
                    let part = &chunk.parts[place.part as usize];
                    let start = (rest.as_ptr().addr() - part.as_ptr().addr()) as u32;
                    gists.kinds.push((place.part, start..start + rest.len() as u32));
                    gists.kinds.len() as u32 - 1
                });
                gists.all.push(Gist { time, ordinal, summary, kind });
            }
            gists.bounds.push(gists.all.len() as u32);
        }
        gists.all.shrink_to_fit();
        Ok(gists)
    }

    pub fn kind_count(&self) -> usize {
        self.kinds.len()
    }

    /// What follows the line in entries of one kind.
    pub fn after_line<'a>(&self, chunk: &'a Chunk, kind: u32) -> &'a [u8] {
        let (part, place) = &self.kinds[kind as usize];
        &chunk.parts[*part as usize][place.start as usize..place.end as usize]
    }

    fn memory_bytes(&self) -> usize {
        size_of_val(&*self.all) + size_of_val(&*self.bounds) + size_of_val(&*self.kinds)
    }

    #[inline]
    pub fn of_section(&self, section: usize) -> &[Gist] {
        &self.all[self.bounds[section] as usize..self.bounds[section + 1] as usize]
    }
}

impl Place {
    /// The places of a part's sections, before the part has its number.
    pub fn all_in(record: &[u8]) -> Result<Vec<Self>> {
        let part = Part::parse(record)?;
        let seed = Tenant::from_stored(part.tenant).seed();
        let places = part.map(|section| {
            let section = section?;
            let stream = label_hash(seed, &Body::parse(section.body)?.labels);
            let start = (section.body.as_ptr().addr() - record.as_ptr().addr()) as u32;
            let body = start..start + section.body.len() as u32;
            Ok(Self { key: section.key, stream, time: section.time(), part: 0, body })
        });
        places.collect()
    }
}

impl Chunk {
    pub fn push(&mut self, part: Bytes, places: Vec<Place>) {
        let number = self.parts.len() as u32;
        self.part_bytes += part.len() + size_of::<Bytes>() + size_of_val(&*places);
        self.sections.extend(places.into_iter().map(|place| Place { part: number, ..place }));
        self.parts.push(part);
    }

    pub fn is_full(&self) -> bool {
        self.sections.len() >= FULL_SECTIONS || self.part_bytes >= FULL_BYTES
    }

    pub fn copy(&self) -> Self {
        Self { parts: self.parts.clone(), sections: self.sections.clone(), ..Self::default() }
    }

    pub fn memory_bytes(&self) -> usize {
        let gists = self.gists.get().map_or(0, Gists::memory_bytes);
        let sieve = self.sieve.get().map_or(0, |sieve| sieve.lanes.iter().map(Vec::len).sum());
        self.part_bytes + gists + sieve
    }

    #[inline]
    pub fn body(&self, place: &Place) -> Result<Body<'_>> {
        let part = &self.parts[place.part as usize];
        Body::parse(&part[place.body.start as usize..place.body.end as usize])
    }

    /// Whether a reader of so many sections should pay for work on all of them.
    pub fn is_much(&self, sections: usize) -> bool {
        4 * sections >= self.sections.len()
    }

    /// Every entry's gist, if they are there already or if `make`.
    pub fn gists(&self, make: bool) -> Result<Option<&Gists>> {
        if make && self.gists.get().is_none() {
            let gists = Gists::new(self)?;
            self.gists.get_or_init(|| gists);
        }
        Ok(self.gists.get())
    }

    pub fn sieve(&self) -> Option<&Sieve> {
        self.sieve.get()
    }

    /// Notes that much of the chunk is searched for an id.
    pub fn count_search(&self) -> Result<()> {
        if self.searches.fetch_add(1, Ordering::Relaxed) == SEARCHES_BEFORE_SIEVE {
            let mut texts = Vec::new();
            for place in &self.sections {
                self.body(place)?
                    .try_for_each(|entry| entry.map(|entry| texts.push(entry.text)))?;
            }
            self.sieve.get_or_init(|| Sieve::of_ids(&texts));
        }
        Ok(())
    }
}
