//! The databases that the map has this node follow, and its calls to their owners.
//!
//! One long poll to each owner brings the announcements of all its databases. What a read needs
//! besides is in `reader::positions`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use treering_context::{view::Seen, watched::Watched};
use treering_core::{DatabaseId, wire};
use treering_database::{Announcement, Database, Follower, Quiet, Shared};
use treering_map::{
    Map, MemberId, Token,
    message::{Request, Target},
    timers::{CALL_TIMEOUT, POLL_GAP},
};

use crate::spare_cores::SpareCores;

/// An owner with no news answers after this, so that a lost call is noticed.
pub(crate) const LONG_POLL: Duration = Duration::from_secs(1);
/// Long enough for freed memory to show in the process's headroom.
const SHED_EVERY: Duration = Duration::from_millis(500);
/// A follower with less than this share of the memory for records is not worth shedding.
const SMALL_SHARE: u64 = 256;

const PREHEAT_EVERY: Duration = Duration::from_millis(500);
/// Preheating stops this share of the memory for records before replicas would be shed.
const PREHEAT_MARGIN_SHARE: u64 = 4;

/// An owner's reply to a long poll.
#[derive(Serialize, Deserialize)]
pub(crate) struct News {
    pub announcements: Vec<(DatabaseId, Announcement)>,
    pub quiet: Vec<(DatabaseId, Quiet)>,
}

struct Followed {
    follower: Arc<Follower>,
    /// The lease that this node had when it began to follow.
    token: Option<Token>,
}

impl Followed {
    fn is_warm(&self) -> bool {
        !self.follower.is_stopped() && self.follower.is_warm()
    }
}

impl Drop for Followed {
    fn drop(&mut self) {
        self.follower.stop();
    }
}

/// A follower and its memory, at one moment.
struct Measured {
    id: DatabaseId,
    follower: Arc<Follower>,
    is_replica: bool,
    bytes: u64,
}

impl Measured {
    /// The greatest is shed first: replicas, then the standbys that a cutover adds, and the largest among those.
    fn shedding_order(&self, map: &Map) -> impl Ord + use<> {
        let is_current = map.database(self.id).is_some_and(|database| database.is_current(map));
        (self.is_replica, !is_current, self.bytes)
    }
}

pub(crate) struct Followers {
    shared: Arc<Shared>,
    followed: Mutex<BTreeMap<DatabaseId, Followed>>,
    /// Counts the changes to which databases are followed.
    changes: Watched<u64>,
}

