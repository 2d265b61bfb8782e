//! A value that tasks can wait on.
//!
//! Tokio's `watch` wakes its waiters in a random order, which a simulation could not replay.

use tokio::sync::Notify;
use treering_core::budget::Lock;

#[derive(Default)]
pub struct Watched<T> {
    value: Lock<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Self { value: Lock::new(value), changed: Notify::new() }
    }

    pub fn read<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        look(&self.value.lock())
    }

    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    /// Wakes the waiters only if `change` returns true, which it must if any could now go on.
    pub fn update_quietly_unless(&self, change: impl FnOnce(&mut T) -> bool) {
        let matters = change(&mut self.value.lock());
        if matters {
            self.changed.notify_waiters();
        }
    }

    /// Waits until `look` finds something.
    pub async fn find<R>(&self, mut look: impl FnMut(&T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = self.read(&mut look) {
                return found;
            }
            changed.await;
        }
    }

    pub async fn until(&self, mut holds: impl FnMut(&T) -> bool) {
        self.find(|value| holds(value).then_some(())).await;
    }
}
