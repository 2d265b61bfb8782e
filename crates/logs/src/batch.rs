//! One request's lines, on their way from a decoder to the databases.

use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashMap;
use treering_core::{Batch, Key, LabelsRef, Signal, Tenant, Timestamp};

use crate::{
    entry::put_text,
    part::{EntryWriter, PartWriter},
    stream::StreamId,
};

/// Collects one request's lines.
pub struct LogBatchBuilder {
    batch: LogBatch,
    tenant_seed: u64,
    stream_numbers: HashMap<StreamId, u32>,
    current: Option<u32>,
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

struct Row {
    stream: u32,
    ordinal: u32,
    time: Timestamp,
    text: Range<usize>,
}

impl LogBatchBuilder {
    pub fn new(tenant: &Tenant) -> Self {
        let batch = LogBatch {
            tenant: tenant.clone(),
            streams: Vec::new(),
            labels: String::new(),
            rows: Vec::new(),
            texts: Vec::new(),
            places: Vec::new(),
        };
        Self { batch, tenant_seed: tenant.seed(), stream_numbers: HashMap::new(), current: None }
    }

    /// Makes room for this many bytes of lines and metadata.
    pub fn reserve(&mut self, bytes: usize) {
        self.batch.texts.reserve(bytes);
    }

    /// Names the stream of the entries that follow. A stream may be named again later.
    pub fn stream(&mut self, labels: LabelsRef<'_>) {
        let (id, batch) = (StreamId::new(self.tenant_seed, &labels), &mut self.batch);
        self.current = Some(*self.stream_numbers.entry(id).or_insert_with(|| {
            let start = batch.labels.len();
            batch.labels.push_str(labels.packed());
            batch.streams.push((id.key(), start..batch.labels.len()));
            batch.streams.len() as u32 - 1
        }));
    }

    /// Adds an entry to the stream named last. `metadata` is in name order.
    #[inline]
    pub fn push(&mut self, time: Timestamp, line: &str, metadata: LabelsRef<'_>) {
        let stream = self.current.expect("a stream is named before its entries");
        let texts = &mut self.batch.texts;
        let start = texts.len();
        put_text(line, metadata, texts);
        self.batch.rows.push(Row { stream, ordinal: 0, time, text: start..texts.len() });
    }

    /// Numbers identical entries, so that they all survive while a retry collapses onto them.
    pub fn finish(self) -> LogBatch {
        let mut batch = self.batch;
        batch.rows.sort_by_key(|row| (row.stream, row.time));
        let mut counts = HashMap::new();
        let instants = batch.rows.chunk_by_mut(|a, b| (a.stream, a.time) == (b.stream, b.time));
        for row in instants.filter(|rows| rows.len() > 1).flatten() {
            let identity = (row.stream, row.time, &batch.texts[row.text.clone()]);
            let count = counts.entry(identity).or_insert(0);
            row.ordinal = std::mem::replace(count, *count + 1);
        }
        drop(counts);
        let place = |row: &Row| (batch.streams[row.stream as usize].0, row.time);
        batch.places = batch.rows.iter().map(place).collect();
        batch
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
                entries.push(row.time.0, row.ordinal, [&[], &self.texts[row.text.clone()]]);
            }
            part.section(key, labels, &entries);
        }
        part.finish()
    }
}
