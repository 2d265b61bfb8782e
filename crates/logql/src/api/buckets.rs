//! Counts or sizes of lines in each step of a request's time range.

use std::ops::Range;

use treering_core::Result;
use treering_eval::{ABSENT, Grid, Grouping, Series};

use super::Request;
use crate::{
    evaluate::evaluate,
    syntax::{LogQuery, Metric, RangeOp, RangeQuery},
    worker::Source,
};

pub struct Buckets {
    op: RangeOp,
    logs: LogQuery,
    grouping: Grouping,
    /// The ends of the whole steps that cover the range.
    pub ends: Grid,
    /// The steps that end within the range.
    whole: Grid,
    /// The part within the range of a last step that passes its end, if there is one.
    rest: Grid,
}

impl Buckets {
    pub fn new(request: &Request, op: RangeOp, logs: LogQuery, grouping: Grouping) -> Result<Self> {
        let starts = request.grid()?;
        let end = request.time()?.end.0;
        let whole = Grid { start: starts.time(1), len: starts.len - 1, ..starts };
        let rest =
            Grid { start: end, step: end - starts.end(), len: usize::from(starts.end() < end) };
        let ends = Grid { len: (whole.len + rest.len).max(1), ..whole };
        Ok(Self { op, logs, grouping, ends, whole, rest })
    }

    /// The groups' values at some of the steps. A step that is cut comes as series of its own.
    pub async fn measure(&self, source: Source<'_>, steps: Range<usize>) -> Result<Vec<Series>> {
        let len = steps.end.min(self.whole.len) - steps.start;
        let whole = Grid { start: self.whole.time(steps.start), len, ..self.whole };
        let rest = Grid { len: self.rest.len.min(steps.len() - len), ..self.rest };
        let mut all = Vec::new();
        for (grid, first) in [(whole, 0), (rest, len)].into_iter().filter(|part| part.0.len > 0) {
            let range =
                RangeQuery::by_bucket(self.op, self.logs.clone(), self.grouping.clone(), grid);
            let found = evaluate(source, &Metric::Range(range), grid).await?;
            source.query.charge(found.len() * (steps.len() - grid.len) * size_of::<f64>())?;
            for Series { labels, values: in_grid } in found {
                let mut values = vec![ABSENT; steps.len()];
                values[first..][..grid.len].copy_from_slice(&in_grid);
                all.push(Series { labels, values });
            }
        }
        Ok(all)
    }
}
