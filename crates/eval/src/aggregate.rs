//! An aggregation of float series, which shards compute apart and a querier merges.

use serde::{Deserialize, Serialize};
use treering_core::{LabelsRef, Query, Result};

use crate::{Accumulator, Aggregation, Column, Grouping, Groups, Series};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Aggregator {
    aggregation: Aggregation,
    grouping: Grouping,
    steps: usize,
    groups: Groups<Accumulator>,
}

impl Aggregator {
    pub fn new(aggregation: Aggregation, grouping: Grouping, steps: usize) -> Self {
        Self { aggregation, grouping, steps, groups: Groups::default() }
    }

    /// The accumulator of a series' group. A new group is charged to the query.
    pub fn group(&mut self, query: &Query, labels: LabelsRef<'_>) -> Result<&mut Accumulator> {
        let mut bytes = 0;
        let label_bytes = labels.packed().len();
        let group = self.groups.group(&self.grouping, labels, || {
            let group = Accumulator::new(self.aggregation, self.steps);
            bytes = label_bytes + group.memory_bytes();
            group
        });
        if bytes > 0 {
            query.charge(bytes)?;
        }
        Ok(group)
    }

    pub fn add(&mut self, query: &Query, series: &Series) -> Result<()> {
        self.group(query, series.labels.iter()).map(|group| group.add(&series.values))
    }

    pub fn merge(&mut self, other: Self) {
        self.groups.merge(other.groups, Accumulator::merge);
    }

    /// One series for each group that has any value.
    pub fn finish(self) -> Vec<Series> {
        let groups = self.groups.into_iter();
        let series = groups.map(|(labels, group)| Series { labels, values: group.finish() });
        series.filter(|series| series.values.has_any()).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use treering_core::{Labels, wire};

    use super::*;
    use crate::ABSENT;

    #[test]
    fn partial_states_sent_between_nodes_merge_to_the_whole() {
        use Aggregation::*;
        let mut random = StdRng::seed_from_u64(1);
        let query = Query::default();
        for aggregation in [Sum, Avg, Min, Max, Count, Group, Stddev, Stdvar] {
            let new = || Aggregator::new(aggregation, Grouping::By(vec!["a".into()]), 5);
            let mut whole = new();
            let mut parts = [new(), new(), new()];
            for n in 0..60 {
                let labels = Labels::from_pairs([("a", (n % 4).to_string()), ("b", n.to_string())]);
                let value =
                    |_| if random.random() { random.random_range(-9.0..9.0) } else { ABSENT };
                let series = Series { labels, values: (0..5).map(value).collect() };
                whole.add(&query, &series).unwrap();
                parts[n % 3].add(&query, &series).unwrap();
            }
            let mut merged = new();
            parts.iter().for_each(|part| merged.merge(wire::decode(&wire::encode(part)).unwrap()));
            let mut merged = merged.finish();
            let whole = whole.finish();
            merged.sort_by(|a, b| a.labels.cmp(&b.labels));
            assert_eq!(merged.len(), 4);
            for (merged, whole) in merged.iter().zip(&whole) {
                let mut pairs = merged.values.iter().zip(&whole.values);
                assert!(pairs.all(|(a, b)| (a - b).abs() < 1e-12), "{aggregation:?}");
            }
        }
    }
}
