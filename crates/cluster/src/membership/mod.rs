//! Heartbeats: everything that a member tells the coordinator.

mod reachability;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use object_store::PutPayload;
use parking_lot::Mutex;
use reachability::Reachability;
use tokio::time::{Instant, sleep_until, timeout_at};
use treering_core::DatabaseId;

use crate::{
    Lane, Member, Token,
    context::Context,
    layout,
    protocol::{
        message::{Heartbeat, Request},
        timers::{CALL_TIMEOUT, HEARTBEAT_EVERY, HEARTBEAT_TIMEOUT, PLEAD_AFTER},
    },
    writer::Writer,
};

/// The least time between heartbeats, however much news there is.
const HEARTBEAT_GAP: Duration = Duration::from_millis(20);

pub(crate) struct Membership {
    cx: Arc<Context>,
    writer: Arc<Writer>,
    pub reachability: Reachability,
    is_leaving: AtomicBool,
    is_gone: AtomicBool,
    wake: Mutex<BTreeSet<DatabaseId>>,
    /// When a coordinator last answered.
    answered_at: Mutex<Duration>,
}

impl Membership {
    pub fn new(cx: Arc<Context>, writer: Arc<Writer>) -> Self {
        let (reachability, is_leaving, is_gone, wake) = Default::default();
        Self {
            answered_at: Mutex::new(cx.now()),
            cx,
            writer,
            reachability,
            is_leaving,
            is_gone,
            wake,
        }
    }

    pub fn ask_to_wake(&self, database: DatabaseId) {
        let (cx, map) = (&self.cx, self.cx.view.map());
        if self.add_to_next_heartbeat(database)
            && cx.now() >= self.answered_at() + PLEAD_AFTER
            && let Some(coordinator) = map.coordinator.and_then(|lease| map.address(lease.member))
        {
            // This node's own heartbeats are not getting through.
            for other in cx.go_betweens(&map, coordinator) {
                let (caller, other) = (cx.clone(), other.clone());
                cx.spawn(Lane::Control, async move {
                    let _ = caller.call::<()>(&other, &Request::Wake(database), CALL_TIMEOUT).await;
                });
            }
        }
    }

    /// Returns whether the database was not there already.
    pub fn add_to_next_heartbeat(&self, database: DatabaseId) -> bool {
        let is_new = self.wake.lock().insert(database);
        if is_new {
            self.writer.news.notify_one();
        }
        is_new
    }

    pub fn start_leaving(&self) {
        self.is_leaving.store(true, Ordering::Relaxed);
        self.writer.news.notify_one();
    }

    pub fn finish_leaving(&self) {
        self.is_gone.store(true, Ordering::Relaxed);
        self.writer.news.notify_one();
    }

    pub fn is_leaving(&self) -> bool {
        self.is_leaving.load(Ordering::Relaxed)
    }

    pub fn is_gone(&self) -> bool {
        self.is_gone.load(Ordering::Relaxed)
    }

    pub fn answered_at(&self) -> Duration {
        *self.answered_at.lock()
    }

    pub fn heartbeat(&self) -> Heartbeat {
        let (cx, leaving) = (&self.cx, self.is_leaving() || self.reachability.is_lost());
        Heartbeat {
            from: cx.id,
            sent_at: cx.now(),
            member: Member { address: cx.config.address.clone(), roles: cx.config.roles, leaving },
            gone: self.is_gone(),
            wall: cx.env.clock.wall(),
            map_age: cx.view.age(),
            retention: cx.config.retention,
            max_future: cx.config.max_future,
            leases: self.writer.lease_reports(),
            wake: std::mem::take(&mut *self.wake.lock()).into_iter().collect(),
        }
    }

    pub async fn keep_beating(self: Arc<Self>) {
        let (cx, mut pleaded) = (&self.cx, None);
        loop {
            let (started, map) = (Instant::now(), cx.view.map());
            if let Some(coordinator) = map.coordinator
                && let Some(address) = map.address(coordinator.member)
            {
                let request = Request::Heartbeat(self.heartbeat());
                if cx.call::<()>(address, &request, HEARTBEAT_TIMEOUT).await.is_ok() {
                    *self.answered_at.lock() = cx.now();
                    pleaded.take().inspect(|&term| self.withdraw_plea(term));
                } else if cx.now() >= self.answered_at() + PLEAD_AFTER
                    && pleaded.replace(coordinator.token) != Some(coordinator.token)
                {
                    self.plead(coordinator.token);
                }
            }
            sleep_until(started + HEARTBEAT_GAP).await;
            let news = async {
                tokio::select! {
                    biased;
                    () = self.writer.news.notified() => {}
                    _ = cx.view.until(|newer| newer.coordinator != map.coordinator) => {}
                }
            };
            let _ = timeout_at(started + HEARTBEAT_EVERY, news).await;
        }
    }

    /// Says through the bucket that this member is alive but cannot reach the coordinator.
    fn plead(&self, term: Token) {
        let (bucket, path) = (self.cx.control.clone(), layout::plea(term, self.cx.id));
        self.cx.spawn(Lane::Control, async move {
            let _ = bucket.swap(&path, None, PutPayload::from_static(b"plea")).await;
        });
    }

    fn withdraw_plea(&self, term: Token) {
        let (bucket, path) = (self.cx.control.clone(), layout::plea(term, self.cx.id));
        self.cx.spawn(Lane::Control, async move {
            bucket.delete(vec![path]).await;
        });
    }
}
