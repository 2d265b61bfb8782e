//! A segment's list of blocks, and the manifest's notes that lead to it.

use std::{ops::Range, sync::Arc};

use treering_core::{Extent, FileBuilder, FileMeta, KeyRange, Result};
use treering_files::Weigh;

use super::terms::Terms;
use crate::{
    codec::{
        Format,
        cursor::{Cursor, Put},
        damaged,
        hours::Period,
        ids,
    },
    format1,
    id::Id,
    samples::Millis,
};

/// An index is cut into pages, so that a reader of few series fetches little of it. Each page takes
/// a dozen bytes of the manifest.
const MAX_PAGES: usize = 8;
const MIN_PAGE_BLOCKS: usize = 512;
/// Comes before the offset of summaries by the half hour. No summary lies at this offset, in a file's header.
const HALF_HOURS: u64 = 1;

/// Blocks are in order of id. Those that split the same series by time have the same ids.
#[derive(Clone, Copy, Debug)]
pub struct Block {
    pub first_id: Id,
    pub last_id: Id,
    pub time: Millis,
    pub series: u32,
    /// See [`crate::codec::Value::weight`].
    pub weight: u32,
    pub extent: Extent,
    /// Of no length if it has no summary.
    pub summary: Extent,
    /// The summary that has edges in each `period`. Of no length if the block has none.
    pub hourly: Extent,
    pub period: Period,
}

impl Block {
    pub fn prefixes(&self) -> KeyRange {
        self.first_id.up_to(self.last_id)
    }
}

/// One page of an index.
#[derive(Default)]
pub struct Index(pub Vec<Block>);

impl Weigh for Index {
    fn weight_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Block>()
    }
}

impl Index {
    /// The blocks that lie wholly in a range of the file.
    pub fn within(&self, bytes: Range<u64>) -> impl Iterator<Item = Extent> {
        let first = self.0.partition_point(|block| block.extent.range().start < bytes.start);
        let extents = self.0[first..].iter().map(|block| block.extent);
        extents.take_while(move |extent| extent.range().end <= bytes.end)
    }

    /// The blocks must lie end to end, and so must their summaries of each kind.
    fn encode(blocks: &[Block]) -> Vec<u8> {
        if blocks.is_empty() {
            // A first count of 0 announces hourly summaries, so it has their offset too.
            return vec![0; 5];
        }
        let mut out = Vec::new();
        let mut last_id = Id::MIN;
        let mut last_ms = 0;
        let has_hourly = blocks.iter().any(|block| block.hourly.length > 0);
        if has_hourly {
            out.put_varint(0);
            out.put_varint(HALF_HOURS);
            out.put_varint(blocks[0].hourly.offset.into());
        }
        out.put_varint(blocks.len() as u64);
        out.put_varint(blocks[0].extent.offset.into());
        out.put_varint(blocks[0].summary.offset.into());
        for (rank, block) in blocks.iter().enumerate() {
            let has_own_ids = rank == 0 || block.last_id != last_id;
            out.put_varint(u64::from(block.series) << 1 | u64::from(has_own_ids));
            if has_own_ids {
                ids::put(&mut out, &mut last_id, block.first_id);
                ids::put(&mut out, &mut last_id, block.last_id);
            }
            out.put_signed(block.time.first.wrapping_sub(last_ms));
            out.put_signed(block.time.last.wrapping_sub(block.time.first));
            for number in [block.weight, block.extent.length, block.summary.length] {
                out.put_varint(number.into());
            }
            if has_hourly {
                out.put_varint(block.hourly.length.into());
            }
            last_ms = block.time.first;
        }
        out
    }

    pub fn decode(cursor: &mut Cursor<'_>, format: Format) -> Result<Self> {
        if format == Format::One {
            return format1::index(cursor);
        }
        let mut count = cursor.count()?;
        let mut hourly_offset = None;
        let mut period = Period::Hour;
        if count == 0 {
            let mut offset = cursor.varint()?;
            if offset == HALF_HOURS {
                period = Period::HalfHour;
                offset = cursor.varint()?;
            }
            hourly_offset = Some(offset as u32);
            count = cursor.count()?;
        }
        let mut offsets = [cursor.varint()? as u32, cursor.varint()? as u32];
        let mut blocks = Vec::with_capacity(count);
        let mut first = 0i64;
        let mut first_id = Id::MIN;
        let mut last_id = Id::MIN;
        for _ in 0..count {
            let head = cursor.varint()?;
            if head & 1 == 1 {
                first_id = ids::take(cursor, &mut last_id, format)?;
                ids::take(cursor, &mut last_id, format)?;
            }
            first = first.wrapping_add(cursor.signed()?);
            let time = Millis { first, last: first.wrapping_add(cursor.signed()?) };
            let series = (head >> 1) as u32;
            let weight = cursor.varint()? as u32;
            let extent = next(cursor, &mut offsets[0])?;
            let summary = next(cursor, &mut offsets[1])?;
            let hourly = hourly_offset.as_mut().map(|offset| next(cursor, offset));
            let hourly = hourly.transpose()?.unwrap_or_default();
            blocks.push(Block {
                first_id,
                last_id,
                time,
                series,
                weight,
                extent,
                summary,
                hourly,
                period,
            });
        }
        Ok(Self(blocks))
    }
}

