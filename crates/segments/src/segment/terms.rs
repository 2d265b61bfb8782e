//! An inverted index from a label to the blocks of labels that have it.
//!
//! It is a hash table whose pages are of one size, so the manifest's notes alone lead to a label's
//! page, and a look-up adds no round trip to fetching the index of blocks.

use treering_core::{Extent, FileBuilder, FileMeta, METRIC_NAME, MatchOp, Matcher, Result, Tenant};
use treering_files::Files;

use crate::{
    codec::cursor::{Cursor, Put},
    identity::label_hash,
};

const BLOCK_BITS: u32 = 10;
/// In place of a block's number, for a label that too many have. No file has so many blocks.
pub const EVERY_BLOCK: usize = (1 << BLOCK_BITS) - 1;
/// A label in more blocks than this, and in a third of all, rules out too few to be listed.
const MAX_RARE_BLOCKS: usize = 8;
/// Fewer blocks cost about as much to read as to look up.
pub const MIN_BLOCKS: usize = 3;
const MEAN_PAGE_ENTRIES: usize = 768;
/// Longer lists of values lead to most blocks anyway.
const MAX_ALTERNATIVES: usize = 128;

/// Where a file's pages lie.
#[derive(Clone, Copy)]
pub struct Terms {
    pages: u32,
    first: Extent,
}

fn page_of(hash: u64, pages: u32) -> u32 {
    (((hash >> 32) * u64::from(pages)) >> 32) as u32
}

/// An entry is 22 bits of the hash, and then a block's number.
fn entry(hash: u64, block: usize) -> u32 {
    (hash as u32) << BLOCK_BITS | block as u32
}

impl Terms {
    /// Appends the pages for some hashes of labels, each with the number of a block that has it.
    pub fn write(mut postings: Vec<(u64, u16)>, blocks: usize, file: &mut FileBuilder) -> Self {
        postings.sort_unstable();
        let mut pages = vec![Vec::new(); postings.len() / MEAN_PAGE_ENTRIES + 1];
        let count = pages.len() as u32;
        for of_term in postings.chunk_by(|a, b| a.0 == b.0) {
            let page = &mut pages[page_of(of_term[0].0, count) as usize];
            if of_term.len() > MAX_RARE_BLOCKS.max(blocks / 3) {
                page.push(entry(of_term[0].0, EVERY_BLOCK));
            } else {
                page.extend(of_term.iter().map(|&(hash, block)| entry(hash, block.into())));
            }
        }
        let size = pages.iter().map(Vec::len).max().unwrap_or_default();
        let extents = pages.iter_mut().map(|page| {
            page.resize(size, u32::MAX);
            page.sort_unstable();
            file.push(&page.iter().flat_map(|entry| entry.to_le_bytes()).collect::<Vec<_>>())
        });
        Self { pages: count, first: extents.collect::<Vec<_>>()[0] }
    }

    pub fn encode(terms: Option<Self>, out: &mut Vec<u8>) {
        let Some(Self { pages, first }) = terms else { return out.push(0) };
        [pages, first.offset, first.length].into_iter().for_each(|n| out.put_varint(n.into()));
    }

    pub fn decode(cursor: &mut Cursor<'_>) -> Result<Option<Self>> {
        let pages @ 1.. = cursor.varint()? as u32 else { return Ok(None) };
        let first = Extent { offset: cursor.varint()? as u32, length: cursor.varint()? as u32 };
        Ok(Some(Self { pages, first }))
    }

    /// The blocks that may have a series with one label from each of the lists.
    pub async fn find(self, files: &Files, file: &FileMeta, wanted: &Wanted) -> Result<BlockSet> {
        let extent = |&hash: &u64| {
            let skipped = self.first.length.saturating_mul(page_of(hash, self.pages));
            Extent { offset: self.first.offset.saturating_add(skipped), ..self.first }
        };
        let extents: Vec<_> = wanted.0.iter().flatten().map(extent).collect();
        let mut pages = files.blocks(file, &extents).await?.into_iter();
        let mut all = BlockSet::ALL;
        for list in &wanted.0 {
            let mut any = BlockSet::default();
            for (&hash, page) in list.iter().zip(&mut pages) {
                let entries = page.as_chunks().0;
                let start = entries.partition_point(|&e| u32::from_le_bytes(e) < entry(hash, 0));
                let offsets =
                    entries[start..].iter().map(|&e| u32::from_le_bytes(e) - entry(hash, 0));
                offsets
                    .take_while(|&block| block as usize <= EVERY_BLOCK)
                    .for_each(|b| any.insert(b));
            }
            all.0.iter_mut().zip(any.0).for_each(|(all, any)| *all &= any);
        }
        Ok(all)
    }
}

#[derive(Default)]
pub struct BlockSet([u64; 1 << (BLOCK_BITS - 6)]);

impl BlockSet {
    const ALL: Self = Self([u64::MAX; _]);

    fn insert(&mut self, block: u32) {
        match block as usize {
            EVERY_BLOCK => *self = Self::ALL,
            block => self.0[block / 64] |= 1 << (block % 64),
        }
    }

    pub fn contains(&self, block: usize) -> bool {
        self.0.get(block / 64).is_none_or(|word| word >> (block % 64) & 1 == 1)
    }
}

/// The hashes of the labels that a selector names: a match has one from each list.
#[derive(Default)]
pub struct Wanted(pub Vec<Vec<u64>>);

impl Wanted {
    pub fn new(tenant: &Tenant, matchers: &[Matcher]) -> Self {
        let mut lists = Vec::new();
        let mut is_named = false;
        for matcher in matchers.iter().filter(|m| matches!(m.op(), MatchOp::Equal | MatchOp::Regex))
        {
            let Some(values) = matcher.literals().filter(|values| !values.contains(&"")) else {
                continue;
            };
            if matcher.name() == METRIC_NAME {
                // The families already stand for the name and the tenant.
                is_named = true;
            } else if values.len() <= MAX_ALTERNATIVES {
                lists.push(values.iter().map(|value| label_hash(matcher.name(), value)).collect());
            }
        }
        lists.extend((!is_named).then(|| vec![label_hash("", tenant.as_str())]));
        Self(lists)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
