//! Lists series, label names and label values.
//!
//! A series counts only if it has a sample in the range, so that the answer does not depend on
//! how the data lies in epochs and files. Segments are tried newest first, and a series is
//! dropped as soon as it can add nothing to the answer.

use std::{iter, mem, ops::Range};

use foldhash::HashMap;
use treering_core::{Labels, Matcher, Result, Shard, TimeRange};

use super::{
    part::ids_by_source,
    plan::{Hit, Page, Plan, Slice},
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
    let (mut found, mut packed) = (Vec::new(), String::new());
    for ids in plan.slices() {
        let Slice { pages, mut hits, charge: _held } = plan.find(&ids).await?;
        for depths in rounds(&plan) {
            for hit in take_present(&plan, &mut hits, depths).await? {
                packed.clear();
                pages[hit.page as usize].append_labels(hit.row, &mut packed);
                plan.query.charge(packed.len() + ENTRY_BYTES)?;
                found.push(Labels::from_packed(&packed));
            }
        }
    }
    found.sort_unstable();
    found.dedup();
    Ok(found)
}

/// The label names of those series, sorted.
pub async fn label_names(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<String>> {
    texts(&Plan::new(shard, matchers, time, true).await?, None).await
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
    texts(&plan, Some(name)).await
}

/// The names or values that a look-up has met, and which of them a present series has.
#[derive(Default)]
struct Texts {
    numbers: HashMap<String, usize>,
    confirmed: Vec<bool>,
}

impl Texts {
    /// The number of the text that each pair of a page would add, if any.
    fn number(
        &mut self,
        page: &Page,
        label: Option<&str>,
        plan: &Plan,
    ) -> Result<Vec<Option<usize>>> {
        let dictionary = &page.dictionary;
        let mut numbers = vec![None; dictionary.pair_count()];
        let mut number = |text: &str| match self.numbers.get(text) {
            Some(&number) => Ok(number),
            None => plan.query.charge(text.len() + ENTRY_BYTES).map(|()| {
                self.numbers.insert(text.to_owned(), self.confirmed.len());
                self.confirmed.push(false);
                self.confirmed.len() - 1
            }),
        };
        for (name, pairs) in dictionary.columns() {
            if label.is_none() {
                numbers[pairs.start as usize..pairs.end as usize].fill(Some(number(name)?));
            } else if label == Some(name) {
                for pair in pairs {
                    numbers[pair as usize] = Some(number(dictionary.label(pair).1)?);
                }
            }
        }
        Ok(numbers)
    }
}

/// The values of `label`, or else the label names, of the series that are present.
async fn texts(plan: &Plan, label: Option<&str>) -> Result<Vec<String>> {
    let mut texts = Texts::default();
    for ids in plan.slices() {
        let Slice { pages, mut hits, charge: _held } = plan.find(&ids).await?;
        let numbers = pages.iter().map(|page| texts.number(page, label, plan));
        let numbers = numbers.collect::<Result<Vec<_>>>()?;
        let texts_of = |hit: Hit| {
            let numbers = &numbers[hit.page as usize];
            pages[hit.page as usize].pairs(hit.row).filter_map(|pair| numbers[pair as usize])
        };
        // The newest series of each text is probably present, which settles all the others.
        let (mut claimed, mut witnesses) = (texts.confirmed.clone(), Vec::new());
        for &hit in hits.iter().rev() {
            if texts_of(hit).filter(|&text| !mem::replace(&mut claimed[text], true)).count() > 0 {
                witnesses.push(hit);
            }
        }
        for (round, depths) in iter::once(0..1).chain(rounds(plan)).enumerate() {
            let tried = if round == 0 { &mut witnesses } else { &mut hits };
            for hit in take_present(plan, tried, depths).await? {
                texts_of(hit).for_each(|text| texts.confirmed[text] = true);
            }
            hits.retain(|&hit| texts_of(hit).any(|text| !texts.confirmed[text]));
        }
    }
    let confirmed = texts.numbers.into_iter().filter(|(_, number)| texts.confirmed[*number]);
    let mut found: Vec<_> = confirmed.map(|(text, _)| text).collect();
    found.sort_unstable();
    Ok(found)
}

/// Which segments of each source to try in turn, counted from the newest.
fn rounds(plan: &Plan) -> Vec<Range<usize>> {
    let depths = plan.sources.iter().map(|s| s.floats.len().max(s.histograms.len()));
    let depth = depths.max().unwrap_or(0);
    let rounds = iter::successors(Some(0..1), |last| Some(last.end..2 * last.end + 1));
    rounds.take_while(|round| round.start < depth).collect()
}

/// Removes and returns the hits that have a sample in some segments of their source.
async fn take_present(plan: &Plan, hits: &mut Vec<Hit>, depths: Range<usize>) -> Result<Vec<Hit>> {
    let ids = ids_by_source(plan, hits, |index| index as u64);
    let (mut floats, mut histograms) = (Scan::default(), Scan::default());
    for (source, ids) in plan.sources.iter().zip(&ids) {
        floats.add(newest(&source.floats, &depths), Wanted::Listed(ids), source.window);
        histograms.add(newest(&source.histograms, &depths), Wanted::Listed(ids), source.window);
    }
    let mut present = vec![false; hits.len()];
    mark::<f64>(floats, &mut present).await?;
    mark::<Flat>(histograms, &mut present).await?;
    let mut present = present.into_iter();
    Ok(hits.extract_if(.., |_| present.next() == Some(true)).collect())
}

fn newest<'a>(segments: &'a [Segment], depths: &Range<usize>) -> &'a [Segment] {
    &segments
        [segments.len().saturating_sub(depths.end)..segments.len().saturating_sub(depths.start)]
}

async fn mark<V: Value>(scan: Scan<'_>, present: &mut [bool]) -> Result<()> {
    scan.run(&mut Gather::<V>::new(Millis::ALL), |gather| {
        gather.runs().for_each(|run| present[run.id as usize] = true);
        gather.clear();
        Ok(())
    })
    .await
}
