//! How the index of labels lays out its series: a row for each, in *runs* that share labels.
//!
//! A target's series come together, so a run has most of their labels, and a row only the rest. Either has a
//! *link* for each of its labels: the pair's number, and the place of the last run or row before it with that pair.
//!
//! ```text
//! run = IS_RUN | rows << 8 | links; the links; the rows
//! row = links << 13 | HAS_VARIANT | words back to its run; id; first tick; hash;
//!       a bit for each of its first labels, set if that is the run's next; the links; any variant
//! ```

use std::{
    hint::select_unpredictable,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use super::super::{definitions::Definition, prefetch::prefetch};
use crate::{id::Id, identity::Variant, life::Tick, source::Source, symbols::Symbols};

pub const SEGMENT_BITS: u32 = 12;
pub const SEGMENT_WORDS: usize = 1 << SEGMENT_BITS;

const IS_RUN: u32 = 1 << 31;
const RUN_ROWS_SHIFT: u32 = 8;
const HAS_VARIANT: u32 = 1 << SEGMENT_BITS;
const ROW_LINKS_SHIFT: u32 = SEGMENT_BITS + 1;
const RUN_HEAD_WORDS: usize = 1;
const ID_WORD: usize = 1;
const TICK_WORD: usize = 4;
const HASH_WORD: usize = 5;
const SHARED_WORD: usize = 9;
const ROW_HEAD_WORDS: usize = 10;
const VARIANT_WORDS: usize = 2;

/// A run never gains a label, so a short one soon ends a poor choice of them.
const MAX_RUN_ROWS: usize = 16;
/// A series with more has a run to itself, so that several rows always fit in a segment.
const MAX_LABELS_IN_COMPANY: usize = 100;
/// A run has the tenant, and may have any of so many labels after that.
const SHARABLE_LABELS: usize = u32::BITS as usize - 1;

pub type Link = [AtomicU32; 2];

/// The run or the row at some position of a segment.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub segment: &'a [AtomicU32],
    pub at: usize,
}

impl<'a> Entry<'a> {
    #[inline]
    fn word(self, offset: usize) -> u32 {
        self.segment[self.at + offset].load(Relaxed)
    }

    /// No entry begins with a zero, which the rest of a segment holds.
    pub fn exists(self) -> bool {
        self.at < self.segment.len() && self.word(0) != 0
    }

    #[inline]
    fn is_run(self) -> bool {
        self.word(0) & IS_RUN != 0
    }

    #[inline]
    pub fn links(self) -> &'a [Link] {
        let (start, count) = match self.is_run() {
            true => (RUN_HEAD_WORDS, self.word(0) % (1 << RUN_ROWS_SHIFT)),
            false => (ROW_HEAD_WORDS, self.word(0) >> ROW_LINKS_SHIFT),
        };
        self.segment[self.at + start..][..2 * count as usize].as_chunks().0
    }

    /// What follows it in its segment. After a run that is its first row.
    #[inline]
    pub fn next(self) -> Self {
        let other_words = match self.is_run() {
            true => RUN_HEAD_WORDS,
            false if self.word(0) & HAS_VARIANT != 0 => ROW_HEAD_WORDS + VARIANT_WORDS,
            false => ROW_HEAD_WORDS,
        };
        Self { at: self.at + other_words + 2 * self.links().len(), ..self }
    }

    pub fn as_row(self) -> Option<Row<'a>> {
        (!self.is_run()).then_some(Row(self))
    }

    /// The positions of the rows that have its links' pairs.
    #[inline]
    pub fn rows(self) -> impl Iterator<Item = usize> + 'a {
        let (mut row, count) = match self.is_run() {
            true => (self.next(), (self.word(0) & !IS_RUN) >> RUN_ROWS_SHIFT),
            false => (self, 1),
        };
        (0..count).map(move |_| {
            let at = row.at;
            row = row.next();
            at
        })
    }

    /// Asks for as much as an entry usually takes.
    #[inline]
    pub fn warm(self) {
        self.segment[self.at..].iter().step_by(12).take(3).for_each(prefetch);
    }
}

/// One series.
#[derive(Clone, Copy)]
pub struct Row<'a>(pub(super) Entry<'a>);

impl<'a> Row<'a> {
    #[inline]
    pub fn id(self) -> Id {
        let [family, group, ordinal] = [0, 1, 2].map(|word| self.0.word(ID_WORD + word));
        Id { family, group, ordinal }
    }

    pub fn variant(self) -> Variant {
        if self.0.word(0) & HAS_VARIANT == 0 {
            return Variant::NONE;
        }
        let at = ROW_HEAD_WORDS + 2 * self.0.links().len();
        Variant { form: self.0.word(at), source: Source(self.0.word(at + 1)) }
    }

    /// The series' [`crate::identity::series_hash`].
    #[inline]
    pub fn hash(self) -> u128 {
        (HASH_WORD..HASH_WORD + 4).fold(0, |hash, at| hash << 32 | u128::from(self.0.word(at)))
    }

    /// No sample is earlier.
    pub fn first_ms(self) -> i64 {
        Tick(self.0.word(TICK_WORD) as i32).first_ms()
    }

