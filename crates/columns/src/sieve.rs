//! Filters that rule a block of text out of a substring search, and never wrongly.
//!
//! A needle's ends need not be the ends of a token, so whole tokens cannot be the keys. Instead:
//!
//! - *Words* enter by their 4-byte windows. Templates have each word once, so this is cheap.
//! - *Ids*, the long runs that mix letters and digits, enter by their minimizers: of every 16
//!   bytes, the 7 with the least hash. Any 16 bytes of an id thus name one key, wherever they lie.
//!   A blob has one for every 32 bytes, and an id too short for that enters by its start.
//!
//! Id keys are dealt into lanes that are stored apart, so a search reads a fraction of them.

use hashbrown::HashSet;
use treering_core::Result;

use crate::{
    Filter, Strings,
    needle::{is_mixed, is_word},
    token_hash,
};

const ID_LANES: usize = 4;
const WORD_LANE: usize = ID_LANES;
pub const LANES: usize = ID_LANES + 1;

/// The last group of a UUID.
const MIN_ID_BYTES: usize = 12;
/// A longer id is a blob.
const MAX_ID_BYTES: usize = 40;
const ID_SPAN_BYTES: usize = 16;
const BLOB_SPAN_BYTES: usize = 32;
const MINIMIZER_BYTES: usize = 7;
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
}

impl Sieve {
    /// Filters that rule out ids alone.
    pub fn of_ids(rows: &Strings) -> Self {
        let (mut sieve, mut keys) = (Self::default(), <[Vec<u64>; ID_LANES]>::default());
        let mut add = |key| keys[lane_of(key)].push(key);
        let mut previous: &[u8] = &[];
        for row in rows.iter() {
            for (at, id) in ids(row) {
                sieve.longest_id = sieve.longest_id.max(id.len() as u32);
                if id.len() < ID_SPAN_BYTES || row[..at].ends_with(b"-") {
                    add(start_key(id));
                }
                if std::mem::replace(&mut previous, id) != id {
                    let span =
                        if id.len() > MAX_ID_BYTES { BLOB_SPAN_BYTES } else { ID_SPAN_BYTES };
                    minimizers(id, span, &mut add);
                }
            }
        }
        for (keys, lane) in keys.iter_mut().zip(&mut sieve.lanes).filter(|(k, _)| !k.is_empty()) {
            Filter::encode(keys, lane);
        }
        sieve
    }

    pub(crate) fn add_words<'a>(
        &mut self,
        texts: impl Iterator<Item = &'a [u8]>,
        encoded_bytes: usize,
    ) {
        let most = ALWAYS_GRAMS.max(encoded_bytes / BYTES_PER_GRAM);
        let (mut distinct, mut seen_words) = (HashSet::new(), HashSet::new());
        let words =
            texts.flat_map(|text| text.split(|b| b.is_ascii() && !b.is_ascii_alphanumeric()));
        for word in words.filter(|word| word.len() >= GRAM_BYTES && seen_words.insert(*word)) {
            distinct.extend(grams(word));
            if distinct.len() > most {
                return;
            }
        }
        Filter::encode(&mut distinct.into_iter().collect(), &mut self.lanes[WORD_LANE]);
    }
}

/// The runs of letters and digits that have both and are long enough, and where each starts.
fn ids(text: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let mut start = 0;
    std::iter::from_fn(move || {
        loop {
            // Looking from a window's far end skips most of the text.
            let window = text.get(start..start + MIN_ID_BYTES)?;
            if let Some(gap) = window.iter().rposition(|&byte| !is_alphanumeric(byte)) {
                start += gap + 1;
                continue;
            }
            let rest = &text[start + MIN_ID_BYTES..];
            let more = rest.iter().position(|&byte| !is_alphanumeric(byte)).unwrap_or(rest.len());
            let (at, run) = (start, &text[start..start + MIN_ID_BYTES + more]);
            start += run.len() + 1;
            if run.iter().any(u8::is_ascii_digit) && run.iter().any(u8::is_ascii_alphabetic) {
                return Some((at, run));
            }
        }
    })
}

/// A table has no branch to mispredict on random ids.
#[inline(always)]
fn is_alphanumeric(byte: u8) -> bool {
    static TABLE: [bool; 256] = {
        let (mut table, mut byte) = ([false; 256], 0);
        while byte < 256 {
            table[byte] = (byte as u8).is_ascii_alphanumeric();
            byte += 1;
        }
        table
    };
    TABLE[usize::from(byte)]
}

