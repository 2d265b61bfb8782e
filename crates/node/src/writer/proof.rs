//! How an owner knows that it had not been replaced when a read arrived.
//!
//! The querier has the bucket confirm the map, but a standby serves before the map says so. So
//! after a read has arrived, the owner needs its standby's word that it is still only following.
//! Failing that, it stores a slot, which a standby that serves would have sealed out.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use tokio::time::sleep;
use treering_context::{Context, rounds::Rounds};
use treering_core::Result;
use treering_database::Database;
use treering_map::{
    Holding, Lease, Map, MemberId, Token,
    message::{Request, Target},
    safeguard::{self, Safeguard},
    timers::PING_TIMEOUT,
};

use super::{Writer, tenure::Tenure};

/// The least time between two questions to a standby, and how much longer one waits for the last.
const QUESTION_PACE: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(20));
/// After this a slot is tried too, which costs an idle log a PUT.
const WORD_WITHIN: Duration = Duration::from_millis(50);

/// One standby's answers: the leases under which it was still following.
pub(super) type Words = Rounds<Arc<BTreeSet<Target>>>;

impl Tenure {
    /// The last dismissed standby, if this owner has yet to show that it never served.
    fn unfenced(&self, map: &Map) -> Option<Token> {
        let dismissed = map.holding(self.target.database)?.dismissed();
        dismissed.filter(|&token| token > self.target.token && dismissed > self.fenced())
    }

    /// A standby seals the log and then reads the map. The owner has read `map`, and now stores a
    /// slot. One of the two must see the other.
    pub async fn fence(&self, map: &Map, database: &Database) -> Result<()> {
        if let Some(dismissed) = self.unfenced(map) {
            database.barrier().await?;
            self.note_fenced(dismissed);
        }
        Ok(())
    }

    /// So that no read need wait for it later. It never returns.
    pub async fn keep_fencing<T>(&self, cx: &Context, database: &Database) -> T {
        let is_due = |map: &Map| self.unfenced(map).is_some();
        while self.fence(&*cx.view.until(is_due).await, database).await.is_ok() {}
        pending().await
    }
}

impl Writer {
    /// Ends once it is certain that no standby on `map` or an earlier one had served before this call.
    pub(super) async fn prove(
        &self,
        map: &Map,
        tenure: &Tenure,
        database: &Database,
    ) -> Result<()> {
        let Target { database: id, token } = tenure.target;
        if tenure.unfenced(map).is_some() && safeguard::holds(Safeguard::Fence) {
            return database.barrier().await;
        }
        let standby = map.holding(id).and_then(Holding::standby).filter(|own| own.token > token);
        let Some(Lease { member, token }) = standby.filter(|_| safeguard::holds(Safeguard::Proof))
        else {
            return Ok(());
        };
        let word = async {
            let Some(words) = self.tenures.lock().standbys.get(member) else { return false };
            words.next().await.contains(&Target { database: id, token })
        };
        let slot = async {
            sleep(WORD_WITHIN).await;
            database.barrier().await
        };
        tokio::select! {
            biased;
            true = word => Ok(()),
            stored = slot => stored,
        }
    }

    /// Asks one standby for its word whenever reads wait for it, for all its databases at once.
    pub(super) async fn keep_asking(self: Arc<Self>, standby: MemberId, words: Arc<Words>) {
        let ask = || async {
            let map = self.cx.view.map();
            let standbys_lease = |tenure: &Arc<Tenure>| {
                let database = tenure.target.database;
                let Lease { member, token } = map.holding(database)?.standby()?;
                (member == standby).then_some(Target { database, token })
            };
            let request =
                Request::Vouch(self.all_tenures().iter().filter_map(standbys_lease).collect());
            let Some(address) = map.address(standby) else { return Arc::default() };
            Arc::new(self.cx.call(address, &request, PING_TIMEOUT).await.unwrap_or_default())
        };
        words.keep_running(QUESTION_PACE, ask).await;
    }

    /// Those of the leases under which this node is following, and so has never served.
    pub async fn vouch(self: &Arc<Self>, targets: Vec<Target>) -> BTreeSet<Target> {
        let mut following = BTreeSet::new();
        for target in targets {
            let vouches = match safeguard::holds(Safeguard::OnlyFollowerVouches) {
                true => self.tenure(target).await.is_ok_and(|tenure| tenure.is_following()),
                false => !self.is_serving(target),
            };
            following.extend(vouches.then_some(target));
        }
        following
    }
}
