//! Filters that rule a block of text out of a substring search, and never wrongly.
//!
//! A needle's ends need not be the ends of a token, so whole tokens cannot be the keys. Instead:
//!
//! - *Words* enter by their 4-byte windows. Templates have each word once, so this is cheap.
//! - *Ids*, the long runs that mix letters and digits, enter by their minimizers: of every 16
//!   bytes, the 7 with the least hash. Any 16 bytes of an id thus name one key, wherever they lie.
//!   A blob has one for every 32 bytes, and an id too short for that enters by its start.
//!
//! Keys are of lower case. Id keys are dealt into lanes that are stored apart, so a search reads a fraction of them.

use hashbrown::HashSet;
use treering_core::Result;

use crate::{
    Filter, Numbers, Strings,
    classes::Classes,
    needle::{is_mixed, is_word},
    token_hash,
};

const ID_LANES: usize = 4;
const WORD_LANE: usize = ID_LANES;
pub const LANES: usize = ID_LANES + 1;

/// The last group of a UUID, and the shortest run that [`Classes::each_id`] gives.
const MIN_ID_BYTES: usize = 12;
/// A longer id is a blob.
const MAX_ID_BYTES: usize = 40;
const ID_SPAN_BYTES: usize = 16;
const BLOB_SPAN_BYTES: usize = 32;
const MINIMIZER_BYTES: usize = 7;
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
/// The only letters outside ASCII that are a case of one inside.
const RARE_CASES: [&str; 2] = ["\u{17f}", "\u{212a}"];
/// An id of this length, or one that follows a dash, is also keyed for an index of many blocks.
const LONG_ID_BYTES: usize = 32;
const LONG_MINIMIZER_BYTES: usize = 16;
/// A search reads fewest bytes at this size: those of one lane, and of one block in 128 by mistake.
const ID_KEY_BITS: usize = 7;
const RECENT_IDS: usize = 256;
const GRAM_BYTES: usize = 4;
/// The word filter is left out if it would have more keys than this, and more than one for
/// every `BYTES_PER_GRAM` of the encoded text.
const ALWAYS_GRAMS: usize = 4096;
const BYTES_PER_GRAM: usize = 25;

/// One block's filters.
#[derive(Clone, Debug, Default)]
pub struct Sieve {
    /// An empty id lane has no keys. An empty word lane rules nothing out.
    pub lanes: [Vec<u8>; LANES],
    pub longest_id: u32,
    /// See [`long_id_keys`].
    pub long_ids: Vec<u32>,
    /// Only [`crate::Encoder::text`] looks for them.
    pub numbers: Option<Numbers>,
}

