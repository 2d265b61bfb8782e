//! The memory that queries share, and who gives way when it is short.
//!
//! Large queries that shared it would all fail. So past half of it the younger ones pause, and if
//! an older or a small one still lacks room, they are refused.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::{Account, Budget, Headroom, Refusal, account::Usage, queue::Queue};

/// A query that holds more than one part in this many is large, and so heavy.
const SMALL_PARTS: u64 = 32;

pub(crate) struct Memory {
    limit_bytes: u64,
    held_bytes: AtomicU64,
    headroom: Headroom,
    /// Notified when a query finds the share used up.
    lacking: Notify,
}

impl Memory {
    pub fn new(limit_bytes: u64, headroom: Headroom) -> Self {
        Self { limit_bytes, held_bytes: AtomicU64::new(0), headroom, lacking: Notify::new() }
    }

    fn is_large(&self, usage: &Usage) -> bool {
        usage.held_bytes.load(Relaxed) > self.limit_bytes / SMALL_PARTS
    }

    /// Whether what is left of the process's memory must be kept for writes and cheap queries.
    pub fn is_exhausted(&self) -> bool {
        self.headroom.bytes() < self.limit_bytes / 4
    }

    /// Whether queries hold half of their share, or the process has less than that left.
    pub fn is_short(&self) -> bool {
        let half = self.limit_bytes / 2;
        self.held_bytes.load(Relaxed) > half || self.headroom.bytes() <= half
    }

    /// Tells which of the `heavy` queries, given oldest first, need not pause.
    pub fn may_run<'a>(
        &self,
        heavy: impl Iterator<Item = &'a Usage>,
    ) -> impl Fn(&Usage) -> bool + Copy {
        let held = self.held_bytes.load(Relaxed);
        let spare = self.headroom.bytes().saturating_sub(self.limit_bytes / 2);
        let mut left = if spare > 0 { self.limit_bytes / 2 } else { 0 };
        let mut first_paused = None;
        if held > left {
            let mut large = heavy.filter(|usage| self.is_large(usage)).enumerate();
            let paused = large.find(|&(position, usage)| {
                left = left.saturating_sub(usage.held_bytes.load(Relaxed));
                left == 0 && position > 0
            });
            first_paused = paused.map(|(_, usage)| (usage.born, usage.id));
        }
        move |usage| {
            !self.is_large(usage) || first_paused.is_none_or(|at| (usage.born, usage.id) < at)
        }
    }

    /// Refuses heavy queries that come after `asker`, youngest first, if that frees `bytes`.
    fn make_room(&self, queue: &mut Queue, asker: &Usage, bytes: u64) -> Result<(), Refusal> {
        let held = |usage: &Usage| usage.held_bytes.load(Relaxed);
        let leaving = queue.heavy().filter(|usage| usage.refusal().is_some()).map(held).sum();
        let mut lacking = bytes.saturating_sub(leaving);
        let mut victims = Vec::new();
        for usage in queue.heavy().rev().take_while(|usage| usage.id != asker.id) {
            if lacking > 0 && usage.refusal().is_none() && held(usage) > 0 {
                lacking = lacking.saturating_sub(held(usage));
                victims.push(usage.id);
            }
        }
        if lacking > 0 {
            return Err(Refusal::Memory);
        }
        victims.into_iter().for_each(|id| queue.refuse(id, Refusal::Memory));
        Ok(())
    }
}

impl Account {
    /// Counts memory that a query is about to take, unless it is refused.
    pub fn hold(&self, bytes: u64) -> Result<(), Refusal> {
        let (Some(usage), memory) = (self.usage(), &self.budget().0.memory) else { return Ok(()) };
        usage.refusal().map_or(Ok(()), Err)?;
        let limit = memory.limit_bytes;
        let query_bytes = usage.held_bytes.load(Relaxed) + bytes;
        let is_large = query_bytes > limit / SMALL_PARTS;
        if is_large && !usage.was_large.swap(true, Relaxed) {
            self.budget().with_queue(|queue| queue.update(usage.id));
        }
        // Beside any other query, one would else meet the share before its own limit, at each try.
        let slack = if query_bytes > limit - limit / 8 { limit / 8 } else { 0 };
        // Small queries may go further on both counts, so that large ones cannot fail them.
        let (ceiling, kept) = if is_large { (slack, limit / 4) } else { (limit / 4, 0) };
        if memory.headroom.bytes() <= kept + bytes {
            return Err(Refusal::Headroom);
        }
        if bytes == 0 {
            return Ok(());
        }
        let held = memory.held_bytes.fetch_add(bytes, Relaxed) + bytes;
        usage.held_bytes.fetch_add(bytes, Relaxed);
        let excess = held.saturating_sub(limit.saturating_add(ceiling));
        if excess == 0 {
            return Ok(());
        }
        memory.lacking.notify_waiters();
        let made = self.budget().with_queue(|queue| memory.make_room(queue, usage, excess));
        made.inspect_err(|_| self.release(bytes))
    }

    pub fn release(&self, bytes: u64) {
        if let Some(usage) = self.usage() {
            usage.held_bytes.fetch_sub(bytes, Relaxed);
            self.budget().0.memory.held_bytes.fetch_sub(bytes, Relaxed);
        }
    }
}

impl Budget {
    pub fn is_short_of_memory(&self) -> bool {
        self.0.memory.is_short()
    }

    /// How much more small queries could hold before one is refused.
    pub fn spare_query_bytes(&self) -> u64 {
        let Memory { limit_bytes, headroom, .. } = &self.0.memory;
        let most = limit_bytes.saturating_add(limit_bytes / 4);
        most.saturating_sub(self.query_bytes()).min(headroom.bytes())
    }

    /// What queries and their unsent replies hold.
    pub fn query_bytes(&self) -> u64 {
        self.0.memory.held_bytes.load(Relaxed)
    }

    /// Counts a finished reply for as long as any of it waits to be sent.
    pub fn hold_until_sent(&self, reply: Bytes) -> Bytes {
        self.hold_for_client(reply).0
    }

    /// Counts the memory of a reply that had better be cut off than keep other queries out for long.
    pub fn hold_for_client(&self, reply: Bytes) -> (Bytes, HeldReply) {
        self.0.memory.held_bytes.fetch_add(reply.len() as u64, Relaxed);
        let held = HeldReply { budget: self.clone(), sent: CancellationToken::new() };
        (Bytes::from_owner(Unsent { held: held.clone(), reply }), held)
    }
}

/// Watches a reply that counts against the queries' memory.
#[derive(Clone)]
pub struct HeldReply {
    budget: Budget,
    sent: CancellationToken,
}

impl HeldReply {
    /// Gives `true` once a query lacks memory after the `grace`, or `false` once the reply is sent.
    pub async fn is_in_the_way(&self, grace: Duration) -> bool {
        let is_wanted = async {
            tokio::time::sleep(grace).await;
            self.budget.0.memory.lacking.notified().await;
        };
        self.sent.run_until_cancelled(is_wanted).await.is_some()
    }
}

struct Unsent {
    held: HeldReply,
    reply: Bytes,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.held.sent.cancel();
        self.held.budget.0.memory.held_bytes.fetch_sub(self.reply.len() as u64, Relaxed);
    }
}
