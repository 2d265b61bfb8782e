//! Limits that single tenants have in place of the node's. They can change while it runs.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard, RwLock};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Matcher, QueryLimits, Result, Signal, Tenant, internal,
    policy::Policy,
    throttle::{Amounts, Throttle},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct TenantLimits {
    pub records_per_sec: Option<u64>,
    pub series: Option<usize>,
    pub streams: Option<usize>,
    pub query_timeout: Option<Duration>,
    pub query_memory_bytes: Option<u64>,
    /// The tenant vouches that no two of its senders of OTLP deltas share a resource.
    pub single_senders: bool,
    /// Refuses log lines that have neither a position nor an `Idempotency-Key`, so that every line
    /// counts exactly or is refused. It is off because Loki's agents send neither, and would lose
    /// every line. Turn it on where counts must be exact, once all of the tenant's senders give one.
    /// See `journal/unidentified-lines.md`.
    pub reject_unidentified_lines: bool,
    /// The `global_` limits count in the whole cluster, and the others on one node.
    pub global_series: Option<usize>,
    pub global_samples_per_sec: Option<u64>,
    /// By signal.
    pub global_bytes_per_sec: [Option<u64>; 3],
}

impl TenantLimits {
    /// The records and bytes that the whole cluster may take in a second, if either has a limit.
    pub fn global_rates(&self, signal: Signal) -> Option<Amounts> {
        let records = self.global_samples_per_sec.filter(|_| signal == Signal::Metrics);
        let both = [records, self.global_bytes_per_sec[signal as usize]];
        (both != [None; 2]).then(|| both.map(|limit| limit.map_or(f64::MAX, |rate| rate as f64)))
    }
}

/// Clones share their contents.
#[derive(Clone, Debug, Default)]
pub struct Overrides(Arc<RwLock<Known>>, Arc<Mutex<Throttle>>);

/// Tenants go by [`Tenant::seed`].
#[derive(Debug, Default)]
struct Known {
    of_file: HashMap<u64, TenantLimits>,
    of_policy: HashMap<u64, TenantLimits>,
    policy: Arc<Policy>,
}

fn by_seed(all: impl IntoIterator<Item = (Tenant, TenantLimits)>) -> HashMap<u64, TenantLimits> {
    let with_internal = |(tenant, tenant_limits): (Tenant, TenantLimits)| {
        let own_tenants = [internal::DELTAS, internal::EXEMPLARS].map(|name| tenant.internal(name));
        own_tenants.into_iter().chain([tenant]).map(move |tenant| (tenant.seed(), tenant_limits))
    };
    all.into_iter().flat_map(with_internal).collect()
}

impl Overrides {
    /// Replaces those of this node's own file, which hold where the policy sets none.
    pub fn replace(&self, all: impl IntoIterator<Item = (Tenant, TenantLimits)>) {
        self.0.write().of_file = by_seed(all);
    }

    pub fn set_policy(&self, policy: Arc<Policy>) {
        let limits =
            by_seed(policy.tenants.iter().map(|(tenant, terms)| (tenant.clone(), terms.limits)));
        let mut known = self.0.write();
        known.of_policy = limits;
        known.policy = policy;
    }

    pub fn policy(&self) -> Arc<Policy> {
        self.0.read().policy.clone()
    }

    /// Changes when a deletion, a new retention or `accept-loss` may have taken a tenant's records.
    /// What a node remembers of stored records holds only while this stays.
    pub fn last_removal(&self, tenant: &Tenant) -> u64 {
        let policy = &self.0.read().policy;
        tenant
            .members()
            .map(|member| policy.terms(&member).erased_by)
            .fold(policy.lost_by, u64::max)
    }

    /// Fails if the tenant has a blocked query that `is_asked`.
    pub fn check_blocked(
        &self,
        tenant: &Tenant,
        is_asked: impl Fn(&Matcher) -> bool,
    ) -> Result<()> {
        let policy = self.policy();
        let mut blocked =
            tenant.members().flat_map(|member| &policy.terms(&member).blocked_queries);
        let Some((_, reason)) = blocked.find(|block| is_asked(&block.0)) else { return Ok(()) };
        let cause =
            format!("the query is blocked by the cluster's operator (blocked_queries) {reason}");
        Err(Error::Invalid(cause.trim_end().into()))
    }

    pub fn throttle(&self) -> MutexGuard<'_, Throttle> {
        self.1.lock()
    }

    pub fn of(&self, tenant_seed: u64) -> TenantLimits {
        let known = self.0.read();
        let tenant_limits =
            known.of_policy.get(&tenant_seed).copied().unwrap_or(known.policy.defaults.limits);
        let Some(file) = known.of_file.get(&tenant_seed) else { return tenant_limits };
        TenantLimits {
            records_per_sec: tenant_limits.records_per_sec.or(file.records_per_sec),
            series: tenant_limits.series.or(file.series),
            streams: tenant_limits.streams.or(file.streams),
            query_timeout: tenant_limits.query_timeout.or(file.query_timeout),
            query_memory_bytes: tenant_limits.query_memory_bytes.or(file.query_memory_bytes),
            single_senders: tenant_limits.single_senders || file.single_senders,
            ..tenant_limits
        }
    }

    /// The node's `limits`, lowered to the tenant's. None is raised: deleted files outlive the node's time-out and no more.
    pub fn query_limits(&self, tenant: &Tenant, mut limits: QueryLimits) -> QueryLimits {
        let tenant_limits = self.of(tenant.seed());
        limits.timeout = limits.timeout.min(tenant_limits.query_timeout.unwrap_or(Duration::MAX));
        limits.memory_bytes =
            limits.memory_bytes.min(tenant_limits.query_memory_bytes.unwrap_or(u64::MAX));
        limits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_claims_of_a_tenants_deltas_have_its_limit() {
        let overrides = Overrides::default();
        let tenant = Tenant::default();
        overrides
            .replace([(tenant.clone(), TenantLimits { series: Some(7), ..Default::default() })]);
        assert_eq!(overrides.of(tenant.internal(internal::DELTAS).seed()).series, Some(7));
    }
}
