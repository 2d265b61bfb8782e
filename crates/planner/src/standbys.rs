//! Choosing the writers that would get a suspect's databases, before its lease ends.
//!
//! Only speed rests on this: a writer that is not told opens the database when it is granted.

use std::{collections::BTreeSet, time::Duration};

use treering_core::DatabaseId;
use treering_map::{Holding, Map, MemberId};

use super::{Roster, leases};

/// Many late heartbeats mean an overload or a bad link here, which more reading would not help.
const MOST_SUSPECTS: usize = 2;
/// Nor would it help writers that have this demand, whose heartbeats are late for want of cores.
const SATURATED: f32 = 2.7;
/// A member whose heartbeats are often late must not keep another busy.
const SUSPECT_AGAIN_AFTER: Duration = Duration::from_secs(20);

impl Roster {
    /// The members that are suspected, if any of them has not lately been.
    pub fn take_suspects(&mut self, map: &Map, now: Duration) -> Option<BTreeSet<MemberId>> {
        self.suspected_at.retain(|_, at| now < *at + SUSPECT_AGAIN_AFTER);
        let suspects = self.suspects(map, now);
        let is_news = suspects.iter().any(|id| !self.suspected_at.contains_key(id));
        (is_news && suspects.len() <= MOST_SUSPECTS).then(|| {
            self.suspected_at.extend(suspects.iter().map(|&id| (id, now)));
            suspects
        })
    }

    /// Chooses a standby for each of the suspects' databases that takes writes, newest first.
    /// Returns their addresses.
    pub fn choose_standbys(
        &mut self,
        map: &Map,
        suspects: &BTreeSet<MemberId>,
        usual_load: u64,
        now: Duration,
    ) -> Vec<(DatabaseId, String)> {
        if self.median_demand(map) >= SATURATED {
            return Vec::new();
        }
        let (mut next, mut chosen) = (map.clone(), Vec::new());
        next.members.retain(|id, _| !suspects.contains(id));
        self.standbys.clear();
        leases::regrant(&mut next, self, usual_load, now);
        for database in (0..map.epochs.len()).rev().flat_map(|index| map.databases_of(index)) {
            let Holding::Owned { lease, successor: None } = database.holding else { continue };
            let report = self.report(database.id, lease);
            let is_live = database.bounds.time.end > map.time;
            if suspects.contains(&lease.member)
                && report.map_or(is_live, |report| report.load_bytes_per_second > 0)
                && let Some(standby) = next.holding(database.id).and_then(Holding::owner)
                && let Some(address) = next.address(standby)
            {
                self.standbys.insert(database.id, standby);
                chosen.push((database.id, address.to_owned()));
            }
        }
        chosen
    }
}
