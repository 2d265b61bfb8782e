//! Chooses a replica from summaries, in the windows where they leave no doubt.
//!
//! [`super::choose`] looks at the time of every sample. A summary has only the ends of each stretch, its
//! count and its [`Pace`], which bound all that the choice compares. A window whose bounds allow two
//! outcomes is decoded in full, so the answer is always that of [`super::choose`].

use std::ops::Range;

use itertools::Itertools;
use treering_eval::Grid;
use treering_metrics::{Fidelity, Millis, Pace, Series, is_stale};

use super::choose::{MAX_HOLE_MS, is_reached, with_jitter};
use crate::functions::Samples;

#[derive(Clone, Copy, PartialEq)]
pub enum Choice {
    /// The window reads this replica alone.
    Replica(usize),
    /// No replica has a value in the window.
    Empty,
    /// Only the times of all samples can tell which replica is chosen.
    Open,
}

/// What reads the windows.
#[derive(Clone, Copy)]
pub enum Reader {
    Instant,
    Range,
}

/// Some steps in a row, each from one of a replica's values to the next.
struct Leg {
    /// The position of the value at which it ends.
    end: usize,
    /// Holds for each of its stretches, and for each of its steps outside them.
    pace: Pace,
}

/// What is known of one replica's times.
struct Outline<'a> {
    values: Samples<'a>,
    legs: Vec<Leg>,
    markers: Vec<i64>,
    /// A time in each stretch of which too little is known.
    blurs: Vec<i64>,
}

/// Bounds on some steps.
#[derive(Clone, Copy)]
struct Steps {
    shortest_at_least_ms: i64,
    longest_at_least_ms: i64,
    longest_at_most_ms: i64,
}

/// A replica that has values in a window.
struct Present {
    replica: usize,
    first_ms: i64,
    last_ms: i64,
    /// `None` if it has one value.
    steps: Option<Steps>,
}

struct Window<'a> {
    start: i64,
    end: i64,
    outlines: &'a [Outline<'a>],
    present: &'a [Present],
}

