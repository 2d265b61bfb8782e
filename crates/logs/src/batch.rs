//! One request's lines, on their way from a decoder to the databases.

use std::{borrow::Cow, ops::Range};

use bytes::Bytes;
use hashbrown::HashMap;
use itertools::Itertools;
use treering_core::{Batch, Key, KeyScheme, LabelsRef, Signal, Tenant, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    entry::{END, field_of, has_position, identity_of, put_derived_text, put_text},
    ordinal::{self, COUNT_BITS},
    origin,
    part::{EntryWriter, PartWriter},
    stream::StreamId,
};

const USUAL_DERIVED_BYTES: usize = 32;

/// Collects one request's lines.
pub struct LogBatchBuilder {
    batch: LogBatch,
    tenant_seed: u64,
    key_scheme: KeyScheme,
    stream_numbers: HashMap<StreamId, u32>,
    current: Option<u32>,
    /// Whether any sender's line has a position or an offset. Most requests need no search for them.
    has_positions: bool,
    /// The rows that [`Self::leave_out`] has named, in rising order.
    left_out: Vec<usize>,
}

/// A sender's line.
pub struct Line<'a> {
    pub time: Timestamp,
    pub text: &'a str,
    /// What the sender gave, in name order.
    pub metadata: LabelsRef<'a>,
    /// A label that the gateway adds, which is no part of the line's identity. Every copy of the line
    /// must get the same one, since filters skip blocks by it.
    pub derived: Option<(&'a str, &'a str)>,
    /// A hash of what was sent and is not stored, such as the dots in a name. Zero if there is none.
    pub dropped: u64,
}

/// The rules by which a request's lines are told from repeats.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Identity {
    /// The identities of 0.4.0, for lines that it may have stored. Keys and positions hold all the same.
    Format2 { key: Option<u64> },
    /// `key` is the hash of the request's `Idempotency-Key`.
    Current { key: Option<u64> },
}

/// Rows by stream, then by time.
pub struct LogBatch {
    tenant: Tenant,
    /// Each stream's key and its place in `labels`.
    streams: Vec<(Key, Range<usize>)>,
    labels: String,
    rows: Vec<Row>,
    texts: Vec<u8>,
    places: Vec<(Key, Timestamp)>,
}

pub(crate) struct Row {
    pub stream: u32,
    pub ordinal: u64,
    pub time: Timestamp,
    pub text: Range<usize>,
    /// Format 2's hash of the bytes that U+FFFD stands for in it or its stream, or else zero.
    pub gaps: u32,
}

impl Row {
    /// Covers what was sent. The row must not have its origin yet.
    pub fn hash(&self, texts: &[u8], seed: u64) -> u64 {
        xxh3_64_with_seed(identity_of(&texts[self.text.clone()]), seed ^ self.ordinal << 40)
    }
}

impl LogBatchBuilder {
    /// A batch for a table of its own. One for a cluster must be [`Self::keyed`] by that cluster's scheme.
    pub fn new(tenant: &Tenant) -> Self {
        Self::keyed(tenant, KeyScheme::default())
    }

    pub fn keyed(tenant: &Tenant, key_scheme: KeyScheme) -> Self {
        let batch = LogBatch {
            tenant: tenant.clone(),
            streams: Vec::new(),
            labels: String::new(),
            rows: Vec::new(),
            texts: Vec::new(),
            places: Vec::new(),
        };
        Self {
            batch,
            tenant_seed: tenant.seed(),
            key_scheme,
            stream_numbers: HashMap::new(),
            current: None,
            has_positions: false,
            left_out: Vec::new(),
        }
    }

    /// Makes room for this many bytes of lines and metadata.
    pub fn reserve(&mut self, bytes: usize) {
        self.batch.texts.reserve(bytes);
    }

    /// Names the stream of the entries that follow. A stream may be named again later.
    pub fn stream(&mut self, labels: LabelsRef<'_>) {
        let id = StreamId::new(self.tenant_seed, &labels, self.key_scheme.heeds_zones());
        let batch = &mut self.batch;
        self.current = Some(*self.stream_numbers.entry(id).or_insert_with(|| {
            let start = batch.labels.len();
            batch.labels.push_str(labels.packed());
            batch.streams.push((id.key(), start..batch.labels.len()));
            batch.streams.len() as u32 - 1
        }));
    }

    /// Adds an entry to the stream named last. `metadata` is in name order, and part of its identity.
    #[inline]
    pub fn push(&mut self, time: Timestamp, line: &str, metadata: LabelsRef<'_>) {
        self.push_row(time, 0, |texts| put_text(line, metadata, texts));
    }

    /// Adds a sender's line to the stream named last.
    #[inline]
    pub fn push_line(&mut self, line: &Line<'_>) {
        let count = line.dropped % (1 << COUNT_BITS);
        let texts = &mut self.batch.texts;
        // Short lines grow to many times their request, which doubling would make half as much again.
        let bytes = line.text.len() + line.metadata.packed().len() + USUAL_DERIVED_BYTES;
        if texts.capacity() - texts.len() < bytes {
            texts.reserve_exact(bytes.max(texts.len() / 2));
        }
        let mut is_placed = false;
        self.push_row(line.time, count, |texts| is_placed = put_derived_text(line, texts));
        self.has_positions |= is_placed;
    }

