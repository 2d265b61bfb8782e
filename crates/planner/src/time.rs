//! Cluster time, and the horizon and floor that follow it.
//!
//! A wrong clock may never delete data or block scaling, so no single clock can make either jump.

use std::time::Duration;

use treering_core::{Timestamp, nanos};
use treering_map::{Map, archive::SharedEpoch, timers::HORIZON_STEP};

/// The store's clock is followed while it stays this close to what elapsed time predicts.
pub const TRUSTED_DRIFT: Duration = Duration::from_secs(60);
/// How far a jump may go past the clocks of half of the members, which with the store's are most.
const MEMBER_SKEW: Duration = Duration::from_secs(120);

/// The horizon stays this far ahead, unless a sender's clock is faster: enough to seed a new epoch
/// with every series, and for writes to outlast a missing coordinator.
pub const USUAL_LEAD: Duration = Duration::from_secs(120);
/// The lead of a new cluster, whose writers may still be starting: until its first load, or for `YOUNG_FOR`.
const YOUNG_LEAD: Duration = Duration::from_secs(30);
const YOUNG_FOR: Duration = Duration::from_secs(600);

/// What the clocks of so many members have reached.
#[derive(Clone, Copy)]
pub(super) struct MemberTimes {
    pub most: Timestamp,
    pub half: Timestamp,
}

#[derive(Default)]
pub(super) struct Clocks {
    /// On the coordinator's monotonic clock, since it last wrote the map.
    pub elapsed: Duration,
    pub store: Timestamp,
    pub members: Option<MemberTimes>,
    /// How far ahead records have lately been.
    pub senders_lead: Duration,
    /// Where an operator wants the floor, by a clock of their own.
    pub delete_before: Option<Timestamp>,
    /// The epochs with lower ids have no writers left.
    pub sealed_below: u32,
}

/// Puts a restored backup's horizon past any that the lost map can have had.
///
/// The `store` time is no earlier than the backup's copying, which came after the loss.
pub(super) fn lift_horizon(map: &mut Map, store: Timestamp) {
    let lead = map.backup_reach().max(USUAL_LEAD.min(map.max_future)) + TRUSTED_DRIFT;
    map.horizon = map.horizon.max(step_after(map.time.max(store).plus_nanos(nanos(lead))));
}

/// Whether a command has raised the floor, and not only the passing of time.
pub(super) fn is_cut(old: &Map, new: &Map) -> bool {
    let passed = new.time.0.saturating_sub(old.time.0).saturating_add(nanos(TRUSTED_DRIFT));
    let most = if new.retention < old.retention { 0 } else { passed.saturating_mul(2) };
    old.is_founded() && new.floor > old.floor.plus_nanos(most)
}

fn step_after(time: Timestamp) -> Timestamp {
    let next = time.plus_nanos(nanos(HORIZON_STEP));
    next.plus_nanos(-next.0.rem_euclid(nanos(HORIZON_STEP)))
}

/// The start of the first epoch that the horizon has yet to pass, and that the backup lacks.
pub(super) fn unbacked_from(map: &Map, backed_up: Option<&Map>) -> Option<Timestamp> {
    let is_unbacked = |epoch: &&SharedEpoch| {
        epoch.start >= map.horizon
            && backed_up.is_none_or(|backed_up| backed_up.epoch(epoch.id).is_none())
    };
    map.epochs.iter().find(is_unbacked).filter(|_| map.is_founded()).map(|epoch| epoch.start)
}

