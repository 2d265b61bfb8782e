//! Which members have lately given a database back.
//!
//! A writer with no memory left may well have the least load, so by load alone it would get the same database again.

use std::{collections::BTreeMap, time::Duration};

use treering_core::DatabaseId;
use treering_map::{Map, MemberId, message::Progress};

use crate::Roster;

/// A database's failures are forgotten this long after the last. A full writer takes 10 s to fail.
const FORGET_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Failures(BTreeMap<DatabaseId, BTreeMap<MemberId, Duration>>);

impl Failures {
    /// `map` must still have the leases that have failed.
    pub fn update(&mut self, map: &Map, roster: &Roster, now: Duration) {
        self.0.retain(|_, times| times.values().any(|&at| now < at + FORGET_AFTER));
        for database in map.awake() {
            for lease in database.holding.leases() {
                let report = roster.report(database.id, lease);
                if report.is_some_and(|own| own.progress == Progress::Failed) {
                    self.0.entry(database.id).or_default().insert(lease.member, now);
                }
            }
        }
    }

    pub fn last(&self, id: DatabaseId, member: MemberId) -> Option<Duration> {
        self.0.get(&id)?.get(&member).copied()
    }
}
