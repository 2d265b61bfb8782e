//! Starts a change of the rules that drop or relabel records (see [`treering_core::relabel`]).

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use treering_context::within;
use treering_core::{
    Error, Result, Revision, Signal, TimeRange, Timestamp, nanos,
    policy::{Policy, Terms},
    relabel::{Ends, Provisional},
};
use treering_map::{Map, Placement, version::FENCED_UPGRADE};

use super::{Draft, LAPSES_AFTER};
use crate::Node;

/// The samples that new rules change wait meanwhile. After this the rules start at the horizon.
const SEARCH_WITHIN: Duration = Duration::from_secs(10);
const DATABASES_AT_ONCE: usize = 64;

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
        old.relabel != new.relabel && (old.relabel.changes_labels() || new.relabel.changes_labels())
    })
}

/// Whether this version of the policy has rules that start at the horizon of the map it was made on.
pub(super) fn starts_rules(policy: &Policy) -> bool {
    let mut provisional = policy.all_terms().filter_map(|terms| terms.relabel.provisional());
    provisional.any(|provisional| provisional.version == policy.version)
}

impl Node {
    /// Waits until no owner takes records by rules that have changed since the policy of version `before`.
    /// So does the repeat of a load that failed here. New rules for labels then start as early as the stored samples allow.
    pub(super) async fn start_rules(&self, before: u64) -> Result<()> {
        let policy = self.policy().await?;
        let is_provisional = |terms: &Terms| terms.relabel.provisional().is_some();
        let since = before.min(policy.limits_changed_by).max(1);
        let is_changed = |terms: &Terms| terms.rules_changed_by >= since;
        let mut is_drained = !policy.all_terms().any(is_changed);
        if policy.all_terms().any(is_provisional) {
            let search = async {
                self.drain_writes(TimeRange::ALL).await?;
                is_drained = true;
                self.ends().await
            };
            let found = within(SEARCH_WITHIN, "the newest sample", search).await.flatten();
            let ends = found.unwrap_or_else(|error| {
                tracing::warn!(%error, "new relabelling starts at the horizon");
                Ends { samples: Timestamp::MAX, lines: Timestamp::MAX }
            });
            let drained = policy.version;
            self.change_policy(move |Draft { policy, until, .. }| {
                for terms in policy.tenants.values_mut().chain([&mut policy.defaults]) {
                    terms.relabel.settle(drained, ends, until);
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

    /// A time after that of every stored record of a signal, of any tenant.
    async fn end_of(&self, signal: Signal, map: &Map) -> Result<Timestamp> {
        let end_in = |database: Placement| async move {
            let wanted = (signal, TimeRange::ALL);
            let changes = self.0.reader.changes_of(None, database.id, wanted).await?;
            // A loss is marked at the end of time.
            let written =
                changes.since(Revision::default()).filter(|time| time.start < map.horizon);
            Result::<_>::Ok(written.map(|time| time.end).max())
        };
        // The oldest releases kept no account of the times that they wrote.
        let upgraded_at = map.start_of(FENCED_UPGRADE);
        for epoch in (0..map.epochs.len()).rev() {
            if map.epoch_time(epoch).end <= upgraded_at {
                break;
            }
            let opened = map.databases_of(epoch).filter(|found| found.holding.has_been_opened());
            let ends = stream::iter(Vec::from_iter(opened)).map(end_in);
            let ends: Vec<_> = ends.buffer_unordered(DATABASES_AT_ONCE).try_collect().await?;
            let end = ends.into_iter().flatten().max();
            // A removal is marked from the start of time, and so may end before its epoch begins.
            if let Some(end) = end.filter(|&end| epoch == 0 || end > map.epoch_time(epoch).start) {
                return Ok(end.max(upgraded_at));
            }
        }
        Ok(upgraded_at)
    }
}
