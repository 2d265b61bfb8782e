//! A company's tenants. Each is a [`World`] of its own, so no record or trace crosses from one to another.

use std::sync::Arc;

use rayon::prelude::*;

use super::{Random, Spec, World};

pub struct Company {
    /// Of all tenants together.
    pub spec: Spec,
    /// The largest come first. An incident's failing services are in the first.
    pub tenants: Vec<Arc<World>>,
    /// How many services the tenants have, up to and including each.
    service_ends: Vec<usize>,
}

impl Company {
    /// A company that is one tenant.
    pub fn single(spec: Spec) -> Self {
        Self::of(spec.clone(), vec![spec])
    }

    /// Shares the pods and the rates among tenants named `PREFIX-0` and so on, whose sizes fall as 1/rank.
    /// Each has at least one pod, so there may be fewer than `count`.
    pub fn with_tenants(spec: Spec, count: usize, prefix: &str) -> Self {
        let count = count.min(spec.pods);
        let total: f64 = (1..=count).map(|rank| 1.0 / rank as f64).sum();
        let share = |rank: usize| ((spec.pods - count) as f64 / total / rank as f64) as usize + 1;
        let mut sizes = Vec::from_iter((1..=count).map(share));
        sizes[0] += spec.pods - sizes.iter().sum::<usize>();
        let tenant = |(index, pods): (usize, usize)| {
            let mut random = Random::new(spec.seed).at(14).at(index as u64);
            let share = pods as f64 / spec.pods as f64;
            Spec {
                tenant: Some(format!("{prefix}-{index}")),
                seed: random.bits(),
                pods,
                phase_ns: random.below(spec.scrape_interval_ns as u64) as i64,
                lines_per_second: spec.lines_per_second * share,
                spans_per_second: spec.spans_per_second * share,
                failing_services: if index == 0 { spec.failing_services } else { 0 },
                deploy_ns: spec.deploy_ns.filter(|_| index == 0),
                ..spec.clone()
            }
        };
        let tenants = sizes.into_iter().enumerate().map(tenant).collect();
        Self::of(spec, tenants)
    }

    fn of(spec: Spec, tenants: Vec<Spec>) -> Self {
        let tenants: Vec<_> = tenants.into_par_iter().map(World::new).map(Arc::new).collect();
        let service_ends = tenants.iter().scan(0, |end, world| {
            *end += world.services.len();
            Some(*end)
        });
        Self { spec, service_ends: service_ends.collect(), tenants }
    }

    pub fn largest(&self) -> &Arc<World> {
        &self.tenants[0]
    }

    pub fn service_count(&self) -> usize {
        self.service_ends.last().copied().unwrap_or_default()
    }

    /// The tenant of one of all the company's services, and its number there.
    pub fn service(&self, number: usize) -> (&Arc<World>, usize) {
        let tenant = self.service_ends.partition_point(|&end| end <= number);
        let world = &self.tenants[tenant];
        (world, number + world.services.len() - self.service_ends[tenant])
    }
}
