//! What holds for each tenant across the cluster: its limits, its retention and its deletions.
//!
//! What one policy has erased, every later one erases too. So a node may use any that is as new as
//! its map's, and no record comes back in part.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    Erased, Erasure, Matcher, Selection, Signal, Subject, Tenant, TenantLimits, TimeRange,
    Timestamp,
    imports::Imports,
    internal::{self, Exemplar},
    nanos,
    relabel::Relabelling,
    span_metrics,
};

/// Rules find their state after a stop even if their tenant keeps lines only briefly.
const RULE_STATE_GRACE: Duration = Duration::from_secs(24 * 3600);
const LEAST_LEAD: Duration = Duration::from_secs(3600);

/// The time from which retentions count back.
#[derive(Clone, Copy, Debug)]
pub struct Age {
    /// As the map has it. Records are deleted by this, so it never jumps.
    pub stored: Timestamp,
    /// As the clocks have it. That is later after a stop, and while the map cannot be written.
    pub present: Timestamp,
}

impl Age {
    /// In case every clock is wrong, hiding leads deleting by only a part of the `period`.
    pub fn for_period(self, period: Duration) -> Timestamp {
        self.present.clamp(self.stored, self.stored.plus_nanos(nanos(LEAST_LEAD.max(period / 2))))
    }
}

impl From<Timestamp> for Age {
    fn from(stored: Timestamp) -> Self {
        Self { stored, present: stored }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Policy {
    pub version: u64,
    /// The version that followed the last `accept-loss`.
    pub lost_by: u64,
    /// The version that last loaded a file of limits, even if that changed nothing.
    #[serde(default)]
    pub loaded_by: u64,
    /// The version that last loaded one which changed something.
    #[serde(default)]
    pub limits_changed_by: u64,
    /// Whether a gateway has stored the translation that it had before an upgrade to cluster version 6.
    pub has_learnt_translation: bool,
    /// The file of limits, as it was given.
    pub text: String,
    /// For the tenants that are not named.
    pub defaults: Terms,
    pub tenants: BTreeMap<Tenant, Terms>,
}

/// All that holds for one tenant.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Terms {
    /// The version that last changed `expiries` or added to `deletions`.
    pub erased_by: u64,
    pub expiries: Vec<Expiry>,
    pub deletions: Vec<Deletion>,
    pub imports: Imports,
    pub limits: TenantLimits,
    /// The version that last changed `relabel` or `dropped_lines`.
    pub rules_changed_by: u64,
    pub relabel: Relabelling,
    /// The lines that gateways drop. Every push is tried on them, so they are kept compiled.
    #[serde(deserialize_with = "compiled")]
    pub dropped_lines: Erased,
    /// Each tests a query's text, and has the operator's reason.
    pub blocked_queries: Vec<(Matcher, String)>,
    /// If they are on, metrics that are derived from its spans show among its series.
    pub span_metrics: Option<span_metrics::Settings>,
    /// What those were before, oldest first. A rule goes by the settings of the time that it evaluates.
    pub former_span_metrics: Vec<span_metrics::Former>,
}

fn compiled<'de, D: Deserializer<'de>>(stored: D) -> Result<Erased, D::Error> {
    Erased::deserialize(stored).map(Erased::compiled)
}

/// Some records are kept for so long.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expiry {
    pub signal: Signal,
    pub subject: Arc<Subject>,
    pub period: Duration,
    /// When it ceased to hold. What had expired by then stays so.
    pub until: Timestamp,
}

impl Expiry {
    pub fn is_current(&self) -> bool {
        self.until == Timestamp::MAX
    }

    pub fn cutoff(&self, now: Timestamp) -> Timestamp {
        now.min(self.until).plus_nanos(-nanos(self.period))
    }

