//! Writes one tenant's section of a segment, from spans that come service by service.

use std::collections::BTreeSet;

use treering_columns::{
    Encoder,
    cursor::{put_bytes, put_varint},
};
use treering_core::{FileBuilder, Key, Tenant, Workspace, wire};

use super::{
    MAX_BLOCK_SPANS,
    directory::{Outline, Section},
    model::Model,
    trace_table::SpanIds,
    tree::TreeWriter,
    value_index::ValueIndexWriter,
};
use crate::{
    Field,
    index::lifetimes::Lifetime,
    names::Names,
    rows::{Catalog, Span},
    values::{Values, put_integers},
};

/// A search for a small service reads a whole block, which should be a small share of the section.
const BLOCKS_PER_SECTION: usize = 128;
/// Small blocks compress badly, and a look-up decodes a block for each service of its trace.
const LEAST_BLOCK_SPANS: usize = 4 << 10;
const USUAL_BLOCK_SPANS: usize = 32 << 10;
const BLOCK_ROW_BYTES: usize = 8 << 20;
/// Sizes are looked at again after this much of a trace, with the layouts and origins that it adds.
const PIECE_BYTES: usize = 256 << 10;
/// A large service's blocks share a dictionary, up to either size. The second is counted from its
/// first piece, since the next dictionary may need all of that again.
const MAX_DICTIONARY_BLOCKS: usize = 16;
const MAX_DICTIONARY_BYTES: usize = 64 << 20;
/// A search for an absent value reads a block in every other segment.
const SPARSITY: usize = 2;

/// What the sections of a segment share.
pub(crate) struct SegmentWriter {
    pub file: FileBuilder,
    pub encoder: Encoder,
    pub names: Names,
    pub dictionary_bytes: u64,
    pub traces: Vec<(Key, Lifetime)>,
    pub workspace: Workspace,
}

/// All spans of one dictionary must be of the same catalog.
pub(crate) struct SectionWriter<'a> {
    segment: &'a mut SegmentWriter,
    ids: &'a SpanIds,
    section: Section,
    fields: BTreeSet<Field>,
    index: ValueIndexWriter,
    /// Each trace's number beside each of its blocks.
    places: Vec<(u32, u32)>,
    block_spans: usize,
    /// Whether the last spans were late, and their service.
    last: (bool, u32),
    /// How many of the catalog's layouts the index has been shown.
    noted_layouts: u32,

    model: Model,
    /// The first block of the open dictionary, and the spans of its blocks that have ended.
    first_block: usize,
    first_span: usize,
    first_piece_bytes: Option<usize>,

    tree: TreeWriter,
    outline: Outline,
    open_bytes: usize,
}

impl<'a> SectionWriter<'a> {
    pub fn new(segment: &'a mut SegmentWriter, tenant: Tenant, ids: &'a SpanIds) -> Self {
        Self {
            segment,
            ids,
            section: Section { tenant, ..Section::default() },
            fields: BTreeSet::new(),
            index: ValueIndexWriter::default(),
            places: Vec::new(),
            block_spans: (ids.span_count() / BLOCKS_PER_SECTION)
                .clamp(LEAST_BLOCK_SPANS, USUAL_BLOCK_SPANS),
            last: (false, 0),
            noted_layouts: 0,
            model: Model::default(),
            first_block: 0,
            first_span: 0,
            first_piece_bytes: None,
            tree: TreeWriter::default(),
            outline: Outline::default(),
            open_bytes: 0,
        }
    }

    /// Adds spans of one trace and service, in order of start.
    pub fn write(
        &mut self,
        catalog: &Catalog,
        (late, service): (bool, u32),
        trace: u32,
        mut spans: &[Span],
    ) {
        // A dictionary is mostly of services, so between two it costs little to start another.
        let is_enough = self.first_span + self.outline.spans >= self.block_spans * 3 / 4;
        if late != self.last.0 || service != self.last.1 && is_enough {
            self.end_dictionary();
        }
        self.last = (late, service);
        let layouts = catalog.layouts.values.len() as u32;
        for id in std::mem::replace(&mut self.noted_layouts, layouts)..layouts {
            self.index.note_layout(catalog.layout(id));
        }
        while !spans.is_empty() {
            if self.outline.spans >= self.block_spans * 5 / 4 || self.open_bytes >= BLOCK_ROW_BYTES
            {
                self.end_block();
            }
            let is_full = self.section.blocks.len() - self.first_block >= MAX_DICTIONARY_BLOCKS;
            let grown_bytes = self.model.writing_bytes() - self.first_piece_bytes.unwrap_or(0);
            if is_full || grown_bytes > self.segment.workspace.scaled(MAX_DICTIONARY_BYTES) {
                self.end_dictionary();
            }
            let mut piece_bytes = 0;
            let fitting =
                spans.iter().take(MAX_BLOCK_SPANS - self.outline.spans).take_while(|span| {
                    let has_room = piece_bytes < PIECE_BYTES;
                    piece_bytes +=
                        span.values.len() + self.model.unknown_bytes(catalog, span.shared);
                    has_room
                });
            let piece;
            (piece, spans) = spans.split_at(fitting.count());
            let ordinal = (self.first_span + self.outline.spans) as u32;
            self.tree.push(&mut self.model, catalog, (trace, self.ids.of(trace)), piece, ordinal);
            self.open_bytes += piece.iter().map(|span| span.values.len()).sum::<usize>();
            self.first_piece_bytes.get_or_insert(self.model.writing_bytes());
            piece.iter().for_each(|span| self.outline.add(service, &span.header, span.is_error()));
            self.places.push((trace, self.section.blocks.len() as u32));
        }
    }

