//! The table of contents of a file of spans.

use std::{ops::RangeInclusive, sync::Arc};

use serde::{Deserialize, Serialize};
use treering_columns::{Effort, Encoder, cursor::damaged, decode_bytes};
use treering_core::{
    Extent, FileBuilder, FileMeta, KeyRange, Result, Tenant, TimeRange, Timestamp, wire,
};
use treering_files::{Files, Weigh};

use super::{format1, trace_table::TraceTable, value_index::ValueIndex};
use crate::{
    Field,
    names::Names,
    rows::Header,
    source::duration_nanos,
    summary::{FORMAT_1_SEGMENT, Summary},
};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub sections: Vec<Section>,
}

/// One tenant's spans.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Section {
    pub tenant: Tenant,
    /// In order.
    pub fields: Arc<[Field]>,
    pub blocks: Vec<BlockEntry>,
    /// In order.
    pub services: Vec<ServiceEntry>,
    pub values: ValueIndex,
    /// Only in a segment.
    pub traces: TraceTable,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BlockEntry {
    /// Ids, times and the few columns that most searches read.
    pub front: Extent,
    /// The other columns.
    pub values: Extent,
    /// Only in a segment.
    pub dictionary: Extent,
    /// How many spans with that dictionary come before it.
    pub first_span: u32,
    pub spans: u32,
    /// Holds the few spans that started long before the rest, so that searches of their time
    /// need not read the rest.
    pub late: bool,
    pub services: RangeInclusive<u32>,
    pub time: TimeRange,
    /// Only format 1 cuts blocks by key.
    #[serde(skip)]
    pub keys: Option<KeyRange>,
}

/// What one block has of one service.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ServiceEntry {
    pub service: u32,
    pub block: u32,
    /// The greatest [`duration_class`].
    pub longest: u8,
    /// Every span, and every one that failed, starts before this mark of the block's time.
    pub last: u8,
    pub last_error: u8,
}

/// Rises with the duration, four steps to a doubling.
pub(crate) fn duration_class(nanos: u64) -> u8 {
    ((nanos as f32).to_bits() >> 21).saturating_sub(127 << 2).min(255) as u8
}

/// No duration of the class is longer.
pub(crate) fn duration_class_end(class: u8) -> u64 {
    f32::from_bits((u32::from(class) + 1 + (127 << 2)) << 21) as u64
}

const MARKS: u128 = u8::MAX as u128;

impl BlockEntry {
    fn length(&self) -> u128 {
        self.time.end.0.abs_diff(self.time.start.0).max(1).into()
    }

    /// The block's time up to a mark, from 0 for its start to 255 for its end.
    pub fn time_until(&self, mark: u8) -> TimeRange {
        let nanos = (self.length() * u128::from(mark)).div_ceil(MARKS) as u64;
        TimeRange::new(self.time.start, Timestamp(self.time.start.0.saturating_add_unsigned(nanos)))
    }

    fn mark_after(&self, time: Timestamp) -> u8 {
        (u128::from(time.0.abs_diff(self.time.start.0)) * MARKS / self.length() + 1).min(MARKS)
            as u8
    }
}

struct Seen {
    service: u32,
    longest_nanos: u64,
    last: Timestamp,
    last_error: Option<Timestamp>,
}

/// Gathers a block's entries from its spans, which come service by service.
#[derive(Default)]
pub(crate) struct Outline {
    services: Vec<Seen>,
    first: Option<Timestamp>,
    pub spans: usize,
}

impl Outline {
    #[inline(always)]
    pub fn add(&mut self, service: u32, header: &Header, is_error: bool) {
        let start = header.start;
        let seen = match self.services.last_mut().filter(|seen| seen.service == service) {
            Some(seen) => seen,
            None => self.services.push_mut(Seen {
                service,
                longest_nanos: 0,
                last: start,
                last_error: None,
            }),
        };
        seen.longest_nanos = seen.longest_nanos.max(duration_nanos(start.0, header.end));
        seen.last = seen.last.max(start);
        seen.last_error = seen.last_error.max(is_error.then_some(start));
        self.first = Some(self.first.map_or(start, |first| first.min(start)));
        self.spans += 1;
    }

    /// Lists the block in `section`, and starts over.
    pub fn end(&mut self, [front, values]: [Extent; 2], late: bool, section: &mut Section) {
        let Self { services, first, spans } = std::mem::take(self);
        let hashes = || services.iter().map(|seen| seen.service);
        let last = services.iter().map(|seen| seen.last).max();
        let entry = BlockEntry {
            front,
            values,
            dictionary: Extent::default(),
            first_span: 0,
            spans: spans as u32,
            late,
            services: hashes().min().unwrap_or(0)..=hashes().max().unwrap_or(0),
            time: TimeRange::around(first.into_iter().chain(last)),
            keys: None,
        };
        section.services.extend(services.iter().map(|seen| ServiceEntry {
            service: seen.service,
            block: section.blocks.len() as u32,
            longest: duration_class(seen.longest_nanos),
            last: entry.mark_after(seen.last),
            last_error: seen.last_error.map_or(0, |time| entry.mark_after(time)),
        }));
        section.blocks.push(entry);
    }
}

impl Directory {
    pub async fn read(files: &Files, file: &FileMeta) -> Result<Arc<Self>> {
        let decode = |bytes: bytes::Bytes| match file.kind {
            FORMAT_1_SEGMENT => format1::decode_directory(&bytes),
            _ => wire::decode::<Self>(&decode_bytes(&mut &bytes[..])?)?.checked(),
        };
        files.decoded(file, Summary::of(files, file)?.directory, decode).await
    }

    fn checked(self) -> Result<Self> {
        let is_sound = |Section { services, blocks, .. }: &Section| {
            services.is_sorted()
                && services.iter().all(|entry| (entry.block as usize) < blocks.len())
        };
        if self.sections.iter().all(is_sound) { Ok(self) } else { Err(damaged("a directory")) }
    }

    /// Ends a file. The caller adds the kind, keys, level and sequences.
    pub fn write(
        mut self,
        names: &Names,
        effort: Effort,
        file: &mut FileBuilder,
    ) -> (FileMeta, Summary) {
        self.sections.iter_mut().for_each(|section| section.services.sort_unstable());
        let blocks = || self.sections.iter().flat_map(|section| &section.blocks);
        let hull = |with_late: bool| {
            let chosen = blocks().filter(|block| with_late || !block.late);
            chosen.fold(TimeRange::EMPTY, |hull, block| hull.hull(block.time))
        };
        let mut bytes = Vec::new();
        Encoder::new(effort).bytes(&wire::encode(&self), &mut bytes);
        let summary = Summary {
            main_start: hull(false).start,
            directory: file.push(&bytes),
            names: Some(names.write(effort, file)),
            ..Summary::default()
        };
        let records = blocks().map(|block| u64::from(block.spans)).sum();
        (FileMeta { time: hull(true), records, ..FileMeta::default() }, summary)
    }
}

impl Weigh for Directory {
    fn weight_bytes(&self) -> usize {
        let weights = self.sections.iter().map(|section| {
            let fields = section.fields.iter().map(|field| size_of::<Field>() + field.key.len());
            let lists = size_of_val(&section.blocks[..]) + size_of_val(&section.services[..]);
            size_of::<Section>() + lists + section.values.memory_bytes() + fields.sum::<usize>()
        });
        weights.sum()
    }
}
