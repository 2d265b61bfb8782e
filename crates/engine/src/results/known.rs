//! Which steps of a cached reply are still true.

use std::ops::Range;

use treering_core::{Stats, Survey, TimeRange, Timestamp};

use super::Stamp;

/// Each gap that is computed apart pays for finding its series again.
const MAX_GAPS: usize = 3;

/// A run of steps, of which some hold what computing them now would give.
#[derive(Clone, Debug)]
pub struct Known {
    first_step: i64,
    is_true: Vec<bool>,
    /// What the true steps have seen, once there has been a survey.
    stamp: Option<Stamp>,
    /// How far outside its own time a write can change a step.
    pub margin_nanos: i64,
}

impl Known {
    pub fn none(steps: Range<i64>) -> Self {
        let is_true = vec![false; (steps.end - steps.start) as usize];
        Self { first_step: steps.start, is_true, stamp: None, margin_nanos: 0 }
    }

    pub fn steps(&self) -> Range<i64> {
        self.first_step..self.first_step + self.is_true.len() as i64
    }

    pub fn heap_bytes(&self) -> usize {
        self.is_true.len() + self.stamp.as_ref().map_or(0, Stamp::heap_bytes)
    }

    pub fn has(&self, steps: &Range<i64>) -> bool {
        steps.clone().all(|step| self.get(step))
    }

    pub fn get(&self, step: i64) -> bool {
        self.steps().contains(&step) && self.is_true[(step - self.first_step) as usize]
    }

    fn set(&mut self, steps: Range<i64>, is_true: bool) {
        let known = self.steps();
        let [start, end] = [steps.start, steps.end]
            .map(|step| (step.clamp(known.start, known.end) - known.start) as usize);
        self.is_true[start..end.max(start)].fill(is_true);
    }

    /// Slides as little as it must to cover `wanted`, so that a short window and a long one that
    /// both end at the present share an entry.
    #[must_use]
    pub fn moved_to(&self, wanted: &Range<i64>) -> Self {
        let length = (self.is_true.len() as i64).max(wanted.end - wanted.start);
        let first_step = self.first_step.clamp(wanted.end - length, wanted.start);
        let is_true = (first_step..first_step + length).map(|step| self.get(step)).collect();
        Self { first_step, is_true, stamp: self.stamp.clone(), ..*self }
    }

    /// Forgets every other step, and all that is known of these.
    pub fn narrow_to(&mut self, steps: Range<i64>) {
        self.first_step = steps.start;
        self.is_true = Self::none(steps).is_true;
    }

    /// Forgets the steps that have changed. The first one reads `first_time`.
    pub fn update(&mut self, survey: Option<&Survey>, first_time: TimeRange, step_nanos: i64) {
        let then = std::mem::replace(&mut self.stamp, survey.map(Stamp::of));
        let Some((then, survey)) = then.zip(survey) else { return self.is_true.fill(false) };
        let read = first_time.widened(self.margin_nanos);
        let step_nanos = step_nanos.max(1);
        let steps_between = |from: Timestamp, to: Timestamp| {
            let steps = (i128::from(to.0) - i128::from(from.0)).div_euclid(step_nanos.into());
            steps.clamp(-1, 1 << 32) as i64
        };
        for changed in then.changed(survey) {
            let first = steps_between(read.end, changed.start) + 1;
            let last = steps_between(read.start, changed.end.plus_nanos(-1));
            self.set(self.first_step + first..self.first_step + last + 1, false);
        }
    }

    /// The stretches of `wanted` to compute. It forgets the true steps that they take in.
    pub fn forget_gaps(&mut self, wanted: &Range<i64>) -> Vec<Range<i64>> {
        let mut gaps = Vec::from_iter(self.stretches(wanted.clone(), false));
        while gaps.len() > MAX_GAPS {
            let nearest = (1..gaps.len()).min_by_key(|&next| gaps[next].start - gaps[next - 1].end);
            let next = nearest.expect("there are several gaps");
            gaps[next - 1].end = gaps.remove(next).end;
        }
        gaps.iter().for_each(|gap| self.set(gap.clone(), false));
        gaps
    }

    /// The stretches of true steps.
    pub fn runs(&self) -> impl Iterator<Item = Range<i64>> {
        self.stretches(self.steps(), true)
    }

    fn stretches(&self, mut left: Range<i64>, is_true: bool) -> impl Iterator<Item = Range<i64>> {
        std::iter::from_fn(move || {
            let start = left.find(|&step| self.get(step) == is_true)?;
            let end = left.end;
            Some(start..left.find(|&step| self.get(step) != is_true).unwrap_or(end))
        })
    }

    /// What another node must know to keep these steps.
    pub fn reach(&self) -> Stats {
        Stats { margin_nanos: self.margin_nanos, ..Stats::default() }
    }

    /// Records that `steps` have been computed since the last [`Self::update`].
    pub fn learn(&mut self, steps: Range<i64>, stats: &Stats) {
        self.set(steps, true);
        self.margin_nanos = self.margin_nanos.max(stats.margin_nanos);
        self.stamp.iter_mut().for_each(|stamp| stamp.note(stats));
    }
}
