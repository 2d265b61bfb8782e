//! Decides whether a step from one replica's reading of a counter to another's goes back in time.
//!
//! A slow scrape reads the target up to an interval after its date, and a wrong clock misdates it further.
//! Such a step shows as a fall, or beside a restart as a rise, and either would add the whole counter.

use super::{
    readings::{Pace, Reading, around, growth, is_without_restart},
    skew::MAX_SKEW_MS,
};

/// One replica's readings, and the position of the one at the switch.
#[derive(Clone, Copy)]
pub struct Side<'a> {
    pub readings: &'a [Reading],
    pub at: usize,
}

pub struct Switch<'a> {
    /// The replica that is left.
    pub from: Side<'a>,
    /// The replica that is taken.
    pub to: Side<'a>,
    /// How far the clock of `to` is known to be ahead of the other's.
    pub ahead_ms: i64,
    pub interval_ms: i64,
}

fn shows_a_restart(readings: Option<&[Reading]>) -> bool {
    readings.is_some_and(|readings| !is_without_restart(readings))
}

impl Switch<'_> {
    /// Whether the second reading was taken first.
    ///
    /// It was if a skew says so. Otherwise the step must be too much for the counter's pace, and the
    /// opposite order must fit the readings around it.
    pub fn steps_back(&self, pace: Pace) -> bool {
        let step @ [before, now] = self.step();
        let later_ms = now.time - self.ahead_ms - before.time;
        let falls = now.count < before.count;
        if later_ms <= 0 {
            // A skew within an interval may be slow scrapes, which vary, so a harmless reading stays.
            return self.ahead_ms.abs() > self.interval_ms
                || falls
                || shows_a_restart(self.past(self.interval_ms))
                    && shows_a_restart(self.future(self.interval_ms));
        }
        if later_ms > MAX_SKEW_MS || pace.allows(growth(&step), later_ms + self.interval_ms) {
            return false;
        }
        let own_steps = [self.own_step_of_from(), self.own_step_of_to()];
        let denies = |seen: &[Reading]| is_without_restart(seen) && growth(seen) < growth(&step);
        let is_denied = own_steps.into_iter().flatten().any(denies);
        // Any scrape can be slow, but a skew needs a witness. A series that has just begun may start with any count.
        let has_lasted = |side: Side<'_>| side.readings[0].time <= before.time - MAX_SKEW_MS;
        let may_be_skewed = is_denied && (has_lasted(self.from) || has_lasted(self.to));
        let doubt_ms = self.interval_ms.max(if may_be_skewed { MAX_SKEW_MS } else { 0 });
        if later_ms >= doubt_ms {
            false
        } else if falls {
            self.fits_an_older_count(doubt_ms) && (is_denied || !self.is_restart_confirmed())
        } else {
            // It is a count from before a restart, which one replica has seen and the other will.
            let restart = around(self.from.readings, before.time - doubt_ms, before.time);
            let future = self.future(doubt_ms);
            shows_a_restart(restart) && (shows_a_restart(future) || is_denied && future.is_none())
        }
    }

    fn step(&self) -> [Reading; 2] {
        [self.from, self.to].map(|side| side.readings[side.at])
    }

    /// The readings of the replica that is left, around the whole step.
    fn own_step_of_from(&self) -> Option<&[Reading]> {
        let [before, now] = self.step();
        around(self.from.readings, before.time, now.time - self.ahead_ms)
    }

    fn own_step_of_to(&self) -> Option<&[Reading]> {
        let [before, now] = self.step();
        around(self.to.readings, before.time + self.ahead_ms, now.time)
    }

    /// The readings of the replica that is left, from the last that is surely older than the whole step.
    fn past(&self, doubt_ms: i64) -> Option<&[Reading]> {
        let [before, now] = self.step();
        let sure_ms = (now.time - self.ahead_ms - doubt_ms).min(before.time);
        around(self.from.readings, sure_ms, before.time)
    }

    /// Those of the replica that is taken, up to the first that is surely newer.
    fn future(&self, doubt_ms: i64) -> Option<&[Reading]> {
        let [before, now] = self.step();
        let sure_ms = (before.time + self.ahead_ms + doubt_ms).max(now.time);
        around(self.to.readings, now.time, sure_ms)
    }

    /// Whether the lower count is no lower than what surely came before, and is soon caught up with.
    fn fits_an_older_count(&self, doubt_ms: i64) -> bool {
        let [before, now] = self.step();
        let past = self.past(doubt_ms).filter(|seen| is_without_restart(seen));
        let future = self.future(doubt_ms).filter(|seen| is_without_restart(seen));
        past.and_then(<[_]>::first).is_none_or(|older| older.count <= now.count)
            && future.and_then(<[_]>::last).is_none_or(|newer| newer.count >= before.count)
    }

    /// Whether the replica that is left falls too, to a count that can follow the other's.
    fn is_restart_confirmed(&self) -> bool {
        let [before, now] = self.step();
        let next = self.own_step_of_from().and_then(<[_]>::last);
        next.is_some_and(|next| (now.count..before.count).contains(&next.count))
    }
}
