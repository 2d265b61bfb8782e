//! Draining a writer whose parts are late while the others' are not, as on a starved host.
//!
//! Nearly every request has a part for it, so it sets everyone's latency. It is treated as leaving
//! for a while, and so gives up its databases by planned handoffs.

use std::{collections::BTreeMap, time::Duration};

use treering_core::DatabaseId;
use treering_map::{Map, MemberId};

use super::roster::Roster;

const LATE_FOR: Duration = Duration::from_secs(5);
const DRAIN_FOR: Duration = Duration::from_secs(120);
/// A database that makes a second writer late is too hot for any, and stays there for this long.
const REMEMBER_FOR: Duration = Duration::from_secs(600);
/// At most one writer in this many may be late or drained, or the whole cluster is overloaded.
const ONE_IN: usize = 4;
/// And the median writer must have cores to spare.
const CALM_DEMAND: f32 = 1.5;

#[derive(Default)]
pub(super) struct Drains {
    late_since: BTreeMap<MemberId, Duration>,
    until: BTreeMap<MemberId, Duration>,
    /// The writer from which each database was drained, and when.
    moved: BTreeMap<DatabaseId, (MemberId, Duration)>,
}

impl Drains {
    pub fn includes(&self, member: MemberId) -> bool {
        self.until.contains_key(&member)
    }

    pub fn update(&mut self, map: &Map, roster: &Roster, now: Duration) {
        let writers = map
            .members
            .iter()
            .filter(|(id, member)| member.roles.writer && (!member.leaving || self.includes(**id)));
        let writers: Vec<_> =
            writers.filter_map(|(id, _)| Some(&roster.peers.get(id)?.last)).collect();
        let late = writers.iter().filter(|last| last.is_late && !self.includes(last.from));
        let since = |id| self.late_since.get(&id).copied().unwrap_or(now);
        self.late_since = late.map(|last| (last.from, since(last.from))).collect();
        self.moved.retain(|_, (_, at)| now < *at + REMEMBER_FOR);
        // The others may have gone meanwhile.
        let has_takers = self.until.len() < writers.len();
        self.until.retain(|id, until| now < *until && has_takers && map.members.contains_key(id));
        if (self.late_since.len() + self.until.len()) * ONE_IN > writers.len()
            || roster.median_demand(map) >= CALM_DEMAND
        {
            // Or the last writers to recover from an overload of all would be drained.
            self.late_since.values_mut().for_each(|since| *since = now);
            return;
        }
        for (&id, _) in self.late_since.iter().filter(|(_, since)| now >= **since + LATE_FOR) {
            let owned = map.databases().filter(|database| database.holding.owner() == Some(id));
            let owned: Vec<_> = owned.map(|database| database.id).collect();
            if owned.iter().all(|own| self.moved.get(own).is_none_or(|(from, _)| *from == id)) {
                tracing::warn!(address = map.address(id), "draining a writer whose parts are late");
                self.until.insert(id, now + DRAIN_FOR);
                self.moved.extend(owned.into_iter().map(|own| (own, (id, now))));
            }
        }
    }
}
