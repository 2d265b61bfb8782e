//! A segment's table of contents.

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use treering_core::{Extent, FileMeta, Files, KeyRange, Result, Tenant, TimeRange, Weigh, wire};

use super::dictionary::Dictionary;
use crate::{Field, summary::Summary};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub sections: Vec<Section>,
}

/// Some of one tenant's spans, in key order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Section {
    pub tenant: Tenant,
    /// Holds the few spans that started long before the rest, so that searches of their time
    /// need not read the rest.
    pub late: bool,
    pub time: TimeRange,
    /// The field of each column.
    pub fields: Arc<[Field]>,
    pub dictionary: Extent,
    pub blocks: Vec<BlockEntry>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BlockEntry {
    pub extent: Extent,
    pub keys: KeyRange,
    pub time: TimeRange,
    /// How many of the section's spans come before it.
    pub first_span: u32,
}

impl Directory {
    pub async fn read(files: &Files, file: &FileMeta) -> Result<Arc<Self>> {
        let extent = Summary::of(files, file)?.directory;
        files.decoded(file, extent, |bytes| wire::decode(&bytes)).await
    }
}

impl Section {
    pub async fn dictionary(&self, files: &Files, file: &FileMeta) -> Result<Arc<Dictionary>> {
        files.decoded(file, self.dictionary, |bytes| Dictionary::decode(&bytes, &self.fields)).await
    }
}

impl Weigh for Directory {
    fn weight_bytes(&self) -> usize {
        let weights = self.sections.iter().map(|section| {
            let fields = section.fields.iter().map(|field| size_of::<Field>() + field.key.len());
            size_of::<Section>() + size_of_val(&section.blocks[..]) + fields.sum::<usize>()
        });
        weights.sum()
    }
}
