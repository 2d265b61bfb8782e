//! What a shard keeps for a `quantile` whose series do not fit: counts of each group's values.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use treering_core::{Labels, LabelsRef};
use treering_eval::{
    Column, Grouping, Groups,
    distribution::{Bracket, Distribution},
};

use crate::values::{Values, label_bytes};

/// By a group's packed labels, the values that matter at each step.
pub type Focus = BTreeMap<String, Vec<Bracket>>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Ranked {
    pub grouping: Grouping,
    /// At the first reading there is none, and all values matter.
    focus: Option<Focus>,
    /// For one group at one step.
    room_bytes: usize,
    pub groups: Groups<Counted>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Counted {
    pub steps: Vec<Distribution>,
    pub drops_name: bool,
}

impl Ranked {
    pub fn new(grouping: Grouping, focus: Option<Focus>, room_bytes: usize) -> Self {
        Self { grouping, focus, room_bytes, groups: Groups::default() }
    }

    /// Counts a series' values, and returns the bytes by which it grew.
    pub fn add(&mut self, labels: LabelsRef<'_>, values: &Values) -> isize {
        let mut grown = 0;
        let group = self.groups.group(&self.grouping, labels.clone(), || {
            let labels = self.grouping.apply(&Labels::from_packed(labels.packed()));
            let focus = |step: usize| match &self.focus {
                None => Bracket::ALL,
                Some(open) => {
                    open.get(labels.packed()).map_or(Bracket::EMPTY, |brackets| brackets[step])
                }
            };
            let steps = (0..values.steps()).map(focus).map(Distribution::new).collect();
            let new = Counted { steps, drops_name: false };
            grown = new.memory_bytes(&labels) as isize;
            new
        });
        group.drops_name |= values.drops_name;
        for (step, distribution) in group.steps.iter_mut().enumerate() {
            if let Some(value) = values.float(step) {
                grown -= distribution.heap_bytes() as isize;
                distribution.add(value);
                distribution.fit(self.room_bytes);
                grown += distribution.heap_bytes() as isize;
            }
        }
        grown
    }

    pub fn merge(&mut self, other: Self) {
        self.groups.merge(other.groups, |group, other| {
            group.drops_name |= other.drops_name;
            for (distribution, other) in group.steps.iter_mut().zip(other.steps) {
                distribution.merge(other);
                distribution.fit(self.room_bytes);
            }
        });
    }

    pub fn memory_bytes(&self) -> usize {
        self.groups.iter().map(|(labels, counted)| counted.memory_bytes(labels)).sum()
    }
}

impl Counted {
    fn memory_bytes(&self, labels: &Labels) -> usize {
        let counts: usize = self.steps.iter().map(Distribution::heap_bytes).sum();
        size_of::<(Labels, Self)>() + label_bytes(labels) + size_of_val(&*self.steps) + counts
    }
}