/// Each window's choice. `values` has each replica's samples without its stale markers.
pub fn choose(
    series: &Series<'_>,
    values: &[Samples<'_>],
    (ends, width): (Grid, i64),
    reader: Reader,
) -> Vec<Choice> {
    let outline = |(replica, &values)| Outline::of(&replica, values);
    let outlines = series.replicas().zip(values).map(outline).collect_vec();
    let mut windows = values.iter().map(|values| ends.windows(values.times, width)).collect_vec();
    let mut present = Vec::new();
    let choose = |end: i64| {
        present.clear();
        for (replica, (outline, windows)) in outlines.iter().zip(&mut windows).enumerate() {
            present.extend(windows.next().and_then(|within| outline.present(replica, within)));
        }
        Window { start: end - width, end, outlines: &outlines, present: &present }.choose(reader)
    };
    ends.times().map(choose).collect()
}

/// The times that must be decoded, since summaries still stand for samples that an open choice looks at.
pub fn doubts(
    values: &[Samples<'_>],
    choices: &[Choice],
    (ends, width): (Grid, i64),
    (history_ms, lookahead_ms): (i64, i64),
) -> Vec<Millis> {
    let is_thinned = |time: &Millis| {
        values.iter().any(|Samples { skipped, .. }| {
            let next = skipped.partition_point(|stretch| stretch.time_ms < time.first);
            skipped.get(next).is_some_and(|stretch| stretch.first_ms <= time.last)
        })
    };
    let open = ends.times().zip(choices).filter(|(_, choice)| **choice == Choice::Open);
    open.map(|(end, _)| Millis { first: end - width - history_ms + 1, last: end + lookahead_ms })
        .filter(is_thinned)
        .collect()
}

fn has_any(times: &[i64], start: i64, end: i64) -> bool {
    times.get(times.partition_point(|&time| time <= start)).is_some_and(|&time| time <= end)
}

impl<'a> Outline<'a> {
    fn of(series: &Series<'_>, values: Samples<'a>) -> Self {
        let mut markers = Vec::new();
        if values.times.len() < series.times.len() {
            let all = series.times.iter().zip(series.values);
            markers.extend(all.filter(|(_, value)| is_stale(**value)).map(|(&time, _)| time));
        }
        let mut blurs = Vec::new();
        let mut legs = Vec::<Leg>::new();
        let mut extend = |end: usize, pace: Pace, is_exact: bool| match legs.last_mut() {
            Some(leg) if leg.pace == pace || is_exact && leg.pace.stands_for(pace) => leg.end = end,
            _ => legs.push(Leg { end, pace }),
        };
        let times = values.times;
        let mut at = 0;
        let stretches = values.skipped.iter().filter(|stretch| stretch.count > 0);
        for stretch in stretches.map(Some).chain([None]) {
            let first_ms = stretch.map_or(i64::MAX, |stretch| stretch.first_ms);
            while at + 1 < times.len() && times[at] < first_ms {
                let step_ms = times[at + 1] - times[at];
                at += 1;
                extend(at, Pace::between(step_ms, step_ms), true);
            }
            let Some(stretch) = stretch else { break };
            if stretch.pace == Pace::UNKNOWN || stretch.fidelity == Fidelity::Presence {
                blurs.push(stretch.time_ms);
            }
            while times.get(at + 1).is_some_and(|&time| time <= stretch.time_ms) {
                at += 1;
            }
            extend(at, stretch.pace, false);
        }
        Self { values, legs, markers, blurs }
    }

    fn present(&self, replica: usize, within: Range<usize>) -> Option<Present> {
        let last = within.clone().next_back()?;
        let steps = (within.start < last).then(|| {
            let first_leg = self.legs.partition_point(|leg| leg.end <= within.start);
            let last_leg = self.legs.partition_point(|leg| leg.end < last);
            let legs = self.legs[first_leg..=last_leg].iter();
            legs.map(|leg| Steps::of(leg.pace)).reduce(Steps::and)
        });
        let times = self.values.times;
        let steps = steps.flatten();
        Some(Present { replica, first_ms: times[within.start], last_ms: times[last], steps })
    }
}

impl Steps {
    /// No step is this long, and it leaves room for arithmetic.
    const UNBOUNDED_MS: i64 = i64::MAX / 4;

    fn of(pace: Pace) -> Self {
        let is_known = pace != Pace::UNKNOWN;
        Self {
            shortest_at_least_ms: *pace.shortest_ms().start(),
            longest_at_least_ms: *pace.longest_ms().start(),
            longest_at_most_ms: if is_known {
                *pace.longest_ms().end()
            } else {
                Self::UNBOUNDED_MS
            },
        }
    }

    fn and(self, other: Self) -> Self {
        Self {
            shortest_at_least_ms: self.shortest_at_least_ms.min(other.shortest_at_least_ms),
            longest_at_least_ms: self.longest_at_least_ms.max(other.longest_at_least_ms),
            longest_at_most_ms: self.longest_at_most_ms.max(other.longest_at_most_ms),
        }
    }
}

impl Present {
    fn longest_at_most_ms(&self) -> i64 {
        self.steps.map_or(0, |steps| steps.longest_at_most_ms)
    }
}

impl Window<'_> {
    fn choose(&self, reader: Reader) -> Choice {
        let meets = |times: &[i64]| has_any(times, self.start, self.end);
        if self.outlines.iter().any(|outline| meets(&outline.blurs)) {
            return Choice::Open;
        }
        let chosen = match (self.present, reader) {
            ([], _) => return Choice::Empty,
            (_, Reader::Instant) if self.outlines.iter().any(|outline| meets(&outline.markers)) => {
                None
            }
            ([only], _) => Some(only),
            ([first, ..], Reader::Instant) => self.is_on_time(first).then_some(first),
            (_, Reader::Range) => self.only_run(),
        };
        chosen.map_or(Choice::Open, |chosen| Choice::Replica(chosen.replica))
    }

    /// The least and the most that [`super::choose::Timelines::window`] can take for the scrapes' interval.
    fn interval_ms(&self) -> (i64, i64) {
        let steps = self.present.iter().filter_map(|present| present.steps);
        let least_ms = steps.clone().map(|steps| steps.shortest_at_least_ms).min();
        let most_ms = steps.map(|steps| steps.longest_at_most_ms).min();
        least_ms.zip(most_ms).unwrap_or((self.end - self.start, self.end - self.start))
    }

    /// Whether an instant selector is sure not to find a replica overdue.
    fn is_on_time(&self, first: &Present) -> bool {
        let age_ms = self.end - first.last_ms;
        age_ms <= MAX_HOLE_MS
            || first.steps.is_some() && age_ms <= with_jitter(self.interval_ms().0)
    }

    /// The replica that a range selector reads, if it is sure to take no sample of another.
    fn only_run(&self) -> Option<&Present> {
        let (least_ms, most_ms) = self.interval_ms();
        for present in self.present {
            let edge_ms = (present.first_ms - self.start).max(self.end - present.last_ms);
            if present.longest_at_most_ms() <= with_jitter(least_ms)
                && is_reached(edge_ms, least_ms)
            {
                return Some(present);
            }
            let has_missed_a_scrape = !is_reached(edge_ms, most_ms)
                || present.steps.is_some_and(|all| all.longest_at_least_ms > with_jitter(most_ms));
            if !has_missed_a_scrape {
                return None;
            }
        }
        // Each missed a scrape, as happens wherever a series begins or ends.
        let count = |present: &&Present| {
            let values = self.outlines[present.replica].values.between(self.start, self.end);
            values.len() + values.skipped_count()
        };
        let fullest = self.present.iter().rev().max_by_key(count)?;
        // Each distance is from the window's edge to a replica's nearest value.
        let adds_nothing = |fullest_ms: i64, other_ms: i64| {
            let is_same_scrape =
                fullest_ms - other_ms < least_ms && other_ms > with_jitter(most_ms);
            is_reached(fullest_ms, least_ms) || other_ms >= fullest_ms || is_same_scrape
        };
        let is_not_needed = |other: &Present| {
            adds_nothing(fullest.first_ms - self.start, other.first_ms - self.start)
                && adds_nothing(self.end - fullest.last_ms, self.end - other.last_ms)
        };
        (fullest.longest_at_most_ms() <= with_jitter(least_ms)
            && self.present.iter().all(is_not_needed))
        .then_some(fullest)
    }
}
