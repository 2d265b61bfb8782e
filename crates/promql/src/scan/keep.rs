//! The aggregations that choose among series, or count their values.

use serde::{Deserialize, Serialize};
use treering_eval::{Column, Grouping, Groups, Order, Pacer};
use xxhash_rust::xxh64::xxh64;

use super::{Fingerprints, Ranked};
use crate::values::Series;

/// Which of its series a scan keeps.
#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Keep {
    #[default]
    All,
    Top(Top),
    /// `limitk`, with its count at each step.
    First(Grouping, Vec<f64>),
    /// `limit_ratio`, with its ratio at each step.
    Share(Vec<f64>),
    /// `count_values`, with its label: the values that have no group yet.
    Uncounted(String),
    /// `quantile`, where its series do not fit.
    Ranked(Ranked),
    /// No series, but what tells whether any would become equal.
    Fingerprints(Fingerprints),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Top {
    pub order: Order,
    pub grouping: Grouping,
    /// How many to keep of each group, at each step.
    pub counts: Vec<f64>,
}

/// Keeps the first series of each group in label order, which does not depend on the shards.
pub async fn first(mut all: Vec<Series>, grouping: &Grouping, counts: &[f64]) -> Vec<Series> {
    all.sort_unstable_by(|a, b| a.labels.cmp(&b.labels));
    let mut room = Groups::<Vec<f64>>::default();
    let mut pacer = Pacer::default();
    for Series { labels, values } in &mut all {
        pacer.series(values.steps()).await;
        let room = room.group(grouping, labels.iter(), || counts.to_vec());
        for (step, room) in room.iter_mut().enumerate() {
            if *room < 1.0 {
                values.set(step, None);
            }
            *room -= f64::from(values.has(step));
        }
    }
    all
}

/// Keeps a share of the series by the hash of their labels. A negative ratio keeps the others.
pub async fn share(mut all: Vec<Series>, ratios: &[f64]) -> Vec<Series> {
    let mut pacer = Pacer::default();
    for Series { labels, values } in &mut all {
        pacer.series(values.steps()).await;
        let place = xxh64(labels.packed().as_bytes(), 0) as f64 / u64::MAX as f64;
        for (step, &ratio) in ratios.iter().enumerate() {
            if if ratio < 0.0 { place < 1.0 + ratio } else { place >= ratio } {
                values.set(step, None);
            }
        }
    }
    all
}
