//! Streams, and the order in which files hold them.

use std::{
    cmp::Ordering,
    hash::{Hash, Hasher},
    ops::RangeInclusive,
};

use serde::{Deserialize, Serialize};
use treering_columns::token_hash;
use treering_core::{Key, KeyRange, Labels, LabelsRef, SERVICE_NAME, Tenant, ZONE_LABEL};
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// The layout of [`Key::named`].
const SALT_BITS: u32 = 2;
const SPREAD_BITS: u32 = 32;

/// A stream's key with the salt moved to the end, then a hash of its labels. A database that spans
/// several salts thus keeps each service together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct StreamId {
    order: u64,
    hash: [u64; 2],
}

#[inline]
fn label_hash(tenant_seed: u64, labels: &LabelsRef<'_>) -> [u64; 2] {
    let hash = xxh3_128_with_seed(labels.packed().as_bytes(), tenant_seed);
    [hash as u64, (hash >> 64) as u64]
}

impl StreamId {
    /// See [`treering_core::KeyScheme::heeds_zones`].
    #[inline]
    pub fn new(tenant_seed: u64, labels: &LabelsRef<'_>, heeds_zone: bool) -> Self {
        let hash = label_hash(tenant_seed, labels);
        let mut service = "";
        let mut zone = "";
        for (name, value) in labels.clone() {
            match name {
                SERVICE_NAME => service = value,
                ZONE_LABEL if heeds_zone => zone = value,
                _ => {}
            }
        }
        let key = Key::named(tenant_seed, service, hash[0]).in_zone(zone);
        Self { order: key.0.rotate_left(SALT_BITS), hash }
    }

    /// For labels whose key has been checked.
    #[inline]
    pub fn of_key(key: Key, tenant_seed: u64, labels: &LabelsRef<'_>) -> Self {
        Self { order: key.0.rotate_left(SALT_BITS), hash: label_hash(tenant_seed, labels) }
    }

    #[inline]
    pub fn key(self) -> Key {
        Key(self.order.rotate_right(SALT_BITS))
    }

    #[inline]
    pub fn label_hash(self) -> u128 {
        u128::from(self.hash[1]) << 64 | u128::from(self.hash[0])
    }

    /// Its key without the salt, by which files are sorted.
    pub fn group(self) -> u64 {
        self.order >> SALT_BITS
    }

    /// The hash of tenant and service name.
    pub fn service(self) -> u32 {
        (self.order >> (SALT_BITS + SPREAD_BITS)) as u32
    }
}

/// The keys that, without their salt, lie in `groups`.
pub fn keys_of_groups(groups: &std::ops::RangeInclusive<u64>) -> treering_core::KeySet {
    let first = *groups.start();
    let last = (u64::MAX >> SALT_BITS).min(*groups.end());
    let salts = (0..1u64 << SALT_BITS).map(|salt| salt.rotate_right(SALT_BITS));
    let salts = salts.filter(|_| first <= last);
    salts.map(|salt| KeyRange::new(Key(salt | first), Key(salt | last))).collect()
}

pub(crate) fn service_of(key: Key) -> u32 {
    StreamId { order: key.0.rotate_left(SALT_BITS), hash: [0; 2] }.service()
}

pub(crate) fn is_one_service(keys: KeyRange) -> bool {
    keys.first.0 >> SPREAD_BITS == keys.last.0 >> SPREAD_BITS
}

/// Every key of some services.
pub(crate) fn service_keys(services: RangeInclusive<u32>) -> impl Iterator<Item = KeyRange> {
    let key =
        |salt: u64, service: u32| salt << (64 - SALT_BITS) | u64::from(service) << SPREAD_BITS;
    (0..1 << SALT_BITS).map(move |salt| {
        let last = key(salt, *services.end()) | ((1 << SPREAD_BITS) - 1);
        KeyRange::new(Key(key(salt, *services.start())), Key(last))
    })
}

/// The hash by which a label enters a directory's filter. Part of the storage format.
#[inline]
pub(crate) fn label_key((name, value): (&str, &str)) -> u64 {
    token_hash(value.as_bytes(), token_hash(name.as_bytes(), 0))
}

/// Compared by id and tenant, so that matching up streams never touches their labels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stream {
    pub id: StreamId,
    pub tenant: Tenant,
    pub labels: Labels,
}

impl Stream {
    /// Whether it names a zone, and its key lies in that zone's quarter.
    pub fn is_in_its_zone(&self) -> bool {
        let key = self.id.key();
        self.labels.get(ZONE_LABEL).is_some_and(|zone| key.in_zone(zone) == key)
    }
}

impl PartialEq for Stream {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id && self.tenant == other.tenant
    }
}

impl Eq for Stream {}

impl Hash for Stream {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash[1].hash(state);
    }
}

impl Ord for Stream {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.id, &self.tenant).cmp(&(other.id, &other.tenant))
    }
}

impl PartialOrd for Stream {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use treering_core::KeySet;

    use super::*;

    #[test]
    fn a_services_keys_are_those_that_its_name_gives() {
        let tenant = Tenant::default();
        let labels = Labels::from_pairs([(SERVICE_NAME, "cart")]);
        let service = StreamId::new(tenant.seed(), &labels.iter(), true).service();
        assert_eq!(
            service_keys(service..=service).collect::<KeySet>(),
            KeySet::named(&tenant, "cart")
        );
    }
}
