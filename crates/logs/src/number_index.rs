//! Which of a file's blocks have a [number](treering_columns::Numbers), such as a user's or an order's.
//!
//! One small request answers that for a whole file. Blocks have no filter of their numbers, and a common
//! number is in every file, so the index must name blocks where a [set of ids](crate::id_set) need not.
//! It describes only its own file, so a rewrite that drops a line drops its keys too.

use std::sync::Arc;

use futures::future::try_join_all;
use hashbrown::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_columns::{
    Effort, Encoder, MAX_ROWS, NUMBER_KEY_BITS, NumberKeys, Numbers, SoughtNumber,
    cursor::{damaged, put_varint, take_count},
    decode_integers,
};
use treering_core::{Extent, FileBuilder, FileMeta, Result, budget::give_way};
use treering_files::Files;

use crate::{index::Index, piece::Piece, prefilter::Test, summary::Summary, survey::unless_lost};

const PAGE_POSTINGS: usize = 8 << 10;
/// Every manifest has each page's length.
const MAX_PAGES: usize = 64;

/// What a manifest says of the index.
#[derive(Serialize, Deserialize)]
pub(crate) struct NumberIndex {
    offset: u32,
    /// The pages lie end to end, and each has an equal share of the possible keys.
    page_lengths: Vec<u32>,
    /// The escapes of all blocks. An escape can spell a number, which then has no key.
    pub escapes: u128,
}

/// Blocks are numbered through the whole file.
struct Page {
    blocks_by_partition: Vec<i64>,
    /// Each block's [`Numbers::unkeyed`].
    unkeyed: Vec<i64>,
    /// Rising. Each is a key times the number of blocks, plus a block that has it.
    postings: Vec<i64>,
}

impl Page {
    fn decode(mut stored: &[u8]) -> Result<Self> {
        let mut list = || {
            let count = take_count(&mut stored, MAX_ROWS)?;
            decode_integers(&mut stored, count)
        };
        let page = Self { blocks_by_partition: list()?, unkeyed: list()?, postings: list()? };
        let blocks = page.blocks_by_partition.iter().map(|&count| i128::from(count as u64));
        let is_sound =
            !page.unkeyed.is_empty() && blocks.sum::<i128>() == page.unkeyed.len() as i128;
        is_sound.then_some(page).ok_or_else(|| damaged("an index of numbers"))
    }

    fn may_have(&self, block: usize, number: SoughtNumber) -> bool {
        let posting = i64::from(number.key) * self.unkeyed.len() as i64 + block as i64;
        self.unkeyed[block] as u64 & number.classes != 0
            || self.postings.binary_search(&posting).is_ok()
    }

    /// Cuts a list of all blocks into one for each partition.
    fn by_partition<T>(&self, all: impl IntoIterator<Item = T>) -> Vec<Vec<T>> {
        let mut all = all.into_iter();
        let take = |&count: &i64| all.by_ref().take(count as usize).collect();
        self.blocks_by_partition.iter().map(take).collect()
    }
}

fn put_list(encoder: &mut Encoder, list: &[i64], out: &mut Vec<u8>) {
    put_varint(out, list.len() as u64);
    encoder.integers(list, out);
}

fn page_of(key: u32, pages: usize) -> usize {
    (key as usize * pages) >> NUMBER_KEY_BITS
}

