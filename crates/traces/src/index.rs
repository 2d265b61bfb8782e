//! The trace index: which flushes hold spans of a key.
//!
//! In a flush's own file it names blocks. Later it names flushes, not files, so merging segments
//! never rewrites it. Keys are hashes, so pages
//! of equal key width fill evenly, and the manifest alone tells which page to fetch.

pub(crate) mod lifetimes;

use std::ops::Range;

use futures::future::try_join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_columns::{Effort, Encoder, cursor::damaged};
use treering_core::{Extent, FileBuilder, FileMeta, Key, KeyRange, Result};
use treering_files::{FileWriter, Files, Weigh};

use self::lifetimes::{Lifetime, Timed};
use crate::{
    names::Names,
    segment::directory::Directory,
    source::gallop,
    summary::{FLUSHED, INDEX, Summary, key_hull},
    values::{put_integers, take_integers},
};

/// 44 bits of a key are kept: among a billion traces of one range in 12, under one absent key in
/// 1,000 meets a stranger, which costs a read but changes no answer.
const DROPPED_BITS: u32 = 20;
const PAGE_ENTRIES: usize = 8 << 10;
/// Each page costs every manifest write about three bytes.
const MAX_PAGES: usize = 64;

/// What a merge holds of all its runs together, and at most of each.
const HELD_PAGES: usize = 128;
const PAGES_PER_FETCH: usize = 8;
/// Set in a spare's sequence, so that no run of indexes shares it.
const SPARE: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    pub prefix: u64,
    /// The sequence of the flush that has the trace, or in a flush's own file, a block's position.
    pub sequence: u64,
}

impl Entry {
    pub fn new(key: Key, sequence: u64) -> Self {
        Self { prefix: prefix(key), sequence }
    }
}

fn prefix(key: Key) -> u64 {
    key.0 >> DROPPED_BITS
}

/// Consecutive blocks, each with the entries of `width` prefixes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pages {
    first_prefix: u64,
    width: u64,
    offset: u32,
    lengths: Vec<u32>,
}

impl Pages {
    /// Appends entries, which are sorted and at least one.
    pub fn write(entries: &[Entry], effort: Effort, file: &mut FileBuilder) -> Self {
        Self::write_as(entries, |entry| *entry, effort, file)
    }

    fn write_as<T>(
        entries: &[T],
        entry: impl Fn(&T) -> Entry,
        effort: Effort,
        file: &mut FileBuilder,
    ) -> Self {
        let [first_prefix, last] = [0, entries.len() - 1].map(|at| entry(&entries[at]).prefix);
        let count = entries.len().div_ceil(PAGE_ENTRIES).min(MAX_PAGES) as u64;
        let width = (last - first_prefix) / count + 1;
        let mut pages =
            Self { first_prefix, width, offset: file.size() as u32, lengths: Vec::new() };
        let mut encoder = Encoder::new(effort);
        let mut rest = entries;
        for end in (1..=count).map(|page| first_prefix + page * width) {
            let (page, mut out);
            (page, rest) = rest.split_at(rest.partition_point(|e| entry(e).prefix < end));
            out = vec![];
            let prefixes =
                [end - width].into_iter().chain(page.iter().map(|stored| entry(stored).prefix));
            let gaps: Vec<_> = prefixes.tuple_windows().map(|(a, b)| (b - a) as i64).collect();
            put_integers(&mut encoder, &gaps, &mut out);
            let sequences: Vec<_> =
                page.iter().map(|stored| entry(stored).sequence as i64).collect();
            put_integers(&mut encoder, &sequences, &mut out);
            pages.lengths.push(file.push(&out).length);
        }
        pages
    }

    pub fn count(&self) -> usize {
        self.lengths.len()
    }

    pub fn first_key(&self, page: usize) -> Key {
        Key(self.first_prefix.wrapping_add(self.width.wrapping_mul(page as u64)) << DROPPED_BITS)
    }

