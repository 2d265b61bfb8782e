//! The labels of series that are in no file yet, with an index of them.
//!
//! Each distinct label is kept once, and links the [`rows`] that have it, newest first. A selector
//! follows the links of its rarest label. Writers look their labels up side by side, and take turns to
//! append. Readers take no lock that those need. A series shows here before its record is durable, which is harmless: no query or listing
//! shows a series without a sample.

mod remembered;
mod rows;

use std::{
    iter::successors,
    ops::Range,
    sync::atomic::{AtomicU32, AtomicUsize, Ordering},
};

use treering_core::{
    Key, KeySet, Labels, LabelsRef, MatchOp, Matcher, budget::Lock, re2::MatchPacer,
};

use self::{
    remembered::Remembered,
    rows::{Entry, Link, Row, Run, SEGMENT_BITS, SEGMENT_WORDS},
};
use super::{
    definitions::Definitions,
    fresh::Fresh,
    index::{Entries, Index, IndexWriter, Probe},
    prefetch::prefetch,
};
use crate::{
    id::Id,
    identity::{pack_stored, series_id, unpack_stored},
    symbols::{Symbols, hash_of},
};

/// The index has a pair's number above four bits of its hash, so that a search seldom reads another pair.
const TAGS: u32 = 16;
const NONE: u32 = u32::MAX;
/// Rows are asked of memory this many ahead of their use.
const ROWS_AHEAD: usize = 12;
/// What an entry of a list and an allocation take beyond their content.
const OVERHEAD_BYTES: usize = 16;

thread_local! {
    static SEGMENTS: Fresh<[AtomicU32]> = const { Fresh::new(|| new_segment(SEGMENT_WORDS)) };
}

fn new_segment(words: usize) -> Box<[AtomicU32]> {
    (0..words).map(|_| 0.into()).collect()
}

/// A name and value, which links series. Or a name alone, which links the pairs that have it.
struct Pair {
    packed: Box<str>,
    last: AtomicU32,
    count: AtomicU32,
    /// The pair before it with the same name.
    previous: u32,
    hash: u32,
}

impl Pair {
    fn label(&self) -> (&str, &str) {
        LabelsRef::from_packed(&self.packed).next().unwrap_or_default()
    }

    fn count(&self) -> usize {
        self.count.load(Ordering::Relaxed) as usize
    }

    #[inline]
    fn link(&self, last: u32, count: u32) {
        self.count.store(self.count.load(Ordering::Relaxed) + count, Ordering::Relaxed);
        self.last.store(last, Ordering::Release);
    }
}

#[derive(Default)]
pub struct Postings {
    /// The runs and rows. A place is a segment's number above a position in it, so later rows have higher ones.
    segments: boxcar::Vec<Box<[AtomicU32]>>,
    /// Every row before this place is linked.
    end: AtomicU32,
    pairs: boxcar::Vec<Pair>,
    index: Index,
    bytes: AtomicUsize,
    appender: Lock<Appender>,
    remembered: Remembered,
}

#[inline]
fn probe(hash: u32) -> Probe {
    Probe { start: hash / TAGS, step: 1 }
}

/// A packed label without its value, which no whole label is spelt like.
fn bare_name(name: &str) -> String {
    let mut packed = String::with_capacity(name.len() + 4);
    Labels::pack(&mut packed, name, "");
    packed.pop();
    packed
}

