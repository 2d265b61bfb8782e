//! One tenant's spans of a chunk, with the columns that searches have read and the postings of
//! those that they have compared with a value.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use treering_core::{KeyRange, Result, budget};
use treering_files::Weigh;

use super::{dense::Dense, postings::Postings};
use crate::{
    Column, Field, Filter, Place, Test, Value,
    flush::LentSpans,
    record::{Slot, slots},
    rows::Rows,
    source::{Frame, RowSource, Source, duration_nanos, narrow},
    summary::key_hull,
    token::Tokens,
};

const MAX_KEPT_COLUMNS: usize = 32;
const MAX_KEPT_FIELDS: usize = 20_000;
const FIELD_BYTES: usize = 80;

struct Indexed {
    column: Arc<Column>,
    postings: OnceLock<Postings>,
}

enum Body {
    Rows(Box<RowSource>),
    Packed(Box<Dense>),
}

pub(super) struct Parsed {
    body: Body,
    longest_nanos: u64,
    /// Covers the keys, if there are any.
    pub keys: Option<KeyRange>,
    /// `None` if there are too many to keep.
    pub fields: Option<foldhash::HashMap<Tokens, Field>>,
    columns: Mutex<foldhash::HashMap<Field, Arc<Indexed>>>,
    chunk_bytes: Arc<AtomicUsize>,
}

impl Parsed {
    pub fn new(rows: Rows, chunk_bytes: Arc<AtomicUsize>) -> Self {
        Self::with_body(Body::Rows(RowSource::new(rows).into()), chunk_bytes)
    }

    fn with_body(body: Body, chunk_bytes: Arc<AtomicUsize>) -> Self {
        let (layouts, frame, body_bytes) = match &body {
            Body::Rows(source) => {
                let Rows { catalog, rows, .. } = &source.all;
                (
                    &catalog.layouts.values,
                    &source.frame,
                    catalog.memory_bytes() + size_of_val(&rows[..]),
                )
            }
            Body::Packed(dense) => (&dense.layouts, &dense.frame, dense.memory_bytes()),
        };
        let mut fields = foldhash::HashMap::default();
        let layouts = (0..layouts.len() as u32).map(|id| layouts.bytes(id));
        for Slot { place, key, .. } in layouts.flat_map(slots) {
            let field = || Field::new(place, String::from_utf8_lossy(key));
            fields.entry(Tokens::of(place, key)).or_insert_with(field);
            if fields.len() > MAX_KEPT_FIELDS {
                break;
            }
        }
        let fields = Some(fields).filter(|fields| fields.len() <= MAX_KEPT_FIELDS);
        let Frame { starts, ends, traces, .. } = frame;
        let durations = starts.iter().zip(ends).map(|(&start, &end)| duration_nanos(start, end));
        let longest_nanos = durations.max().unwrap_or(0);
        let keys = traces.iter().map(|trace| KeyRange::new(trace.key, trace.key)).reduce(key_hull);
        let parsed_bytes =
            size_of::<Self>() + fields.as_ref().map_or(0, |fields| fields.len()) * FIELD_BYTES;
        chunk_bytes.fetch_add(parsed_bytes + frame.memory_bytes() + body_bytes, Relaxed);
        Self { body, longest_nanos, keys, fields, columns: Mutex::default(), chunk_bytes }
    }

    /// The columns of `fields` are read while the spans are in the processor's cache.
    pub async fn packed(
        dense: Dense,
        fields: &[Field],
        chunk_bytes: Arc<AtomicUsize>,
    ) -> Result<Self> {
        let mut columns = Vec::new();
        if !fields.is_empty() {
            let column_of = dense.columns()?;
            for field in fields.iter().take(MAX_KEPT_COLUMNS) {
                budget::give_way().await;
                columns.push(column_of(field));
            }
        }
        let parsed = Self::with_body(Body::Packed(dense.into()), chunk_bytes);
        for (field, column) in fields.iter().zip(columns) {
            parsed.columns.lock().insert(field.clone(), parsed.keep(field, column.into()));
        }
        Ok(parsed)
    }

