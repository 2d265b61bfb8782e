//! Some parts as they arrived. A write only keeps them, and their first reader indexes them.

use std::{ops::Range, sync::OnceLock};

use bytes::Bytes;
use treering_core::{Key, Result, TimeRange, re2::MatchPacer};

use crate::{
    part::{Body, Part, Section},
    selector::Selector,
    signatures::Signatures,
};

/// A reader searches every chunk, and the first after each write indexes the open one anew.
const FULL_PARTS: usize = 96;
const FULL_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(crate) struct Chunk {
    pub parts: Vec<Bytes>,
    pub bytes: usize,
    /// By key, and then in order of arrival.
    places: OnceLock<Result<Vec<Place>>>,
    /// Of each place's stream.
    signatures: OnceLock<Result<Signatures>>,
}

/// Where a section lies.
struct Place {
    key: Key,
    time: TimeRange,
    part: u32,
    body: Range<u32>,
}

impl Clone for Chunk {
    fn clone(&self) -> Self {
        Self { parts: self.parts.clone(), bytes: self.bytes, ..Self::default() }
    }
}

impl Chunk {
    pub fn push(&mut self, part: Bytes) {
        self.bytes += part.len() + size_of::<Bytes>();
        self.parts.push(part);
        (self.places, self.signatures) = Default::default();
    }

    pub fn is_full(&self) -> bool {
        self.parts.len() >= FULL_PARTS || self.bytes >= FULL_BYTES
    }

    /// Adds the matching sections that overlap `time` to `found`.
    pub async fn select<'a>(
        &'a self,
        selector: &Selector,
        time: TimeRange,
        pacer: &mut MatchPacer,
        found: &mut Vec<(Section<'a>, Body<'a>)>,
    ) -> Result<()> {
        let places = self.places()?;
        let mut near = Vec::new();
        if selector.seeks_labels() {
            let candidates =
                selector.candidates(self.signatures()?).into_iter().map(|at| &places[at]);
            near.extend(candidates.filter(|place| selector.keys.contains(place.key)));
        } else {
            for keys in selector.keys.ranges() {
                let from = places.partition_point(|place| place.key < keys.first);
                near.extend(places[from..].iter().take_while(|place| place.key <= keys.last));
            }
        }
        near.retain(|place| place.time.overlaps(time));
        // By part. Most of a shared table's sections are other tenants'.
        let mut is_tenants = vec![None; if near.is_empty() { 0 } else { self.parts.len() }];
        for place in near {
            let part = place.part as usize;
            if is_tenants[part].is_none() {
                is_tenants[part] =
                    Some(Part::parse(&self.parts[part])?.tenant == selector.tenant.as_str());
            }
            if is_tenants[part] == Some(false) {
                continue;
            }
            let section = self.section(place);
            let body = Body::parse(section.body)?;
            if selector.matches(&body.labels, pacer).await {
                found.push((section, body));
            }
        }
        Ok(())
    }

    fn places(&self) -> Result<&[Place]> {
        let list = || {
            let mut places = Vec::new();
            for (part, bytes) in (0..).zip(&self.parts) {
                for section in Part::parse(bytes)? {
                    let section = section?;
                    let start = (section.body.as_ptr().addr() - bytes.as_ptr().addr()) as u32;
                    let body = start..start + section.body.len() as u32;
                    places.push(Place { key: section.key, time: section.time(), part, body });
                }
            }
            places.sort_by_key(|place| place.key);
            Ok(places)
        };
        self.places.get_or_init(list).as_deref().map_err(Clone::clone)
    }

    fn signatures(&self) -> Result<&Signatures> {
        let of_places = || {
            let places = self.places()?;
            let mut signatures = Signatures::new(places.len());
            for (at, place) in places.iter().enumerate() {
                signatures.add(at, Body::parse(self.section(place).body)?.labels);
            }
            Ok(signatures)
        };
        self.signatures.get_or_init(of_places).as_ref().map_err(Clone::clone)
    }

    #[inline]
    fn section(&self, Place { key, time, part, body }: &Place) -> Section<'_> {
        let body = &self.parts[*part as usize][body.start as usize..body.end as usize];
        Section { key: *key, first: time.start, last: time.end.plus_nanos(-1), body }
    }
}
