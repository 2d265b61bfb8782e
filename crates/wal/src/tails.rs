//! The newest slots of the logs that a node follows. Each is fetched once, whole, and a log is sealed
//! once, however many of its databases the node follows.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use futures::{TryStreamExt, stream::FuturesOrdered};
use object_store::path::Path;
use parking_lot::Mutex;
use treering_bucket::{Bucket, Swap};
use treering_core::{Joint, Result, WeakJoint};
use treering_map::layout;

use super::{
    LogId, MAX_SLOTS_IN_FLIGHT, Slot, end,
    scan::{UNANNOUNCED_SLOTS, is_seal, last_slot},
    slot::{self, Directory, Footer, SEAL_BYTES},
};

/// A database lags behind the others while it reads a manifest. This much is kept for it.
const KEPT_SLOTS: usize = 16;
const KEPT_BYTES: usize = 32 << 20;
/// One that lags further fetches only its own sections, or lag would multiply the load on the link.
const KEPT_DIRECTORIES: usize = 128;
/// Smaller slots are fetched whole again, in one request for all the databases that lag.
const LARGE_SLOT_BYTES: usize = 512 << 10;

/// The whole slots from some number up to a seal. `None` if only a scan can tell where the log ends.
type Sealed = Result<Option<Vec<Bytes>>>;

#[derive(Default)]
pub struct Tails(Mutex<BTreeMap<LogId, Weak<Tail>>>);

#[derive(Default)]
pub struct Tail {
    /// A request that nobody waits for must end, or it would keep its place among the store's.
    downloads: Mutex<BTreeMap<u64, WeakJoint<Result<Bytes>>>>,
    finished: Mutex<BTreeMap<u64, Bytes>>,
    /// Each with its slot's size.
    directories: Mutex<BTreeMap<u64, (u64, Arc<Directory>)>>,
    /// By the first slot that had not been announced.
    seals: Mutex<BTreeMap<u64, WeakJoint<Sealed>>>,
}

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
        slot.whole = self.finished.lock().get(&slot.number).cloned();
        if slot.whole.is_some() {
            return;
        }
        if let Some((size, directory)) = self.directories.lock().get(&slot.number) {
            slot.size = *size;
            slot.spans = Some(directory.spans(slot.owner));
            return;
        }
        let bucket = bucket.clone();
        let path = slot.path();
        let download =
            join(&self.downloads, slot.number, async move { bucket.download(&path, None).await });
        slot.whole = download.clone().wait().await.ok();
        let mut finished = self.finished.lock();
        finished.extend(slot.whole.clone().map(|whole| (slot.number, whole)));
        while finished.len() > KEPT_SLOTS
            || finished.values().map(Bytes::len).sum::<usize>() > KEPT_BYTES
        {
            if let Some(((number, whole), log)) = finished.pop_first().zip(slot.source.log())
                && whole.len() >= LARGE_SLOT_BYTES
            {
                self.keep_directory(log, number, &whole);
            }
        }
    }

    fn keep_directory(&self, log: LogId, number: u64, whole: &[u8]) {
        let Ok(mut footer) = Footer::of_whole(whole, log, number) else { return };
        let mut directories = self.directories.lock();
        directories.extend(
            footer.directories.pop().map(|directory| (number, (whole.len() as u64, directory))),
        );
        if directories.len() > KEPT_DIRECTORIES {
            directories.pop_first();
        }
    }

    /// Seals a log whose writer has announced the slot before `next`, usually in one round trip.
    pub(super) async fn seal(&self, bucket: &Bucket, log: LogId, next: u64) -> Sealed {
        join(&self.seals, next, seal(bucket.clone(), log, next)).wait().await
    }
}

/// The work that is under way for a slot, or else this.
fn join<T: Clone>(
    under_way: &Mutex<BTreeMap<u64, WeakJoint<T>>>,
    slot: u64,
    work: impl Future<Output = T> + Send + 'static,
) -> Joint<T> {
    let mut under_way = under_way.lock();
    under_way.get(&slot).and_then(WeakJoint::upgrade).unwrap_or_else(|| {
        let work = Joint::new(work);
        under_way.retain(|_, earlier| earlier.upgrade().is_some());
        under_way.insert(slot, work.downgrade());
        work
    })
}