impl Postings {
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.load(Ordering::Relaxed) + self.index.memory_bytes()
    }

    /// A place after every row so far, and not after any later one.
    pub fn end(&self) -> u32 {
        self.end.load(Ordering::Acquire)
    }

    /// Every series, in no order, with the place of its row.
    pub fn all(&self) -> impl Iterator<Item = (Id, u32)> {
        let end = self.end();
        self.segments.iter().flat_map(move |(number, segment)| {
            let place_of = move |entry: Entry<'_>| (number << SEGMENT_BITS | entry.at) as u32;
            let is_whole = move |&entry: &Entry<'_>| place_of(entry) < end && entry.exists();
            let first = Some(Entry { segment, at: 0 }).filter(is_whole);
            let entries = successors(first, move |entry| Some(entry.next()).filter(is_whole));
            entries.filter_map(move |entry| Some((entry.as_row()?.id(), place_of(entry))))
        })
    }

    #[inline]
    fn entry(&self, place: u32) -> Entry<'_> {
        let segment = &self.segments[(place >> SEGMENT_BITS) as usize];
        Entry { segment, at: place as usize % SEGMENT_WORDS }
    }

    #[inline]
    pub fn row(&self, place: u32) -> Row<'_> {
        Row(self.entry(place))
    }

    /// Asks for the rows that will be wanted some steps after the first of these, and then for their runs.
    #[inline]
    pub fn look_ahead<'a, T>(rest: &[T], row: impl Fn(&T) -> (&'a Self, u32)) {
        if let Some((postings, place)) = rest.get(ROWS_AHEAD).map(&row) {
            postings.entry(place).warm();
        }
        if let Some((postings, place)) = rest.get(ROWS_AHEAD / 2).map(&row) {
            postings.row(place).run().warm();
        }
    }

    /// Replaces `out` with a series' stored form, without its variant.
    #[inline]
    pub fn stored(&self, row: Row<'_>, out: &mut String) {
        out.clear();
        row.pairs().for_each(|pair| out.push_str(&self.pair(pair).packed));
    }

    #[inline]
    fn pair(&self, number: u32) -> &Pair {
        &self.pairs[number as usize]
    }

    #[inline]
    fn find(&self, entries: &Entries, packed: &str) -> Option<u32> {
        Self::candidates(entries, hash_of(packed)).find(|&pair| *self.pair(pair).packed == *packed)
    }

    /// The pairs that may have this hash.
    #[inline]
    fn candidates(entries: &Entries, hash: u32) -> impl Iterator<Item = u32> {
        let tagged =
            entries.candidates(probe(hash)).filter(move |entry| entry % TAGS == hash % TAGS);
        tagged.map(|entry| entry / TAGS)
    }

    /// Whether any series has a label of this name.
    pub fn has_name(&self, name: &str) -> bool {
        self.find(&self.index.entries(), &bare_name(name)).is_some()
    }

    /// The matches among the rows at some places, in no order, and how many rows were looked at.
    /// With `values`, only those that have one of them for the label of that name.
    pub async fn select_among(
        &self,
        places: Range<u32>,
        (tenant, matchers, ids): (&str, &[Matcher], &KeySet),
        values: Option<(&str, &[String])>,
    ) -> (Vec<(Id, u32)>, usize) {
        let mut pacer = MatchPacer::default();
        let mut lists = self.needed_pairs(tenant, matchers, &mut pacer).await;
        let is_exact = lists.len() > matchers.len();
        lists.extend(values.map(|(name, values)| self.pairs_of(name, values)));
        let size =
            |list: &Vec<u32>| list.iter().map(|&pair| self.pair(pair).count()).sum::<usize>();
        lists.sort_by_cached_key(size);
        let mut found = Vec::new();
        let mut looked_at = 0;
        let mut stored = String::new();
        for place in lists[0].iter().flat_map(|&pair| self.rows_with(pair, places.clone())) {
            let row = self.row(place);
            looked_at += 1;
            let has_one_of = |list: &Vec<u32>| match list[..] {
                [only] => row.has_pair(|pair| pair == only),
                _ => row.has_pair(|pair| list.binary_search(&pair).is_ok()),
            };
            if !ids.contains(Key(series_id(row.id().family, 0)))
                || !lists[1..].iter().all(has_one_of)
            {
                continue;
            }
            if !is_exact {
                self.stored(row, &mut stored);
                let labels = LabelsRef::from_packed(unpack_stored(&stored).1);
                if !pacer.all_match(matchers, &labels).await {
                    continue;
                }
            }
            found.push((row.id(), place));
        }
        (found, looked_at)
    }

    /// Sorted lists of pairs, of each of which a match has one: the tenant, and one list for each
    /// matcher that needs its label, unless testing the label's values costs more than it saves.
    async fn needed_pairs(
        &self,
        tenant: &str,
        matchers: &[Matcher],
        pacer: &mut MatchPacer,
    ) -> Vec<Vec<u32>> {
        let entries = self.index.entries();
        let mut lists = vec![self.pairs_of("", &[tenant])];
        let mut patterns = Vec::new();
        for matcher in
            matchers.iter().filter(|matcher| !matcher.matches("") && !matcher.name().is_empty())
        {
            match matcher
                .literals()
                .filter(|_| matches!(matcher.op(), MatchOp::Equal | MatchOp::Regex))
            {
                Some(values) => lists.push(self.pairs_of(matcher.name(), &values)),
                None => patterns.push(matcher),
            }
        }
        for matcher in patterns {
            let Some(name) = self.find(&entries, &bare_name(matcher.name())) else {
                return vec![Vec::new()];
            };
            let size = |list: &Vec<u32>| list.iter().map(|&pair| self.pair(pair).count()).sum();
            if lists.iter().map(size).all(|series: usize| self.pair(name).count() <= series) {
                let values = chain(self.pair(name).last.load(Ordering::Acquire), |pair| {
                    self.pair(pair).previous
                });
                let mut passing = Vec::new();
                for pair in values {
                    if pacer.matches(matcher, self.pair(pair).label().1).await {
                        passing.push(pair);
                    }
                }
                lists.push(passing);
            }
        }
        lists.iter_mut().for_each(|list| list.sort_unstable());
        lists
    }

    /// The pairs that have a name and one of some values, sorted.
    fn pairs_of(&self, name: &str, values: &[impl AsRef<str>]) -> Vec<u32> {
        let entries = self.index.entries();
        let mut packed = String::new();
        let find = |value: &str| {
            packed.clear();
            Labels::pack(&mut packed, name, value);
            self.find(&entries, &packed)
        };
        let mut pairs = Vec::from_iter(values.iter().map(AsRef::as_ref).filter_map(find));
        pairs.sort_unstable();
        pairs
    }

    /// The rows at some places that have a pair. Those places begin and end as an [`Self::end`] once did.
    fn rows_with(&self, pair: u32, places: Range<u32>) -> impl Iterator<Item = u32> {
        let previous = move |place: u32| {
            let mut links = self.entry(place).links().iter();
            let link = links.find(|[linked, _]| linked.load(Ordering::Relaxed) == pair);
            link.map_or(NONE, |[_, previous]| previous.load(Ordering::Relaxed))
        };
        let Range { start, end } = places;
        let newest_first = chain(self.pair(pair).last.load(Ordering::Acquire), previous);
        let entries = newest_first.take_while(move |&place| place >= start);
        entries.filter(move |&place| place < end).flat_map(|place| {
            let segment_start = place >> SEGMENT_BITS << SEGMENT_BITS;
            self.entry(place).rows().map(move |at| segment_start + at as u32)
        })
    }
}

