//! Copies the samples that a task reads, for a caller that runs the task beside samples of its own.

use std::ops::Range;

use treering_core::{Matcher, Query, Result};
use treering_engine::Backend;
use treering_eval::Grid;
use treering_metrics::{MAX_REVISIONS, RECORDED_BY};

use super::{Extent, RawKind, RawSeries, Task, replicas};
use crate::syntax::Edges;

/// The stored samples on which a task's reply can depend.
pub struct Dependence {
    pub matchers: Vec<Matcher>,
    /// With the margins for the revisions of rules and for choosing between replicas.
    pub millis: Range<i64>,
}

impl Dependence {
    /// A look-up reads no samples, and has none.
    pub fn of(task: &[u8]) -> Result<Option<Self>> {
        let (matchers, time, (history_ms, lookahead_ms)) = match Task::decode(task)? {
            Task::Columns(scan, _) => {
                let margins = replicas::margins_ms(&scan.source.read);
                (scan.source.matchers.clone(), scan.source.time(), margins)
            }
            Task::Samples(matchers, extent) => (matchers, extent.time(), (0, 0)),
            Task::Raw(matchers, extent, kind) => {
                let needs = replicas::needs_to_merge(kind);
                (matchers, extent.time(), (needs.history_ms, needs.lookahead_ms))
            }
            Task::Series(_) | Task::Labels(..) | Task::Cardinality(_) | Task::Parquet(_) => {
                return Ok(None);
            }
        };
        let end_ms = time.end.millis() + lookahead_ms + MAX_REVISIONS;
        Ok(Some(Self { matchers, millis: time.start.millis() - history_ms..end_ms }))
    }

    /// The series as they are stored, with every replica, revision and stale marker.
    pub async fn copy(self, backend: &dyn Backend, query: &Query) -> Result<Vec<RawSeries>> {
        let Self { mut matchers, millis } = self;
        // Naming this label is what asks for the stored form. No series has this value.
        matchers.push(Matcher::new(RECORDED_BY, treering_core::MatchOp::NotEqual, "-")?);
        let ends = Grid::instant(millis.end - 1);
        let extent =
            Extent { ends, width: millis.end - millis.start, edges: Edges::Plain, lookback: 0 };
        let weigh = |all: &mut Vec<RawSeries>| all.iter().map(RawSeries::memory_bytes).sum();
        let replies =
            Task::Raw(matchers, extent, RawKind::Unknown).scatter(backend, query, weigh).await?;
        Ok(replies.into_iter().flatten().collect())
    }
}
