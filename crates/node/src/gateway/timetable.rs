//! When a gateway sends to one writer.
//!
//! A part that reaches its writer early only waits there for the log's next tick. So it may as well
//! wait at the gateway, and share a message with the others. Only speed rests on any clock here.

use std::{collections::VecDeque, time::Duration};

use treering_core::{Timestamp, nanos};
use treering_map::message::Receipt;

/// A part that misses a tick this short is still in time with the next. So one message a tick will do.
const SHORT_TICK: Duration = Duration::from_millis(100);
/// The one message of a short tick leaves to arrive this long before the tick.
const ONLY_LEAD: [Duration; 1] = [Duration::from_millis(30)];
/// Before a longer tick, messages leave to arrive this long before it. The first has most of the parts, and time for a
/// hiccup. The second has time for a second trip. The parts of the third have waited so little that
/// the next tick is still in time for them.
const LEADS: [Duration; 3] =
    [Duration::from_millis(60), Duration::from_millis(18), Duration::from_millis(4)];
/// In a wave of new series most parts make two trips, which need more time than the first of those
/// leads. So these are added for a while after one reply has asked for the labels of so many.
const EARLY_LEADS: [Duration; 2] = [Duration::from_millis(190), Duration::from_millis(115)];
const EARLY_FOR: Duration = Duration::from_secs(30);
const WAVE_SERIES: usize = 128;
/// The parts that one reply sends back leave again together.
const GATHER_FOR: Duration = Duration::from_millis(1);
/// Writers that are this nearly as far share a departure, and so one wake-up of this node.
const GRAIN_NANOS: i64 = 2_000_000;
const REMEMBERED_LAGS: usize = 7;

/// One moment on a gateway's two clocks.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub monotonic: Duration,
    pub wall: Timestamp,
}

#[derive(Default)]
pub(super) struct Timetable {
    /// From a message's leaving, on this clock, to its parts' being in the log's queue, on the
    /// writer's. That covers the network, the writer's backlog, and the clocks' difference.
    lags_nanos: VecDeque<i64>,
    median_lag_nanos: i64,
    last_sent: Option<Duration>,
    early_until: Duration,
}

impl Timetable {
    /// When a part that is ready now should leave, on the monotonic clock. One that `has_waited`
    /// for a departure before is not held for another.
    pub fn departure(&self, now: Moment, interval: Duration, has_waited: bool) -> Duration {
        if has_waited {
            return now.monotonic + GATHER_FOR;
        }
        // After a whole tick without a message, company is unlikely.
        if self.last_sent.is_none_or(|sent| now.monotonic >= sent + interval) {
            return now.monotonic;
        }
        let grains = self.median_lag_nanos.wrapping_add(GRAIN_NANOS / 2).div_euclid(GRAIN_NANOS);
        let arrival = now.wall.0.wrapping_add(grains.wrapping_mul(GRAIN_NANOS));
        let wait = |lead| arrival.wrapping_add(nanos(lead)).wrapping_neg();
        // One that follows the tick before too closely would carry little.
        let is_useful =
            |lead: &Duration| now.monotonic < self.early_until && *lead < interval * 4 / 5;
        let (early, usual) = match interval <= SHORT_TICK {
            true => (&[][..], &ONLY_LEAD[..]),
            false => (&EARLY_LEADS[..], &LEADS[..]),
        };
        let leads = early.iter().copied().filter(is_useful).chain(usual.iter().copied());
        let waits = leads.map(|lead| wait(lead).rem_euclid(nanos(interval).max(1)) as u64);
        now.monotonic + Duration::from_nanos(waits.min().unwrap_or_default())
    }

    /// The writer's time of day at which a message that leaves now arrives, if nothing delays it.
    pub fn arrival(&self, now: Timestamp) -> Option<Timestamp> {
        self.lags_nanos.iter().min().map(|&lag| Timestamp(now.0.wrapping_add(lag)))
    }

    pub fn is_idle_since(&self, moment: Duration) -> bool {
        self.last_sent.is_none_or(|sent| sent < moment)
    }

    pub fn note_sent(&mut self, now: Duration) {
        self.last_sent = Some(now);
    }