/// Spells rows in their stored form. Neighbours in the order of ids begin alike, and that much is kept.
#[derive(Default)]
pub struct Speller {
    stored: String,
    /// The last row's pairs, each with where it starts in `stored`.
    pairs: Vec<(u32, usize)>,
}

impl Speller {
    /// Leaves out the variant. All rows must be of the same postings.
    #[inline]
    pub fn spell(&mut self, postings: &Postings, row: Row<'_>) -> &str {
        let same = row.pairs().zip(&self.pairs).take_while(|(pair, last)| *pair == last.0).count();
        self.stored.truncate(self.pairs.get(same).map_or(usize::MAX, |last| last.1));
        self.pairs.truncate(same);
        for pair in row.pairs().skip(same) {
            self.pairs.push((pair, self.stored.len()));
            self.stored.push_str(&postings.pair(pair).packed);
        }
        &self.stored
    }
}

/// Picks the labels with some names out of rows, mostly without looking at their text.
pub struct Picker<'a> {
    postings: &'a Postings,
    names: &'a [String],
    /// Some pairs that were met lately, and whether each is picked.
    known: Vec<(u32, bool)>,
    /// The last row's picks. Equal ones are spelt alike.
    pub pairs: Vec<u32>,
}

impl<'a> Picker<'a> {
    const KNOWN_PAIRS: usize = 512;

