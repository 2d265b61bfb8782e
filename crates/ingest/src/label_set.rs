//! Collects labels in any order and packs them, reusing its buffers from record to record.

use std::{collections::BTreeMap, ops::Range};

use treering_core::{Error, Labels, LabelsRef, Reason, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// As they are given, before empty and repeated ones are left out. Both are far past what any record
/// may have, and bound the memory that reading one takes.
const MAX_GIVEN: usize = 1 << 16;
pub(crate) const MAX_GIVEN_BYTES: usize = 4 << 20;
/// Room for most label sets. A small request would otherwise spend a tenth of its time growing buffers.
pub(crate) const USUAL_BYTES: usize = 512;
const USUAL_COUNT: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct LabelSet {
    text: String,
    pairs: Vec<Pair>,
    /// Places in `pairs`, by name. Records in a row mostly have the same names, and so this order.
    order: Vec<usize>,
    joined: String,
    packed: String,
    has_clash: bool,
    /// The origin of the labels added next.
    pub origin: Origin,
}

#[derive(Clone)]
struct Pair {
    /// The name's first bytes, which settle most comparisons.
    head: u64,
    name: Range<usize>,
    value: Range<usize>,
    /// The name as it was sent.
    key: Range<usize>,
    origin: Origin,
    /// Zero for a string, and otherwise a number for the type and nesting that it was sent with.
    kind: u32,
}

/// What a label describes. Of those that share a name, the first in this order keeps it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    #[default]
    Record,
    Scope,
    Resource,
}

/// What becomes of labels that share a name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Clash {
    LastWins,
    /// The values are joined with `;`, in the order of their names as they were sent.
    Join,
    /// One keeps it. Another value gets `scope_` or `resource_` before it, or `_2`, `_3`… after.
    Rename,
    /// As `Rename`, but of the values of one key, the first that was sent keeps it and not the least.
    RenameInOrder,
}

impl LabelSet {
    pub fn len(&self) -> usize {
        self.pairs.len()
    }

    /// Never zero for a label, and with the empty and repeated ones that packing leaves out.
    pub fn given_bytes(&self) -> usize {
        self.text.len() + self.pairs.len()
    }

    /// Whoever adds as many labels as a sender gives asks this after each.
    #[inline]
    pub fn check_size(&self) -> Result<()> {
        if self.pairs.len() <= MAX_GIVEN && self.text.len() <= MAX_GIVEN_BYTES {
            return Ok(());
        }
        Err(Error::TooLarge(format!(
            "a record has more than {MAX_GIVEN} labels and attributes, or {MAX_GIVEN_BYTES} bytes of them"
        )))
    }

    /// Why a record is refused whose labels could not be read into this.
    pub fn reason(&self) -> Reason {
        if self.check_size().is_ok() { Reason::Malformed } else { Reason::TooLarge }
    }

    /// Drops the labels added since there were `len`.
    pub fn truncate(&mut self, len: usize) {
        if let Some(first_dropped) = self.pairs.get(len) {
            self.text.truncate(first_dropped.name.start);
        }
        self.pairs.truncate(len);
    }

    pub fn clear(&mut self) {
        self.truncate(0);
    }

    pub fn push(&mut self, name: &str, value: &str) {
        self.push_with(|text| text.push_str(name), |text| text.push_str(value));
    }

    /// Adds a label whose name and value are each appended to a buffer.
    #[inline]
    pub fn push_with(&mut self, name: impl FnOnce(&mut String), value: impl FnOnce(&mut String)) {
        if self.pairs.capacity() == 0 {
            self.pairs.reserve(USUAL_COUNT);
            self.text.reserve(2 * USUAL_BYTES);
            self.packed.reserve(USUAL_BYTES);
        }
        let start = self.text.len();
        name(&mut self.text);
        let middle = self.text.len();
        value(&mut self.text);
        let head = head_of(&self.text.as_bytes()[start..middle]);
        let name = start..middle;
        let value = middle..self.text.len();
        let origin = self.origin;
        self.pairs.push(Pair { head, key: name.clone(), name, value, origin, kind: 0 });
    }

    /// Adds a label whose name is `key` with `_` for all but letters and digits.
    #[inline]
    pub fn push_key(&mut self, key: &str, value: impl FnOnce(&mut String)) {
        self.push_with(|name| push_sanitized(name, key), value);
        let start = self.text.len();
        let last = self.pairs.len() - 1;
        self.text.push_str(key);
        self.pairs[last].key = start..self.text.len();
    }

