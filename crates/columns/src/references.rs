//! References into a dictionary whose entries are numbered as they first appear.
//!
//! A first appearance is always code 0, so a column of unique values costs nothing here. A repeat
//! is coded by its number (a fixed set of values) or by its age (ids that cluster in time).

use std::hash::{BuildHasher, Hash};

use hashbrown::{DefaultHashBuilder, HashTable};
use treering_core::Result;

use crate::{
    Encoder,
    cursor::{damaged, take_byte},
    integers::{decode_direct, mean_bits},
};

/// Repeats count back from the newest entry.
const BY_AGE: u8 = 1;
/// Code 1 repeats the column's previous reference.
const STICKY: u8 = 2;
const SAMPLE_ROWS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Reference {
    pub id: u32,
    /// How many entries the dictionary had before.
    pub known: u32,
}

impl Reference {
    #[inline]
    pub fn is_new(self) -> bool {
        self.id == self.known
    }

    #[inline]
    fn code(self, previous: u32, mode: u8) -> u32 {
        match self.id {
            _ if self.is_new() => 0,
            id if mode & STICKY != 0 && id == previous => 1,
            id if mode & BY_AGE != 0 => 1 + self.known - id,
            id => 2 + id,
        }
    }
}

/// Numbers values as they first appear.
pub(crate) struct Interner<T> {
    hasher: DefaultHashBuilder,
    /// Places in `values`, so that the table stays in the cache.
    ids: HashTable<u32>,
    values: Vec<T>,
}

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl<T> Interner<T> {
    pub fn with_capacity(entries: usize) -> Self {
        let ids = HashTable::with_capacity(entries);
        let values = Vec::with_capacity(entries);
        Self { hasher: DefaultHashBuilder::default(), ids, values }
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn values(&self) -> &[T] {
        &self.values
    }
}

impl<T: Copy + Eq + Hash> Interner<T> {
    pub fn contains(&self, value: T) -> bool {
        self.ids
            .find(self.hasher.hash_one(value), |&id| self.values[id as usize] == value)
            .is_some()
    }

    #[inline]
    pub fn refer(&mut self, value: T) -> Reference {
        let known = self.values.len() as u32;
        let hash = self.hasher.hash_one(value);
        if let Some(&id) = self.ids.find(hash, |&id| self.values[id as usize] == value) {
            return Reference { id, known };
        }
        self.values.push(value);
        self.ids.insert_unique(hash, known, |&id| self.hasher.hash_one(self.values[id as usize]));
        Reference { id: known, known }
    }
}

impl Encoder {
    pub(crate) fn references(&mut self, references: &[Reference], out: &mut Vec<u8>) {
        let pairs = references.windows(2).step_by(references.len() / SAMPLE_ROWS + 1);
        let pairs: Vec<_> = pairs.map(|pair| (pair[0].id, pair[1])).collect();
        let sample_bits = |mode| {
            mean_bits(
                pairs.iter().map(|&(previous, reference)| reference.code(previous, mode).into()),
            )
        };
        let modes = [STICKY, 0, BY_AGE, BY_AGE | STICKY].map(|mode| (sample_bits(mode), mode));
        let mode = modes.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).map_or(0, |best| best.1);
        let mut previous = u32::MAX;
        let codes = references.iter().map(|reference| {
            i64::from(reference.code(std::mem::replace(&mut previous, reference.id), mode))
        });
        let codes: Vec<_> = codes.collect();
        out.push(mode);
        self.put_integers(&codes, false, out);
    }
}

/// Reads one column's references in order. Several columns may share a dictionary.
pub(crate) struct References {
    mode: u8,
    codes: std::vec::IntoIter<i64>,
    previous: u32,
}

impl References {
    pub fn decode(input: &mut &[u8], count: usize) -> Result<Self> {
        let mode = take_byte(input)?;
        Ok(Self { mode, codes: decode_direct(input, count)?.into_iter(), previous: u32::MAX })
    }

    /// The next id, which equals `known` for a first appearance and is never greater.
    #[inline]
    pub fn next(&mut self, known: u32) -> Option<u32> {
        self.previous = match u32::try_from(self.codes.next()?).ok()? {
            0 => known,
            1 => self.previous,
            code if self.mode & BY_AGE != 0 => known.checked_sub(code - 1)?,
            code => code - 2,
        };
        (self.previous <= known).then_some(self.previous)
    }
}

/// Takes `count` ids, each below `distinct`, of a column that has a dictionary to itself.
pub(crate) fn decode_references(
    input: &mut &[u8],
    count: usize,
    distinct: usize,
) -> Result<Vec<u32>> {
    let mut references = References::decode(input, count)?;
    let mut ids = Vec::with_capacity(count);
    let mut known = 0;
    while let Some(id) = references.next(known) {
        known += u32::from(id == known);
        ids.push(id);
    }
    if ids.len() == count && known as usize == distinct {
        return Ok(ids);
    }
    Err(damaged("dictionary references"))
}
