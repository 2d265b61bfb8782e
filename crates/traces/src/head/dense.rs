//! Spans of a chunk in key order, with each layout and origin once, and ids and times only in the frame.
//!
//! That is about as small as compressed blocks, each of which would repeat its origins. A new column,
//! a look-up and a flush then have nothing to undo: `journal/passes-over-lines-and-spans.md`.

use crate::{
    Column, Field,
    rows::{Catalog, HEADER_BYTES, Rows, Shared},
    source::Frame,
};

/// Expanded spans are put in buffers of so many, whose offsets fit 32 bits however large the spans are.
const BUFFER_SPANS: usize = 256;
const UNSEEN: u32 = u32::MAX;

pub(super) struct Dense {
    pub frame: Frame,
    pub catalog: Catalog,
    shared: Vec<Shared>,
    /// Where each span's values start, and where the last one's end.
    starts: Vec<usize>,
    values: Vec<u8>,
}

impl Dense {
    /// Keeps nothing of the rows' buffers.
    pub fn new(mut all: Rows) -> Self {
        all.rows.sort_by_key(|row| row.key);
        let value_bytes = all.rows.iter().map(|row| row.length as usize - HEADER_BYTES).sum();
        let mut values = Vec::with_capacity(value_bytes);
        let mut starts = Vec::with_capacity(all.rows.len() + 1);
        starts.push(0);
        let mut frame = Frame::of(&all, |span_values| {
            values.extend_from_slice(span_values);
            starts.push(values.len());
        });
        frame.traces.shrink_to_fit();
        all.catalog.shrink_to_fit();
        let shared = all.rows.iter().map(|row| row.shared).collect();
        Self { frame, catalog: all.catalog, shared, starts, values }
    }

    /// Without the frame.
    pub fn memory_bytes(&self) -> usize {
        let lists = size_of_val(&self.shared[..]) + size_of_val(&self.starts[..]);
        self.catalog.memory_bytes() + lists + self.values.len()
    }

    #[inline]
    fn values_of(&self, row: usize) -> &[u8] {
        &self.values[self.starts[row]..self.starts[row + 1]]
    }

    pub fn column(&self, field: &Field) -> Column {
        let spans = self.shared.iter().enumerate();
        Column::of(field, &self.catalog, spans.map(|(row, &shared)| (shared, self.values_of(row))))
    }

    /// Adds the spans at `rows`, which rise, to `out`.
    pub fn expand(&self, rows: &[u32], out: &mut Rows) {
        let mut layouts = vec![UNSEEN; self.catalog.layouts.values.len()];
        let mut origins = vec![UNSEEN; self.catalog.origins.values.len()];
        let mut layout = |id: u32, catalog: &mut Catalog| match &mut layouts[id as usize] {
            new @ &mut UNSEEN => {
                *new = catalog.add_layout(self.catalog.layout(id));
                *new
            }
            known => *known,
        };
        out.rows.reserve(rows.len());
        for rows in rows.chunks(BUFFER_SPANS) {
            let bytes = rows.iter().map(|&row| HEADER_BYTES + self.values_of(row as usize).len());
            let mut buffer = Vec::with_capacity(bytes.sum());
            for (trace, row) in self.frame.with_traces(rows) {
                let shared = self.shared[row as usize];
                let [resource, scope] = [shared.resource, shared.scope].map(|id| {
                    if origins[id as usize] == UNSEEN {
                        let (origin_layout, values) = self.catalog.origin_values(id);
                        let origin_layout = layout(origin_layout, &mut out.catalog);
                        origins[id as usize] = out.catalog.add_origin_values(origin_layout, values);
                    }
                    origins[id as usize]
                });
                let layout = layout(shared.layout, &mut out.catalog);
                let offset = buffer.len();
                self.frame.header(trace, row).put(&mut buffer);
                buffer.extend_from_slice(self.values_of(row as usize));
                out.push(trace.key, Shared { resource, scope, layout }, &buffer, offset);
            }
            out.buffers.push(buffer.into());
        }
    }
}
