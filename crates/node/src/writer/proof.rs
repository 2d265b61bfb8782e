//! How an owner knows that it had not been replaced when a read arrived.
//!
//! The querier has the bucket confirm the map, but a standby serves before the map says so. So
//! after a read has arrived, the owner needs its standby's word that it is still only following.
//! Failing that, it stores a slot, which a standby that serves would have sealed out. If the store
//! takes no writes either, it reads its manifest, which such a standby would have claimed.
//!
//! One proof serves all the reads of every task and call that had arrived when it began. Tasks share their
//! runs and scans, so a read needs a proof for *every* task that has begun on its keys. A task therefore waits
//! for its proof before it begins, and its reads, however many, then seldom wait again.

use std::{
    collections::BTreeSet,
    future::pending,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{join, join_all},
};
use tokio::time::{sleep, timeout};
use treering_context::{
    Context,
    rounds::{Rounds, Spacing},
};
use treering_core::{DatabaseId, KeySet, Result};
use treering_database::{Database, manifest::Stored};
use treering_map::{
    Holding, Lease, Map, MemberId, Token,
    message::{Request, Target},
    safeguard::{self, Safeguard},
    timers::{PING_TIMEOUT, SILENCE},
};

use super::{Writer, tenure::Tenure};

/// Questions between an owner and a follower are further apart once reads share them. A query has that time to spare,
/// since it also waits for the bucket to confirm the map.
pub const QUESTION_PACE: Spacing = Spacing {
    least: Duration::from_millis(2),
    shared: Duration::from_millis(15),
    most: Duration::from_millis(22),
    at_once: 4,
};
/// After this a slot is tried too, which costs a PUT.
const WORD_WITHIN: Duration = Duration::from_millis(50);
/// After this the manifest is tried too, which costs two GETs for each database, at this pace.
const SLOT_WITHIN: Duration = Duration::from_millis(500);
const MANIFEST_PACE: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(100));

/// One standby's answers.
pub(super) type Words = Rounds<Arc<Word>>;

pub(super) struct Word {
    /// The leases under which it was still following.
    following: BTreeSet<Target>,
    /// The node's count of arrivals when it asked.
    arrivals: u64,
}

impl Tenure {
    /// The last dismissed standby, if this owner has yet to show that it never served.
    pub fn unfenced(&self, map: &Map) -> Option<Token> {
        let dismissed = map.holding(self.target.database)?.dismissed();
        dismissed.filter(|&token| token > self.target.token && dismissed > self.fenced())
    }

    /// Whether the word of the standby with this token is all the proof that a read needs on `map`.
    pub fn is_proven_by(&self, word: Option<Token>, map: &Map) -> bool {
        let standby = map.holding(self.target.database).and_then(Holding::standby);
        standby.map(|standby| standby.token) == word && self.unfenced(map).is_none()
    }

    /// What is left of [`WORD_WITHIN`], counted from the first wait since the standby's last word.
    fn patience_for_word(&self, cx: &Context) -> Duration {
        let now = cx.now();
        (*self.word_awaited_since.lock().get_or_insert(now) + WORD_WITHIN).saturating_sub(now)
    }

    /// Shows that no standby which is dismissed on `map` has served, or ever will. `before` is from a map
    /// for which that has been done.
    async fn fence(
        &self,
        cx: &Context,
        database: &Database,
        before: Option<Holding>,
        map: &Map,
    ) -> Result<()> {
        let Some(dismissed) = self.unfenced(map) else { return Ok(()) };
        let request = Request::Dismiss(Target { token: dismissed, ..self.target });
        // Any other standby since then would have a higher token.
        let only_one =
            before.and_then(Holding::standby).filter(|standby| standby.token == dismissed);
        let has_retired = match only_one.and_then(|standby| map.address(standby.member)) {
            Some(address) => cx.call(address, &request, WORD_WITHIN).await == Ok(true),
            None => false,
        };
        // A standby seals the log and then reads the map. The owner has read the map, and now stores a
        // slot. One of the two must see the other.
        if !has_retired {
            tracing::debug!(database = %self.target.database, standby = ?only_one, "fencing with a slot");
            database.hurry();
            database.barrier().await?;
        }
        self.note_fenced(dismissed);
        Ok(())
    }