    /// Notes that the last label's value was no plain string.
    #[inline]
    pub fn mark_kind(&mut self, kind: u32) {
        self.pairs.last_mut().into_iter().for_each(|pair| pair.kind = kind);
    }

    /// A hash of what the labels lose as they are packed, apart from the spelling of the keys that
    /// are `usual`. It is zero if they lose nothing, and part of a stored line's identity.
    #[inline]
    pub fn dropped(&self, usual: impl Fn(&[u8]) -> bool) -> u64 {
        let of_pair = |pair: &Pair| {
            let key = &self.text.as_bytes()[pair.key.clone()];
            let is_plain = pair.kind == 0 && (key == self.name(pair) || usual(key));
            if is_plain || pair.value.is_empty() {
                0
            } else {
                xxh3_64_with_seed(key, pair.kind.into())
            }
        };
        self.pairs.iter().map(of_pair).fold(0, u64::wrapping_add)
    }

    /// Hashes what only finer identities cover: attributes that have no value, and which
    /// ones were of a scope or resource.
    #[inline]
    pub fn also_dropped(&self) -> u64 {
        let is_lossy = |pair: &&Pair| pair.value.is_empty() || pair.origin != Origin::Record;
        // A protocol's own fields have one origin, and an encoding may leave out an empty one.
        let attributes = self.pairs.iter().filter(|pair| pair.key != pair.name).filter(is_lossy);
        let of_pair = |pair: &Pair| {
            let form = 1 + 2 * pair.origin as u64 + u64::from(pair.value.is_empty());
            xxh3_64_with_seed(
                &self.text.as_bytes()[pair.key.clone()],
                form << 32 | u64::from(pair.kind),
            )
        };
        attributes.map(of_pair).fold(0, u64::wrapping_add)
    }