    fn page_of(&self, key: Key) -> Option<usize> {
        let page = prefix(key).checked_sub(self.first_prefix)?.checked_div(self.width)?;
        (page < self.count() as u64).then_some(page as usize)
    }

    fn extent(&self, page: usize) -> Extent {
        let offset = self.lengths[..page].iter().fold(self.offset, |sum, n| sum.wrapping_add(*n));
        Extent { offset, length: self.lengths[page] }
    }

    fn decode(&self, page: usize, mut input: &[u8]) -> Result<Page> {
        let gaps = take_integers(&mut input)?;
        let sequences = take_integers(&mut input)?;
        if gaps.len() != sequences.len() {
            return Err(damaged("an index page"));
        }
        let first = self.first_prefix.wrapping_add(self.width.wrapping_mul(page as u64));
        let mut prefix = first;
        let entries = gaps.into_iter().zip(sequences).map(|(gap, sequence)| {
            prefix = prefix.wrapping_add(gap as u64);
            Entry { prefix, sequence: sequence as u64 }
        });
        let mut entries: Vec<_> = entries.collect();
        let is_within = |entry: &Entry| entry.prefix.wrapping_sub(first) < self.width;
        if entries.is_sorted_by_key(|entry| entry.prefix) && entries.iter().all(is_within) {
            // Those of one prefix were written in the order of their whole keys.
            entries.sort();
            entries.dedup();
            Ok(Page(entries))
        } else {
            Err(damaged("the order of its trace index"))
        }
    }

    pub async fn read(
        &self,
        files: &Files,
        file: &FileMeta,
        pages: Range<usize>,
    ) -> Result<Vec<Entry>> {
        let extents: Vec<_> = pages.clone().map(|page| self.extent(page)).collect();
        let mut entries = Vec::new();
        for (page, bytes) in pages.zip(files.blocks(file, &extents).await?) {
            entries.extend(self.decode(page, &bytes).map_err(|error| files.blame(file, error))?.0);
        }
        Ok(entries)
    }
}

struct Page(Vec<Entry>);

