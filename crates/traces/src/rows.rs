//! Spans in row form, which is how they travel, wait for a flush, and meet in a merge.

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use treering_core::{Key, Timestamp};

use crate::{
    TraceId,
    identity::{Digests, sort_and_drop_repeats},
    record::Record,
    source::Frame,
    value::{Type, read_number, take_sized},
    values::Interner,
};

/// Trace id, span id, parent id, start and end.
pub(crate) const HEADER_BYTES: usize = 48;
pub(crate) const PREFETCH_ROWS: usize = 64;
pub(crate) const STATUS_ERROR: i64 = 2;
const CACHE_LINE_BYTES: usize = 64;

/// What spans share, each stored once, so that equal ids mean equal content.
#[derive(Default)]
pub(crate) struct Catalog {
    pub layouts: Interner,
    /// Resources and scopes, each as its layout's id in four bytes and then its values.
    pub origins: Interner,
    /// Of the origins that spans with equal ids have been compared by.
    pub digests: Mutex<HashMap<u32, Digests>>,
    scratch: Vec<u8>,
}

impl Catalog {
    pub fn add_layout(&mut self, layout: &[u8]) -> u32 {
        self.layouts.intern(Type::Bytes, layout)
    }

    pub fn add_origin(&mut self, origin: Record) -> u32 {
        let layout = self.add_layout(origin.layout);
        self.add_origin_values(layout, origin.values)
    }

    pub fn add_origin_values(&mut self, layout: u32, values: &[u8]) -> u32 {
        self.scratch.clear();
        self.scratch.extend_from_slice(&layout.to_le_bytes());
        self.scratch.extend_from_slice(values);
        self.origins.intern(Type::Bytes, &self.scratch)
    }

    /// The ids here for those of another catalog.
    pub fn import(&mut self, from: &Self, shared: Shared) -> Shared {
        Shared {
            resource: self.add_origin(from.origin(shared.resource)),
            scope: self.add_origin(from.origin(shared.scope)),
            layout: self.add_layout(from.layout(shared.layout)),
        }
    }

    /// An origin's layout and values.
    #[inline]
    pub fn origin_values(&self, id: u32) -> (u32, &[u8]) {
        let (layout, values) = self.origins.values.bytes(id).split_first_chunk().expect("an id");
        (u32::from_le_bytes(*layout), values)
    }

    pub fn layout(&self, id: u32) -> &[u8] {
        self.layouts.values.bytes(id)
    }

    pub fn origin(&self, id: u32) -> Record<'_> {
        let (layout, values) = self.origin_values(id);
        Record { layout: self.layout(layout), values }
    }

    pub fn origin_bytes(&self, id: u32) -> usize {
        let Record { layout, values } = self.origin(id);
        layout.len() + values.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.layouts.values.memory_bytes() + self.origins.values.memory_bytes()
    }
}

/// A span's ids in a [`Catalog`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Shared {
    pub resource: u32,
    pub scope: u32,
    pub layout: u32,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Row {
    pub key: Key,
    pub shared: Shared,
    /// Which of [`Rows::buffers`] holds the span, and where. It is at least a header long.
    pub buffer: u32,
    pub offset: u32,
    pub length: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Header {
    pub trace_id: TraceId,
    pub start: Timestamp,
    pub span_id: u64,
    /// 0 where there is none.
    pub parent_id: u64,
    /// The bits of OTLP's unsigned time, which need not follow the start.
    pub end: i64,
}

impl Header {
    #[inline(always)]
    pub fn read(span: &[u8]) -> Self {
        let (words, _) = span[..HEADER_BYTES].as_chunks::<8>();
        Self {
            trace_id: span[..16].try_into().expect("sixteen bytes"),
            span_id: u64::from_be_bytes(words[2]),
            parent_id: u64::from_be_bytes(words[3]),
            start: Timestamp(i64::from_le_bytes(words[4])),
            end: i64::from_le_bytes(words[5]),
        }
    }

    #[inline(always)]
    pub fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.trace_id);
        let span = self.span_id.to_be_bytes();
        let parent = self.parent_id.to_be_bytes();
        let words = [span, parent, self.start.0.to_le_bytes(), self.end.to_le_bytes()];
        out.extend_from_slice(words.as_flattened());
    }
}

