//! Keeping openings away from writers that cannot list, when they are too many to cordon.
//!
//! A shunned writer keeps what it has open, which needs no listings, and gives up the rest.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use treering_core::Result;
use treering_map::{Map, MemberId};
use treering_planner::Roster;

use super::{
    Coordinator,
    health::SLOW_ROUNDS,
    listings::{FAILED_AFTER, QUICK, unopened},
};

/// More than a cordon takes, which is better for a writer that fails alone.
const ROUNDS: u32 = SLOW_ROUNDS + 2;

/// How many of a writer's probes in a row have failed, or been quick.
#[derive(Clone, Copy, Default)]
struct Streak {
    failed: u32,
    quick: u32,
}

fn staying_writers(map: &Map) -> impl Iterator<Item = (MemberId, &str)> {
    let writers = map.members.iter().filter(|(_, own)| own.roles.writer && !own.leaving);
    writers.map(|(&id, own)| (id, own.address.as_str()))
}

fn holds_up_an_opening(map: &Map, roster: &Roster, id: MemberId) -> bool {
    roster.peers.get(&id).is_some_and(|peer| peer.last.list_latency > QUICK)
        && !unopened(map, roster, id).is_empty()
}

impl Coordinator {
    pub(super) async fn keep_shunning(self: Arc<Self>) {
        let mut streaks = BTreeMap::new();
        loop {
            let began = self.cx.now();
            let Ok(longer) = self.test_writers(&streaks).await else { return };
            streaks = longer;
            self.cx.sleep_until(began + FAILED_AFTER).await;
        }
    }

    /// Probes the shunned writers, or all while one holds an opening up.
    async fn test_writers(
        &self,
        earlier: &BTreeMap<MemberId, Streak>,
    ) -> Result<BTreeMap<MemberId, Streak>> {
        let map = self.cx.view.map();
        let due = self.with_roster(|roster, _| {
            let writers = || staying_writers(&map);
            let is_held_up = writers().any(|(id, _)| holds_up_an_opening(&map, roster, id));
            Vec::from_iter(writers().filter(|(id, _)| is_held_up || roster.shunned.contains(id)))
        })?;
        let probes = Vec::from_iter(due.iter().map(|&(_, address)| self.time_listing(address)));
        let mut streaks = BTreeMap::new();
        for ((id, _), taken) in due.into_iter().zip(join_all(probes).await) {
            let Some(taken) = taken else { continue };
            let Streak { failed, quick } = earlier.get(&id).copied().unwrap_or_default();
            let failed = if taken >= FAILED_AFTER { failed + 1 } else { 0 };
            streaks
                .insert(id, Streak { failed, quick: if taken <= QUICK { quick + 1 } else { 0 } });
        }
        // One and the same must have passed each round, or listings merely vary for all.
        let has_control = streaks.values().any(|streak| streak.quick >= ROUNDS);
        self.with_roster(|Roster { shunned, .. }, _| {
            for (&id, streak) in &streaks {
                if streak.failed == 0 {
                    shunned.remove(&id);
                } else if streak.failed >= ROUNDS && has_control && shunned.insert(id) {
                    tracing::warn!(
                        address = map.address(id),
                        "a writer cannot list, so opens nothing"
                    );
                    self.news.notify_one();
                }
            }
            shunned.retain(|id| map.members.contains_key(id));
            if staying_writers(&map).all(|(id, _)| shunned.contains(&id)) {
                shunned.clear();
            }
        })?;
        Ok(streaks)
    }
}
