//! Tells whether series would become equal without some of their labels, and holds none of them.
//!
//! Such twins may lie on different shards. So each shard sends a hash of every series' other labels,
//! with the steps at which it has values, and the querier compares those.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{Labels, LabelsRef};
use treering_eval::{Column, Grouping, Groups};
use xxhash_rust::xxh3::xxh3_128;

use crate::values::{Values, label_bytes};

#[derive(Clone, Serialize, Deserialize)]
pub struct Fingerprints {
    /// The labels that are hashed.
    compared: Grouping,
    /// Keeps series apart for a caller that has yet to learn which of them to compare.
    grouping: Grouping,
    pub groups: Groups<Vec<Stretch>>,
}

/// Consecutive steps at which one series has values.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stretch {
    hash: [u8; 16],
    first_step: u32,
    last_step: u32,
    begins_series: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Twins {
    None,
    /// Some series become equal, but share no step.
    TakeTurns,
    Overlap,
}

impl Fingerprints {
    pub fn new(compared: Grouping, grouping: Grouping) -> Self {
        Self { compared, grouping, groups: Groups::default() }
    }

    /// Returns the bytes by which it grew.
    pub fn add(&mut self, labels: LabelsRef<'_>, values: &Values) -> usize {
        let compared = self.compared.apply(&Labels::from_packed(labels.packed()));
        let hash = xxh3_128(compared.packed().as_bytes()).to_le_bytes();
        let mut bytes = 0;
        let stretches = self.groups.group(&self.grouping, labels.clone(), || {
            bytes = labels.packed().len();
            Vec::new()
        });
        let capacity = stretches.capacity();
        let mut begins_series = true;
        for step in (0..values.steps() as u32).filter(|&step| values.has(step as usize)) {
            match stretches.last_mut() {
                Some(last) if !begins_series && last.last_step + 1 == step => last.last_step = step,
                _ => stretches.push(Stretch {
                    hash,
                    first_step: step,
                    last_step: step,
                    begins_series,
                }),
            }
            begins_series = false;
        }
        bytes + (stretches.capacity() - capacity) * size_of::<Stretch>()
    }

    pub fn merge(&mut self, other: Self) {
        self.groups.merge(other.groups, |kept, more| kept.extend(more));
    }

    pub fn memory_bytes(&self) -> usize {
        let each = self.groups.iter();
        each.map(|(labels, stretches)| label_bytes(labels) + size_of_val(&**stretches)).sum()
    }
}

impl Twins {
    /// The closest that any two series of one group come.
    pub async fn among(groups: Groups<Vec<Stretch>>) -> Self {
        let mut closest = Self::None;
        for (_, mut stretches) in groups {
            stretches.sort_unstable();
            for equals in stretches.chunk_by(|a, b| a.hash == b.hash) {
                if equals.iter().tuple_windows().any(|(a, b)| b.first_step <= a.last_step) {
                    return Self::Overlap;
                } else if equals.iter().filter(|stretch| stretch.begins_series).count() > 1 {
                    closest = Self::TakeTurns;
                }
            }
            treering_core::budget::give_way().await;
        }
        closest
    }
}
