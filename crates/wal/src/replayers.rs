//! What the replays on one node share of a log. A writer with a hundred databases has as many replayers,
//! which all need the same slots at the same time.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use treering_core::{Joint, Result, WeakJoint, Workspace};

use super::{LogId, batches::Batches, slot::Footer};

/// A slot's footer, and all of the slot if that was asked for. `None` if it is gone or damaged.
pub(super) type Found = Result<Option<(Arc<Footer>, Option<Bytes>)>>;

#[derive(Default)]
struct Reads {
    /// By a slot's number, and whether all of it is read.
    by_slot: Mutex<BTreeMap<(u64, bool), WeakJoint<Found>>>,
    /// What the last replayer to finish had read. A promotion may end before the next has listed the log.
    left: Mutex<Vec<Joint<Found>>>,
    batches: Arc<Batches>,
}

#[derive(Default)]
pub struct Replayers(Mutex<BTreeMap<LogId, Weak<Reads>>>);

/// What it has read is offered to the others until it is dropped.
pub struct Replayer {
    reads: Arc<Reads>,
    offered: Mutex<Vec<Joint<Found>>>,
    pub(super) workspace: Workspace,
}

impl Replayers {
    pub fn join(&self, log: LogId, workspace: Workspace) -> Replayer {
        let mut logs = self.0.lock();
        logs.retain(|_, reads| reads.strong_count() > 0);
        let reads = logs.get(&log).and_then(Weak::upgrade).unwrap_or_default();
        logs.insert(log, Arc::downgrade(&reads));
        Replayer { reads, offered: Mutex::default(), workspace }
    }
}

impl Drop for Replayer {
    fn drop(&mut self) {
        let mut read = std::mem::take(self.offered.get_mut());
        read.retain(Joint::is_finished);
        if !read.is_empty() {
            *self.reads.left.lock() = read;
        }
    }
}

impl Replayer {
    /// Stops offering what it has read.
    pub fn forget(&self) {
        self.offered.lock().clear();
        self.reads.left.lock().clear();
    }

    pub(super) fn batches(&self) -> Arc<Batches> {
        self.reads.batches.clone()
    }

    /// With this one.
    pub(super) fn count(&self) -> u64 {
        Arc::strong_count(&self.reads) as u64
    }

    /// A slot never changes, so a sound one may come from any read. That it is lost counts only from
    /// a read that follows this replayer's own listing.
    pub(super) async fn read(
        &self,
        key: (u64, bool),
        fresh_read: impl Future<Output = Found> + Send + 'static,
    ) -> Found {
        let other = self.reads.by_slot.lock().get(&key).and_then(WeakJoint::upgrade);
        if let Some(other) = other
            && let sound @ Ok(Some(_)) = self.wait_for(other).await
        {
            return sound;
        }
        let joint = Joint::new(fresh_read);
        self.reads.by_slot.lock().insert(key, joint.downgrade());
        self.wait_for(joint).await
    }

    async fn wait_for(&self, read: Joint<Found>) -> Found {
        let found = read.clone().wait().await;
        self.offered.lock().push(read);
        found
    }
}
