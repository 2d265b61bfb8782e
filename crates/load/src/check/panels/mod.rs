//! The queries that rules and people ask while data is being sent. Their windows end at the present.
//!
//! Recomputing a large service's answer takes longer than the store does, so a panel brings the means to check its answer,
//! and whoever asks decides when there is time.

mod logs;
mod lookups;
mod metrics;
mod mix;
mod traces;

use std::ops::Range;

use super::answer::{Answer, Expected};
use super::{Question, Scope};
use crate::data::{Random, SECOND_NS};
pub use mix::{Mix, Rates, Visit, WHOLE_DASHBOARD};

const MINUTE_NS: i64 = 60 * SECOND_NS;
const WINDOW_MINUTES: [i64; 6] = [5, 5, 15, 15, 30, 60];
const STEP_NS: i64 = 15 * SECOND_NS;

/// What one query is about.
pub struct Focus {
    /// The scope's window ends where every record has been acknowledged.
    pub scope: Scope,
    pub service: usize,
    pub now_ns: i64,
    pub view: View,
}

/// How a client has set up its panel. The panels of a dashboard differ only in their variant.
#[derive(Clone, Copy)]
pub struct View {
    minutes: i64,
    /// Grafana rounds both ends down to the step. Scripts, a quarter of the clients, do not.
    is_aligned: bool,
    /// Chooses among the quantiles or metrics that a kind of panel can show.
    variant: usize,
}

impl View {
    /// One for each of so many panels that are shown together.
    pub fn draw(panels: usize, random: &mut Random) -> impl Iterator<Item = Self> + use<> {
        let minutes = random.pick(&WINDOW_MINUTES);
        let first = random.below(1 << 16) as usize;
        let is_aligned = panels > 1 || random.chance(0.75);
        (first..first + panels).map(move |variant| Self { minutes, is_aligned, variant })
    }

    fn pick<T: Copy>(self, choices: &[T]) -> T {
        choices[self.variant % choices.len()]
    }
}

pub struct Panel {
    pub question: Question,
    /// None if the whole answer depends on records that may or may not have arrived.
    pub check: Option<Check>,
}

pub struct Check {
    /// About how many records it recomputes.
    pub records: u64,
    /// Gives the right answer, and takes out of the received one what cannot be known.
    pub expect: Box<dyn FnOnce(&mut Answer) -> Expected + Send>,
}

/// The times of a range query.
struct Steps {
    start_ns: i64,
    end_ns: i64,
}

impl Steps {
    fn parameters(&self) -> [(&'static str, String); 3] {
        [("start", self.start_ns), ("end", self.end_ns), ("step", STEP_NS)]
            .map(|(name, time_ns)| (name, super::seconds(time_ns)))
    }
}

impl Focus {
    fn acknowledged_ns(&self) -> i64 {
        self.scope.window_ns.end
    }

    /// Five minutes to an hour, up to the present.
    fn window_ns(&self) -> Range<i64> {
        self.now_ns - self.view.minutes * MINUTE_NS..self.now_ns
    }

    fn steps(&self) -> Steps {
        let unit_ns = if self.view.is_aligned { STEP_NS } else { SECOND_NS };
        let Range { start, end } = self.window_ns();
        Steps { start_ns: start / unit_ns * unit_ns, end_ns: end / unit_ns * unit_ns }
    }

    /// The newest step whose records are all acknowledged, and one more before it.
    fn steps_to_check(&mut self, steps: &Steps) -> Vec<i64> {
        let first_ns = steps.start_ns.max(self.scope.window_ns.start);
        let known =
            (0..=(steps.end_ns - first_ns) / STEP_NS).map(|back| steps.end_ns - back * STEP_NS);
        let known: Vec<_> = known.filter(|&time_ns| time_ns <= self.acknowledged_ns()).collect();
        let Some((&newest, older)) = known.split_first() else { return Vec::new() };
        let other = (!older.is_empty()).then(|| self.scope.random.pick(older));
        other.into_iter().chain([newest]).collect()
    }

    /// A slot of the service that has been running, and a time at which it was.
    fn some_slot(&mut self) -> usize {
        let world = &self.scope.world;
        let time_ns = self.scope.window_ns.end;
        let slots = &world.services[self.service].slots;
        let running = slots.partition_point(|&slot| world.is_running(slot, time_ns));
        self.scope.random.pick(&slots[..running.max(1)])
    }
}

impl Panel {
    fn new(
        question: Question,
        records: u64,
        expect: impl FnOnce(&mut Answer) -> Expected + Send + 'static,
    ) -> Self {
        Self { question, check: Some(Check { records, expect: Box::new(expect) }) }
    }

    /// Checks only the points at some times, if there are any.
    fn at_times(
        question: Question,
        times_ns: Vec<i64>,
        records_each: u64,
        expect: impl Fn(i64) -> Expected + Send + 'static,
    ) -> Self {
        if times_ns.is_empty() {
            return Self { question, check: None };
        }
        Self::new(question, records_each * times_ns.len() as u64, move |answer| {
            answer.keep_points_at(&times_ns);
            times_ns.into_iter().map(expect).fold(Expected::default(), Expected::and)
        })
    }
}

/// A question whose answer is already known.
impl From<Question> for Panel {
    fn from(mut question: Question) -> Self {
        let expected = std::mem::take(&mut question.expected);
        Self::new(question, 0, |_| expected)
    }
}