/// Collects the keys of rows' ids.
pub(crate) struct IdKeys<'a> {
    longest: usize,
    lanes: [Vec<u64>; ID_LANES],
    /// Neighbouring lines share ids, which need to be keyed only once.
    recent: [(u64, &'a [u8]); RECENT_IDS],
    ranks: Vec<u64>,
    lower: Vec<u8>,
    long_ids: Vec<u32>,
}

impl<'a> IdKeys<'a> {
    pub fn new() -> Self {
        Self {
            longest: Default::default(),
            lanes: Default::default(),
            recent: [(0, &[]); RECENT_IDS],
            ranks: Default::default(),
            lower: Default::default(),
            long_ids: Default::default(),
        }
    }

    #[inline]
    pub fn add(&mut self, row: &'a [u8], classes: &Classes) {
        let mut add = |key| self.lanes[lane_of(key)].push(key);
        classes.each_id(|place| {
            let id = &row[place.clone()];
            self.longest = self.longest.max(id.len());
            let lower = &mut self.lower;
            let follows_dash = row[..place.start].ends_with(b"-");
            lower.clear();
            lower.extend_from_slice(id);
            // Digits have this bit too.
            lower.iter_mut().for_each(|byte| *byte |= 0x20);
            if id.len() < ID_SPAN_BYTES || follows_dash {
                let key = start_key(lower);
                add(key);
                self.long_ids.extend(follows_dash.then_some(shorten(key)));
            }
            let end = id.last_chunk().map_or(0, |end| u64::from_le_bytes(*end));
            let recent = &mut self.recent[(end.wrapping_mul(SPREAD) >> 56) as usize % RECENT_IDS];
            if std::mem::replace(recent, (end, id)) != (end, id) {
                // The usual lengths get code of their own, without loops.
                if let Some(id) = lower.as_array::<ID_SPAN_BYTES>() {
                    return minimizers(id, ID_SPAN_BYTES, &mut [0; ID_SPAN_BYTES])
                        .for_each(&mut add);
                } else if let Some(id) = lower.as_array::<LONG_ID_BYTES>() {
                    minimizers(id, ID_SPAN_BYTES, &mut [0; LONG_ID_BYTES]).for_each(&mut add);
                } else {
                    let span =
                        if id.len() > MAX_ID_BYTES { BLOB_SPAN_BYTES } else { ID_SPAN_BYTES };
                    self.ranks.resize(id.len(), 0);
                    minimizers(lower, span, &mut self.ranks).for_each(&mut add);
                }
                self.long_ids.extend(long_minimizers(lower));
            }
        });
    }

    pub fn finish(self) -> Sieve {
        let mut sieve =
            Sieve { longest_id: self.longest as u32, long_ids: self.long_ids, ..Sieve::default() };
        for (keys, lane) in self.lanes.iter().zip(&mut sieve.lanes) {
            if !keys.is_empty() {
                Filter::encode_about(keys, count_distinct(keys), ID_KEY_BITS, lane);
            }
        }
        sieve
    }
}

impl Sieve {
    /// Filters that rule out ids alone.
    pub fn of_ids(rows: &Strings) -> Self {
        let mut keys = IdKeys::new();
        let mut classes = Classes::default();
        for row in rows.iter() {
            classes.read(row);
            keys.add(row, &classes);
        }
        keys.finish()
    }

    pub(crate) fn add_words<'a>(
        &mut self,
        texts: impl Iterator<Item = &'a [u8]>,
        encoded_bytes: usize,
    ) {
        let most = ALWAYS_GRAMS.max(encoded_bytes / BYTES_PER_GRAM);
        let mut distinct = HashSet::new();
        let mut seen_words = HashSet::new();
        let words =
            texts.flat_map(|text| text.split(|b| b.is_ascii() && !b.is_ascii_alphanumeric()));
        let words = words.filter(|word| word.len() >= GRAM_BYTES || !word.is_ascii());
        for word in words.filter(|word| seen_words.insert(*word)) {
            distinct.extend(grams(word, Case::Folded));
            if distinct.len() > most {
                return;
            }
        }
        Filter::encode(&mut distinct.into_iter().collect(), &mut self.lanes[WORD_LANE]);
    }
}

/// An estimate, from how many places of a table no key falls in. It is seldom 1% off.
fn count_distinct(keys: &[u64]) -> usize {
    let places = (8 * keys.len()).next_power_of_two().max(1 << 15);
    let mut table = vec![0u64; places / 64];
    for place in keys.iter().map(|&key| shorten(key) as usize & (places - 1)) {
        table[place / 64] |= 1 << (place % 64);
    }
    let free: u32 = table.iter().map(|word| word.count_zeros()).sum();
    (places as f64 * (places as f64 / f64::from(free)).ln()) as usize
}

fn lane_of(key: u64) -> usize {
    key as usize % ID_LANES
}

fn start_key(id: &[u8]) -> u64 {
    token_hash(&id[..MIN_ID_BYTES], 0)
}

fn shorten(key: u64) -> u32 {
    (key >> 32) as u32
}

/// Keys that tell a text's trace ids and UUIDs from a hundred million others, which a sieve's cannot.
/// A text that contains this one has all of them.
pub fn long_id_keys(text: &[u8]) -> Vec<u32> {
    let mut keys = IdKeys::new();
    let mut classes = Classes::default();
    classes.read(text);
    keys.add(text, &classes);
    keys.long_ids
}

