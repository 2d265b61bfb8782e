//! `patterns`: the commonest shapes of lines, with their counts over time.
//!
//! The shards count every line by its outline. Outlines that differ only where many different
//! words stand are then joined.

use foldhash::HashSet;
use itertools::Itertools;
use serde_json::json;
use treering_core::{Labels, Query, Result};
use treering_eval::{Column, Grouping, Groups, Pacer, Series};

use super::{Request, buckets::Buckets};
use crate::{
    convert::SECOND,
    pipeline::outline::{WILDCARD, words},
    syntax::{RangeOp, Stage},
    worker::Source,
};

const OUTLINE: &str = "__outline__";
const LEVEL: &str = "detected_level";
/// As in Loki, the rarer ones are left out.
const MAX_PATTERNS: usize = 300;
/// A place where more words than this stand holds a value, and is not part of the message.
const MAX_VARIANTS: usize = 3;
/// How many times fewer steps are asked for after some did not fit.
const SHORTER_BY: usize = 4;

/// The second at which a step begins, and its lines.
type Count = [i64; 2];

struct Outline {
    labels: Labels,
    counts: Vec<Count>,
}

pub async fn mined(request: Request) -> Result<String> {
    let mut logs = request.selector()?;
    logs.stages.push(Stage::Outline(OUTLINE.into()));
    let grouping = Grouping::By(vec![OUTLINE.into(), LEVEL.into()]);
    let buckets = Buckets::new(&request, RangeOp::Count, logs, grouping)?;
    let mut outlines = count(&request, &buckets).await?;
    generalise(&mut outlines);
    let mut joined = Groups::default();
    for Outline { labels, counts } in outlines {
        joined.insert(&labels, counts, Vec::extend);
    }
    let counted = joined.into_iter().map(|(labels, counts)| {
        let add =
            |a: Count, b: Count| if a[0] == b[0] { Ok([a[0], a[1] + b[1]]) } else { Err((a, b)) };
        let samples = counts.into_iter().sorted_unstable().coalesce(add).collect_vec();
        (-samples.iter().map(|[_, count]| count).sum::<i64>(), labels, samples)
    });
    let patterns = counted.k_smallest(MAX_PATTERNS).map(|(_, labels, samples)| {
        let level = labels.get(LEVEL).unwrap_or("unknown");
        json!({"pattern": labels.get(OUTLINE).unwrap_or_default(), "level": level, "samples": samples})
    });
    Ok(json!({"status": "success", "data": patterns.collect_vec()}).to_string())
}

/// A shard keeps a column of steps for each outline, and most are empty. So this asks for fewer steps
/// at a time until they fit.
async fn count(request: &Request, buckets: &Buckets) -> Result<Vec<Outline>> {
    let ends = buckets.ends;
    let mut all = Groups::<Vec<Count>>::default();
    let mut done = 0;
    let mut length = ends.len;
    let mut pacer = Pacer::default();
    while done < ends.len {
        let steps = done..ends.len.min(done + length);
        let query = request.query.for_task();
        let source = Source { query: &query, ..request.source() };
        let found = match buckets.measure(source, steps.clone()).await {
            Err(error) if Query::is_over_memory(&error) && length > 1 => {
                length = length.div_ceil(SHORTER_BY);
                Query::let_tasks_end().await;
                continue;
            }
            found => found?,
        };
        let mut bytes = 0;
        for Series { labels, values } in found {
            let start = |step| (ends.time(done + step) - ends.step) / SECOND;
            let counts = all.entry(&labels, || {
                bytes += size_of::<Outline>() + labels.packed().len();
                Vec::new()
            });
            for step in 0..steps.len() {
                if let Some(lines) = values.float(step) {
                    counts.push([start(step), lines as i64]);
                    bytes += size_of::<Count>();
                }
            }
            pacer.series(steps.len()).await;
        }
        drop(query);
        request.query.charge(bytes)?;
        done = steps.end;
    }
    Ok(all.into_iter().map(|(labels, counts)| Outline { labels, counts }).collect())
}

/// Among outlines with the same punctuation, puts a wildcard wherever the words vary widely.
fn generalise(all: &mut [Outline]) {
    fn outline(series: &Outline) -> &str {
        series.labels.get(OUTLINE).unwrap_or_default()
    }
    let punctuation = |series: &Outline| words(outline(series)).map(|(_, gap)| gap).join("\0");
    for (_, family) in all.iter_mut().into_group_map_by(|series| punctuation(series)) {
        let mut variants = Vec::<HashSet<&str>>::new();
        for series in &family {
            for (place, (word, _)) in words(outline(series)).enumerate() {
                variants.resize_with(variants.len().max(place + 1), HashSet::default);
                variants[place].insert(word);
            }
        }
        let varies = variants.iter().map(|words| words.len() > MAX_VARIANTS).collect_vec();
        for series in family {
            let parts = words(outline(series)).zip(&varies).flat_map(|((word, gap), &varies)| {
                [if varies && !word.is_empty() { WILDCARD } else { word }, gap]
            });
            series.labels = series.labels.with(OUTLINE, &parts.collect::<String>());
        }
    }
}
