//! How a lone coordinator that a newcomer cannot call makes way for it.
//!
//! The newcomer leaves its address in the bucket. If the coordinator's call to it gets through, it
//! takes the office, and the other joins it. It does not matter whose fault the link is: calls work
//! in that direction, so both nodes then serve.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::time::{sleep, timeout};
use treering_map::{
    Lease, layout,
    message::Request,
    timers::{CALL_TIMEOUT, LONGEST_LEASE},
};

use super::Coordinator;

const LOOK_EVERY: Duration = Duration::from_secs(3);
/// Long enough for an election that loses to one write of the map.
const INVITED_FOR: Duration = Duration::from_secs(6);

impl Coordinator {
    /// The term of a lone coordinator that has not answered this node, if this one has its roles.
    fn locked_out_by(&self) -> Option<Lease> {
        let cx = &self.cx;
        let map = self.cx.view.map();
        let term = map.coordinator.filter(|term| map.members.len() == 1 && term.member != cx.id)?;
        let is_locked_out = self.membership.silence().0 >= LONGEST_LEASE
            && !self.membership.is_leaving()
            && map.members.get(&term.member)?.roles.are_among([cx.config.roles].into_iter());
        is_locked_out.then_some(term)
    }

    pub async fn keep_finding_newcomers(self: Arc<Self>) {
        let cx = &self.cx;
        let path = layout::newcomer();
        loop {
            sleep(LOOK_EVERY).await;
            let lone_term = self.with_planner(|planner, _| {
                planner.roster.peers.keys().all(|&id| id == cx.id).then_some(planner.term)
            });
            if self.locked_out_by().is_some() {
                cx.control.try_put(&path, Bytes::from(cx.config.address.clone()).into()).await;
            } else if let Ok(Some(term)) = lone_term
                && let Ok(Some(left)) = cx.control.giving_up_after(Duration::ZERO).get(&path).await
            {
                let address = String::from_utf8_lossy(&left.bytes);
                let request = Request::Invite(term);
                // An invitation alone could arrive over a link that brings no replies back.
                if cx.reaches(&address).await {
                    let invite = cx.exchange_directly::<()>(&address, &request, None);
                    let _ = timeout(CALL_TIMEOUT, invite).await;
                }
                cx.control.delete(vec![path.clone()]).await;
            }
        }
    }

    pub fn accept_invitation(&self, term: Lease) {
        if self.locked_out_by() == Some(term) {
            tracing::warn!("this node cannot call the coordinator, which has made way for it");
            *self.invited.lock() = Some((term, self.cx.now() + INVITED_FOR));
        }
    }

    /// Whether the holder of `term` has made way for this node.
    pub(super) fn is_invited(&self, term: Lease) -> bool {
        let invited = *self.invited.lock();
        invited.is_some_and(|(invited_term, until)| invited_term == term && self.cx.now() < until)
            && self.locked_out_by().is_some()
    }
}
