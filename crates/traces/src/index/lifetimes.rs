//! What an index file keeps beside each entry: the rest of its key, and when those spans ran.
//!
//! It lies in pages of its own, which a look-up by id never reads. See journal/long-traces.md.

use std::ops::Range;

use foldhash::HashMap;
use itertools::{Itertools, izip};
use treering_columns::{Effort, Encoder, cursor::damaged};
use treering_core::{FileBuilder, FileMeta, Key, Result, TimeRange, Timestamp};
use treering_files::Files;

use super::{DROPPED_BITS, Entry, Pages, prefix};
use crate::{
    segment::directory::{duration_class, duration_class_end},
    summary::Summary,
    values::{put_integers, take_integers},
};

/// A start is rounded down to about a second.
const TICK_BITS: u32 = 30;
/// Shorter traces are not told apart, and so take next to no room.
pub const LEAST_LONG_NANOS: u64 = 1 << 28;

/// The tick in which some spans first start, above the class of the time from then until all have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lifetime(i64);

impl Lifetime {
    /// The lifetime of an entry from before format 3.
    const UNKNOWN: Self = Self(i64::MIN);

    pub fn new(start: i64, end: i64) -> Self {
        let nanos = if end == i64::MAX { u64::MAX } else { end.abs_diff(start) };
        Self(start >> TICK_BITS << 8 | i64::from(duration_class(nanos.max(LEAST_LONG_NANOS - 64))))
    }

    #[inline]
    pub fn class(self) -> u8 {
        self.0 as u8
    }

    /// Covers the spans from start to end.
    pub fn time(self) -> TimeRange {
        let start = self.0 >> 8 << TICK_BITS;
        let end = start.saturating_add_unsigned(duration_class_end(self.class()));
        TimeRange::new(Timestamp(start), Timestamp(end).plus_nanos(1 << TICK_BITS))
    }
}

/// The spans that one compaction of flushes had of a trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Timed {
    pub key: Key,
    pub sequence: u64,
    pub lifetime: Lifetime,
}

impl Timed {
    pub(super) fn entry(&self) -> Entry {
        Entry::new(self.key, self.sequence)
    }
}

/// Appends a page for each of `pages`, which have these entries, unless a lifetime is unknown.
pub(super) fn write(mut all: &[Timed], pages: &Pages, file: &mut FileBuilder) -> Option<Pages> {
    if all.iter().any(|timed| timed.lifetime == Lifetime::UNKNOWN) {
        return None;
    }
    let mut written = Pages { offset: file.size() as u32, lengths: Vec::new(), ..*pages };
    let mut encoder = Encoder::new(Effort::Fast);
    for page in 0..pages.count() {
        let (entries, mut out, mut firsts);
        (entries, all) = all.split_at(all.partition_point(|e| pages.page_of(e.key) <= Some(page)));
        out = Vec::new();
        firsts = HashMap::default();
        // A tick is stored as its step from the first of its sequence, which is minutes away at most.
        let mut bases = Vec::new();
        let tick = |timed: &Timed| timed.lifetime.0 >> 8;
        let steps = entries.iter().map(|timed| {
            tick(timed)
                - *firsts.entry(timed.sequence).or_insert_with(|| *bases.push_mut(tick(timed)))
        });
        let steps = steps.collect_vec();
        let rests =
            entries.iter().map(|timed| (timed.key.0 % (1 << DROPPED_BITS)) as i64).collect();
        let classes = entries.iter().map(|timed| timed.lifetime.class().into()).collect();
        for column in [rests, bases, steps, classes] {
            put_integers(&mut encoder, &column, &mut out);
        }
        written.lengths.push(file.push(&out).length);
    }
    Some(written)
}

/// The entries of some pages, in the order of their keys.
pub(crate) async fn read(
    files: &Files,
    file: &FileMeta,
    wanted: Range<usize>,
) -> Result<Vec<Timed>> {
    let Summary { pages, lifetimes, .. } = Summary::of(files, file)?;
    let pages = pages.ok_or_else(|| files.blame(file, damaged("its trace index")))?;
    let Some(lifetimes) =
        lifetimes.filter(|lifetime_pages| lifetime_pages.count() == pages.count())
    else {
        let timed = |Entry { prefix, sequence }| Timed {
            key: Key(prefix << DROPPED_BITS),
            sequence,
            lifetime: Lifetime::UNKNOWN,
        };
        return Ok(pages.read(files, file, wanted).await?.into_iter().map(timed).collect());
    };
    let extents = wanted.clone().flat_map(|page| [pages.extent(page), lifetimes.extent(page)]);
    let stored = files.blocks(file, &extents.collect_vec()).await?;
    let mut all = Vec::new();
    for (page, [entries, more]) in wanted.zip(stored.as_chunks().0) {
        decode(prefix(pages.first_key(page)), [entries, more], &mut all)
            .map_err(|error| files.blame(file, error))?;
    }
    Ok(all)
}

fn decode(
    mut prefix: u64,
    [mut entries, mut more]: [&[u8]; 2],
    out: &mut Vec<Timed>,
) -> Result<()> {
    let gaps = take_integers(&mut entries)?;
    let sequences = take_integers(&mut entries)?;
    let mut column = || take_integers(&mut more);
    let [rests, bases, steps, classes] = [column()?, column()?, column()?, column()?];
    let mut bases = bases.into_iter();
    let mut firsts = HashMap::default();
    let start = out.len();
    let end = out.len() + gaps.len();
    let each = izip!(gaps, sequences, rests, steps, classes);
    out.extend(each.map(|(gap, sequence, rest, step, class)| {
        prefix = prefix.wrapping_add(gap as u64);
        let first = *firsts.entry(sequence).or_insert_with(|| bases.next().unwrap_or(0));
        Timed {
            key: Key(prefix << DROPPED_BITS | rest as u64),
            sequence: sequence as u64,
            lifetime: Lifetime(first.wrapping_add(step) << 8 | class),
        }
    }));
    let is_sound = out.len() == end && out[start..].is_sorted_by_key(|timed| timed.key);
    is_sound.then_some(()).ok_or_else(|| damaged("the lifetimes in its trace index"))
}