/// A span's header and values, lent by its buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span<'a> {
    pub header: Header,
    pub shared: Shared,
    pub values: &'a [u8],
}

impl<'a> Span<'a> {
    /// The status code, which is the span's third value.
    #[inline]
    pub fn status(&self) -> i64 {
        read_number(take_sized(&mut &self.values[self.operation().len()..]).unwrap_or_default())
            as i64
    }

    #[inline]
    pub fn is_error(&self) -> bool {
        self.status() == STATUS_ERROR
    }

    /// The bytes of its first two values, which are its name and kind.
    #[inline]
    pub fn operation(&self) -> &'a [u8] {
        let mut rest = self.values;
        take_sized(&mut rest).and_then(|_| take_sized(&mut rest));
        &self.values[..self.values.len() - rest.len()]
    }
}

/// One tenant's spans.
#[derive(Default)]
pub(crate) struct Rows {
    pub catalog: Catalog,
    pub buffers: Vec<Bytes>,
    pub rows: Vec<Row>,
}

impl Rows {
    #[inline(always)]
    pub fn bytes(&self, row: &Row) -> &[u8] {
        &self.buffers[row.buffer as usize][row.offset as usize..][..row.length as usize]
    }

    #[inline(always)]
    pub fn span(&self, row: &Row) -> Span<'_> {
        let bytes = self.bytes(row);
        Span { header: Header::read(bytes), shared: row.shared, values: &bytes[HEADER_BYTES..] }
    }

    /// Adds the span that fills `buffer` from `offset` on. The caller adds the buffer next.
    #[inline]
    pub fn push(&mut self, key: Key, shared: Shared, buffer: &[u8], offset: usize) {
        let length = (buffer.len() - offset) as u32;
        let buffer = self.buffers.len() as u32;
        self.rows.push(Row { key, shared, buffer, offset: offset as u32, length });
    }

    /// Adds the spans at `rows` to `out`, in a buffer of their own.
    pub fn copy(&self, rows: &[u32], out: &mut Self) {
        let rows = rows.iter().map(|&row| &self.rows[row as usize]);
        let mut buffer = Vec::with_capacity(rows.clone().map(|row| row.length as usize).sum());
        let mut last = None;
        for row in rows {
            let shared = match last {
                Some((original, shared)) if original == row.shared => shared,
                _ => out.catalog.import(&self.catalog, row.shared),
            };
            let offset = buffer.len();
            buffer.extend_from_slice(self.bytes(row));
            out.push(row.key, shared, &buffer, offset);
            last = Some((row.shared, shared));
        }
        out.buffers.push(buffer.into());
    }

    /// Gives the rows, which all lie in the last buffer, the keys and ids that `frame` has for them.
    pub fn set_headers(&mut self, frame: &Frame) {
        let mut buffer = Vec::from(self.buffers.pop().unwrap_or_default());
        let mut header = Vec::new();
        for trace in &frame.traces {
            for position in trace.rows.clone() {
                let row = &mut self.rows[position as usize];
                frame.header(trace, position).put(&mut header);
                buffer[row.offset as usize..][..HEADER_BYTES].copy_from_slice(&header);
                row.key = trace.key;
                header.clear();
            }
        }
        self.buffers.push(buffer.into());
    }

    pub fn memory_bytes(&self) -> usize {
        let spans = self.rows.iter().map(|row| size_of::<Row>() + row.length as usize);
        self.catalog.memory_bytes() + spans.sum::<usize>()
    }

    /// Orders the rows by trace, start and content.
    pub fn sort_and_drop_repeats(&mut self) {
        let mut rows = std::mem::take(&mut self.rows);
        sort_and_drop_repeats(&self.catalog, &mut rows, |row| self.span(row));
        self.rows = rows;
    }

    pub fn prefetch(&self, rows: &[Row]) {
        touch_lines(rows.iter().map(|row| self.bytes(row)));
    }
}

/// Reads a byte of each piece's first cache lines. These loads overlap, unlike those of real work.
pub(crate) fn touch_lines<'a>(pieces: impl Iterator<Item = &'a [u8]>) {
    let mut sum = 0;
    for bytes in pieces {
        let Some(last) = bytes.len().checked_sub(1) else { continue };
        for line in 0..4 {
            sum ^= bytes[last.min(line * CACHE_LINE_BYTES)];
        }
    }
    std::hint::black_box(sum);
}
