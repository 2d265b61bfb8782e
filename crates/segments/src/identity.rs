//! The numbers that stand for a series: its hash between nodes, and its key in the map.

use treering_core::{
    JOB_LABEL, Key, KeyLabels, KeyOrigin, KeyRange, KeyScheme, KeySet, Labels, LabelsRef,
    METRIC_NAME, Tenant,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use crate::{
    recorded::{RECORDED_BY, Recorder},
    replica::{REPLICA_LABEL, REPLICA_LIST_LABEL, ReplicaLabels},
    siblings::{Elder, Overlap},
    source::Source,
};

const ORDINAL_MASK: u64 = u32::MAX as u64;

/// A series' id is its family (the high half of its key: see [`KeyScheme`]),
/// then its ordinal: a number above that of every earlier series of that family.
/// So ids sort a family's series together, and a new series never renumbers another.
#[inline]
pub fn series_id(family: u32, ordinal: u32) -> u64 {
    u64::from(family) << 32 | u64::from(ordinal)
}

#[inline]
pub fn family_of(id_or_key: u64) -> u32 {
    (id_or_key >> 32) as u32
}

/// Every key, and equally every id, of the families from that of `first` to that of `last`.
pub fn whole_families(first: u64, last: u64) -> KeyRange {
    KeyRange::new(Key(first & !ORDINAL_MASK), Key(last | ORDINAL_MASK))
}

/// The ids that series with these keys can have.
pub fn ids_of(keys: &KeySet) -> KeySet {
    keys.ranges().iter().map(|range| whole_families(range.first.0, range.last.0)).collect()
}

/// What was dropped from a series as it was sent. A database gives each variant of a series an id
/// of its own, which readers join. So it can tell two senders' equal samples from a resend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Variant {
    /// An odd hash of what translation from OTLP dropped, or 0.
    pub form: u32,
    pub source: Source,
}

impl Variant {
    /// The variant of a series that was neither translated nor relabelled.
    pub const NONE: Self = Self { form: 0, source: Source::AS_SENT };

    #[inline]
    pub fn of(hash: u64) -> Self {
        Self { form: (hash >> 32) as u32 | 1, ..Self::NONE }
    }

    #[inline]
    pub fn from_bits(bits: u64) -> Self {
        Self { form: bits as u32, source: Source((bits >> 32) as u32) }
    }

    #[inline]
    pub fn bits(self) -> u64 {
        u64::from(self.source.0) << 32 | u64::from(self.form)
    }

    /// The variant of a series in stored form.
    #[inline]
    pub fn of_stored(stored: &str) -> Self {
        let name = LabelsRef::from_packed(stored).next().unwrap_or_default().0;
        Self::from_bits(u64::from_str_radix(name, 16).unwrap_or(0))
    }

    /// Adds it to a stored form that has none.
    #[inline]
    pub fn mark(self, stored: &mut String) {
        if self != Self::NONE {
            let name = format!("{:08x}", self.bits());
            stored.replace_range(..1, &format!("{}{name}", char::from(name.len() as u8)));
        }
    }
}

/// The top 95 bits of a series' hash and its variant, which is what a writer knows it by. The other
/// bits helped to choose its database, so they tell little there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShortHash {
    pub prefix: u32,
    pub check: u64,
}

impl ShortHash {
    #[inline]
    pub fn of(hash: u128, variant: Variant) -> Self {
        // The lowest bit says whether it has a form.
        let variant = variant.form ^ variant.source.0 << 1;
        Self { prefix: (hash >> 96) as u32, check: (hash >> 32) as u64 & !1 ^ u64::from(variant) }
    }

    /// The hash of the series which a query shows for these labels, if a rule has recorded them.
    #[inline]
    pub fn shown_for(tenant: &str, packed: &str) -> Option<Self> {
        Recorder::label_of(&LabelsRef::from_packed(packed))?;
        let shown = Labels::from_packed(packed).with(RECORDED_BY, "");
        Some(Self::of(series_hash(tenant, shown.packed()), Variant::NONE))
    }

    /// The bits that all variants of a series share.
    #[inline]
    pub fn shared(self) -> u64 {
        u64::from(self.prefix) << 32 | self.check >> 32
    }

    /// Tells whether the samples of another id of its series are no repeats of its own, even if equal.
    #[inline]
    pub fn conflicts_with(self, other_check: u64) -> bool {
        self.check != other_check && self.check & other_check & 1 == 1
    }
}

pub struct Identity {
    pub hash: u128,
    /// Leaves out the labels of replicas and recorders, so that what is shown as one series lies in one shard.
    pub key: Key,
    /// What the series shares with the hasher's last one that had none.
    pub overlap: Option<Overlap>,
}

