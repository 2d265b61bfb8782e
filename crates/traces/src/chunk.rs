//! A stretch of a head's records, and how readers are answered from them.
//!
//! The first search to meet a chunk parses it and keeps the result, with the columns that it
//! read. The chunk then takes no more records. Without searches, nothing is parsed or kept.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use treering_columns::cursor::put_bytes;
use treering_core::{
    Charge, Key, KeySet, Query, Result, Selection, TimeRange, Timestamp, Weigh, wire,
};

use crate::{
    Column, Field, Filter, Place, Spans,
    column::keep,
    part::{self, Part},
    read::{Hits, Newest},
    rows::{Row, Rows},
    source::{Frame, RowSource, Source, narrow},
    values::Interner,
    wanted::{HeadListing, HeadMatches, Subject, Wanted},
};

const CHUNK_SPANS: usize = 16 << 10;
/// What a reader gets that wants only the newest spans.
const NEWEST_SPANS: usize = 1 << 10;
/// Up to this many keys are picked from their records, without parsing whole chunks.
const FEW_KEYS: usize = 256;
const MAX_KEPT_COLUMNS: usize = 32;

#[derive(Default)]
pub(crate) struct Chunk {
    /// Each record, and its stretch of `keys`.
    records: Vec<(Bytes, Range<usize>)>,
    keys: Vec<Key>,
    /// Covers the starts.
    time: Option<TimeRange>,
    bytes: usize,
    /// By tenant.
    parsed: Mutex<BTreeMap<String, Arc<Parsed>>>,
    parsed_bytes: Arc<AtomicUsize>,
}

/// One tenant's spans of a chunk, in the order in which they came.
struct Parsed {
    source: RowSource,
    columns: Mutex<foldhash::HashMap<Field, Arc<Column>>>,
    chunk_bytes: Arc<AtomicUsize>,
}

impl Chunk {
    pub fn has_room(&mut self) -> bool {
        self.keys.len() < CHUNK_SPANS && self.parsed.get_mut().is_empty()
    }

    pub fn push(&mut self, record: &Bytes, part: &Part) {
        let (first, mut times) = (self.keys.len(), self.time.unwrap_or(TimeRange::EMPTY));
        self.keys.extend(part.places().map(|(key, time)| {
            times = times.hull(TimeRange::inclusive(time, time));
            key
        }));
        self.time = Some(times);
        // A flush needs a row for each span, which is counted here.
        self.bytes += record.len() + (self.keys.len() - first) * (8 + size_of::<Row>()) + 64;
        self.records.push((record.clone(), first..self.keys.len()));
    }

    pub fn parts(&self) -> impl Iterator<Item = Result<Part<'_>>> {
        self.records.iter().map(|(record, _)| Part::open(record))
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.parsed_bytes.load(Relaxed)
    }

    fn parsed(&self, tenant: &str) -> Result<Arc<Parsed>> {
        let mut all = self.parsed.lock();
        if let Some(parsed) = all.get(tenant) {
            return Ok(parsed.clone());
        }
        let mut rows = Rows::default();
        for part in self.parts() {
            if let part = part?
                && part.tenant == tenant
            {
                part.read_into(&mut rows, |_, _| true)?;
            }
        }
        let (count, bytes) = (rows.rows.len(), rows.catalog.memory_bytes());
        let source = RowSource::new(Arc::new(rows), 0..count);
        let bytes = bytes + count * size_of::<Row>() + source.frame().memory_bytes();
        self.parsed_bytes.fetch_add(bytes + size_of::<Parsed>() + tenant.len(), Relaxed);
        let (columns, chunk_bytes) = (Mutex::default(), self.parsed_bytes.clone());
        Ok(all
            .entry(tenant.into())
            .or_insert(Arc::new(Parsed { source, columns, chunk_bytes }))
            .clone())
    }
}

impl Source for Parsed {
    fn frame(&self) -> &Frame {
        self.source.frame()
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        let mut columns = self.columns.lock();
        if let Some(column) = columns.get(field) {
            return Ok(column.clone());
        }
        let column = self.source.column(field)?;
        if columns.len() < MAX_KEPT_COLUMNS {
            self.chunk_bytes.fetch_add(column.weight_bytes() + field.key.len(), Relaxed);
            columns.insert(field.clone(), column.clone());
        }
        Ok(column)
    }

    fn fields(&self, rows: &[u32], visit: &mut dyn FnMut(Place, &[u8])) {
        self.source.fields(rows, visit);
    }

    fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()> {
        self.source.expand(rows, out)
    }
}

/// A set of keys that turns most strangers away without a search, if it consists of single keys.
struct KeyTest<'a> {
    keys: &'a KeySet,
    /// By the low bits of a key.
    suspects: Option<Vec<bool>>,
}

impl<'a> KeyTest<'a> {
    fn new(keys: &'a KeySet) -> Self {
        let suspects = keys.ranges().iter().all(|range| range.first == range.last).then(|| {
            let mut table =
                vec![false; (64 * keys.ranges().len()).next_power_of_two().min(1 << 20)];
            let mask = table.len() - 1;
            keys.ranges().iter().for_each(|range| table[range.first.0 as usize & mask] = true);
            table
        });
        Self { keys, suspects }
    }

