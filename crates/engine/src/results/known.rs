//! Which steps of a cached reply are still true.

use std::ops::Range;

use treering_core::{Stats, Survey, TimeRange, Timestamp};

use super::{Stamp, Stepped};

/// Each gap that is computed apart pays for finding its series again.
const MAX_GAPS: usize = 3;

/// A run of steps, of which some hold what computing them gave, as of their stamps.
#[derive(Clone, Debug)]
pub struct Known {
    first_step: i64,
    is_true: Vec<bool>,
    /// Each true step lies in one of these. The last is from the last [`Self::update`].
    stamps: Vec<(Range<i64>, Stamp)>,
    /// How far outside its own time a write can change a step.
    pub margin_nanos: i64,
}

/// Which times a task's steps depend on.
struct Reads {
    first_step: i64,
    first_time: TimeRange,
    step_nanos: i64,
}

impl Reads {
    /// The steps that depend on any record of `time`.
    fn touching(&self, time: TimeRange) -> Range<i64> {
        self.last_up_to(self.first_time.end, time.start) + 1
            ..self.last_up_to(self.first_time.start, time.end.plus_nanos(-1)) + 1
    }

    /// The steps that depend on no other records.
    fn within(&self, time: TimeRange) -> Range<i64> {
        let first = match time.start <= self.first_time.start {
            true => self.first_step,
            false => self.last_up_to(self.first_time.start, time.start.plus_nanos(-1)) + 1,
        };
        first..self.last_up_to(self.first_time.end, time.end) + 1
    }

    /// The last step at which an `edge` of the first step's time has not moved past `limit`.
    fn last_up_to(&self, edge: Timestamp, limit: Timestamp) -> i64 {
        let steps = (i128::from(limit.0) - i128::from(edge.0)).div_euclid(self.step_nanos.into());
        self.first_step + steps.clamp(-1, 1 << 32) as i64
    }
}

fn common(a: &Range<i64>, b: &Range<i64>) -> Range<i64> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl Known {
    pub fn none(steps: Range<i64>) -> Self {
        let is_true = vec![false; (steps.end - steps.start) as usize];
        Self { first_step: steps.start, is_true, stamps: Vec::new(), margin_nanos: 0 }
    }

    pub fn steps(&self) -> Range<i64> {
        self.first_step..self.first_step + self.is_true.len() as i64
    }

    pub fn heap_bytes(&self) -> usize {
        let stamps = self.stamps.iter().map(|(_, stamp)| stamp.heap_bytes());
        self.is_true.len() + size_of_val(&*self.stamps) + stamps.sum::<usize>()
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
        Self { first_step, is_true, stamps: self.stamps.clone(), ..*self }
    }

    /// Forgets every other step, and all that is known of these.
    pub fn narrow_to(&mut self, steps: Range<i64>) {
        self.first_step = steps.start;
        self.is_true = Self::none(steps).is_true;
    }

    /// The time that a survey must cover to vouch for the task's steps.
    pub fn time_to_survey(&self, task: &impl Stepped) -> TimeRange {
        task.time().widened(self.margin_nanos)
    }

    /// Whether the one who took the survey may use all of the task's steps as they are.
    pub fn serves(&self, task: &impl Stepped, survey: &Survey) -> bool {
        let time = self.time_to_survey(task);
        let wanted = task.steps();
        let reads = self.reads(task);
        let is_sound = |(steps, stamp): &(Range<i64>, Stamp)| {
            let used = common(steps, &wanted);
            let void = stamp.void_within(time, survey);
            void.into_iter().all(|void| common(&reads.touching(void), &used).is_empty())
        };
        self.has(&wanted) && survey.time.covers(time) && self.stamps.iter().all(is_sound)
    }

    /// Makes the `used` steps of a task's question fit for the one who took the survey, by forgetting those that
    /// have changed. All steps that the survey's stamp covers get it, and the others keep theirs.
    pub fn update(&mut self, survey: &Survey, task: &impl Stepped, used: &Range<i64>) {
        let time = self.time_to_survey(&task.at(used.clone()));
        assert!(
            survey.time.covers(time),
            "a survey of {:?} cannot vouch for {time:?}",
            survey.time
        );
        let reads = self.reads(task);
        let stamp = Stamp::of(survey);
        let covered = reads.within(stamp.time());
        let renewed =
            covered.start.min(used.start)..covered.end.min(self.steps().end).max(used.end);
        for (steps, old) in std::mem::take(&mut self.stamps) {
            for changed in old.changed(survey) {
                self.set(common(&reads.touching(changed), &common(&steps, &renewed)), false);
            }
            for rest in [i64::MIN..renewed.start, renewed.end..i64::MAX] {
                let rest = common(&steps, &rest);
                if rest.clone().any(|step| self.get(step)) {
                    self.stamps.push((rest, old.clone()));
                }
            }
        }
        self.stamps.push((renewed, stamp));
    }

    fn reads(&self, task: &impl Stepped) -> Reads {
        let first_step = self.first_step;
        let first_time = self.time_to_survey(&task.at(first_step..first_step + 1));
        Reads { first_step, first_time, step_nanos: task.step_nanos().max(1) }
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
        let (surveyed, stamp) =
            self.stamps.last_mut().expect("a survey comes before a computation");
        assert_eq!(common(surveyed, &steps), steps, "the survey was of other steps");
        stamp.note(stats);
        self.set(steps, true);
        self.margin_nanos = self.margin_nanos.max(stats.margin_nanos);
    }
}
