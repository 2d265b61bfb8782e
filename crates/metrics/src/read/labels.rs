//! Lists series, label names and label values.
//!
//! A series counts only if it has a sample in the range, so that the answer does not depend on
//! how the data lies in epochs and files. Segments are tried newest first, and a series is
//! dropped as soon as it can add nothing to the answer.

use std::collections::BTreeSet;

use foldhash::{HashSet, HashSetExt};
use treering_core::{Labels, Matcher, Query, Result, Shard, TimeRange};

use super::{
    part::ids_by_source,
    plan::{Hit, Page, Plan},
};
use crate::{
    REPLICA_LABEL,
    codec::Value,
    histogram::Flat,
    samples::{Gather, Millis, Wanted},
    segment::{Scan, Segment},
};

/// What a set spends on an entry beside its text.
const ENTRY_BYTES: usize = 48;

/// The matching series that have a sample in the range, sorted.
pub async fn series(shard: &Shard, matchers: &[Matcher], time: TimeRange) -> Result<Vec<Labels>> {
    let plan = Plan::new(shard, matchers, time, true).await?;
    let mut packed = String::new();
    let found = collect(&plan, move |page, row, emit| {
        packed.clear();
        page.append_labels(row, &mut packed);
        emit(&packed);
    });
    let mut series: Vec<_> = found.await?.iter().map(|text| Labels::from_packed(text)).collect();
    series.sort_unstable();
    Ok(series)
}

/// The label names of those series, sorted.
pub async fn label_names(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<String>> {
    let plan = Plan::new(shard, matchers, time, true).await?;
    let names = collect(&plan, |page, row, emit| {
        page.pairs(row).for_each(|pair| emit(page.dictionary.label(pair).0));
    });
    Ok(sorted(names.await?))
}

/// The values that those series have for one label, sorted.
pub async fn label_values(
    shard: &Shard,
    name: &str,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<String>> {
    let mut plan = Plan::new(shard, matchers, time, true).await?;
    plan.merges_replicas &= name != REPLICA_LABEL;
    let values = collect(&plan, |page, row, emit| {
        let mut labels = page.pairs(row).map(|pair| page.dictionary.label(pair));
        labels.find(|label| label.0 == name).into_iter().for_each(|label| emit(label.1));
    });
    Ok(sorted(values.await?))
}

fn sorted(texts: HashSet<String>) -> Vec<String> {
    texts.into_iter().collect::<BTreeSet<_>>().into_iter().collect()
}

/// The texts that `texts_of` gives for the matching series that are present in the range.
async fn collect(
    plan: &Plan,
    mut texts_of: impl FnMut(&Page, u32, &mut dyn FnMut(&str)),
) -> Result<HashSet<String>> {
    let mut found = HashSet::new();
    for ids in plan.slices() {
        let slice = plan.find(&ids).await?;
        let mut hits = slice.hits;
        let depth = plan.sources.iter().map(|s| s.floats.len().max(s.histograms.len())).max();
        let (mut tried, mut width) = (0, 1);
        while tried < depth.unwrap_or(0) && !hits.is_empty() {
            let present = probe(plan, &hits, tried, width).await?;
            let mut absent = Vec::new();
            for (hit, present) in hits.into_iter().zip(present) {
                if present {
                    let mut bytes = 0;
                    texts_of(&slice.pages[hit.page as usize], hit.row, &mut |text| {
                        bytes += insert(&mut found, text);
                    });
                    charge(&plan.query, bytes)?;
                } else {
                    absent.push(hit);
                }
            }
            absent.retain(|hit| {
                let mut adds = false;
                let page = &slice.pages[hit.page as usize];
                texts_of(page, hit.row, &mut |text| adds |= !found.contains(text));
                adds
            });
            (hits, tried, width) = (absent, tried + width, width * 2);
        }
    }
    Ok(found)
}

/// Returns the memory that this took.
fn insert(found: &mut HashSet<String>, text: &str) -> usize {
    if found.contains(text) {
        return 0;
    }
    found.insert(text.to_owned());
    text.len() + ENTRY_BYTES
}

fn charge(query: &Query, bytes: usize) -> Result<()> {
    if bytes == 0 { Ok(()) } else { query.charge(bytes) }
}

/// Which hits have a sample in `count` segments of their source, after the `skip` newest.
async fn probe(plan: &Plan, hits: &[Hit], skip: usize, count: usize) -> Result<Vec<bool>> {
    let ids = ids_by_source(plan, hits, |index| index as u64);
    let (mut floats, mut histograms) = (Scan::default(), Scan::default());
    for (source, ids) in plan.sources.iter().zip(&ids) {
        floats.add(newest(&source.floats, skip, count), Wanted::Listed(ids), source.window);
        histograms.add(newest(&source.histograms, skip, count), Wanted::Listed(ids), source.window);
    }
    let mut present = vec![false; hits.len()];
    mark::<f64>(floats, &mut present).await?;
    mark::<Flat>(histograms, &mut present).await?;
    Ok(present)
}

fn newest(segments: &[Segment], skip: usize, count: usize) -> &[Segment] {
    let end = segments.len().saturating_sub(skip);
    &segments[end.saturating_sub(count)..end]
}

async fn mark<V: Value>(scan: Scan<'_>, present: &mut [bool]) -> Result<()> {
    scan.run(&mut Gather::<V>::new(Millis::ALL), |gather| {
        gather.pieces().for_each(|(slot, _)| present[slot as usize] = true);
        gather.clear();
        Ok(())
    })
    .await
}