    pub fn note_new_series(&mut self, count: usize, now: Duration) {
        if count >= WAVE_SERIES {
            self.early_until = now + EARLY_FOR;
        }
    }

    pub fn note_receipt(&mut self, sent_at: Timestamp, receipt: Receipt) {
        self.lags_nanos.truncate(REMEMBERED_LAGS - 1);
        self.lags_nanos.push_front(receipt.queued_at.0.wrapping_sub(sent_at.0));
        let mut lags = [0; REMEMBERED_LAGS];
        let sorted = &mut lags[..self.lags_nanos.len()];
        sorted.iter_mut().zip(&self.lags_nanos).for_each(|(place, &lag)| *place = lag);
        sorted.sort_unstable();
        self.median_lag_nanos = sorted[sorted.len() / 2];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(200);

    fn at(millis: u64) -> Moment {
        let wall = Timestamp::from_millis(1_800_000_000_000 + millis as i64);
        Moment { monotonic: Duration::from_millis(millis), wall }
    }

    /// Of a writer that was last sent a message at the tick of 1 s.
    fn after_lags(lags_millis: &[i64]) -> Timetable {
        let mut timetable = Timetable::default();
        timetable.note_sent(at(1000).monotonic);
        for lag in lags_millis {
            let queued_at = at(1000).wall.plus_nanos(lag * 1_000_000);
            timetable.note_receipt(at(1000).wall, Receipt { queued_at, stretch: 1.0 });
        }
        timetable
    }

    fn departure(timetable: &Timetable, ready_millis: u64, has_waited: bool) -> u128 {
        timetable.departure(at(ready_millis), TICK, has_waited).as_millis()
    }

    #[test]
    fn a_part_leaves_in_time_for_the_first_tick_that_it_can_make() {
        let timetable = after_lags(&[5]);
        let left = [1001, 1134, 1135, 1177, 1191].map(|ready| departure(&timetable, ready, false));
        assert_eq!(left, [1134, 1134, 1176, 1190, 1334]);
    }

    #[test]
    fn and_in_time_for_a_second_trip_while_series_are_new() {
        let mut timetable = after_lags(&[5]);
        timetable.note_new_series(30, at(1000).monotonic);
        assert_eq!(departure(&timetable, 1001, false), 1134);
        timetable.note_new_series(WAVE_SERIES, at(1000).monotonic);
        assert_eq!([1001, 1080].map(|ready| departure(&timetable, ready, false)), [1079, 1134]);
        timetable.note_sent(at(31_000).monotonic);
        assert_eq!(departure(&timetable, 31_001, false), 31_134);
    }

    #[test]
    fn a_short_tick_has_one_departure_even_while_series_are_new() {
        let mut timetable = after_lags(&[5]);
        timetable.note_new_series(WAVE_SERIES, at(1000).monotonic);
        let departure = |ready| timetable.departure(at(ready), SHORT_TICK, false).as_millis();
        assert_eq!([1001, 1064, 1065, 1099].map(departure), [1064, 1064, 1164, 1164]);
    }

    #[test]
    fn the_writers_clock_counts_however_wrong_and_one_slow_message_does_not() {
        assert_eq!(departure(&after_lags(&[90_075, 90_075, 93_000]), 1001, false), 1064);
        assert_eq!(departure(&after_lags(&[-90_025]), 1030, false), 1164);
        let wild = Receipt { queued_at: Timestamp::MIN, stretch: 1.0 };
        let mut timetable = after_lags(&[]);
        timetable.note_receipt(Timestamp::MAX, wild);
        assert!((1001..1201).contains(&departure(&timetable, 1001, false)));
    }

    #[test]
    fn a_message_is_due_when_the_quickest_of_the_last_would_arrive() {
        assert_eq!(after_lags(&[]).arrival(at(1100).wall), None);
        assert_eq!(after_lags(&[90_040, 90_005]).arrival(at(1100).wall), Some(at(91_105).wall));
    }

    #[test]
    fn nothing_is_held_that_has_waited_or_is_alone() {
        assert_eq!(departure(&after_lags(&[5]), 1001, true), 1002);
        assert_eq!(departure(&after_lags(&[5]), 1201, false), 1201);
    }
}
