//! A database's unflushed lines: the parts as they arrived, and a flat list of their sections.

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use itertools::process_results;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use treering_columns::cursor::damaged;
use treering_core::{
    Bounds, FileList, FileMeta, FileWriter, Key, Log, Matcher, Outcome, Result, Selection, Table,
    Tenant, TimeRange, Timestamp, wire,
};

use crate::{
    Prefilter,
    entry::Form,
    part::{Body, Gathered, Part, PartWriter},
    prefilter::Test,
    stream::StreamId,
    writer::SegmentWriter,
};

/// A reader shares full chunks, and copies the open one under the lock.
const CHUNK_SECTIONS: usize = 2048;

/// What a reader asks of a writer.
#[derive(Serialize, Deserialize)]
pub(crate) struct HeadRequest {
    pub matchers: Vec<Matcher>,
    pub prefilter: Prefilter,
    pub form: Form,
}

#[derive(Default)]
pub(crate) struct LogTable(Mutex<Head>);

#[derive(Default)]
struct Head {
    /// Oldest first. The first `frozen` are being flushed.
    chunks: Vec<Arc<Chunk>>,
    frozen: usize,
    open: Chunk,
}

#[derive(Clone, Default)]
struct Chunk {
    parts: Vec<Bytes>,
    /// Kept side by side, so that a reader passes over other streams without a cache miss each.
    sections: Vec<Place>,
    memory_bytes: usize,
}

#[derive(Clone)]
struct Place {
    key: Key,
    time: TimeRange,
    part: u32,
    body: Range<u32>,
}

impl Head {
    fn close_chunk(&mut self) {
        if !self.open.parts.is_empty() {
            self.chunks.push(Arc::new(std::mem::take(&mut self.open)));
        }
    }
}

/// Once in the log, a part must flush, so all of it is checked first.
fn check(part: &[u8], bounds: Bounds) -> Result<()> {
    let part = Part::parse(part)?;
    let seed = Tenant::from_stored(part.tenant).seed();
    for section in part {
        let section = section?;
        let body = Body::parse(section.body)?;
        if StreamId::new(seed, &body.labels).key() != section.key {
            return Err(damaged("a stream's key"));
        }
        for entry in body {
            let time = Timestamp(entry?.time);
            bounds.check(section.key, time)?;
            if !section.time().contains(time) {
                return Err(damaged("a section's times"));
            }
        }
    }
    Ok(())
}

#[async_trait]
impl Table for LogTable {
    async fn write(&self, part: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        check(&part, bounds)?;
        log.append(part).await?;
        Ok(Outcome::default())
    }

    fn apply(&self, record: Bytes) -> Result<Bytes> {
        let sections = Part::parse(&record)?.collect::<Result<Vec<_>>>()?;
        let head = &mut *self.0.lock();
        let open = &mut head.open;
        open.sections.extend(sections.iter().map(|section| {
            let start = (section.body.as_ptr().addr() - record.as_ptr().addr()) as u32;
            let body = start..start + section.body.len() as u32;
            Place { key: section.key, time: section.time(), part: open.parts.len() as u32, body }
        }));
        open.memory_bytes +=
            record.len() + size_of::<Bytes>() + sections.len() * size_of::<Place>();
        open.parts.push(record);
        if open.sections.len() >= CHUNK_SECTIONS {
            head.close_chunk();
        }
        Ok(Bytes::new())
    }

    fn freeze(&self) {
        let mut head = self.0.lock();
        head.close_chunk();
        head.frozen = head.chunks.len();
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let frozen = {
            let head = self.0.lock();
            head.chunks[..head.frozen].to_vec()
        };
        let gathered = Gathered::new(frozen.iter().flat_map(|chunk| &chunk.parts).map(|p| &p[..]))?;
        let meta = FileMeta { sequence, ..FileMeta::default() };
        let mut writer = SegmentWriter::new(out, meta);
        for service in gathered.services() {
            writer.add_service(&service?).await?;
        }
        writer.finish().await
    }

    fn committed(&self, _list: FileList, flushed: bool) {
        if flushed {
            let mut head = self.0.lock();
            let frozen = std::mem::take(&mut head.frozen);
            let released: Vec<_> = head.chunks.drain(..frozen).collect();
            // Freeing takes long enough to hold up `apply`.
            drop(head);
            drop(released);
        }
    }

    fn unflushed(&self, selection: &Selection) -> Result<Bytes> {
        let request: HeadRequest = wire::decode(&selection.filter)?;
        let test = Test::new(&request.prefilter);
        let chunks: Vec<_> = {
            let head = self.0.lock();
            head.chunks.iter().cloned().chain([Arc::new(head.open.clone())]).collect()
        };
        let mut reply = PartWriter::new(&selection.tenant, 0);
        for (chunk, place) in chunks.iter().flat_map(|c| c.sections.iter().map(move |p| (c, p))) {
            if !selection.time.overlaps(place.time) || !selection.keys.contains(place.key) {
                continue;
            }
            let part = &chunk.parts[place.part as usize];
            let body = Body::parse(&part[place.body.start as usize..place.body.end as usize])?;
            let labels = body.labels.clone();
            if Part::parse(part)?.tenant != selection.tenant.as_str()
                || !request.matchers.iter().all(|matcher| matcher.matches_labels(&labels))
            {
                continue;
            }
            let test = test.for_stream(&labels);
            process_results(body, |entries| {
                let entries = entries
                    .filter(|e| selection.time.contains(Timestamp(e.time)) && test.passes(e.text));
                let (key, labels) = (place.key, labels.packed());
                match request.form {
                    Form::Whole => {
                        reply.section(key, labels, entries.map(|e| (e.time, e.ordinal, e.text)))
                    }
                    Form::Digest => {
                        let summaries =
                            entries.map(|e| (e.time, e.ordinal, Form::summarise(e.text)));
                        reply.section(key, labels, summaries);
                    }
                    Form::Presence => {
                        reply.section(key, labels, entries.take(1).map(|e| (e.time, 0, [])))
                    }
                }
            })?;
        }
        Ok(reply.finish())
    }

    fn memory_bytes(&self) -> usize {
        let head = self.0.lock();
        head.open.memory_bytes + head.chunks.iter().map(|chunk| chunk.memory_bytes).sum::<usize>()
    }
}
