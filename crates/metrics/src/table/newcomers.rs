//! What can be made of a part before the table is locked.
//!
//! Most of the cost of a new series is hashing its labels and touching fresh memory for them. Under
//! the lock, a burst of new series would hold up every other write.

use std::ops::Range;

use treering_core::Labels;

use super::record::RecordWriter;
use crate::{
    identity::{label_hashes, pack_stored},
    part::ParsedPart,
};

pub struct Newcomers {
    /// By series, up to the last that came with labels: those as stored, and their hashes' place.
    stored: Vec<Option<(Labels, Range<usize>)>>,
    label_hashes: Vec<u64>,
    pub record: RecordWriter,
}

impl Newcomers {
    pub fn of(part: &ParsedPart<'_>) -> Self {
        let (mut stored, mut hashes, mut text) = (Vec::new(), Vec::new(), String::new());
        let mut label_bytes = 0;
        for (index, series) in part.series.iter().enumerate() {
            let Some((_, packed)) = series.labels else { continue };
            text.clear();
            pack_stored(&mut text, part.tenant, packed);
            let start = hashes.len();
            hashes.extend(label_hashes(&text));
            stored.resize(index, None);
            stored.push(Some((Labels::from_packed(&text), start..hashes.len())));
            label_bytes += text.len();
        }
        let record = RecordWriter::new(part.rows.len(), label_bytes);
        Self { stored, label_hashes: hashes, record }
    }

    /// A series' labels and their hashes, once.
    pub fn take(&mut self, series: u32) -> Option<(Labels, &[u64])> {
        let (labels, hashes) = self.stored.get_mut(series as usize)?.take()?;
        Some((labels, &self.label_hashes[hashes]))
    }
}
