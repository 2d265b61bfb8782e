//! Limits that single tenants have in place of the node's. They can change while it runs.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::RwLock;

use crate::{QueryLimits, Tenant, internal};

#[derive(Clone, Copy, Debug, Default)]
pub struct TenantLimits {
    pub records_per_sec: Option<u64>,
    pub series: Option<usize>,
    pub streams: Option<usize>,
    pub query_timeout: Option<Duration>,
    pub query_memory_bytes: Option<u64>,
    /// The tenant vouches that no two of its senders of OTLP deltas share a resource.
    pub single_senders: bool,
}

/// By [`Tenant::seed`]. Clones share their contents.
#[derive(Clone, Debug, Default)]
pub struct Overrides(Arc<RwLock<HashMap<u64, TenantLimits>>>);

impl Overrides {
    pub fn replace(&self, all: impl IntoIterator<Item = (Tenant, TenantLimits)>) {
        let with_internal = |(tenant, own): (Tenant, TenantLimits)| {
            let own_tenants =
                [internal::DELTAS, internal::EXEMPLARS].map(|name| tenant.internal(name));
            own_tenants.into_iter().chain([tenant]).map(move |tenant| (tenant.seed(), own))
        };
        *self.0.write() = all.into_iter().flat_map(with_internal).collect();
    }

    pub fn of(&self, tenant_seed: u64) -> TenantLimits {
        self.0.read().get(&tenant_seed).copied().unwrap_or_default()
    }

    /// These can only be lowered: deleted files outlive the node's time-out and no more.
    pub fn query_limits(&self, tenant: &Tenant, mut limits: QueryLimits) -> QueryLimits {
        let own = self.of(tenant.seed());
        limits.timeout = limits.timeout.min(own.query_timeout.unwrap_or(Duration::MAX));
        limits.memory_bytes = limits.memory_bytes.min(own.query_memory_bytes.unwrap_or(u64::MAX));
        limits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_claims_of_a_tenants_deltas_have_its_limit() {
        let (overrides, tenant) = (Overrides::default(), Tenant::default());
        overrides
            .replace([(tenant.clone(), TenantLimits { series: Some(7), ..Default::default() })]);
        assert_eq!(overrides.of(tenant.internal(internal::DELTAS).seed()).series, Some(7));
    }
}
