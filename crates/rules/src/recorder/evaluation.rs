//! One query of one version of a rule: what it goes by, and how it runs.

use std::sync::{Arc, OnceLock};

use metrics::counter;
use treering_core::{Query, Result};
use treering_eval::Grid;

use super::{
    reconcile::{Known, Reconciler, Revisions},
    removals::Removals,
    succession::Predecessor,
    times::Times,
    track::Track,
    unstored::Unstored,
    versions::Version,
    watch::{Noting, Read},
};
use crate::{Ruler, catalog::Stored, unseen::Hiding};

/// What several evaluations share.
#[derive(Clone, Default)]
pub struct Basis {
    /// Queries with the same generation see all that was acknowledged before the first began.
    pub confirmed: Arc<OnceLock<u64>>,
    /// Without them, no recorded time is changed.
    pub removals: Option<Arc<Removals>>,
    pub unstored: Unstored,
    /// See [`Reconciler::restates`].
    pub restates: bool,
}

pub struct Evaluation {
    version: Arc<Version>,
    times: Grid,
    known: Known,
    verified: Times,
    basis: Basis,
    /// See [`Reconciler`].
    pub predecessors: Vec<Predecessor>,
    pub handed_over_ms: i64,
}

pub struct Evaluated {
    pub revisions: Result<Revisions>,
    pub reads: Vec<Read>,
}

impl Evaluation {
    pub fn new(track: &Track, times: Grid, basis: Basis) -> Self {
        Self {
            version: track.version.clone(),
            times,
            known: track.known(),
            verified: track.verified.clone(),
            basis,
            predecessors: Vec::new(),
            handed_over_ms: track.version.span.end,
        }
    }

    pub async fn run(self, ruler: Arc<Ruler>, stored: Arc<Stored>) -> Result<Evaluated> {
        counter!("treering_rule_times_evaluated_total").increment(self.times.len as u64);
        let tenant = stored.key.tenant.clone();
        ruler
            .query(&tenant, async move |ruler, query| Ok(self.run_as(&ruler, &stored, query).await))
            .await
    }

    async fn run_as(self, ruler: &Ruler, stored: &Stored, query: Query) -> Evaluated {
        let Basis { confirmed, removals, unstored, restates } = &self.basis;
        confirmed.get().inspect(|&&known| _ = query.confirmed_generation().set(known));
        let backend = unstored.over(ruler.config.backend.clone());
        let unseen = self.version.unseen.clone();
        let hiding = Hiding { backend: backend.clone(), unseen, from_ms: self.times.start };
        let input = Noting::new(Arc::new(hiding));
        let backend = Noting::new(backend);
        let reconciler = Reconciler {
            config: &ruler.config,
            backend: &backend,
            input: &input,
            removals: removals.as_deref(),
            restates: *restates,
            verified: &self.verified,
            query: &query,
            version: &self.version,
            predecessors: &self.predecessors,
            handed_over_ms: self.handed_over_ms,
            remembered_ms: stored.remembered_ms(ruler.now_millis()),
        };
        let revisions = reconciler.reconcile(self.times, self.known).await;
        query.confirmed_generation().get().inspect(|&&generation| _ = confirmed.set(generation));
        let mut reads = backend.reads(&query, self.times);
        reads.extend(input.reads(&query, self.version.times_in_span(self.times)));
        Evaluated { revisions, reads }
    }
}
