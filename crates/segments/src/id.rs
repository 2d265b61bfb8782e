//! The number under which a database stores a series, which decides its neighbours in files.

use treering_core::{Key, KeyRange, KeyScheme, LabelsRef};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::replica::{REPLICA_LIST_LABEL, ReplicaLabels};

/// Files keep series in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id {
    /// The high half of its key, which its [`KeyScheme`] makes of its name, job and target.
    pub family: u32,
    /// [`group_of`] its labels, or 0 for a series that was made in format 1.
    pub group: u32,
    /// No other series of the family has ever had it in this database.
    pub ordinal: u32,
}

impl Id {
    pub const MIN: Self = Self { family: 0, group: 0, ordinal: 0 };
    pub const MAX: Self = Self { family: u32::MAX, group: u32::MAX, ordinal: u32::MAX };

    pub fn from_format1(id: u64) -> Self {
        Self { family: (id >> 32) as u32, group: 0, ordinal: id as u32 }
    }

    pub fn to_format1(self) -> u64 {
        u64::from(self.family) << 32 | u64::from(self.ordinal)
    }

    /// Family and group, which a series has alike in every database. Sets of prefixes are kept as
    /// sets of keys, since whole families are the same ranges in both.
    #[inline]
    pub fn prefix(self) -> u64 {
        u64::from(self.family) << 32 | u64::from(self.group)
    }

    /// The key of a series with this hash, unless it is a replica's or a rule's.
    #[inline]
    pub fn key(self, hash: u128) -> Key {
        Key(Self { group: hash as u32, ..self }.prefix())
    }

    #[inline]
    pub fn with_prefix(prefix: u64, ordinal: u32) -> Self {
        Self { family: (prefix >> 32) as u32, group: prefix as u32, ordinal }
    }

    /// What its samples are stored under if they were flushed from a log that named it by its
    /// ordinal, while every file that had the rest of the id was lost.
    pub fn orphaned(self) -> Self {
        Self { ordinal: self.ordinal, ..Self::MIN }
    }

    /// The prefixes from this id's to that of `last`.
    pub fn up_to(self, last: Self) -> KeyRange {
        KeyRange::new(Key(self.prefix()), Key(last.prefix()))
    }

    /// Hashes that stand for its metric, and for its service if it has one. No two of those are equal.
    #[inline]
    pub fn names(self) -> [Option<u32>; 2] {
        let service = self.group >> (BITS[CLUSTER] + BITS[TARGET]);
        [
            Some(self.family & KeyScheme::NAME_BITS_OF_FAMILY),
            (service != 0).then_some(service | !LAST_METRIC),
        ]
    }

    /// Whether one of those names stands for a metric.
    pub fn names_metric(name: u32) -> bool {
        name <= LAST_METRIC
    }

    /// Equal for one service's series of one family.
    #[inline]
    pub fn service(self) -> u64 {
        self.prefix() >> (BITS[CLUSTER] + BITS[TARGET])
    }
}

/// The hashes of metrics are at most this, and those of services above it.
const LAST_METRIC: u32 = u32::MAX >> 2;

const NAMESPACE: usize = 0;
const SERVICE: usize = 1;
const CLUSTER: usize = 2;
const TARGET: usize = 3;
/// Each level's share of a group, from the top.
const BITS: [u32; 4] = [7, 13, 7, 5];

