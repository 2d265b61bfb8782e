//! How long writes wait for a core on this node, which decides how much CPU queries may have.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

/// The longest wait since it was last taken. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct WriteWait(Arc<AtomicU64>);

impl WriteWait {
    pub fn report(&self, wait: Duration) {
        self.0.fetch_max(wait.as_millis().try_into().unwrap_or(u64::MAX), Ordering::Relaxed);
    }

    pub fn take(&self) -> Duration {
        Duration::from_millis(self.0.swap(0, Ordering::Relaxed))
    }
}
