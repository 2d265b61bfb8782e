//! Starts a change of the rules that drop or relabel records (see [`treering_core::relabel`]).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use itertools::Itertools;
use tokio::time::{Instant, timeout_at};
use treering_context::within;
use treering_core::{
    Error, Matcher, Result, Revision, Signal, Tenant, TimeRange, Timestamp,
    imports::DELTA_REACH_MS,
    nanos,
    policy::{Policy, Terms},
    relabel::{Ends, Provisional, Translation},
};
use treering_map::{
    Map, Placement,
    version::{FENCED_UPGRADE, RELEASE_0_7_0},
};

use super::{Draft, LAPSES_AFTER};
use crate::Node;

/// The samples that new rules change wait meanwhile. After this the rules start at the horizon.
const SEARCH_WITHIN: Duration = Duration::from_secs(10);
const DATABASES_AT_ONCE: usize = 64;
const TENANTS_AT_ONCE: usize = 16;
/// How closely a tenant's oldest sample is sought.
const PRECISION_NANOS: u64 = 1_000_000_000;

/// Whether a tenant may have a sample or an exemplar of some times, by all writes that are visible.
/// It takes a query, which a node cannot make by itself.
pub type MayHaveSamples =
    Arc<dyn Fn(Tenant, TimeRange) -> BoxFuture<'static, Result<bool>> + Send + Sync>;

impl Draft<'_> {
    /// What [`treering_core::relabel::Relabelling::replace`] takes in this change.
    pub fn provisional(&self) -> Provisional {
        let lapses = self.until.plus_nanos(nanos(LAPSES_AFTER));
        Provisional { version: self.policy.version, lapses }
    }
}

/// Notes in `next` whose rules differ from those of `base`, for owners to fence by.
pub(super) fn note_changed_rules(base: &Policy, next: &mut Policy) {
    let named = next.tenants.iter_mut().map(|(tenant, terms)| (base.terms(tenant), terms));
    for (old, new) in named.chain([(&base.defaults, &mut next.defaults)]) {
        if old.relabel != new.relabel || old.dropped_lines != new.dropped_lines {
            new.rules_changed_by = next.version;
        }
    }
}

/// Whether some tenant's samples may get other labels under `next` than under `base`.
pub(super) fn differs(base: &Policy, next: &Policy) -> bool {
    let tenants = base.tenants.keys().chain(next.tenants.keys());
    let named = tenants.map(|tenant| (base.terms(tenant), next.terms(tenant)));
    named.chain([(&base.defaults, &next.defaults)]).any(|(old, new)| {
        let [old, new] = [&old.relabel, &new.relabel];
        old != new
            && (old.changes_labels()
                || new.changes_labels()
                || !old.translations().eq(new.translations()))
    })
}

/// Whether this version of the policy has rules that start at the horizon of the map it was made on.
pub(super) fn starts_rules(policy: &Policy) -> bool {
    let mut provisional = policy.all_terms().filter_map(|terms| terms.relabel.provisional());
    provisional.any(|provisional| provisional.version == policy.version)
}

/// Look-ups miss the times of erased samples. That matters only if a resend could escape under other labels.
fn erases_by_changed_label(terms: &Terms) -> bool {
    let deletions = terms.deletions.iter().filter(|it| it.signal == Some(Signal::Metrics));
    let expiries = terms.expiries.iter().filter(|expiry| expiry.signal == Signal::Metrics);
    let subjects = deletions.flat_map(|it| &it.subjects).chain(expiries.map(|it| &it.subject));
    let tested = subjects.flat_map(|subject| subject.all_matchers()).map(Matcher::name);
    let is_translated_anew = !terms.relabel.translations().all_equal();
    tested.unique().any(|label| is_translated_anew || terms.relabel.may_change(label))
}

/// Where the stored samples and exemplars begin.
struct Oldest {
    of_all: Timestamp,
    /// Times in which look-ups have found none of a tenant's. They show nothing below the floor,
    /// which a longer retention may yet bring back.
    unused: BTreeMap<Tenant, TimeRange>,
}

impl Oldest {
    const UNKNOWN: Self = Self { of_all: Timestamp::MIN, unused: BTreeMap::new() };

