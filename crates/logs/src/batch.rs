//! One request's lines, on their way from a decoder to the databases.

use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashMap;
use treering_core::{Batch, Key, LabelsRef, Signal, Tenant, Timestamp};

use crate::{
    FineClocks,
    entry::put_text,
    ordinal, origin,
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

pub(crate) struct Row {
    pub stream: u32,
    pub ordinal: u64,
    pub time: Timestamp,
    pub text: Range<usize>,
    /// A hash of the bytes that U+FFFD stands for in it or its stream. Zero only if there is none.
    pub gaps: u32,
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
        self.batch.rows.push(Row { stream, ordinal: 0, time, text: start..texts.len(), gaps: 0 });
    }

    /// Says that the last entry or its stream has U+FFFD, with a hash of what was sent in its place.
    pub fn set_gaps(&mut self, hash: u64) {
        self.batch.rows.last_mut().expect("an entry was added").gaps = (hash as u32).max(1);
    }

    /// Ends a request of log lines, whose clocks may have only whole seconds.
    pub fn finish_request(mut self, fine_clocks: &FineClocks) -> LogBatch {
        let LogBatch { rows, texts, streams, .. } = &mut self.batch;
        rows.sort_by_key(|row| row.stream);
        origin::set_origins(rows, texts, fine_clocks, |stream| streams[stream as usize].0.0);
        self.finish()
    }

    /// Ends a batch in which an entry that another batch also has is always a repeat.
    pub fn finish(self) -> LogBatch {
        let mut batch = self.batch;
        batch.rows.sort_by_key(|row| (row.stream, row.time));
        ordinal::count_identical(&mut batch.rows, &batch.texts);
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
                entries.push(row.time.0, row.ordinal, &self.texts[row.text.clone()]);
            }
            part.section(key, labels, &entries);
        }
        part.finish()
    }
}
