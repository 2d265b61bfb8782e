//! Telling every member that standbys have taken over.
//!
//! A large cluster hears it through one member of each group, which joins the news of many. Otherwise
//! each standby would call each member, just when hundreds take over at once. A member that is missed
//! learns it from the map.

use std::{collections::BTreeSet, mem::take, sync::Arc, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::sleep;
use treering_context::{Context, Lane};
use treering_map::{
    MemberId,
    message::{Request, Target},
    timers::CALL_TIMEOUT,
};

/// The most members that one node tells.
const GROUP: usize = 64;
/// The next of a group is asked too if the last has not answered within this.
const HEDGE_AFTER: Duration = Duration::from_millis(200);
const RELAYS_TRIED: u32 = 2;
/// The least time between two messages of a relay to its group.
const RELAY_GAP: Duration = Duration::from_millis(200);

pub(crate) fn spread(cx: &Arc<Context>, targets: Vec<Target>) {
    let map = cx.view.map();
    let members = Vec::from_iter(map.members.keys().copied());
    if members.len() <= GROUP {
        return tell(cx, targets, members);
    }
    for group in members.chunks(GROUP) {
        // The owner's whole zone may be lost.
        let mut relays = Vec::from_iter(group.iter().map(|id| &map.members[id]));
        relays.sort_by_key(|relay| (relay.leaving, relay.zone != cx.config.zone));
        let relays =
            Vec::from_iter((0..RELAYS_TRIED).zip(relays.iter().map(|relay| relay.address.clone())));
        let task_cx = cx.clone();
        let request = Request::TellPromoted(targets.clone(), group.to_vec());
        cx.spawn(Lane::Control, async move {
            let cx = &task_cx;
            let request = &request;
            let calls = relays.into_iter().map(|(rank, address)| async move {
                sleep(HEDGE_AFTER * rank).await;
                cx.call::<()>(&address, request, CALL_TIMEOUT).await.is_ok()
            });
            FuturesUnordered::from_iter(calls).any(ready).await;
        });
    }
}

fn tell(cx: &Arc<Context>, targets: Vec<Target>, members: impl IntoIterator<Item = MemberId>) {
    let map = cx.view.map();
    let request = Arc::new(Request::Promoted(targets));
    for address in members.into_iter().filter_map(|member| map.address(member)) {
        let task_cx = cx.clone();
        let address = address.to_owned();
        let request = request.clone();
        cx.spawn(Lane::Control, async move {
            _ = task_cx.call::<()>(&address, &request, CALL_TIMEOUT).await;
        });
    }
}

type Untold = (Vec<Target>, BTreeSet<MemberId>);

/// What this node has yet to pass on, and to whom. It is `None` unless a task is doing that.
#[derive(Clone, Default)]
pub(crate) struct Relay(Arc<Mutex<Option<Untold>>>);

impl Relay {
    pub fn pass_on(&self, cx: &Arc<Context>, targets: Vec<Target>, members: Vec<MemberId>) {
        let mut state = self.0.lock();
        let is_idle = state.is_none();
        let untold = state.get_or_insert_default();
        untold.0.extend(targets);
        untold.1.extend(members);
        if is_idle {
            cx.spawn(Lane::Control, self.clone().keep_telling(cx.clone()));
        }
    }

    async fn keep_telling(self, cx: Arc<Context>) {
        while let Some((targets, members)) = self.next() {
            tell(&cx, targets, members);
            sleep(RELAY_GAP).await;
        }
    }

    fn next(&self) -> Option<Untold> {
        let mut state = self.0.lock();
        state.take_if(|untold| untold.0.is_empty());
        state.as_mut().map(take)
    }
}
