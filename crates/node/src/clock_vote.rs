//! Outvotes this node's clock, so that a wrong one hides no record from a query that names no time.
//!
//! Cluster time will not do for that. It is a lower bound, and follows a store whose clock is wrong.

use treering_core::{TimeRange, Timestamp};

/// The coordinator hears of the members' clocks a little late, and the store's shows only whole seconds.
const UNSURE_NANOS: i64 = 1_000_000_000;

/// What to add to this node's clock, which showed `wall` when the store's lay within `store`.
/// For `middle_clocks` see [`treering_map::heartbeat::HeartbeatReply`].
pub(crate) fn correction_nanos(
    wall: Timestamp,
    store: TimeRange,
    middle_clocks: [Timestamp; 2],
) -> i64 {
    let [earlier, later] = middle_clocks;
    let agreed = store.end.clamp(earlier, later);
    let is_plausible = TimeRange::inclusive(store.start, store.end).contains(wall)
        || TimeRange::new(agreed, agreed.plus_nanos(UNSURE_NANOS)).contains(wall);
    if is_plausible { 0 } else { agreed.0.saturating_sub(wall.0) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How far the corrected clock is from the truth. All times are in seconds from it.
    fn error_of(wall: i64, store: i64, middle_clocks: [i64; 2]) -> i64 {
        let store =
            TimeRange::new(Timestamp::from_secs(store - 1), Timestamp::from_secs(store + 1));
        let middle_clocks = middle_clocks.map(Timestamp::from_secs);
        wall + correction_nanos(Timestamp::from_secs(wall), store, middle_clocks) / 1_000_000_000
    }

    #[test]
    fn one_wrong_clock_of_three_nodes_and_the_store_is_outvoted() {
        assert_eq!([error_of(-90, 0, [0, 0]), error_of(0, 0, [0, 0])], [0, 0]);
        assert_eq!([error_of(90, 0, [0, 90]), error_of(0, 0, [0, 90])], [1, 0]);
        assert_eq!([error_of(0, -90, [0, 0]), error_of(0, 90, [0, 0])], [0, 0]);
    }

    #[test]
    fn a_lone_node_takes_the_later_of_its_clock_and_the_stores() {
        assert_eq!([error_of(-90, 0, [-90, i64::MAX]), error_of(0, -90, [0, i64::MAX])], [1, 0]);
    }

    #[test]
    fn heartbeats_that_come_late_do_not_outvote_a_right_clock() {
        assert_eq!(error_of(0, 0, [-5, -4]), 0);
    }
}
