//! When an owner and its warm standby swap roles: the owner offers in its sign of life, and the standby accepts.
//!
//! Only speed rests on this. The swap itself is a handoff, which a standby may begin at any moment.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use treering_context::Lane;
use treering_coordinator::time_probe;
use treering_map::{
    MemberId,
    health::Probe,
    message::{Lateness, Offer, Trouble},
    timers::{FRESH_FOR, WRITE_TARGET},
};

use super::{
    Writer,
    fitness::{COMPARED_FOR, READ_EVERY, RETURN_AFTER, Reading},
    tenure::Tenure,
};
use crate::capacity::Capacity;

/// With a tick, a longer PUT makes some writes late.
const SLOW_PUT: Duration = Duration::from_millis(250);
/// A standby's store is quick if all probes take no longer. One may be lucky at a store that is slow for all.
const QUICK_PUT: Duration = Duration::from_millis(200);
/// An owner's store is slow if most of them are. One may be unlucky at a store that fails some of everybody's requests.
const PROBES: usize = 5;
/// An owner's probe may be lucky too. One that was slow stands for longer, since the store may be slow for all.
const PROBE_AGAIN_AFTER: Duration = Duration::from_millis(400);

impl Writer {
    pub async fn keep_reading_fitness(self: Arc<Self>, capacity: Arc<Capacity>) {
        let cx = &self.cx;
        loop {
            let at = cx.now();
            let lost = cx.env.clock.stopped_time() + cx.env.clock.supply().stolen;
            let lacking_share = 1.0 - capacity.share(cx.config.cores.max(1) as f32);
            let used = cx.env.clock.cpu_time().saturating_sub(cx.env.spawner.compaction_time());
            self.fitness.lock().note(Reading { at, lost, lacking_share, used });
            cx.sleep_until(at + READ_EVERY).await;
        }
    }

    /// Whether its last slot was slow, and has made writes late. A store that refuses writes does so to all, and
    /// must be sent no probes.
    fn has_slow_slots(&self, lateness: Lateness) -> bool {
        let now = self.cx.now();
        let flight = self.shared.wal.flight_of(now);
        let took = flight.end - flight.start;
        let outlasts_slack =
            took + self.cx.tick() > WRITE_TARGET && now < flight.end + WRITE_TARGET;
        took > SLOW_PUT && (lateness.late > 0 || outlasts_slack) && !self.cx.data.is_failing()
    }

    /// Times a round of small PUTs, of which `needed` must end within the `limit`. Returns whether the store is well,
    /// and false if it is too soon to ask.
    async fn probe_store(&self, needed: usize, limit: Duration) -> bool {
        let cx = &self.cx;
        let Ok(mut next_at) = self.next_probe_at.try_lock() else { return false };
        if cx.now() < *next_at {
            return false;
        }
        let probes =
            FuturesUnordered::from_iter((0..PROBES).map(|_| time_probe(cx, Probe::Latency)));
        let is_quick = tokio::time::timeout(limit, probes.take(needed).count()).await.is_ok();
        let is_well = self.fitness.lock().note_store(is_quick, cx.now());
        *next_at = cx.now() + if is_well { PROBE_AGAIN_AFTER } else { COMPARED_FOR };
        is_well
    }

    /// What an owner has to offer the `standby` of one of its databases.
    pub(super) fn offer_swap(
        self: &Arc<Self>,
        tenure: &Tenure,
        standby: MemberId,
    ) -> Option<Offer> {
        let database = tenure.database().filter(|_| !tenure.is_idle())?;
        let lateness = self.lateness();
        let has_slow_slots = self.has_slow_slots(lateness);
        let trouble = self.fitness.lock().trouble(lateness, has_slow_slots);
        if has_slow_slots {
            // A slot may be slow for its size.
            let writer = self.clone();
            let probe = async move { _ = writer.probe_store(PROBES / 2 + 1, SLOW_PUT).await };
            self.cx.spawn(Lane::Control, probe);
        }
        let loan = tenure.loan().filter(|loan| loan.lender == standby);
        let now = self.cx.now();
        let has_lasted = |time| loan.is_some_and(|loan| now >= loan.since + time);
        let mut fitness = self.fitness.lock();
        // The writes that waited for the swap were late through no fault of the borrower's.
        let trouble =
            trouble.or_else(|| has_lasted(COMPARED_FOR).then(|| fitness.burden(lateness, now))?);
        (trouble.is_some() || has_lasted(RETURN_AFTER)).then(|| {
            database.expect_swap();
            Offer { trouble, is_borrowed: loan.is_some(), busy_cores: fitness.busy_cores() }
        })
    }

    /// Has a standby take those of the `offered` databases that it would serve better than their `owner`.
    pub(super) async fn consider(
        self: Arc<Self>,
        owner: MemberId,
        mut offered: Vec<(Arc<Tenure>, Offer)>,
    ) {
        let cx = &self.cx;
        let map = cx.view.map();
        let is_free = map.members.get(&cx.id).is_some_and(|it| !it.leaving && it.cordon.is_none())
            && cx.view.age() < FRESH_FOR
            && !self.shared.budget.is_nearly_full();
        let lateness = self.lateness();
        let mut needs_probe = false;
        offered.retain(|(tenure, offer)| {
            let fitness = self.fitness.lock();
            let is_fit = match offer.trouble {
                Some(trouble) => fitness.can_relieve(lateness, trouble),
                None => fitness.has_recovered(lateness, cx.now()),
            };
            let has_room = fitness.has_room(*offer, cx.config.cores.max(1) as f32, cx.now());
            let is_wanted =
                is_free && is_fit && has_room && tenure.is_only_following() && tenure.is_warm();
            // A borrower that is robbed may be no worse than a lender whose store was slow.
            needs_probe |= is_wanted
                && (offer.trouble.is_none_or(|trouble| trouble == Trouble::SlowStore)
                    || fitness.has_had_slow_store(cx.now()));
            is_wanted
        });
        // At a store that is slow for all, a few probes can be lucky. The standby's own slots tell more.
        if self.shared.wal.longest_flight_since(cx.now().saturating_sub(COMPARED_FOR)) > SLOW_PUT {
            offered.retain(|(_, offer)| offer.trouble != Some(Trouble::SlowStore));
        }
        if needs_probe && !offered.is_empty() && !self.probe_store(PROBES, QUICK_PUT).await {
            return;
        }
        for (tenure, Offer { trouble, is_borrowed, .. }) in offered {
            let loan = Loan { lender: owner, since: cx.now() };
            if tenure.accept_swap(Some(loan).filter(|_| !is_borrowed)) {
                let database = tenure.target.database;
                tracing::info!(%database, from = map.address(owner), ?trouble, "swapping roles");
                cx.count(|counters| counters.swaps += 1);
                self.news.notify_one();
            }
        }
    }
}

/// A database that came by a swap, and goes back by one.
#[derive(Clone, Copy)]
pub(super) struct Loan {
    pub lender: MemberId,
    since: Duration,
}
