//! `topk`, `bottomk` and sorting by value. Ties go by labels, so sharding cannot change a result.

use std::cmp::Ordering;

use futures::FutureExt;
use serde::{Deserialize, Serialize};

use crate::{Column, Grouping, Groups, Pacer, Series, math::nan_first};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// `bottomk` and `sort`.
    Ascending,
    /// `topk` and `sort_desc`.
    Descending,
}

impl Order {
    /// NaN comes last either way.
    fn compare(self, a: f64, b: f64) -> Ordering {
        match self {
            Self::Ascending => nan_first(&-b, &-a),
            Self::Descending => nan_first(&b, &a),
        }
    }
}

/// Sorts by the value at the first step, which is the only one of an instant query.
pub fn sort_by_value<C: Column>(series: &mut [Series<C>], order: Order) {
    let value = |series: &Series<C>| series.values.float(0).unwrap_or(f64::NAN);
    series.sort_by(|a, b| order.compare(value(a), value(b)).then_with(|| a.labels.cmp(&b.labels)));
}

/// Keeps the first `k(step)` floats of each group at each step. Applying it to each shard and
/// then to their union gives the same as applying it once.
pub async fn top_k_paced<C: Column>(
    series: Vec<Series<C>>,
    grouping: &Grouping,
    order: Order,
    k: impl Fn(usize) -> usize,
) -> Vec<Series<C>> {
    rank(series, grouping, order, k, Some(Pacer::default())).await
}

/// Ranks series without yielding, for input that is known to be small.
pub fn top_k<C: Column>(
    series: Vec<Series<C>>,
    grouping: &Grouping,
    order: Order,
    k: impl Fn(usize) -> usize,
) -> Vec<Series<C>> {
    rank(series, grouping, order, k, None).now_or_never().expect("only a pacer yields")
}

async fn rank<C: Column>(
    mut series: Vec<Series<C>>,
    grouping: &Grouping,
    order: Order,
    k: impl Fn(usize) -> usize,
    mut pacer: Option<Pacer>,
) -> Vec<Series<C>> {
    let steps = series.first().map_or(0, |series| series.values.steps());
    series.sort_unstable_by(|a, b| a.labels.cmp(&b.labels));
    let mut groups = Groups::<Vec<Series<C>>>::default();
    for series in series {
        groups.group(grouping, series.labels.iter(), Vec::new).push(series);
    }
    let mut kept = Vec::new();
    let mut ranked = Vec::new();
    for (_, mut members) in groups {
        for step in 0..steps {
            ranked.clear();
            for (position, Series { values, .. }) in members.iter_mut().enumerate() {
                ranked.extend(values.float(step).map(|value| (value, position)));
                values.set(step, None);
            }
            let k = k(step);
            if k < ranked.len() {
                ranked
                    .select_nth_unstable_by(k, |a, b| order.compare(a.0, b.0).then(a.1.cmp(&b.1)));
            }
            for &(value, position) in ranked.iter().take(k) {
                members[position].values.set(step, Some(C::from_float(value)));
            }
            if let Some(pacer) = &mut pacer {
                pacer.points(members.len()).await;
            }
        }
        members.retain(|series| series.values.has_any());
        if steps == 1 {
            sort_by_value(&mut members, order);
        }
        kept.append(&mut members);
    }
    kept
}
