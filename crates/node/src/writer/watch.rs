//! When a standby promotes itself: its owner's signs of life stop, and other members miss it too.
//!
//! Only speed rests on this. A standby may take over at any moment, and a false alarm costs one
//! failover. Signs of life never wait for the store, so a slow store promotes nobody.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};
use treering_context::Lane;
use treering_database::Seal;
use treering_map::{
    Holding, MemberId,
    message::{Progress, Request, Standing, Target, Testimony},
    timers::{FRESH_FOR, LONGEST_LEASE, SIGN_OF_LIFE_EVERY, SILENCE, WITNESS_WAIT},
};

use super::{Writer, tenure::Tenure};

/// With a third of the members lost, more than half of six are among them once in ten draws.
const WITNESSES: usize = 6;
/// A timer that fires later than this shows that its own process was not running.
const OWN_STALL: Duration = Duration::from_millis(50);
/// A silence must last this many times the longest delay that this node has lately seen.
const SILENCE_PER_DELAY: u32 = 3;

impl Writer {
    /// An owner's reply to a standby's call. It is held, so that the standby always has a call open,
    /// and learns at once of a seal or of a process that has ended.
    pub async fn give_sign_of_life(self: &Arc<Self>, standbys: &[Target]) -> Vec<Standing> {
        let _ = timeout(SIGN_OF_LIFE_EVERY, self.failures.notified()).await;
        let map = self.cx.view.map();
        let tenures = self.tenures.lock();
        let standing = |&Target { database, token }: &Target| {
            let holding = map.holding(database);
            let lease = holding.and_then(Holding::lease);
            let current = lease
                .and_then(|lease| tenures.by_target.get(&Target { database, token: lease.token }));
            if map.generation >= token.0 && !map.grants(database, token) {
                Standing::Dismissed
            } else if current.is_some_and(|tenure| tenure.progress() == Progress::Failed) {
                Standing::Needed
            } else {
                let standby =
                    holding.filter(|holding| !holding.is_moving()).and_then(Holding::standby);
                let pair = current.zip(standby.filter(|standby| standby.token == token));
                let offer =
                    pair.and_then(|(tenure, standby)| self.offer_swap(tenure, standby.member));
                offer.map_or(Standing::Waiting, Standing::Offered)
            }
        };
        standbys.iter().map(standing).collect()
    }

    pub async fn witness(&self, owner: MemberId, late_by: Duration) -> Testimony {
        let cx = &self.cx;
        let map = self.cx.view.map();
        let began = self.cx.now();
        let Some(address) = map.address(owner) else { return Testimony::Unsure };
        match timeout(WITNESS_WAIT, cx.exchange::<()>(address, &Request::Ping, None)).await {
            Ok(Ok(_)) => Testimony::Alive,
            Err(_) if cx.now() > began + WITNESS_WAIT + OWN_STALL || self.is_usual(late_by) => {
                Testimony::Unsure
            }
            // No delay explains a connection that is refused.
            Ok(Err(_)) | Err(_) => Testimony::Lost,
        }
    }

    /// Where most members see such delays, as in a cluster that is short of cores, a promotion would
    /// only add work.
    fn is_usual(&self, delay: Duration) -> bool {
        delay < self.delays.lock().worst(self.cx.now()) * SILENCE_PER_DELAY
    }

    /// The databases of `owner` for which this node stands by.
    fn followed(&self, owner: MemberId) -> Vec<Arc<Tenure>> {
        let map = self.cx.view.map();
        let mut tenures = self.all_tenures();
        let owner_of = |tenure: &Tenure| map.holding(tenure.target.database)?.owner();
        tenures.retain(|tenure| tenure.is_following() && owner_of(tenure) == Some(owner));
        tenures
    }

    pub(super) async fn keep_watching(self: Arc<Self>, owner: MemberId) {
        // The first call may wait for the owner to see the map. One that has fed this node has seen it.
        if !self.followed(owner).iter().any(|tenure| tenure.is_warm()) {
            self.hear_from(owner).await;
        }
        loop {
            let began = self.cx.now();
            let mut heard = pin!(self.hear_from(owner));
            // Load brings delay after delay, and a pause only one. So each can at most double what is
            // usual, as TCP does with its timeout.
            let most = (self.delays.lock().worst(began) * 2).max(OWN_STALL);
            tokio::select! {
                biased;
                () = &mut heard => {}
                () = self.until_silent(owner, began + SIGN_OF_LIFE_EVERY) => {
                    self.promote(&self.followed(owner), Seal::AtOnce, "its owner is silent");
                    heard.await;
                }
            }
            let now = self.cx.now();
            self.delays.lock().note(now.saturating_sub(began + SIGN_OF_LIFE_EVERY).min(most), now);
        }
    }

