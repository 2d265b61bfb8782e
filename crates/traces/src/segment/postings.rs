//! Maps hashes to small numbers, as a Golomb-coded set in pages of equal width.
//!
//! A look-up reads one page. It finds every number that was stored with its hash, and on average
//! `1 / sparsity` others. An entry takes `log2(sparsity x numbers) + 1.5` bits.

use serde::{Deserialize, Serialize};
use treering_columns::cursor::{damaged, put_varint, take_count};
use treering_core::{Extent, FileBuilder, FileMeta, Result};
use treering_files::Files;

/// An entry is the high bits of a hash, and a number in the others.
const NUMBER_BITS: u32 = 22;
pub(crate) const MAX_NUMBERS: usize = 1 << NUMBER_BITS;
const MAX_LOW_BITS: u32 = 32;
const PAGE_ENTRIES: usize = 2048;

#[inline(always)]
pub(crate) fn entry(hash: u64, number: u32) -> u64 {
    hash >> NUMBER_BITS << NUMBER_BITS | u64::from(number)
}

/// Consecutive blocks of a file.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Extents {
    offset: u32,
    lengths: Vec<u32>,
}

impl Extents {
    pub fn push(&mut self, extent: Extent) {
        if self.lengths.is_empty() {
            self.offset = extent.offset;
        }
        self.lengths.push(extent.length);
    }

    pub fn len(&self) -> usize {
        self.lengths.len()
    }

    pub fn get(&self, position: usize) -> Option<Extent> {
        let length = *self.lengths.get(position)?;
        let before = self.lengths[..position].iter();
        Some(Extent { offset: before.fold(self.offset, |sum, n| sum.wrapping_add(*n)), length })
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Postings {
    /// Each page has this many slots, and each slot a position for every number.
    page_slots: u32,
    numbers: u32,
    /// The low bits of a gap between positions, which are stored as they are.
    low_bits: u8,
    pages: Extents,
}

impl Postings {
    /// Appends `entries`, whose numbers are below `numbers`.
    pub fn write(
        mut entries: Vec<u64>,
        numbers: usize,
        sparsity: usize,
        file: &mut FileBuilder,
    ) -> Self {
        assert!(numbers <= MAX_NUMBERS, "a section has few blocks");
        let page_count = entries.len().div_ceil(PAGE_ENTRIES);
        let mut postings = Self {
            page_slots: (entries.len() * sparsity).div_ceil(page_count.max(1)) as u32,
            numbers: numbers as u32,
            low_bits: (sparsity * numbers * 7 / 8).max(1).ilog2().min(MAX_LOW_BITS) as u8,
            pages: Extents::default(),
        };
        let slots = page_count as u64 * u64::from(postings.page_slots);
        for entry in &mut entries {
            *entry = slot(*entry, slots) * numbers as u64 + *entry % MAX_NUMBERS as u64;
        }
        let width = u64::from(postings.page_slots) * numbers as u64;
        entries.sort_unstable();
        entries.dedup();
        let mut rest = &entries[..];
        let mut bytes = Vec::new();
        for first in (0..page_count as u64).map(|page| page * width) {
            let page;
            (page, rest) = rest.split_at(rest.partition_point(|&at| at < first + width));
            put_gaps(page, first, postings.low_bits.into(), &mut bytes);
            postings.pages.push(file.push(&bytes));
            bytes.clear();
        }
        postings
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        (0..self.pages.len()).filter_map(|page| self.pages.get(page))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + 4 * self.pages.len()
    }

    /// The numbers of all `hashes`, in order and each once.
    pub async fn look_up(
        &self,
        files: &Files,
        file: &FileMeta,
        hashes: &[u64],
    ) -> Result<Vec<u32>> {
        let page_slots = u64::from(self.page_slots);
        let slots = self.pages.len() as u64 * page_slots;
        if slots == 0 || self.numbers == 0 {
            return Ok(Vec::new());
        }
        let mut wanted: Vec<_> = hashes.iter().map(|&hash| slot(hash, slots)).collect();
        wanted.sort_unstable();
        let by_page: Vec<_> = wanted.chunk_by(|a, b| a / page_slots == b / page_slots).collect();
        let extents = by_page.iter().filter_map(|page_slots_wanted| {
            self.pages.get((page_slots_wanted[0] / page_slots) as usize)
        });
        let extents = Vec::from_iter(extents);
        let mut found = Vec::new();
        for (page, wanted) in files.blocks(file, &extents).await?.iter().zip(by_page) {
            let slots = wanted.iter().map(|slot| slot % page_slots);
            self.search(page, slots, &mut found).map_err(|error| files.blame(file, error))?;
        }
        found.sort_unstable();
        found.dedup();
        Ok(found)
    }

    fn search(
        &self,
        mut page: &[u8],
        slots: impl Iterator<Item = u64>,
        found: &mut Vec<u32>,
    ) -> Result<()> {
        let low_bits = u32::from(self.low_bits);
        let numbers = u64::from(self.numbers);
        let count = take_count(&mut page, usize::MAX)?;
        if low_bits > MAX_LOW_BITS || count > 8 * page.len() {
            return Err(damaged("a page of postings"));
        }
        let mut bit = 0;
        let mut position = 0u64;
        let mut firsts = slots.map(|slot| slot * numbers).peekable();
        for _ in 0..count {
            let mut high = 0;
            while bits_at(page, bit) as u32 == 0 && bit < 8 * page.len() {
                high += 32;
                bit += 32;
            }
            let zeros = bits_at(page, bit).trailing_zeros();
            bit += zeros as usize + 1;
            let low = bits_at(page, bit) & ((1 << low_bits) - 1);
            bit += low_bits as usize;
            position = position.wrapping_add((high + u64::from(zeros)) << low_bits | low);
            while firsts.next_if(|first| first + numbers <= position).is_some() {}
            match firsts.peek() {
                Some(&first) if first <= position => found.push((position - first) as u32),
                Some(_) => {}
                None => break,
            }
        }
        Ok(())
    }
}

#[inline(always)]
fn slot(hash: u64, slots: u64) -> u64 {
    ((u128::from(entry(hash, 0)) * u128::from(slots)) >> 64) as u64
}

/// At least 56 bits, with zeros past the end.
#[inline(always)]
fn bits_at(bytes: &[u8], bit: usize) -> u64 {
    let rest = bytes.get(bit / 8..).unwrap_or_default();
    let word = rest
        .first_chunk()
        .map_or_else(|| crate::value::read_number(rest), |&w| u64::from_le_bytes(w));
    word >> (bit % 8)
}

/// Each gap is as many zeros as its high part, a one, and its low bits.
fn put_gaps(positions: &[u64], mut previous: u64, low_bits: u32, out: &mut Vec<u8>) {
    put_varint(out, positions.len() as u64);
    let mut word = 0u128;
    let mut used = 0u64;
    for &position in positions {
        let gap = position - std::mem::replace(&mut previous, position);
        used += gap >> low_bits;
        while used >= 64 {
            out.extend_from_slice(&(word as u64).to_le_bytes());
            word >>= 64;
            used -= 64;
        }
        word |= u128::from((gap & ((1 << low_bits) - 1)) << 1 | 1) << used;
        used += u64::from(low_bits) + 1;
    }
    out.extend_from_slice(&word.to_le_bytes()[..used.div_ceil(8) as usize]);
}
