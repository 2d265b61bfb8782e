//! Collects labels in any order and packs them, reusing its buffers from record to record.

use std::ops::Range;

use treering_core::{Labels, LabelsRef};

#[derive(Clone, Default)]
pub(crate) struct LabelSet {
    text: String,
    pairs: Vec<Pair>,
    /// Places in `pairs`, by name. Records in a row mostly have the same names, and so this order.
    order: Vec<usize>,
    joined: String,
    packed: String,
}

#[derive(Clone)]
struct Pair {
    /// The name's first bytes, which settle most comparisons.
    head: u64,
    name: Range<usize>,
    value: Range<usize>,
}

/// What becomes of labels that share a name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Clash {
    LastWins,
    /// Their values are joined with `;`.
    Join,
}

impl LabelSet {
    pub fn len(&self) -> usize {
        self.pairs.len()
    }

    /// Never zero for a label, and with the empty and repeated ones that packing leaves out.
    pub fn given_bytes(&self) -> usize {
        self.text.len() + self.pairs.len()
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
        let start = self.text.len();
        name(&mut self.text);
        let middle = self.text.len();
        value(&mut self.text);
        let head = head_of(&self.text.as_bytes()[start..middle]);
        self.pairs.push(Pair { head, name: start..middle, value: middle..self.text.len() });
    }

    /// The last value given for `name`, unless it is empty.
    #[inline]
    pub fn get(&self, name: &str) -> Option<&str> {
        let is_named =
            |pair: &&Pair| pair.name.len() == name.len() && self.name(pair) == name.as_bytes();
        let pair = self.pairs.iter().rfind(is_named)?;
        Some(&self.text[pair.value.clone()]).filter(|value| !value.is_empty())
    }

    /// A name that was given twice.
    pub fn repeated_name(&mut self) -> Option<&str> {
        if self.sort() {
            return None;
        }
        let mut names = self.order.iter().map(|&at| &self.text[self.pairs[at].name.clone()]);
        names.clone().zip(names.by_ref().skip(1)).find(|(a, b)| a == b).map(|(name, _)| name)
    }

    /// The labels in name order, without empty values.
    pub fn pack(&mut self, clash: Clash) -> LabelsRef<'_> {
        let distinct = self.sort();
        self.packed.clear();
        let (text, pairs) = (|range: &Range<usize>| &self.text[range.clone()], &self.pairs);
        for same in
            self.order.chunk_by(|&a, &b| !distinct && text(&pairs[a].name) == text(&pairs[b].name))
        {
            let last = &pairs[same[same.len() - 1]];
            let mut value = text(&last.value);
            if same.len() > 1 && clash == Clash::Join {
                let mut values: Vec<_> = same.iter().map(|&at| text(&pairs[at].value)).collect();
                // Senders order attributes freely, and a series' identity must not depend on it.
                values.sort_unstable();
                self.joined = values.join(";");
                value = &self.joined;
            }
            if !value.is_empty() {
                Labels::pack(&mut self.packed, text(&last.name), value);
            }
        }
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
            let (a, b) = (&self.pairs[a], &self.pairs[b]);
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

/// Appends `key` as a classic label name: other characters become `_`, and a leading digit
/// gains `key_`.
#[inline]
pub(crate) fn push_sanitized(name: &mut String, key: &str) {
    if key.starts_with(|c: char| c.is_ascii_digit()) {
        name.push_str("key_");
    }
    if key.is_ascii() {
        let legal = key.bytes().map(|byte| if byte.is_ascii_alphanumeric() { byte } else { b'_' });
        // SAFETY: every byte is ASCII.
        return unsafe { name.as_mut_vec() }.extend(legal);
    }
    name.extend(key.chars().map(|c| if c.is_ascii_alphanumeric() { c } else { '_' }));
}
