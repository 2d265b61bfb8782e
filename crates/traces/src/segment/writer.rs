//! Writes a segment from rows in key order. Flush and compaction both come through here.

use treering_columns::{
    Effort, Encoder,
    cursor::{put_bytes, put_varint},
};
use treering_core::{FileBuilder, FileMeta, Key, KeyRange, Tenant, TimeRange, wire};

use super::{
    MAX_BLOCK_SPANS,
    directory::{BlockEntry, Directory, Section},
    model::Model,
    tree::TreeWriter,
};
use crate::{
    identity::sort_and_drop_repeats,
    names::Names,
    rows::{Catalog, Row, Rows, Span},
    summary::{SEGMENT, Summary},
    values::put_integers,
};

/// A block ends at the first end of a trace past any of these sizes. A look-up decodes a whole block.
const FLUSHED_BLOCK_SPANS: usize = 16 << 10;
const COMPACTED_BLOCK_SPANS: usize = 32 << 10;
const BLOCK_ROW_BYTES: usize = 8 << 20;
/// A trace that reaches this, or [`MAX_BLOCK_SPANS`], goes on in the next block.
const MAX_BLOCK_ROW_BYTES: usize = 32 << 20;
/// A dictionary with this many slots ends its section, which keeps every column readable.
const MAX_SECTION_SLOTS: usize = 8 << 20;
const PREFETCH_ROWS: usize = 128;

pub(crate) struct SegmentWriter {
    pub file: FileBuilder,
    encoder: Encoder,
    effort: Effort,
    directory: Directory,
    names: Names,
    records: u64,
    dictionary_bytes: u64,
}

impl SegmentWriter {
    pub fn new(effort: Effort) -> Self {
        let (encoder, (file, directory, names)) = (Encoder::new(effort), Default::default());
        Self { file, encoder, effort, directory, names, records: 0, dictionary_bytes: 0 }
    }

    pub fn section(&mut self, tenant: &Tenant, late: bool) -> SectionWriter<'_> {
        SectionWriter {
            segment: self,
            tenant: tenant.clone(),
            late,
            model: Model::default(),
            tree: TreeWriter::default(),
            blocks: Vec::new(),
            span_count: 0,
            open: None,
            open_bytes: 0,
        }
    }

    /// The caller adds level and sequences, and encodes the summary.
    pub fn finish(mut self) -> (FileBuilder, FileMeta, Summary) {
        let sections = &self.directory.sections;
        let hull = |with_late: bool| {
            let chosen = sections.iter().filter(|section| with_late || !section.late);
            chosen.fold(TimeRange::EMPTY, |hull, section| hull.hull(section.time))
        };
        let blocks = sections.iter().flat_map(|section| &section.blocks);
        let keys = blocks.map(|block| block.keys).reduce(crate::summary::key_hull);
        let meta = FileMeta {
            kind: SEGMENT,
            keys: keys.unwrap_or(KeyRange::ALL),
            time: hull(true),
            records: self.records,
            ..FileMeta::default()
        };
        let summary = Summary {
            main_start: hull(false).start,
            dictionary_bytes: self.dictionary_bytes,
            directory: self.file.push(&wire::encode(&self.directory)),
            names: Some(self.names.write(self.effort, &mut self.file)),
            ..Summary::default()
        };
        (self.file, meta, summary)
    }
}

/// Every call must bring rows of the same catalog.
pub(crate) struct SectionWriter<'a> {
    segment: &'a mut SegmentWriter,
    tenant: Tenant,
    late: bool,
    model: Model,
    tree: TreeWriter,
    blocks: Vec<BlockEntry>,
    span_count: u32,
    open: Option<BlockEntry>,
    open_bytes: usize,
}