    #[inline]
    fn push_row(&mut self, time: Timestamp, ordinal: u64, put: impl FnOnce(&mut Vec<u8>)) {
        let stream = self.current.expect("a stream is named before its entries");
        let texts = &mut self.batch.texts;
        let start = texts.len();
        put(texts);
        self.batch.rows.push(Row { stream, ordinal, time, text: start..texts.len(), gaps: 0 });
    }

    /// Gives the last entry format 2's hash of the bytes that U+FFFD stands for in it or its stream.
    pub fn set_gaps(&mut self, hash: u64) {
        self.batch.rows.last_mut().expect("an entry was added").gaps = (hash as u32).max(1);
    }

    /// Has the entry that was last [pushed](Self::push) be known by its position, if it has one.
    /// An empty derived part tells it from the lines whose position an earlier release ignored.
    pub fn heed_position(&mut self) {
        let LogBatch { rows, texts, .. } = &mut self.batch;
        let text = &mut rows.last_mut().expect("an entry was added").text;
        if has_position(&texts[text.clone()]) {
            texts.push(END);
            text.end += 1;
        }
    }

    /// Keeps the last entry out of the finished request. It still counts for the identities of the others.
    pub fn leave_out(&mut self) {
        self.left_out.push(self.batch.rows.len() - 1);
    }

    /// Ends a request of log lines, whose clocks may have only whole seconds.
    /// See [`treering_core::Sink::version_6_from`].
    pub fn finish_request(mut self, identity: Identity, version_6_from: Timestamp) -> LogBatch {
        let LogBatch { rows, texts, streams, .. } = &mut self.batch;
        let pushed_order = (!self.left_out.is_empty())
            .then(|| (0..rows.len()).sorted_by_key(|&at| rows[at].stream));
        rows.sort_by_key(|row| row.stream);
        let stream_hash = |stream| streams[stream as usize].0.0;
        let key = if let Identity::Current { key } = identity { key } else { None };
        origin::set_origins(rows, texts, (key, self.has_positions, version_6_from), stream_hash);
        if let Identity::Format2 { key } = identity {
            origin::set_exact_origins(rows, texts, key, stream_hash);
        }
        if let Some(mut places) = pushed_order {
            rows.retain(|_| {
                places.next().is_some_and(|at| self.left_out.binary_search(&at).is_err())
            });
        }
        self.finish()
    }

    /// Ends a batch in which an entry that another batch also has is always a repeat.
    pub fn finish(self) -> LogBatch {
        let mut batch = self.batch;
        batch.rows.sort_by_key(|row| (row.stream, row.time));
        ordinal::count_identical(&mut batch.rows, &batch.texts);
        batch.with_places()
    }
}

impl LogBatch {
    /// This batch's lines before `time`, and those of `later` from then on.
    #[must_use]
    pub fn until(mut self, time: Timestamp, later: Self) -> Self {
        let streams = self.streams.len();
        let labels = self.labels.len();
        let texts = self.texts.len();
        let moved = |range: Range<usize>, by| range.start + by..range.end + by;
        self.rows.retain(|row| row.time < time);
        self.rows.extend(later.rows.into_iter().filter(|row| row.time >= time).map(|row| Row {
            stream: row.stream + streams as u32,
            text: moved(row.text.clone(), texts),
            ..row
        }));
        self.streams
            .extend(later.streams.into_iter().map(|(key, place)| (key, moved(place, labels))));
        self.labels.push_str(&later.labels);
        self.texts.extend(later.texts);
        self.with_places()
    }

    fn with_places(self) -> Self {
        let place = |row: &Row| (self.streams[row.stream as usize].0, row.time);
        Self { places: self.rows.iter().map(place).collect(), ..self }
    }
}

impl LogBatch {
    fn stream_labels(&self, row: u32) -> &str {
        &self.labels[self.streams[self.rows[row as usize].stream as usize].1.clone()]
    }
}

impl Batch for LogBatch {
    fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    fn signal(&self) -> Signal {
        Signal::Logs
    }

    fn places(&self) -> &[(Key, Timestamp)] {
        &self.places
    }

    fn labels(&self, row: u32) -> Cow<'_, str> {
        self.stream_labels(row).into()
    }

    fn field(&self, row: u32, name: &str) -> Option<&str> {
        let stream = LabelsRef::from_packed(self.stream_labels(row));
        field_of(&stream, &self.texts[self.rows[row as usize].text.clone()], name)
    }

    fn encode(&self, rows: &[u32], _complete: &[u32]) -> Bytes {
        let row = |&number: &u32| &self.rows[number as usize];
        let sections = rows.chunk_by(|a, b| row(a).stream == row(b).stream).map(|rows| {
            let (key, labels) = &self.streams[row(&rows[0]).stream as usize];
            (*key, &self.labels[labels.clone()], rows.iter().map(row))
        });
        let sizes = sections.clone().map(|(_, labels, rows)| {
            let entries = rows.len();
            let text_bytes: usize = rows.map(|row| row.text.len()).sum();
            PartWriter::section_bytes(entries, labels.len() + text_bytes)
        });
        let mut part = PartWriter::new(&self.tenant, sizes.sum());
        let mut entries = EntryWriter::default();
        for (key, labels, rows) in sections {
            entries.clear();
            for row in rows {
                entries.push(row.time.0, row.ordinal, &self.texts[row.text.clone()]);
            }
            part.section(key, labels, &entries);
        }
        part.finish()
    }
}