    /// Calls the owner until it answers, and does what it says.
    async fn hear_from(self: &Arc<Self>, owner: MemberId) {
        loop {
            let map = self.cx.view.map();
            let tenures = self.followed(owner);
            let request = Request::Watch(tenures.iter().map(|tenure| tenure.target).collect());
            let address = map.address(owner).unwrap_or_default();
            let Ok(standings) =
                self.cx.call::<Vec<Standing>>(address, &request, LONGEST_LEASE).await
            else {
                if self.is_lost(owner, None).await {
                    self.promote(&self.followed(owner), Seal::AtOnce, "its owner takes no calls");
                }
                sleep(SIGN_OF_LIFE_EVERY).await;
                continue;
            };
            let mut needed = Vec::new();
            let mut offered = Vec::new();
            for (tenure, standing) in tenures.into_iter().zip(standings) {
                match standing {
                    Standing::Waiting => {}
                    Standing::Needed => needed.push(tenure),
                    Standing::Dismissed => _ = self.dismiss(tenure.target),
                    Standing::Offered(offer) => offered.push((tenure, offer)),
                }
            }
            if !offered.is_empty() {
                self.cx.spawn(Lane::Control, self.clone().consider(owner, offered));
            }
            return self.promote(&needed, Seal::UnlessReleased, "its owner has given it up");
        }
    }

    /// Ends once a sign of life that was `due` is too late.
    async fn until_silent(&self, owner: MemberId, due: Duration) {
        let cx = &self.cx;
        // A stop shows only in part, since a sign of life is held back anyway.
        let slack = (self.delays.lock().worst(cx.now()) * 2).min(SILENCE);
        loop {
            let ask_at = (due + slack).max(cx.now()) + SILENCE - WITNESS_WAIT;
            cx.sleep_until(ask_at).await;
            let late_by = ask_at + WITNESS_WAIT - due;
            if cx.now() <= ask_at + OWN_STALL && self.is_lost(owner, Some(late_by)).await {
                return cx.sleep_until(due + late_by).await;
            }
        }
    }

    /// Whether this node could take the owner's place, and no witness reaches the owner. Half of all
    /// who are concerned must say so, or else it may be this node that is cut off. A call that has
    /// failed is not `late_by` anything.
    async fn is_lost(&self, owner: MemberId, late_by: Option<Duration>) -> bool {
        let cx = &self.cx;
        let map = self.cx.view.map();
        let tenures = self.followed(owner);
        let is_fit = cx.view.age() < FRESH_FOR
            && map.members.get(&cx.id).is_some_and(|member| !member.leaving)
            // A false alarm must not cost a loading, but a refused connection is no false alarm.
            && (late_by.is_none() || tenures.iter().all(|tenure| tenure.is_warm()));
        let Some(address) = map.address(owner).filter(|_| is_fit && !tenures.is_empty()) else {
            return false;
        };
        let request = Request::Witness { owner, late_by: late_by.unwrap_or(WITNESS_WAIT) };
        let witnesses = cx.some_members(&map, address, WITNESSES).into_iter();
        let mut replies = FuturesUnordered::from_iter(
            witnesses
                .map(|witness| cx.call::<Testimony>(witness, &request, WITNESS_WAIT + OWN_STALL)),
        );
        let mut lacking = replies.len().div_ceil(2)
            + usize::from(late_by.is_some_and(|delay| self.is_usual(delay)));
        while lacking > 0 {
            match replies.next().await {
                Some(Ok(Testimony::Lost)) => lacking -= 1,
                Some(Ok(Testimony::Unsure) | Err(_)) => {}
                Some(Ok(Testimony::Alive)) | None => return false,
            }
        }
        true
    }

    /// For the coordinator, which has found the owner slow, and need not wait for its next map.
    pub fn promote_over(&self, owner: MemberId) {
        self.promote(&self.followed(owner), Seal::AtOnce, "its owner is slow");
    }

    /// Starts to take the databases over, and turns every member to this node meanwhile.
    fn promote(&self, tenures: &[Arc<Tenure>], how: Seal, cause: &str) {
        let begun = tenures.iter().filter(|tenure| tenure.begin_promotion(how));
        let targets = Vec::from_iter(begun.map(|tenure| tenure.target));
        if targets.is_empty() {
            return;
        }
        for Target { database, .. } in &targets {
            tracing::warn!(%database, cause, "a standby is taking over");
        }
        self.cx.count(|counters| counters.promotions += targets.len() as u64);
        self.announce(targets, Duration::ZERO);
    }

    /// Has every member send these databases' writes and reads here, also those that are under way.
    pub(super) fn announce(&self, targets: Vec<Target>, after: Duration) {
        let cx = self.cx.clone();
        self.cx.spawn(Lane::Control, async move {
            sleep(after).await;
            crate::news::spread(&cx, targets);
        });
        self.news.notify_one();
    }
}
