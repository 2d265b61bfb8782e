//! Tasks that run in their account's place in the order.

use std::{
    cell::Cell,
    pin::Pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use async_task::{Builder, ScheduleInfo, WithInfo};
use tokio_util::task::AbortOnDropHandle;

use crate::{Account, Budget, WriteThreads};

/// How long a task computes before it yields.
pub(crate) const TURN: Duration = Duration::from_millis(1);

thread_local! {
    /// When this thread, if it is the budget's, last took up a task.
    pub(crate) static POLLED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(crate) type Runnable = async_task::Runnable<Account>;

/// Gives its future's output. Dropping it cancels the future.
#[must_use]
pub struct Task<T>(Handle<T>);

enum Handle<T> {
    Budget(async_task::Task<T, Account>),
    Tokio(AbortOnDropHandle<T>),
}

/// Starts a task on the current task's account, or on tokio if there is none. It should yield every
/// millisecond or two, since only then can it be cancelled or make way.
pub fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> Task<T> {
    match Account::current() {
        Some(account) => account.spawn(future),
        None => tokio::spawn(future).into(),
    }
}

/// Yields if the task has had its thread for a millisecond. It costs a look at the clock. Tokio's
/// `consume_budget` does nothing on the budget's threads.
#[inline]
pub async fn give_way() {
    match POLLED_AT.get() {
        Some(start) if start.elapsed() >= TURN => tokio::task::yield_now().await,
        Some(_) => {}
        None => tokio::task::consume_budget().await,
    }
}

impl Account {
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let schedule = |runnable: Runnable, info: ScheduleInfo| {
            let account = runnable.metadata().clone();
            // This thread looks for more work as soon as its poll ends, which a query's soon does.
            // Until then it is cheaper to wake no other.
            let can_wait =
                info.woken_while_running || account.usage().is_some() && account.is_current();
            account.budget().schedule(runnable, can_wait);
        };
        let builder = Builder::new().propagate_panic(true).metadata(self.clone());
        let (runnable, task) = builder.spawn(|_| future, WithInfo(schedule));
        runnable.schedule();
        Task(Handle::Budget(task))
    }
}

impl Budget {
    /// Starts a task on the threads that drive the queries' connections, where a reply wakes no other
    /// thread. No poll of it may take more than microseconds.
    pub fn spawn_beside_sockets<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.0.transfers.spawn(future).into()
    }
}

impl<T> Task<T> {
    /// Lets the future run to its end.
    pub fn detach(self) {
        match self.0 {
            Handle::Budget(task) => task.detach(),
            Handle::Tokio(task) => drop(task.detach()),
        }
    }
}

impl<T> From<tokio::task::JoinHandle<T>> for Task<T> {
    fn from(task: tokio::task::JoinHandle<T>) -> Self {
        Self(Handle::Tokio(AbortOnDropHandle::new(task)))
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match &mut self.0 {
            Handle::Budget(task) => {
                lend_urgency(task.metadata());
                Pin::new(task).poll(context)
            }
            Handle::Tokio(task) => match ready!(Pin::new(task).poll(context)) {
                Ok(output) => Poll::Ready(output),
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down, and the process with it.
                Err(_) => Poll::Pending,
            },
        }
    }
}

/// A job may begin work that others then share, and a late flush goes on in another account. Whoever
/// waits for such a task must not wait out the job's patience.
fn lend_urgency(owner: &Account) {
    if let Some(job) = owner.job()
        && !owner.is_current()
        && Account::current().or_else(WriteThreads::reading_account).is_some()
    {
        job.note_awaited();
    }
}