    /// Fences ahead of the reads, and checks the manifest for those that ask. It never returns.
    pub async fn keep_proving<T>(&self, cx: &Context, database: &Database) -> T {
        let fences = async {
            let id = self.target.database;
            let mut before = None;
            let mut map = cx.view.map();
            while self.fence(cx, database, before, &map).await.is_ok() {
                before = map.holding(id);
                map = cx.view.until(|later| later.holding(id) != before).await;
            }
        };
        let is_unclaimed = || async {
            let stored = Stored::unresolved(&cx.data, self.target.database).await;
            stored.is_ok_and(|stored| {
                stored.manifest.token == self.target.token && stored.damage.is_none()
            })
        };
        join(fences, self.manifest_checks.keep_running(MANIFEST_PACE, is_unclaimed)).await;
        pending().await
    }
}

impl Writer {
    /// Ends once each standby that a reader knows of is on this node's map too, or has given its word.
    pub async fn catch_up(&self, database: DatabaseId, known: Holding) {
        let reach =
            |token: Token| self.cx.view.poll_until(move |seen| seen.map.generation >= token.0);
        let map = reach(known.dismissed().unwrap_or_default()).await;
        let Some(Lease { member, token }) = known.standby() else { return };
        let word = async {
            let target = Target { database, token };
            self.ask(&map, member, vec![target]).await.contains(&target)
        };
        tokio::select! {
            biased;
            _ = reach(token) => {}
            true = word => {}
        }
    }

    async fn ask(&self, map: &Map, standby: MemberId, leases: Vec<Target>) -> BTreeSet<Target> {
        let Some(address) = map.address(standby) else { return BTreeSet::new() };
        self.cx.call(address, &Request::Vouch(leases), PING_TIMEOUT).await.unwrap_or_default()
    }

    /// Notes that a call has come, whose reads of any database must see all that is acknowledged by now.
    pub fn note_arrival(&self) {
        let arrival = self.arrivals.fetch_add(1, SeqCst) + 1;
        self.owed_arrivals.fetch_max(arrival, SeqCst);
    }

    /// Notes that a task has come, whose reads of these `keys` must see all that is acknowledged by now.
    /// It waits a little for the standbys' words, since without them the task would make others' reads wait.
    pub async fn begin_task(&self, keys: &KeySet) {
        let arrival = self.arrivals.fetch_add(1, SeqCst) + 1;
        let map = self.cx.view.map();
        // Any proof of a tenure that does not serve yet will begin after now.
        let mut tenures = self.all_tenures();
        tenures.retain(|tenure| {
            let placement = map.database(tenure.target.database);
            tenure.database().is_some() && placement.is_none_or(|it| keys.overlaps(it.bounds.keys))
        });
        let vouched = tenures.iter().map(async |tenure| {
            map.database(tenure.target.database).filter(|placement| placement.is_current(&map))?;
            tenure.database()?.confirmed().now_or_never()?.ok()?;
            let word = self.until_vouched(tenure, arrival);
            let proven = timeout(tenure.patience_for_word(&self.cx), word).await.ok()?.ok()?;
            Some(tenure.proven_arrivals.fetch_max(proven, SeqCst))
        });
        join_all(Vec::from_iter(vouched)).await;
        for tenure in &tenures {
            tenure.owed_arrivals.fetch_max(arrival, SeqCst);
        }
    }

    /// Ends once it is certain that no standby on this node's map, or an earlier one, had served before
    /// the last [call](Self::note_arrival) came, or any [task](Self::begin_task) that has begun on its keys.
    pub(super) async fn prove(&self, tenure: &Tenure, database: &Database) -> Result<()> {
        let owed = self.owed_arrivals.load(SeqCst).max(tenure.owed_arrivals.load(SeqCst));
        if tenure.proven_arrivals.load(SeqCst) >= owed {
            return Ok(());
        }
        let arrivals = self.arrivals.load(SeqCst);
        let slot = async {
            sleep(tenure.patience_for_word(&self.cx)).await;
            tracing::debug!(database = %tenure.target.database, "a read waits for a slot");
            // A query may read several times in a row, and must not wait for a tick each time. But a
            // standby that is only busy must cost no PUTs.
            if self.cx.now() > *tenure.vouched_at.lock() + SILENCE {
                database.hurry();
            }
            database.barrier().await
        };
        let manifest = async {
            sleep(SLOT_WITHIN).await;
            tenure.manifest_checks.next().await
        };
        let proven = tokio::select! {
            biased;
            vouched = self.until_vouched(tenure, arrivals) => vouched?,
            stored = slot => stored.map(|()| arrivals)?,
            true = manifest => arrivals,
        };
        tenure.proven_arrivals.fetch_max(proven, SeqCst);
        Ok(())
    }

