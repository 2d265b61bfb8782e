//! How a series' labels make its key. A cluster keeps the scheme that it was founded with, and each
//! scheme is part of the storage format. `journal/job-in-the-key.md` compares the rivals.
//!
//! The high half of a key is the series' *family*, and the low half is always from the hash of its labels.
//!
//! | Scheme | Bits of the family, from the top |
//! | --- | --- |
//! | `ByName` | 2 of the labels' hash, 30 of the name's |
//! | `ByJob` | 2 of the target's, 30 of the name's, of which the job's *class* flips up to the first 4 |
//!
//! Under `ByJob`, a [`ZONE_LABEL`] decides the first two bits, of a stream's key too.

use std::{collections::BTreeSet, fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    Key, KeySet, METRIC_NAME, Matcher, Quarter, Tenant,
    key::{SALT_BITS, SALT_MASK, SALT_SHIFT, SPREAD_BITS, SPREAD_MASK, ZONE_LABEL, named_values},
};

pub const JOB_LABEL: &str = "job";
const INSTANCE_LABEL: &str = "instance";
/// One exporter may speak for all the pods of a cluster, so this is part of a target too.
const POD_LABEL: &str = "pod";

const MOST_CLASS_BITS: u32 = 4;
const CLASS_SHIFT: u32 = SALT_SHIFT - MOST_CLASS_BITS;
const CLASS_MASK: u64 = ((1 << MOST_CLASS_BITS) - 1) << CLASS_SHIFT;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeyScheme {
    /// A metric lies in four intervals. Every bucket from before cluster version 5 has this scheme.
    ByName,
    /// One job's series of a metric lie in four intervals, and all jobs' in 4, 16 or 64.
    #[default]
    ByJob,
}

/// The labels that place a series. Those that it lacks are empty.
#[derive(Clone, Copy, Default)]
pub struct KeyLabels<'a> {
    name: &'a str,
    job: &'a str,
    instance: &'a str,
    pod: &'a str,
    zone: &'a str,
}

impl<'a> KeyLabels<'a> {
    #[inline(always)]
    pub fn note(&mut self, label: &str, value: &'a str) {
        match label {
            METRIC_NAME => self.name = value,
            JOB_LABEL => self.job = value,
            INSTANCE_LABEL => self.instance = value,
            POD_LABEL => self.pod = value,
            ZONE_LABEL => self.zone = value,
            _ => {}
        }
    }

    #[inline]
    pub fn origin(&self, tenant_seed: u64) -> KeyOrigin {
        let has_target = !(self.instance.is_empty() && self.pod.is_empty());
        let target = || xxh3_64_with_seed(self.pod.as_bytes(), xxh3_64(self.instance.as_bytes()));
        KeyOrigin {
            target_hash: has_target.then(target),
            job_hash: (!self.job.is_empty()).then(|| job_hash(tenant_seed, self.job)),
            zone: (!self.zone.is_empty()).then(|| Quarter::of_zone(self.zone)),
        }
    }
}

/// What a key takes from a series' job, target and zone. All of one target's series have the same.
#[derive(Clone, Copy, Default)]
pub struct KeyOrigin {
    target_hash: Option<u64>,
    job_hash: Option<u64>,
    zone: Option<Quarter>,
}

impl KeyOrigin {
    /// Whether a label of this name has a part in it.
    #[inline(always)]
    pub fn rests_on(label: &str) -> bool {
        matches!(label, JOB_LABEL | INSTANCE_LABEL | POD_LABEL | ZONE_LABEL)
    }
}

impl KeyScheme {
    /// The bits of a family that its tenant and name fix under every scheme.
    pub const NAME_BITS_OF_FAMILY: u32 = (!(SALT_MASK | CLASS_MASK) >> SPREAD_BITS) as u32;

    const NAMES: [(Self, &str); 2] = [(Self::ByName, "by-name"), (Self::ByJob, "by-job")];

    /// The scheme of a stored map that names none.
    pub fn of_earlier_releases() -> Self {
        Self::ByName
    }

    /// Neither `labels` nor their hash may include those of replicas and recorders.
    #[inline]
    pub fn series_key(self, tenant_seed: u64, labels: &KeyLabels<'_>, labels_hash: u64) -> Key {
        self.key_from(tenant_seed, labels.name, labels.origin(tenant_seed), labels_hash)
    }

