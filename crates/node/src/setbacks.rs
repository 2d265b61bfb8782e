//! Tells the other nodes of the writes that this one has turned away.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use treering_context::Context;
use treering_core::setbacks::Setbacks;
use treering_map::message::Request;

const TELL_EVERY: Duration = Duration::from_secs(1);

/// Each message has all that this node knows, so one that is lost, or a querier that is new, needs
/// nothing else. Gateways hear it too, since a sender's attempts go to one after another.
pub(crate) async fn keep_telling(cx: Arc<Context>, setbacks: Setbacks) {
    loop {
        let began = cx.now();
        let map = cx.view.map();
        let spells = setbacks.witnessed(map.time.max(cx.surely_reached()).millis());
        if !spells.is_empty() {
            let request = Request::Setbacks(spells);
            let others = map.members.iter().filter(|(id, member)| {
                **id != cx.id && (member.roles.querier || member.roles.gateway)
            });
            let calls =
                others.map(|(_, member)| cx.call::<()>(&member.address, &request, TELL_EVERY));
            join_all(Vec::from_iter(calls)).await;
        }
        cx.sleep_until(began + TELL_EVERY).await;
    }
}