impl Weigh for Page {
    fn weight_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

/// The flushes that may hold each of `keys`, which rise, by the index in `file` if it has one.
pub(crate) async fn look_up(
    files: &Files,
    file: &FileMeta,
    keys: &[Key],
) -> Result<Vec<(u64, Key)>> {
    let mut found = Vec::new();
    let keys = keys_within(keys, file.keys);
    if keys.is_empty() {
        return Ok(found);
    }
    let Some(pages) = Summary::of(files, file)?.pages else { return Ok(found) };
    let by_page = keys.chunk_by(|&a, &b| pages.page_of(a) == pages.page_of(b));
    let by_page: Vec<_> =
        by_page.filter_map(|keys| Some((pages.page_of(keys[0])?, keys))).collect();
    let extents: Vec<_> = by_page.iter().map(|&(page, _)| pages.extent(page)).collect();
    let decode = |at: usize, bytes: bytes::Bytes| pages.decode(by_page[at].0, &bytes);
    for (page, (_, keys)) in files.decoded_many(file, &extents, decode).await?.iter().zip(&by_page)
    {
        let mut rest = &page.0[..];
        for &key in *keys {
            rest = &rest[gallop(rest, |entry| entry.prefix < prefix(key))..];
            let entries = rest.iter().take_while(|entry| entry.prefix == prefix(key));
            found.extend(entries.map(|entry| (entry.sequence, key)));
        }
    }
    Ok(found)
}

/// Whether this index file is a flush's spare, which no look-up reads while the flush is sound.
pub(crate) fn is_spare(file: &FileMeta) -> bool {
    file.kind == INDEX && file.level == 0 && file.sequence & SPARE != 0
}

pub(crate) fn is_spare_of(flushed: &FileMeta, file: &FileMeta) -> bool {
    is_spare(file) && file.sequence == flushed.sequence | SPARE
}

/// The inputs of a job that merges `files`. Spares leave with their flushes.
pub(crate) fn with_spares(files: &[&FileMeta], list: &[FileMeta]) -> Vec<FileMeta> {
    let flushed = files.iter().filter(|file| file.kind == FLUSHED);
    let spares = flushed.filter_map(|flush| list.iter().find(|file| is_spare_of(flush, file)));
    files.iter().copied().chain(spares).cloned().collect()
}

/// Tells readers to ask the segments of an index's time themselves.
pub(crate) fn tombstone(gone: &FileMeta) -> Option<FileMeta> {
    let is_needed = gone.kind == INDEX && !is_spare(gone);
    let summary = Summary { last_sequence: last_sequence(gone), ..Summary::default() };
    is_needed.then(|| summary.attach_to(FileMeta { size: 0, ..gone.clone() }))
}

/// A tombstone for all the segments of `list`, since nothing says which others lack an index as this one does.
pub(crate) fn tombstone_of_all(list: &[FileMeta], unindexed: &FileMeta) -> FileMeta {
    let name = format!("{}-index", unindexed.name);
    let mut all = FileMeta { name, kind: INDEX, size: 0, records: 0, ..unindexed.clone() };
    let mut last_sequence = 0;
    for file in list.iter().filter(|file| file.level > 0) {
        all.keys = key_hull(all.keys, file.keys);
        all.time = all.time.hull(file.time);
        all.sequence = all.sequence.min(file.sequence);
        last_sequence = last_sequence.max(file.sequence);
    }
    Summary { last_sequence, ..Summary::default() }.attach_to(all)
}

/// The highest sequence that an index file points to, or zero if it does not say.
pub(crate) fn last_sequence(index: &FileMeta) -> u64 {
    Summary::decode(index).map_or(0, |summary| summary.last_sequence)
}

/// A second copy of a flush's keys. Without it, any trace might have spans in a flush that is lost.
pub(crate) fn spare(flushed: &FileMeta, entries: &[Entry]) -> (FileBuilder, FileMeta) {
    let mut file = FileBuilder::default();
    let sequence = flushed.sequence;
    let entries = entries.iter().map(|&entry| Entry { sequence, ..entry }).dedup().collect_vec();
    let pages = Some(Pages::write(&entries, Effort::Fast, &mut file));
    // A compactor that knows no spares opens each input of a job as a file of spans.
    let (_, summary) = Directory::default().write(&Names::default(), Effort::Fast, &mut file);
    let meta = FileMeta { kind: INDEX, sequence: sequence | SPARE, records: 0, ..flushed.clone() };
    (file, Summary { pages, ..summary }.attach_to(meta))
}

/// Segments with a lower sequence hold flushes that no index file of `list` has.
pub(crate) fn first_indexed<'a>(list: impl IntoIterator<Item = &'a FileMeta>) -> u64 {
    let indexes = list.into_iter().filter(|file| file.kind == INDEX && !is_spare(file));
    indexes.map(|file| file.sequence).min().unwrap_or(u64::MAX)
}

/// The part of the sorted `keys` that lies in `range`.
pub(crate) fn keys_within(keys: &[Key], range: KeyRange) -> &[Key] {
    let keys = &keys[keys.partition_point(|&key| key < range.first)..];
    &keys[..keys.partition_point(|&key| key <= range.last)]
}

