//! Stopping the owners of dropped epochs, whose databases have no new owners to seal their logs.
//!
//! One that was frozen with its clock would still acknowledge records. So until this is done, a raised
//! retention gives those epochs' times to no other, and their manifests are not deleted.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use treering_core::Result;
use treering_database::seal_dropped_logs;
use treering_map::{Lease, timers::HEARTBEAT_EVERY};

use super::Coordinator;

const RETRY_AFTER: Duration = Duration::from_secs(4);

impl Coordinator {
    pub(super) async fn keep_sealing_after_drops(self: Arc<Self>) {
        let cx = &self.cx;
        let mut sealed_below = 0;
        loop {
            let first = cx.view.until(|map| map.first_epoch() > sealed_below).await.first_epoch();
            while self.has_owner_below(first) != Ok(false) {
                sleep(HEARTBEAT_EVERY).await;
            }
            // One may have come back meanwhile, and its log been left open.
            if seal_dropped_logs(cx, first).await.is_ok()
                && self.has_owner_below(first) == Ok(false)
            {
                sealed_below = first;
                let _ = self.with_roster(|roster, _| roster.sealed_below = first);
                self.news.notify_one();
            } else {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Whether a member whose log must stay open may still hold a database of an earlier epoch.
    fn has_owner_below(&self, epoch: u32) -> Result<bool> {
        let map = self.cx.view.map();
        self.with_roster(|roster, _| {
            let may_hold = |lease: Lease| {
                roster.peers.get(&lease.member).is_none_or(|peer| {
                    peer.last
                        .leases
                        .first()
                        .is_some_and(|report| report.target.database.epoch < epoch)
                })
            };
            map.awake().flat_map(|database| database.holding.leases()).any(may_hold)
        })
    }
}
