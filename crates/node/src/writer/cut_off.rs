//! How a node that has lost only the store makes way. It still gives signs of life, so it must say so itself.
//!
//! When no request has succeeded for a while, the node and its standby each make a new one. If only the
//! standby's is answered, the store is up and this node is cut off.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::{join, join_all};
use tokio::time::sleep;
use treering_context::Context;
use treering_map::{MemberId, layout, message::Request, timers::CALL_TIMEOUT};

use super::{Writer, watch::OWN_STALL};

/// The time of a failover is promised for a store that answers within 200 ms.
const PROMISED_ANSWER: Duration = Duration::from_millis(210);

/// The silence after which a node makes a new request, and that after which it takes itself to be cut off.
pub(crate) fn silences(cx: &Context) -> (Duration, Duration) {
    let usual = cx.control.usual_read_time().max(PROMISED_ANSWER);
    (usual, usual * 9 / 4)
}

/// Reads an object that does not exist, which is the cheapest of requests.
async fn is_answered(cx: &Context) -> bool {
    cx.data.get(&layout::probe(cx.id.0)).await.is_ok()
}

impl Writer {
    pub async fn keep_checking_store(self: Arc<Self>) {
        let cx = &self.cx;
        loop {
            let (doubtful, cut_off) = silences(cx);
            let left = doubtful.saturating_sub(cx.data.silence());
            if left.is_zero() {
                // Only once in each silence, or the last to recover from an outage would make way.
                join(is_answered(cx), self.make_way_after(cut_off - doubtful)).await;
            } else {
                sleep(left).await;
            }
        }
    }

    /// Has the standbys take over if the store answers them all within `wait`, and not this node.
    async fn make_way_after(&self, wait: Duration) {
        let (cx, map, owner, began) = (&self.cx, self.cx.view.map(), self.cx.id, self.cx.now());
        let owned = map.awake().filter(|database| database.holding.owner() == Some(owner));
        let standbys = owned.filter_map(|database| map.address(database.holding.standby()?.member));
        let standbys = BTreeSet::from_iter(standbys);
        let (question, order) = (Request::CanReplace { owner }, Request::Promote { owner });
        let asked = Vec::from_iter(standbys.iter().map(|to| cx.call::<bool>(to, &question, wait)));
        let (answers, ()) = join(join_all(asked), sleep(wait)).await;
        let silence = cx.data.silence();
        if silence > wait
            && !standbys.is_empty()
            && cx.now() <= began + wait + OWN_STALL
            && !self.is_usual(silence)
            && answers.iter().all(|answer| *answer == Ok(true))
        {
            // The coordinator must not give the databases straight back.
            self.has_made_way.store(true, Ordering::Relaxed);
            self.news.notify_one();
            let told = standbys.iter().map(|to| cx.call::<()>(to, &order, CALL_TIMEOUT));
            join_all(Vec::from_iter(told)).await;
        }
    }

    /// A false alarm must not cost a loading, so a standby that is not ready leaves it to the coordinator.
    pub async fn can_replace(&self, owner: MemberId) -> bool {
        let (cx, tenures) = (&self.cx, self.followed(owner));
        cx.view.map().members.get(&cx.id).is_some_and(|own| !own.leaving)
            && tenures.iter().all(|tenure| tenure.is_warm())
            && !cx.data.is_failing()
            && is_answered(cx).await
    }
}
