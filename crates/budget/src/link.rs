//! Bounds the bytes of files on their way from the store and to it, so that logs, writes and
//! heartbeats, which need no permit, do not queue behind them.
//!
//! A node is not told its link's speed. As in LEDBAT, the bound is a window that grows until round
//! trips to other nodes show a standing queue, and is then cut. Busy cores delay round trips too,
//! so the window is never less than the link is seen to carry.

use std::{
    collections::{BTreeMap, HashSet},
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Account, Budget, Class, Shared, Task, WriteThreads, account::Place};

const FIRST_WINDOW_BYTES: u64 = 32 << 20;
/// The window's floor, unless the link is seen to be too slow for that.
const LEAST_WINDOW_BYTES: u64 = 4 << 20;
/// About what the store takes to answer. A window of less than the link carries in it wastes the link.
const REPLY_SECONDS: f64 = 0.1;
/// If no body arrives faster than this, the link is full wherever its queue is, as when all nodes
/// share a narrow one to the store.
const TRICKLE_BYTES_PER_SECOND: f64 = 250_000.0;
/// Every write waits for a takeover, so it has this many windows, up to what fills a gigabit link.
const TAKEOVER_WINDOWS: u64 = 8;
const TAKEOVER_WINDOW_BYTES: u64 = 14 << 20;
const MOST_REQUESTS: u64 = 256;
/// A longer queue on the link cuts the window.
const TARGET_DELAY: Duration = Duration::from_millis(25);
/// What was in flight at a cut takes about this long to arrive, and is no reason for another.
const CUT_TAKES: Duration = Duration::from_millis(250);
/// For this long after a cut, the link's speed is taken to be near.
const CAUTIOUS_FOR: Duration = Duration::from_secs(10);
/// The window grows by one part in this many at each measurement: boldly, and with caution.
const GROWTH_PARTS: [u64; 2] = [4, 100];

pub(crate) struct Link(Arc<Mutex<State>>);

struct State {
    window_bytes: u64,
    least_bytes: u64,
    most_bytes: u64,
    cut_at: Option<Instant>,
    /// By class.
    flying_bytes: [u64; 5],
    flying_requests: [u64; 5],
    waiting: [BTreeMap<Ticket, Waiter>; 5],
    last_number: u64,
}

type Ticket = (Place, u64);

struct Waiter {
    bytes: u64,
    query: Option<u64>,
    start: oneshot::Sender<()>,
}

/// A place in the queue, and then a share of the window.
struct Permit {
    link: Arc<Mutex<State>>,
    ticket: Mutex<Ticket>,
    bytes: u64,
}

/// Runs a request for so many bytes when the current task's turn comes. It then runs to its end
/// whether or not the task gets a core, unless it is dropped.
pub async fn download<T: Send + 'static>(
    bytes: u64,
    request: impl Future<Output = T> + Send + 'static,
) -> T {
    transfer(|shared| &shared.downloads, bytes, request).await
}

/// Like [`download`], for a request that sends the bytes.
pub async fn upload<T: Send + 'static>(
    bytes: u64,
    request: impl Future<Output = T> + Send + 'static,
) -> T {
    transfer(|shared| &shared.uploads, bytes, request).await
}

async fn transfer<T: Send + 'static>(
    link: fn(&Shared) -> &Link,
    bytes: u64,
    request: impl Future<Output = T> + Send + 'static,
) -> T {
    let Some(account) = Account::current().or_else(WriteThreads::reading_account) else {
        return request.await;
    };
    account.usage().inspect(|usage| usage.fetch(bytes));
    let shared = &*account.budget().0;
    let (permit, start) = link(shared).join(&account, bytes);
    let waiting = Arc::downgrade(&permit);
    let mut task = Task::from(shared.transfers.spawn(async move {
        let _permit = permit;
        let _ = start.await;
        request.await
    }));
    poll_fn(|context| {
        // Others may share the request, and none of them should wait in a later one's place.
        if !account.is_current()
            && let Some((permit, other)) = waiting.upgrade().zip(Account::current())
        {
            permit.advance(&other);
        }
        Pin::new(&mut task).poll(context)
    })
    .await
}

/// Heavy queries go by age alone, since what they have asked for counts as used at once.
fn place_of(account: &Account) -> Place {
    let place = account.place();
    if place.class == Class::Heavy { Place { level: 0, ..place } } else { place }
}

impl Budget {
    /// Whether any file is on its way.
    pub fn is_transferring(&self) -> bool {
        [&self.0.downloads, &self.0.uploads]
            .iter()
            .any(|link| link.0.lock().flying_requests != [0; 5])
    }

    /// Takes a measurement, some twenty times a second, of how much longer than usual round trips are.
    pub fn observe_link(&self, delay: Duration) {
        [&self.0.downloads, &self.0.uploads].iter().for_each(|link| link.0.lock().adapt(delay));
    }

