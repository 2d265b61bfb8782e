//! How far ahead of the present a tenant has records, from senders whose clocks are fast.
//!
//! A deletion refuses new records of its times. So that of a whole tenant reaches past the present
//! only as far as it must, and a tenant that begins anew can usually write at once.

use std::sync::Arc;

use treering_core::{Query, Result, TimeRange, Timestamp};
use treering_engine::Backend;

use crate::serve::any_samples::has_samples;

const PRECISION_NANOS: i64 = 1_000_000_000;

/// A time just after the tenant's last record in `ahead`, or its start if there is none.
pub async fn end_of_records(
    backend: Arc<dyn Backend>,
    query: Query,
    ahead: TimeRange,
) -> Result<Timestamp> {
    let TimeRange { mut start, mut end } = ahead;
    let mut middle = start;
    while end.0 - start.0 > PRECISION_NANOS {
        match has_records(&backend, &query, TimeRange::new(middle, end)).await? {
            true => start = middle,
            false => end = middle,
        }
        middle = Timestamp(start.0.midpoint(end.0));
    }
    Ok(end)
}

async fn has_records(backend: &Arc<dyn Backend>, query: &Query, time: TimeRange) -> Result<bool> {
    let query = &query.for_task();
    let (has_samples, lines, has_spans) = tokio::try_join!(
        has_samples(&**backend, query, time),
        treering_logql::lines(&**backend, query, Vec::new(), time, 1),
        treering_traceql::has_spans(backend.clone(), query.clone(), time),
    )?;
    Ok(has_samples || has_spans || !lines.is_empty())
}