    pub fn new(postings: &'a Postings, names: &'a [String]) -> Self {
        Self { postings, names, known: vec![(NONE, false); Self::KNOWN_PAIRS], pairs: Vec::new() }
    }

    #[inline]
    pub fn pick(&mut self, row: Row<'_>) {
        self.pairs.clear();
        // The first is the tenant.
        for pair in row.pairs().skip(1) {
            let known = &mut self.known[pair as usize % Self::KNOWN_PAIRS];
            if known.0 != pair {
                let name = self.postings.pair(pair).label().0;
                *known = (pair, self.names.iter().any(|wanted| wanted == name));
            }
            self.pairs.extend(known.1.then_some(pair));
        }
    }

    pub fn spell(&self, out: &mut String) {
        out.extend(self.pairs.iter().map(|&pair| &*self.postings.pair(pair).packed));
    }
}

fn chain(last: u32, previous: impl Fn(u32) -> u32) -> impl Iterator<Item = u32> {
    let some = |number| Some(number).filter(|&number| number != NONE);
    successors(some(last), move |&number| some(previous(number)))
}

/// A pair, with its number.
type Found<'a> = Option<(u32, &'a Pair)>;

impl Postings {
    /// Adds rows. Each of the symbols' labels is looked up once.
    pub fn add(&self, Definitions { tenant, symbols, series }: &Definitions) {
        if series.is_empty() {
            return;
        }
        let mut pairs = self.look_up(symbols);
        let mut of_tenant = String::new();
        pack_stored(&mut of_tenant, tenant, "");
        let mut rest = &series[..];
        let runs = Vec::from_iter(std::iter::from_fn(|| Run::take(&mut rest, symbols)));
        let words: usize = runs.iter().map(|run| run.words).sum();
        SEGMENTS.with(|segments| segments.prepare(words.div_ceil(SEGMENT_WORDS)));

        let mut appender = self.appender.lock();
        let tenant_pair = appender.intern(self, &of_tenant);
        let mut last_row = 0;
        for run in runs {
            let place = appender.make_room(self, run.words);
            let entry = self.entry(place);
            let segment_start = place - entry.at as u32;
            // A reader that meets an entry before `end` has passed it only follows the link that led there.
            let link = |[pair_word, previous]: &Link, label: Option<u32>, at: usize, rows: u32| {
                let (number, pair) = label.map_or(tenant_pair, |label| {
                    let intern = || appender.intern(self, symbols.packed(label));
                    *pairs[label as usize].get_or_insert_with(intern)
                });
                pair_word.store(number, Ordering::Relaxed);
                previous.store(pair.last.load(Ordering::Relaxed), Ordering::Relaxed);
                pair.link(segment_start + at as u32, rows);
            };
            last_row = segment_start + run.put(entry, link) as u32;
        }
        self.end.store(last_row + 1, Ordering::Release);
    }

