//! New series' labels as symbols: each distinct label is spelt once, and then goes by a number.
//!
//! Parts and log records code series alike. Both ends remember which symbol last followed each, and
//! expect that again, so a series costs a few bytes for each label in which it is a surprise.
//!
//! ```text
//! series = varint expected symbols, then unless the last was the end: a surprise, and so on
//! surprise = varint symbol, and if that is the next unused number: bytes of the packed label
//! ```
//!
//! Symbol 0 both ends a series and comes before the next one's first label.

use std::ops::Range;

use hashbrown::HashTable;
use treering_core::{Labels, LabelsRef, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    codec::{
        cursor::{Cursor, Put},
        damaged,
    },
    siblings::starts_with,
};

const END: u32 = 0;
const USUAL_SYMBOLS: usize = 96;
const USUAL_LABELS: usize = 14;
const USUAL_LABEL_BYTES: usize = 28;
const SHORT_LABEL_BYTES: usize = 64;

#[inline]
pub fn hash_of(packed_label: &str) -> u32 {
    xxh3_64(packed_label.as_bytes()) as u32
}

/// The table takes its tags from a hash's top bits.
#[inline]
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// Splits off the first of some packed labels.
#[inline]
fn split_label(packed: &str) -> Option<(&str, &str)> {
    let mut labels = LabelsRef::from_packed(packed);
    labels.next()?;
    Some(packed.split_at(packed.len() - labels.packed().len()))
}

/// For a few dozen bytes, a test for ASCII is several times quicker than one for UTF-8.
#[inline]
fn take_text<'a>(cursor: &mut Cursor<'a>) -> Result<&'a str> {
    let bytes = cursor.bytes()?;
    if bytes.is_ascii() {
        // SAFETY: ASCII is UTF-8.
        return Ok(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes).map_err(|_| damaged("text that is not UTF-8"))
}

/// What both ends expect of the next symbol.
#[derive(Default)]
struct Expectations {
    /// By symbol, the one that last followed it. Empty until the first series.
    followers: Vec<u32>,
    last: u32,
    /// How many symbols a writer has met as expected since it last wrote.
    unwritten: u32,
}

impl Expectations {
    #[inline]
    fn begin_series(&mut self) {
        if self.followers.is_empty() {
            self.followers.reserve(USUAL_SYMBOLS);
            self.followers.push(END);
        }
    }

    #[inline]
    fn expected(&self) -> u32 {
        self.followers[self.last as usize]
    }

    #[inline]
    fn next_unused(&self) -> u32 {
        self.followers.len() as u32
    }

    /// A new symbol is taken to stand in for the expected one, as a label's new value does.
    #[inline]
    fn learn(&mut self, surprise: u32) {
        if surprise == self.next_unused() {
            let expected = self.expected();
            self.followers.push(if expected == END {
                END
            } else {
                self.followers[expected as usize]
            });
        }
        self.followers[self.last as usize] = surprise;
        self.last = surprise;
    }

    /// Writes a symbol. The caller spells it if it is new.
    #[inline(always)]
    fn put(&mut self, symbol: u32, out: &mut Vec<u8>) {
        if symbol == self.expected() {
            self.last = symbol;
            self.unwritten += 1;
            if symbol == END {
                out.put_varint(std::mem::take(&mut self.unwritten).into());
            }
        } else {
            out.put_varint(std::mem::take(&mut self.unwritten).into());
            out.put_varint(symbol.into());
            self.learn(symbol);
        }
    }
}

/// Codes series that are given as text, all into one buffer.
#[derive(Default)]
pub struct SymbolWriter {
    expectations: Expectations,
    /// Where each symbol but the end is spelt in the buffer.
    spellings: Vec<Range<u32>>,
    /// Each symbol, with its hash.
    symbols: HashTable<(u32, u32)>,
}

impl SymbolWriter {
    /// Goes on to another buffer, and keeps its memory.
    pub fn restart(&mut self) {
        if !self.spellings.is_empty() {
            self.spellings.clear();
            self.symbols.clear();
        }
        self.expectations.followers.clear();
    }

    /// Takes a series' packed labels, in stretches.
    pub fn put(&mut self, packed: &[&str], out: &mut Vec<u8>) {
        self.expectations.begin_series();
        packed.iter().for_each(|stretch| self.put_labels(stretch, out));
        self.expectations.put(END, out);
    }

    #[inline]
    fn put_labels(&mut self, mut rest: &str, out: &mut Vec<u8>) {
        let Self { expectations, spellings, symbols } = self;
        while !rest.is_empty() {
            let spelling = |symbol: u32| {
                let Range { start, end } = spellings[symbol as usize - 1];
                &out[start as usize..end as usize]
            };
            let expected = expectations.expected();
            // A packed label has its lengths, so no other begins like it.
            if expected != END && starts_with(rest.as_bytes(), spelling(expected)) {
                rest = &rest[spelling(expected).len()..];
                expectations.put(expected, out);
                continue;
            }
            let Some((label, after)) = split_label(rest) else { return };
            rest = after;
            let hash = hash_of(label);
            let is_same = |&(symbol, _): &(u32, u32)| spelling(symbol) == label.as_bytes();
            if let Some(&(symbol, _)) = symbols.find(spread(hash), is_same) {
                expectations.put(symbol, out);
                continue;
            }
            let symbol = expectations.next_unused();
            symbols.insert_unique(spread(hash), (symbol, hash), |&(_, hash)| spread(hash));
            expectations.put(symbol, out);
            out.put_bytes(label.as_bytes());
            spellings.push((out.len() - label.len()) as u32..out.len() as u32);
        }
    }
}

