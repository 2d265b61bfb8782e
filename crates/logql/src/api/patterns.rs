//! `patterns`: the commonest shapes of lines, with their counts over time.
//!
//! The shards count every line by its outline. Outlines that differ only where many different
//! words stand are then joined.

use foldhash::HashSet;
use itertools::Itertools;
use serde_json::json;
use treering_core::Result;
use treering_eval::{Aggregation, Aggregator, Column, Grouping, Series};

use super::{Request, buckets};
use crate::{
    convert::SECOND,
    pipeline::outline::{WILDCARD, words},
    syntax::{RangeOp, Stage},
};

const OUTLINE: &str = "__outline__";
const LEVEL: &str = "detected_level";
/// As in Loki, the rarer ones are left out.
const MAX_PATTERNS: usize = 300;
/// A place where more words than this stand holds a value, and is not part of the message.
const MAX_VARIANTS: usize = 3;

pub async fn mined(request: Request) -> Result<String> {
    let mut logs = request.selector()?;
    logs.stages.push(Stage::Outline(OUTLINE.into()));
    let grouping = Grouping::By(vec![OUTLINE.into(), LEVEL.into()]);
    let (grid, mut outlines) =
        buckets::measure(&request, RangeOp::Count, logs, grouping.clone()).await?;
    generalise(&mut outlines);
    let mut sums = Aggregator::new(Aggregation::Sum, grouping, grid.len);
    outlines.iter().try_for_each(|series| sums.add(&request.query, series))?;
    let counted = sums.finish().into_iter().map(|Series { labels, values }| {
        let sample =
            |step| Some([(grid.time(step) - grid.step) / SECOND, values.float(step)? as i64]);
        let samples = (0..grid.len).filter_map(sample).collect_vec();
        (-samples.iter().map(|[_, count]| count).sum::<i64>(), labels, samples)
    });
    let patterns = counted.k_smallest(MAX_PATTERNS).map(|(_, labels, samples)| {
        let level = labels.get(LEVEL).unwrap_or("unknown");
        json!({"pattern": labels.get(OUTLINE).unwrap_or_default(), "level": level, "samples": samples})
    });
    Ok(json!({"status": "success", "data": patterns.collect_vec()}).to_string())
}

/// Among outlines with the same punctuation, puts a wildcard wherever the words vary widely.
fn generalise(all: &mut [Series]) {
    fn outline(series: &Series) -> &str {
        series.labels.get(OUTLINE).unwrap_or_default()
    }
    let punctuation = |series: &Series| words(outline(series)).map(|(_, gap)| gap).join("\0");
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
