//! Splitting a batch by database, on each record's own key and time.

use std::collections::BTreeMap;

use treering_core::{DatabaseId, Key, Reason, Refusals, TimeRange, Timestamp};
use treering_map::{Epoch, Map};

/// Rows, dealt to the databases of one epoch.
pub(super) struct Split<'a> {
    epoch: &'a Epoch,
    ranges: Vec<Vec<u32>>,
}

impl<'a> Split<'a> {
    /// Makes room for `even_rows` rows whose keys are spread evenly.
    pub fn new(epoch: &'a Epoch, even_rows: usize) -> Self {
        let each = even_rows / epoch.firsts.len();
        let ranges = epoch
            .firsts
            .iter()
            .map(|_| Vec::with_capacity(each + each / 4 + each.min(16)))
            .collect();
        Self { epoch, ranges }
    }

    #[inline]
    pub fn add(&mut self, row: u32, key: Key) {
        self.ranges[self.epoch.range_of(key)].push(row);
    }

    /// Each database that got rows, in key order.
    pub fn finish(self) -> impl Iterator<Item = (DatabaseId, Vec<u32>)> {
        let databases = (0..).map(|range| DatabaseId { epoch: self.epoch.id, range });
        databases.zip(self.ranges).filter(|(_, rows)| !rows.is_empty())
    }
}

/// Gives each database its rows. Rows that are not `writable` are refused, so the caller must
/// first be sure that the horizon is not merely lagging.
pub(super) fn route(
    map: &Map,
    writable: TimeRange,
    places: &[(Key, Timestamp)],
    refusals: &mut Refusals,
) -> Vec<(DatabaseId, Vec<u32>)> {
    let mut by_epoch = BTreeMap::new();
    let mut row = 0;
    while let Some(&(_, time)) = places.get(row) {
        let Some(index) = map.epoch_at(time).filter(|_| writable.contains(time)) else {
            refuse(map, row as u32, time, refusals);
            row += 1;
            continue;
        };
        // Nearly every batch is a single run of rows in one epoch.
        let epoch = &map.epochs[index];
        let times = map.epoch_time(index).intersect(writable);
        let split = by_epoch.entry(index).or_insert_with(|| Split::new(epoch, places.len() - row));
        while let Some(&(key, _)) = places.get(row).filter(|place| times.contains(place.1)) {
            split.add(row as u32, key);
            row += 1;
        }
    }
    by_epoch.into_values().flat_map(Split::finish).collect()
}

/// Refuses a record that is too old, or past the horizon.
pub(super) fn refuse(map: &Map, row: u32, time: Timestamp, refusals: &mut Refusals) {
    let (reason, side, limit) = if time < map.horizon {
        (Reason::TooOld, "behind the cluster's time, past the retention", map.retention)
    } else {
        (Reason::TooNew, "ahead of the cluster's time, past the limit", map.max_future)
    };
    refusals.add_row(reason, row, || {
        let seconds = time.0.abs_diff(map.time.0) / 1_000_000_000;
        format!("timestamp {} ms is {seconds} s {side} of {} s", time.millis(), limit.as_secs())
    });
}
