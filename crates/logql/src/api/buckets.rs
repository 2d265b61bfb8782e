//! Counts or sizes of lines in each step of a request's time range.

use treering_core::Result;
use treering_eval::{ABSENT, Grid, Grouping, Series};

use super::Request;
use crate::{
    evaluate::evaluate,
    syntax::{LogQuery, Metric, RangeOp, RangeQuery},
};

/// The ends of the whole steps that cover the range, and the groups' values. A last step that passes
/// the range's end is cut there, and comes as series of its own.
pub async fn measure(
    request: &Request,
    op: RangeOp,
    logs: LogQuery,
    grouping: Grouping,
) -> Result<(Grid, Vec<Series>)> {
    let (starts, end) = (request.grid()?, request.time()?.end.0);
    let whole = Grid { start: starts.time(1), len: starts.len - 1, ..starts };
    let rest = Grid { start: end, step: end - starts.end(), len: usize::from(starts.end() < end) };
    let (ends, mut all) = (Grid { len: (whole.len + rest.len).max(1), ..whole }, Vec::new());
    for (grid, first) in [(whole, 0), (rest, whole.len)].into_iter().filter(|own| own.0.len > 0) {
        let range = RangeQuery::by_bucket(op, logs.clone(), grouping.clone(), grid);
        let found = evaluate(request.source(), &Metric::Range(range), grid).await?;
        request.query.charge(found.len() * (ends.len - grid.len) * size_of::<f64>())?;
        for Series { labels, values: own } in found {
            let mut values = vec![ABSENT; ends.len];
            values[first..][..grid.len].copy_from_slice(&own);
            all.push(Series { labels, values });
        }
    }
    Ok((ends, all))
}