/// What one writer has coded.
#[derive(Clone, Copy)]
pub struct CodedLabels<'a> {
    pub series: usize,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy)]
struct Label {
    start: u32,
    end: u32,
}

/// Some series' labels. A label is there once for each writer that spelt it. Labels and series go by their
/// positions.
#[derive(Default)]
pub struct Symbols {
    text: String,
    labels: Vec<Label>,
    /// The labels of one series after another.
    uses: Vec<u32>,
    series_ends: Vec<u32>,
}

impl Symbols {
    pub fn label_count(&self) -> usize {
        self.labels.len()
    }

    pub fn series_count(&self) -> usize {
        self.series_ends.len()
    }

    /// One label in packed form.
    #[inline]
    pub fn packed(&self, label: u32) -> &str {
        let Label { start, end } = self.labels[label as usize];
        &self.text[start as usize..end as usize]
    }

    #[inline]
    pub fn labels_of(&self, series: u32) -> &[u32] {
        let start = series.checked_sub(1).map_or(0, |before| self.series_ends[before as usize]);
        &self.uses[start as usize..self.series_ends[series as usize] as usize]
    }

    /// Replaces `out` with some labels in packed form.
    #[inline]
    pub fn spell(&self, labels: &[u32], out: &mut String) {
        // SAFETY: what is left after each step is whole labels, which are text.
        let out = unsafe { out.as_mut_vec() };
        out.clear();
        for &label in labels {
            let Label { start, end } = self.labels[label as usize];
            let rest = &self.text.as_bytes()[start as usize..];
            let length = (end - start) as usize;
            // A copy of a fixed size needs no call.
            match rest.first_chunk::<SHORT_LABEL_BYTES>().filter(|_| length <= SHORT_LABEL_BYTES) {
                Some(more) => {
                    out.extend_from_slice(more);
                    out.truncate(out.len() - SHORT_LABEL_BYTES + length);
                }
                None => out.extend_from_slice(&rest[..length]),
            }
        }
    }

    pub fn to_labels(&self, series: u32) -> Labels {
        let mut packed = String::new();
        self.spell(self.labels_of(series), &mut packed);
        Labels::from_packed(&packed)
    }

    fn reserve(&mut self, series: usize) {
        let labels = series + USUAL_LABELS;
        self.text.reserve(labels * USUAL_LABEL_BYTES);
        self.labels.reserve(labels);
        self.uses.reserve(series * USUAL_LABELS);
        self.series_ends.reserve(series);
    }

    /// Adds a series that is given as text, and returns its position.
    pub fn push(&mut self, mut packed: &str) -> u32 {
        while let Some((label, rest)) = split_label(packed) {
            let label = self.add_label(label);
            self.uses.push(label);
            packed = rest;
        }
        self.end_series()
    }

    #[inline]
    fn end_series(&mut self) -> u32 {
        self.series_ends.push(self.uses.len() as u32);
        self.series_ends.len() as u32 - 1
    }

    #[inline]
    fn add_label(&mut self, packed: &str) -> u32 {
        let start = self.text.len() as u32;
        self.text.push_str(packed);
        self.labels.push(Label { start, end: self.text.len() as u32 });
        self.labels.len() as u32 - 1
    }

    /// Codes some of its series for one [`SymbolReader`].
    pub fn put(&self, series: impl Iterator<Item = u32>, out: &mut Vec<u8>) {
        let mut expectations = Expectations::default();
        let mut symbols = vec![END; self.labels.len()];
        for series in series {
            expectations.begin_series();
            for &label in self.labels_of(series) {
                let symbol = &mut symbols[label as usize];
                if *symbol == END {
                    *symbol = expectations.next_unused();
                    expectations.put(*symbol, out);
                    out.put_bytes(self.packed(label).as_bytes());
                } else {
                    expectations.put(*symbol, out);
                }
            }
            expectations.put(END, out);
        }
    }
}

/// Keeps its memory from one reading to the next.
#[derive(Default)]
pub struct SymbolReader {
    expectations: Expectations,
}

impl SymbolReader {
    /// Adds the series that one writer has coded to `out`.
    pub fn take(&mut self, cursor: &mut Cursor<'_>, count: usize, out: &mut Symbols) -> Result<()> {
        self.expectations.followers.clear();
        self.expectations.last = END;
        self.expectations.begin_series();
        out.reserve(count);
        let first_label = out.label_count() as u32;
        (0..count).try_for_each(|_| self.take_series(cursor, first_label, out))
    }

