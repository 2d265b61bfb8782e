//! Tells a node that has stopped from one whose query is slow. All who wait for a node share its pings.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::sleep;
use treering_context::{Context, Lane};
use treering_core::{Error, Joint};
use treering_map::{MemberId, message::Request};

use super::ownerless::{PROBE_WITHIN, SILENCE};

/// Each member's last ping, with when it left.
#[derive(Default)]
pub(crate) struct Probes(Mutex<BTreeMap<MemberId, (Duration, Joint<bool>)>>);

impl Probes {
    pub async fn until_silent(&self, cx: &Arc<Context>, member: MemberId) {
        sleep(SILENCE).await;
        while self.ping(cx, member).wait().await {
            sleep(PROBE_WITHIN).await;
        }
    }

    fn ping(&self, cx: &Arc<Context>, member: MemberId) -> Joint<bool> {
        let mut pings = self.0.lock();
        let now = cx.now();
        let caller = cx.clone();
        pings.retain(|_, (left_at, _)| now < *left_at + PROBE_WITHIN);
        let ping = async move {
            let map = caller.view.map();
            let gone = || Error::Stale("it has left".into());
            let address = map.address(member).ok_or_else(gone)?;
            caller.call::<()>(address, &Request::Ping, PROBE_WITHIN).await
        };
        // Apart from the query, which may wait long for a core at either end.
        let start = || (now, Joint::new(cx.run(Lane::Control, ping).map(|reply| reply.is_ok())));
        pings.entry(member).or_insert_with(start).1.clone()
    }
}