    /// Gives what [`Self::series_key`] does, for a series whose origin is known.
    #[inline]
    pub fn key_from(
        self,
        tenant_seed: u64,
        name: &str,
        origin: KeyOrigin,
        labels_hash: u64,
    ) -> Key {
        if self == Self::ByName {
            return Key::named(tenant_seed, name, labels_hash);
        }
        let target_hash = origin.target_hash.unwrap_or(labels_hash);
        // No selector can name a missing job, so such series spread as widely as their name allows.
        let job_hash = origin.job_hash.unwrap_or(target_hash);
        let family = unsalted_family(tenant_seed, name, job_hash);
        let key = Key(target_hash & SALT_MASK | family | labels_hash & SPREAD_MASK);
        origin.zone.map_or(key, |quarter| key.in_quarter(quarter))
    }

    /// Whether a [`ZONE_LABEL`] moves a key. Earlier releases may have stored it as an ordinary label.
    #[inline]
    pub fn heeds_zones(self) -> bool {
        self != Self::ByName
    }

    /// The keys that a selector's series can have under any scheme.
    pub(crate) fn series_keys_of_any(tenant: &Tenant, matchers: &[Matcher]) -> KeySet {
        let each = Self::NAMES.iter().map(|(scheme, _)| scheme.series_keys(tenant, matchers));
        each.fold(KeySet::default(), |all, keys| all.union(&keys))
    }

    /// The keys of the series that a selector can match.
    pub fn series_keys(self, tenant: &Tenant, matchers: &[Matcher]) -> KeySet {
        let names = named_values(METRIC_NAME, matchers).filter(|_| self != Self::ByName);
        let Some(names) = names else { return KeySet::matching(tenant, METRIC_NAME, matchers) };
        let jobs = named_values(JOB_LABEL, matchers).filter(|jobs| !jobs.contains(&""));
        let seed = tenant.seed();
        let every_class = (0..1 << MOST_CLASS_BITS).map(|class| class << CLASS_SHIFT);
        let job_hashes = match jobs {
            Some(jobs) => Vec::from_iter(jobs.into_iter().map(|job| job_hash(seed, job))),
            None => every_class.collect(),
        };
        let classes = BTreeSet::from_iter(job_hashes.into_iter().map(|hash| hash & CLASS_MASK));
        let mut firsts = Vec::new();
        for name in names {
            let families = classes.iter().map(|&class| unsalted_family(seed, name, class));
            for family in BTreeSet::from_iter(families) {
                firsts.extend((0..1 << SALT_BITS).map(|salt| Key(salt << SALT_SHIFT | family)));
            }
        }
        firsts.into_iter().map(Key::of_same_name).collect()
    }
}

impl FromStr for KeyScheme {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let found = Self::NAMES.into_iter().find(|&(_, name)| name == text);
        let names = Self::NAMES.map(|(_, name)| name).join(", ");
        found.map(|(scheme, _)| scheme).ok_or_else(|| format!("expected one of {names}"))
    }
}

impl fmt::Display for KeyScheme {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let found = Self::NAMES.into_iter().find(|(scheme, _)| scheme == self);
        f.write_str(found.map_or("", |(_, name)| name))
    }
}

#[inline]
fn job_hash(tenant_seed: u64, job: &str) -> u64 {
    xxh3_64_with_seed(job.as_bytes(), tenant_seed)
}