    /// `None` stands for all tenants that the policy does not name.
    fn unused_by(&self, tenant: Option<&Tenant>) -> Vec<TimeRange> {
        let mut times = vec![TimeRange::new(Timestamp::MIN, self.of_all)];
        match tenant.and_then(|tenant| self.unused.get(tenant)) {
            Some(unused) if unused.start <= self.of_all => {
                times[0].end = unused.end.max(self.of_all)
            }
            unused => times.extend(unused),
        }
        // A delta goes by the rules of its own time, and may be stored at another.
        let reach = Timestamp::from_millis(DELTA_REACH_MS).0;
        let narrowed = |TimeRange { start, end }| {
            let start = if start == Timestamp::MIN { start } else { start.plus_nanos(reach) };
            TimeRange::new(start, end.plus_nanos(-reach))
        };
        times.into_iter().map(narrowed).collect()
    }
}

/// Moves the start of `time`, which has all of a tenant's samples, up to the oldest. So it stays
/// right if the search fails or is dropped.
async fn narrow_to_oldest(
    tenant: &Tenant,
    time: &mut TimeRange,
    may_have: &MayHaveSamples,
) -> Result<()> {
    if !may_have(tenant.clone(), *time).await? {
        time.start = Timestamp::MAX;
        return Ok(());
    }
    let mut end = time.end;
    while end.0.abs_diff(time.start.0) > PRECISION_NANOS {
        let middle = Timestamp(time.start.0.midpoint(end.0));
        match may_have(tenant.clone(), TimeRange::new(time.start, middle)).await? {
            true => end = middle,
            false => time.start = middle,
        }
    }
    Ok(())
}

/// Whether the samples that are stored came through gateways whose translation no policy has.
fn lacks_translation(policy: &Policy, map: &Map) -> bool {
    !policy.has_learnt_translation && map.start_of(RELEASE_0_7_0) > Timestamp::MIN
}

impl Node {
    /// Changes the cluster's translation, from the earliest time that the stored samples allow.
    /// The first call after an upgrade says what it has always been.
    pub async fn change_translation(
        &self,
        may_have: &MayHaveSamples,
        change: impl Fn(&Translation) -> Translation + Send + Sync + 'static,
    ) -> Result<()> {
        let known = self.policy().await?;
        let current = known.defaults.relabel.translation();
        if change(current) == *current && !lacks_translation(&known, &self.map()) {
            return Ok(());
        }
        self.change_policy(move |draft| {
            let provisional = draft.provisional();
            let Draft { policy, map, .. } = draft;
            let next = change(policy.defaults.relabel.translation());
            let is_first = lacks_translation(policy, map);
            policy.has_learnt_translation |= is_first;
            for terms in policy.tenants.values_mut().chain([&mut policy.defaults]) {
                match is_first {
                    true => terms.relabel.learn_translation(&next),
                    false => terms.relabel.replace_translation(&next, map.horizon, provisional),
                }
            }
            Ok(())
        })
        .await?;
        match self.policy().await?.defaults.relabel.provisional() {
            Some(_) => self.start_rules(known.version, may_have).await,
            None => Ok(()),
        }
    }

    /// Waits until no owner takes records by rules that have changed since the policy of version `before`.
    /// So does the repeat of a load that failed here. New rules for labels then start as early as the stored samples allow.
    pub(super) async fn start_rules(&self, before: u64, may_have: &MayHaveSamples) -> Result<()> {
        let policy = self.policy().await?;
        let is_provisional = |terms: &Terms| terms.relabel.provisional().is_some();
        let since = before.min(policy.limits_changed_by).max(1);
        let is_changed = |terms: &Terms| terms.rules_changed_by >= since;
        let mut is_drained = !policy.all_terms().any(is_changed);
        if policy.all_terms().any(is_provisional) {
            let deadline = Instant::now() + SEARCH_WITHIN;
            let search = async {
                self.drain_writes(TimeRange::ALL).await?;
                is_drained = true;
                self.ends().await
            };
            let found = within(SEARCH_WITHIN, "the newest sample", search).await.flatten();
            let (ends, oldest) = match found {
                Ok(ends) => (ends, self.oldest_samples(&policy, ends, may_have, deadline).await),
                Err(error) => {
                    tracing::warn!(%error, "new relabelling starts at the horizon");
                    (Ends { samples: Timestamp::MAX, lines: Timestamp::MAX }, Oldest::UNKNOWN)
                }
            };
            let drained = policy.version;
            self.change_policy(move |Draft { policy, until, .. }| {
                let named = policy.tenants.iter_mut().map(|(tenant, terms)| (Some(tenant), terms));
                for (tenant, terms) in named.chain([(None, &mut policy.defaults)]) {
                    if terms.relabel.provisional().is_none() {
                        continue;
                    }
                    let tenant = tenant.filter(|_| !erases_by_changed_label(terms));
                    terms.relabel.settle(drained, ends, &oldest.unused_by(tenant), until);
                }
                Ok(())
            })
            .await?;
        }
        if is_drained {
            return Ok(());
        }
        self.drain_writes(TimeRange::ALL).await.map_err(|error| {
            Error::Unavailable(format!(
                "{error}. The limits are stored: load them again to go on waiting"
            ))
        })
    }