/// Of every [`LONG_ID_BYTES`] of `id`, a key for the [`LONG_MINIMIZER_BYTES`] that rank least.
#[inline]
fn long_minimizers(id: &[u8]) -> impl Iterator<Item = u32> {
    let rank = |part: &[u8; LONG_MINIMIZER_BYTES]| {
        let both = u128::from_le_bytes(*part);
        ((both as u64).wrapping_mul(SPREAD).rotate_left(32) ^ (both >> 64) as u64)
            .wrapping_mul(SPREAD)
    };
    // A part that ranks least stays so until it leaves the span, or a lesser one enters.
    let mut least = None::<(u64, usize)>;
    id.windows(LONG_ID_BYTES).enumerate().filter_map(move |(start, span)| {
        let mut parts = span.array_windows().enumerate().map(|(at, part)| (rank(part), start + at));
        let before = least;
        least = match before.filter(|minimizer| minimizer.1 >= start) {
            Some(kept) => parts.next_back().min(Some(kept)),
            None => parts.min(),
        };
        let (rank, _) =
            least.filter(|minimizer| before.is_none_or(|before| before.0 != minimizer.0))?;
        Some(shorten(token_hash(&rank.to_le_bytes(), 0)))
    })
}

/// The key of every `span` bytes of `id`, once for each stretch that shares it. `ranks` is as long as `id`.
#[inline(always)]
fn minimizers(id: &[u8], span: usize, ranks: &mut [u64]) -> impl Iterator<Item = u64> {
    let mut recent = 0;
    for (rank, &byte) in ranks.iter_mut().zip(id) {
        recent = (recent | u64::from(byte)) << 8;
        *rank = recent.wrapping_mul(SPREAD);
    }
    let mut ranks = &mut ranks[MINIMIZER_BYTES - 1..];
    // Each becomes the least of twice as many as before, which takes no branch on random bytes.
    let windows = span - MINIMIZER_BYTES + 1;
    let mut covered = 1;
    while covered < windows {
        let reach = covered.min(windows - covered);
        let count = ranks.len().saturating_sub(reach);
        (0..count).for_each(|at| ranks[at] = ranks[at].min(ranks[at + reach]));
        ranks = &mut ranks[..count];
        covered += reach;
    }
    let mut kept = 0;
    let mut before = 1;
    for at in 0..ranks.len() {
        let rank = ranks[at];
        ranks[kept] = rank;
        kept += usize::from(std::mem::replace(&mut before, rank) != rank);
    }
    ranks[..kept].iter().map(|least| token_hash(&(least >> 8).to_le_bytes(), 0))
}

/// The windows that lie whole in fixed text or a word variable, wherever they occur.
fn grams(text: &[u8], case: Case) -> impl Iterator<Item = u64> {
    let grams = text.array_windows::<GRAM_BYTES>().filter(move |gram| {
        // A capital T is the only letter that can keep a window out.
        let gram = &if case == Case::Any {
            gram.map(|letter| letter.to_ascii_uppercase())
        } else {
            **gram
        };
        is_word(gram) || is_mixed(gram) && !gram.iter().all(u8::is_ascii_hexdigit)
    });
    let grams = grams.map(move |gram| match case {
        Case::Kept => token_hash(gram, 0),
        _ => token_hash(&gram.map(|letter| letter.to_ascii_lowercase()), 0),
    });
    let rare = RARE_CASES.map(str::as_bytes).into_iter().filter(move |letter| {
        case != Case::Kept && !text.is_ascii() && memchr::memmem::find(text, letter).is_some()
    });
    grams.chain(rare.map(|letter| token_hash(letter, 0)))
}

/// How a probe treats the case of ASCII letters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Case {
    /// Case matters, and the sieve is of format 1 or 2, whose keys keep it.
    Kept,
    /// Case matters, and the sieve's keys are of lower case.
    Folded,
    /// Case does not matter, and the sieve's keys are of lower case.
    Any,
}