/// The first key of a job's series of a metric, without its salt.
///
/// More classes of jobs spread a metric's load, and send a query that names no job to more nodes. So
/// they follow how many series a target usually has, as Prometheus's conventions for names tell it.
#[inline]
fn unsalted_family(tenant_seed: u64, name: &str, job_hash: u64) -> u64 {
    let is_counter = ["_total", "_count", "_sum"].iter().any(|suffix| name.ends_with(suffix));
    let class_bits = match name.ends_with("_bucket") {
        true => MOST_CLASS_BITS,
        false if is_counter => 2,
        false => 0,
    };
    let class = job_hash & !(u64::MAX >> class_bits) >> SALT_BITS;
    Key::named(tenant_seed, name, 0).0 ^ class
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{KeyRange, MatchOp};

    fn key(scheme: KeyScheme, series: &str) -> Key {
        let mut labels = KeyLabels::default();
        for (name, value) in series.split(' ').filter_map(|label| label.split_once('=')) {
            labels.note(name, value);
        }
        scheme.series_key(Tenant::default().seed(), &labels, xxh3_64(series.as_bytes()))
    }

    fn keys(scheme: KeyScheme, name: &str, jobs: &str) -> KeySet {
        let job = Matcher::new(JOB_LABEL, MatchOp::Regex, jobs).unwrap();
        scheme.series_keys(&Tenant::default(), &[Matcher::equal(METRIC_NAME, name), job])
    }

    #[test]
    fn a_selector_covers_the_keys_of_all_that_it_matches() {
        for (scheme, _) in KeyScheme::NAMES {
            for name in ["up", "calls_total", "wait_bucket"] {
                for number in 0..500 {
                    let job = ["", "a", "b", "c"][number % 4];
                    let pod = if number % 3 == 0 { String::new() } else { number.to_string() };
                    let key = key(scheme, &format!("__name__={name} job={job} pod={pod} {number}"));
                    for jobs in [job, &format!("z|{job}"), ".*"] {
                        assert!(keys(scheme, name, jobs).contains(key), "{scheme} {name} {jobs}");
                    }
                    assert!(!keys(scheme, "other", ".*").contains(key));
                }
            }
        }
    }

    #[test]
    fn one_job_lies_in_four_intervals_and_all_in_as_many_as_the_name_suggests() {
        for (name, intervals) in [("up", 4), ("calls_total", 16), ("wait_bucket", 64)] {
            assert_eq!(keys(KeyScheme::ByJob, name, "cart").ranges().len(), 4);
            assert_eq!(keys(KeyScheme::ByJob, name, ".+").ranges().len(), intervals);
            assert_eq!(keys(KeyScheme::ByName, name, ".+").ranges().len(), 4);
        }
    }

    #[test]
    fn series_with_no_job_or_no_target_spread_over_every_interval() {
        let intervals = keys(KeyScheme::ByJob, "wait_bucket", ".*");
        for label in ["pod", "instance", "job", "user"] {
            let of =
                |number| key(KeyScheme::ByJob, &format!("__name__=wait_bucket {label}={number}"));
            let taken = KeySet::from_iter((0..2000).map(of).map(|key| KeyRange::new(key, key)));
            assert!(intervals.ranges().iter().all(|&range| taken.overlaps(range)), "{label}");
        }
    }

    #[test]
    fn a_targets_buckets_share_a_family_and_a_name_keeps_its_bits() {
        let family = |series: &str| (key(KeyScheme::ByJob, series).0 >> SPREAD_BITS) as u32;
        let first = family("__name__=wait_bucket instance=i job=j le=0");
        for number in 1..100 {
            let sibling = family(&format!("__name__=wait_bucket instance=i job=j le={number}"));
            let other = family(&format!("__name__=wait_bucket instance={number} job={number}"));
            assert_eq!([sibling ^ first, (other ^ first) & KeyScheme::NAME_BITS_OF_FAMILY], [0; 2]);
        }
    }

    #[test]
    fn a_zone_decides_the_quarter_and_selectors_still_cover_it() {
        let zones = ["eu-west-1d", "eu-west-1a", "eu-west-1b", "eu-west-1c"];
        for (quarter, zone) in (0..).zip(zones) {
            for pod in 0..20 {
                let series = format!("__name__=a_sum job=j pod={pod} {ZONE_LABEL}={zone}");
                let key = key(KeyScheme::ByJob, &series);
                assert_eq!(key.0 >> SALT_SHIFT, quarter);
                assert!(keys(KeyScheme::ByJob, "a_sum", "j").contains(key));
            }
        }
    }

    #[test]
    fn by_name_a_zone_moves_no_key_that_an_earlier_release_gave() {
        for zone in ["a", "b", "c", "d"] {
            let labels = KeyLabels { name: "up", zone, ..KeyLabels::default() };
            assert_eq!(KeyScheme::ByName.series_key(1, &labels, 7), Key::named(1, "up", 7));
        }
    }

    #[test]
    fn a_query_that_was_told_no_scheme_misses_no_series() {
        let matchers = [Matcher::equal(METRIC_NAME, "a_bucket"), Matcher::equal(JOB_LABEL, "j")];
        let sought = crate::Query::default().series_keys(&matchers);
        for (scheme, _) in KeyScheme::NAMES {
            assert!(sought.contains(key(scheme, "__name__=a_bucket job=j pod=p")), "{scheme}");
        }
    }

    #[test]
    fn keys_never_change() {
        let all =
            ["__name__=up instance=i job=j", "__name__=a_bucket job=j pod=p", "__name__=a_sum"];
        assert_eq!(
            all.map(|series| key(KeyScheme::ByJob, series).0),
            [13928655208489849548, 17020101886187802097, 10614809633663848195]
        );
    }
}
