//! The row format of a part, which is also a log record.
//!
//! A part is a tenant, then sections. A section is one stream's labels and some of its entries.

use treering_columns::cursor::{
    damaged, put_bytes, put_signed, put_varint, take, take_bytes, take_signed, take_varint,
    take_version,
};
use treering_core::{Key, LabelsRef, Result, Tenant, TimeRange, Timestamp};

use crate::{entry::Entry, stream::Stream};

const VERSION: u8 = 1;
/// The key, the first and last time, and the length of the rest.
const SECTION_HEADER_BYTES: usize = 32;

pub(crate) struct PartWriter(Vec<u8>);

impl PartWriter {
    pub fn new(tenant: &Tenant, capacity_bytes: usize) -> Self {
        let mut bytes = Vec::with_capacity(capacity_bytes + tenant.as_str().len() + 3);
        bytes.push(VERSION);
        put_bytes(&mut bytes, tenant.as_str().as_bytes());
        Self(bytes)
    }

    /// The most bytes that a section takes, given those of its labels and texts.
    pub fn section_bytes(entries: usize, bytes: usize) -> usize {
        SECTION_HEADER_BYTES + 5 + 20 * entries + bytes
    }

    /// Adds a section, unless it has no entries.
    pub fn section(&mut self, key: Key, labels: &str, entries: &EntryWriter) {
        if entries.is_empty() {
            return;
        }
        let start = self.0.len();
        let out = &mut self.0;
        out.extend([0; SECTION_HEADER_BYTES]);
        put_bytes(out, labels.as_bytes());
        out.extend_from_slice(&entries.bytes);
        let length = out.len() - start - SECTION_HEADER_BYTES;
        let header = [key.0, entries.first as u64, entries.last as u64, length as u64];
        for (out, field) in out[start..].as_chunks_mut().0.iter_mut().zip(header) {
            *out = field.to_le_bytes();
        }
    }

    pub fn copy(&mut self, section: &Section<'_>) {
        let Section { key, first, last, body } = *section;
        let header = [key.0, first.0 as u64, last.0 as u64, body.len() as u64];
        self.0.extend(header.map(u64::to_le_bytes).as_flattened());
        self.0.extend_from_slice(body);
    }

    pub fn finish(self) -> bytes::Bytes {
        self.0.into()
    }
}

/// One part with the sections of several, if all are one tenant's.
pub(crate) fn join<'a>(parts: impl Iterator<Item = &'a bytes::Bytes>) -> Option<bytes::Bytes> {
    let parts = parts.map(|part| Part::parse(part)).collect::<Result<Vec<_>>>().ok()?;
    let tenant = parts.first()?.tenant;
    let bytes = parts.iter().map(|part| part.rest.len()).sum();
    let mut joined = PartWriter::new(&Tenant::from_stored(tenant), bytes);
    parts.iter().for_each(|part| joined.0.extend_from_slice(part.rest));
    parts.iter().all(|part| part.tenant == tenant).then(|| joined.finish())
}

/// One section's entries.
#[derive(Default)]
pub(crate) struct EntryWriter {
    bytes: Vec<u8>,
    first: i64,
    last: i64,
    previous: i64,
}

impl EntryWriter {
    #[inline]
    pub fn push(&mut self, time: i64, ordinal: u64, text: &[u8]) {
        if self.is_empty() {
            self.first = time;
            self.last = time;
            self.previous = 0;
        }
        put_signed(&mut self.bytes, time.wrapping_sub(self.previous));
        put_varint(&mut self.bytes, ordinal);
        put_bytes(&mut self.bytes, text);
        self.first = self.first.min(time);
        self.last = self.last.max(time);
        self.previous = time;
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
    }
}

fn take_text<'a>(input: &mut &'a [u8]) -> Result<&'a str> {
    simdutf8::basic::from_utf8(take_bytes(input)?).map_err(|_| damaged("a part's labels"))
}

/// A part's tenant, and an iterator over its sections.
#[derive(Clone)]
pub(crate) struct Part<'a> {
    pub tenant: &'a str,
    rest: &'a [u8],
}

#[derive(Clone, Copy)]
pub(crate) struct Section<'a> {
    pub key: Key,
    pub first: Timestamp,
    pub last: Timestamp,
    /// For [`Body::parse`].
    pub body: &'a [u8],
}

impl Section<'_> {
    pub fn time(&self) -> TimeRange {
        TimeRange::inclusive(self.first, self.last)
    }
}

impl<'a> Part<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        let mut rest = bytes;
        take_version(&mut rest, VERSION)?;
        Ok(Self { tenant: take_text(&mut rest)?, rest })
    }

    fn section(&mut self) -> Result<Section<'a>> {
        let header = take(&mut self.rest, SECTION_HEADER_BYTES)?.as_chunks().0;
        let field = |at: usize| u64::from_le_bytes(header[at]);
        let key = field(0);
        let first = field(1);
        let last = field(2);
        let length = field(3);
        let body = take(&mut self.rest, length as usize)?;
        Ok(Section {
            key: Key(key),
            first: Timestamp(first as i64),
            last: Timestamp(last as i64),
            body,
        })
    }
}

impl<'a> Iterator for Part<'a> {
    type Item = Result<Section<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.rest.is_empty()).then(|| self.section().inspect_err(|_| self.rest = &[]))
    }
}

/// A section's labels, and an iterator over its entries.
#[derive(Clone)]
pub(crate) struct Body<'a> {
    pub labels: LabelsRef<'a>,
    rest: &'a [u8],
    time: i64,
}

impl<'a> Body<'a> {
    pub fn parse(mut rest: &'a [u8]) -> Result<Self> {
        Ok(Self { labels: LabelsRef::from_packed(take_text(&mut rest)?), rest, time: 0 })
    }

    /// Loads the entries into the cache. No load waits for another, as those of parsing do.
    #[inline]
    pub fn prefetch(&self) {
        const CACHE_LINE_BYTES: usize = 64;
        std::hint::black_box(
            self.rest.iter().step_by(CACHE_LINE_BYTES).fold(0, |all, byte| all ^ byte),
        );
    }

    #[inline(always)]
    fn entry(&mut self) -> Result<Entry<'a>> {
        self.time = self.time.wrapping_add(take_signed(&mut self.rest)?);
        let ordinal = take_varint(&mut self.rest)?;
        let text = take_bytes(&mut self.rest)?;
        Ok(Entry { time: self.time, ordinal, text, edge: Default::default() })
    }
}

impl<'a> Iterator for Body<'a> {
    type Item = Result<Entry<'a>>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        (!self.rest.is_empty()).then(|| self.entry().inspect_err(|_| self.rest = &[]))
    }
}

/// One service's entries. Keep one for many services.
#[derive(Default)]
pub(crate) struct Service<'a> {
    /// Each with the place where its entries end.
    pub streams: Vec<(Stream, usize)>,
    /// By stream, and then by time, without repeats.
    pub entries: Vec<Entry<'a>>,
}

impl<'a> Service<'a> {
    pub fn clear(&mut self) {
        self.streams.clear();
        self.entries.clear();
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Stream, &[Entry<'a>])> + Send {
        let mut start = 0;
        let streams = self.streams.iter();
        streams.map(move |(stream, end)| {
            (stream, &self.entries[std::mem::replace(&mut start, *end)..*end])
        })
    }
}
