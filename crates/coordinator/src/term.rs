//! One term in office: the loop that asks the planner for each map and stores it, and the chores beside it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::timeout;
use treering_bucket::Swap;
use treering_context::{Lane, backup, view::Seen};
use treering_core::Result;
use treering_database::{add_missing_backups, keep_collecting_logs};
use treering_map::{
    Lease, Map, layout,
    message::{Hint, Request, Sample},
    timers::{CALL_TIMEOUT, HEARTBEAT_EVERY},
};
use treering_planner::{Facts, Step, concerns_members};

use super::{Coordinator, archive, backup::BackedUp, janitor};

/// What gathering samples may take, since a failover may be waiting for the same write.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(600);
/// Up to this many bytes of copies of a new map go out with the hints. Other members read it.
const ENCLOSED_BYTES: usize = 4 << 20;
/// From an election, so that the takeovers are over.
const CHORES_AFTER: Duration = Duration::from_secs(20);

struct Term {
    /// The version that the next one replaces.
    base: Seen,
    backed_up: BackedUp,
}

impl Coordinator {
    /// Writes the map until deposed, cordoned or gone.
    pub(super) async fn serve(self: &Arc<Self>, lease: Lease, base: Seen) -> Result<()> {
        let cx = &self.cx;
        // The last term may have been too short for its chores, and so may this one.
        let most = if base.map.is_founded() { CHORES_AFTER } else { Duration::MAX };
        let chores_after = cx.config.delete_after.min(most);
        let mut term = Term { base, backed_up: BackedUp::default() };
        let in_office = cx.stop.child_token();
        let _ends_chores = in_office.clone().drop_guard();
        if !self.write_next(&mut term).await? {
            return Ok(());
        }
        tracing::info!("elected coordinator");
        cx.count(|counters| counters.elections_won += 1);
        cx.spawn_until(&in_office, Lane::Control, self.clone().keep_checking_health());
        cx.spawn_until(
            &in_office,
            Lane::Compaction,
            janitor::keep_tidying(self.clone(), term.backed_up.clone(), chores_after),
        );
        cx.spawn_until(
            &in_office,
            Lane::Compaction,
            keep_collecting_logs(cx.clone(), chores_after),
        );
        cx.spawn_until(&in_office, Lane::Compaction, self.clone().keep_sealing_after_drops());
        let first_after = cx.config.quiet_after.min(CHORES_AFTER);
        let archiving = archive::keep_archiving(self.clone(), term.backed_up.clone(), first_after);
        cx.spawn_until(&in_office, Lane::Compaction, archiving);
        cx.spawn_until(&in_office, Lane::Compaction, add_missing_backups(cx.clone()));
        cx.spawn_until(&in_office, Lane::Control, term.backed_up.clone().keep_renewing(cx.clone()));
        let writes = async {
            while self.write_next(&mut term).await? {}
            Ok(())
        };
        tokio::select! {
            biased;
            _ = cx.view.until(|map| map.coordinator != Some(lease)) => Ok(()),
            outcome = writes => outcome,
        }
    }

    /// Waits until a version is due, and writes it. Returns whether this node is still in office.
    async fn write_next(self: &Arc<Self>, term: &mut Term) -> Result<bool> {
        let cx = &self.cx;
        let next = Arc::new(self.next_map(term).await?);
        let sent_at = cx.now();
        let bytes = next.encode();
        let path = layout::map();
        let swap = loop {
            match cx.control.swap(&path, Some(&term.base.version), bytes.clone().into()).await? {
                // It was stored again as it was, and so only its tag is new.
                Swap::Lost(found)
                    if Map::decode(&found.bytes).is_ok_and(|stored| stored == *term.base.map) =>
                {
                    term.base.version = found.version;
                }
                swap => break swap,
            }
        };
        match swap {
            Swap::Done(version) => {
                cx.view.install(next.clone(), version.clone(), sent_at);
                let old = std::mem::replace(&mut term.base.map, next);
                term.base.version = version;
                self.with_planner(|planner, now| planner.note_stored(&old, &term.base.map, now))?;
                self.hint_members(&old, &term.base, &bytes);
                self.check_ended_claims(&old, term.base.map.clone());
                cx.count(|counters| counters.map_writes += 1);
                Ok(term.base.map.coordinator.is_some())
            }
            Swap::Lost(found) => {
                cx.view
                    .install_object(&cx.control, found, sent_at, term.base.map.generation)
                    .await?;
                Ok(false)
            }
        }
    }

    /// Does what the planner says until it has a map to store.
    async fn next_map(&self, Term { base, backed_up }: &Term) -> Result<Map> {
        let cx = &self.cx;
        let is_restored = backup::is_restored(&cx.control, &base.map).await;
        loop {
            let heartbeat = self.membership.describe();
            let backed_up = backed_up.get();
            let step = self.with_planner(|planner, now| {
                planner.roster.hear_ballot(heartbeat, now);
                let store_time = cx.view.store_time().start;
                let backed_up = backed_up.as_deref();
                planner.next(&base.map, Facts { now, store_time, backed_up, is_restored })
            })?;
            match step {
                Step::Store(map) => return Ok(Map { nonce: cx.random(), ..*map }),
                Step::Sample { gateways, limit } => {
                    let request = Request::Sample { limit };
                    let ask = |address| cx.call::<Vec<Sample>>(address, &request, SAMPLE_TIMEOUT);
                    let replies = join_all(gateways.iter().map(|address| ask(address))).await;
                    let samples = replies.into_iter().flatten().flatten().collect();
                    self.with_planner(|planner, _| planner.hear_samples(samples))?;
                }
                Step::Wait(pause) => tokio::time::sleep(pause).await,
                Step::Idle => _ = timeout(HEARTBEAT_EVERY, self.news.notified()).await,
            }
        }
    }

    /// Saves members the wait for their next poll, if it is more than times that have changed.
    fn hint_members(&self, old: &Map, Seen { map: new, version, .. }: &Seen, bytes: &Bytes) {
        if !concerns_members(old, new) {
            return;
        }
        let granted = new.awake().flat_map(|database| database.holding.leases());
        let granted: Vec<_> = granted.filter(|lease| lease.token.0 == new.generation).collect();
        let departed = old.members.iter().filter(|(id, _)| !new.members.contains_key(id));
        let mut members: Vec<_> = new.members.iter().chain(departed).collect();
        members.retain(|(id, _)| **id != self.cx.id);
        members.sort_by_cached_key(|(id, _)| granted.iter().all(|lease| lease.member != **id));
        for (position, (_, member)) in members.into_iter().enumerate() {
            let cx = self.cx.clone();
            let address = member.address.clone();
            let e_tag = version.e_tag.clone();
            let version = version.version.clone();
            let hint = Request::Hint(Hint { generation: new.generation, e_tag, version });
            let enclosed = (position < ENCLOSED_BYTES / bytes.len()).then(|| bytes.clone());
            self.cx.spawn(Lane::Control, async move {
                let _ = timeout(CALL_TIMEOUT, cx.exchange::<()>(&address, &hint, enclosed)).await;
            });
        }
    }
}
