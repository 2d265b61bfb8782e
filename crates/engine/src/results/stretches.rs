//! The pieces of a [`Timeline`](super::Timeline): results of stretches of time, each with its own stamp.

use std::{collections::HashMap, sync::Arc};

use treering_core::{Survey, TimeRange, TimeSet};
use treering_files::Weigh;

use super::Stamp;

/// A result whose parts each come from the records of one time.
pub trait Timed: Weigh + Sized {
    /// What the stretches hold within their times, which rise.
    fn join(stretches: &[Stretch<Self>]) -> Self;

    /// The least time around `time` at whose ends a result can be cut.
    fn grains(time: TimeRange) -> TimeRange {
        time
    }
}

pub struct Stretch<T> {
    pub time: TimeRange,
    /// True within `time`. What it holds of other times must be ignored.
    pub value: Arc<T>,
    pub(super) stamp: Arc<Stamp>,
}

impl<T> Stretch<T> {
    fn at(&self, time: TimeRange) -> Self {
        Self { time, value: self.value.clone(), stamp: self.stamp.clone() }
    }
}

/// They rise, and share no time.
pub(super) struct Stretches<T>(pub Vec<Stretch<T>>);

impl<T> Stretches<T> {
    pub fn times(&self) -> impl Iterator<Item = TimeRange> {
        self.0.iter().map(|stretch| stretch.time)
    }

    /// The parts that lie within `time` and outside `void`.
    pub fn cut(&self, time: TimeRange, void: &TimeSet) -> Self {
        let parts = self.0.iter().flat_map(|stretch| {
            void.gaps(stretch.time.intersect(time)).map(|time| stretch.at(time))
        });
        Self(parts.collect())
    }

    /// Takes the parts of `other` for whose times it has nothing.
    pub fn fill_from(&mut self, other: &Self) {
        let mut more = other.cut(TimeRange::ALL, &self.times().collect());
        self.0.append(&mut more.0);
        self.0.sort_unstable_by_key(|stretch| stretch.time.start);
    }

    pub fn values(&self) -> Vec<&Arc<T>> {
        distinct(self.0.iter().map(|stretch| &stretch.value))
    }

    pub fn stamps(&self) -> Vec<&Arc<Stamp>> {
        distinct(self.0.iter().map(|stretch| &stretch.stamp))
    }
}

impl<T: Timed> Stretches<T> {
    /// The parts within `time` that the one who took the survey may use.
    pub fn true_within(&self, time: TimeRange, survey: &Survey) -> Self {
        if time.is_empty() {
            return Self(Vec::new());
        }
        self.without(time, |stamp| stamp.void_within(time, survey))
    }

    /// The parts within `time`. Where the survey's `stamp` covers them they get it, unless they have changed.
    pub fn renewed(&self, time: TimeRange, survey: &Survey, stamp: &Arc<Stamp>) -> Self {
        // A grain that lies partly outside keeps its stamp.
        let [first, last] = [stamp.time().start, stamp.time().end]
            .map(|edge| T::grains(TimeRange::new(edge, edge)));
        let covered = TimeRange::new(first.end, last.start);
        let mut renewed = self.without(time.intersect(covered), |old| old.changed(survey));
        renewed.0.iter_mut().for_each(|stretch| stretch.stamp = stamp.clone());
        renewed.fill_from(&self.cut(time, &TimeSet::from_iter([covered])));
        renewed
    }

    /// The parts within `time`, without the times that are `void` under each one's stamp.
    fn without(&self, time: TimeRange, void: impl Fn(&Stamp) -> Vec<TimeRange>) -> Self {
        let mut voids = HashMap::new();
        let mut parts = Vec::new();
        for stretch in self.0.iter().filter(|stretch| stretch.time.overlaps(time)) {
            let void = voids
                .entry(Arc::as_ptr(&stretch.stamp))
                .or_insert_with(|| whole_grains::<T>(void(&stretch.stamp)));
            parts.extend(void.gaps(stretch.time.intersect(time)).map(|time| stretch.at(time)));
        }
        Self(parts)
    }

    /// Gives all one value, and makes one stretch of neighbours with one stamp.
    pub fn join_values(&mut self) {
        let value = Arc::new(T::join(&self.0));
        self.0.iter_mut().for_each(|stretch| stretch.value = value.clone());
        self.0.dedup_by(|next, last| {
            let is_same = last.time.end == next.time.start && Arc::ptr_eq(&last.stamp, &next.stamp);
            if is_same {
                last.time.end = next.time.end;
            }
            is_same
        });
    }
}

fn distinct<'a, T>(all: impl Iterator<Item = &'a Arc<T>>) -> Vec<&'a Arc<T>> {
    let mut all = Vec::from_iter(all);
    all.sort_unstable_by_key(|each| Arc::as_ptr(each));
    all.dedup_by_key(|each| Arc::as_ptr(each));
    all
}

/// The times at whose ends a result can be cut, and which cover these.
pub(super) fn whole_grains<T: Timed>(times: Vec<TimeRange>) -> TimeSet {
    times.into_iter().map(T::grains).collect()
}