    #[inline]
    pub(super) fn run(self) -> Entry<'a> {
        Entry { at: self.0.at - self.0.word(0) as usize % SEGMENT_WORDS, ..self.0 }
    }

    /// The tenant's pair, and then those of the labels in order.
    #[inline]
    pub(super) fn pairs(self) -> impl Iterator<Item = u32> + 'a {
        let mut shared = self.0.word(SHARED_WORD);
        let mut in_run = self.run().at + RUN_HEAD_WORDS;
        let mut in_row = self.0.at + ROW_HEAD_WORDS;
        (0..shared.count_ones() as usize + self.0.links().len()).map(move |_| {
            let is_shared = shared & 1 == 1;
            let at = select_unpredictable(is_shared, in_run, in_row);
            shared >>= 1;
            in_run += 2 * usize::from(is_shared);
            in_row += 2 * usize::from(!is_shared);
            self.0.segment[at].load(Relaxed)
        })
    }

    #[inline]
    pub(super) fn has_pair(self, is_wanted: impl Fn(u32) -> bool) -> bool {
        let has =
            |entry: Entry<'_>| entry.links().iter().any(|[pair, _]| is_wanted(pair.load(Relaxed)));
        has(self.run()) || has(self.0)
    }
}

/// Some series that are to be a run. Their labels go by their numbers in some [`Symbols`].
pub struct Run<'a> {
    series: &'a [Definition],
    symbols: &'a Symbols,
    /// A bit for each label of the first series that all have.
    shared: u32,
    /// How many it takes, with its rows.
    pub words: usize,
}

impl<'a> Run<'a> {
    /// Takes series from the front while that costs less than a new run would.
    pub fn take(all: &mut &'a [Definition], symbols: &'a Symbols) -> Option<Self> {
        let sharable = |labels: &'a [u32]| &labels[..labels.len().min(SHARABLE_LABELS)];
        let first = symbols.labels_of(all.first()?.labels);
        let mut shared = (1u32 << sharable(first).len()) - 1;
        let mut labels = first.len();
        let mut count = 1;
        for series in all[1..].iter().take(MAX_RUN_ROWS - 1) {
            let next = symbols.labels_of(series.labels);
            let mut rest = sharable(next);
            let is_lost = |&at: &usize| {
                let found = rest.iter().position(|&label| label == first[at]);
                found.inspect(|&found| rest = &rest[found + 1..]).is_none()
            };
            let lost = positions(shared).filter(is_lost).fold(0u32, |all, at| all | 1 << at);
            let kept = shared & !lost;
            if lost.count_ones() * count > kept.count_ones() + 1
                || first.len().max(next.len()) > MAX_LABELS_IN_COMPANY
            {
                break;
            }
            shared = kept;
            labels += next.len();
            count += 1;
        }
        let series = all.split_off(..count as usize)?;
        let variants = series.iter().filter(|series| series.variant != Variant::NONE).count();
        let links = 1 + labels - (series.len() - 1) * shared.count_ones() as usize;
        let words =
            RUN_HEAD_WORDS + ROW_HEAD_WORDS * series.len() + VARIANT_WORDS * variants + 2 * links;
        Some(Self { series, symbols, shared, words })
    }

    /// Writes it and its rows. `link` fills in a link, given its label or none for the tenant, the position of
    /// its entry, and how many rows that has. Returns the position of the last row.
    #[inline]
    pub fn put(
        &self,
        run: Entry<'_>,
        mut link: impl FnMut(&Link, Option<u32>, usize, u32),
    ) -> usize {
        let put = |at: usize, words: &[u32]| {
            run.segment[at..]
                .iter()
                .zip(words)
                .for_each(|(word, &value)| word.store(value, Relaxed));
        };
        let rows = self.series.len() as u32;
        let first = self.symbols.labels_of(self.series[0].labels);
        let mut in_run = [u32::MAX; SHARABLE_LABELS + 1];
        in_run.iter_mut().zip(positions(self.shared)).for_each(|(label, at)| *label = first[at]);
        let shared_count = self.shared.count_ones();

        put(run.at, &[IS_RUN | rows << RUN_ROWS_SHIFT | (1 + shared_count)]);
        let labels = [None].into_iter().chain(in_run.map(Some));
        run.links().iter().zip(labels).for_each(|(words, label)| link(words, label, run.at, rows));

        let mut row = run;
        for &Definition { id, first_ms, variant, hash, labels, .. } in self.series {
            row = row.next();
            let labels = self.symbols.labels_of(labels);
            let link_count = labels.len() as u32 - shared_count;
            let has_variant = variant != Variant::NONE;
            let shape = link_count << ROW_LINKS_SHIFT
                | (u32::from(has_variant) * HAS_VARIANT)
                | (row.at - run.at) as u32;
            put(row.at, &[shape, id.family, id.group, id.ordinal, Tick::of(first_ms).0 as u32]);
            put(row.at + HASH_WORD, &[96, 64, 32, 0].map(|shift| (hash >> shift) as u32));
            let mut links = row.links().iter();
            let mut shared = 1;
            let mut taken = 0;
            for (at, &label) in labels.iter().enumerate() {
                if label == in_run[taken] {
                    shared |= 2 << at;
                    taken += 1;
                } else {
                    let words = links.next().expect("every series has its run's labels");
                    link(words, Some(label), row.at, 1);
                }
            }
            put(row.at + SHARED_WORD, &[shared]);
            if has_variant {
                put(
                    row.at + ROW_HEAD_WORDS + 2 * link_count as usize,
                    &[variant.form, variant.source.0],
                );
            }
        }
        row.at
    }
}

/// The positions of the bits that are set, rising.
#[inline]
fn positions(mut bits: u32) -> impl Iterator<Item = usize> {
    (0..bits.count_ones()).map(move |_| {
        let lowest = bits.trailing_zeros();
        bits &= bits - 1;
        lowest as usize
    })
}
