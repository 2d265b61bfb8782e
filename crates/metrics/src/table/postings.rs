//! The labels of series that are in no file yet, with an index of them.
//!
//! Each distinct label is kept once, and links the series that have it, newest first. A selector
//! follows the links of its rarest label. Writers look their labels up side by side, and take turns to
//! append. Readers take no lock that those need. A series shows here before its record is durable, which is harmless: no query or listing
//! shows a series without a sample.

mod remembered;

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use treering_core::{
    Key, KeySet, Labels, LabelsRef, MatchOp, Matcher, budget::Lock, re2::MatchPacer,
};

use self::remembered::Remembered;
use super::{
    definitions::{Definition, Definitions},
    fresh::Fresh,
    index::{Entries, Index, IndexWriter, Probe},
    prefetch::prefetch,
};
use crate::{
    id::Id,
    identity::{Variant, pack_stored, series_id, unpack_stored},
    life::Tick,
    source::Source,
    symbols::{Symbols, hash_of},
};

/// The index has a pair's number above four bits of its hash, so that a search seldom reads another pair.
const TAGS: u32 = 16;
const NONE: u32 = u32::MAX;
const SEGMENT_BITS: u32 = 12;
const SEGMENT_WORDS: usize = 1 << SEGMENT_BITS;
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
    fn link(&self, last: u32) {
        self.count.store(self.count.load(Ordering::Relaxed) + 1, Ordering::Relaxed);
        self.last.store(last, Ordering::Release);
    }
}

/// A series' row: its id, its first [`Tick`], its number of labels, its variant and its hash. Then each of its
/// pairs, with the row before it that has that pair.
#[derive(Clone, Copy)]
pub struct Row<'a>(&'a [AtomicU32]);

impl<'a> Row<'a> {
    const HEAD_WORDS: usize = 11;

    #[inline]
    fn word(self, at: usize) -> u32 {
        self.0[at].load(Ordering::Relaxed)
    }

    #[inline]
    pub fn id(self) -> Id {
        Id { family: self.word(0), group: self.word(1), ordinal: self.word(2) }
    }

    pub fn variant(self) -> Variant {
        Variant { form: self.word(5), source: Source(self.word(6)) }
    }

    /// The series' [`crate::identity::series_hash`].
    #[inline]
    pub fn hash(self) -> u128 {
        (7..11).fold(0, |hash, at| hash << 32 | u128::from(self.word(at)))
    }

    /// No sample is earlier.
    pub fn first_ms(self) -> i64 {
        Tick(self.word(3) as i32).first_ms()
    }

    #[inline]
    fn labels(self) -> impl Iterator<Item = [u32; 2]> + 'a {
        let labels = &self.0[Self::HEAD_WORDS..][..2 * self.word(4) as usize];
        labels
            .as_chunks::<2>()
            .0
            .iter()
            .map(|words| [words[0].load(Ordering::Relaxed), words[1].load(Ordering::Relaxed)])
    }
}

