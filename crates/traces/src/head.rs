//! A database's unflushed spans: the log records as they came, and a list of their keys.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use treering_columns::Effort;
use treering_core::{
    Bounds, FileList, FileMeta, FileWriter, Log, Outcome, Query, Result, Selection, Table, Tenant,
    TimeRange, Timestamp,
};

use crate::{
    chunk::{Chunk, answer},
    index::{Entry, Pages},
    part::Part,
    rows::{Row, Rows},
    segment::writer::SegmentWriter,
    summary::Summary,
};

/// A span is late if it starts this long before nearly all others of its flush.
pub(crate) const LATE_NANOS: i64 = 120_000_000_000;
const LATE_SHARE: usize = 20;
const TIME_SAMPLES: usize = 1000;
const ROWS_PER_YIELD: usize = 16 << 10;

#[derive(Default)]
struct Chunks {
    frozen: Vec<Arc<Chunk>>,
    open: Vec<Arc<Chunk>>,
}

#[derive(Default)]
pub(crate) struct Head(Mutex<Chunks>);

#[async_trait]
impl Table for Head {
    async fn write(&self, record: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        let part = Part::open(&record)?;
        part.places().try_for_each(|(key, time)| bounds.check(key, time))?;
        part.check()?;
        let time = TimeRange::around(part.places().map(|(_, time)| time));
        log.append(record, time).await?;
        Ok(Outcome::default())
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        let (part, open) = (Part::open(&record)?, &mut self.0.lock().open);
        // A chunk that a reader holds stays as it is.
        if !open.last_mut().and_then(Arc::get_mut).is_some_and(Chunk::has_room) {
            open.push(Arc::default());
        }
        open.last_mut().and_then(Arc::get_mut).expect("no reader has it").push(&record, &part);
        Ok(())
    }

    fn freeze(&self) {
        let Chunks { frozen, open } = &mut *self.0.lock();
        frozen.append(open);
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let frozen = self.0.lock().frozen.clone();
        let mut tenants = BTreeMap::<&str, Rows>::new();
        for chunk in &frozen {
            for part in chunk.parts() {
                let part = part?;
                part.read_into(tenants.entry(part.tenant).or_default(), |_, _| true)?;
            }
            tokio::task::yield_now().await;
        }

        let (mut segment, mut entries) = (SegmentWriter::new(Effort::Fast), Vec::new());
        for (tenant, mut all) in tenants {
            let late = take_late(&mut all);
            for (mut rows, is_late) in [(std::mem::take(&mut all.rows), false), (late, true)] {
                rows.sort_unstable_by_key(|row| row.key);
                let by_key = rows.chunk_by(|a, b| a.key == b.key);
                entries.extend(by_key.map(|rows| Entry::new(rows[0].key, sequence)));
                let mut section = segment.section(&Tenant::from_stored(tenant), is_late);
                for stretch in stretches(&rows, ROWS_PER_YIELD) {
                    section.write(&all, &rows[stretch]);
                    tokio::task::yield_now().await;
                }
                section.finish();
            }
        }
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        entries.sort();
        entries.dedup();
        let pages = Some(Pages::write(&entries, Effort::Fast, &mut segment.file));
        let (file, meta, summary) = segment.finish();
        let summary = Summary { last_sequence: sequence, pages, ..summary };
        Ok(vec![out.put(file, summary.attach_to(FileMeta { sequence, ..meta })).await?])
    }

    fn committed(&self, _: FileList, flushed: bool) {
        if flushed {
            // Freed after the lock is released.
            let _frozen = std::mem::take(&mut self.0.lock().frozen);
        }
    }

    async fn unflushed(&self, selection: &Selection, query: &Query) -> Result<Bytes> {
        let chunks: Vec<_> = {
            let Chunks { frozen, open } = &*self.0.lock();
            frozen.iter().chain(open).cloned().collect()
        };
        answer(&chunks, selection, query)
    }

    fn memory_bytes(&self) -> usize {
        let Chunks { frozen, open } = &*self.0.lock();
        frozen.iter().chain(open).map(|chunk| chunk.memory_bytes()).sum()
    }
}

/// Takes out the rows that started long before the rest.
fn take_late(all: &mut Rows) -> Vec<Row> {
    let mut rows = std::mem::take(&mut all.rows);
    let start = |row: &Row| all.span(row).header.start;
    let sample = rows.iter().step_by(1 + rows.len() / TIME_SAMPLES);
    let mut times: Vec<_> = sample.map(start).collect();
    times.sort_unstable();
    let early = times.get(times.len() / LATE_SHARE);
    let cutoff = early.map_or(Timestamp::MIN, |time| time.plus_nanos(-LATE_NANOS));
    let late = rows.extract_if(.., |row| start(row) < cutoff).collect();
    all.rows = rows;
    late
}

/// Cuts rows in key order into stretches of about `length`, between keys.
pub(crate) fn stretches(rows: &[Row], length: usize) -> impl Iterator<Item = Range<usize>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let last = rows[start..].iter().take(length).next_back()?.key;
        let end = rows.partition_point(|row| row.key <= last);
        Some(std::mem::replace(&mut start, end)..end)
    })
}
