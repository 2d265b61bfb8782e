//! Label sets, packed into one string.
//!
//! The packed form is each name and value in name order, each behind its length. A length is
//! written in 6-bit groups, low group first, with bit 6 set while more follow, so the whole is
//! valid UTF-8 and can be checked and sliced as one string. It is part of the storage format.

use std::{cmp::Ordering, fmt, sync::Arc};

use serde::{Deserialize, Serialize};

pub const METRIC_NAME: &str = "__name__";
pub const SERVICE_NAME: &str = "service_name";
/// Added to a name that a line's stream or metadata already has.
pub const CLASH_SUFFIX: &str = "_extracted";

/// Labels in name order, with unique names. Cheap to clone.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Labels(Arc<str>);

/// Borrowed labels, and an iterator over their names and values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LabelsRef<'a>(&'a str);

impl Labels {
    /// The most that a stored series or stream may have, and their size when packed.
    pub const MAX_COUNT: usize = 128;
    pub const MAX_BYTES: usize = 32 << 10;

    /// Sorts the pairs. The last value of a repeated name wins, and empty values are dropped.
    pub fn from_pairs<N: AsRef<str>, V: AsRef<str>>(
        pairs: impl IntoIterator<Item = (N, V)>,
    ) -> Self {
        let mut pairs: Vec<_> = pairs.into_iter().collect();
        pairs.reverse();
        pairs.sort_by(|a, b| a.0.as_ref().cmp(b.0.as_ref()));
        pairs.dedup_by(|a, b| a.0.as_ref() == b.0.as_ref());
        Self::from_sorted(pairs.into_iter().filter(|(_, v)| !v.as_ref().is_empty()))
    }

    /// Takes pairs that are already in name order and unique, as they are.
    pub fn from_sorted<N: AsRef<str>, V: AsRef<str>>(
        pairs: impl IntoIterator<Item = (N, V)>,
    ) -> Self {
        let mut packed = String::new();
        for (name, value) in pairs {
            Self::pack(&mut packed, name.as_ref(), value.as_ref());
        }
        Self(packed.into())
    }

    /// Appends one label to a packed form. The caller keeps the names in order.
    #[inline]
    pub fn pack(packed: &mut String, name: &str, value: &str) {
        // SAFETY: only ASCII bytes and whole strings are appended.
        Self::pack_bytes(unsafe { packed.as_mut_vec() }, name.as_bytes(), value.as_bytes());
    }

    /// Like [`Self::pack`], for unchecked text. The result is UTF-8 only if every piece was.
    #[inline]
    pub fn pack_bytes(packed: &mut Vec<u8>, name: &[u8], value: &[u8]) {
        for text in [name, value] {
            let mut length = text.len();
            while length >= 0x40 {
                packed.push(0x40 | (length & 0x3f) as u8);
                length >>= 6;
            }
            packed.push(length as u8);
            packed.extend_from_slice(text);
        }
    }

    pub fn from_packed(packed: &str) -> Self {
        Self(packed.into())
    }

    pub fn packed(&self) -> &str {
        &self.0
    }

    pub fn iter(&self) -> LabelsRef<'_> {
        LabelsRef(&self.0)
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.iter().get(name)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// These labels with `name` set, or removed if `value` is empty.
    #[must_use]
    pub fn with(&self, name: &str, value: &str) -> Self {
        Self::from_pairs(self.iter().chain([(name, value)]))
    }

    /// The labels whose names pass `keep`.
    #[must_use]
    pub fn retain(&self, mut keep: impl FnMut(&str) -> bool) -> Self {
        Self::from_sorted(self.iter().filter(|(name, _)| keep(name)))
    }
}

impl<'a> LabelsRef<'a> {
    pub fn from_packed(packed: &'a str) -> Self {
        Self(packed)
    }

    pub fn packed(&self) -> &'a str {
        self.0
    }

    pub fn get(&self, name: &str) -> Option<&'a str> {
        self.clone().find(|(n, _)| *n == name).map(|(_, v)| v)
    }

    #[inline(always)]
    fn text(&mut self) -> Option<&'a str> {
        let length @ ..0x40 = *self.0.as_bytes().first()? else { return self.long_text() };
        let (text, rest) = self.0.get(1..)?.split_at_checked(length.into())?;
        self.0 = rest;
        Some(text)
    }

    fn long_text(&mut self) -> Option<&'a str> {
        let mut length = 0usize;
        let mut used = 0;
        loop {
            let byte = *self.0.as_bytes().get(used)?;
            length |= usize::from(byte & 0x3f).checked_shl(6 * used as u32)?;
            used += 1;
            if byte < 0x40 {
                break;
            }
        }
        let (text, rest) = self.0.get(used..)?.split_at_checked(length)?;
        self.0 = rest;
        Some(text)
    }
}

impl<'a> Iterator for LabelsRef<'a> {
    type Item = (&'a str, &'a str);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        Some((self.text()?, self.text()?))
    }
}

impl Ord for Labels {
    fn cmp(&self, other: &Self) -> Ordering {
        self.iter().cmp(other.iter())
    }
}

impl PartialOrd for Labels {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Labels {
    /// Writes `{a="1", b="2"}`.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("{")?;
        for (index, (name, value)) in self.iter().enumerate() {
            let separator = if index == 0 { "" } else { ", " };
            write!(f, "{separator}{name}={value:?}")?;
        }
        f.write_str("}")
    }
}

impl fmt::Debug for Labels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Gives one line's metadata the names by which queries and deletions know them.
#[derive(Default)]
pub struct MetadataNames(Vec<String>);

impl MetadataNames {
    /// The name of the line's next metadata, if its stream has a label named `key`.
    #[inline]
    pub fn renamed(
        &mut self,
        key: &str,
        in_stream: impl Fn(&str) -> bool,
        in_metadata: impl Fn(&str) -> bool,
    ) -> Option<&str> {
        let mut name = in_stream(key).then(|| key.to_owned())?;
        while in_stream(&name) || in_metadata(&name) || self.0.contains(&name) {
            name.push_str(CLASH_SUFFIX);
        }
        self.0.push(name);
        self.0.last().map(String::as_str)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pairs_are_sorted_and_long_values_survive() {
        let long = "é".repeat(5000);
        let labels = Labels::from_pairs([("z", "1"), ("a", &long), ("z", "2"), ("gone", "")]);
        assert_eq!(labels.iter().collect::<Vec<_>>(), [("a", long.as_str()), ("z", "2")]);
    }
}