/// Moves the time, horizon and floor on, and drops the epochs that lie below the floor.
///
/// It admits no record that restoring the backup of `backed_up` would hide or delete.
pub(super) fn advance(map: &mut Map, clocks: Clocks, backed_up: Option<&Map>) {
    let Clocks { elapsed, store, members, senders_lead, delete_before, sealed_below } = clocks;
    let is_first = !map.is_founded();
    let unbacked_from = unbacked_from(map, backed_up);
    let expected = map.time.plus_nanos(nanos(elapsed));
    let agreed = members.map(|members| store.min(members.half.plus_nanos(nanos(MEMBER_SKEW))));
    map.time = match agreed {
        _ if store.0.abs_diff(expected.0) <= nanos(TRUSTED_DRIFT) as u64 => store.max(map.time),
        Some(agreed) => agreed.max(expected),
        None if is_first => return,
        None => expected,
    };

    if is_first {
        map.young_until = map.time.plus_nanos(nanos(YOUNG_FOR));
    }

    let lead = if map.time < map.young_until { YOUNG_LEAD } else { USUAL_LEAD };
    let reach = backed_up.map_or(Duration::ZERO, Map::backup_reach);
    let lead = lead.max((senders_lead + HORIZON_STEP).min(reach)).min(map.max_future);
    let wanted = step_after(map.time.plus_nanos(nanos(lead)));
    map.horizon = map.horizon.max(wanted.min(unbacked_from.unwrap_or(wanted)));

    let retention = nanos(map.retention);
    let members = members.map(|members| members.most);
    let is_store_ahead = store > map.time.plus_nanos(nanos(TRUSTED_DRIFT));
    let reached = members.filter(|_| is_store_ahead).unwrap_or(store).min(map.time);
    let wanted = reached.plus_nanos(-retention);
    let most = if is_first { wanted } else { map.floor.plus_nanos(nanos(elapsed * 2)) };
    let by_members = members.map(|members| members.plus_nanos(-retention));
    let most = most.max(delete_before.min(by_members).unwrap_or(most));
    map.floor = map.floor.max(wanted.min(most));
    let highest_floor = map.former_floor.max(Some(map.floor));

    // After the retention was raised. An expired epoch's times pass to the oldest that is left,
    // but not while a writer may still take records for the expired one.
    let kept_from = map.time.plus_nanos(-retention);
    if let Some(oldest) = map.epochs.first_mut().filter(|_| kept_from < map.floor) {
        if kept_from < oldest.start && oldest.id <= sealed_below {
            oldest.start = Timestamp::MIN;
        }
        let oldest_id = oldest.id;
        let backed_up = backed_up.filter(|backed_up| backed_up.epochs[0].id == oldest_id);
        let backed_up_floor = backed_up.map_or(Timestamp::MAX, Map::lowest_floor);
        map.floor = map.lowest_floor().max(backed_up_floor).min(map.floor);
    }

    map.former_floor = highest_floor.filter(|&highest| highest > map.floor);

    let expired = map.epoch_at(map.floor).unwrap_or(0);
    if map.epochs.drain(..expired).len() > 0 {
        map.expired_at = map.time;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: i64 = 86_400;
    const NOW: i64 = 1_800_000_000;

    /// The time, horizon and floor, in seconds from `NOW`, a second after a map was right.
    fn after_a_second(store: i64, members: Option<i64>) -> [i64; 3] {
        let at = |seconds| Timestamp::from_secs(NOW + seconds);
        let all_at = |seconds| MemberTimes { most: at(seconds), half: at(seconds) };
        let mut map = Map::empty(0, [0; 32]);
        advance(
            &mut map,
            Clocks { store: at(0), members: Some(all_at(0)), ..Clocks::default() },
            None,
        );
        map.young_until = Timestamp::MIN;
        let elapsed = Duration::from_secs(1);
        let store = at(store);
        let members = members.map(all_at);
        advance(&mut map, Clocks { elapsed, store, members, ..Clocks::default() }, None);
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
        assert_eq!(after_a_second(365 * DAY, Some(1)), [121, 255, 1 - 30 * DAY]);
        assert_eq!(after_a_second(365 * DAY, None), [1, 135, 1 - 30 * DAY]);
        assert_eq!(after_a_second(-365 * DAY, Some(1)), [1, 135, -30 * DAY]);
    }

    #[test]
    fn after_a_weekend_the_horizon_jumps_but_the_floor_only_doubles_its_pace() {
        let monday = 3 * DAY;
        assert_eq!(after_a_second(monday, Some(monday - 90)), [monday, monday + 135, 2 - 30 * DAY]);
    }
}
