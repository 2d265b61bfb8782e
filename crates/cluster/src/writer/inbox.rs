//! Answers a gateway's message of many parts, without making quick parts wait for slow ones.
//!
//! A part that must be sent again is known at once, and one for a database that is opening may
//! take seconds. So a reply holds the outcomes that are ready, and a ticket for the rest.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use treering_core::{Error, Outcome, Result, Signal};

use super::Writer;
use crate::{
    message::{PartHead, Written},
    timers::WRITE_DEADLINE,
};

/// Parts in one slot finish together, give or take the scheduler.
const GATHER_FOR: Duration = Duration::from_millis(3);

type Pending = FuturesUnordered<BoxFuture<'static, (u32, Result<Outcome>)>>;

/// The parts still under way, by ticket, with when each ticket was issued.
#[derive(Default)]
pub(super) struct Inbox(Mutex<BTreeMap<u64, (Duration, Pending)>>);

impl Writer {
    pub async fn write_all(
        self: &Arc<Self>,
        heads: Vec<PartHead>,
        mut tail: Bytes,
    ) -> Result<Written> {
        let (pending, is_mixed) = (Pending::new(), heads.len() > 1);
        for (head, position) in heads.into_iter().zip(0..) {
            if head.length > tail.len() as u64 {
                return Err(Error::Unavailable("a write from another node is cut short".into()));
            }
            let mut part = tail.split_to(head.length as usize);
            if is_mixed && head.signal != Signal::Metrics {
                // A table keeps lines and spans as they came, and a slice would keep the whole
                // message alive until they are flushed.
                part = Bytes::copy_from_slice(&part);
            }
            let outcome = self.write(head, part);
            pending.push(outcome.map(move |outcome| (position, outcome)).boxed());
        }
        self.gather(pending).await
    }

    pub async fn await_ticket(&self, ticket: u64) -> Result<Written> {
        let found = self.inbox.0.lock().remove(&ticket);
        self.gather(found.ok_or_else(|| Error::Stale("a write was forgotten".into()))?.1).await
    }

    async fn gather(&self, mut pending: Pending) -> Result<Written> {
        let first = crate::context::within(WRITE_DEADLINE, "the log", pending.next()).await?;
        let (mut outcomes, until) = (Vec::from_iter(first), Instant::now() + GATHER_FOR);
        while let Ok(Some(outcome)) = timeout_at(until, pending.next()).await {
            outcomes.push(outcome);
        }
        // Random, so that a restarted process at the same address cannot mistake one.
        let ticket = (!pending.is_empty()).then(|| self.cx.random());
        if let Some(ticket) = ticket {
            let (mut tickets, now) = (self.inbox.0.lock(), self.cx.now());
            tickets.retain(|_, (issued, _)| now < *issued + WRITE_DEADLINE);
            tickets.insert(ticket, (now, pending));
        }
        Ok(Written { outcomes, ticket })
    }
}
