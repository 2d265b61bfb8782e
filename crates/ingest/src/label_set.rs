//! Collects labels in any order and packs them, reusing its buffers from record to record.

use std::ops::Range;

use treering_core::{Labels, LabelsRef};

#[derive(Clone, Default)]
pub(crate) struct LabelSet {
    text: String,
    pairs: Vec<Pair>,
    sorted: Vec<Pair>,
    joined: String,
    packed: String,
}

#[derive(Clone)]
struct Pair {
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
        self.pairs.push(Pair { name: start..middle, value: middle..self.text.len() });
    }

    /// The last value given for `name`, unless it is empty.
    pub fn get(&self, name: &str) -> Option<&str> {
        let pair = self.pairs.iter().rfind(|pair| self.text[pair.name.clone()] == *name)?;
        Some(&self.text[pair.value.clone()]).filter(|value| !value.is_empty())
    }

    /// A name that was given twice.
    pub fn repeated_name(&mut self) -> Option<&str> {
        self.sort();
        let mut names = self.sorted.iter().map(|pair| &self.text[pair.name.clone()]);
        names.clone().zip(names.by_ref().skip(1)).find(|(a, b)| a == b).map(|(name, _)| name)
    }

    /// The labels in name order, without empty values.
    pub fn pack(&mut self, clash: Clash) -> LabelsRef<'_> {
        self.sort();
        self.packed.clear();
        let text = |range: &Range<usize>| &self.text[range.clone()];
        for same in self.sorted.chunk_by(|a, b| text(&a.name) == text(&b.name)) {
            let last = &same[same.len() - 1];
            let mut value = text(&last.value);
            if same.len() > 1 && clash == Clash::Join {
                let mut values: Vec<_> = same.iter().map(|pair| text(&pair.value)).collect();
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

    fn sort(&mut self) {
        self.sorted.clone_from(&self.pairs);
        self.sorted.sort_by_key(|pair| &self.text.as_bytes()[pair.name.clone()]);
    }
}

/// Appends `key` as a classic label name: other characters become `_`, and a leading digit
/// gains `key_`.
#[inline]
pub(crate) fn push_sanitized(name: &mut String, key: &str) {
    if key.starts_with(|c: char| c.is_ascii_digit()) {
        name.push_str("key_");
    }
    name.extend(key.chars().map(|c| if c.is_ascii_alphanumeric() { c } else { '_' }));
}
