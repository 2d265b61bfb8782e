//! Coalesces the parts bound for one writer, since every request has a part for nearly every one.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use treering_core::{Error, Outcome, Result};

use crate::{
    Lane,
    context::{Context, stopping, within},
    message::{PartHead, Request, Written},
    timers::WRITE_DEADLINE,
};

/// The pause between messages to one writer grows with the cluster, so that a gateway sends at
/// most 2,000 a second until the pause would show in acknowledgments.
const GAP_PER_MEMBER: Duration = Duration::from_micros(500);
const MAX_GAP: Duration = Duration::from_millis(20);
/// A message is cut here, unless one part alone is larger.
const MESSAGE_BYTES: usize = 8 << 20;

struct Parcel {
    head: PartHead,
    part: Bytes,
    outcome: oneshot::Sender<Result<Outcome>>,
}

pub(super) struct Outbox {
    cx: Arc<Context>,
    /// By address. An entry exists while a task is sending to it.
    waiting: Mutex<BTreeMap<String, Vec<Parcel>>>,
}

impl Outbox {
    pub fn new(cx: Arc<Context>) -> Self {
        Self { cx, waiting: Mutex::default() }
    }

    pub async fn send(
        self: &Arc<Self>,
        address: &str,
        head: PartHead,
        part: Bytes,
    ) -> Result<Outcome> {
        let (outcome, receiver) = oneshot::channel();
        self.post(address, Parcel { head, part, outcome });
        receiver.await.unwrap_or_else(|_| Err(stopping()))
    }

    fn post(self: &Arc<Self>, address: &str, parcel: Parcel) {
        let mut waiting = self.waiting.lock();
        if let Some(parcels) = waiting.get_mut(address) {
            return parcels.push(parcel);
        }
        waiting.insert(address.to_owned(), vec![parcel]);
        self.cx.spawn(Lane::Ingest, self.clone().keep_sending(address.to_owned()));
    }

    async fn keep_sending(self: Arc<Self>, address: String) {
        while let Some(mut parcels) = self.take(&address) {
            while !parcels.is_empty() {
                let mut bytes = 0;
                let fitting = parcels.iter().take_while(|parcel| {
                    bytes += parcel.part.len();
                    bytes <= MESSAGE_BYTES
                });
                let rest = parcels.split_off(fitting.count().max(1));
                let message = std::mem::replace(&mut parcels, rest);
                self.cx.spawn(Lane::Ingest, deliver(self.cx.clone(), address.clone(), message));
            }
            let members = self.cx.view.map().members.len() as u32;
            tokio::time::sleep((GAP_PER_MEMBER * members).min(MAX_GAP)).await;
        }
    }

    fn take(&self, address: &str) -> Option<Vec<Parcel>> {
        let mut waiting = self.waiting.lock();
        let parcels = std::mem::take(waiting.get_mut(address)?);
        if parcels.is_empty() {
            waiting.remove(address);
            return None;
        }
        Some(parcels)
    }
}

async fn deliver(cx: Arc<Context>, address: String, parcels: Vec<Parcel>) {
    let mut request = Request::Write(parcels.iter().map(|parcel| parcel.head).collect());
    let (mut parts, mut senders): (Vec<_>, Vec<_>) =
        parcels.into_iter().map(|parcel| (parcel.part, Some(parcel.outcome))).unzip();
    let exchanges = async {
        loop {
            let (written, tail) =
                cx.exchange::<Written>(&address, &request, std::mem::take(&mut parts)).await?;
            let written = written.with_tail(&tail);
            for (position, outcome) in written.outcomes {
                if let Some(sender) = senders.get_mut(position as usize).and_then(Option::take) {
                    let _ = sender.send(outcome);
                }
            }
            match written.ticket {
                Some(ticket) => request = Request::Await { ticket },
                None => return Result::<()>::Ok(()),
            }
        }
    };
    let ended = within(WRITE_DEADLINE, "a writer", exchanges).await.flatten();
    let error = ended.err().unwrap_or_else(|| Error::Stale("a writer skipped a part".into()));
    for sender in senders.into_iter().flatten() {
        let _ = sender.send(Err(error.clone()));
    }
}
