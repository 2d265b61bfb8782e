//! Telling every member that standbys have taken over.
//!
//! A large cluster hears it through one member of each group. Otherwise each standby would open a connection
//! to each member, and just when many take over at once. A member that is missed learns it from the map.

use std::{sync::Arc, time::Duration};

use tokio::time::timeout;
use treering_context::{Context, Lane};
use treering_map::{
    MemberId,
    message::{Request, Target},
    timers::CALL_TIMEOUT,
};

/// The most members that one node tells.
const GROUP: usize = 64;
/// The next of a group is asked too if the last has not answered within this.
const HEDGE_AFTER: Duration = Duration::from_millis(150);
const RELAYS_TRIED: usize = 3;

pub(crate) fn spread(cx: &Arc<Context>, targets: Vec<Target>) {
    let map = cx.view.map();
    let members = Vec::from_iter(map.members.keys().copied());
    if members.len() <= GROUP {
        return tell(cx, targets, &members);
    }
    for group in members.chunks(GROUP) {
        // The owner's whole zone may be lost.
        let mut relays = Vec::from_iter(group.iter().map(|id| map.members[id].clone()));
        relays.sort_by_key(|relay| (relay.leaving, relay.zone != cx.config.zone));
        let (own, request) =
            (cx.clone(), Arc::new(Request::TellPromoted(targets.clone(), group.to_vec())));
        cx.spawn(Lane::Control, async move {
            for relay in relays.into_iter().take(RELAYS_TRIED) {
                let (cx, request) = (own.clone(), request.clone());
                let (done, outcome) = tokio::sync::oneshot::channel();
                own.spawn(Lane::Control, async move {
                    _ = done.send(cx.call::<()>(&relay.address, &request, CALL_TIMEOUT).await);
                });
                if let Ok(Ok(Ok(()))) = timeout(HEDGE_AFTER, outcome).await {
                    return;
                }
            }
        });
    }
}

pub(crate) fn tell(cx: &Arc<Context>, targets: Vec<Target>, members: &[MemberId]) {
    let (map, request) = (cx.view.map(), Arc::new(Request::Promoted(targets)));
    for address in members.iter().filter_map(|&member| map.address(member)) {
        let (own, address, request) = (cx.clone(), address.to_owned(), request.clone());
        cx.spawn(Lane::Control, async move {
            _ = own.call::<()>(&address, &request, CALL_TIMEOUT).await;
        });
    }
}
