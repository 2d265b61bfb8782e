//! What every part of a node shares: its surroundings, its view of the map, and its tasks.
//!
//! A read or a final refusal rests on a map that the bucket confirmed after it began. Time,
//! randomness, network and storage come in through [`Env`]. No code here or in the crates above
//! depends on hash order or on an unbiased `select!`, so that the simulation replays from a seed.

pub mod archive;
pub mod backup;
mod config;
mod env;
mod freshness;
mod links;
pub mod policy;
pub mod rounds;
pub mod store_clock;
pub mod view;
pub mod watched;

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use freshness::Inquiries;
use futures::FutureExt;
pub use links::Links;
use object_store::path::Path;
use rand::{Rng, rngs::StdRng};
use serde::de::DeserializeOwned;
use tokio::{sync::oneshot, time::timeout};
use tokio_util::sync::CancellationToken;
use treering_bucket::{Bucket, FileStore};
use treering_core::{DatabaseId, Error, Result, Signal, budget::Lock};
use treering_engine::Engine;
use treering_files::Files;
use treering_map::{
    Counters, MemberId, Token, layout,
    message::{self, Request},
    timers::{CALL_TIMEOUT, PING_TIMEOUT},
};

use crate::view::View;
pub use crate::{
    config::Config,
    env::{Clock, Engines, Env, Lane, Spawner, Supply, SystemClock, Transport},
};

const SMALL_CLUSTER: usize = 16;
const LEAST_SHORTENED_TICK: Duration = Duration::from_millis(100);

pub struct Context {
    pub id: MemberId,
    pub config: Config,
    pub env: Env,
    pub control: Bucket,
    pub data: Bucket,
    pub segments: Arc<FileStore>,
    /// The leases that this node has seen, for as long as its map would accept a manifest that lacks them.
    /// The map lists those that have ended too, but a restored map may lack the last ones.
    pub unreported: Lock<BTreeMap<(DatabaseId, Token), MemberId>>,
    pub view: View,
    pub links: Links,
    pub inquiries: Inquiries,
    pub random: Lock<StdRng>,
    pub counters: Lock<Counters>,
    /// Ends every task of the node.
    pub stop: CancellationToken,
    /// Answers the requests that this node sends to itself.
    pub loopback: OnceLock<Weak<dyn Transport>>,
}

impl Context {
    pub fn now(&self) -> Duration {
        self.env.clock.monotonic()
    }

    /// The time between a log's slots. A request waits for the slowest of all owners. In a large cluster
    /// one of them always misses a tick, so there must be time for two: `journal/one-departure.md`.
    pub fn tick(&self) -> Duration {
        let is_large = self.view.map().members.len() > SMALL_CLUSTER;
        let usual = self.config.log_interval;
        if is_large { (usual / 2).max(LEAST_SHORTENED_TICK).min(usual) } else { usual }
    }

    pub async fn sleep_until(&self, moment: Duration) {
        while let Some(left) = moment.checked_sub(self.now()).filter(|left| !left.is_zero()) {
            tokio::time::sleep(left).await;
        }
    }

    pub fn random(&self) -> u64 {
        self.random.lock().random()
    }

    pub fn count(&self, change: impl FnOnce(&mut Counters)) {
        change(&mut self.counters.lock());
    }

    pub fn engine(&self, signal: Signal) -> &Arc<dyn Engine> {
        &self.env.engines[signal as usize]
    }

    pub fn files(&self, id: DatabaseId) -> Files {
        Files::new(self.segments.clone(), self.env.cache.clone(), layout::segments(id))
            .within(self.config.workspace)
    }

    /// Tries once to delete garbage, and returns whether all of it went.
    pub async fn delete(&self, paths: Vec<Path>) -> bool {
        self.delete_some(paths).await.is_empty()
    }

    /// Deletes the scratch objects whose names have a `prefix`, once they are so old. Returns whether all went.
    pub async fn delete_scratch(&self, prefix: &str, age: Duration) -> Result<bool> {
        let old_ms = self.view.store_time().start.millis() - age.as_millis() as i64;
        let mut all = self.data.list(&treering_map::layout::scratch()).await?;
        all.retain(|object| object.last_modified.timestamp_millis() < old_ms);
        all.retain(|object| {
            object.location.filename().is_some_and(|name| name.starts_with(prefix))
        });
        Ok(self.delete(all.into_iter().map(|object| object.location).collect()).await)
    }

