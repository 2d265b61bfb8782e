//! Paces the databases that are handed to this node.
//!
//! Their owners serve until each is loaded, so waiting costs nothing. Loading all at once would fill
//! the link that this node's writes need, and none would be ready until all were.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};
use treering_context::{Config, Context};
use treering_map::{
    message::{NodeReport, Request, Target},
    timers::CALL_TIMEOUT,
};

/// As many small databases as this are loaded together, since round trips are all that they take.
const SHARES: u32 = 16;
/// A database that holds this fraction of a flush is loaded alone.
const ALONE_FROM_FLUSH_FRACTION: u64 = 8;

/// An owner's report lists all its databases, so those that one map hands over share it.
const SHARE_REPORT_FOR: Duration = Duration::from_secs(1);

type Sizes = Arc<OnceCell<BTreeMap<Target, u64>>>;

pub(crate) struct Arrivals {
    /// By the owner's address, with when it was asked.
    sizes: Mutex<BTreeMap<String, (Duration, Sizes)>>,
    shares: Semaphore,
    share_bytes: u64,
}

impl Arrivals {
    pub fn new(config: &Config) -> Self {
        let share_bytes = config.flush_bytes / ALONE_FROM_FLUSH_FRACTION / u64::from(SHARES);
        let shares = Semaphore::new(SHARES as usize);
        Self { sizes: Mutex::default(), shares, share_bytes: share_bytes.max(1) }
    }

    /// A database whose size its `owner` does not give counts as large.
    pub async fn take_turn(
        &self,
        cx: &Context,
        address: &str,
        owner: Target,
    ) -> Option<SemaphorePermit<'_>> {
        let bytes = self.size(cx, address, owner).await.unwrap_or(u64::MAX);
        let shares = (bytes / self.share_bytes).clamp(1, SHARES.into());
        self.shares.acquire_many(shares as u32).await.ok()
    }

    async fn size(&self, cx: &Context, address: &str, owner: Target) -> Option<u64> {
        let sizes = {
            let (mut all, now) = (self.sizes.lock(), cx.now());
            all.retain(|_, (asked_at, _)| now < *asked_at + SHARE_REPORT_FOR);
            all.entry(address.into()).or_insert_with(|| (now, Sizes::default())).1.clone()
        };
        let ask = async || {
            let report = cx.call::<NodeReport>(address, &Request::Report, CALL_TIMEOUT).await;
            let usages = report.into_iter().flat_map(|report| report.databases);
            usages
                .map(|(id, own)| (id, own.bytes.iter().sum::<u64>() + own.unflushed_bytes))
                .collect()
        };
        sizes.get_or_init(ask).await.get(&owner).copied()
    }
}
