//! Whether writes are waiting for a database to open.
//!
//! Nearly every write needs every current database, so the store and the cores go to its opening first.

use std::{collections::BTreeMap, time::Duration};

use treering_core::DatabaseId;
use treering_map::{Map, Placement};

use crate::Roster;

/// A database that has been shut for this long may stay so, and the others need their standbys.
const STUCK_AFTER: Duration = Duration::from_secs(60);

/// Since when each current database has been shut.
#[derive(Default)]
pub(super) struct Openings(BTreeMap<DatabaseId, Duration>);

impl Openings {
    pub fn are_awaited(&mut self, map: &Map, roster: &Roster, now: Duration) -> bool {
        let current = map.epoch_at(map.time).into_iter().flat_map(|index| map.databases_of(index));
        let shut = current.filter(|database| !roster.is_open(database));
        let since = |Placement { id, .. }| (id, self.0.get(&id).copied().unwrap_or(now));
        self.0 = shut.map(since).collect();
        self.0.values().any(|&since| now < since + STUCK_AFTER)
    }
}
