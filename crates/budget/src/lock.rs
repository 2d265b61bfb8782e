//! A mutex for state that write threads contend for.

use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};

/// A thread that has to wait for this lock sleeps, and the kernel runs it soon after it is woken.
///
/// One that waits for a `parking_lot` lock first yields its core, up to seven times. On a busy machine each
/// yield puts it behind every other thread for several milliseconds: see `journal/table-lock.md`.
///
/// As with those locks, a panic leaves no poison.
#[derive(Debug, Default)]
pub struct Lock<T>(Mutex<T>);

impl<T> Lock<T> {
    pub const fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Gives `None` if another thread has the lock.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        match self.0.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }
}

impl<T> From<T> for Lock<T> {
    fn from(value: T) -> Self {
        Self::new(value)
    }
}