    /// Whether it is sure to take all that `other` would.
    fn covers(&self, other: &Self) -> bool {
        let ours = &self.subject;
        let theirs = &other.subject;
        (self.is_current() && self.signal == other.signal && self.period <= other.period)
            && ours.matchers.iter().all(|matcher| theirs.matchers.contains(matcher))
            && ours.unless.iter().all(|selector| theirs.unless.contains(selector))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deletion {
    pub id: String,
    /// The version whose purge removes its records.
    pub version: u64,
    pub requested: Timestamp,
    /// `None` for the whole tenant.
    pub signal: Option<Signal>,
    /// As it was asked for.
    pub query: String,
    pub subjects: Vec<Arc<Subject>>,
    /// What their patterns take while they are in use.
    #[serde(default)]
    pub compiled_bytes: usize,
    pub time: TimeRange,
    /// The ids of the recording rules that read any of its records. All other rules go on being
    /// revised. If this is not known, any rule may have read them, as far as its selectors allow.
    #[serde(default)]
    pub readers: Option<BTreeSet<u32>>,
}

impl Terms {
    /// Owners refuse the records that an earlier version of the policy has let pass.
    pub fn fence(&self) -> u64 {
        self.erased_by.max(self.imports.changed_by).max(self.rules_changed_by)
    }

    /// The settings of span metrics at a time, if they were on.
    pub fn span_metrics_at(&self, time: Timestamp) -> Option<&span_metrics::Settings> {
        let former = self.former_span_metrics.iter().find(|former| time < former.until);
        former.map_or(&self.span_metrics, |former| &former.settings).as_ref()
    }

    /// Replaces the settings of span metrics from `now` on.
    pub fn set_span_metrics(&mut self, next: Option<span_metrics::Settings>, now: Timestamp) {
        if self.span_metrics != next {
            let until = self.former_span_metrics.last().map_or(now, |last| last.until.max(now));
            let settings = std::mem::replace(&mut self.span_metrics, next);
            self.former_span_metrics.push(span_metrics::Former { until, settings });
        }
    }

    /// The expiries of `next` that may take records which are kept now.
    pub fn shortened_by<'a>(&self, next: &'a [Expiry]) -> impl Iterator<Item = &'a Expiry> {
        next.iter().filter(|new| !self.expiries.iter().any(|old| old.covers(new)))
    }

    /// Replaces the current expiries, which hold no longer than `until`.
    pub fn set_expiries(&mut self, next: &[Expiry], until: Timestamp, version: u64) {
        let before = self.expiries.clone();
        let (mut ended, former): (Vec<_>, Vec<_>) =
            self.expiries.drain(..).partition(Expiry::is_current);
        ended.retain(|old| !next.iter().any(|new| new.covers(old)));
        ended.iter_mut().for_each(|old| old.until = until);
        self.expiries = [&former[..], &ended, next].concat();
        if self.expiries != before {
            self.erased_by = version;
        }
    }
}

impl Policy {
    /// An internal tenant has those of its owner.
    pub fn terms(&self, tenant: &Tenant) -> &Terms {
        match tenant.as_str().split_once('/') {
            None => self.tenants.get(tenant),
            Some((owner, _)) => self.tenants.get(&Tenant::from_stored(owner)),
        }
        .unwrap_or(&self.defaults)
    }

    pub fn terms_mut(&mut self, tenant: &Tenant) -> &mut Terms {
        self.tenants.entry(tenant.clone()).or_insert_with(|| self.defaults.clone())
    }

    pub fn all_terms(&self) -> impl Iterator<Item = &Terms> {
        self.tenants.values().chain([&self.defaults])
    }

    /// What a tenant has lost of a signal at that `age`.
    pub fn erased(&self, tenant: &Tenant, signal: Signal, age: impl Into<Age>) -> Erased {
        self.erased_by(tenant, signal, age.into(), |_| true)
    }

    /// The part of that which a reader of `time` must hide in one database, and whether the
    /// database `is_purged` of all of it.
    ///
    /// Hiding goes on after a purge, so that no copy which the purge did not reach can show. Only
    /// filters of lines end with it, because each would cost every query a search of every line, and
    /// lists of traces, which have no times and so would burden the searches of all later days.
    pub fn hidden(
        &self,
        Selection { tenant, signal, time, .. }: &Selection,
        age: Age,
        is_purged: impl Fn(u64) -> bool,
    ) -> (Erased, bool) {
        let is_pending = |deletion: &Deletion| !is_purged(deletion.version);
        let is_lasting = |deletion: &Deletion| {
            deletion
                .subjects
                .iter()
                .all(|subject| subject.fields.is_empty() && subject.traces.is_empty())
        };
        let hidden = self.erased_by(tenant, *signal, age, |deletion| {
            is_pending(deletion) || is_lasting(deletion)
        });
        let pending = self.erased_by(tenant, *signal, age, is_pending);
        (hidden.within(*time), !pending.erasures.iter().any(|erasure| erasure.reaches(*time)))
    }

