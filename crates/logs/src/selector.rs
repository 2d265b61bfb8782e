//! A stream selector, which rules streams out by their key, by filters of their labels and by
//! their signatures before it reads a label.

use itertools::Itertools;
use treering_columns::Filter;
use treering_core::{
    KeyRange, KeySet, LabelsRef, MatchOp, Matcher, SERVICE_NAME, Tenant, re2::MatchPacer,
};

use crate::{
    index::Index,
    signatures::Signatures,
    stream::{is_one_service, label_key, service_keys, service_of},
};

/// A longer list of values rules out too little.
const MAX_SOUGHT_VALUES: usize = 64;

pub(crate) struct Selector {
    pub tenant: Tenant,
    pub keys: KeySet,
    /// The hashes of the services that the keys name, if they name any.
    services: Option<Vec<u32>>,
    of_service: Vec<Matcher>,
    others: Vec<Matcher>,
    /// A matching stream has a label of each list. Empty if the keys narrow the search enough.
    sought: Vec<Vec<u64>>,
}

impl Selector {
    pub fn new(tenant: &Tenant, keys: KeySet, matchers: &[Matcher]) -> Self {
        let sought = matchers.iter().filter(|_| !keys.is_named()).filter_map(|matcher| {
            let is_positive = matches!(matcher.op(), MatchOp::Equal | MatchOp::Regex);
            let values = matcher.literals().filter(|values| values.len() <= MAX_SOUGHT_VALUES)?;
            let keys = values.iter().map(|value| label_key((matcher.name(), value)));
            (is_positive && !values.contains(&"")).then(|| keys.collect())
        });
        let sought = sought.collect();
        let (of_service, others) =
            matchers.iter().cloned().partition(|matcher| matcher.name() == SERVICE_NAME);
        let is_named = keys.ranges().iter().all(|range| is_one_service(*range));
        let services = keys.ranges().iter().map(|range| service_of(range.first)).sorted().dedup();
        let services = is_named.then(|| services.collect());
        Self { tenant: tenant.clone(), keys, services, of_service, others, sought }
    }

    /// Whether filters and signatures can help it.
    pub fn seeks_labels(&self) -> bool {
        !self.sought.is_empty()
    }

    #[inline]
    pub fn may_want_services(&self, first: u32, last: u32, within: KeyRange) -> bool {
        if let Some(services) = &self.services {
            let next = services.get(services.partition_point(|&service| service < first));
            if next.is_none_or(|&service| service > last) {
                return false;
            }
        }
        let mut ranges = service_keys(first..=last).filter_map(|range| range.intersect(within));
        ranges.any(|range| self.keys.overlaps(range))
    }

    pub fn passes_filter(&self, filter: &Filter<'_>) -> bool {
        self.may_match_among(|key| filter.may_contain(key))
    }

    /// Whether a stream may match that has only labels with some [`label_key`]s.
    pub fn may_match_among(&self, has_label: impl Fn(u64) -> bool) -> bool {
        self.sought.iter().all(|keys| keys.iter().any(|&key| has_label(key)))
    }

    /// The positions of the signatures that a matching stream may have.
    pub fn candidates(&self, signatures: &Signatures) -> Vec<usize> {
        signatures.candidates(&self.sought)
    }

    pub async fn matches(&self, labels: &LabelsRef<'_>, pacer: &mut MatchPacer) -> bool {
        pacer.all_match(&self.of_service, labels).await
            && pacer.all_match(&self.others, labels).await
    }

    /// Whether each stream of an index matches. `None` if none does.
    pub async fn streams_in(&self, index: &Index) -> Option<Vec<bool>> {
        let mut wanted = None;
        let mut pacer = MatchPacer::default();
        let mut add = |at: usize| {
            wanted.get_or_insert_with(|| vec![false; index.streams.len()])[at] = true;
        };
        if self.seeks_labels() {
            for at in self.candidates(index.signatures()) {
                let stream = &index.streams[at];
                if self.keys.contains(stream.id.key())
                    && stream.tenant == self.tenant
                    && self.matches(&stream.labels.iter(), &mut pacer).await
                {
                    add(at);
                }
            }
            return wanted;
        }
        for (service, streams) in &index.derived.services {
            let first = &index.streams[streams.start];
            if self.may_want_services(*service, *service, KeyRange::ALL)
                && first.tenant == self.tenant
                && pacer.all_match(&self.of_service, &first.labels.iter()).await
            {
                for at in streams.clone() {
                    let stream = &index.streams[at];
                    if self.keys.contains(stream.id.key())
                        && pacer.all_match(&self.others, &stream.labels.iter()).await
                    {
                        add(at);
                    }
                }
            }
        }
        wanted
    }
}
