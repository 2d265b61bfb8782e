//! A promoted table is written, read, preheated and unpacked by several threads at once.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use futures::{FutureExt, future::try_join_all};
use treering_core::{KeySet, Signal, Tenant, Timestamp};

use super::*;

const BACKLOG: u64 = 100;
const WRITES: u64 = 40;

/// A table whose records are their positions in the log. It gives way to other threads before each change.
#[derive(Default)]
struct Positions {
    applied: Mutex<Vec<u64>>,
    /// The records that a write could find to be repeated.
    known: Mutex<BTreeSet<u64>>,
}

fn record_at(position: u64) -> Bytes {
    Bytes::copy_from_slice(&position.to_le_bytes())
}

fn position_of(record: &[u8]) -> u64 {
    u64::from_le_bytes(record.try_into().unwrap())
}

/// Each new record has the time of one in the backlog, from the last on, and so may repeat it.
fn twin_of(position: u64) -> u64 {
    if position < BACKLOG { position } else { 2 * BACKLOG - 1 - position }
}

fn time_of(position: u64) -> TimeRange {
    let time = Timestamp(twin_of(position) as i64);
    TimeRange::inclusive(time, time)
}

#[async_trait]
impl Table for Positions {
    async fn write(&self, part: Bytes, _: Bounds, log: &dyn Log) -> Result<Outcome> {
        let position = position_of(&part);
        log.append(part, time_of(position)).await?;
        let known = self.known.lock();
        let earlier = [twin_of(position), position - u64::from(position > BACKLOG)];
        assert!(earlier.iter().all(|each| known.contains(each)), "{position} misses {earlier:?}");
        Ok(Outcome::default())
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        self.remember(&record)?;
        self.applied.lock().push(position_of(&record));
        Ok(())
    }

    fn remember(&self, record: &Bytes) -> Result<()> {
        std::thread::yield_now();
        self.known.lock().insert(position_of(record));
        Ok(())
    }

    fn turn_follower(&self) -> bool {
        false
    }

    fn freeze(&self) {
        unreachable!("the test does not flush");
    }

    async fn flush(&self, _: u64, _: &FileWriter) -> Result<Vec<FileMeta>> {
        unreachable!("the test does not flush");
    }

    fn committed(&self, _: FileList, _: bool) {}

    async fn unflushed(&self, _: &Selection, _: &Query) -> Result<Bytes> {
        Ok(self.applied.lock().iter().flat_map(|position| position.to_le_bytes()).collect())
    }

    fn view(&self) -> Option<View> {
        Some(Arc::new(self.applied.lock().clone()))
    }

    fn memory_bytes(&self) -> usize {
        0
    }
}

/// A log whose slots are stored at once.
struct Applying(Deferred);

impl Log for Applying {
    fn append(&self, record: Bytes, _: TimeRange) -> Work {
        Box::pin(std::future::ready(self.0.apply(record)))
    }
}

/// Reads as a query on the owner does: through a view if there is one.
async fn read(table: &Deferred) -> Vec<u64> {
    if let Some(view) = table.view() {
        return view.downcast_ref::<Vec<u64>>().unwrap().clone();
    }
    let selection = Selection {
        signal: Signal::Logs,
        tenant: Tenant::default(),
        keys: KeySet::all(),
        time: TimeRange::ALL,
        filter: Bytes::new(),
    };
    let encoded = table.unflushed(&selection, &Query::default()).await.unwrap();
    encoded.chunks(size_of::<u64>()).map(position_of).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn a_read_during_unpacking_has_each_acknowledged_record_once_and_in_order() {
    for _ in 0..200 {
        let spawn = |_, work| tokio::spawn(work).map(|joined| joined.unwrap()).boxed();
        let table = Deferred::running_with(spawn, Arc::new(Positions::default()));
        for position in 0..BACKLOG {
            table.defer(Record {
                packed: Packed::compressed(&record_at(position)),
                time: time_of(position),
            });
        }
        table.inherit();
        let acknowledged = Arc::new(AtomicU64::new(BACKLOG));

        let log = Applying(table.clone());
        let progress = acknowledged.clone();
        let mut tasks = vec![tokio::spawn(async move {
            for position in BACKLOG..BACKLOG + WRITES {
                log.0.write(record_at(position), Bounds::ALL, &log).await.unwrap();
                progress.store(position + 1, SeqCst);
                tokio::task::yield_now().await;
            }
        })];
        let spare = table.clone();
        tasks.push(tokio::spawn(async move {
            spare.preheat(&Bytes::new()).await.unwrap();
            spare.tidy().await.unwrap();
        }));
        for _ in 0..3 {
            let table = table.clone();
            let acknowledged = acknowledged.clone();
            tasks.push(tokio::spawn(async move {
                for _ in 0..WRITES / 2 {
                    let due = acknowledged.load(SeqCst);
                    let found = read(&table).await;
                    let count = found.len() as u64;
                    assert!(count >= due && found.iter().copied().eq(0..count), "{due}: {found:?}");
                    tokio::task::yield_now().await;
                }
            }));
        }
        try_join_all(tasks).await.unwrap();
        assert_eq!(read(&table).await, Vec::from_iter(0..BACKLOG + WRITES));
    }
}
