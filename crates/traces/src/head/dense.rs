//! Spans of a chunk in key order, with ids and times only in the frame, and each origin once in a table.
//!
//! That is smaller than their records, and a new column, a look-up or a flush has nothing to
//! decompress: `journal/passes-over-lines-and-spans.md`.

use std::sync::Arc;

use hashbrown::HashSet;
use parking_lot::Mutex;
use treering_columns::cursor::{put_bytes, put_varint};
use treering_core::Result;

use crate::{
    Column, Field, Values,
    flush::LentSpans,
    part::Lists,
    rows::{HEADER_BYTES, Rows, Shared, Span},
    source::Frame,
};

/// A look-up passes over fewer rows than this.
const MARKED_ROWS: usize = 16;
/// Expanded spans are put in buffers of so many, whose offsets fit 32 bits however large the spans are.
const BUFFER_SPANS: usize = 256;
/// What a row's three numbers and its length usually take.
const NUMBER_BYTES: usize = 6;
/// What an origin takes beside its values, in its allocation and in [`KnownOrigins`].
const ORIGIN_BYTES: usize = 40;

/// The values of the resources and scopes in a table's packed chunks. Most pods are in many of them.
#[derive(Default)]
pub(super) struct KnownOrigins(Mutex<HashSet<Arc<[u8]>>>);

pub(super) struct Dense {
    pub frame: Frame,
    pub layouts: Values,
    /// Each with its layout.
    origins: Vec<(u32, Arc<[u8]>)>,
    /// Of the origins that no earlier chunk had.
    new_origin_bytes: usize,
    /// As in a part, but without their headers.
    rows: Vec<u8>,
    /// Where one row in [`MARKED_ROWS`] starts.
    marks: Vec<usize>,
}

impl Dense {
    /// Keeps nothing of the rows' buffers.
    pub fn new(mut all: Rows, known: &KnownOrigins) -> Self {
        all.rows.sort_by_key(|row| row.key);
        let sizes = all.rows.iter().map(|row| row.length as usize - HEADER_BYTES + NUMBER_BYTES);
        let mut rows = Vec::with_capacity(sizes.sum());
        let mut marks = Vec::with_capacity(all.rows.len().div_ceil(MARKED_ROWS));
        let mut frame = Frame::of(&all, |row, span| {
            marks.extend(row.is_multiple_of(MARKED_ROWS).then_some(rows.len()));
            let Shared { resource, scope, layout } = span.shared;
            [resource, scope, layout].into_iter().for_each(|id| put_varint(&mut rows, id.into()));
            put_bytes(&mut rows, span.values);
        });
        frame.traces.shrink_to_fit();
        rows.shrink_to_fit();

        let mut known = known.0.lock();
        let mut new_origin_bytes = 0;
        let origins = (0..all.catalog.origins.values.len() as u32).map(|id| {
            let (layout, values) = all.catalog.origin_values(id);
            let kept = known.get_or_insert_with(values, |values| {
                new_origin_bytes += values.len() + ORIGIN_BYTES;
                values.into()
            });
            (layout, kept.clone())
        });
        let origins = origins.collect();
        Self { frame, layouts: all.catalog.layouts.values, origins, new_origin_bytes, rows, marks }
    }

    /// Without the frame.
    pub fn memory_bytes(&self) -> usize {
        let lists = size_of_val(&self.origins[..]) + size_of_val(&self.marks[..]);
        self.layouts.memory_bytes() + self.new_origin_bytes + lists + self.rows.len()
    }

    fn lists(&self) -> Lists<'_> {
        Lists::of(&self.layouts, self.origins.iter().map(|(layout, values)| (*layout, &values[..])))
    }

    pub fn column(&self, field: &Field) -> Result<Column> {
        self.lists().column(field, &self.rows, self.frame.len())
    }

    /// Gives one column after another, for one parse of the rows.
    pub fn columns(&self) -> Result<impl Fn(&Field) -> Column> {
        let lists = self.lists();
        let spans = lists.spans(&self.rows, self.frame.len())?;
        Ok(move |field: &Field| Column::of(field, &lists, spans.iter().copied()))
    }

    pub fn lend<'a>(&'a self, out: &mut LentSpans<'a>) -> Result<()> {
        let mut lists = self.lists();
        let mut input = &self.rows[..];
        for trace in &self.frame.traces {
            for row in trace.rows.clone() {
                let (numbers, values) = lists.take_row(&mut input)?;
                let shared = lists.shared(numbers, &mut out.catalog);
                out.spans.push(Span { header: self.frame.header(trace, row), shared, values });
            }
        }
        Ok(())
    }

    /// Adds the spans at `rows`, which rise, to `out`.
    pub fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let mut lists = self.lists();
        let mut input = &self.rows[..];
        let mut unread = 0;
        let mean_bytes = HEADER_BYTES + self.rows.len() / self.frame.len();
        out.rows.reserve(rows.len());
        for rows in rows.chunks(BUFFER_SPANS) {
            let mut buffer = Vec::with_capacity(rows.len() * mean_bytes * 9 / 8);
            for (trace, row) in self.frame.with_traces(rows) {
                let mark = row as usize / MARKED_ROWS;
                if unread < mark * MARKED_ROWS {
                    unread = mark * MARKED_ROWS;
                    input = &self.rows[self.marks[mark]..];
                }
                for _ in std::mem::replace(&mut unread, row as usize + 1)..row as usize {
                    lists.take_row(&mut input)?;
                }
                let (numbers, values) = lists.take_row(&mut input)?;
                let offset = buffer.len();
                self.frame.header(trace, row).put(&mut buffer);
                buffer.extend_from_slice(values);
                let shared = lists.shared(numbers, &mut out.catalog);
                out.push(trace.key, shared, &buffer, offset);
            }
            out.buffers.push(buffer.into());
        }
        Ok(())
    }
}
