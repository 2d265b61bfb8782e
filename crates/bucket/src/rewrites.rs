//! Keeps to one write a second of each object, at a store that allows no more.
//!
//! GCS and R2 refuse a quicker one with 429, which S3 and Azure never send.

use std::{collections::BTreeMap, time::Duration};

use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

pub(super) const GAP: Duration = Duration::from_secs(1);

/// When each object may next be written. It is `None` until the store has sent a 429.
#[derive(Debug, Default)]
pub(super) struct Rewrites(Mutex<Option<BTreeMap<Path, Instant>>>);

impl Rewrites {
    pub fn note_refusal(&self) {
        self.0.lock().get_or_insert_default();
    }

    pub fn note_written(&self, path: &Path) {
        if let Some(due) = &mut *self.0.lock() {
            let now = Instant::now();
            due.retain(|_, at| *at > now);
            due.insert(path.clone(), now + GAP);
        }
    }

    pub async fn until_due(&self, path: &Path) {
        let due_at = self.0.lock().as_ref().and_then(|due| due.get(path).copied());
        if let Some(due_at) = due_at {
            sleep_until(due_at).await;
        }
    }
}
