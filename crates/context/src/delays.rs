//! How long each writer took over this node's last message to it, for the next heartbeat.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use treering_map::{
    MemberId,
    health::{WriteDelay, WriteDelays},
};

/// An older delay says nothing about the present.
const KEEP_FOR: Duration = Duration::from_millis(500);
/// Bounds the delays that a heartbeat lists, so that it does not grow with the cluster.
const MOST_LISTED: usize = 16;

/// Each writer's last delay, and when that was noted.
#[derive(Default)]
pub struct LastDelays(Mutex<BTreeMap<MemberId, (WriteDelay, Duration)>>);

impl LastDelays {
    pub fn note(&self, delay: WriteDelay, now: Duration) {
        self.0.lock().insert(delay.writer, (delay, now));
    }

    /// Each delay is reported once, so that one late slot does not pass for several.
    pub fn take(&self, now: Duration) -> WriteDelays {
        let mut all = std::mem::take(&mut *self.0.lock());
        all.retain(|_, (_, at)| now < *at + KEEP_FOR);
        let mut slowest = Vec::from_iter(all.into_values().map(|(delay, _)| delay));
        slowest.sort_by_key(|delay| Reverse(delay.whole));
        let others = (slowest.len() > MOST_LISTED).then(|| slowest[slowest.len() / 2].whole);
        slowest.truncate(MOST_LISTED);
        WriteDelays { slowest, others }
    }
}
