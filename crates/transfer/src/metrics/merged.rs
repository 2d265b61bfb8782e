//! Adds up the deltas that the target's relabelling puts in one series and millisecond.
//!
//! They go by remote write, which keeps only the first sample there, and takes an equal one for a resend.

use std::collections::HashMap;

use anyhow::Result;
use bytes::Bytes;
use reqwest::Method;
use serde::Deserialize;
use treering_core::{Labels, relabel::Relabel};
use treering_segments::is_stale;

use super::{
    chunks::Sample,
    deltas::{decode, encode, labels_of},
};
use crate::{Source, source::ask_json};

pub async fn rules_of(target: &Source) -> Result<Vec<Relabel>> {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Limits {
        metric_relabel_configs: Option<Vec<Relabel>>,
        drop_labels: Option<Vec<String>>,
    }
    let own: Limits =
        ask_json(target.request(Method::GET, "/api/v1/user_limits")?, "Treering").await?;
    let dropping = own.drop_labels.iter().flatten().map(|name| Relabel::dropping_label(name));
    let all = own.metric_relabel_configs.into_iter().flatten().map(Ok).chain(dropping);
    Ok(all.collect::<Result<_, _>>()?)
}

/// Returns the series, and whether any possible deltas still share a place. `is_delta` gives `None`
/// for a series that may be one.
pub fn add_up(
    all: Vec<Bytes>,
    rules: &[Relabel],
    is_delta: impl Fn(&Labels) -> Option<bool>,
) -> Result<(Vec<Bytes>, bool)> {
    let (mut all, mut groups, mut has_clash) = (decode(all)?, HashMap::<_, Vec<_>>::new(), false);
    // So that a second import gives the same sums.
    all.sort_by(|a, b| a.labels.cmp(&b.labels));
    for series in &mut all {
        let labels = labels_of(series)?;
        if let known @ (None | Some(true)) = is_delta(&labels)
            && let Some(stored) = rules.iter().try_fold(labels, |own, rule| rule.apply(own))
        {
            groups.entry(stored).or_default().push((series, known.is_some()));
        }
    }
    for group in groups.values_mut().filter(|own| own.len() > 1) {
        let (mut sums, mut others) = (HashMap::<_, f64>::new(), Vec::new());
        for (series, is_known) in group.iter_mut() {
            others.extend(series.histograms.iter().map(|own| own.millis));
            for own in series.samples.extract_if(.., |own| *is_known && !is_stale(own.value)) {
                sums.entry(own.millis).and_modify(|sum| *sum += own.value).or_insert(own.value);
            }
            others.extend(
                series.samples.iter().filter(|own| !is_stale(own.value)).map(|own| own.millis),
            );
        }
        others.extend(sums.keys());
        others.sort_unstable();
        has_clash |= !others.is_sorted_by(|a, b| a < b);
        let samples = &mut group[0].0.samples;
        samples.splice(..0, sums.into_iter().map(|(millis, value)| Sample { value, millis }));
        samples.sort_by_key(|own| own.millis);
    }
    Ok((encode(all), has_clash))
}