    /// Takes the speed of the fastest large body that came from the store in the last second.
    pub fn observe_store(&self, bytes_per_second: f64) {
        let state = &mut *self.0.downloads.0.lock();
        let carried = bytes_per_second.max(TRICKLE_BYTES_PER_SECOND) * REPLY_SECONDS;
        state.least_bytes = LEAST_WINDOW_BYTES.min(carried as u64);
        if bytes_per_second < TRICKLE_BYTES_PER_SECOND {
            state.adapt(Duration::MAX);
        }
    }

    pub fn download_window_bytes(&self) -> u64 {
        self.0.downloads.0.lock().window_bytes
    }
}

impl Link {
    pub fn new(most_bytes: u64) -> Self {
        let (cut_at, flying_bytes, flying_requests, waiting, last_number) = Default::default();
        let state = State {
            window_bytes: FIRST_WINDOW_BYTES.min(most_bytes),
            least_bytes: LEAST_WINDOW_BYTES,
            most_bytes,
            cut_at,
            flying_bytes,
            flying_requests,
            waiting,
            last_number,
        };
        Self(Arc::new(Mutex::new(state)))
    }

    fn join(&self, account: &Account, bytes: u64) -> (Arc<Permit>, oneshot::Receiver<()>) {
        let (start, started) = oneshot::channel();
        let mut state = self.0.lock();
        state.last_number += 1;
        let ticket = (place_of(account), state.last_number);
        let query = account.usage().map(|u| u.id);
        state.wait(ticket, Waiter { bytes, query, start });
        (Arc::new(Permit { link: self.0.clone(), ticket: ticket.into(), bytes }), started)
    }

    /// The ids of the queries that wait, in order.
    pub fn waiting_queries(&self) -> Vec<u64> {
        let state = self.0.lock();
        let mut seen = HashSet::new();
        let waiters = state.waiting.iter().flat_map(BTreeMap::values);
        waiters.filter_map(|waiter| waiter.query).filter(|&id| seen.insert(id)).collect()
    }
}

impl State {
    fn adapt(&mut self, delay: Duration) {
        let flying: u64 = self.flying_bytes.iter().sum();
        let was_cut_within = |time| self.cut_at.is_some_and(|at| at.elapsed() < time);
        if delay <= TARGET_DELAY {
            let is_full = self.waiting.iter().any(|waiting| !waiting.is_empty());
            if is_full || self.window_bytes < FIRST_WINDOW_BYTES {
                let parts = GROWTH_PARTS[usize::from(was_cut_within(CAUTIOUS_FOR))];
                self.window_bytes += self.window_bytes / parts;
            }
        } else if flying > self.least_bytes && !was_cut_within(CUT_TAKES) {
            self.window_bytes = (self.window_bytes / 2).min(flying);
            self.cut_at = Some(Instant::now());
        }
        self.window_bytes = self.window_bytes.max(self.least_bytes).min(self.most_bytes);
        self.admit();
    }

    fn wait(&mut self, ticket: Ticket, waiter: Waiter) {
        self.waiting[ticket.0.class as usize].insert(ticket, waiter);
        self.admit();
    }

    /// A class may start a request if it has none, or if it and those above it leave room.
    fn admit(&mut self) {
        let mut limits = [self.window_bytes; 5];
        let of_takeovers = TAKEOVER_WINDOW_BYTES.min(self.window_bytes * TAKEOVER_WINDOWS);
        limits[Class::Takeover as usize] = self.window_bytes.max(of_takeovers.min(self.most_bytes));
        for (class, most_bytes) in limits.into_iter().enumerate() {
            while let Some(next) = self.waiting[class].first_entry() {
                let sum = |flying: &[u64; 5]| flying[..=class].iter().sum::<u64>();
                let fits = sum(&self.flying_bytes) + next.get().bytes <= most_bytes
                    && sum(&self.flying_requests) < MOST_REQUESTS;
                if !fits && self.flying_requests[class] > 0 {
                    break;
                }
                let waiter = next.remove();
                self.flying_bytes[class] += waiter.bytes;
                self.flying_requests[class] += 1;
                _ = waiter.start.send(());
            }
        }
    }
}

impl Permit {
    fn advance(&self, account: &Account) {
        let mut state = self.link.lock();
        let mut ticket = self.ticket.lock();
        let place = place_of(account);
        if place < ticket.0
            && let Some(waiter) = state.waiting[ticket.0.class as usize].remove(&ticket)
        {
            ticket.0 = place;
            state.wait(*ticket, Waiter { query: account.usage().map(|usage| usage.id), ..waiter });
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.link.lock();
        let ticket = *self.ticket.get_mut();
        if state.waiting[ticket.0.class as usize].remove(&ticket).is_none() {
            state.flying_bytes[ticket.0.class as usize] -= self.bytes;
            state.flying_requests[ticket.0.class as usize] -= 1;
        }
        state.admit();
    }
}
