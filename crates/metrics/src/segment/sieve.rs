//! A Bloom filter of each block of labels, so that a selector for one service fetches and decodes
//! a few of a hot name's blocks, and not all of them.
//!
//! The filters lie in pages that the manifest locates, so they arrive along with the index and add
//! no round trip. A file without them is read whole.

use treering_core::{Extent, FileBuilder, FileMeta, Files, KeySet, Matcher, Result};

use super::index::Index;
use crate::{
    codec::{
        cursor::{Cursor, Put},
        damaged,
        dictionary::Dictionary,
    },
    identity::{Named, family_of, label_hash, series_id, whole_families},
};

/// Opens the filters' part of a summary. Readers pass over any other layout.
const LAYOUT: u8 = 1;
/// About a megabyte of labels.
const PAGE_BLOCKS: usize = 16;
/// One absent label in 300 passes.
const BITS_PER_LABEL: usize = 12;
const PROBES: u32 = 8;

/// The byte and the mask of each of a label's bits.
#[inline]
fn probes(hash: u64, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..PROBES).map(move |probe| {
        let mixed = (hash as u32).wrapping_add(((hash >> 32) as u32).wrapping_mul(probe));
        let bit = (u64::from(mixed) * 8 * filter_bytes as u64) >> 32;
        ((bit / 8) as usize, 1 << (bit % 8))
    })
}

/// The filters of one file's blocks.
#[derive(Default)]
pub struct FilterWriter(Vec<Vec<u8>>);

impl FilterWriter {
    pub fn push(&mut self, block: &[u8]) {
        let labels = Dictionary::decode_pairs(block).expect("the block has just been encoded");
        let mut filter = vec![0; (labels.pair_count() * BITS_PER_LABEL).div_ceil(8)];
        for (name, value) in (0..labels.pair_count() as u32).map(|pair| labels.label(pair)) {
            for (byte, mask) in probes(label_hash(name, value), filter.len()) {
                filter[byte] |= mask;
            }
        }
        self.0.push(filter);
    }

    /// Appends the pages to the file, and their places to its summary, unless the file is small.
    pub fn finish(self, index: &Index, file: &mut FileBuilder, summary: &mut Vec<u8>) {
        if self.0.len() <= PAGE_BLOCKS {
            return;
        }
        summary.push(LAYOUT);
        summary.put_varint(file.size() as u64);
        summary.put_varint(self.0.len().div_ceil(PAGE_BLOCKS) as u64);
        let mut previous = 0;
        for (filters, blocks) in self.0.chunks(PAGE_BLOCKS).zip(index.0.chunks(PAGE_BLOCKS)) {
            let mut page = Vec::new();
            filters.iter().for_each(|filter| page.put_bytes(filter));
            let family = family_of(blocks[blocks.len() - 1].last_id);
            summary.put_varint((family - std::mem::replace(&mut previous, family)).into());
            summary.put_varint(file.push(&page).length.into());
        }
    }
}

/// What a selector needs of a block.
pub struct Sieve {
    ids: KeySet,
    named: Named,
}

impl Sieve {
    /// `None` if the selector names no label's values, beyond the name that `ids` stand for.
    pub fn new(ids: KeySet, matchers: &[Matcher]) -> Option<Self> {
        let named = Named::new(matchers);
        (named.label_count() > 0).then_some(Self { ids, named })
    }

    /// The positions of the blocks that pass, or `None` if every block is to be read. `summary` is
    /// what follows the index in the file's summary.
    pub async fn sift(
        &self,
        files: &Files,
        file: &FileMeta,
        summary: Cursor<'_>,
    ) -> Result<Option<Vec<usize>>> {
        let blame = |error| files.blame(file, error);
        let Some(pages) = self.pages(file, summary).map_err(blame)? else { return Ok(None) };
        let extents: Vec<_> = pages.iter().map(|&(_, extent)| extent).collect();
        let mut passed = Vec::new();
        for (&(number, _), page) in pages.iter().zip(files.blocks(file, &extents).await?) {
            let mut page = Cursor(&page);
            for block in (number * PAGE_BLOCKS..).take(PAGE_BLOCKS) {
                if !page.0.is_empty() && self.passes(page.bytes().map_err(blame)?) {
                    passed.push(block);
                }
            }
        }
        Ok(Some(passed))
    }

    /// The pages that may have the ids, each with its number. They are worth a request only if one
    /// ends among the ids, as it must where they have many blocks and seldom does otherwise.
    fn pages(
        &self,
        file: &FileMeta,
        mut summary: Cursor<'_>,
    ) -> Result<Option<Vec<(usize, Extent)>>> {
        if summary.0.is_empty() || summary.byte()? != LAYOUT {
            return Ok(None);
        }
        let bad = || damaged("a bad list of filters");
        let (mut offset, mut family) = (summary.varint()? as u32, 0u32);
        let (mut pages, mut ends_one) = (Vec::new(), false);
        for number in 0..summary.count()? {
            let first = series_id(family, 0).max(file.keys.first.0);
            family = family.checked_add(summary.varint()? as u32).ok_or_else(bad)?;
            let extent = Extent { offset, length: summary.varint()? as u32 };
            offset = offset.checked_add(extent.length).ok_or_else(bad)?;
            let span = whole_families(first, series_id(family, 0));
            if self.ids.overlaps(span) {
                pages.push((number, extent));
                ends_one |= self.ids.contains(span.last);
            }
        }
        Ok(ends_one.then_some(pages))
    }

    fn passes(&self, filter: &[u8]) -> bool {
        let is_set = |(byte, mask): (usize, u8)| filter.get(byte).is_none_or(|b| b & mask != 0);
        self.named.may_match(|hash| probes(hash, filter.len()).all(is_set))
    }
}