impl SectionWriter<'_> {
    /// Writes rows, given in key order, and drops repeats among them.
    pub fn write(&mut self, from: &Rows, rows: &[Row]) {
        let (mut spans, mut done, mut prefetched) = (Vec::new(), 0, 0);
        for of_key in rows.chunk_by(|a, b| a.key == b.key) {
            done += of_key.len();
            if done > prefetched {
                let end = rows.len().min(done + PREFETCH_ROWS);
                from.prefetch(&rows[std::mem::replace(&mut prefetched, end)..end]);
            }
            spans.clear();
            spans.extend(of_key.iter().map(|row| from.span(row)));
            sort_and_drop_repeats(&from.catalog, &mut spans, |span| *span);
            for trace in spans.chunk_by(|a, b| a.header.trace_id == b.header.trace_id) {
                self.write_trace(&from.catalog, of_key[0].key, trace);
            }
        }
    }

    fn write_trace(&mut self, catalog: &Catalog, key: Key, mut spans: &[Span]) {
        while !spans.is_empty() {
            let open = self.open.get_or_insert(BlockEntry {
                extent: Default::default(),
                keys: KeyRange::new(key, key),
                time: TimeRange::EMPTY,
                first_span: self.span_count,
            });
            let held = (self.span_count - open.first_span) as usize;
            let fitting = spans.iter().take(MAX_BLOCK_SPANS - held).take_while(|span| {
                let has_room = self.open_bytes < MAX_BLOCK_ROW_BYTES;
                self.open_bytes += span.values.len();
                has_room
            });
            let piece;
            (piece, spans) = spans.split_at(fitting.count());
            let (first, last) = (piece[0].header.start, piece[piece.len() - 1].header.start);
            open.time = open.time.hull(TimeRange::inclusive(first, last));
            open.keys.last = key;
            self.tree.push(&mut self.model, catalog, piece, self.span_count);
            self.span_count += piece.len() as u32;
            let enough = match self.segment.effort {
                Effort::Fast => FLUSHED_BLOCK_SPANS,
                Effort::Tight => COMPACTED_BLOCK_SPANS,
            };
            if held + piece.len() >= enough || self.open_bytes >= BLOCK_ROW_BYTES {
                self.end_block();
            }
            if self.model.slot_count > MAX_SECTION_SLOTS {
                self.end_section();
            }
        }
    }

    fn end_block(&mut self) {
        let Some(open) = self.open.take() else { return };
        let (encoder, mut block, mut stored) = (&mut self.segment.encoder, Vec::new(), Vec::new());
        self.tree.encode(encoder, &mut stored);
        put_bytes(&mut block, &stored);
        stored.clear();
        self.model.open_columns.sort_unstable();
        for id in self.model.open_columns.drain(..) {
            let column = &mut self.model.columns[id as usize];
            put_varint(&mut block, id.into());
            put_integers(encoder, &column.codes, &mut stored);
            put_bytes(&mut block, &stored);
            stored.clear();
            column.literals.encode(encoder, &mut stored);
            put_bytes(&mut block, &stored);
            column.codes.clear();
            column.literals.clear();
            stored.clear();
        }
        self.blocks.push(BlockEntry { extent: self.segment.file.push(&block), ..open });
        self.open_bytes = 0;
    }

    pub fn finish(mut self) {
        self.end_section();
    }

    fn end_section(&mut self) {
        self.end_block();
        let (model, blocks) = (std::mem::take(&mut self.model), std::mem::take(&mut self.blocks));
        if blocks.is_empty() {
            return;
        }
        let (segment, mut dictionary) = (&mut *self.segment, Vec::new());
        model.encode(&mut segment.encoder, &mut dictionary);
        segment.names.add(&self.tenant, Some(&model.names()));
        segment.records += u64::from(std::mem::take(&mut self.span_count));
        segment.dictionary_bytes += model.memory_bytes() as u64;
        segment.directory.sections.push(Section {
            tenant: self.tenant.clone(),
            late: self.late,
            time: blocks.iter().fold(TimeRange::EMPTY, |hull, block| hull.hull(block.time)),
            fields: model.fields.into(),
            dictionary: segment.file.push(&dictionary),
            blocks,
        });
    }
}
