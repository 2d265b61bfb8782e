//! A head's matches as a source. They have only the fields that the search asked for, so they
//! cannot be compared with a span that might be a repeat.

use std::sync::Arc;

use treering_core::{Error, Key, Result};

use super::Spans;
use crate::{
    Column, Field, Place,
    rows::Rows,
    source::{Frame, Source, Trace},
};

pub(super) struct Projected {
    frame: Frame,
    columns: Vec<(Field, Arc<Column>)>,
}

impl Projected {
    pub fn new(spans: Spans, fields: &[Field], tenant_seed: u64) -> Self {
        let count = spans.starts.len() as u32;
        let traces = spans.traces.into_iter().map(|(id, rows)| Trace {
            id,
            key: Key::trace(tenant_seed, &id),
            rows: rows.start as u32..rows.end as u32,
        });
        let ids = spans.span_ids.iter().chain(&spans.parent_ids).map(|id| id.to_be_bytes());
        let ends = spans.starts.iter().zip(spans.durations_nanos);
        let mut frame = Frame {
            traces: traces.collect(),
            ids: ids.collect::<Vec<_>>().into_flattened().into(),
            parents: (count..2 * count).collect(),
            ends: ends.map(|(start, nanos)| start.0.wrapping_add_unsigned(nanos)).collect(),
            starts: spans.starts.iter().map(|start| start.0).collect(),
            ..Frame::default()
        };
        frame.find_time();
        let columns = fields.iter().cloned().zip(spans.columns.into_iter().map(Arc::new));
        Self { frame, columns: columns.collect() }
    }
}

impl Source for Projected {
    fn frame(&self) -> &Frame {
        &self.frame
    }

    fn is_whole(&self) -> bool {
        false
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        let found = self.columns.iter().find(|(own, _)| own == field);
        found.map(|(_, column)| column.clone()).ok_or_else(not_asked_for)
    }

    fn fields(&self, rows: &[u32], visit: &mut dyn FnMut(Place, &[u8])) {
        for (field, column) in &self.columns {
            if rows.iter().any(|&row| !column.codes(row as usize).is_empty()) {
                visit(field.place, field.key.as_bytes());
            }
        }
    }

    fn expand(&self, _: &[u32], _: &mut Rows) -> Result<()> {
        Err(not_asked_for())
    }
}

fn not_asked_for() -> Error {
    Error::Corrupt("a search read more of its unflushed spans than it had asked for".into())
}
