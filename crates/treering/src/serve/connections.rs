//! Keeps the buffers of open connections within a share of the memory.
//!
//! Past it, those that have been silent longest are closed. One whose request has arrived is only
//! waiting for the node, and its work would be wasted, so it goes only if such ones alone take
//! twice the share. The others are sure of half, so that a newcomer is always heard.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use metrics::counter;
use tokio_util::sync::CancellationToken;
use treering_core::budget::Lock;

/// A connection keeps its read buffer, which would grow to 400 KB. It must fit a request's head.
pub const BUFFER_BYTES: usize = 72 << 10;
/// A connection's task, and its buffers before they grow.
const BASE_BYTES: usize = 24 << 10;

pub struct Connections {
    room: usize,
    began: Instant,
    open: Lock<Open>,
}

#[derive(Default)]
struct Open {
    /// With the bytes that each is counted at.
    by_id: HashMap<u64, (Arc<Connection>, usize)>,
    bytes: usize,
    last_id: u64,
}

pub struct Connection {
    all: Arc<Connections>,
    id: u64,
    /// Since the last write, and the most that this has been.
    read: AtomicUsize,
    most_read: AtomicUsize,
    has_replied: AtomicBool,
    active_ms: AtomicU64,
    /// In progress, and those of them whose bodies are still being read.
    requests: Arc<()>,
    bodies: Arc<()>,
    pub closed: CancellationToken,
}

impl Connections {
    pub fn new(room: usize) -> Arc<Self> {
        Arc::new(Self { room, began: Instant::now(), open: Lock::default() })
    }

    /// Adds a connection, which counts until [`Connection::forget`].
    pub fn add(self: &Arc<Self>) -> Arc<Connection> {
        let mut open = self.open.lock();
        open.last_id += 1;
        let (read, most_read, has_replied, active_ms, requests, bodies, closed) =
            Default::default();
        let all = self.clone();
        let id = open.last_id;
        let new = Arc::new(Connection {
            all,
            id,
            read,
            most_read,
            has_replied,
            active_ms,
            requests,
            bodies,
            closed,
        });
        new.touch();
        open.by_id.insert(id, (new.clone(), 0));
        open.count(id, BASE_BYTES, self.room);
        new
    }

    /// Whether no client is waiting for the node, and none has been sending or reading.
    pub fn are_idle_for(&self, length: Duration) -> bool {
        let since_ms = self.began.elapsed().saturating_sub(length).as_millis() as u64;
        let is_idle = |connection: &Connection| {
            !connection.awaits_reply() && connection.active_ms.load(Relaxed) <= since_ms
        };
        self.open.lock().by_id.values().all(|(connection, _)| is_idle(connection))
    }
}

impl Open {
    fn count(&mut self, id: u64, bytes: usize, room: usize) {
        if let Some((_, counted)) = self.by_id.get_mut(&id) {
            self.bytes = self.bytes + bytes - std::mem::replace(counted, bytes);
        }
        if self.bytes > room {
            self.make_room(room);
        }
    }

    fn make_room(&mut self, room: usize) {
        let mut kinds: [(usize, Vec<_>); 2] = Default::default();
        for (&id, (connection, counted)) in &self.by_id {
            let kind = &mut kinds[usize::from(connection.awaits_reply())];
            kind.0 += counted;
            kind.1.push((connection.active_ms.load(Relaxed), id));
        }
        let limits = [room.saturating_sub(kinds[1].0).max(room / 2), 2 * room];
        for ((mut bytes, mut ids), limit) in kinds.into_iter().zip(limits) {
            if bytes <= limit {
                continue;
            }
            ids.sort_unstable_by(|a, b| b.cmp(a));
            // With some to spare, so that the next need no sorting.
            while bytes > limit - limit / 16
                && let Some((closed, counted)) = ids.pop().and_then(|(_, id)| self.remove(id))
            {
                bytes -= counted;
                closed.closed.cancel();
                counter!("treering_connections_closed_for_memory_total").increment(1);
            }
        }
    }

    fn remove(&mut self, id: u64) -> Option<(Arc<Connection>, usize)> {
        self.by_id.remove(&id).inspect(|(_, counted)| self.bytes -= counted)
    }
}

impl Connection {
    pub fn touch(&self) {
        self.active_ms.store(self.all.began.elapsed().as_millis() as u64, Relaxed);
    }

    pub fn has_read(&self, bytes: usize) {
        let read = self.read.fetch_add(bytes, Relaxed).saturating_add(bytes).min(BUFFER_BYTES);
        // A connection's first bytes may have waited in the kernel since it was accepted. If they
        // counted as news, a backlog that is read late would outrank the clients that came after it.
        if read == BUFFER_BYTES || self.has_replied.load(Relaxed) {
            self.touch();
        }
        if self.most_read.fetch_max(read, Relaxed) < read {
            self.all.open.lock().count(self.id, BASE_BYTES + read, self.all.room);
        }
    }

    pub fn has_written(&self) {
        self.touch();
        self.read.store(0, Relaxed);
        self.has_replied.store(true, Relaxed);
    }

    /// Returns what to hold until the request's reply begins, and until its body has been read.
    pub fn begin_request(&self) -> [Arc<()>; 2] {
        [self.requests.clone(), self.bodies.clone()]
    }

    fn awaits_reply(&self) -> bool {
        Arc::strong_count(&self.requests) > Arc::strong_count(&self.bodies)
    }

    /// Stops counting a connection that has ended, or now belongs to a peer or a tail.
    pub fn forget(&self) {
        self.all.open.lock().remove(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: usize = 100 * BASE_BYTES;

    fn is_open(connection: &Connection) -> bool {
        !connection.closed.is_cancelled()
    }

    #[test]
    fn a_flood_of_either_kind_spares_the_other_and_the_newest() {
        for (is_answered, spared) in [(false, 14..=15), (true, 46..=50)] {
            let all = Connections::new(ROOM);
            let add = |is_answered: bool| {
                let connection = all.add();
                let [request, body] = connection.begin_request();
                ((request, (!is_answered).then_some(body)), connection)
            };
            let others = Vec::from_iter((0..40).map(|_| add(!is_answered)));
            let flood = (0..1000).map(|_| add(is_answered)).inspect(|new| new.1.has_read(1 << 20));
            let flood = Vec::from_iter(flood);
            assert!(others.iter().all(|other| is_open(&other.1)));
            let left = flood.iter().filter(|connection| is_open(&connection.1)).count();
            assert!(spared.contains(&left), "{left}");
            assert!(flood[1000 - left..].iter().all(|connection| is_open(&connection.1)));
        }
    }

    #[test]
    fn a_newcomer_outlasts_a_flood_that_came_before_it_and_is_read_after_it() {
        let all = Connections::new(ROOM);
        let flood = Vec::from_iter((0..90).map(|_| all.add()));
        let newcomer = all.add();
        std::thread::sleep(std::time::Duration::from_millis(2));
        flood.iter().for_each(|connection| connection.has_read(BUFFER_BYTES - 1));
        assert!(is_open(&newcomer) && !is_open(&flood[0]));
    }

    #[test]
    fn small_requests_do_not_add_up_and_a_forgotten_connection_takes_no_room() {
        let all = Connections::new(ROOM);
        let peer = all.add();
        peer.forget();
        let senders = Vec::from_iter((0..95).map(|_| all.add()));
        for sender in senders.iter().cycle().take(95_000) {
            sender.has_read(1000);
            sender.has_written();
            peer.has_read(1000);
        }
        assert!(senders.iter().chain([&peer]).all(|connection| is_open(connection)));
    }
}
