//! The directory of a segment of format 1, whose blocks are in key order and have no indexes.
//!
//! Each section has one dictionary, whose fields are listed here, and each block is one piece.

use std::sync::Arc;

use serde::Deserialize;
use treering_core::{Extent, KeyRange, Result, Tenant, TimeRange, wire};

use super::directory::{BlockEntry, Directory, Section};
use crate::{Field, service::ALL_SERVICES};

/// About what a span takes, since the last block's count is not stored.
const SPAN_BYTES: u32 = 24;

#[derive(Deserialize)]
struct OldSection {
    tenant: Tenant,
    late: bool,
    _time: TimeRange,
    /// The field of each column.
    fields: Arc<[Field]>,
    dictionary: Extent,
    blocks: Vec<OldBlock>,
}

#[derive(Deserialize)]
struct OldBlock {
    extent: Extent,
    keys: KeyRange,
    time: TimeRange,
    first_span: u32,
}

pub(super) fn decode_directory(bytes: &[u8]) -> Result<Directory> {
    let sections = wire::decode::<Vec<OldSection>>(bytes)?.into_iter().map(|old| {
        let blocks = old.blocks.iter().map(|block| BlockEntry {
            front: block.extent,
            values: Extent::default(),
            dictionary: old.dictionary,
            first_span: block.first_span,
            spans: block.extent.length / SPAN_BYTES,
            late: old.late,
            services: ALL_SERVICES,
            time: block.time,
            keys: Some(block.keys),
        });
        let blocks = blocks.collect();
        Section { tenant: old.tenant, fields: old.fields, blocks, ..Section::default() }
    });
    Ok(Directory { sections: sections.collect() })
}
