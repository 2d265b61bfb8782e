//! Reads the small sections that several replays want of one slot with one request.
//!
//! A slot has one batch in flight, and whoever comes meanwhile joins the next, unless this one brings its section.
//! So the requests follow the number of slots and not of databases, and the longer they queue, the fewer there are.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use treering_core::Result;

/// A larger section is worth a request of its own, and no wider gap between two is read.
const SMALL_BYTES: u64 = 32 << 10;

type Wanted = (Range<u64>, oneshot::Sender<Bytes>);

/// The queued reads of one log, by slot.
#[derive(Debug, Default)]
pub(super) struct Batches(Mutex<BTreeMap<u64, Weak<Queue>>>);

#[derive(Debug, Default)]
struct Queue {
    in_flight: tokio::sync::Mutex<()>,
    wanted: Mutex<Vec<Wanted>>,
}

impl Batches {
    /// Only its own request can fail a reader, since its section may be sound beside a damaged one.
    pub async fn read<F: Future<Output = Result<Bytes>>>(
        &self,
        slot: u64,
        range: Range<u64>,
        download: impl Fn(Range<u64>) -> F,
    ) -> Result<Bytes> {
        if range.end - range.start > SMALL_BYTES {
            return download(range).await;
        }
        let queue = self.queue_of(slot);
        let (sender, mut receiver) = oneshot::channel();
        queue.wanted.lock().push((range.clone(), sender));
        let shared = tokio::select! {
            biased;
            shared = &mut receiver => shared,
            _leading = queue.in_flight.lock() => {
                let groups = neighbours(std::mem::take(&mut queue.wanted.lock()));
                join_all(groups.into_iter().map(|(all, group)| queue.deal(all.clone(), download(all), group))).await;
                receiver.await
            }
        };
        match shared {
            Ok(bytes) => Ok(bytes),
            Err(_) => download(range).await,
        }
    }

    fn queue_of(&self, slot: u64) -> Arc<Queue> {
        let mut queues = self.0.lock();
        while queues
            .first_entry()
            .filter(|entry| entry.get().strong_count() == 0)
            .map(|entry| entry.remove())
            .is_some()
        {}
        let queue = queues.get(&slot).and_then(Weak::upgrade).unwrap_or_default();
        queues.insert(slot, Arc::downgrade(&queue));
        queue
    }
}

/// Groups the sections that lie near each other, each group with the range that covers it.
fn neighbours(mut wanted: Vec<Wanted>) -> Vec<(Range<u64>, Vec<Wanted>)> {
    wanted.sort_by_key(|(range, _)| range.start);
    let mut groups = Vec::<(Range<u64>, Vec<Wanted>)>::new();
    for next in wanted {
        match groups.last_mut() {
            Some((all, group)) if next.0.start <= all.end + SMALL_BYTES => {
                all.end = all.end.max(next.0.end);
                group.push(next);
            }
            _ => groups.push((next.0.clone(), vec![next])),
        }
    }
    groups
}

impl Queue {
    async fn deal(
        &self,
        Range { start, end }: Range<u64>,
        download: impl Future<Output = Result<Bytes>>,
        mut group: Vec<Wanted>,
    ) {
        let Ok(all) = download.await else { return };
        let is_covered = |(range, _): &mut Wanted| start <= range.start && range.end <= end;
        group.extend(self.wanted.lock().extract_if(.., is_covered));
        for (range, reader) in group {
            if let Some(wanted) =
                all.get((range.start - start) as usize..(range.end - start) as usize)
            {
                // A slice would keep the whole reply for as long as its reader waits for a core.
                let _ = reader.send(Bytes::copy_from_slice(wanted));
            }
        }
    }
}
