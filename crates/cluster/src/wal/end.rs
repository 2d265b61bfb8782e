//! How far a log is known to be stored.
//!
//! Only a later write can vouch for a slot, so nothing in a log vouches for its last. Its writer
//! therefore copies the last stored footer to an object outside the log. Only the noticing of damage
//! rests on that copy, which may be behind or absent.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use treering_core::Result;

use super::{Log, LogId, queue::Queue, slot::Footer};
use crate::store::Bucket;

/// A log that has stored nothing for this many ticks is idle. Noting its end then never takes more
/// PUTs than a busy log makes.
const IDLE_TICKS: u32 = 2;
/// Even if the log is never idle, so that the loss of all of it shows.
const BUSY_EVERY: Duration = Duration::from_secs(10);
/// GCS and R2 take one write a second to an object.
const LEAST_GAP: Duration = Duration::from_secs(1);

impl Log {
    pub(super) async fn keep_noting_end(&self) {
        let mut noted_below = 0;
        let after = |below| move |queue: &Queue| queue.stored_below > below;
        loop {
            self.queue.until(after(noted_below)).await;
            let idle = async {
                let next_slot = || self.queue.until(after(self.queue.read(|own| own.stored_below)));
                while timeout(self.interval() * IDLE_TICKS, next_slot()).await.is_ok() {}
            };
            // The first at once, since until then the whole log could go unnoticed.
            if noted_below > 0 {
                let _ = timeout(BUSY_EVERY, idle).await;
            }
            // It would take a slot's turn.
            while self.cx.data.is_failing() {
                sleep(LEAST_GAP).await;
            }
            let (stored_below, footer) =
                self.queue.read(|queue| (queue.stored_below, queue.last_footer.clone()));
            if self.cx.data.try_put(&self.id.end(), footer.into()).await {
                noted_below = stored_below;
            }
            sleep(LEAST_GAP).await;
        }
    }
}

/// The footer of a slot that was stored, with all before it.
pub(super) async fn read(bucket: &Bucket, log: LogId) -> Result<Option<Footer>> {
    let found = bucket.get(&log.end()).await?;
    let footer = found.and_then(|found| Footer::decode_any(&found.bytes).ok());
    Ok(footer.filter(|footer| footer.log == log))
}
