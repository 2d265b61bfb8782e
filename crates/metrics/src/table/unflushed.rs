//! One database's unflushed data, as a reader sees it: the table's own generations if this process
//! owns the database, or else a copy of what the reader asked for.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_core::{KeySet, Matcher, Result, Snapshot, Tenant, wire};

use super::{
    chunks::{ChunkReader, decode},
    generation::{Generation, Generations, new_series},
    message::{Chains, Message, Place},
};
use crate::{
    codec::cursor::Cursor, histogram::Flat, id::Id, identity::ids_of, row::take_histogram,
    samples::Millis,
};

/// Which samples of the matching series a reader wants.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    None,
    OneEach,
    All,
}

/// A reader's message to a remote owner.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub matchers: Vec<Matcher>,
    pub detail: Detail,
}

#[derive(Default)]
pub struct Unflushed {
    /// The older first.
    generations: Vec<Generation>,
    message: Message,
    tenant: Tenant,
    matchers: Vec<Matcher>,
    ids: KeySet,
    message_bytes: usize,
}

impl Unflushed {
    /// The filter of a selection.
    pub fn request(matchers: &[Matcher], detail: Detail) -> Bytes {
        wire::encode(&Request { matchers: matchers.to_vec(), detail })
    }

    pub fn open(
        snapshot: &Snapshot,
        tenant: &Tenant,
        matchers: &[Matcher],
        keys: &KeySet,
    ) -> Result<Self> {
        let own = snapshot.view.as_ref().and_then(|view| view.downcast_ref::<Generations>());
        let mut generations = Vec::from_iter(own.into_iter().flat_map(Generations::iter).cloned());
        let (message, message_bytes) =
            (Message::decode(&snapshot.unflushed)?, snapshot.unflushed.len());
        generations.retain(|own| !own.is_empty());
        let (tenant, matchers, ids) = (tenant.clone(), matchers.to_vec(), ids_of(keys));
        Ok(Self { generations, message, tenant, matchers, ids, message_bytes })
    }

    pub fn is_empty(&self) -> bool {
        self.generations.is_empty() && self.message.is_empty()
    }

    /// What the reader holds for it, and counts against its query.
    pub fn memory_bytes(&self) -> usize {
        self.message_bytes
    }

    pub fn has_histograms(&self) -> bool {
        self.generations.iter().any(|own| own.chunks.has_histograms())
            || self.message.generations.iter().any(|copy| copy.has_histograms)
    }

    /// Visits the matching series whose labels may be in no file yet, in rising order of id and in
    /// stored form.
    pub fn new_series(&self, mut visit: impl FnMut(Id, &str)) {
        let (own, mut stored) = (self.generations.iter(), String::new());
        for (id, series, postings) in
            new_series(own, self.tenant.as_str(), &self.matchers, &self.ids)
        {
            postings.stored(series, &mut stored);
            visit(id, &stored);
        }
        self.message.new_series(visit).expect("a table wrote the message");
    }

    pub fn reader(&self) -> Reader<'_> {
        let chunks = self.generations.iter().map(|own| (own.chunks.reader(), own.chunks.time()));
        let copies = self.message.generations.iter().map(|copy| (copy, Place::default())).collect();
        Reader { chunks: chunks.collect(), copies, codes: Vec::new() }
    }
}

/// Appends one series' samples in a window. They rise, unless some came late.
pub struct Reader<'a> {
    chunks: Vec<(ChunkReader<'a>, Millis)>,
    copies: Vec<(&'a Chains, Place)>,
    codes: Vec<u8>,
}

impl Reader<'_> {
    /// Brings some dozens of series that are about to be read into the processor's cache, several
    /// times faster than reading them one by one would.
    pub fn warm(&self, ids: impl Iterator<Item = Id> + Clone) {
        self.chunks.iter().for_each(|(reader, _)| reader.warm(ids.clone()));
    }

    #[inline]
    pub fn floats(&mut self, id: Id, window: Millis, times: &mut Vec<i64>, out: &mut Vec<f64>) {
        let mut float = |time_ms, value| {
            if window.contains(time_ms) {
                times.push(time_ms);
                out.push(value);
            }
        };
        self.read(id, window, &mut float, |_, _| Ok(()));
    }

    pub fn histograms(
        &mut self,
        id: Id,
        window: Millis,
        times: &mut Vec<i64>,
        out: &mut Vec<Flat>,
    ) {
        let histogram = |time_ms, mut cursor: Cursor<'_>| {
            if window.contains(time_ms) {
                times.push(time_ms);
                out.push(take_histogram(&mut cursor)?);
            }
            Ok(())
        };
        self.read(id, window, |_, _| {}, histogram);
    }

    #[inline]
    fn read(
        &mut self,
        id: Id,
        window: Millis,
        mut float: impl FnMut(i64, f64),
        mut histogram: impl FnMut(i64, Cursor<'_>) -> Result<()>,
    ) {
        for (reader, _) in self.chunks.iter().filter(|(_, time)| time.overlaps(window)) {
            if let Some(tail) = reader.find(id) {
                reader.chunks.copy(tail, &mut self.codes);
                decode(&self.codes, reader.chunks.base_ms(), &mut float, &mut histogram)
                    .expect("a table wrote the codes");
            }
        }
        for (copy, place) in self.copies.iter_mut().filter(|(copy, _)| copy.time.overlaps(window)) {
            if let Some(codes) = copy.codes(id, place) {
                decode(codes, copy.base_ms, &mut float, &mut histogram)
                    .expect("a table wrote the codes");
            }
        }
    }
}