/// What one needle asks of sieves.
pub struct Probe {
    grams: Vec<u64>,
    longest_id: usize,
    /// A block whose longest id is at most the first has all keys of one of the sets, if it has the needle.
    /// The most telling come first.
    id_keys: Vec<(usize, Vec<Vec<u64>>)>,
}

enum Question<'a> {
    /// The block has no id long enough.
    Settled,
    AnyId(&'a [Vec<u64>]),
    AllGrams,
}

impl Probe {
    pub fn new(needle: &[u8], case: Case) -> Self {
        let grams = grams(needle, case).collect();
        let lower = needle.to_ascii_lowercase();
        let needle = if case == Case::Kept { needle } else { &lower };
        let mut ids = Vec::new();
        let mut classes = Classes::default();
        classes.read(needle);
        classes.each_id(|place| ids.push((place.start, &needle[place])));
        ids.sort_by_key(|(_, id)| std::cmp::Reverse(id.len()));
        let mut id_keys = Vec::new();
        for &(at, id) in &ids {
            // An id's start is often a constant or a time. Other keys in the last one's lane cost no read.
            let end_key = |span| {
                let mut keys = Vec::from_iter(minimizers(id, span, &mut vec![0; id.len()]));
                let lane = lane_of(*keys.last()?);
                keys.retain(|&key| lane_of(key) == lane);
                Some(keys)
            };
            let is_whole = at > 0 && at + id.len() < needle.len();
            let up_to = |longest| if is_whole { usize::MAX } else { longest };
            match (end_key(ID_SPAN_BYTES), end_key(BLOB_SPAN_BYTES)) {
                (_, Some(blob)) if id.len() > MAX_ID_BYTES => {
                    id_keys.push((usize::MAX, vec![blob]))
                }
                (Some(key), blob) => {
                    id_keys.push((up_to(MAX_ID_BYTES), vec![key.clone()]));
                    id_keys.extend(blob.map(|blob| (usize::MAX, vec![key, blob])));
                }
                (None, _) => id_keys.push((up_to(id.len()), vec![vec![start_key(id)]])),
            }
            if needle[..at].ends_with(b"-") {
                id_keys.push((usize::MAX, vec![vec![start_key(id)]]));
            }
        }
        let longest_id = ids.first().map_or(0, |(_, id)| id.len());
        Self { grams, longest_id, id_keys }
    }

    pub fn has_id(&self) -> bool {
        self.longest_id > 0
    }

    fn question(&self, longest_id: u32) -> Question<'_> {
        let longest = longest_id as usize;
        match self.id_keys.iter().find(|(up_to, _)| longest <= *up_to) {
            _ if self.longest_id > longest => Question::Settled,
            Some((_, keys)) => Question::AnyId(keys),
            None => Question::AllGrams,
        }
    }

    /// Which lanes [`Self::admits`] looks at, for a block with this longest id.
    pub fn lanes(&self, longest_id: u32) -> [bool; LANES] {
        let mut lanes = [false; LANES];
        match self.question(longest_id) {
            Question::Settled => {}
            Question::AnyId(keys) => keys.iter().for_each(|set| lanes[lane_of(set[0])] = true),
            Question::AllGrams => lanes[WORD_LANE] = !self.grams.is_empty(),
        }
        lanes
    }

    /// Whether the block may hold the needle.
    pub fn admits(&self, longest_id: u32, lanes: [&[u8]; LANES]) -> Result<bool> {
        match self.question(longest_id) {
            Question::Settled => Ok(false),
            Question::AnyId(keys) => {
                for set in keys.iter().filter(|set| !lanes[lane_of(set[0])].is_empty()) {
                    let filter = Filter::decode(&mut { lanes[lane_of(set[0])] })?;
                    if set.iter().all(|&key| filter.may_contain(key)) {
                        return Ok(true);
                    }
                }
                Ok(false)
            }
            Question::AllGrams if lanes[WORD_LANE].is_empty() => Ok(true),
            Question::AllGrams => {
                let filter = Filter::decode(&mut { lanes[WORD_LANE] })?;
                Ok(self.grams.iter().all(|&gram| filter.may_contain(gram)))
            }
        }
    }
}