impl Followers {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, followed: Mutex::default(), changes: Watched::default() }
    }

    pub fn get(&self, id: DatabaseId) -> Option<Arc<Follower>> {
        Some(self.followed.lock().get(&id)?.follower.clone())
    }

    pub fn warm_replicas(&self) -> Vec<DatabaseId> {
        let is_warm = |followed: &Followed| followed.token.is_none() && followed.follower.is_warm();
        self.followed.lock().iter().filter(|entry| is_warm(entry.1)).map(|entry| *entry.0).collect()
    }

    pub fn memory_bytes(&self) -> u64 {
        let all =
            Vec::from_iter(self.followed.lock().values().map(|followed| followed.follower.clone()));
        all.iter().map(|follower| follower.memory_bytes()).sum()
    }

    /// The databases that this node could take over at once, under the leases that it has for them.
    pub fn warm_standbys(&self) -> Vec<Target> {
        let followed = self.followed.lock();
        let warm = followed.iter().filter(|(_, known)| known.is_warm());
        warm.filter_map(|(&database, known)| Some(Target { database, token: known.token? }))
            .collect()
    }

    /// Tells the budget what standbys hold, and sheds a follower at a time while memory is short.
    pub async fn keep_within_memory(self: Arc<Self>) {
        let Shared { cx, budget, admission, .. } = &*self.shared;
        loop {
            sleep(SHED_EVERY).await;
            let all = self.measure();
            all.iter().for_each(|measured| measured.follower.tell_budget(!measured.is_replica));

            let is_starved = admission.is_starved();
            let followed_bytes = all.iter().map(|measured| measured.bytes).sum();
            let keeps_replicas = !is_starved && budget.has_room_to_spare(followed_bytes);
            let keeps_standbys = !is_starved && budget.has_room_to_stand_by();
            let map = cx.view.map();
            let sheddable = all.iter().filter(|measured| {
                let is_kept = if measured.is_replica { keeps_replicas } else { keeps_standbys };
                !is_kept
                    && measured.bytes >= cx.config.memory_bytes / SMALL_SHARE
                    && !measured.follower.is_coming(&map)
            });
            if let Some(least_needed) =
                sheddable.max_by_key(|measured| measured.shedding_order(&map))
            {
                least_needed.follower.shed();
            }
        }
    }

    /// Leaves out followers that have stopped, whose tables may now be owned.
    fn measure(&self) -> Vec<Measured> {
        let unmeasured = |(&id, known): (&DatabaseId, &Followed)| Measured {
            id,
            follower: known.follower.clone(),
            is_replica: known.token.is_none(),
            bytes: 0,
        };
        let mut all = Vec::from_iter(self.followed.lock().iter().map(unmeasured));
        all.retain(|measured| !measured.follower.is_stopped());
        all.iter_mut().for_each(|measured| measured.bytes = measured.follower.memory_bytes());
        all
    }

    /// Unpacks and indexes followed lines and spans while cores and memory are spare, so that queries
    /// need not wait for that after a promotion: `journal/warm-standbys.md`.
    pub async fn keep_preheating(self: Arc<Self>) {
        let Shared { cx, budget, .. } = &*self.shared;
        let mut cores = SpareCores::new(cx);
        let margin = cx.config.memory_bytes / PREHEAT_MARGIN_SHARE;
        loop {
            let mut has_more = false;
            if budget.has_room_to_spare(self.memory_bytes() + margin) {
                let ids = Vec::from_iter(self.followed.lock().keys().copied());
                for id in ids {
                    cores.until_spare().await;
                    if let Some(follower) = self.get(id) {
                        has_more |= follower.preheat().await;
                    }
                }
            }
            if !has_more {
                sleep(PREHEAT_EVERY).await;
            }
        }
    }

    /// Starts and stops followers. One whose node has become the owner is kept for its promotion.
    pub fn follow(&self, map: &Map) {
        let this_node = self.shared.cx.id;
        let mut followed = self.followed.lock();
        let token_in =
            |id| Some(map.holding(id)?.leases().find(|lease| lease.member == this_node)?.token);
        let is_named = |id| map.followers(id).any(|member| member == this_node);
        let before = followed.len();
        followed.retain(|&id, known| {
            let token = token_in(id);
            let is_stopped = known.follower.is_stopped();
            let is_spent = std::mem::replace(&mut known.token, token) != token && is_stopped;
            (token.is_some() || is_named(id)) && !is_spent
        });
        self.changes.update(|changes| *changes += (before - followed.len()) as u64);
        for id in map.awake().map(|database| database.id).filter(|&id| is_named(id)) {
            followed.entry(id).or_insert_with(|| {
                self.add(Follower::start(self.shared.clone(), id), token_in(id))
            });
        }
    }

    /// Follows a database that this node has just handed over, until a map gives it no part in that.
    pub fn succeed(&self, Target { database: id, token }: Target, former: Arc<Database>) {
        let mut followed = self.followed.lock();
        // A map that has overtaken the handoff may have started one, which a lease then holds.
        if followed.get(&id).is_none_or(|known| known.follower.is_stopped()) {
            followed.insert(id, self.add(Follower::succeed(former), Some(token)));
        }
    }

    fn add(&self, follower: Arc<Follower>, token: Option<Token>) -> Followed {
        self.changes.update(|changes| *changes += 1);
        Followed { follower, token }
    }

    pub async fn keep_listening(self: Arc<Self>) {
        let cx = &self.shared.cx;
        loop {
            let changes = self.changes.read(|count| *count);
            let ids = Vec::from_iter(self.followed.lock().keys().copied());
            let owners_on = |seen: &Seen| {
                let mut by_owner = BTreeMap::<_, Vec<_>>::new();
                for (database, owner) in ids.iter().filter_map(|&id| Some((id, seen.owner(id)?))) {
                    by_owner
                        .entry(owner.member)
                        .or_default()
                        .push(Target { database, token: owner.token });
                }
                by_owner.remove(&cx.id);
                Some(by_owner)
            };
            let by_owner = cx.view.find(owners_on).await;
            let listen = by_owner.iter().map(|(&owner, targets)| self.listen(owner, targets));
            tokio::select! {
                biased;
                () = self.changes.until(|count| *count != changes) => {}
                _ = cx.view.find(|seen| owners_on(seen).filter(|now| *now != by_owner)) => {}
                _ = join_all(listen), if !by_owner.is_empty() => {}
            }
        }
    }

    async fn listen(&self, owner: MemberId, targets: &[Target]) {
        loop {
            if self.poll(owner, targets).await.is_none() {
                sleep(POLL_GAP).await;
            }
        }
    }

    async fn poll(&self, owner: MemberId, targets: &[Target]) -> Option<()> {
        let cx = &self.shared.cx;
        let map = self.shared.cx.view.map();
        let heard = |&target: &Target| Some((target, self.get(target.database)?.heard()));
        let heard = wire::encode(&Vec::from_iter(targets.iter().filter_map(heard)));
        let call = cx.exchange::<()>(map.address(owner)?, &Request::Follow, Some(heard));
        let ((), news) = timeout(LONG_POLL + CALL_TIMEOUT, call).await.ok()?.ok()?;
        let News { announcements, quiet } = wire::decode(&news).ok()?;
        for (id, news) in announcements {
            self.get(id).map(|follower| follower.hear(news));
        }
        for (id, quiet) in quiet {
            self.get(id).map(|follower| follower.quiet.lock().replace(quiet));
        }
        Some(())
    }
}