impl NumberIndex {
    /// Appends the index of a file, and takes the numbers out of its blocks' entries.
    pub async fn write(indexes: &mut [Index], file: &mut FileBuilder) -> Self {
        let blocks_by_partition =
            indexes.iter().map(|index| index.blocks.len() as i64).collect_vec();
        let blocks: i64 = blocks_by_partition.iter().sum();
        let entries = indexes.iter().flat_map(|index| &index.blocks);
        let escapes = entries.clone().fold(0, |all, entry| all | entry.escapes);
        let keys: usize = entries.flat_map(|entry| &entry.numbers).map(|all| all.keys.len()).sum();
        let mut pages = vec![Vec::new(); keys.div_ceil(PAGE_POSTINGS).clamp(1, MAX_PAGES)];
        let mut unkeyed = Vec::new();
        for index in indexes {
            let of_streams = numbers_of_streams(index);
            for entry in &mut index.blocks {
                let of_text = entry.numbers.take().unwrap_or_else(|| Arc::new(Numbers::UNKNOWN));
                let runs = &index.runs[entry.runs.clone()];
                let of_labels = runs.iter().filter_map(|run| of_streams.get(&run.stream));
                let mut classes = 0;
                for numbers in of_labels.chain([&*of_text]) {
                    classes |= numbers.unkeyed;
                    for &key in &numbers.keys {
                        let page = page_of(key, pages.len());
                        pages[page].push(i64::from(key) * blocks + unkeyed.len() as i64);
                    }
                }
                unkeyed.push(classes as i64);
            }
            give_way().await;
        }
        let mut head = Vec::new();
        let mut encoder = Encoder::new(Effort::Tight);
        put_list(&mut encoder, &blocks_by_partition, &mut head);
        put_list(&mut encoder, &unkeyed, &mut head);
        let mut encoder = Encoder::new(Effort::Fast);
        let mut written = Self { offset: file.size() as u32, page_lengths: Vec::new(), escapes };
        for mut postings in pages {
            postings.sort_unstable();
            postings.dedup();
            let mut stored = head.clone();
            put_list(&mut encoder, &postings, &mut stored);
            written.page_lengths.push(file.push(&stored).length);
            give_way().await;
        }
        written
    }

    fn pages(&self) -> Vec<Extent> {
        let mut offset = self.offset;
        let next = |&length: &u32| {
            let extent = Extent { offset, length };
            offset = offset.saturating_add(length);
            extent
        };
        self.page_lengths.iter().map(next).collect()
    }

    /// For each partition, whether each of its blocks may have an entry that passes a test.
    pub async fn admitted(
        &self,
        files: &Files,
        file: &FileMeta,
        test: &Test,
    ) -> Result<Vec<Vec<bool>>> {
        let extents = self.pages();
        let page_for = |number: SoughtNumber| page_of(number.key, extents.len());
        let sought = test.leaves.iter().filter_map(|leaf| leaf.number);
        let wanted = sought.map(page_for).sorted().dedup().collect_vec();
        let fetched =
            wanted.iter().map(|&page| extents.get(page).copied()).collect::<Option<Vec<_>>>();
        let fetched = fetched.filter(|pages| !pages.is_empty());
        let fetched = fetched.ok_or_else(|| damaged("an index of numbers"))?;
        let pages = decode_all(files, file, &fetched).await?;
        let is_admitted = |block: usize| {
            let has = |number| {
                pages[wanted.partition_point(|&page| page < page_for(number))]
                    .may_have(block, number)
            };
            !test.rules_out_block(self.escapes, has)
        };
        Ok(pages[0].by_partition((0..pages[0].unkeyed.len()).map(is_admitted)))
    }

    /// For each partition, the numbers of each of its blocks.
    pub async fn read_all(&self, files: &Files, file: &FileMeta) -> Result<Vec<Vec<Numbers>>> {
        let mut all = Vec::new();
        let mut last = None::<Page>;
        for stored in files.blocks(file, &self.pages()).await? {
            let page = Page::decode(&stored).map_err(|error| files.blame(file, error))?;
            if last.is_none() {
                let blank = |&classes: &i64| Numbers { keys: Vec::new(), unkeyed: classes as u64 };
                all = page.unkeyed.iter().map(blank).collect();
            }
            let blocks = all.len() as u64;
            for &posting in &page.postings {
                let key = posting as u64 / blocks;
                if key >> NUMBER_KEY_BITS != 0 {
                    return Err(files.blame(file, damaged("an index of numbers")));
                }
                all[(posting as u64 % blocks) as usize].keys.push(key as u32);
            }
            last = Some(page);
            give_way().await;
        }
        Ok(last.map(|page| page.by_partition(all)).unwrap_or_default())
    }
}

