//! The sizes of streams: `index/stats`, `index/volume` and `index/volume_range`.
//!
//! Loki estimates these from its index. Here they are exact, and count the bytes of lines.

use serde_json::json;
use treering_core::{Error, Labels, MatchOp, Matcher, Result};
use treering_eval::{Aggregation, Aggregator, Grouping, Order, Series, sort_by_value, top_k};

use super::{Request, buckets::Buckets, query};
use crate::{
    syntax::{LogQuery, RangeOp, Stage},
    worker::{Shape, Streams, Volumes},
};

const DEFAULT_LIMIT: usize = 100;

pub async fn stats(request: Request) -> Result<String> {
    let task = Volumes { matchers: request.matchers()?, time: request.time_with_step()? };
    let streams = task.fetch(request.source()).await?;
    let total =
        |size: fn(&treering_logs::StreamVolume) -> u64| streams.iter().map(size).sum::<u64>();
    let stats = json!({
        "streams": streams.len(),
        // Other streams decide where blocks are cut.
        "chunks": request.query.shown_stats().map_or(0, |_| total(|stream| stream.blocks)),
        "entries": total(|stream| stream.entries),
        "bytes": total(|stream| stream.line_bytes),
    });
    Ok(stats.to_string())
}

pub async fn instant(request: Request) -> Result<String> {
    let breakdown = Breakdown::new(&request)?;
    let time = request.time()?;
    let streams =
        Volumes { matchers: breakdown.matchers.clone(), time }.fetch(request.source()).await?;
    let streams =
        streams.into_iter().map(|s| Series { labels: s.labels, values: vec![s.line_bytes as f64] });
    let mut series = breakdown.apply(&request, streams, 1)?;
    sort_by_value(&mut series, Order::Descending);
    Ok(query::vector(&request, &series, time.end.0))
}

/// Each point holds the step that ends at it.
pub async fn range(request: Request) -> Result<String> {
    let breakdown = Breakdown::new(&request)?;
    let time = request.time_with_step()?;
    let matchers = breakdown.matchers.clone();
    let names = match &breakdown.names {
        Some(names) => names.clone(),
        None => {
            let task = Streams { selectors: vec![matchers.clone()], time, shape: Shape::Names };
            let found = task.fetch(request.source()).await?;
            found.iter().flat_map(Labels::iter).map(|(name, _)| name.to_owned()).collect()
        }
    };
    // Metadata would stand in for a label that its stream lacks.
    let is_required = |name: &String| matchers.iter().any(|m| m.name() == name && !m.matches(""));
    let stages = Vec::from_iter((!names.iter().all(is_required)).then_some(Stage::DropMetadata));
    let logs = LogQuery { matchers, stages };
    let buckets = Buckets::new(&request, RangeOp::Bytes, logs, Grouping::By(names))?;
    let grid = buckets.ends;
    let groups = buckets.measure(request.source(), 0..grid.len).await?;
    query::matrix(&request, &breakdown.apply(&request, groups.into_iter(), grid.len)?, grid)
}

/// How streams' sizes are summed.
struct Breakdown {
    matchers: Vec<Matcher>,
    /// The labels that count. `None` means all.
    names: Option<Vec<String>>,
    /// Whether each label's name is a group, and not each set of values.
    by_name: bool,
    limit: usize,
}

impl Breakdown {
    fn new(request: &Request) -> Result<Self> {
        let params = &request.params;
        let mut matchers = request.matchers()?;
        let by_name = match params.get("aggregateBy") {
            None | Some("series") => false,
            Some("labels") => true,
            Some(_) => return Err(Error::Invalid("invalid aggregation option".into())),
        };
        let names = match params.get("targetLabels") {
            Some(targets) => {
                let names: Vec<_> = targets.split(',').map(str::to_owned).collect();
                for name in &names {
                    matchers.push(Matcher::new(name, MatchOp::NotEqual, "")?);
                }
                Some(names)
            }
            None if by_name || matchers.is_empty() => None,
            None => Some(matchers.iter().map(|matcher| matcher.name().to_owned()).collect()),
        };
        let limit = params.number("limit")?.filter(|&limit| limit > 0).unwrap_or(DEFAULT_LIMIT);
        Ok(Self { matchers, names, by_name, limit })
    }

    /// The largest `limit` groups at each step.
    fn apply(
        self,
        request: &Request,
        streams: impl Iterator<Item = Series>,
        steps: usize,
    ) -> Result<Vec<Series>> {
        let grouping = self.names.map_or(Grouping::Except(Vec::new()), Grouping::By);
        let mut sums = Aggregator::new(Aggregation::Sum, grouping.clone(), steps);
        for stream in streams {
            if !self.by_name {
                sums.add(&request.query, &stream)?;
                continue;
            }
            for (name, _) in stream.labels.iter().filter(|(name, _)| grouping.keeps(name)) {
                sums.group(&request.query, Labels::from_sorted([(name, "")]).iter())?
                    .add(&stream.values);
            }
        }
        Ok(top_k(sums.finish(), &Grouping::default(), Order::Descending, |_| self.limit))
    }
}
