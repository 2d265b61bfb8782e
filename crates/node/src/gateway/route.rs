//! Splitting a batch by database, on each record's own key and time.

use std::{collections::BTreeMap, ops::Range};

use treering_core::{DatabaseId, Key, Reason, Refusals, TimeRange, Timestamp};
use treering_map::{Epoch, Map};

/// A batch's rows, in the order of their databases.
#[derive(Default)]
pub(super) struct Routed {
    rows: Vec<u32>,
    /// Each database that got any, with the place of its rows.
    databases: Vec<(DatabaseId, Range<usize>)>,
}

impl Routed {
    /// Deals rising rows to the databases of one epoch, by their keys.
    pub fn add(&mut self, epoch: &Epoch, rows: &[Range<u32>], places: &[(Key, Timestamp)]) {
        let mut ranges = Vec::with_capacity(rows.iter().map(Range::len).sum());
        let keys = rows.iter().cloned().flatten().map(|row| places[row as usize].0);
        keys.for_each(|key| ranges.push(epoch.range_of(key) as u32));
        // First each range's count, and then where its next row goes.
        let mut next = vec![0; epoch.firsts.len()];
        ranges.iter().for_each(|&range| next[range as usize] += 1);
        let mut end = self.rows.len();
        self.databases.reserve(ranges.len().min(next.len()));
        for (range, count) in (0..).zip(&mut next).filter(|(_, count)| **count > 0) {
            let start = end;
            end += std::mem::replace(count, start);
            self.databases.push((DatabaseId { epoch: epoch.id, range }, start..end));
        }
        self.rows.resize(end, 0);
        for (row, range) in rows.iter().cloned().flatten().zip(ranges) {
            self.rows[next[range as usize]] = row;
            next[range as usize] += 1;
        }
    }

    /// Each database that got rows, by epoch and then by key.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (DatabaseId, &[u32])> {
        self.databases.iter().map(|(database, place)| (*database, &self.rows[place.clone()]))
    }
}

/// Gives each database its rows. Rows that are not `writable` are refused, so the caller must
/// first be sure that the horizon is not merely lagging.
pub(super) fn route(
    map: &Map,
    writable: TimeRange,
    places: &[(Key, Timestamp)],
    refusals: &mut Refusals,
) -> Routed {
    let mut by_epoch = BTreeMap::<_, Vec<_>>::new();
    let mut row = 0;
    while let Some(&(_, time)) = places.get(row as usize) {
        let Some(index) = map.epoch_at(time).filter(|_| writable.contains(time)) else {
            refuse(map, row, time, refusals);
            row += 1;
            continue;
        };
        // Nearly every batch is a single run of rows in one epoch.
        let times = map.epoch_time(index).intersect(writable);
        let run = places[row as usize..].iter().take_while(|(_, time)| times.contains(*time));
        let end = row + run.count() as u32;
        by_epoch.entry(index).or_default().push(row..end);
        row = end;
    }
    let mut routed = Routed::default();
    by_epoch.iter().for_each(|(&index, runs)| routed.add(&map.epochs[index], runs, places));
    routed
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