async fn seal(bucket: Bucket, log: LogId, next: u64) -> Sealed {
    let folder = log.folder();
    let fill_at = |slot| fill(&bucket, layout::slot(&folder, slot));
    let usual = next..next + UNANNOUNCED_SLOTS + 1;
    let mut places = FuturesOrdered::from_iter(usual.clone().map(fill_at));
    let unannounced = async {
        let mut slots = Vec::new();
        while let Some(place) = places.try_next().await? {
            let Some(slot) = place else { return Ok(Some(slots)) };
            slots.push(slot);
            // A writer that is only slow has a slot under way for each tick that its PUTs take.
            if slots.len() as u64 == UNANNOUNCED_SLOTS {
                places.extend((usual.end..).take(MAX_SLOTS_IN_FLIGHT).map(fill_at));
            }
        }
        Ok(None)
    };
    // These two only notice a bucket that has lost slots, so they need not follow the seal.
    let after = next.checked_sub(2).map(|slot| layout::slot(&folder, slot));
    let (slots, (), listed, noted) = futures::try_join!(
        unannounced,
        super::fence::mark_sealed(&bucket, log),
        bucket.list_after(&folder, after.as_ref()),
        end::read(&bucket, log)
    )?;
    let Some((slots, last)) = slots.zip(last_slot(&listed)) else { return Ok(None) };
    let seal = next + slots.len() as u64;
    if last == seal || !noted.is_none_or(|read| read.is_ok_and(|end| end.footer.slot < seal)) {
        return Ok(None);
    }
    // A slot may have overtaken the one whose place the seal has. The log ends there unless it was sent
    // after that one had been stored.
    for number in seal + 1..=last {
        let is_listed = listed
            .iter()
            .any(|object| !is_seal(object) && layout::parse_slot(&object.location) == Some(number));
        let has_overtaken = |slot: &Bytes| {
            Footer::of_whole(slot, log, number).is_ok_and(|footer| footer.stored_below <= seal)
        };
        match places.try_next().await? {
            Some(Some(slot)) if has_overtaken(&slot) => {}
            Some(None) if !is_listed => {}
            _ => return Ok(None),
        }
    }
    Ok(Some(slots))
}

/// Puts a seal in a place, or else gives the slot that is there.
async fn fill(bucket: &Bucket, path: Path) -> Result<Option<Bytes>> {
    let found = tokio::select! {
        biased;
        swap = bucket.swap(&path, None, slot::seal()) => match swap? {
            Swap::Done(_) => return Ok(None),
            Swap::Lost(found) => found,
        },
        // A refused PUT is read back too, but only in a second round trip.
        Ok(Some(found)) = bucket.get(&path) => found,
    };
    Ok(Some(found.bytes).filter(|bytes| bytes.len() as u64 != SEAL_BYTES))
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use treering_core::{DatabaseId, Signal, TimeRange, Timestamp};
    use treering_map::{MemberId, Token, message::Target};

    use super::*;
    use crate::{Packed, Record, Source, fetch, slot::Section};

    const LOG: LogId = LogId { member: MemberId(1), number: 0 };

    fn target(range: u32) -> Target {
        Target { database: DatabaseId { epoch: 0, range }, token: Token(1) }
    }

    fn record(slot: u64, range: u32) -> Record {
        let padding = " ".repeat(if slot.is_multiple_of(2) { LARGE_SLOT_BYTES / 2 } else { 0 });
        Record {
            packed: Packed::plain(format!("{slot} {range}{padding}").into()),
            time: TimeRange::ALL,
        }
    }

    async fn store(bucket: &Bucket, slot: u64, stored_below: u64) {
        let mut chunks = Vec::new();
        let mut directory = Directory::default();
        for range in 0..2 {
            let length = Record::encode_all(&[record(slot, range)], &mut chunks);
            let target = target(range);
            let time = TimeRange::ALL;
            directory.sections.push(Section { target, signal: Signal::Metrics, length, time });
        }
        let newest = Timestamp::MAX;
        let directories = vec![directory.into()];
        let footer = Footer {
            log: LOG,
            slot,
            stored_below,
            needed_from: 0,
            newest,
            directories,
            seals: Vec::new(),
        };
        chunks.push(footer.encode());
        let path = layout::slot(&LOG.folder(), slot);
        bucket.put_if_absent(&path, chunks.into_iter().collect()).await.unwrap();
    }

    /// How many slots from 2 on a seal finds, in a log of these slots, each with what it knew to be stored.
    async fn found_by_seal(slots: impl IntoIterator<Item = (u64, u64)>) -> Option<usize> {
        let bucket = Bucket::data(Arc::new(InMemory::new()));
        for (slot, stored_below) in slots {
            store(&bucket, slot, stored_below).await;
        }
        seal(bucket, LOG, 2).await.unwrap().map(|slots| slots.len())
    }

    #[tokio::test]
    async fn a_slow_writers_log_is_sealed_with_no_scan_unless_it_has_lost_a_slot() {
        let stored = || (0..8).map(|slot| (slot, 0));
        assert_eq!(found_by_seal(stored()).await, Some(6));
        assert_eq!(found_by_seal(stored().chain([(10, 8)])).await, Some(6), "it has overtaken two");
        assert_eq!(found_by_seal(stored().chain([(10, 9)])).await, None, "slot 8 is lost");
        assert_eq!(found_by_seal(stored().chain([(20, 0)])).await, None);
    }

    #[tokio::test]
    async fn a_database_that_lags_behind_the_others_fetches_only_its_own_sections_of_large_slots() {
        let bucket = Bucket::data(Arc::new(InMemory::new()));
        let tail = Tail::default();
        let kept = KEPT_SLOTS as u64;
        for number in 0..2 * kept {
            store(&bucket, number, 0).await;
        }
        for range in 0..2 {
            for number in 0..2 * kept {
                let mut slot =
                    Slot::at(Source::Shared { log: LOG, from: 0 }, target(range), number);
                tail.load(&bucket, &mut slot).await;
                assert_eq!(
                    slot.whole.is_none() && slot.is_described(),
                    range == 1 && number < kept && number.is_multiple_of(2)
                );
                let [found, ..] = fetch(&bucket, &slot, [true; 3]).await.unwrap();
                assert_eq!(found, Ok(vec![record(number, range)]));
            }
        }
    }
}
