//! Cluster time, and the horizon and floor that follow it.
//!
//! A wrong clock may never delete data or block scaling, so no single clock can make either jump.

use std::time::Duration;

use treering_core::Timestamp;

use crate::{
    Map,
    protocol::{timers::HORIZON_STEP, view::nanos},
};

/// The store's clock is followed while it stays this close to what elapsed time predicts.
const TRUSTED_DRIFT: Duration = Duration::from_secs(60);
/// How far a jump may go past the clocks of most members.
const MEMBER_SKEW: Duration = Duration::from_secs(120);

pub(super) struct Clocks {
    /// On the coordinator's monotonic clock, since it last wrote the map.
    pub elapsed: Duration,
    pub store: Timestamp,
    /// What most members' clocks have reached.
    pub members: Option<Timestamp>,
}

/// Moves the time, horizon and floor on, and drops the epochs that lie below the floor.
pub(super) fn advance(map: &mut Map, Clocks { elapsed, store, members }: Clocks) {
    let is_first = map.time == Timestamp::MIN;
    let expected = map.time.plus_nanos(nanos(elapsed));
    let agreed = members.map(|members| store.min(members.plus_nanos(nanos(MEMBER_SKEW))));
    map.time = match agreed {
        _ if store.0.abs_diff(expected.0) <= nanos(TRUSTED_DRIFT) as u64 => store.max(map.time),
        Some(agreed) => agreed.max(expected),
        None if is_first => return,
        None => expected,
    };

    let step = nanos(HORIZON_STEP);
    let wanted = map.time.plus_nanos(nanos(map.max_future)).plus_nanos(step);
    map.horizon = map.horizon.max(wanted.plus_nanos(-wanted.0.rem_euclid(step)));

    let wanted = map.time.min(store).plus_nanos(-nanos(map.retention));
    let most = if is_first { wanted } else { map.floor.plus_nanos(nanos(elapsed * 2)) };
    map.floor = map.floor.max(wanted.min(most));

    let expired = map.epoch_at(map.floor).unwrap_or(0);
    map.epochs.drain(..expired);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::bootstrap::empty_map;

    const DAY: i64 = 86_400;
    const NOW: i64 = 1_800_000_000;

    /// The time, horizon and floor, in seconds from `NOW`, a second after a map was right.
    fn after_a_second(store: i64, members: Option<i64>) -> [i64; 3] {
        let at = |seconds| Timestamp::from_secs(NOW + seconds);
        let mut map = empty_map(0, [0; 32]);
        advance(&mut map, Clocks { elapsed: Duration::ZERO, store: at(0), members: Some(at(0)) });
        let elapsed = Duration::from_secs(1);
        advance(&mut map, Clocks { elapsed, store: at(store), members: members.map(at) });
        [map.time, map.horizon, map.floor].map(|time| time.millis() / 1000 - NOW)
    }

    #[test]
    fn the_members_clocks_alone_move_nothing() {
        for members in [None, Some(365 * DAY), Some(-365 * DAY)] {
            assert_eq!(after_a_second(1, members), [1, 135, 1 - 30 * DAY]);
        }
    }

    #[test]
    fn a_wrong_store_clock_neither_stops_time_nor_takes_it_far() {
        assert_eq!(after_a_second(365 * DAY, Some(1)), [121, 255, 2 - 30 * DAY]);
        assert_eq!(after_a_second(365 * DAY, None), [1, 135, 1 - 30 * DAY]);
        assert_eq!(after_a_second(-365 * DAY, Some(1)), [1, 135, -30 * DAY]);
    }

    #[test]
    fn after_a_weekend_the_horizon_jumps_but_the_floor_only_doubles_its_pace() {
        let monday = 3 * DAY;
        assert_eq!(after_a_second(monday, Some(monday - 90)), [monday, monday + 135, 2 - 30 * DAY]);
    }
}