    async fn ends(&self) -> Result<Ends> {
        let map = self.0.cx.current_map().await?;
        let samples = self.end_of(Signal::Metrics, &map).await?;
        let lines = self.end_of(Signal::Logs, &map).await?;
        Ok(Ends { samples, lines })
    }

    /// What is not found by the deadline is taken to be as old as it may be.
    async fn oldest_samples(
        &self,
        policy: &Policy,
        ends: Ends,
        may_have: &MayHaveSamples,
        deadline: Instant,
    ) -> Oldest {
        let start = async {
            let map = self.0.cx.current_map().await?;
            let samples = self.start_of(Signal::Metrics, &map).await?;
            Result::<_>::Ok(samples.min(self.start_of(Signal::Logs, &map).await?))
        };
        let Ok(Ok(of_all)) = timeout_at(deadline, start).await else { return Oldest::UNKNOWN };
        let floor = self.map().floor;
        let stored = TimeRange::new(of_all.max(floor), ends.samples.max(ends.lines));
        let changing =
            policy.tenants.iter().filter(|(_, terms)| terms.relabel.provisional().is_some());
        let changing = changing.map(|(tenant, _)| tenant.clone()).filter(|_| !stored.is_empty());
        let search = |tenant: Tenant| async move {
            let mut time = stored;
            let outcome =
                timeout_at(deadline, narrow_to_oldest(&tenant, &mut time, may_have)).await;
            if !matches!(outcome, Ok(Ok(()))) {
                tracing::warn!(%tenant, ?outcome, "new relabelling may not reach a backfill");
            }
            (tenant, TimeRange::new(floor.max(self.map().floor), time.start))
        };
        let searches = stream::iter(Vec::from_iter(changing)).map(search);
        Oldest { of_all, unused: searches.buffer_unordered(TENANTS_AT_ONCE).collect().await }
    }

    /// Covers the times of an epoch's records of a signal, of any tenant.
    async fn written_in(&self, epoch: usize, signal: Signal, map: &Map) -> Result<Vec<TimeRange>> {
        let written_in = |database: Placement| async move {
            let wanted = (signal, TimeRange::ALL);
            let changes = self.0.reader.changes_of(None, database.id, wanted).await?;
            // A loss is marked at the end of time.
            let written =
                changes.since(Revision::default()).filter(|time| time.start < map.horizon);
            Result::<_>::Ok(Vec::from_iter(written))
        };
        let opened = map.databases_of(epoch).filter(|found| found.holding.has_been_opened());
        let written = stream::iter(Vec::from_iter(opened)).map(written_in);
        written.buffer_unordered(DATABASES_AT_ONCE).try_concat().await
    }

    /// A time before which no record of a signal is stored, of any tenant.
    async fn start_of(&self, signal: Signal, map: &Map) -> Result<Timestamp> {
        // The oldest releases kept no account of the times that they wrote.
        if map.start_of(FENCED_UPGRADE) > Timestamp::MIN {
            return Ok(Timestamp::MIN);
        }
        for epoch in 0..map.epochs.len() {
            let written = self.written_in(epoch, signal, map).await?;
            if let Some(start) = written.iter().map(|time| time.start).min() {
                return Ok(start);
            }
        }
        Ok(Timestamp::MAX)
    }

    /// A time after that of every stored record of a signal, of any tenant.
    async fn end_of(&self, signal: Signal, map: &Map) -> Result<Timestamp> {
        // The oldest releases kept no account of the times that they wrote.
        let upgraded_at = map.start_of(FENCED_UPGRADE);
        for epoch in (0..map.epochs.len()).rev() {
            if map.epoch_time(epoch).end <= upgraded_at {
                break;
            }
            let end = self.written_in(epoch, signal, map).await?.iter().map(|time| time.end).max();
            // A removal is marked from the start of time, and so may end before its epoch begins.
            if let Some(end) = end.filter(|&end| epoch == 0 || end > map.epoch_time(epoch).start) {
                return Ok(end.max(upgraded_at));
            }
        }
        Ok(upgraded_at)
    }
}