/// Takes the length of what lies at `offset`, and moves that past it.
fn next(cursor: &mut Cursor<'_>, offset: &mut u32) -> Result<Extent> {
    let extent = Extent { offset: *offset, length: cursor.varint()? as u32 };
    *offset = offset.checked_add(extent.length).ok_or_else(|| damaged("a bad index"))?;
    Ok(extent)
}

/// What a manifest's entry says of a segment, ahead of its index.
#[derive(Clone, Copy, Default)]
pub struct Notes {
    /// Counted once for each block that they are in.
    pub series: u64,
    /// Unknown in format 1.
    pub highest_ordinal: Option<u32>,
    /// Some series have the group 0, and may have another in other databases.
    pub has_ungrouped: bool,
    pub terms: Option<Terms>,
}

/// Where an index is.
pub enum Pages {
    Inline(Arc<Index>),
    /// Each with the prefixes that its blocks may have.
    Stored(Vec<(KeyRange, Extent)>),
}

impl Notes {
    /// Also returns what follows them, which [`Pages::decode`] takes.
    pub fn of(file: &FileMeta) -> Result<(Self, Cursor<'_>)> {
        let mut cursor = Cursor(&file.summary);
        let series = cursor.varint()?;
        if Format::of(file) == Format::One {
            return Ok((Self { series, has_ungrouped: true, ..Self::default() }, cursor));
        }
        let head = cursor.varint()?;
        let terms = Terms::decode(&mut cursor)?;
        let highest_ordinal = Some((head >> 1) as u32);
        let has_ungrouped = head & 1 == 1;
        Ok((Self { series, highest_ordinal, has_ungrouped, terms }, cursor))
    }

    /// The manifest's summary. An index of `inline_bytes` or more is appended to the file instead.
    pub fn encode(&self, blocks: &[Block], inline_bytes: usize, file: &mut FileBuilder) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_varint(self.series);
        let ordinal = u64::from(self.highest_ordinal.unwrap_or_default());
        out.put_varint(ordinal << 1 | u64::from(self.has_ungrouped));
        Terms::encode(self.terms, &mut out);
        let whole = Index::encode(blocks);
        if whole.len() < inline_bytes {
            out.push(0);
            out.extend(whole);
            return out;
        }
        // Terms lead to blocks by number, so their index is one page.
        let pages = if self.terms.is_some() { 1 } else { blocks.len() / MIN_PAGE_BLOCKS };
        let pages = blocks.chunks(blocks.len().div_ceil(pages.clamp(1, MAX_PAGES)));
        out.push(pages.len() as u8);
        out.put_varint(file.size() as u64);
        let mut last = 0;
        for page in pages {
            let prefix = page[page.len() - 1].last_id.prefix();
            out.put_signed(page[0].first_id.prefix().wrapping_sub(last) as i64);
            out.put_varint(prefix - page[0].first_id.prefix());
            out.put_varint(file.push(&Index::encode(page)).length.into());
            last = prefix;
        }
        out
    }
}

impl Pages {
    pub fn decode(cursor: &mut Cursor<'_>, format: Format) -> Result<Self> {
        let count = cursor.byte()?;
        if count == 0 {
            return Ok(Self::Inline(Arc::new(Index::decode(cursor, format)?)));
        }
        let mut offset = cursor.varint()? as u32;
        let mut last = 0u64;
        let mut page = || {
            let mut prefixes = KeyRange::ALL;
            if format == Format::Two {
                prefixes.first.0 = last.wrapping_add_signed(cursor.signed()?);
                last = prefixes.first.0.wrapping_add(cursor.varint()?);
                prefixes.last.0 = last;
            }
            Ok((prefixes, next(cursor, &mut offset)?))
        };
        (0..count).map(|_| page()).collect::<Result<_>>().map(Self::Stored)
    }
}
