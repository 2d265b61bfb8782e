//! One tenant's spans of a chunk, with the columns that searches have read and the postings of
//! those that they have compared with a value.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use treering_core::{Result, Weigh};

use super::chunk::posted;
use crate::{
    Column, Field, Filter, Place, Test, Value,
    record::slots,
    rows::Rows,
    source::{Frame, RowSource, Source, duration_nanos, narrow},
    token::Tokens,
};

const MAX_KEPT_COLUMNS: usize = 32;

struct Indexed {
    column: Arc<Column>,
    /// Each token's low half above each row that has it, in order.
    postings: OnceLock<Vec<u64>>,
}

pub(super) struct Parsed {
    source: RowSource,
    longest_nanos: u64,
    fields: foldhash::HashSet<Tokens>,
    columns: Mutex<foldhash::HashMap<Field, Arc<Indexed>>>,
    chunk_bytes: Arc<AtomicUsize>,
}

impl Parsed {
    pub fn new(rows: Arc<Rows>, chunk_bytes: Arc<AtomicUsize>) -> Self {
        let layouts =
            (0..rows.catalog.layouts.values.len() as u32).map(|id| rows.catalog.layout(id));
        let fields = layouts.flat_map(slots).map(|slot| Tokens::of(slot.place, slot.key)).collect();
        let source = RowSource::new(rows);
        let Frame { starts, ends, .. } = source.frame();
        let durations = starts.iter().zip(ends).map(|(&start, &end)| duration_nanos(start, end));
        let longest_nanos = durations.max().unwrap_or(0);
        chunk_bytes.fetch_add(source.frame().memory_bytes() + size_of::<Self>(), Relaxed);
        Self { source, longest_nanos, fields, columns: Mutex::default(), chunk_bytes }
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
                if self.has(field) && !self.look_up(field, test, &mut rows)? {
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

    fn has(&self, field: &Field) -> bool {
        self.fields.contains(&Tokens::of(field.place, field.key.as_bytes()))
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
            let (column, mut postings) = (&indexed.column, Vec::new());
            for row in 0..self.frame().len() {
                for &code in column.codes(row) {
                    let (kind, bytes) = (column.values.kind(code), column.values.bytes(code));
                    if skips_zero && bytes.is_empty() {
                        continue;
                    }
                    tokens.of_value(kind, bytes, |token| {
                        postings.push(token.hash << 32 | row as u64)
                    });
                }
            }
            postings.sort_unstable();
            postings.shrink_to_fit();
            self.chunk_bytes.fetch_add(size_of_val(&postings[..]), Relaxed);
            postings
        });
        rows.extend(wanted.iter().flat_map(|token| posted(postings, token.hash)));
        Ok(true)
    }

    /// `None` if too many columns are kept already.
    fn indexed(&self, field: &Field) -> Result<Option<Arc<Indexed>>> {
        let mut columns = self.columns.lock();
        if !columns.contains_key(field) && columns.len() < MAX_KEPT_COLUMNS {
            let column = self.source.column(field)?;
            self.chunk_bytes.fetch_add(column.weight_bytes() + field.key.len(), Relaxed);
            columns.insert(field.clone(), Arc::new(Indexed { column, postings: OnceLock::new() }));
        }
        Ok(columns.get(field).cloned())
    }
}

impl Source for Parsed {
    fn frame(&self) -> &Frame {
        self.source.frame()
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        if !self.has(field) {
            return Ok(Arc::default());
        }
        self.indexed(field)?
            .map_or_else(|| self.source.column(field), |kept| Ok(kept.column.clone()))
    }

    fn whole(&self) -> Option<&Rows> {
        self.source.whole()
    }
}
