//! The end of a stop: once every writer has stopped without an error, the files hold every record.
//!
//! Each writer closes its own databases, and then asks whether another has yet to. If so, it leaves the rest
//! to that one. So the last finds none, however the signals were spaced. It reads the manifest of every
//! database that is awake, and opens and closes those that still list a log, whatever became of their owners.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering,
    time::Duration,
};

use futures::{StreamExt, future::ready, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use treering_core::{DatabaseId, Error, Result};
use treering_database::manifest::Stored;
use treering_map::{
    Map,
    message::{Departure, Request},
    timers::{CALL_TIMEOUT, POLL_EVERY},
};

use crate::Parts;

/// How often it logs what it is waiting for, and asks whether a writer that stays can take that over.
const REVIEW_EVERY: Duration = Duration::from_secs(5);
/// From the signal on, so that a stop which is stuck ends within the 115 s that operators allow.
const TRY_FOR: Duration = Duration::from_secs(100);
/// After that it goes on for as long as files are stored, each within the time that an upload has.
const NEXT_FILE_WITHIN: Duration = Duration::from_secs(60);
const REQUESTS_AT_ONCE: usize = 32;

struct LastFlush<'a> {
    node: &'a Parts,
    /// Of the map when it began.
    first_generation: u64,
    /// The databases whose manifests the last writer has yet to find without a log.
    unflushed: Mutex<BTreeSet<DatabaseId>>,
    /// Those that no further attempt would flush.
    damaged: Mutex<BTreeMap<DatabaseId, Error>>,
}

/// An error names the databases whose records may be only in logs, and which no other writer will flush.
pub(crate) async fn run(node: &Parts, signalled_at: Instant) -> Result<()> {
    if !node.cx.config.roles.writer {
        return Ok(());
    }
    let flush = LastFlush {
        node,
        first_generation: node.cx.view.map().generation,
        unflushed: Mutex::default(),
        damaged: Mutex::default(),
    };
    tokio::select! {
        biased;
        outcome = flush.close_own_and_left_over() => outcome,
        outcome = flush.keep_reviewing(signalled_at) => outcome,
    }
}

impl LastFlush<'_> {
    async fn close_own_and_left_over(&self) -> Result<()> {
        let Parts { cx, writer, membership, .. } = self.node;
        self.close_own().await;
        membership.note_closed();
        if self.has_writer_before(Departure::Closed).await {
            return Ok(());
        }
        let awake = |map: &Map| BTreeSet::from_iter(map.awake().map(|database| database.id));
        *self.unflushed.lock() = awake(&cx.view.map());
        let map = cx.view.refreshed().await;
        *self.unflushed.lock() = awake(&map);
        let mut unflushed = self.look_at_manifests().await;
        let mut has_heir = false;
        while !unflushed.is_empty() && !has_heir {
            writer.offer_to_flush(&unflushed);
            let generation = cx.view.map().generation;
            let _ = timeout(POLL_EVERY, cx.view.until(|map| map.generation > generation)).await;
            self.close_own().await;
            unflushed = self.look_at_manifests().await;
            has_heir = self.has_writer_before(Departure::Closed).await;
        }
        writer.offer_to_flush(&BTreeSet::new());
        self.close_own().await;
        if has_heir || self.damaged.lock().is_empty() { Ok(()) } else { Err(self.failure()) }
    }

    /// A database that fails for a passing cause is found again by its manifest.
    async fn close_own(&self) {
        let mut failures = self.node.writer.close_all().await;
        failures.retain(|(_, error)| !error.is_transient());
        self.damaged.lock().extend(failures);
    }

    /// Returns the databases that are still unflushed, and worth another attempt. Whoever claims one of the
    /// others from now on closes it again.
    async fn look_at_manifests(&self) -> BTreeSet<DatabaseId> {
        let cx = &self.node.cx;
        let look = async |id| {
            let has_log = match Stored::unresolved(&cx.data, id).await {
                Ok(stored) => !stored.manifest.logs.is_empty(),
                Err(error) => {
                    self.damaged.lock().extend((!error.is_transient()).then_some((id, error)));
                    true
                }
            };
            let has_expired = cx.view.map().holding(id).is_none();
            if !has_log || has_expired {
                self.unflushed.lock().remove(&id);
                self.damaged.lock().remove(&id);
            }
        };
        let databases = self.unflushed.lock().clone();
        stream::iter(databases).for_each_concurrent(REQUESTS_AT_ONCE, look).await;
        let mut unflushed = self.unflushed.lock();
        unflushed.retain(|id| !self.damaged.lock().contains_key(id));
        unflushed.clone()
    }

    /// Whether another writer has not come as far as `stage`. The map may lag, or list the dead, so each is asked.
    async fn has_writer_before(&self, stage: Departure) -> bool {
        let cx = &self.node.cx;
        let map = cx.view.map();
        let mut writers = Vec::from_iter(&map.members);
        writers.retain(|(_, member)| member.roles.writer && member.address != cx.config.address);
        // A coordinator that writes map after map without this node cannot hear it, but hears the others.
        if !map.members.contains_key(&cx.id)
            && map.generation > self.first_generation + 2
            && writers.iter().any(|(id, member)| !member.leaving && !map.unheard.contains(id))
        {
            return true;
        }
        let calls = writers.iter().map(|(_, member)| {
            cx.call::<Departure>(&member.address, &Request::Departure, CALL_TIMEOUT)
        });
        let answers = stream::iter(Vec::from_iter(calls)).buffer_unordered(REQUESTS_AT_ONCE);
        answers.any(|answer| ready(answer.is_ok_and(|departure| departure < stage))).await
    }

    /// Ends when the flush is needless, or is stuck and out of time.
    async fn keep_reviewing(&self, signalled_at: Instant) -> Result<()> {
        let stored_files = || self.node.cx.data.effort.stored_files.load(Ordering::Relaxed);
        let mut known_files = stored_files();
        let mut progress_at = Instant::now();
        loop {
            sleep(REVIEW_EVERY).await;
            if self.has_writer_before(Departure::Begun).await {
                return Ok(());
            }
            if std::mem::replace(&mut known_files, stored_files()) != known_files {
                progress_at = Instant::now();
            }
            if signalled_at.elapsed() >= TRY_FOR && progress_at.elapsed() >= NEXT_FILE_WITHIN {
                return Err(self.failure());
            }
            tracing::warn!(databases = self.names(), "the stop waits for a flush");
        }
    }

    fn names(&self) -> String {
        let mut databases = self.node.writer.unclosed();
        databases.extend(self.unflushed.lock().iter());
        databases.extend(self.damaged.lock().keys());
        Vec::from_iter(databases.iter().map(DatabaseId::to_string)).join(", ")
    }

    fn failure(&self) -> Error {
        let mut text = format!(
            "the node has stopped without flushing these databases: {}. A backup may lack their \
             newest records until a node has been started here and stopped again",
            self.names()
        );
        text.extend(self.damaged.lock().iter().map(|(id, damage)| format!("\n{id}: {damage}")));
        Error::Unavailable(text)
    }
}