/// Hashes one tenant's series.
pub struct Hasher {
    seed: u64,
    /// XXH3 derives a new secret on each seeded call with a long input, so the tenant is mixed
    /// in afterwards.
    tenant_hash: u128,
    scratch: String,
    elder: Elder,
    /// That of the elder and its siblings, unless they have labels of replicas or recorders.
    origin: Option<KeyOrigin>,
}

impl Hasher {
    pub fn new(tenant: &str) -> Self {
        let seed = Tenant::from_stored(tenant).seed();
        Self {
            seed,
            tenant_hash: xxh3_128(tenant.as_bytes()),
            scratch: String::new(),
            elder: Elder::default(),
            origin: None,
        }
    }

    /// The same as [`series_hash`] gives.
    #[inline]
    pub fn hash(&self, packed: &str) -> u128 {
        xxh3_128(packed.as_bytes()) ^ self.tenant_hash
    }

    #[inline]
    pub fn identify(&mut self, packed: &str, scheme: KeyScheme) -> Identity {
        let hash = self.hash(packed);
        let overlap = self.elder.overlap(packed, decides_origin);
        if overlap.is_none() {
            self.take_as_elder(packed);
        }
        let key = match self.origin {
            Some(origin) => {
                let name = LabelsRef::from_packed(packed).get(METRIC_NAME).unwrap_or_default();
                scheme.key_from(self.seed, name, origin, hash as u64)
            }
            None => self.shown_key(packed, scheme),
        };
        Identity { hash, key, overlap }
    }

    #[inline]
    fn take_as_elder(&mut self, packed: &str) {
        let mut labels = KeyLabels::default();
        let mut has_hidden = false;
        self.elder.replace(packed, |name, value| {
            let is_decisive = decides_origin(name);
            if is_decisive {
                labels.note(name, value);
                has_hidden |= hides_labels(name);
            }
            is_decisive
        });
        self.origin = (!has_hidden).then(|| labels.origin(self.seed));
    }

    /// The key of a stored series. Its family holds all that the scheme decides.
    #[inline]
    pub fn key_in(&mut self, family: u32, packed: &str) -> Key {
        Key(series_id(family, self.identify(packed, KeyScheme::ByName).key.0 as u32))
    }

    fn shown_key(&mut self, packed: &str, scheme: KeyScheme) -> Key {
        let list = LabelsRef::from_packed(packed).get(REPLICA_LIST_LABEL);
        let hidden = list.map(ReplicaLabels::of).unwrap_or_default();
        self.scratch.clear();
        let mut labels = KeyLabels::default();
        for (name, value) in LabelsRef::from_packed(packed) {
            let is_shown = name != RECORDED_BY && !hidden.contains(name);
            if is_shown {
                Labels::pack(&mut self.scratch, name, value);
            }
            // Selectors find series by these two, so they count even if they are listed.
            if is_shown || matches!(name, METRIC_NAME | JOB_LABEL) {
                labels.note(name, value);
            }
        }
        scheme.series_key(self.seed, &labels, self.hash(&self.scratch) as u64)
    }
}

#[inline(always)]
fn hides_labels(name: &str) -> bool {
    matches!(name, RECORDED_BY | REPLICA_LABEL | REPLICA_LIST_LABEL)
}

#[inline(always)]
fn decides_origin(name: &str) -> bool {
    KeyOrigin::rests_on(name) || hides_labels(name)
}

/// Appends the stored form of a series: its tenant as a first label, then its labels. The first
/// label's name is its [`Variant`], which readers leave out.
pub fn pack_stored(out: &mut String, tenant: &str, packed: &str) {
    Labels::pack(out, "", tenant);
    out.push_str(packed);
}

/// Splits the stored form into tenant and packed labels.
pub fn unpack_stored(stored: &str) -> (&str, &str) {
    let mut labels = LabelsRef::from_packed(stored);
    (labels.next().unwrap_or_default().1, labels.packed())
}

/// The hash of a series in stored form.
pub fn stored_hash(stored: &str) -> u128 {
    let (tenant, packed) = unpack_stored(stored);
    series_hash(tenant, packed)
}

#[inline]
pub fn series_hash(tenant: &str, packed: &str) -> u128 {
    xxh3_128(packed.as_bytes()) ^ xxh3_128(tenant.as_bytes())
}

/// Stored filters are made from it, so it never changes.
#[inline]
pub fn label_hash(name: &str, value: &str) -> u64 {
    xxh3_64_with_seed(value.as_bytes(), xxh3_64(name.as_bytes()))
}