    /// What the deletions of some versions have taken.
    pub fn deleted(
        &self,
        tenant: &Tenant,
        signal: Signal,
        is_meant: impl Fn(u64) -> bool,
    ) -> Erased {
        self.erased_by(tenant, signal, Timestamp::MIN.into(), |deletion| is_meant(deletion.version))
    }

    fn erased_by(
        &self,
        tenant: &Tenant,
        signal: Signal,
        age: Age,
        counts: impl Fn(&Deletion) -> bool,
    ) -> Erased {
        let purpose = tenant.as_str().split_once('/').map(|halves| halves.1);
        let (signal, grace) = match purpose {
            Some(internal::EXEMPLARS | internal::METADATA | internal::DELTAS) => {
                (Signal::Metrics, Duration::ZERO)
            }
            Some(_) => (signal, RULE_STATE_GRACE),
            None => (signal, Duration::ZERO),
        };
        let terms = self.terms(tenant);
        let mut erased = Erased::default();
        for expiry in terms.expiries.iter().filter(|expiry| expiry.signal == signal) {
            let aged = age.for_period(expiry.period).plus_nanos(-nanos(grace));
            erased.add(&expiry.subject, TimeRange::new(Timestamp::MIN, expiry.cutoff(aged)));
        }
        for deletion in terms.deletions.iter().filter(|deletion| {
            deletion.signal.is_none_or(|deleted_signal| deleted_signal == signal)
        }) {
            let subjects = deletion.subjects.iter().filter(|_| counts(deletion));
            subjects.for_each(|subject| erased.add(subject, deletion.time));
        }
        match purpose {
            None => {}
            Some(internal::EXEMPLARS) => erased.erasures.iter_mut().for_each(for_exemplars),
            // No selector is meant for these labels. Those of a delta's claim are only hashes.
            Some(_) => erased.erasures.clear(),
        }
        erased
    }
}

fn for_exemplars(Erasure { subject, .. }: &mut Erasure) {
    let Subject { matchers, unless, .. } = Arc::make_mut(subject);
    for selector in unless.iter_mut().chain([matchers]) {
        *selector = Exemplar::matchers(selector).expect("they have been compiled before");
    }
}

#[cfg(test)]
mod claims {
    use super::*;

    #[test]
    fn a_claim_expires_only_with_all_samples_of_its_tenant() {
        let expiry = |subject, seconds| Expiry {
            signal: Signal::Metrics,
            subject: Arc::new(subject),
            period: Duration::from_secs(seconds),
            until: Timestamp::MAX,
        };
        let unless = vec![vec![Matcher::equal("env", "prod")]];
        let mut policy = Policy::default();
        policy.defaults.expiries = vec![
            expiry(Subject { unless, ..Subject::default() }, 1),
            expiry(Subject::default(), 9),
        ];
        let claims = Tenant::default().internal(internal::DELTAS);
        let erased = policy.erased(&claims, Signal::Metrics, Timestamp::from_secs(10));
        assert_eq!(erased, Erased { floor: Timestamp::from_secs(1), ..Erased::default() });
    }
}

#[cfg(test)]
mod stored {
    use super::*;
    use crate::{LINE, MatchOp, wire};

    #[test]
    fn drop_rules_are_compiled_once_as_the_policy_is_read() {
        let fields = vec![Matcher::new(LINE, MatchOp::Regex, "a+b").unwrap()];
        let mut terms = Terms::default();
        terms.dropped_lines.add(&Subject { fields, ..Subject::default() }.into(), TimeRange::ALL);
        let read: Terms = wire::decode_tagged(&wire::encode_tagged(&terms)).unwrap();
        assert!(read.dropped_lines.erasures[0].subject.fields[0].compiled_bytes() > 0);
    }
}
