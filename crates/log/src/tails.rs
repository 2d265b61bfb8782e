//! The newest slots of the logs that a node follows. Each is fetched once, whole, however many of the
//! log's databases the node follows.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use treering_bucket::Bucket;
use treering_core::{Joint, Result};

use super::{LogId, Slot};

/// A log's databases are told of a slot together, so few need be kept for one that lags.
const KEPT_SLOTS: usize = 4;

#[derive(Default)]
pub struct Tails(Mutex<BTreeMap<LogId, Weak<Tail>>>);

#[derive(Default)]
pub struct Tail(Mutex<BTreeMap<u64, Joint<Result<Bytes>>>>);

impl Tails {
    pub fn of(&self, log: LogId) -> Arc<Tail> {
        let mut logs = self.0.lock();
        logs.retain(|_, tail| tail.strong_count() > 0);
        let tail = logs.get(&log).and_then(Weak::upgrade).unwrap_or_default();
        logs.insert(log, Arc::downgrade(&tail));
        tail
    }
}

impl Tail {
    /// Gives `slot` its bytes. If they cannot be had, [`fetch`](super::fetch) asks again and says why.
    pub async fn load(&self, bucket: &Bucket, slot: &mut Slot) {
        let download = {
            let (mut slots, bucket, path) = (self.0.lock(), bucket.clone(), slot.path());
            let start = || Joint::new(async move { bucket.download(&path, None).await });
            let download = slots.entry(slot.number).or_insert_with(start).clone();
            if slots.len() > KEPT_SLOTS {
                slots.pop_first();
            }
            download
        };
        slot.whole = download.wait().await.ok();
    }
}