    /// Finds most of the labels that have a pair. A look-up misses the cache in the index, the pair and
    /// its text, so each pass overlaps all labels' misses of one kind.
    fn look_up(&self, symbols: &Symbols) -> Vec<Found<'_>> {
        let entries = self.index.entries();
        let labels = (0..symbols.label_count() as u32).map(|label| symbols.packed(label));
        let hashes = Vec::from_iter(labels.clone().map(hash_of));
        hashes.iter().for_each(|&hash| entries.warm(probe(hash)));
        let guess = |&hash: &u32| Self::candidates(&entries, hash).next();
        let guesses = Vec::from_iter(hashes.iter().map(guess));
        // Even a pair's address takes a read of its cache line. Such reads overlap only in a loop this short.
        let with_pair = |guess: Option<u32>| guess.map(|number| (number, self.pair(number)));
        let mut pairs = Vec::from_iter(guesses.into_iter().map(with_pair));
        for (_, pair) in pairs.iter().flatten() {
            pair.packed.as_bytes().first().into_iter().for_each(prefetch);
        }
        for (packed, guess) in labels.zip(&mut pairs) {
            guess.take_if(|(_, pair)| *pair.packed != *packed);
        }
        pairs
    }
}

/// What only the thread that appends may touch.
#[derive(Default)]
struct Appender {
    index: IndexWriter,
    next_place: u32,
    free_words: usize,
}

impl Appender {
    /// Returns the place for a run. One that is larger than a segment gets one of its own.
    fn make_room(&mut self, postings: &Postings, words: usize) -> u32 {
        if words > self.free_words {
            let segment =
                if words > SEGMENT_WORDS { new_segment(words) } else { SEGMENTS.with(Fresh::take) };
            let length = segment.len();
            let number = postings.segments.push(segment);
            postings.bytes.fetch_add(4 * length, Ordering::Relaxed);
            self.next_place = (number as u32) << SEGMENT_BITS;
            self.free_words = length;
        }
        self.free_words -= words;
        let place = self.next_place;
        self.next_place += words as u32;
        place
    }