async fn decode_all(files: &Files, file: &FileMeta, extents: &[Extent]) -> Result<Vec<Page>> {
    let stored = files.blocks(file, extents).await?;
    let pages = stored.iter().map(|stored| Page::decode(stored)).collect::<Result<Vec<_>>>();
    let pages = pages.and_then(|pages| {
        let agree = pages.iter().map(|page| &page.blocks_by_partition).all_equal();
        agree.then_some(pages).ok_or_else(|| damaged("an index of numbers"))
    });
    pages.map_err(|error| files.blame(file, error))
}

/// The numbers in streams' labels, which a filter on a field finds too. Most streams have none.
fn numbers_of_streams(index: &Index) -> HashMap<u32, Numbers> {
    let each = (0..).zip(&index.streams).map(|(position, stream)| {
        let mut keys = NumberKeys::default();
        stream.labels.iter().for_each(|(_, value)| keys.add(value.as_bytes()));
        (position, keys.finish(0))
    });
    each.filter(|(_, numbers)| !numbers.keys.is_empty() || numbers.unkeyed != 0).collect()
}

/// Gives the blocks that a compaction moves their numbers, from the indexes of its inputs.
#[derive(Default)]
pub(crate) struct MovedNumbers {
    inputs: Vec<Input>,
    /// The input and the partition of each source, by its serial.
    places: HashMap<u64, (usize, usize)>,
}

struct Input {
    files: Files,
    file: FileMeta,
    /// How many of its blocks the compaction has yet to pass. Its numbers are held until then.
    blocks_left: usize,
    numbers: Option<Vec<Vec<Numbers>>>,
}

impl MovedNumbers {
    pub fn add_input<'a>(
        &mut self,
        files: &Files,
        file: &FileMeta,
        partitions: impl Iterator<Item = &'a Index>,
    ) {
        let mut blocks_left = 0;
        for (partition, index) in partitions.enumerate() {
            self.places.insert(index.derived.serial, (self.inputs.len(), partition));
            blocks_left += index.blocks.len();
        }
        self.inputs.push(Input {
            files: files.clone(),
            file: file.clone(),
            blocks_left,
            numbers: None,
        });
    }

    fn place_of(&self, piece: &Piece) -> Option<(usize, usize)> {
        self.places.get(&piece.source.index.derived.serial).copied()
    }

    /// Reads the indexes that some pieces need. One that is damaged gives nothing.
    pub async fn fetch<'a>(&mut self, pieces: impl Iterator<Item = &'a Piece>) -> Result<()> {
        let wanted =
            pieces.filter_map(|piece| Some(self.place_of(piece)?.0)).unique().collect_vec();
        let inputs = self.inputs.iter_mut().enumerate();
        let unread = inputs.filter(|(at, input)| wanted.contains(at) && input.numbers.is_none());
        let reads = Vec::from_iter(unread.map(|(_, input)| input.read()));
        try_join_all(reads).await.map(drop)
    }

    /// Passes a piece, and returns its block's numbers if they have been fetched.
    pub fn take(&mut self, piece: &Piece) -> Option<Numbers> {
        let (input, partition) = self.place_of(piece)?;
        let input = &mut self.inputs[input];
        let of_partition = input.numbers.as_mut().and_then(|all| all.get_mut(partition));
        let numbers = of_partition.and_then(|all| all.get_mut(piece.block));
        let numbers = numbers.map(|numbers| std::mem::replace(numbers, Numbers::UNKNOWN));
        input.blocks_left -= 1;
        if input.blocks_left == 0 {
            input.numbers = None;
        }
        numbers
    }
}

impl Input {
    async fn read(&mut self) -> Result<()> {
        let numbers = match Summary::of(&self.file)?.numbers {
            Some(index) => unless_lost(index.read_all(&self.files, &self.file).await)?,
            None => None,
        };
        self.numbers = Some(numbers.unwrap_or_default());
        Ok(())
    }
}
