//! Looking into the bucket for the claims of leases that ended before their holders reported.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use treering_context::Lane;
use treering_core::DatabaseId;
use treering_database::{manifest::read_backup, restore_lost_claims};
use treering_map::{Lease, Map};

use super::Coordinator;

/// Every write may be waiting for the election.
const BEFORE_ELECTION: Duration = Duration::from_secs(3);
/// Nothing waits for this.
const IN_OFFICE: Duration = Duration::from_secs(60);
const AT_ONCE: usize = 32;

fn unreported(map: &Map) -> impl Iterator<Item = (DatabaseId, Lease)> {
    let last =
        map.awake().filter_map(|database| Some((database.id, database.holding.leases().last()?)));
    last.filter(|&(id, lease)| map.is_unreported(id, lease.token))
}

impl Coordinator {
    /// After the death of every node, any log may have a claim that no coordinator has looked for.
    pub(super) async fn check_all_claims(&self, map: &Map) {
        let leases = Vec::from_iter(unreported(map));
        restore_lost_claims(&self.cx, map, &leases, |_| true, BEFORE_ELECTION).await;
    }

    /// Notes the backups that were written under the leases that `new` ends, and restores any claim
    /// that is lost already, unless a new owner is quicker.
    pub(super) fn check_ended_claims(self: &Arc<Self>, old: &Map, new: Arc<Map>) {
        let has_ended = |&(id, lease): &(DatabaseId, Lease)| {
            new.holding(id).is_some()
                && !new.grants(id, lease.token)
                && new.is_unreported(id, lease.token)
        };
        let ended = Vec::from_iter(unreported(old).filter(has_ended));
        let coordinator = self.clone();
        if ended.is_empty() {
            return;
        }
        self.cx.spawn(Lane::Takeover, async move {
            let notes =
                Vec::from_iter(ended.iter().map(|&(id, lease)| coordinator.note_backup(id, lease)));
            let notes = stream::iter(notes).buffer_unordered(AT_ONCE).count().boxed();
            let is_holder = |member| ended.iter().any(|(_, lease)| lease.member == member);
            let restore =
                restore_lost_claims(&coordinator.cx, &new, &ended, is_holder, IN_OFFICE).boxed();
            let _ = futures::join!(tokio::time::timeout(IN_OFFICE, notes), restore);
        });
    }

    /// An owner acknowledges nothing before it has written the backup.
    async fn note_backup(&self, id: DatabaseId, lease: Lease) {
        let Ok(Some(backup)) = read_backup(&self.cx.data, id).await else { return };
        if !backup.follows_claim_of(lease.token) {
            return;
        }
        let map = self.cx.view.map();
        // Not the lease's own first version, which a later claim may have skipped as never written.
        let backup = backup.backed_up(map.least_version(id));
        let _ = self.with_roster(|roster, _| {
            let found = &mut roster.found_backups;
            found.retain(|&id, earlier| {
                map.holding(id).is_some() && earlier.follows(map.least_version(id))
            });
            if found.get(&id).is_none_or(|earlier| earlier.version < backup.version) {
                found.insert(id, backup);
            }
        });
    }
}
