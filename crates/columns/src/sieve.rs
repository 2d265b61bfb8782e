//! Filters that rule a block of text out of a substring search, and never wrongly.
//!
//! A needle's ends need not be the ends of a token, so whole tokens cannot be the keys. Instead:
//!
//! - *Words* enter by their 4-byte windows. Templates have each word once, so this is cheap.
//! - *Ids*, the long runs that mix letters and digits, enter by their first 12 bytes. The block
//!   also notes its longest id. A needle at least that long can only match from an id's start.
//!   An id longer than 32 bytes enters again every 20 bytes, so that any 32 hold a key.
//!
//! Id keys are dealt into lanes that are stored apart, so a search reads a fraction of them.

use hashbrown::HashSet;
use treering_core::Result;

use crate::{
    Filter,
    needle::{is_mixed, is_word},
    token_hash,
};

const ID_LANES: usize = 4;
const WORD_LANE: usize = ID_LANES;
pub const LANES: usize = ID_LANES + 1;

const ID_KEY_BYTES: usize = 12;
const ID_STRIDE_BYTES: usize = 20;
const LONG_ID_BYTES: usize = ID_KEY_BYTES + ID_STRIDE_BYTES;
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
    pub(crate) fn of_ids(rows: &[&[u8]]) -> Self {
        let (mut sieve, mut keys) = (Self::default(), <[Vec<u64>; ID_LANES]>::default());
        for (_, id) in rows.iter().flat_map(|row| ids(row)) {
            sieve.longest_id = sieve.longest_id.max(id.len() as u32);
            let keyed = if id.len() > LONG_ID_BYTES { id } else { &id[..ID_KEY_BYTES] };
            for window in keyed.windows(ID_KEY_BYTES).step_by(ID_STRIDE_BYTES) {
                let (lane, hash) = id_key(window);
                keys[lane].push(hash);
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
            let window = text.get(start..start + ID_KEY_BYTES)?;
            if let Some(gap) = window.iter().rposition(|&byte| !is_alphanumeric(byte)) {
                start += gap + 1;
                continue;
            }
            let rest = &text[start + ID_KEY_BYTES..];
            let more = rest.iter().position(|&byte| !is_alphanumeric(byte)).unwrap_or(rest.len());
            let (at, run) = (start, &text[start..start + ID_KEY_BYTES + more]);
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

fn id_key(window: &[u8]) -> (usize, u64) {
    let hash = token_hash(window, 0);
    (hash as usize % ID_LANES, hash)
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
    /// The length of the id that the needle starts with, and the keys of its first windows.
    leading: Option<(usize, Vec<(usize, u64)>)>,
    /// The length and key of the longest id that starts inside the needle.
    bounded: Option<(usize, (usize, u64))>,
}

enum Question<'a> {
    /// The block has no id long enough.
    Settled,
    AnyId(&'a [(usize, u64)]),
    AllGrams,
}

impl Probe {
    pub fn new(needle: &[u8]) -> Self {
        let leading = ids(needle).next().filter(|&(at, _)| at == 0).map(|(_, id)| {
            (id.len(), id.windows(ID_KEY_BYTES).take(ID_STRIDE_BYTES).map(id_key).collect())
        });
        let bounded = ids(needle).filter(|&(at, _)| at > 0).max_by_key(|(_, id)| id.len());
        let bounded = bounded.map(|(_, id)| (id.len(), id_key(&id[..ID_KEY_BYTES])));
        Self { grams: grams(needle).collect(), leading, bounded }
    }

    fn question(&self, longest_id: u32) -> Question<'_> {
        let longest = longest_id as usize;
        match (&self.bounded, &self.leading) {
            (Some((length, _)), _) | (_, Some((length, _))) if *length > longest => {
                Question::Settled
            }
            (Some((_, key)), _) => Question::AnyId(std::slice::from_ref(key)),
            (_, Some((length, keys))) if *length == longest => Question::AnyId(&keys[..1]),
            (_, Some((length, keys))) if *length >= LONG_ID_BYTES => Question::AnyId(keys),
            _ => Question::AllGrams,
        }
    }

    /// Which lanes [`Self::admits`] looks at, for a block with this longest id.
    pub fn lanes(&self, longest_id: u32) -> [bool; LANES] {
        let mut lanes = [false; LANES];
        match self.question(longest_id) {
            Question::Settled => {}
            Question::AnyId(keys) => keys.iter().for_each(|&(lane, _)| lanes[lane] = true),
            Question::AllGrams => lanes[WORD_LANE] = !self.grams.is_empty(),
        }
        lanes
    }

    /// Whether the block may hold the needle.
    pub fn admits(&self, longest_id: u32, lanes: [&[u8]; LANES]) -> Result<bool> {
        match self.question(longest_id) {
            Question::Settled => Ok(false),
            Question::AnyId(keys) => {
                for &(lane, hash) in keys.iter().filter(|&&(lane, _)| !lanes[lane].is_empty()) {
                    if Filter::decode(&mut { lanes[lane] })?.may_contain(hash) {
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