    pub fn lend<'a>(&'a self, out: &mut LentSpans<'a>) -> Result<()> {
        match &self.body {
            Body::Packed(dense) => dense.lend(out),
            Body::Rows(_) => {
                unreachable!("a flush reads the records of a chunk that is not packed")
            }
        }
    }

    /// The fields whose columns readers have asked for.
    pub fn read_fields(&self) -> Vec<Field> {
        self.columns.lock().keys().cloned().collect()
    }

    fn new_column(&self, field: &Field) -> Result<Arc<Column>> {
        match &self.body {
            Body::Rows(source) => source.column(field),
            Body::Packed(dense) => dense.column(field).map(Arc::new),
        }
    }

    /// The rows that pass, which rise.
    pub fn matches(&self, filter: &Filter) -> Result<Vec<u32>> {
        let mut rows =
            self.candidates(filter)?.unwrap_or_else(|| (0..self.frame().len() as u32).collect());
        narrow(self, filter, &mut rows)?;
        Ok(rows)
    }

    /// Rising rows, among which are all that pass. `None` stands for every row.
    fn candidates(&self, filter: &Filter) -> Result<Option<Vec<u32>>> {
        let mut rows = Vec::new();
        match filter {
            Filter::And(all) => {
                let mut fewest = None::<Vec<u32>>;
                for filter in all {
                    if fewest.as_ref().is_none_or(|rows| !rows.is_empty()) {
                        fewest =
                            fewest.into_iter().chain(self.candidates(filter)?).min_by_key(Vec::len);
                    }
                }
                return Ok(fewest);
            }
            Filter::Or(any) => {
                for filter in any {
                    let Some(more) = self.candidates(filter)? else { return Ok(None) };
                    rows.extend(more);
                }
            }
            Filter::Field(field, test) if !test.passes_without(field) => {
                if self.may_have(field) && !self.look_up(field, test, &mut rows)? {
                    return Ok(None);
                }
            }
            Filter::Duration { min_nanos, .. } if *min_nanos > self.longest_nanos => {}
            _ => return Ok(None),
        }
        rows.sort();
        rows.dedup();
        Ok(Some(rows))
    }

    fn may_have(&self, field: &Field) -> bool {
        let tokens = Tokens::of(field.place, field.key.as_bytes());
        self.fields.as_ref().is_none_or(|fields| fields.contains_key(&tokens))
    }

    /// Adds the rows that may pass, if the test is one of equality.
    fn look_up(&self, field: &Field, test: &Test, rows: &mut Vec<u32>) -> Result<bool> {
        let tokens = Tokens::of(field.place, field.key.as_bytes());
        let Some(wanted) = tokens.of_test(test) else { return Ok(false) };
        // Nearly every span has an unset status, so that one is not posted.
        let skips_zero = field.place == Place::StatusCode;
        if skips_zero && test.passes(Value::Int(0)) {
            return Ok(false);
        }
        let Some(indexed) = self.indexed(field)? else { return Ok(false) };
        let postings = indexed.postings.get_or_init(|| {
            let postings = Postings::of(&indexed.column, self.frame().len(), tokens, skips_zero);
            self.chunk_bytes.fetch_add(postings.memory_bytes(), Relaxed);
            postings
        });
        wanted.iter().for_each(|token| postings.look_up(token.hash, rows));
        Ok(true)
    }

    /// `None` if too many columns are kept already.
    fn indexed(&self, field: &Field) -> Result<Option<Arc<Indexed>>> {
        let mut columns = self.columns.lock();
        if !columns.contains_key(field) && columns.len() < MAX_KEPT_COLUMNS {
            columns.insert(field.clone(), self.keep(field, self.new_column(field)?));
        }
        Ok(columns.get(field).cloned())
    }

    /// Counts a column's memory as the chunk's.
    fn keep(&self, field: &Field, column: Arc<Column>) -> Arc<Indexed> {
        self.chunk_bytes.fetch_add(column.weight_bytes() + field.key.len(), Relaxed);
        Arc::new(Indexed { column, postings: OnceLock::new() })
    }
}

impl Source for Parsed {
    fn frame(&self) -> &Frame {
        match &self.body {
            Body::Rows(source) => source.frame(),
            Body::Packed(dense) => &dense.frame,
        }
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        if !self.may_have(field) {
            return Ok(Arc::default());
        }
        self.indexed(field)?.map_or_else(|| self.new_column(field), |kept| Ok(kept.column.clone()))
    }

    fn is_whole(&self) -> bool {
        true
    }

    fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()> {
        match &self.body {
            Body::Rows(source) => source.expand(rows, out),
            Body::Packed(dense) => dense.expand(rows, out),
        }
    }
}