    /// The labels as they were last packed.
    pub fn packed(&self) -> LabelsRef<'_> {
        LabelsRef::from_packed(&self.packed)
    }

    /// The last value given for `name`, unless it is empty.
    #[inline]
    pub fn get(&self, name: &str) -> Option<&str> {
        let is_named =
            |pair: &&Pair| pair.name.len() == name.len() && self.name(pair) == name.as_bytes();
        let pair = self.pairs.iter().rfind(is_named)?;
        Some(&self.text[pair.value.clone()]).filter(|value| !value.is_empty())
    }

    /// The value of the first of `names` that has one.
    #[inline]
    pub fn first_of(&self, names: &[&str]) -> Option<&str> {
        let bit = |length: usize, first: u8| 1u64 << ((7 * length + usize::from(first)) % 64);
        let of_pair = |pair: &Pair| bit(pair.name.len(), (pair.head >> 56) as u8);
        let present = self.pairs.iter().map(of_pair).fold(0, |all, bit| all | bit);
        let mut likely =
            names.iter().filter(|name| present & bit(name.len(), name.as_bytes()[0]) != 0);
        likely.find_map(|name| self.get(name))
    }

    /// Whether labels shared a name when they were last packed.
    pub fn has_clash(&self) -> bool {
        self.has_clash
    }

    /// Each name, and how it was sent, apart from those with no value.
    pub fn spellings(&self) -> impl Iterator<Item = (&str, &str)> {
        let pairs = self.pairs.iter().filter(|pair| !pair.value.is_empty());
        pairs.map(|pair| (&self.text[pair.name.clone()], &self.text[pair.key.clone()]))
    }

    /// Whether a value was sent under an empty name.
    pub fn has_empty_name(&self) -> bool {
        self.pairs.iter().any(|pair| pair.key.is_empty() && !pair.value.is_empty())
    }

    /// A name that was sent twice.
    pub fn repeated_name(&mut self) -> Option<&str> {
        if self.sort() {
            return None;
        }
        let mut keys: Vec<_> = self.pairs.iter().map(|pair| &self.text[pair.key.clone()]).collect();
        keys.sort_unstable();
        keys.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0])
    }

    /// The labels in name order, without empty values.
    pub fn pack(&mut self, clash: Clash) -> LabelsRef<'_> {
        let distinct = self.sort();
        self.has_clash = !distinct;
        self.packed.clear();
        if !distinct && matches!(clash, Clash::Rename | Clash::RenameInOrder) {
            return self.pack_renamed(clash);
        }
        let text = |range: &Range<usize>| &self.text[range.clone()];
        let pairs = &self.pairs;
        for same in
            self.order.chunk_by(|&a, &b| !distinct && text(&pairs[a].name) == text(&pairs[b].name))
        {
            let last = &pairs[same[same.len() - 1]];
            let mut value = text(&last.value);
            if same.len() > 1 && clash == Clash::Join {
                let sent = |&at: &usize| (text(&pairs[at].key), text(&pairs[at].value));
                let mut values: Vec<_> = same.iter().map(sent).collect();
                // Senders order attributes freely, and a series' identity must not depend on it.
                values.sort_unstable();
                let values = values.iter().map(|sent| sent.1).filter(|value| !value.is_empty());
                self.joined = Vec::from_iter(values).join(";");
                value = &self.joined;
            }
            if !value.is_empty() {
                Labels::pack(&mut self.packed, text(&last.name), value);
            }
        }
        LabelsRef::from_packed(&self.packed)
    }

    #[cold]
    fn pack_renamed(&mut self, clash: Clash) -> LabelsRef<'_> {
        let text = |range: &Range<usize>| &self.text[range.clone()];
        let mut labels: Vec<_> = (self.pairs.iter().filter(|pair| !pair.value.is_empty()))
            .map(|pair| {
                // A protocol's own field, such as the trace id, comes before any attribute.
                let name = text(&pair.name);
                let key = text(&pair.key);
                (name, pair.origin, pair.key != pair.name, key != name, key, text(&pair.value))
            })
            .collect();
        labels.sort_by_key(|&(name, origin, is_attribute, is_translated, key, value)| {
            (
                name,
                origin,
                is_attribute,
                is_translated,
                key,
                (clash == Clash::Rename).then_some(value),
            )
        });
        let runs = || labels.chunk_by(|a, b| a.0 == b.0);
        let mut named: BTreeMap<_, _> = runs().map(|run| (run[0].0.to_owned(), run[0].5)).collect();
        for run in runs() {
            let mut number = 1;
            let (.., first_key, first_value) = run[0];
            for &(name, origin, .., key, value) in &run[1..] {
                if (key, value) == (first_key, first_value) {
                    continue;
                }
                let stem = match origin {
                    _ if origin == run[0].1 => name.to_owned(),
                    Origin::Resource => format!("resource_{name}"),
                    _ => format!("scope_{name}"),
                };
                let mut free = stem.clone();
                while named.contains_key(&free) {
                    number += 1;
                    free = format!("{stem}_{number}");
                }
                named.insert(free, value);
            }
        }
        named.iter().for_each(|(name, value)| Labels::pack(&mut self.packed, name, value));
        LabelsRef::from_packed(&self.packed)
    }

    #[inline]
    fn name(&self, pair: &Pair) -> &[u8] {
        &self.text.as_bytes()[pair.name.clone()]
    }

    /// Returns whether the names are distinct.
    fn sort(&mut self) -> bool {
        let mut order = std::mem::take(&mut self.order);
        let compare = |&a: &usize, &b: &usize| {
            let a = &self.pairs[a];
            let b = &self.pairs[b];
            a.head.cmp(&b.head).then_with(|| self.name(a).cmp(self.name(b)))
        };
        let rises = |order: &[usize]| order.is_sorted_by(|a, b| compare(a, b).is_lt());
        let distinct = order.len() == self.pairs.len() && rises(&order) || {
            order.clear();
            order.extend(0..self.pairs.len());
            order.sort_by(compare);
            rises(&order)
        };
        self.order = order;
        distinct
    }
}

#[inline]
fn head_of(name: &[u8]) -> u64 {
    match name.first_chunk() {
        Some(&head) => u64::from_be_bytes(head),
        None => name.iter().zip((0..8).rev()).map(|(&b, at)| u64::from(b) << (8 * at)).sum(),
    }
}

/// Appends `key` as a label name. Letters and digits of any script stay, other characters become
/// `_`, and one that begins with a digit, or is empty, gains `key_`.
#[inline]
fn push_sanitized(name: &mut String, key: &str) {
    if key.as_bytes().first().is_none_or(u8::is_ascii_digit) {
        name.push_str("key_");
    }
    if key.is_ascii() {
        let start = name.len();
        name.push_str(key);
        // SAFETY: ASCII bytes are replaced by ASCII bytes.
        for byte in unsafe { &mut name.as_mut_vec()[start..] } {
            *byte = if byte.is_ascii_alphanumeric() { *byte } else { b'_' };
        }
        return;
    }
    name.extend(key.chars().map(|c| if c.is_alphanumeric() { c } else { '_' }));
}
