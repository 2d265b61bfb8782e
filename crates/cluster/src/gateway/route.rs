//! Splitting a batch by database, on each record's own key and time.

use std::collections::BTreeMap;

use treering_core::{DatabaseId, Key, Reason, Refusals, Timestamp};

use crate::Map;

/// Gives each database its rows. Rows outside [`Map::writable`] are refused, so the caller must
/// first be sure that the horizon is not merely lagging.
pub(super) fn route(
    map: &Map,
    places: &[(Key, Timestamp)],
    refusals: &mut Refusals,
) -> Vec<(DatabaseId, Vec<u32>)> {
    let writable = map.writable();
    let mut by_epoch: BTreeMap<usize, Vec<Vec<u32>>> = BTreeMap::new();
    let mut row = 0;
    while let Some(&(_, time)) = places.get(row) {
        let Some(index) = map.epoch_at(time).filter(|_| writable.contains(time)) else {
            refuse(map, time, refusals);
            row += 1;
            continue;
        };
        // Nearly every batch is a single run of rows in one epoch.
        let (epoch, times) = (&map.epochs[index], map.epoch_time(index).intersect(writable));
        let ranges = by_epoch.entry(index).or_insert_with(|| {
            let expected = (places.len() - row) / epoch.firsts.len();
            epoch.firsts.iter().map(|_| Vec::with_capacity(expected + expected / 4)).collect()
        });
        while let Some(&(key, _)) = places.get(row).filter(|place| times.contains(place.1)) {
            ranges[epoch.range_of(key)].push(row as u32);
            row += 1;
        }
    }
    let databases = by_epoch.into_iter().flat_map(|(index, ranges)| {
        let epoch = map.epochs[index].id;
        ranges.into_iter().zip(0..).map(move |(rows, range)| (DatabaseId { epoch, range }, rows))
    });
    databases.filter(|(_, rows)| !rows.is_empty()).collect()
}

/// Refuses a record that is outside [`Map::writable`].
pub(super) fn refuse(map: &Map, time: Timestamp, refusals: &mut Refusals) {
    let (reason, side, limit) = if time < map.floor {
        (Reason::TooOld, "behind the cluster's time, past the retention", map.retention)
    } else {
        (Reason::TooNew, "ahead of the cluster's time, past the limit", map.max_future)
    };
    refusals.add(reason, 1, || {
        let seconds = time.0.abs_diff(map.time.0) / 1_000_000_000;
        format!("timestamp {} ms is {seconds} s {side} of {} s", time.millis(), limit.as_secs())
    });
}