    #[inline]
    fn take_series(
        &mut self,
        cursor: &mut Cursor<'_>,
        first_label: u32,
        out: &mut Symbols,
    ) -> Result<()> {
        let expectations = &mut self.expectations;
        let start = out.uses.len();
        'series: loop {
            let run = cursor.varint()?;
            // No series has a label twice.
            if run.saturating_add((out.uses.len() - start) as u64)
                > u64::from(expectations.next_unused())
            {
                return Err(damaged("a series with too many labels"));
            }
            for _ in 0..run {
                expectations.last = expectations.expected();
                let Some(label) = expectations.last.checked_sub(1) else { break 'series };
                out.uses.push(first_label + label);
            }
            let symbol = cursor.varint()?;
            if symbol > u64::from(expectations.next_unused()) {
                return Err(damaged("an unknown symbol"));
            } else if symbol == u64::from(expectations.next_unused()) {
                let label = split_label(take_text(cursor)?).filter(|(_, rest)| rest.is_empty());
                out.add_label(label.ok_or_else(|| damaged("a bad label"))?.0);
            }
            expectations.learn(symbol as u32);
            let Some(label) = (symbol as u32).checked_sub(1) else { break };
            out.uses.push(first_label + label);
        }
        out.end_series();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Series that share some labels, lack others, and now and then have a long one or none.
    fn random_series(random: &mut StdRng) -> Vec<Labels> {
        let values = random.random_range(1..40);
        let share = random.random_range(0.05..1.0);
        let count = random.random_range(1..200);
        let mut series = || {
            let pairs = Vec::from_iter(
                ["__name__", "a", "job", "le", "pod", "zône"].into_iter().filter_map(|name| {
                    let value = random.random_range(0..values);
                    let length = if value == 7 { 300 } else { 1 };
                    random.random_bool(share).then(|| (name, value.to_string().repeat(length)))
                }),
            );
            Labels::from_sorted(pairs.iter().map(|(name, value)| (*name, value.as_str())))
        };
        (0..count).map(|_| series()).collect()
    }

    fn coded(series: &[Labels]) -> Vec<u8> {
        let mut writer = SymbolWriter::default();
        let mut out = Vec::new();
        series.iter().for_each(|labels| writer.put(&[labels.packed()], &mut out));
        out
    }

    fn read_all(bytes: &[u8], count: usize, out: &mut Symbols) -> Result<Vec<Labels>> {
        let mut cursor = Cursor(bytes);
        let first = out.series_count() as u32;
        SymbolReader::default().take(&mut cursor, count, out)?;
        if !cursor.0.is_empty() {
            return Err(damaged("bytes after the last series"));
        }
        Ok((first..out.series_count() as u32).map(|series| out.to_labels(series)).collect())
    }

    #[test]
    fn series_come_back_whole_from_several_writers_and_from_a_second_coding() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let pieces = [random_series(&mut random), random_series(&mut random)];
            let mut symbols = Symbols::default();
            let mut distinct = 0;
            for piece in &pieces {
                assert_eq!(&read_all(&coded(piece), piece.len(), &mut symbols).unwrap(), piece);
                distinct += foldhash::HashSet::from_iter(piece.iter().flat_map(Labels::iter)).len();
            }
            assert_eq!(symbols.label_count(), distinct);

            let all = pieces.concat();
            for among in [pieces[0].len(), all.len()] {
                let kept = Vec::from_iter((0..among as u32).filter(|_| random.random_bool(0.7)));
                let mut again = Vec::new();
                symbols.put(kept.iter().copied(), &mut again);
                let kept = Vec::from_iter(kept.iter().map(|&at| all[at as usize].clone()));
                assert!(among == all.len() || again == coded(&kept), "seed {seed}");
                assert_eq!(read_all(&again, kept.len(), &mut Symbols::default()).unwrap(), kept);
            }
        }
    }

    #[test]
    fn damaged_bytes_give_an_error_or_other_series_and_no_panic() {
        let mut errors = 0;
        for seed in 0..2000 {
            let mut random = StdRng::seed_from_u64(seed);
            let series = random_series(&mut random);
            let mut bytes = coded(&series);
            let at = random.random_range(0..bytes.len());
            bytes[at] = random.random();
            let read = read_all(&bytes, series.len(), &mut Symbols::default());
            errors += usize::from(read.is_err());
        }
        assert!(errors > 200, "{errors}");
    }

    #[test]
    fn a_bucket_of_a_known_histogram_takes_a_few_bytes() {
        let series = |pods: usize| {
            let buckets = (0..pods).flat_map(|pod| (0..10).map(move |bucket| (pod, bucket)));
            Vec::from_iter(buckets.map(|(pod, bucket): (usize, u32)| {
                let le = bucket.to_string();
                let pod = pod.to_string();
                Labels::from_sorted([
                    ("__name__", "latency"),
                    ("job", "api"),
                    ("le", &le),
                    ("namespace", "shop"),
                    ("pod", &pod),
                ])
            }))
        };
        assert!(coded(&series(11)).len() - coded(&series(1)).len() < 100 * 5);
    }
}
