//! How a lone coordinator that nobody can call learns of newcomers, and makes way for one.
//!
//! A newcomer that gets no answer leaves its address in the bucket, and the coordinator calls it.
//! That shows that the coordinator could join the newcomer, but not which of them is at fault. So
//! the newcomer takes the office only if its calls get through to others, and a second node's to
//! the coordinator have failed too: another newcomer's, or the coordinator's own.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::time::{sleep, timeout};
use treering_core::Result;
use treering_map::{
    Lease, layout,
    message::{self, Request},
    timers::{CALL_TIMEOUT, LONGEST_LEASE, PING_TIMEOUT},
};

use super::Coordinator;

const LISTEN_EVERY: Duration = Duration::from_secs(3);
/// And up to as long again, so that each of several newcomers is the last at times.
const KNOCK_EVERY: Duration = Duration::from_millis(1500);
/// Long enough for an election that loses to one write of the map.
const INVITED_FOR: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Knocks {
    /// The address of another newcomer that has knocked during this term.
    other: Option<(Lease, String)>,
    /// The term that this node may end, and until when.
    invited: Option<(Lease, Duration)>,
}

impl Coordinator {
    /// The term and address of a lone coordinator that has not answered this node, if that has its roles.
    fn locked_out_by(&self) -> Option<(Lease, String)> {
        let (cx, map) = (&self.cx, self.cx.view.map());
        let term = map.coordinator.filter(|own| map.members.len() == 1 && own.member != cx.id)?;
        let holder = map.members.get(&term.member)?;
        let is_locked_out = self.membership.silence().0 >= LONGEST_LEASE
            && !self.membership.is_leaving()
            && holder.roles.are_among([cx.config.roles].into_iter());
        is_locked_out.then(|| (term, holder.address.clone()))
    }

    pub async fn keep_knocking(self: Arc<Self>) {
        let (cx, path, own) = (&self.cx, layout::knock(), &self.cx.config.address);
        loop {
            sleep(KNOCK_EVERY).await;
            let Some((term, _)) = self.locked_out_by() else { continue };
            if let Some(other) = self.last_knock().await.filter(|last| last != own) {
                self.knocks.lock().other = Some((term, other));
            }
            cx.control.try_put(&path, Bytes::from(own.clone()).into()).await;
            sleep(KNOCK_EVERY * (cx.random() % 100) as u32 / 100).await;
        }
    }

    async fn last_knock(&self) -> Option<String> {
        let bucket = self.cx.control.giving_up_after(Duration::ZERO);
        String::from_utf8(bucket.get(&layout::knock()).await.ok()??.bytes.into()).ok()
    }

    /// Invites whoever has knocked, while no other node is heard.
    pub(super) async fn keep_listening(self: Arc<Self>, term: Lease) {
        let cx = &self.cx;
        let is_alone = || {
            let hears_none = self.with_roster(|own, _| own.peers.keys().all(|&id| id == cx.id));
            hears_none == Ok(true) && cx.view.map().members.len() == 1
        };
        loop {
            sleep(LISTEN_EVERY).await;
            if is_alone()
                && let Some(address) = self.last_knock().await
            {
                let answers_itself = self.reaches(&cx.config.address).await;
                let request = Request::Invite { term, answers_itself };
                if is_alone() {
                    let invite = cx.exchange_directly::<()>(&address, &request, None);
                    let _ = timeout(CALL_TIMEOUT, invite).await;
                }
                cx.control.delete(vec![layout::knock()]).await;
            }
        }
    }

    pub async fn consider_invitation(&self, term: Lease, answers_itself: bool) -> Result<()> {
        let (cx, other) = (&self.cx, self.knocks.lock().other.clone());
        let Some((_, holder)) = self.locked_out_by().filter(|(own, _)| *own == term) else {
            return Ok(());
        };
        let other = other.filter(|(own, _)| *own == term).map(|(_, address)| address);
        let control = if answers_itself { other } else { Some(cx.config.address.clone()) };
        if let Some(control) = control
            && !self.reaches(&holder).await
            && self.reaches(&control).await
        {
            tracing::warn!(
                address = holder,
                "no node can call the coordinator, so this one stands"
            );
            self.knocks.lock().invited = Some((term, cx.now() + INVITED_FOR));
        }
        Ok(())
    }

    /// Whether the holder of `term` has made way for this node.
    pub(super) fn is_invited(&self, term: Lease) -> bool {
        let invited = self.knocks.lock().invited;
        invited.is_some_and(|(own, until)| own == term && self.cx.now() < until)
            && self.locked_out_by().is_some()
    }

    /// Over the network, even if the address is this node's own.
    async fn reaches(&self, address: &str) -> bool {
        let ping = self.cx.env.transport.call(address, vec![message::head(&Request::Ping)]);
        matches!(timeout(PING_TIMEOUT, ping).await, Ok(Ok(_)))
    }
}