    /// Waits for the fence and the standby's word, on this map or a later one. Gives the count of
    /// arrivals that they serve, which is at least `arrivals`.
    async fn until_vouched(&self, tenure: &Tenure, arrivals: u64) -> Result<u64> {
        let view = &self.cx.view;
        let Target { database, token } = tenure.target;
        let mut map = view.map();
        while map.grants(database, token) {
            let holding = map.holding(database);
            let standby =
                holding.and_then(Holding::standby).filter(|standby| standby.token > token);
            let vouched = async {
                tenure
                    .until_fenced(
                        tenure.unfenced(&map).filter(|_| safeguard::holds(Safeguard::Fence)),
                    )
                    .await;
                let Some(Lease { member, token }) =
                    standby.filter(|_| safeguard::holds(Safeguard::Proof))
                else {
                    return Some(arrivals);
                };
                let words = self.tenures.lock().standbys.get(member)?;
                let word = words.next().await;
                word.following.contains(&Target { database, token }).then_some(word.arrivals)
            };
            let later = tokio::select! {
                biased;
                Some(served) = vouched => {
                    *tenure.vouched_at.lock() = self.cx.now();
                    *tenure.word_awaited_since.lock() = None;
                    // A task that came meanwhile may know of a later standby.
                    return Ok(if view.map().holding(database) == holding { served } else { arrivals });
                }
                later = view.until(|later| later.holding(database) != holding) => later,
            };
            map = later;
        }
        Err(tenure.target.moved())
    }

    /// Asks one standby for its word whenever reads wait for it, for all its databases at once.
    pub(super) async fn keep_asking(self: Arc<Self>, standby: MemberId, words: Arc<Words>) {
        let ask = || async {
            let arrivals = self.arrivals.load(SeqCst);
            let map = self.cx.view.map();
            let standbys_lease = |tenure: &Arc<Tenure>| {
                let database = tenure.target.database;
                let Lease { member, token } = map.holding(database)?.standby()?;
                (member == standby).then_some(Target { database, token })
            };
            let leases = self.all_tenures().iter().filter_map(standbys_lease).collect();
            Arc::new(Word { following: self.ask(&map, standby, leases).await, arrivals })
        };
        words.keep_running(QUESTION_PACE, ask).await;
    }

    /// Ends a lease that the owner's map has dropped. Returns whether this node never served under it.
    pub fn dismiss(&self, target: Target) -> bool {
        let mut tenures = self.tenures.lock();
        if let Some(tenure) = tenures.by_target.get(&target).cloned() {
            tenures.revoke(&tenure);
        }
        tenures.is_retired(target)
    }

    /// Returns the leases under which this node has never served, and those by which, as far as it
    /// knows, another owns.
    pub async fn vouch(self: &Arc<Self>, targets: Vec<Target>) -> BTreeSet<Target> {
        let mut following = BTreeSet::new();
        for target in targets {
            let owner = self.cx.view.map().holding(target.database).and_then(Holding::lease);
            let is_others = owner
                .is_some_and(|lease| lease.token == target.token && lease.member != self.cx.id);
            let vouches = match safeguard::holds(Safeguard::OnlyFollowerVouches) {
                _ if is_others => self.cx.view.is_in_touch(),
                // A process never goes back to an older map, so it has not forgotten this lease.
                true if self.cx.view.map().generation < target.token.0 => true,
                true => {
                    self.tenure(target).await.is_ok_and(|tenure| tenure.is_following())
                        || self.tenures.lock().is_retired(target)
                }
                false => !self.is_serving(target),
            };
            following.extend(vouches.then_some(target));
        }
        following
    }
}
