//! How a writer learns that its log has been sealed.
//!
//! A seal takes the place of the next slot, which it no longer does once the store has lost it. So each
//! seal comes with a mark outside the log's folder, and the writer looks for that with each PUT.

use std::{sync::Arc, time::Duration};

use object_store::PutPayload;
use treering_bucket::{Bucket, Swap};
use treering_context::{Context, Lane};
use treering_core::{Error, Result};
use treering_map::layout;

use super::{LogId, slot};

/// A seal may have come and gone during a PUT that took this long. A look after every PUT would add a
/// round trip to each acknowledgment.
const SLOW_PUT: Duration = Duration::from_secs(1);

/// Goes with each attempt to seal a log.
pub(super) async fn mark(bucket: &Bucket, log: LogId) -> Result<()> {
    bucket.offer(&log.seal_mark(), slot::seal()).await
}

/// Stores a slot, and ends once it may be acknowledged.
pub(super) async fn store(cx: Arc<Context>, log: LogId, slot: u64, body: PutPayload) -> Result<()> {
    let (bucket, path) = (cx.data.for_slots(), layout::slot(&log.folder(), slot));
    cx.count(|counters| {
        counters.log_slots += 1;
        counters.log_bytes += body.content_length() as u64;
    });
    let look = || (cx.now(), cx.run(Lane::Log, check_unmarked(bucket.clone(), log)));
    let (Swap::Done(_), (sent_at, look)) = bucket.swap_beside(&path, None, body, look).await?
    else {
        return Err(sealed(log));
    };
    if cx.now() < sent_at + SLOW_PUT { look.await } else { check_unmarked(bucket, log).await }
}

async fn check_unmarked(bucket: Bucket, log: LogId) -> Result<()> {
    bucket.get(&log.seal_mark()).await?.map_or(Ok(()), |_| Err(sealed(log)))
}

fn sealed(log: LogId) -> Error {
    Error::Stale(format!("a new owner has sealed {}", log.folder()))
}
