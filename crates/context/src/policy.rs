//! This node's copy of the tenants' policy, which it fetches when its map names another.

use std::{collections::BTreeMap, sync::Arc};

use treering_bucket::Bucket;
use treering_core::{Error, Result, budget::Lock, internal, policy::Policy};
use treering_map::{
    Map,
    message::Request,
    policy::{PolicyId, PolicyRequest, decode},
    timers::{CALL_TIMEOUT, WRITE_DEADLINE},
};

use crate::{Context, archive::read_either, within};

#[derive(Default)]
pub(crate) struct Known {
    newest: Lock<Fetched>,
    pub(crate) fetches: crate::rounds::Rounds<Result<()>>,
}

#[derive(Default)]
struct Fetched {
    policy: Arc<Policy>,
    id: PolicyId,
    /// The generation of a map that named this policy. Versions do not order policies, since a restored map names an earlier one.
    generation: u64,
    /// The `Terms::fence` of each tenant that it names, by seed.
    fences: BTreeMap<u64, u64>,
}

impl Fetched {
    fn as_of(&self, map: &Map) -> Option<Arc<Policy>> {
        (self.id == map.policy.id || self.generation > map.generation).then(|| self.policy.clone())
    }
}

/// Reads either copy. Deleted records would show without it, so its absence is an error.
pub async fn fetch(bucket: &Bucket, id: PolicyId) -> Result<Policy> {
    if id.version == 0 {
        return Ok(Policy::default());
    }
    read_either(bucket, id.paths(), decode).await
}

impl Context {
    /// The policy that `map` names, or a later one.
    pub async fn policy(&self, map: &Map) -> Result<Arc<Policy>> {
        let known = &self.inquiries.policy;
        if let Some(policy) = known.newest.lock().as_of(map) {
            return Ok(policy);
        }
        within(WRITE_DEADLINE, "the tenants' policy", known.fetches.next()).await??;
        Ok(known.newest.lock().policy.clone())
    }

    pub(crate) async fn fetch_policy(&self) -> Result<()> {
        let newest = &self.inquiries.policy.newest;
        let map = self.view.map();
        if newest.lock().as_of(&map).is_none() {
            let id = map.policy.id;
            let generation = map.generation;
            // A sender must keep its records until the object is back.
            let policy = fetch(&self.control, id)
                .await
                .map_err(|error| Error::Unavailable(error.to_string()))?;
            let seeds = policy.tenants.iter().flat_map(|(tenant, terms)| {
                let version = terms.fence();
                let others = internal::PURPOSES.map(|purpose| tenant.internal(purpose).seed());
                others.into_iter().chain([tenant.seed()]).map(move |seed| (seed, version))
            });
            let fences = seeds.collect();
            let mut newest = newest.lock();
            if newest.as_of(&map).is_none() {
                *newest = Fetched { policy: Arc::new(policy), id, generation, fences };
            }
        }
        Ok(())
    }

    /// The `Terms::fence` of the tenant with this seed, as of `map` or later.
    pub async fn policy_fence(&self, map: &Map, tenant_seed: u64) -> Result<u64> {
        self.policy(map).await?;
        let Fetched { policy, fences, .. } = &*self.inquiries.policy.newest.lock();
        Ok(fences.get(&tenant_seed).copied().unwrap_or(policy.defaults.fence()))
    }

    /// Sends a request to whichever node coordinates, until the map shows that it `is_over`.
    pub async fn request_policy(
        &self,
        request: PolicyRequest,
        is_over: impl Fn(&Map) -> bool,
    ) -> Arc<Map> {
        let request = Request::Policy(request);
        loop {
            let map = self.view.map();
            if let Some(address) = map.coordinator.and_then(|lease| map.address(lease.member)) {
                _ = self.call::<()>(address, &request, CALL_TIMEOUT).await;
            }
            if let Ok(map) = tokio::time::timeout(2 * CALL_TIMEOUT, self.view.until(&is_over)).await
            {
                return map;
            }
        }
    }
}