fn lane_of(key: u64) -> usize {
    key as usize % ID_LANES
}

fn start_key(id: &[u8]) -> u64 {
    token_hash(&id[..MIN_ID_BYTES], 0)
}

/// Gives the key of every `span` bytes of `id`, once for each stretch that shares it.
#[inline]
fn minimizers(id: &[u8], span: usize, mut give: impl FnMut(u64)) {
    const MOST_WINDOWS: usize = BLOB_SPAN_BYTES.next_power_of_two();
    let windows = span - MINIMIZER_BYTES + 1;
    // A window's rank has its position in the low byte, so one `min` finds both.
    let (mut ranks, mut recent, mut least) = ([u64::MAX; MOST_WINDOWS], 0u64, u64::MAX);
    for (end, &byte) in id.iter().enumerate() {
        recent = recent << 8 | u64::from(byte);
        let Some(at) = end.checked_sub(MINIMIZER_BYTES - 1) else { continue };
        let rank = (recent << 8).wrapping_mul(0x9e37_79b9_7f4a_7c15) | u64::from(at as u8);
        ranks[at % MOST_WINDOWS] = rank;
        let before = least;
        least = least.min(rank);
        if usize::from((at as u8).wrapping_sub(least as u8)) >= windows {
            least =
                (at + 1 - windows..=at).fold(rank, |least, at| least.min(ranks[at % MOST_WINDOWS]));
        }
        if at + 1 == windows || at + 1 > windows && least != before {
            give(token_hash(&(least >> 8).to_le_bytes(), 0));
        }
    }
}

/// The windows that lie whole in fixed text or a word variable, wherever they occur.
fn grams(text: &[u8]) -> impl Iterator<Item = u64> {
    let is_gram =
        |gram: &&[u8]| is_word(gram) || is_mixed(gram) && !gram.iter().all(u8::is_ascii_hexdigit);
    text.windows(GRAM_BYTES).filter(is_gram).map(|gram| token_hash(gram, 0))
}

/// What one needle asks of sieves.
pub struct Probe {
    grams: Vec<u64>,
    longest_id: usize,
    /// A block whose longest id is at most the first has one of the keys, if it has the needle.
    /// The most telling come first.
    id_keys: Vec<(usize, Vec<u64>)>,
}

enum Question<'a> {
    /// The block has no id long enough.
    Settled,
    AnyId(&'a [u64]),
    AllGrams,
}

impl Probe {
    pub fn new(needle: &[u8]) -> Self {
        let mut ids: Vec<_> = ids(needle).collect();
        ids.sort_by_key(|(_, id)| std::cmp::Reverse(id.len()));
        let mut id_keys = Vec::new();
        for &(at, id) in &ids {
            // An id's start is often a constant or a time.
            let end_key = |span| {
                let mut key = None;
                minimizers(&id[id.len().saturating_sub(span)..], span, |own| key = Some(own));
                key
            };
            let is_whole = at > 0 && at + id.len() < needle.len();
            let up_to = |longest| if is_whole { usize::MAX } else { longest };
            match (end_key(ID_SPAN_BYTES), end_key(BLOB_SPAN_BYTES)) {
                (_, Some(blob)) if id.len() > MAX_ID_BYTES => {
                    id_keys.push((usize::MAX, vec![blob]))
                }
                (Some(key), blob) => {
                    id_keys.push((up_to(MAX_ID_BYTES), vec![key]));
                    id_keys.extend(blob.map(|blob| (usize::MAX, vec![key, blob])));
                }
                (None, _) => id_keys.push((up_to(id.len()), vec![start_key(id)])),
            }
            if needle[..at].ends_with(b"-") {
                id_keys.push((usize::MAX, vec![start_key(id)]));
            }
        }
        let longest_id = ids.first().map_or(0, |(_, id)| id.len());
        Self { grams: grams(needle).collect(), longest_id, id_keys }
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
            Question::AnyId(keys) => keys.iter().for_each(|&key| lanes[lane_of(key)] = true),
            Question::AllGrams => lanes[WORD_LANE] = !self.grams.is_empty(),
        }
        lanes
    }

    /// Whether the block may hold the needle.
    pub fn admits(&self, longest_id: u32, lanes: [&[u8]; LANES]) -> Result<bool> {
        match self.question(longest_id) {
            Question::Settled => Ok(false),
            Question::AnyId(keys) => {
                for &key in keys.iter().filter(|&&key| !lanes[lane_of(key)].is_empty()) {
                    if Filter::decode(&mut { lanes[lane_of(key)] })?.may_contain(key) {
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