    #[inline(never)]
    fn intern<'a>(&mut self, postings: &'a Postings, packed: &str) -> (u32, &'a Pair) {
        let known = postings.find(&self.index.entries, packed);
        let number = known.unwrap_or_else(|| self.push_label(postings, packed));
        (number, postings.pair(number))
    }

    fn push_label(&mut self, postings: &Postings, packed: &str) -> u32 {
        let bare = bare_name(LabelsRef::from_packed(packed).next().unwrap_or_default().0);
        let known = postings.find(&self.index.entries, &bare);
        let name = known.unwrap_or_else(|| self.push(postings, &bare, NONE));
        let pair = self.push(postings, packed, postings.pair(name).last.load(Ordering::Relaxed));
        postings.pair(name).link(pair, 1);
        pair
    }

    fn push(&mut self, postings: &Postings, packed: &str, previous: u32) -> u32 {
        let hash = hash_of(packed);
        let pair =
            Pair { packed: packed.into(), last: NONE.into(), count: 0.into(), previous, hash };
        let number = postings.pairs.push(pair) as u32;
        let entry =
            number.checked_mul(TAGS).expect("a table refuses writes long before") + hash % TAGS;
        self.index.insert(&postings.index, entry, |entry| probe(postings.pair(entry / TAGS).hash));
        let bytes = size_of::<Pair>() + packed.len() + OVERHEAD_BYTES;
        postings.bytes.fetch_add(bytes, Ordering::Relaxed);
        number
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::{super::definitions::Definition, *};
    use crate::{
        codec::cursor::Cursor,
        identity::Variant,
        symbols::{SymbolReader, SymbolWriter},
    };

    /// Adds series as one writer would code them. Their ordinals begin at `first`.
    fn add(postings: &Postings, series: &[(Labels, Variant)], first: usize) {
        let mut coded = Vec::new();
        let mut writer = SymbolWriter::default();
        series.iter().for_each(|(labels, _)| writer.put(&[labels.packed()], &mut coded));
        let mut symbols = Symbols::default();
        SymbolReader::default().take(&mut Cursor(&coded), series.len(), &mut symbols).unwrap();
        let series = (0..).zip(series).map(|(labels, &(_, variant))| {
            let id = Id { ordinal: first as u32 + labels, ..Id::MIN };
            let hash = u128::MAX / u128::from(id.ordinal + 1);
            Definition { id, first_ms: 0, variant, hash, shown: None, labels }
        });
        postings.add(&Definitions { tenant: "t".into(), symbols, series: series.collect() });
    }

    #[tokio::test]
    async fn rows_in_runs_are_spelt_and_selected_as_their_series_would_be() {
        let names = ["__name__", "a", "f3", "job", "le", "pod"];
        for seed in 0..40 {
            let random = &mut StdRng::seed_from_u64(seed);
            let fillers = [0, 5, 28, 40, 99, 2100][seed as usize % 6];
            let fillers = Vec::from_iter((0..fillers).map(|number| format!("f{number}")));
            let mut labels = Labels::from_pairs(fillers.iter().map(|name| (&**name, "0")));
            let postings = Postings::default();
            let mut all = Vec::new();
            let mut ends = vec![(0, 0)];
            for _ in 0..6 {
                let first = all.len();
                for _ in 0..random.random_range(1..if fillers.len() > 99 { 4 } else { 150 }) {
                    for _ in 0..*[1, 1, 1, 2, 9].choose(random).unwrap() {
                        let value = ["", "0", "1", "2"].choose(random).unwrap();
                        labels = labels.with(names.choose(random).unwrap(), value);
                    }
                    let bits = if random.random_bool(0.2) { random.random() } else { 0 };
                    all.push((labels.clone(), Variant::from_bits(bits)));
                }
                add(&postings, &all[first..], first);
                ends.push((all.len(), postings.end()));
            }

            let rows = Vec::from_iter(postings.all());
            assert!(rows.iter().map(|(id, _)| id.ordinal).eq(0..all.len() as u32));
            let mut speller = Speller::default();
            for (&(id, place), (labels, variant)) in rows.iter().zip(&all) {
                let row = postings.row(place);
                assert_eq!(unpack_stored(speller.spell(&postings, row)), ("t", labels.packed()));
                assert_eq!(row.variant(), *variant);
                assert_eq!(row.hash(), u128::MAX / u128::from(id.ordinal + 1));
            }
            for _ in 0..30 {
                let matchers = Vec::from_iter((0..random.random_range(0..3)).map(|_| {
                    let pattern = ["0", "1|2", ".+", "1|"].choose(random).unwrap();
                    Matcher::new(*names.choose(random).unwrap(), MatchOp::Regex, *pattern).unwrap()
                }));
                let mut bounds = [0, 1].map(|_| *ends.choose(random).unwrap());
                bounds.sort_unstable();
                let [(first, start), (after, end)] = bounds;
                let selector = ("t", &matchers[..], &KeySet::all());
                let (mut found, _) = postings.select_among(start..end, selector, None).await;
                found.sort_unstable();
                let passes = |&at: &usize| {
                    let value = |name| all[at].0.get(name).unwrap_or_default();
                    matchers.iter().all(|matcher| matcher.matches(value(matcher.name())))
                };
                let expected = Vec::from_iter((first..after).filter(passes).map(|at| rows[at]));
                assert_eq!(found, expected, "{seed} {matchers:?}");
            }
        }
    }

    #[test]
    fn a_bucket_of_a_pod_with_ten_labels_takes_under_60_bytes() {
        let series = Vec::from_iter((0..1200).map(|number| {
            let [le, pod] = [number % 12, number / 12].map(|value| value.to_string());
            let of_pod =
                ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"].map(|name| (name, &*pod));
            (Labels::from_pairs(of_pod).with("le", &le), Variant::NONE)
        }));
        let postings = Postings::default();
        add(&postings, &series, 0);
        assert!(4 * (postings.end() as usize) < 60 * series.len(), "{}", postings.end());
    }
}