/// Merges indexes into one run of index files. `meta` gives their level, sequence and time. If the inputs
/// are flushes, `traces` has their traces in order, and entries get that sequence. `names` replace the inputs'.
pub(crate) async fn merge(
    files: &Files,
    inputs: &[&FileMeta],
    mut traces: Option<&[(Key, Lifetime)]>,
    names: Option<&Names>,
    file_entries: usize,
    meta: FileMeta,
    out: &FileWriter,
) -> Result<Vec<FileMeta>> {
    let mut inputs = inputs.to_vec();
    inputs.sort_by_key(|file| (file.sequence, file.keys.first));
    let mut runs = Vec::new();
    // A file that a merge went on without shares its sequence with that merge's files.
    for run in inputs
        .chunk_by(|a, b| a.sequence == b.sequence && prefix(a.keys.last) < prefix(b.keys.first))
    {
        runs.push(Run { files: run, next_page: 0, entries: Vec::new() });
    }
    let mut merged = Vec::new();
    let mut outputs = Vec::new();
    let pages =
        (files.workspace().scaled(HELD_PAGES) / runs.len().max(1)).clamp(1, PAGES_PER_FETCH);
    loop {
        try_join_all(runs.iter_mut().map(|run| run.fill(files, pages))).await?;
        // Pages split between prefixes, so up to here no run has an unread entry.
        let frontier = runs.iter().filter_map(|run| Some(prefix(run.entries.last()?.key))).min();
        let Some(frontier) = frontier else { break };
        if merged.len() >= file_entries {
            outputs.push(write_file(&std::mem::take(&mut merged), None, meta.clone(), out).await?);
        }
        let mut taken = Vec::new();
        for Run { entries, .. } in &mut runs {
            taken.extend(entries.drain(..entries.partition_point(|e| prefix(e.key) <= frontier)));
        }
        taken.sort();
        if let Some(rest) = &mut traces {
            for key in taken.iter().map(|timed| timed.key).dedup() {
                *rest = &rest[gallop(rest, |trace| trace.0 < key)..];
                let found = &rest[..gallop(rest, |trace| prefix(trace.0) == prefix(key))];
                let deleted = [(key, Lifetime::new(meta.time.start.0, meta.time.start.0))];
                let timed = |&(key, lifetime)| Timed { key, sequence: meta.sequence, lifetime };
                merged.extend(if found.is_empty() { &deleted } else { found }.iter().map(timed));
            }
        } else {
            merged.extend(taken.into_iter().dedup());
        }
        tokio::task::yield_now().await;
    }
    if !merged.is_empty() {
        let union = Names::union(files, if names.is_none() { &inputs } else { &[] }).await?;
        outputs.push(write_file(&merged, names.or(Some(&union)), meta, out).await?);
    }
    Ok(outputs)
}

async fn write_file(
    entries: &[Timed],
    names: Option<&Names>,
    meta: FileMeta,
    out: &FileWriter,
) -> Result<FileMeta> {
    let mut file = FileBuilder::default();
    let pages = Pages::write_as(entries, Timed::entry, Effort::Tight, &mut file);
    let lifetimes = lifetimes::write(entries, &pages, &mut file);
    let pages = Some(pages);
    let names = names.map(|names| names.write(Effort::Tight, &mut file));
    let [first, last] = [0, entries.len() - 1].map(|at| prefix(entries[at].key) << DROPPED_BITS);
    let keys = KeyRange::new(Key(first), Key(last | ((1 << DROPPED_BITS) - 1)));
    let meta = FileMeta { kind: INDEX, keys, records: 0, ..meta };
    let last_sequence = entries.iter().map(|entry| entry.sequence).max().unwrap_or_default();
    out.put(
        file,
        Summary { last_sequence, pages, lifetimes, names, ..Summary::default() }.attach_to(meta),
    )
    .await
}

/// Reads the files of one run, which are in key order, a few pages at a time.
struct Run<'a> {
    files: &'a [&'a FileMeta],
    next_page: usize,
    entries: Vec<Timed>,
}

impl Run<'_> {
    async fn fill(&mut self, files: &Files, most_pages: usize) -> Result<()> {
        while let ([file, rest @ ..], true) = (self.files, self.entries.is_empty()) {
            let pages = Summary::of(files, file)?.pages;
            let pages = pages.ok_or_else(|| files.blame(file, damaged("its trace index")))?;
            let end = pages.count().min(self.next_page + most_pages);
            self.entries = lifetimes::read(files, file, self.next_page..end).await?;
            (self.files, self.next_page) =
                if end < pages.count() { (self.files, end) } else { (rest, 0) };
        }
        Ok(())
    }
}