/// What a label's name says of it, by its last word: `k8s_namespace_name`, `exported_job` and
/// `app.kubernetes.io/name` all count.
fn level_of(name: &str) -> Option<usize> {
    /// Words that name a request's other end, and would scatter a service's own series.
    const OTHER_ENDS: [&str; 15] = [
        "backend",
        "callee",
        "caller",
        "client",
        "db",
        "dest",
        "downstream",
        "grpc",
        "peer",
        "remote",
        "rpc",
        "server",
        "source",
        "target",
        "upstream",
    ];
    let is_separator = |byte: &u8| matches!(byte, b'_' | b'.' | b'/' | b'-');
    let stem = match name.as_bytes() {
        [stem @ .., b'n' | b'N', b'a', b'm', b'e'] | [stem @ .., b'i', b'd'] => stem,
        stem => stem,
    };
    let stem =
        stem.split_last().filter(|(last, _)| is_separator(last)).map_or(stem, |split| split.1);
    let level = match stem.rsplit(is_separator).next()? {
        b"namespace" | b"ns" => NAMESPACE,
        b"job" | b"service" | b"microservice" | b"svc" | b"app" | b"application" | b"component"
        | b"workload" | b"deployment" | b"statefulset" | b"daemonset" => SERVICE,
        b"io" if stem.starts_with(b"app") => SERVICE,
        b"cluster" | b"datacenter" | b"dc" => CLUSTER,
        b"pod" | b"instance" | b"host" | b"container" => TARGET,
        _ => return None,
    };
    // Comparing the first bytes saves nearly all calls.
    let begins_with =
        |other: &&str| name.bytes().next() == other.bytes().next() && name.starts_with(other);
    (!OTHER_ENDS.iter().any(begins_with)).then_some(level)
}

/// Whether a label of this name can change a series' [`group_of`].
#[inline]
pub fn shapes_group(name: &str) -> bool {
    level_of(name).is_some() || name == REPLICA_LIST_LABEL
}

/// Places a series among those that are selected with it: by hashes of its namespace, service,
/// cluster and target, as far as the usual label names tell them. It is never 0.
///
/// Readers expect a series to have the same group in every database and replica, so this is part
/// of the storage format.
#[inline]
pub fn group_of(packed: &str) -> u32 {
    let labels = LabelsRef::from_packed(packed);
    let mut hashes = [0u64; 4];
    let mut underscored =
        labels.clone().take_while(|(name, _)| name.bytes().le(REPLICA_LIST_LABEL.bytes()));
    let replicas = underscored
        .find(|label| label.0 == REPLICA_LIST_LABEL)
        .map(|label| ReplicaLabels::of(label.1));
    for (name, value) in labels {
        if let Some(level) =
            level_of(name).filter(|_| !replicas.is_some_and(|replicas| replicas.contains(name)))
        {
            hashes[level] = xxh3_64_with_seed(value.as_bytes(), hashes[level]);
        }
    }
    // A level that is missing leaves its bits to the target, which keeps groups small.
    let mut spare = hashes[TARGET];
    let levels = hashes.into_iter().zip(BITS).enumerate();
    let group = levels.fold(0, |group, (level, (hash, bits))| {
        let is_spare = level == TARGET || (hash == 0 && level != NAMESPACE);
        let level_hash = if is_spare { spare } else { hash };
        spare >>= if is_spare { bits } else { 0 };
        group << bits | level_hash as u32 & ((1 << bits) - 1)
    });
    group.max(1)
}

#[cfg(test)]
mod tests {
    use treering_core::Labels;

    use super::*;

    fn group(text: &str) -> u32 {
        group_of(Labels::from_pairs(text.split(' ').filter_map(|l| l.split_once('='))).packed())
    }

    #[test]
    fn a_service_stays_together_under_each_convention() {
        for name in ["job", "service", "service_name", "service.name", "k8s_deployment_name"]
            .into_iter()
            .chain(["app", "serviceName", "app_kubernetes_io_name", "app.kubernetes.io/name"])
        {
            let of = |service, pod| group(&format!("{name}={service} cluster=c{pod} pod=p{pod}"));
            assert!((0..50).all(|pod| of("cart", pod) >> 12 == of("cart", 0) >> 12), "{name}");
            assert_ne!(of("cart", 0) >> 12, of("shop", 0) >> 12, "{name}");
        }
    }

    #[test]
    fn replicas_and_a_requests_labels_change_nothing() {
        let plain = group("job=cart pod=a");
        assert_eq!(group("job=cart pod=a grpc_service=x peer_service=y le=1 __replica__=b"), plain);
        assert_eq!(group("job=cart pod=a __replica_labels__=prom_pod prom_pod=b"), plain);
    }

    #[test]
    fn groups_never_change() {
        assert_eq!(
            [group("a=b"), group("namespace=n job=j cluster=c instance=i")],
            [1, 350_688_110]
        );
    }
}
