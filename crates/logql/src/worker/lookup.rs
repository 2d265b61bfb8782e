//! Look-ups that storage answers from its indexes: streams, their labels and their sizes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use treering_core::{Charge, KeySet, Labels, Matcher, Result, TimeRange};
use treering_engine::Shard;
use treering_logs::{StreamVolume, selector_keys};

use super::{
    Source, Task,
    member::{each_stream, volumes},
};

/// What is found is held as it is, and in the reply.
const HELD_COPIES: usize = 2;
const FOUND_OVERHEAD_BYTES: usize = 80;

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
    /// Only the label of this name.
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
        let mut found = foldhash::HashSet::default();
        let mut charge = Charge::new(&shard.query);
        let mut packed = String::new();
        let mut add = |packed: &str| match found.contains(packed) {
            true => Ok(()),
            false => {
                found.insert(packed.to_owned());
                charge.add(HELD_COPIES * packed.len() + FOUND_OVERHEAD_BYTES)
            }
        };
        let mut visit = |labels: &Labels| {
            for (name, value) in labels.iter() {
                let value = match &self.shape {
                    Shape::Whole => return add(labels.packed()),
                    Shape::Label(sought) if name != sought => continue,
                    Shape::Names => "",
                    Shape::Labels | Shape::Label(_) => value,
                };
                packed.clear();
                Labels::pack(&mut packed, name, value);
                add(&packed)?;
            }
            Ok(())
        };
        for matchers in &self.selectors {
            each_stream(shard, matchers, self.time, &mut visit).await?;
        }
        Ok(found.into_iter().map(|packed| Labels::from_packed(&packed)).collect())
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
