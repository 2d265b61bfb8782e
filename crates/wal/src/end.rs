//! How far a log is known to be stored.
//!
//! Only a later write can vouch for a slot, so nothing in a log vouches for its last. Its writer
//! therefore copies the last stored footer to an object outside the log. Only the noticing of damage
//! rests on that copy, which may be behind or absent.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};
use treering_bucket::Bucket;
use treering_core::{Error, Result, wire};
use treering_map::layout;

use super::{Log, LogId, slot::Footer};

const MAGIC: &layout::Magic = b"TRLEND\x01\x00";
/// A log that has stored nothing for this many ticks is idle. Noting its end then never takes more
/// PUTs than a busy log makes.
const IDLE_TICKS: u32 = 2;
/// A log that has not become idle in this time is noted as it is.
const BUSY_AFTER: Duration = Duration::from_secs(1);
/// GCS and R2 take one write a second to an object.
const LEAST_GAP: Duration = Duration::from_secs(1);

pub(super) struct End {
    /// Of a slot that was stored, with all before it.
    pub footer: Footer,
    /// If not, more slots have probably followed.
    pub is_idle: bool,
}

impl Log {
    pub(super) async fn keep_noting_end(&self) {
        let mut noted_below = 0;
        let mut was_idle = true;
        let slot_from = |first| self.queue.until(move |queue| queue.stored_below > first);
        loop {
            if was_idle {
                slot_from(noted_below).await;
            }
            let idle = async {
                let next_slot = || slot_from(self.queue.read(|queue| queue.stored_below));
                while timeout(self.interval() * IDLE_TICKS, next_slot()).await.is_ok() {}
            };
            let is_idle = timeout(BUSY_AFTER, idle).await.is_ok();
            // It would take a slot's turn.
            if self.cx.data.is_failing() {
                continue;
            }
            let (stored_below, footer) =
                self.queue.read(|queue| (queue.stored_below, queue.last_footer.clone()));
            let is_idle = is_idle && self.queue.read(|queue| queue.in_flight.is_empty());
            let body = layout::encode(MAGIC, &(is_idle, footer));
            let sent_at = self.cx.now();
            if self.cx.data.try_put(&self.id.end(), body.into()).await {
                self.queue.update_quietly_unless(|queue| {
                    queue.note_times.rotate_right(1);
                    queue.note_times[0] = self.cx.now() - sent_at;
                    false
                });
                noted_below = stored_below;
                was_idle = is_idle;
            }
            sleep(LEAST_GAP).await;
        }
    }
}

fn decode(bytes: &[u8]) -> Result<End> {
    let (is_idle, footer): (_, Bytes) = wire::decode(layout::unframe(MAGIC, bytes)?)?;
    Ok(End { footer: Footer::decode_any(&footer)?, is_idle })
}

/// Fails unless the note of a log's end can be read.
pub fn check_end(bytes: &[u8]) -> Result<()> {
    decode(bytes).map(drop)
}

/// The inner error names a damaged note, which may have vouched for any number of slots.
pub(super) async fn read(bucket: &Bucket, log: LogId) -> Result<Option<Result<End>>> {
    let of_this_log = |end: End| {
        (end.footer.log == log).then_some(end).ok_or(Error::Corrupt("it is another log's".into()))
    };
    let found =
        bucket.get(&log.end()).await?.map(|object| decode(&object.bytes).and_then(of_this_log));
    Ok(found.map(|end| end.map_err(|error| error.in_object(log.end()))))
}
