//! Work that is driven by whoever waits for it, and cancelled when the last one leaves.
//!
//! [`Shared`] alone can lose a wake-up. One that comes during a poll is left to the task that is
//! polling, since the others find the work busy. If that task is cancelled, they wait for ever.

use std::sync::Arc;

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use tokio::sync::Notify;

#[derive(Clone)]
pub struct Joint<T> {
    work: Shared<BoxFuture<'static, T>>,
    /// Tells that a waiter has left.
    left: Arc<Notify>,
}

/// Does not keep the work alive.
pub struct WeakJoint<T>(WeakShared<BoxFuture<'static, T>>, Arc<Notify>);

struct Leaving<'a>(&'a Notify);

impl Drop for Leaving<'_> {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

impl<T: Clone> Joint<T> {
    #[expect(clippy::disallowed_methods, reason = "`wait` makes up for the lost wake-up")]
    pub fn new(work: impl Future<Output = T> + Send + 'static) -> Self {
        Self { work: work.boxed().shared(), left: Arc::default() }
    }

    pub fn downgrade(&self) -> WeakJoint<T> {
        let work = self.work.downgrade().expect("only a copy is ever polled to its end");
        WeakJoint(work, self.left.clone())
    }

    pub fn is_finished(&self) -> bool {
        self.work.peek().is_some()
    }

    pub async fn wait(self) -> T {
        let _leaving = Leaving(&self.left);
        let mut work = self.work;
        loop {
            tokio::select! {
                biased;
                () = self.left.notified() => {}
                output = &mut work => return output,
            }
        }
    }
}

impl<T> WeakJoint<T> {
    pub fn upgrade(&self) -> Option<Joint<T>> {
        Some(Joint { work: self.0.upgrade()?, left: self.1.clone() })
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicBool, Ordering::SeqCst},
        task::{Context, Poll, Wake, Waker},
    };

    use parking_lot::Mutex;

    use super::*;

    struct Woken(AtomicBool);

    impl Wake for Woken {
        fn wake(self: Arc<Self>) {
            self.0.store(true, SeqCst);
        }
    }

    #[test]
    fn a_waiter_is_woken_when_the_one_that_took_its_wake_up_is_cancelled() {
        let woken = Arc::new(Woken(false.into()));
        let other = Arc::new(Mutex::new(None));
        let waker = Waker::from(woken.clone());
        let waiter = other.clone();
        let poll_other = move || {
            let mut waiter = waiter.lock();
            let waiter: &mut BoxFuture<'static, ()> = waiter.as_mut().unwrap();
            waiter.poll_unpin(&mut Context::from_waker(&waker))
        };
        let mut has_yielded = false;
        let on_another_thread = poll_other.clone();
        let joint = Joint::new(std::future::poll_fn(move |context| {
            if std::mem::replace(&mut has_yielded, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            assert!(on_another_thread().is_pending());
            Poll::Pending
        }));
        *other.lock() = Some(joint.clone().wait().boxed());
        assert!(joint.wait().now_or_never().is_none());
        assert!(woken.0.load(SeqCst) && poll_other().is_ready());
    }
}
