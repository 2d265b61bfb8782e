//! Telling the nodes that would get a silent writer's databases, before its lease ends.
//!
//! Only speed rests on this: a node that is not told opens the database when it is granted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use treering_core::DatabaseId;

use super::{Coordinator, leases, roster::Roster};
use crate::{
    Holding, Lane, Map, MemberId,
    protocol::{
        message::Request,
        timers::{CALL_TIMEOUT, LEASE, SUSPECT_AFTER},
    },
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Many late heartbeats mean an overload or a bad link here, which more reading would not help.
const MOST_SUSPECTS: usize = 2;
/// So that a member whose heartbeats are often late does not keep another busy.
const SUSPECT_AGAIN_AFTER: Duration = Duration::from_secs(20);

impl Coordinator {
    pub(super) async fn keep_warning_heirs(self: Arc<Self>) {
        let mut suspected_at = BTreeMap::new();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let (map, now) = (self.cx.view.map(), self.cx.now());
            suspected_at.retain(|_, at| now < *at + SUSPECT_AGAIN_AFTER);
            let heirs = self.with_roster(|roster| {
                let mut suspects = roster.silent(&map, now + LEASE - SUSPECT_AFTER);
                suspects.remove(&self.cx.id);
                if suspects.len() > MOST_SUSPECTS
                    || suspects.iter().all(|id| suspected_at.contains_key(id))
                {
                    return Vec::new();
                }
                suspected_at.extend(suspects.iter().map(|&id| (id, now)));
                heirs(&map, roster, &suspects, now)
            });
            for (address, database) in heirs.unwrap_or_default() {
                let cx = self.cx.clone();
                self.cx.spawn(Lane::Control, async move {
                    let _ =
                        cx.call::<()>(&address, &Request::StandBy(database), CALL_TIMEOUT).await;
                });
            }
        }
    }
}

/// The suspects' databases that take writes, newest first, each with the address of its next owner.
fn heirs(
    map: &Map,
    roster: &Roster,
    suspects: &BTreeSet<MemberId>,
    now: Duration,
) -> Vec<(String, DatabaseId)> {
    let mut next = map.clone();
    next.members.retain(|id, _| !suspects.contains(id));
    leases::deal(&mut next, roster, now);
    let heirs = map.databases().filter_map(|database| {
        let Holding::Owned { lease, successor: None } = database.holding else { return None };
        let is_busy = roster.report(database.id, lease)?.load_bytes_per_second > 0;
        let heir = next.holding(database.id)?.leases().next()?.member;
        let address = next.address(heir).filter(|_| is_busy && suspects.contains(&lease.member))?;
        Some((address.to_owned(), database.id))
    });
    let mut heirs: Vec<_> = heirs.collect();
    heirs.reverse();
    heirs
}