    #[inline(always)]
    fn contains(&self, key: Key) -> bool {
        match (self.keys.ranges(), &self.suspects) {
            ([only], _) => key.0.wrapping_sub(only.first.0) <= only.last.0 - only.first.0,
            (_, Some(table)) if !table[key.0 as usize & (table.len() - 1)] => false,
            _ => self.keys.contains(key),
        }
    }
}

/// The reply of a head with these chunks.
pub(crate) fn answer(chunks: &[Arc<Chunk>], selection: &Selection, query: &Query) -> Result<Bytes> {
    let chunks =
        chunks.iter().filter(|chunk| chunk.time.is_some_and(|t| t.overlaps(selection.time)));
    let chunks = chunks.map(Arc::as_ref).collect();
    let reading = Reading { chunks, selection, query, keys: KeyTest::new(&selection.keys) };
    let is_few = reading.keys.suspects.is_some() && selection.keys.ranges().len() <= FEW_KEYS;
    Ok(match wire::decode(&selection.filter)? {
        Wanted::Rows if is_few => reading.rows_of_few_keys()?,
        Wanted::Rows => reading.rows()?,
        Wanted::Matches { filter, fields, newest_only } => {
            wire::encode(&reading.columns(&filter, &fields, newest_only)?)
        }
        Wanted::Listing { subject, filter, limit } => {
            wire::encode(&reading.listing(&subject, &filter, limit)?)
        }
    })
}

struct Reading<'a> {
    chunks: Vec<&'a Chunk>,
    selection: &'a Selection,
    query: &'a Query,
    keys: KeyTest<'a>,
}

impl Reading<'_> {
    fn rows_of_few_keys(&self) -> Result<Bytes> {
        let (Selection { tenant, time, .. }, mut found) = (self.selection, Rows::default());
        for chunk in &self.chunks {
            for (record, keys) in &chunk.records {
                if chunk.keys[keys.clone()].iter().any(|&key| self.keys.contains(key))
                    && let part = Part::open(record)?
                    && part.tenant == tenant.as_str()
                {
                    part.read_into(&mut found, |key, at| {
                        self.keys.contains(key) && time.contains(at)
                    })?;
                }
            }
        }
        let mut out = Vec::new();
        if !found.rows.is_empty() {
            put_bytes(&mut out, &part::encode(tenant, &found, found.rows.iter()));
        }
        Ok(out.into())
    }

    fn rows(&self) -> Result<Bytes> {
        let (mut out, mut charge) = (Vec::new(), Charge::new(self.query));
        for chunk in &self.chunks {
            charge.raise_to(out.len())?;
            let (parsed, rows) = self.matches(chunk, &Filter::All)?;
            let all = &parsed.source.all;
            let chosen = rows.iter().map(|&row| &all.rows[row as usize]);
            if !rows.is_empty() {
                put_bytes(&mut out, &part::encode(&self.selection.tenant, all, chosen));
            }
        }
        Ok(out.into())
    }

    fn matches(&self, chunk: &Chunk, filter: &Filter) -> Result<(Arc<Parsed>, Vec<u32>)> {
        // What is parsed counts against the table, but must stop when memory is short.
        self.query.charge(0)?;
        let parsed = chunk.parsed(self.selection.tenant.as_str())?;
        let mut rows = (0..parsed.frame().len() as u32).collect();
        narrow(&*parsed, filter, &mut rows)?;
        parsed.frame().narrow_to(self.selection.time, &mut rows);
        // With one tenant in the chunk, its keys are in the order of the rows, and packed closer.
        let all = &parsed.source.all.rows;
        match all.len() == chunk.keys.len() {
            true => keep(&mut rows, |row| self.keys.contains(chunk.keys[row])),
            false => keep(&mut rows, |row| self.keys.contains(all[row].key)),
        }
        Ok((parsed, rows))
    }

    fn columns(&self, filter: &Filter, fields: &[Field], newest_only: bool) -> Result<HeadMatches> {
        let (mut found, mut newest) = (Vec::new(), Newest::new(NEWEST_SPANS, Timestamp::MIN));
        for chunk in self.chunks.iter().rev() {
            if chunk.time.is_some_and(|time| time.end > newest.cut) {
                let (source, rows) = self.matches(chunk, filter)?;
                let hits = Hits { source, rows };
                if newest_only {
                    newest.see(&hits);
                }
                found.push(hits);
            }
        }
        newest.keep(&mut found);
        let spans = Spans::collect(self.query, &found, fields)?;
        Ok(HeadMatches { complete_from: newest.cut, spans })
    }

    fn listing(&self, subject: &Subject, filter: &Filter, limit: usize) -> Result<HeadListing> {
        let (mut found, mut oldest) = (Interner::default(), Timestamp::MAX);
        for chunk in self.chunks.iter().rev() {
            if found.values.len() >= limit {
                break;
            }
            let (parsed, rows) = self.matches(chunk, filter)?;
            subject.list(&*parsed, &rows, &mut found)?;
            oldest = oldest.min(parsed.frame().time.start.max(self.selection.time.start));
        }
        Ok(HeadListing { oldest, values: found.values })
    }
}