    fn end_block(&mut self) {
        if self.outline.spans == 0 {
            return;
        }
        let encoder = &mut self.segment.encoder;
        let mut stored = Vec::new();
        let mut pieces = [Vec::new(), Vec::new()];
        self.tree.encode(encoder, &mut stored);
        put_bytes(&mut pieces[0], &stored);
        stored.clear();
        self.model.open_columns.sort_unstable();
        for id in self.model.open_columns.drain(..) {
            let column = &mut self.model.columns[id as usize];
            let field = &self.model.fields[id as usize];
            index(&mut self.index, field, &column.literals);
            let piece = &mut pieces[usize::from(!field.is_in_front())];
            put_varint(piece, id.into());
            put_integers(encoder, &column.codes, &mut stored);
            put_bytes(piece, &stored);
            stored.clear();
            column.literals.encode(encoder, &mut stored);
            put_bytes(piece, &stored);
            column.codes.clear();
            column.literals.clear();
            stored.clear();
        }
        let block = self.section.blocks.len();
        let first_span = self.first_span as u32;
        self.index.end_zone(block as u32..block as u32 + 1);
        self.first_span += self.outline.spans;
        let extents = pieces.map(|piece| self.segment.file.push(&piece));
        self.outline.end(extents, self.last.0, &mut self.section);
        self.section.blocks[block].first_span = first_span;
        self.open_bytes = 0;
    }

    /// Says that the next spans are of another catalog.
    pub fn end_catalog(&mut self) {
        self.end_dictionary();
        self.noted_layouts = 0;
    }

    fn end_dictionary(&mut self) {
        self.end_block();
        let model = std::mem::take(&mut self.model);
        let end = self.section.blocks.len();
        let first = std::mem::replace(&mut self.first_block, end);
        if first == end {
            return;
        }
        for (field, column) in model.fields.iter().zip(&model.columns) {
            index(&mut self.index, field, &column.listed.values);
        }
        self.index.end_zone(first as u32..end as u32);
        let segment = &mut *self.segment;
        let mut dictionary = Vec::new();
        segment.encoder.bytes(&wire::encode(&model.fields), &mut dictionary);
        model.encode(&mut segment.encoder, &mut dictionary);
        let extent = segment.file.push(&dictionary);
        self.section.blocks[first..].iter_mut().for_each(|block| block.dictionary = extent);
        segment.names.add(&self.section.tenant, Some(&model.names()));
        segment.dictionary_bytes += model.memory_bytes() as u64;
        self.fields.extend(model.fields);
        self.first_span = 0;
        self.first_piece_bytes = None;
    }

    pub async fn finish(mut self) -> Section {
        self.end_dictionary();
        self.segment.dictionary_bytes += self.index.memory_bytes() as u64;
        self.segment.traces.extend(self.ids.lifetimes(self.section.tenant.seed()));
        let lists = self.index.take_lists(self.ids.span_count());
        self.segment.names.set_values(&self.section.tenant, lists);
        let SegmentWriter { file, encoder, .. } = self.segment;
        let seed = self.section.tenant.seed();
        let traces = self.ids.write(self.places, seed, encoder, file).await;
        let values = self.index.finish(SPARSITY, file).await;
        Section { fields: self.fields.into_iter().collect(), traces, values, ..self.section }
    }
}

fn index(index: &mut ValueIndexWriter, field: &Field, values: &Values) {
    if let Some(field) = index.field(field.place, field.key.as_bytes()) {
        (0..values.len() as u32)
            .for_each(|code| index.add(field, values.kind(code), values.bytes(code)));
    }
}
