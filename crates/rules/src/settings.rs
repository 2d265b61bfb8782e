//! Evaluates each of a rule's times by the settings that its tenants had when that time was due.
//!
//! So a revision gives what the first evaluation would have given with the same records. The rule's
//! own settings are dated by its versions. Of its tenants', only span metrics shape an answer.

use itertools::Itertools;
use treering_core::{Query, Result, Tenant, Timestamp, policy::Policy};
use treering_engine::Backend;
use treering_eval::Grid;

use crate::{
    Config,
    rule::{Found, Rule},
};

/// Some of a rule's times, between which no setting has changed.
struct Stretch {
    times: Grid,
    /// When the first of them was due.
    due: Timestamp,
}

/// A rule's times, in stretches that follow each other.
pub struct DatedTimes {
    stretches: Vec<Stretch>,
    /// The tenants that derive span metrics for the rule at any of these times.
    pub deriving: Vec<Tenant>,
}

impl DatedTimes {
    /// Each of the `times` is due `offset_ms` later.
    pub async fn new(
        config: &Config,
        (rule, tenant): (&Rule, &Tenant),
        times: Grid,
        offset_ms: i64,
    ) -> Result<Self> {
        let (policy, mut tenants) = match rule.names_span_metrics() {
            true => (config.host.policy().await?, rule.tenants(tenant)),
            false => Default::default(),
        };
        let changes = Vec::from_iter(changes(&policy, &tenants));
        let due = |millis| Timestamp::from_millis(millis + offset_ms);
        let by_settings = times
            .times()
            .chunk_by(|&millis| changes.iter().filter(|&&change| change <= due(millis)).count());
        let stretches = Vec::from_iter(by_settings.into_iter().filter_map(|(_, mut alike)| {
            let start = alike.next()?;
            Some(Stretch {
                times: Grid { start, len: 1 + alike.count(), ..times },
                due: due(start),
            })
        }));
        tenants.retain(|tenant| {
            let terms = policy.terms(tenant);
            stretches.iter().any(|stretch| terms.span_metrics_at(stretch.due).is_some())
        });
        Ok(Self { stretches, deriving: tenants })
    }

    /// What the rule gives at each time.
    pub async fn evaluate(
        &self,
        rule: &Rule,
        config: &Config,
        backend: &dyn Backend,
        query: &Query,
    ) -> Result<Vec<Found>> {
        let mut all = Vec::new();
        for &Stretch { times, due } in &self.stretches {
            let query = query.with_settings_of(due);
            all.extend(rule.evaluate_steps(config, backend, &query, times).await?);
        }
        Ok(all)
    }
}

/// The times at which the settings of some tenants have changed.
fn changes(policy: &Policy, tenants: &[Tenant]) -> impl Iterator<Item = Timestamp> {
    let former = tenants.iter().flat_map(|tenant| &policy.terms(tenant).former_span_metrics);
    former.map(|former| former.until)
}

/// The first time at which a rule may give something else by the `new` policy than by the `old`.
pub fn first_change(
    (rule, tenant): (&Rule, &Tenant),
    old: &Policy,
    new: &Policy,
) -> Option<Timestamp> {
    let tenants = rule.names_span_metrics().then(|| rule.tenants(tenant))?;
    changes(new, &tenants).filter(|change| !changes(old, &tenants).contains(change)).min()
}
