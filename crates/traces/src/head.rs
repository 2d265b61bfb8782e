//! A database's unflushed spans: the log records as they came, and a list of their keys.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use treering_columns::Effort;
use treering_core::{
    Bounds, FileList, FileMeta, FileWriter, Key, KeyRange, Log, Outcome, Result, Selection, Table,
    Tenant, TimeRange, Timestamp, wire,
};

use crate::{
    Filter,
    index::{Entry, Pages},
    part::{self, Part},
    rows::{Row, Rows},
    segment::writer::SegmentWriter,
    source::{RowSource, narrow},
    summary::Summary,
};

/// A reader shares the full chunks, and makes `apply` copy at most one of this size.
const CHUNK_SPANS: usize = 8 << 10;
/// A span is late if it starts this long before nearly all others of its flush.
pub(crate) const LATE_NANOS: i64 = 120_000_000_000;
const LATE_SHARE: usize = 20;
const TIME_SAMPLES: usize = 1000;
const ROWS_PER_YIELD: usize = 16 << 10;

/// A reader's message to a head.
#[derive(Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub filter: Filter,
    /// One span is enough of those that share their resource, scope, layout, name and kind.
    pub examples_only: bool,
}

impl From<Filter> for Wanted {
    fn from(filter: Filter) -> Self {
        Self { filter, examples_only: false }
    }
}

#[derive(Clone, Default)]
struct Chunk {
    /// Each record, the times in it, and its stretch of `keys`.
    records: Vec<(Bytes, TimeRange, Range<usize>)>,
    keys: Vec<Key>,
    bytes: usize,
}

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
        log.append(record).await?;
        Ok(Outcome::default())
    }

    fn apply(&self, record: Bytes) -> Result<Bytes> {
        let places = Part::open(&record)?.places();
        let open = &mut self.0.lock().open;
        if open.last().is_none_or(|chunk| chunk.keys.len() >= CHUNK_SPANS) {
            open.push(Arc::default());
        }
        let chunk = Arc::make_mut(open.last_mut().expect("one was just added"));
        let (first, mut times) = (chunk.keys.len(), TimeRange::EMPTY);
        chunk.keys.extend(places.map(|(key, time)| {
            times = times.hull(TimeRange::inclusive(time, time));
            key
        }));
        // A flush needs a row for each span, which is counted here.
        chunk.bytes += record.len() + (chunk.keys.len() - first) * (8 + size_of::<Row>()) + 64;
        chunk.records.push((record, times, first..chunk.keys.len()));
        Ok(Bytes::new())
    }

    fn freeze(&self) {
        let Chunks { frozen, open } = &mut *self.0.lock();
        frozen.append(open);
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let frozen = self.0.lock().frozen.clone();
        let mut tenants = BTreeMap::<&str, Rows>::new();
        for chunk in &frozen {
            for (record, ..) in &chunk.records {
                let part = Part::open(record)?;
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

    fn unflushed(&self, selection: &Selection) -> Result<Bytes> {
        let Wanted { filter, examples_only } = wire::decode(&selection.filter)?;
        let chunks: Vec<_> = {
            let Chunks { frozen, open } = &*self.0.lock();
            frozen.iter().chain(open).cloned().collect()
        };
        let ([first, ..], [.., last]) = (selection.keys.ranges(), selection.keys.ranges()) else {
            return Ok(Bytes::new());
        };
        let hull = KeyRange::new(first.first, last.last);
        let is_wanted = |key| hull.contains(key) && selection.keys.contains(key);
        let mut found = Rows::default();
        for chunk in &chunks {
            for (record, times, keys) in &chunk.records {
                let keys = &chunk.keys[keys.clone()];
                if times.overlaps(selection.time) && keys.iter().any(|&key| is_wanted(key)) {
                    let part = Part::open(record)?;
                    if part.tenant == selection.tenant.as_str() {
                        let keep = |key, time| is_wanted(key) && selection.time.contains(time);
                        part.read_into(&mut found, keep)?;
                    }
                }
            }
        }

        let (found, mut passed) = (Arc::new(found), Vec::<&Row>::new());
        for first in (0..found.rows.len()).step_by(CHUNK_SPANS) {
            let range = first..found.rows.len().min(first + CHUNK_SPANS);
            let mut rows = (0..range.len() as u32).collect();
            if !matches!(filter, Filter::All) {
                narrow(&RowSource::new(found.clone(), range), &filter, &mut rows)?;
            }
            passed.extend(rows.into_iter().map(|row| &found.rows[first + row as usize]));
        }
        if examples_only {
            let mut seen = foldhash::HashSet::default();
            passed.retain(|row| seen.insert((row.shared, found.span(row).operation())));
        }
        if passed.is_empty() {
            return Ok(Bytes::new());
        }
        Ok(part::encode(&selection.tenant, &found, passed.iter().copied()))
    }

    fn memory_bytes(&self) -> usize {
        let Chunks { frozen, open } = &*self.0.lock();
        frozen.iter().chain(open).map(|chunk| chunk.bytes).sum()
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