#[derive(Default)]
pub struct Postings {
    /// The rows. A place is a segment's number above a position in it, so later rows have higher ones.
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
        let end = self.end.load(Ordering::Acquire);
        let rows = self.segments.iter().flat_map(|(number, words)| {
            let next = move |&at: &usize| {
                Some(at + Row::HEAD_WORDS + 2 * Row(&words[at..]).word(4) as usize)
            };
            // No series is without labels, so a count of none ends a segment's rows.
            let is_row = move |&at: &usize| {
                at + Row::HEAD_WORDS < words.len() && Row(&words[at..]).word(4) > 0
            };
            let starts = std::iter::successors(Some(0), move |at| next(at).filter(is_row));
            starts.map(move |at| (Row(&words[at..]).id(), (number << SEGMENT_BITS | at) as u32))
        });
        rows.take_while(move |row| row.1 < end)
    }

    #[inline]
    pub fn row(&self, place: u32) -> Row<'_> {
        Row(&self.segments[(place >> SEGMENT_BITS) as usize][place as usize % SEGMENT_WORDS..])
    }

    /// Asks for the row that will be wanted some steps after the first of these.
    #[inline]
    pub fn look_ahead<'a, T>(rest: &[T], row: impl Fn(&T) -> (&'a Self, u32)) {
        if let Some((postings, place)) = rest.get(ROWS_AHEAD).map(row) {
            postings.row(place).0.iter().step_by(14).take(3).for_each(prefetch);
        }
    }

    /// Replaces `out` with a series' stored form, without its variant.
    #[inline]
    pub fn stored(&self, row: Row<'_>, out: &mut String) {
        out.clear();
        row.labels().for_each(|[pair, _]| out.push_str(&self.pair(pair).packed));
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
        places: std::ops::Range<u32>,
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
        let newer = |&pair: &u32| self.rows_with(pair).take_while(|&place| place >= places.start);
        for place in lists[0].iter().flat_map(newer).filter(|&place| place < places.end) {
            let row = self.row(place);
            looked_at += 1;
            let has_one_of = |list: &Vec<u32>| match list[..] {
                [only] => row.labels().any(|[pair, _]| pair == only),
                _ => row.labels().any(|[pair, _]| list.binary_search(&pair).is_ok()),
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

    /// The places of the rows that have a pair, newest first.
    fn rows_with(&self, pair: u32) -> impl Iterator<Item = u32> {
        let previous = move |place: u32| {
            self.row(place).labels().find(|label| label[0] == pair).map_or(NONE, |label| label[1])
        };
        chain(self.pair(pair).last.load(Ordering::Acquire), previous)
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
        let pairs = || row.labels().map(|[pair, _]| pair);
        let same = pairs().zip(&self.pairs).take_while(|(pair, last)| *pair == last.0).count();
        self.stored.truncate(self.pairs.get(same).map_or(usize::MAX, |last| last.1));
        self.pairs.truncate(same);
        for pair in pairs().skip(same) {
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
        for [pair, _] in row.labels().skip(1) {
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
    std::iter::successors(some(last), move |&number| some(previous(number)))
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
        let words_of = |series: &Definition| {
            Row::HEAD_WORDS + 2 * (1 + symbols.labels_of(series.labels).len())
        };
        let words: usize = series.iter().map(words_of).sum();
        SEGMENTS.with(|segments| segments.prepare(words.div_ceil(SEGMENT_WORDS)));

        let mut appender = self.appender.lock();
        let tenant_pair = appender.intern(self, &of_tenant);
        let mut place = 0;
        for series in series {
            let labels = symbols.labels_of(series.labels);
            place = appender.new_row(self, words_of(series));
            let (head, label_words) = self.row(place).0.split_at(Row::HEAD_WORDS);
            put_head(series, 1 + labels.len(), head);
            // A reader that meets the row before `end` has passed it only follows the link that led there.
            let link = |(number, pair): (u32, &Pair), [pair_word, previous]: &[AtomicU32; 2]| {
                pair_word.store(number, Ordering::Relaxed);
                previous.store(pair.last.load(Ordering::Relaxed), Ordering::Relaxed);
                pair.link(place);
            };
            let label_words = label_words.as_chunks().0;
            link(tenant_pair, &label_words[0]);
            for (&label, words) in labels.iter().zip(&label_words[1..]) {
                let intern = || appender.intern(self, symbols.packed(label));
                link(*pairs[label as usize].get_or_insert_with(intern), words);
            }
        }
        self.end.store(place + 1, Ordering::Release);
    }

    /// Finds most of the labels that have a pair. A look-up misses the cache in the index, the pair and
    /// its text, so each pass overlaps all labels' misses of one kind.
    fn look_up(&self, symbols: &Symbols) -> Vec<Found<'_>> {
        let entries = self.index.entries();
        let labels = (0..symbols.label_count() as u32).map(|label| symbols.packed(label));
        let hashes = Vec::from_iter(labels.clone().map(hash_of));
        hashes.iter().for_each(|&hash| entries.warm(probe(hash)));
        let guess = |&hash: &u32| {
            let number = Self::candidates(&entries, hash).next()?;
            prefetch(self.pair(number));
            Some((number, self.pair(number)))
        };
        let mut pairs = Vec::from_iter(hashes.iter().map(guess));
        for (_, pair) in pairs.iter().flatten() {
            pair.packed.as_bytes().first().into_iter().for_each(prefetch);
        }
        for (packed, guess) in labels.zip(&mut pairs) {
            guess.take_if(|(_, pair)| *pair.packed != *packed);
        }
        pairs
    }
}

#[inline]
fn put_head(
    &Definition { id, first_ms, variant, hash, .. }: &Definition,
    labels: usize,
    words: &[AtomicU32],
) {
    let head: [u32; Row::HEAD_WORDS] = [
        id.family,
        id.group,
        id.ordinal,
        Tick::of(first_ms).0 as u32,
        labels as u32,
        variant.form,
        variant.source.0,
        (hash >> 96) as u32,
        (hash >> 64) as u32,
        (hash >> 32) as u32,
        hash as u32,
    ];
    words.iter().zip(head).for_each(|(word, value)| word.store(value, Ordering::Relaxed));
}

/// What only the thread that appends may touch.
#[derive(Default)]
struct Appender {
    index: IndexWriter,
    next_place: u32,
    free_words: usize,
}

impl Appender {
    /// A row that is larger than a segment gets one of its own.
    fn new_row(&mut self, postings: &Postings, words: usize) -> u32 {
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
        postings.pair(name).link(pair);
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