    /// Tries once to delete garbage, and returns what may be left.
    pub async fn delete_some(&self, paths: Vec<Path>) -> Vec<Path> {
        let wanted = paths.len();
        let left = self.data.delete(paths).await;
        self.count(|counters| counters.objects_deleted += (wanted - left.len()) as u64);
        left
    }

    pub fn spawn(&self, lane: Lane, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_until(&self.stop, lane, task);
    }

    pub fn spawn_until(
        &self,
        stop: &CancellationToken,
        lane: Lane,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let task = stop.clone().run_until_cancelled_owned(task).map(drop);
        self.env.spawner.spawn(lane, task.boxed());
    }

    /// Starts `task` at once. Dropping the returned future cancels it.
    pub fn run<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        lane: Lane,
        task: F,
    ) -> impl Future<Output = Result<T>> + Send + use<T, F> {
        let (mut sender, receiver) = oneshot::channel();
        self.spawn(lane, async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                result = task => drop(sender.send(result)),
            }
        });
        receiver.map(|result| result.unwrap_or_else(|_| Err(stopping())))
    }

    /// [`Self::exchange`], whatever is known of the link.
    pub async fn exchange_directly<R: DeserializeOwned>(
        &self,
        address: &str,
        request: &Request,
        tail: impl IntoIterator<Item = Bytes>,
    ) -> Result<(R, Bytes)> {
        let chunks = std::iter::once(self.head_for(address, request)?).chain(tail).collect();
        let loopback = self.loopback.get().filter(|_| address == self.config.address);
        let transport =
            loopback.and_then(Weak::upgrade).unwrap_or_else(|| self.env.transport.clone());
        let unreachable = |error| match error {
            Error::Overloaded(_) => error,
            _ => Error::Stale(format!("cannot reach {address}: {error}")),
        };
        let call = match request {
            Request::Write(..)
            | Request::WriteStaged(..)
            | Request::Await { .. }
            | Request::HandOver(_) => transport.call_writer(address, chunks),
            _ => transport.call(address, chunks),
        };
        let reply = call.await.map_err(unreachable)?;
        let (result, tail) = message::split::<Result<R>>(reply)?;
        Ok((result?, tail))
    }

    pub async fn call<R: DeserializeOwned>(
        &self,
        address: &str,
        request: &Request,
        limit: Duration,
    ) -> Result<R> {
        match timeout(limit, self.exchange(address, request, None)).await {
            Ok(reply) => Ok(reply?.0),
            Err(_) => Err(Error::Stale(format!("{address} did not answer in {limit:?}"))),
        }
    }

    /// Whether a ping is answered. It goes over the network, even to this node's own address.
    pub async fn reaches(&self, address: &str) -> bool {
        let ping = self.env.transport.call(address, vec![message::head(&Request::Ping)]);
        matches!(timeout(PING_TIMEOUT, ping).await, Ok(Ok(_)))
    }

    /// Asks once for an epoch after this one, if there is none.
    pub fn ask_to_end_epoch(self: &Arc<Self>, epoch: u32) {
        let cx = self.clone();
        let map = self.view.map();
        if map.epoch(epoch + 1).is_some() {
            return;
        }
        self.spawn(Lane::Control, async move {
            if let Some(address) = map.coordinator.and_then(|lease| map.address(lease.member)) {
                let _ = cx.call::<()>(address, &Request::EndEpoch(epoch), CALL_TIMEOUT).await;
            }
        });
    }
}

pub fn stopping() -> Error {
    Error::Unavailable("the node is stopping".into())
}

/// Gives [`Error::Unavailable`], naming what was `awaited`, if `work` outlasts `limit`.
pub async fn within<T>(limit: Duration, awaited: &str, work: impl Future<Output = T>) -> Result<T> {
    let late = |_| Error::Unavailable(format!("waited {limit:?} for {awaited}"));
    timeout(limit, work).await.map_err(late)
}
