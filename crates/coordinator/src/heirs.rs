//! Telling the nodes that would get a suspect's databases, before its lease ends.
//!
//! Only speed rests on this: a node that is not told opens the database when it is granted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use treering_context::Lane;
use treering_map::{Holding, Map, MemberId, message::Request, timers::CALL_TIMEOUT};

use super::{Coordinator, leases, roster::Roster};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Many late heartbeats mean an overload or a bad link here, which more reading would not help.
const MOST_SUSPECTS: usize = 2;
/// Nor would it help writers that have this demand, whose heartbeats are late for want of cores.
const SATURATED: f32 = 2.7;
/// So that a member whose heartbeats are often late does not keep another busy.
const SUSPECT_AGAIN_AFTER: Duration = Duration::from_secs(20);

impl Coordinator {
    pub(super) async fn keep_warning_heirs(self: Arc<Self>) {
        let mut suspected_at = BTreeMap::new();
        loop {
            let map = self.cx.view.map();
            let _ = self.with_roster(|roster, now| {
                suspected_at.retain(|_, at| now < *at + SUSPECT_AGAIN_AFTER);
                let suspects = roster.suspects(&map, now);
                let is_news = suspects.iter().any(|id| !suspected_at.contains_key(id));
                if is_news && suspects.len() <= MOST_SUSPECTS {
                    suspected_at.extend(suspects.iter().map(|&id| (id, now)));
                    self.warn_heirs(&map, roster, &suspects);
                }
            });
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Chooses an heir for each of the suspects' databases that takes writes, newest first.
    pub(super) fn warn_heirs(&self, map: &Map, roster: &mut Roster, suspects: &BTreeSet<MemberId>) {
        if roster.median_demand(map) >= SATURATED {
            return;
        }
        let (cx, mut next) = (&self.cx, map.clone());
        next.members.retain(|id, _| !suspects.contains(id));
        roster.heirs.clear();
        leases::regrant(&mut next, roster, cx.config.writer_bytes_per_second, cx.now());
        for database in (0..map.epochs.len()).rev().flat_map(|index| map.databases_of(index)) {
            let Holding::Owned { lease, successor: None } = database.holding else { continue };
            let report = roster.report(database.id, lease);
            let is_live = database.bounds.time.end > map.time;
            if suspects.contains(&lease.member)
                && report.map_or(is_live, |report| report.load_bytes_per_second > 0)
                && let Some(heir) = next.holding(database.id).and_then(Holding::owner)
                && let Some(address) = next.address(heir)
            {
                roster.heirs.insert(database.id, heir);
                let (caller, address) = (cx.clone(), address.to_owned());
                cx.spawn(Lane::Control, async move {
                    let request = Request::StandBy(database.id);
                    let _ = caller.call::<()>(&address, &request, CALL_TIMEOUT).await;
                });
            }
        }
    }
}
