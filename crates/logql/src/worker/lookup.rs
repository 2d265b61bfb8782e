//! Look-ups that storage answers from its indexes: streams, their labels and their sizes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use treering_core::{KeySet, Labels, Matcher, Result, Shard, TimeRange};
use treering_logs::{StreamVolume, selector_keys, streams, volumes};

use super::{Source, Task};

/// The streams that match any of some selectors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Streams {
    pub selectors: Vec<Vec<Matcher>>,
    pub time: TimeRange,
    pub shape: Shape,
}

/// What is returned of each stream. Repeats are dropped where they are read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Shape {
    Whole,
    /// Each label alone.
    Labels,
    /// Each label alone, with an empty value.
    Names,
    /// This label alone.
    Label(String),
}

impl Streams {
    pub async fn fetch(self, source: Source<'_>) -> Result<BTreeSet<Labels>> {
        let each =
            self.selectors.iter().map(|matchers| selector_keys(source.query.tenant(), matchers));
        let keys = each.fold(KeySet::default(), |all, keys| all.union(&keys));
        let replies: Vec<Vec<Labels>> =
            source.scatter(keys, self.time, Task::Streams(self)).await?;
        Ok(replies.into_iter().flatten().collect())
    }

    pub(super) async fn run(self, shard: &Shard) -> Result<Vec<Labels>> {
        let mut found = Vec::new();
        for matchers in &self.selectors {
            let more = streams(shard, matchers, self.time).await?;
            shard.query.charge(size_of_val(more.as_slice()))?;
            found.extend(more);
        }
        let labels = found.iter().flat_map(Labels::iter);
        let distinct: foldhash::HashSet<_> = match &self.shape {
            Shape::Whole => return Ok(found),
            Shape::Labels => labels.collect(),
            Shape::Names => labels.map(|(name, _)| (name, "")).collect(),
            Shape::Label(sought) => labels.filter(|(name, _)| name == sought).collect(),
        };
        Ok(distinct.into_iter().map(|label| Labels::from_sorted([label])).collect())
    }
}

/// The size of each matching stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Volumes {
    pub matchers: Vec<Matcher>,
    pub time: TimeRange,
}

impl Volumes {
    pub async fn fetch(self, source: Source<'_>) -> Result<Vec<StreamVolume>> {
        let keys = selector_keys(source.query.tenant(), &self.matchers);
        let replies: Vec<Vec<_>> = source.scatter(keys, self.time, Task::Volumes(self)).await?;
        Ok(replies.into_iter().flatten().collect())
    }

    pub(super) async fn run(self, shard: &Shard) -> Result<Vec<StreamVolume>> {
        volumes(shard, &self.matchers, self.time).await
    }
}
