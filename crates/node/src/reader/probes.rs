//! Tells a node that has stopped, or has lost the store, from one whose query is slow.
//! All who wait for a node share its pings.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::sleep;
use treering_context::{Context, Lane};
use treering_core::{Error, Joint};
use treering_map::{MemberId, message::Request};

use super::ownerless::{PROBE_WITHIN, SILENCE};
use crate::writer::cut_off::silences;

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
        let (mut pings, now, caller) = (self.0.lock(), cx.now(), cx.clone());
        pings.retain(|_, (left_at, _)| now < *left_at + PROBE_WITHIN);
        let ping = async move { Ok(is_at_work(&caller, member).await) };
        // Apart from the query, which may wait long for a core at either end.
        let start =
            || (now, Joint::new(cx.run(Lane::Control, ping).map(|reply| reply == Ok(true))));
        pings.entry(member).or_insert_with(start).1.clone()
    }
}

async fn is_at_work(cx: &Context, member: MemberId) -> bool {
    let map = cx.view.map();
    let Some(address) = map.address(member) else { return false };
    match cx.call::<Duration>(address, &Request::StoreSilence, PROBE_WITHIN).await {
        // If the store is silent here too, no other node would do better.
        Ok(silence) => {
            silence < silences(cx).1.max(cx.data.silence().max(cx.control.silence()) * 2)
        }
        // This is how a node of 0.5.0 answers a request that it does not know.
        Err(error) => matches!(error, Error::Unavailable(_)),
    }
}
