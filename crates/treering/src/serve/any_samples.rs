//! Whether a tenant has any sample or exemplar of some times.

use std::sync::Arc;

use treering_core::{Query, Result, TimeRange, internal::EXEMPLARS};
use treering_engine::Backend;
use treering_node::MayHaveSamples;
use treering_query::Frontend;

pub async fn has_samples(backend: &dyn Backend, query: &Query, time: TimeRange) -> Result<bool> {
    let of_exemplars = query.internal(EXEMPLARS);
    let (series, exemplars) = tokio::try_join!(
        // A look-up, since functions skip stale markers.
        treering_promql::metric_names(backend, query, vec![Vec::new()], time, 1),
        treering_logql::lines(backend, &of_exemplars, Vec::new(), time, 1),
    )?;
    Ok(!series.is_empty() || !exemplars.is_empty())
}

pub fn by_queries(backend: Arc<dyn Backend>, queries: Frontend) -> MayHaveSamples {
    Arc::new(move |tenant, time| {
        let backend = backend.clone();
        let query = queries.query(tenant, false);
        let task = query.for_task();
        let look_up = async move { has_samples(&*backend, &task, time).await };
        Box::pin(async move { query.run(look_up).await? })
    })
}
