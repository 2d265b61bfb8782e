//! Bounds the bytes of files on their way from the store and to it, so that logs, writes and
//! heartbeats, which need no permit, do not queue behind them.

use std::{
    collections::{BTreeMap, HashSet},
    future::poll_fn,
    pin::Pin,
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Account, Shared, Task, account::Place};

/// A request counts for at least this, which bounds the requests in flight too.
const LEAST_BYTES: u64 = 128 << 10;

pub(crate) struct Link(Arc<Mutex<State>>);

struct State {
    window_bytes: u64,
    /// By class.
    flying_bytes: [u64; 5],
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
    let Some(account) = Account::current() else { return request.await };
    account.usage().inspect(|usage| usage.fetch(bytes));
    let shared = &*account.budget().0;
    let (permit, start) = link(shared).join(&account, bytes.max(LEAST_BYTES));
    let waiting = Arc::downgrade(&permit);
    let mut task = Task::from(shared.transfers.spawn(async move {
        let (_permit, _) = (permit, start.await);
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

impl Link {
    pub fn new(window_bytes: u64) -> Self {
        let (flying_bytes, waiting, last_number) = Default::default();
        Self(Arc::new(Mutex::new(State { window_bytes, flying_bytes, waiting, last_number })))
    }

    fn join(&self, account: &Account, bytes: u64) -> (Arc<Permit>, oneshot::Receiver<()>) {
        let ((start, started), mut state) = (oneshot::channel(), self.0.lock());
        state.last_number += 1;
        let (ticket, query) = ((account.place(), state.last_number), account.usage().map(|u| u.id));
        state.wait(ticket, Waiter { bytes, query, start });
        (Arc::new(Permit { link: self.0.clone(), ticket: ticket.into(), bytes }), started)
    }

    /// The ids of the queries that wait, in order.
    pub fn waiting_queries(&self) -> Vec<u64> {
        let (state, mut seen) = (self.0.lock(), HashSet::new());
        let waiters = state.waiting.iter().flat_map(BTreeMap::values);
        waiters.filter_map(|waiter| waiter.query).filter(|&id| seen.insert(id)).collect()
    }
}

impl State {
    fn wait(&mut self, ticket: Ticket, waiter: Waiter) {
        self.waiting[ticket.0.class as usize].insert(ticket, waiter);
        self.admit();
    }

    /// A class may start a request if it has none, or if it and those above it leave room.
    fn admit(&mut self) {
        let mut ahead = 0;
        for (flying, waiting) in self.flying_bytes.iter_mut().zip(&mut self.waiting) {
            while let Some(next) = waiting.first_entry()
                && (*flying == 0 || ahead + *flying + next.get().bytes <= self.window_bytes)
            {
                let waiter = next.remove();
                *flying += waiter.bytes;
                _ = waiter.start.send(());
            }
            ahead += *flying;
        }
    }
}

impl Permit {
    fn advance(&self, account: &Account) {
        let (mut state, mut ticket, place) =
            (self.link.lock(), self.ticket.lock(), account.place());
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
        let (mut state, ticket) = (self.link.lock(), *self.ticket.get_mut());
        if state.waiting[ticket.0.class as usize].remove(&ticket).is_none() {
            state.flying_bytes[ticket.0.class as usize] -= self.bytes;
        }
        state.admit();
    }
}
