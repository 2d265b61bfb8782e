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
                if report.is_some_and(|report| report.progress == Progress::Failed) {
                    self.0.entry(database.id).or_default().insert(lease.member, now);
                }
            }
        }
    }

    /// The writers that the databases call for which were given back, and which nobody serves. No writer's
    /// demand shows them, so each counts as a served one does on average, up to a whole writer.
    pub fn unserved_demand(&self, map: &Map, roster: &Roster, served_demand: f32) -> f32 {
        if self.0.is_empty() {
            return 0.0;
        }
        let mut served = 0_u32;
        let mut unserved = 0_u32;
        for database in map.awake() {
            let leases = database.holding.leases();
            let mut reports = leases.filter_map(|lease| roster.report(database.id, lease));
            if reports.any(|report| report.progress == Progress::Serving) {
                served += 1;
            } else if self.0.contains_key(&database.id) {
                unserved += 1;
            }
        }
        unserved as f32 * (served_demand / served.max(1) as f32).min(1.0)
    }

    /// When each member last gave a database back.
    pub fn of(&self, id: DatabaseId) -> BTreeMap<MemberId, Duration> {
        self.0.get(&id).cloned().unwrap_or_default()
    }

    pub fn last(&self, id: DatabaseId, member: MemberId) -> Option<Duration> {
        self.0.get(&id)?.get(&member).copied()
    }
}
