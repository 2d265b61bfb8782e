//! Tells apart the series that relabelling has given the same labels.

use std::num::NonZeroU64;

use treering_core::{Labels, LabelsRef, METRIC_NAME};

use crate::{
    identity::label_hash,
    replica::{REPLICA_LIST_LABEL, ReplicaLabels},
};

/// 31 bits of a hash of how a series differed as it was sent. With the stored labels, that stands for the sent
/// ones. Series that lose the same label share it, so a file of labels has few. It is part of the
/// storage format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source(pub u32);

impl Source {
    /// The source of a series which no rule has changed, of a delta, and of all before cluster version 5.
    pub const AS_SENT: Self = Self(0);
    const IMPORTED: u32 = 1;

    pub fn of(sent: &Labels, stored: &Labels) -> Self {
        if sent == stored {
            return Self::AS_SENT;
        }
        let sum = |labels: &Labels| {
            labels.iter().map(|(name, value)| label_hash(name, value)).fold(0, u64::wrapping_add)
        };
        Self(((sum(sent).wrapping_sub(sum(stored)) >> 33) as u32 & !Self::IMPORTED).max(2))
    }

    /// This source, marked as a copy from another cluster. That may have relabelled it already, so its labels
    /// do not show which of this cluster's senders it came from.
    #[must_use]
    pub fn imported(self) -> Self {
        Self(self.0 | Self::IMPORTED)
    }

    /// Whether two series that are stored with the same labels are known to have been sent as two.
    #[inline]
    pub fn collides_with(self, other: Self) -> bool {
        self != other && (self.0 ^ other.0) & Self::IMPORTED == 0
    }
}

/// What the series of one histogram or summary share, and the replicas of one series. Others have none.
pub fn siblings_hash(tenant: &str, labels: &LabelsRef<'_>) -> Option<NonZeroU64> {
    let replica_labels = ReplicaLabels::of(labels.get(REPLICA_LIST_LABEL).unwrap_or_default());
    let mut has_siblings = false;
    let mut hash = label_hash("", tenant);
    for (name, mut value) in labels.clone() {
        if matches!(name, "le" | "quantile") || replica_labels.contains(name) {
            has_siblings = true;
            continue;
        }
        let mut families =
            ["_bucket", "_count", "_sum"].iter().filter_map(|it| value.strip_suffix(it));
        if name == METRIC_NAME
            && let Some(family) = families.next()
        {
            has_siblings = true;
            value = family;
        }
        hash = hash.wrapping_add(label_hash(name, value));
    }
    NonZeroU64::new(hash).filter(|_| has_siblings)
}
