//! The long ids of all the files of one flush or compaction, as a sorted set of 32-bit keys.
//!
//! One request rules an id out of hours of lines. A compaction merges its inputs' sets, and so never
//! reads a line for it. A set may thus have the keys of lines that are gone, which costs only time.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_columns::{
    Effort, Encoder, MAX_ROWS,
    cursor::{damaged, put_varint, take_count},
    decode_integers,
};
use treering_core::{Extent, FileBuilder, FileMeta, Result, budget::give_way};
use treering_files::{Files, Weigh};

use crate::summary::Summary;

const PAGE_KEYS: usize = 32 << 10;
/// Every manifest lists the pages.
const MAX_PAGES: usize = 256;
/// A key takes one or two bytes, so files with fewer than this for each get no set.
const LEAST_BYTES_PER_KEY: usize = 20;
const FETCH_BYTES: u32 = 2 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct IdSet {
    count: usize,
    /// Each has an equal share of the possible keys.
    pages: Vec<Extent>,
    /// The escapes of all blocks. An escape can spell an id, which then has no key.
    pub escapes: u128,
}

struct Keys(Vec<u32>);

impl Weigh for Keys {
    fn weight_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

fn decode(mut stored: &[u8]) -> Result<Keys> {
    let count = take_count(&mut stored, MAX_ROWS)?;
    Ok(Keys(decode_integers(&mut stored, count)?.iter().map(|&key| key as u32).collect()))
}

fn page_of(key: u32, pages: usize) -> usize {
    ((u64::from(key) * pages as u64) >> 32) as usize
}

impl IdSet {
    pub async fn contains(&self, files: &Files, file: &FileMeta, key: u32) -> Result<bool> {
        let page = self.pages.get(page_of(key, self.pages.len()));
        let page = *page.ok_or_else(|| damaged("a set of ids"))?;
        Ok(files.decoded(file, page, |stored| decode(&stored)).await?.0.binary_search(&key).is_ok())
    }

    pub async fn verify(&self, files: &Files, file: &FileMeta) -> Result<()> {
        let mut input = Input::new(files, file, self);
        for page in 0..self.pages.len() {
            input.take(|key| page_of(key, self.pages.len()) == page, &mut Vec::new()).await?;
        }
        let is_sound = input.keys.is_empty() && input.fetched.is_empty() && input.pages.is_empty();
        is_sound.then_some(()).ok_or_else(|| files.blame(file, damaged("a set of ids")))
    }
}

/// The keys of a stored set that a merge has not yet taken.
pub(crate) struct Input {
    files: Files,
    file: FileMeta,
    count: usize,
    pages: VecDeque<Extent>,
    fetched: VecDeque<Bytes>,
    keys: VecDeque<u32>,
}

impl Input {
    fn new(files: &Files, file: &FileMeta, set: &IdSet) -> Self {
        let pages = set.pages.clone().into();
        Self {
            files: files.clone(),
            file: file.clone(),
            count: set.count,
            pages,
            fetched: Default::default(),
            keys: Default::default(),
        }
    }

    async fn take(&mut self, is_due: impl Fn(u32) -> bool, out: &mut Vec<u32>) -> Result<()> {
        loop {
            out.extend(self.keys.drain(..self.keys.partition_point(|&key| is_due(key))));
            if !self.keys.is_empty() {
                return Ok(());
            } else if self.fetched.is_empty() {
                let mut bytes = 0;
                let next = std::iter::from_fn(|| {
                    self.pages
                        .pop_front_if(|_| bytes < FETCH_BYTES)
                        .inspect(|page| bytes += page.length)
                });
                let next = Vec::from_iter(next);
                self.fetched = self.files.blocks(&self.file, &next).await?.into();
            }
            let Some(page) = self.fetched.pop_front() else { return Ok(()) };
            self.keys =
                decode(&page).map_err(|error| self.files.blame(&self.file, error))?.0.into();
        }
    }
}

/// Where the set of some new files comes from.
pub(crate) enum IdSetWriter {
    /// A flush, whose blocks bring their keys.
    Fresh(Vec<u32>),
    Merged(Vec<Input>),
    /// An input has no set.
    Unknown,
}

impl IdSetWriter {
    pub fn merging(files: &Files, inputs: &[FileMeta]) -> Self {
        let of_stem = |siblings: &[FileMeta]| {
            let last = siblings.last()?;
            Some(Input::new(files, last, &Summary::of(last).ok()?.rollup.ids?))
        };
        let sets = inputs.chunk_by(|a, b| a.stem() == b.stem()).map(of_stem);
        sets.collect::<Option<_>>().map_or(Self::Unknown, Self::Merged)
    }

    /// Appends the set of files that have `file_bytes` so far, unless it would be too large for them.
    pub async fn write(
        self,
        escapes: u128,
        file_bytes: usize,
        file: &mut FileBuilder,
    ) -> Result<Option<IdSet>> {
        let (mut fresh, mut inputs) = match self {
            Self::Fresh(keys) => (keys, Vec::new()),
            Self::Merged(inputs) => (Vec::new(), inputs),
            Self::Unknown => return Ok(None),
        };
        fresh.sort_unstable();
        fresh.dedup();
        let most = fresh.len() + inputs.iter().map(|input| input.count).sum::<usize>();
        if most * LEAST_BYTES_PER_KEY > file_bytes {
            return Ok(None);
        }
        let pages = most.div_ceil(PAGE_KEYS).clamp(1, MAX_PAGES);
        let mut fresh = &fresh[..];
        let mut set = IdSet { count: 0, pages: Vec::new(), escapes };
        let mut encoder = Encoder::new(Effort::Fast);
        for page in 0..pages {
            let is_due = |key| page_of(key, pages) <= page;
            let due;
            (due, fresh) = fresh.split_at(fresh.partition_point(|&key| is_due(key)));
            let mut keys = due.to_vec();
            let mut stored = Vec::new();
            for input in &mut inputs {
                input.take(is_due, &mut keys).await?;
            }
            // A stable sort merges runs that are in order.
            keys.sort();
            keys.dedup();
            put_varint(&mut stored, keys.len() as u64);
            encoder.integers(&Vec::from_iter(keys.iter().map(|&key| key.into())), &mut stored);
            set.count += keys.len();
            set.pages.push(file.push(&stored));
            give_way().await;
        }
        Ok(Some(set))
    }
}
