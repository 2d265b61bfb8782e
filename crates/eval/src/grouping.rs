//! `by` and `without`, `on` and `ignoring`: which labels tell groups apart.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use treering_core::{Labels, LabelsRef, METRIC_NAME};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grouping {
    /// Only these labels. With none, everything is one group.
    By(Vec<String>),
    /// All labels but these and those that [describe a metric](describes_metric), as in PromQL.
    Without(Vec<String>),
    /// All labels but these, as in LogQL.
    Except(Vec<String>),
}

/// Whether a label says what a metric is, and so goes when its name does.
#[inline]
pub fn describes_metric(label: &str) -> bool {
    matches!(label, METRIC_NAME | "__type__" | "__unit__")
}

impl Default for Grouping {
    fn default() -> Self {
        Self::By(Vec::new())
    }
}

impl Grouping {
    #[inline]
    pub fn keeps(&self, name: &str) -> bool {
        match self {
            Self::By(names) => names.iter().any(|kept| kept == name),
            Self::Without(names) => {
                !describes_metric(name) && names.iter().all(|gone| gone != name)
            }
            Self::Except(names) => names.iter().all(|gone| gone != name),
        }
    }

    /// The labels that it lists.
    pub fn names(&self) -> &[String] {
        let (Self::By(names) | Self::Without(names) | Self::Except(names)) = self;
        names
    }

    /// The labels of the group that a series belongs to.
    pub fn apply(&self, labels: &Labels) -> Labels {
        labels.retain(|name| self.keeps(name))
    }

    fn pack(&self, labels: LabelsRef<'_>, packed: &mut String) {
        packed.clear();
        let most = match self {
            Self::By(names) => names.len(),
            Self::Without(_) | Self::Except(_) => usize::MAX,
        };
        for (name, value) in labels.filter(|(name, _)| self.keeps(name)).take(most) {
            Labels::pack(packed, name, value);
        }
    }
}

/// A state for each label set, in order of first sight. Finding a known group allocates nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Groups<T> {
    entries: Vec<(Labels, T)>,
    #[serde(skip)]
    index: Index,
}

#[derive(Clone, Debug, Default)]
struct Index {
    positions: HashTable<(u64, usize)>,
    hasher: RandomState,
    scratch: String,
}

impl<T> Default for Groups<T> {
    fn default() -> Self {
        Self { entries: Vec::new(), index: Index::default() }
    }
}

impl<T> Groups<T> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Labels, T)> {
        self.entries.iter()
    }

    /// The state of exactly these labels.
    pub fn entry(&mut self, labels: &Labels, new: impl FnOnce() -> T) -> &mut T {
        let position = self.position(labels.packed(), || (labels.clone(), new()));
        &mut self.entries[position].1
    }

    /// Where the state of exactly these labels is, once it is there.
    pub fn position_of_labels(&mut self, labels: &Labels) -> Option<usize> {
        let hash = self.hash(labels.packed());
        let packed = labels.packed();
        let same = |entry: &(u64, usize)| self.entries[entry.1].0.packed() == packed;
        self.index.positions.find(hash, same).map(|entry| entry.1)
    }

    /// The state of the group that a series with these labels belongs to.
    #[inline]
    pub fn group(
        &mut self,
        grouping: &Grouping,
        labels: LabelsRef<'_>,
        new: impl FnOnce() -> T,
    ) -> &mut T {
        let position = self.position_of(grouping, labels, new);
        self.at(position)
    }

    /// The state at a position that [`Self::position_of`] gave.
    #[inline]
    pub fn at(&mut self, position: usize) -> &mut T {
        &mut self.entries[position].1
    }

    /// Like [`Self::group`], but says where the state is. That never changes.
    #[inline]
    pub fn position_of(
        &mut self,
        grouping: &Grouping,
        labels: LabelsRef<'_>,
        new: impl FnOnce() -> T,
    ) -> usize {
        let mut packed = std::mem::take(&mut self.index.scratch);
        grouping.pack(labels, &mut packed);
        let position = self.position(&packed, || (Labels::from_packed(&packed), new()));
        self.index.scratch = packed;
        position
    }

    /// Adds another's groups. `combine` joins the states of a group that both have.
    pub fn merge(&mut self, other: Self, mut combine: impl FnMut(&mut T, T)) {
        if self.is_empty() {
            return *self = other;
        }
        for (labels, state) in other {
            self.insert(&labels, state, &mut combine);
        }
    }

    /// Adds a group, or joins its state to the one that these labels have.
    pub fn insert(&mut self, labels: &Labels, state: T, combine: impl FnOnce(&mut T, T)) {
        let mut state = Some(state);
        let kept = self.entry(labels, || state.take().expect("it is taken once"));
        if let Some(state) = state {
            combine(kept, state);
        }
    }

    /// What some labels are found by in the index, which it brings up to date.
    fn hash(&mut self, packed: &str) -> u64 {
        let Index { positions, hasher, .. } = &mut self.index;
        // The index is not sent between nodes, so it may have entries to catch up with.
        for position in positions.len()..self.entries.len() {
            let hash = hasher.hash_one(self.entries[position].0.packed());
            positions.insert_unique(hash, (hash, position), |entry| entry.0);
        }
        hasher.hash_one(packed)
    }

    fn position(&mut self, packed: &str, new: impl FnOnce() -> (Labels, T)) -> usize {
        let hash = self.hash(packed);
        let same = |entry: &(u64, usize)| self.entries[entry.1].0.packed() == packed;
        let entry = self.index.positions.entry(hash, same, |entry| entry.0);
        let position = entry.or_insert((hash, self.entries.len())).get().1;
        if position == self.entries.len() {
            self.entries.push(new());
        }
        position
    }
}

impl<T> IntoIterator for Groups<T> {
    type Item = (Labels, T);
    type IntoIter = std::vec::IntoIter<(Labels, T)>;

    fn into_iter(self) -> Self::IntoIter {
        self.entries.into_iter()
    }
}
