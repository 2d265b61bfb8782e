//! The 64-bit key space that epochs split into ranges. These hashes are part of the storage format.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{MatchOp, Matcher, Tenant};

/// Names the zone of the agent that sends a series or stream, whose writer can then be in that zone too.
pub const ZONE_LABEL: &str = "treering_zone";

pub(crate) const SALT_BITS: u32 = 2;
pub(crate) const SALT_SHIFT: u32 = 64 - SALT_BITS;
pub(crate) const SPREAD_BITS: u32 = 32;
pub(crate) const SALT_MASK: u64 = !(u64::MAX >> SALT_BITS);
pub(crate) const SPREAD_MASK: u64 = (1 << SPREAD_BITS) - 1;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Key(pub u64);

impl Key {
    /// The key of a stream, or of a series [by name](crate::KeyScheme::ByName): 2 bits of `labels_hash`, 30 bits of the hash of tenant and
    /// name (the metric or service), and 32 more bits of `labels_hash`.
    #[inline]
    pub fn named(tenant_seed: u64, name: &str, labels_hash: u64) -> Self {
        let name_hash = xxh3_64_with_seed(name.as_bytes(), tenant_seed);
        let labels_mask = SALT_MASK | SPREAD_MASK;
        Self(labels_hash & labels_mask | name_hash & !labels_mask)
    }

    /// This key in the quarter of the zone that a record's [`ZONE_LABEL`] names, if that is not empty.
    #[inline]
    #[must_use]
    pub fn in_zone(self, zone: &str) -> Self {
        match zone {
            "" => self,
            _ => self.in_quarter(Quarter::of_zone(zone)),
        }
    }

    #[inline]
    pub(crate) fn in_quarter(self, quarter: Quarter) -> Self {
        Self(u64::from(quarter.0) << SALT_SHIFT | self.0 & !SALT_MASK)
    }

    #[inline]
    pub fn quarter(self) -> Quarter {
        Quarter((self.0 >> SALT_SHIFT) as u8)
    }

    /// The keys that differ from it only in their last 32 bits, and so are of the same name.
    pub fn of_same_name(self) -> KeyRange {
        KeyRange::new(Self(self.0 & !SPREAD_MASK), Self(self.0 | SPREAD_MASK))
    }

    /// The key of every span of a trace.
    #[inline]
    pub fn trace(tenant_seed: u64, trace_id: &[u8; 16]) -> Self {
        Self(xxh3_64_with_seed(trace_id, tenant_seed))
    }
}

/// The keys that have one salt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Quarter(u8);

impl Quarter {
    /// Clouds number a region's zones by a last letter or digit, so four in a row get a quarter each.
    #[inline]
    pub fn of_zone(zone: &str) -> Self {
        Self(zone.bytes().last().unwrap_or(0) % (1 << SALT_BITS))
    }
}

/// The only values that a selector allows a label, if it lists them.
pub(crate) fn named_values<'a>(label: &str, matchers: &'a [Matcher]) -> Option<Vec<&'a str>> {
    matchers
        .iter()
        .filter(|m| m.name() == label && matches!(m.op(), MatchOp::Equal | MatchOp::Regex))
        .find_map(Matcher::literals)
}

/// The keys from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub first: Key,
    pub last: Key,
}

impl KeyRange {
    pub const ALL: Self = Self::new(Key(0), Key(u64::MAX));

    pub const fn new(first: Key, last: Key) -> Self {
        Self { first, last }
    }

    pub fn contains(self, key: Key) -> bool {
        self.first <= key && key <= self.last
    }

    pub fn intersect(self, other: Self) -> Option<Self> {
        let shared = Self::new(self.first.max(other.first), self.last.min(other.last));
        (shared.first <= shared.last).then_some(shared)
    }
}

/// Sorted, disjoint key ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeySet(Vec<KeyRange>);

impl KeySet {
    pub fn all() -> Self {
        Self(vec![KeyRange::ALL])
    }

    /// Every key that [`Key::named`] can give for this name.
    pub fn named(tenant: &Tenant, name: &str) -> Self {
        (0..1 << SALT_BITS)
            .map(|salt: u64| {
                let first = Key::named(tenant.seed(), name, salt << SALT_SHIFT);
                KeyRange::new(first, Key(first.0 | SPREAD_MASK))
            })
            .collect()
    }

    /// The keys that a selector can match, where `label` is the one that names the key.
    pub fn matching(tenant: &Tenant, label: &str, matchers: &[Matcher]) -> Self {
        match named_values(label, matchers) {
            Some(names) => names.into_iter().flat_map(|name| Self::named(tenant, name).0).collect(),
            None => Self::all(),
        }
    }

    pub fn ranges(&self) -> &[KeyRange] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it is of some names or traces, and no stretch of the whole key space.
    pub fn is_named(&self) -> bool {
        self.0.iter().all(|range| range.last.0 - range.first.0 <= SPREAD_MASK)
    }

    pub fn contains(&self, key: Key) -> bool {
        self.overlaps(KeyRange::new(key, key))
    }

    pub fn overlaps(&self, range: KeyRange) -> bool {
        let next = self.0.partition_point(|held| held.last < range.first);
        self.0.get(next).is_some_and(|held| held.first <= range.last)
    }

    /// The part of this set that lies in `range`.
    #[must_use]
    pub fn clip(&self, range: KeyRange) -> Self {
        Self(self.0.iter().filter_map(|r| r.intersect(range)).collect())
    }

    #[must_use]
    pub fn intersect(&self, other: &Self) -> Self {
        other.0.iter().flat_map(|&r| self.clip(r).0).collect()
    }

    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        if other.is_empty() {
            return self.clone();
        }
        let mut others = Vec::new();
        let mut first = Some(0);
        for range in &other.0 {
            let gap = first.zip(range.first.0.checked_sub(1));
            others.extend(gap.map(|(first, last)| KeyRange::new(Key(first), Key(last))));
            first = range.last.0.checked_add(1);
        }
        others.extend(first.map(|first| KeyRange::new(Key(first), Key(u64::MAX))));
        self.intersect(&Self(others))
    }

    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        self.0.iter().chain(&other.0).copied().collect()
    }
}

impl FromIterator<KeyRange> for KeySet {
    fn from_iter<I: IntoIterator<Item = KeyRange>>(ranges: I) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let touches = next.first.0 <= kept.last.0.saturating_add(1);
            if touches {
                kept.last = kept.last.max(next.last);
            }
            touches
        });
        Self(ranges)
    }
}

impl From<Key> for KeySet {
    fn from(key: Key) -> Self {
        Self(vec![KeyRange::new(key, key)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_covers_its_keys_in_four_ranges_and_no_other_tenants() {
        let tenant = Tenant::default();
        let other = Tenant::from_stored("other");
        let keys = KeySet::named(&tenant, "up");
        assert_eq!(keys.ranges().len(), 4);
        for hash in (0..1000u64).map(|n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15)) {
            assert!(keys.contains(Key::named(tenant.seed(), "up", hash)));
            assert!(!keys.contains(Key::named(tenant.seed(), "down", hash)));
            assert!(!keys.contains(Key::named(other.seed(), "up", hash)));
        }
    }
}
