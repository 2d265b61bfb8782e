//! What a table shows and answers while records wait for the log.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, channel::oneshot, future::BoxFuture};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use treering_core::{
    Batch, DatabaseId, Erased, Error, FileList, Key, KeyRange, KeySet, Query, Result, Selection,
    Tenant, TimeRange,
};
use treering_engine::{Bounds, Databases, Engine, Log, Outcome, Shard, Snapshot, Table};
use treering_files::{Cache, Files};
use treering_metrics::MetricsEngine;

use crate::{Answer, Row, batch, float, labels, millis, read};

/// One database whose records become durable only when the test says so.
pub struct Stepped {
    pub table: Arc<dyn Table>,
    pub files: Files,
    pub list: Mutex<FileList>,
    pub waiting: Mutex<VecDeque<(Bytes, oneshot::Sender<Result<()>>)>>,
    pub epoch: u32,
    /// What its snapshots say has been purged.
    pub purged: Mutex<Erased>,
    bounds: Mutex<Bounds>,
}

impl Log for Stepped {
    fn append(&self, record: Bytes, _: treering_core::TimeRange) -> BoxFuture<'static, Result<()>> {
        let (sender, receiver) = oneshot::channel();
        self.waiting.lock().push_back((record, sender));
        receiver.map(|reply| reply.unwrap_or(Err(Error::Unavailable("fenced".into())))).boxed()
    }

    fn database(&self) -> DatabaseId {
        DatabaseId { epoch: self.epoch, range: 0 }
    }
}

#[async_trait::async_trait]
impl Databases for Stepped {
    async fn snapshots(&self, _: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        let unflushed = self.table.unflushed(&selection, &Default::default()).await?;
        Ok(vec![Snapshot {
            erased: self.purged.lock().clone(),
            is_purged: true,
            database: DatabaseId { epoch: 0, range: 0 },
            bounds: *self.bounds.lock(),
            files: self.files.clone(),
            unflushed,
            view: None,
            list: self.list.lock().clone(),
        }])
    }
}

pub fn part(rows: &[Row]) -> Bytes {
    let all: Vec<_> = (0..rows.len() as u32).collect();
    batch(&Tenant::default(), rows).encode(&all, &all)
}

impl Stepped {
    pub async fn new() -> Arc<Self> {
        let files = Files::new(Arc::new(InMemory::new()), Cache::new(1 << 28), "db".into());
        Self::open(files, FileList::default()).await
    }

    pub async fn open(files: Files, list: FileList) -> Arc<Self> {
        Self::of(&MetricsEngine::default(), files, list).await
    }

    pub async fn of(engine: &MetricsEngine, files: Files, list: FileList) -> Arc<Self> {
        let table = engine.open(files.clone(), list.clone()).await.unwrap();
        let list = Mutex::new(list);
        let waiting = Mutex::default();
        Arc::new(Self {
            table,
            files,
            list,
            waiting,
            epoch: 0,
            purged: Mutex::default(),
            bounds: Mutex::new(Bounds::ALL),
        })
    }

    /// Starts a write, which must then be waiting for the log.
    pub fn start(&self, rows: &[Row]) -> BoxFuture<'_, Result<Outcome>> {
        let mut write = self.table.write(part(rows), Bounds::ALL, self);
        assert!((&mut write).now_or_never().is_none());
        write
    }

    pub fn store_next(&self) {
        let (record, sender) = self.waiting.lock().pop_front().unwrap();
        let _ = sender.send(self.table.apply(record));
    }

    /// Writes the frozen records and shows them to readers, but does not yet tell the table.
    pub async fn list_flush(&self, sequence: u64) -> FileList {
        let added = self.table.flush(sequence, &self.files.writer(sequence.to_string())).await;
        let mut list = self.list.lock();
        *list = treering_engine::with_flushed(&list, added.unwrap(), &sequence.to_string());
        list.clone()
    }

    pub async fn read(self: &Arc<Self>) -> Result<Answer> {
        let shard = Shard { query: Query::default(), keys: KeySet::all(), databases: self.clone() };
        read(&shard, &[], TimeRange::ALL).await
    }

    async fn count(self: &Arc<Self>) -> usize {
        self.read().await.unwrap().values().map(|samples| samples.len()).sum()
    }
}

fn row(series: &str, time_ms: i64, value: f64) -> [Row; 1] {
    [(labels(series), time_ms, float(value))]
}

#[tokio::test]
async fn repeats_and_conflicts_are_answered_only_once_the_original_is_durable() {
    let database = Stepped::new().await;
    let writes = [1.0, 1.0, 2.0].map(|value| database.start(&row("up", 5, value)));
    assert_eq!(database.count().await, 0);
    (0..3).for_each(|_| database.store_next());
    let outcomes = futures::future::try_join_all(writes).await.unwrap();
    assert!(outcomes.iter().map(|outcome| outcome.refusals.count()).eq([0, 0, 1]));
    assert_eq!(database.read().await.unwrap()[&labels("up")][&5], float(1.0));
}

#[tokio::test]
async fn a_repeat_fails_if_its_original_is_never_stored() {
    let database = Stepped::new().await;
    let writes = [1.0, 1.0].map(|value| database.start(&row("up", 5, value)));
    database.waiting.lock().clear();
    assert!(futures::future::join_all(writes).await.iter().all(Result::is_err));
    assert_eq!(database.count().await, 0);
}

#[tokio::test]
async fn a_flush_takes_only_durable_records_and_readers_see_each_once_throughout() {
    let database = Stepped::new().await;
    let rows = [row("up", 1, 1.0), row("up", 2, 1.0), row("down", 2, 1.0)];
    let _writes = rows.each_ref().map(|rows| database.start(rows));
    database.store_next();
    database.table.freeze();
    assert_eq!(database.count().await, 1);
    database.store_next();
    let list = database.list_flush(1).await;
    assert_eq!(list.iter().map(|file| file.records).sum::<u64>(), 1);
    assert_eq!(database.count().await, 2);
    database.table.committed(list, true);
    database.store_next();
    assert_eq!(database.count().await, 3);

    database.bounds.lock().time = millis(2, 100);
    assert_eq!(database.count().await, 2, "what lies below the floor is hidden");
}

#[tokio::test]
async fn a_part_outside_the_bounds_stores_nothing() {
    let database = Stepped::new().await;
    let rows = [row("up", 1, 1.0), row("up", 9, 1.0)].concat();
    let other_keys = Bounds { keys: KeyRange::new(Key(0), Key(1)), ..Bounds::ALL };
    for bounds in [other_keys, Bounds { time: millis(0, 5), ..Bounds::ALL }] {
        let outcome = database.table.write(part(&rows), bounds, &*database).await;
        assert!(matches!(outcome, Err(Error::Stale(_))));
    }
    assert!(database.waiting.lock().is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racing_writers_agree_on_one_value_while_flushes_and_compactions_run() {
    const SERIES: i64 = 20;
    const TICKS: i64 = 400;
    let local = crate::local().await;
    let writers = (0..3).map(|writer| {
        let local = local.clone();
        tokio::spawn(async move {
            let mut accepted = 0;
            for tick in 0..TICKS {
                // Each writer takes the times in its own order.
                let time_ms = tick * [1, 3, 7][writer] % TICKS;
                let rows = (0..SERIES).flat_map(|n| row(&format!("m{n}"), time_ms, writer as f64));
                accepted +=
                    SERIES as u64 - crate::write(&local, &Vec::from_iter(rows)).await.count();
                tokio::task::yield_now().await;
            }
            accepted
        })
    });
    let writers: Vec<_> = writers.collect();
    while !writers.iter().all(|writer| writer.is_finished()) {
        local.flush().await.unwrap();
        local.compact(treering_engine::Phase::Live).await.unwrap();
    }
    let answer = crate::read_all(&local).await;
    let mut total = 0;
    for (writer, task) in writers.into_iter().enumerate() {
        let values = answer.values().flat_map(|samples| samples.values());
        let stored = values.filter(|&value| *value == float(writer as f64)).count() as u64;
        assert_eq!(task.await.unwrap(), stored);
        total += stored;
    }
    assert_eq!(total, (SERIES * TICKS) as u64);
}

#[tokio::test]
async fn a_flushed_series_costs_the_writer_little_memory() {
    const SERIES: usize = 50_000;
    let database = Stepped::new().await;
    let series = (0..SERIES).map(|n| format!("m{},pod={n:0>200}", n % 100));
    let rows: Vec<_> = series.flat_map(|series| row(&series, 1, 1.0)).collect();
    let _write = database.start(&rows);
    database.store_next();
    assert!(database.table.memory_bytes() > 200 * SERIES);
    database.table.freeze();
    database.table.committed(database.list_flush(1).await, true);
    assert!(database.table.memory_bytes() < 75 * SERIES);
}

#[tokio::test]
async fn new_series_take_little_of_the_log_and_replay() {
    let series = (0..1000).map(|n| format!("m{},pod={:x>200}", n % 50, n / 50));
    let rows: Vec<_> = series.flat_map(|series| row(&series, 1, 1.0)).collect();
    let database = Stepped::new().await;
    let successor = Stepped::new().await;
    let _write = database.start(&rows);
    let record = database.waiting.lock()[0].0.clone();
    // As the cluster stores it.
    assert!(zstd::bulk::compress(&record, 1).unwrap().len() < 40 * rows.len());
    assert!(successor.table.apply(record.slice(..record.len() - 3)).is_err());
    successor.table.apply(record.clone()).unwrap();
    assert_eq!(successor.count().await, rows.len());
}

#[tokio::test]
async fn records_of_format_1_replay_and_their_series_go_on_under_shared_ordinals() {
    use treering_core::varint;
    let mut entries = Vec::new();
    let names = ["up", "down"];
    for name in names {
        let series = batch(&Tenant::default(), &row(name, 5, 0.0));
        let id = (series.places()[0].0.0 & !0xffff_ffff).to_le_bytes();
        let mut stored = String::new();
        treering_core::Labels::pack(&mut stored, "", Tenant::default().as_str());
        entries.extend([&[1][..], &id, &[10]].concat());
        varint::put_bytes(&mut entries, (stored + labels(name).packed()).as_bytes());
        // 5 ms and 3 more than the float before.
        entries.extend([&[2][..], &id, &[0x11, 10, 6]].concat());
    }
    entries.extend([0; 9]);
    let mut compressed = vec![2];
    varint::put(&mut compressed, entries.len() as u64);
    compressed.extend(lz4_flex::compress(&entries));
    for record in [[&[1], &entries[..]].concat(), compressed].map(Bytes::from) {
        let first = Stepped::new().await;
        let second = Stepped::new().await;
        assert!(first.table.apply(record.slice(..record.len() - 3)).is_err());
        first.table.apply(record.clone()).unwrap();
        let _write = first.start(&names.map(|name| row(name, 20, name.len() as f64)).concat());
        second.table.apply(record).unwrap();
        second.table.apply(first.waiting.lock()[0].0.clone()).unwrap();
        let answer = second.read().await.unwrap();
        assert_eq!(answer[&labels("up")], [(5, float(3.0)), (20, float(2.0))].into());
        assert_eq!(answer[&labels("down")], [(10, float(6.0)), (20, float(4.0))].into());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_read_of_unflushed_samples_misses_none_while_rows_are_frozen_and_flushed() {
    const SERIES: usize = 100_000;
    let database = Stepped::new().await;
    let series: Vec<_> = (0..SERIES).map(|pod| labels(&format!("up,pod={pod}"))).collect();
    for scrape in 1..=3 {
        let rows: Vec<_> =
            series.iter().map(|labels| (labels.clone(), scrape, float(1.0))).collect();
        let _write = database.start(&rows);
        database.store_next();
    }
    let reader = database.clone();
    let counted = tokio::spawn(async move { reader.count().await });
    let mut sequence = 0;
    while !counted.is_finished() {
        sequence += 1;
        database.table.freeze();
        database.table.committed(database.list_flush(sequence).await, true);
    }
    assert_eq!(counted.await.unwrap(), 3 * SERIES);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeated_selector_finds_every_series_that_was_acknowledged_before_it() {
    const BATCH: usize = 600;
    let local = crate::local().await;
    let acknowledged = Arc::new(Mutex::new(0));
    let writer = local.clone();
    let count = acknowledged.clone();
    let writes = tokio::spawn(async move {
        for round in 0..40 {
            let pods = round * BATCH..(round + 1) * BATCH;
            let rows = pods.flat_map(|pod| row(&format!("up,code={},pod={pod}", pod % 3), 1, 1.0));
            crate::write(&writer, &Vec::from_iter(rows)).await;
            *count.lock() += BATCH;
            if round % 16 == 15 {
                writer.flush().await.unwrap();
            }
            tokio::task::yield_now().await;
        }
    });
    let matcher = |op, value| treering_core::Matcher::new("code", op, value).unwrap();
    use treering_core::MatchOp::{Equal, NotEqual, Regex};
    let selectors =
        [(matcher(Equal, "1"), 1), (matcher(Regex, "[12]"), 2), (matcher(NotEqual, "1"), 2)];
    let mut is_last = false;
    while !std::mem::replace(&mut is_last, writes.is_finished()) {
        for (matcher, thirds) in &selectors {
            let before = *acknowledged.lock();
            let shard = crate::shard(&local, &Tenant::default());
            let answer = read(&shard, std::slice::from_ref(matcher), TimeRange::ALL).await.unwrap();
            assert!(answer.keys().all(|labels| matcher.matches_labels(&labels.iter())));
            assert!(answer.len() >= before / 3 * thirds, "{} of {before}", answer.len());
        }
    }
    writes.await.unwrap();
}

/// Two series in 2^32 share the bits that name them in a part.
#[tokio::test]
async fn series_that_share_a_prefix_of_their_hashes_are_never_confused() {
    let named = |pod: usize| row(&format!("up,pod={pod}"), 1, 0.0)[0].0.clone();
    let without_labels = |rows: &[Row]| {
        batch(&Tenant::default(), rows).encode(&Vec::from_iter(0..rows.len() as u32), &[])
    };
    // The prefix follows the tenant and two counts.
    let at = Tenant::default().as_str().len() + 3;
    let mut seen = std::collections::HashMap::new();
    let prefix_of = |pod| without_labels(&[(named(pod), 1, float(0.0))]).slice(at..at + 4);
    let twins = (0..).find_map(|pod| seen.insert(prefix_of(pod), pod).map(|other| [other, pod]));
    let rows = |order: &[usize], time_ms| -> Vec<Row> {
        order.iter().map(|&n| (named(twins.unwrap()[n]), time_ms, float(n as f64))).collect()
    };

    let database = Stepped::new().await;
    crate::churn::store(&database, &rows(&[0], 1)).await;
    let unknown = database.table.write(without_labels(&rows(&[1], 2)), Bounds::ALL, &*database);
    assert_eq!(unknown.await.unwrap().incomplete, [0]);
    crate::churn::store(&database, &rows(&[1], 1)).await;
    for (time_ms, order) in (2..).zip([[0, 1], [1, 0]]) {
        let mut write =
            database.table.write(without_labels(&rows(&order, time_ms)), Bounds::ALL, &*database);
        assert!((&mut write).now_or_never().is_none(), "no labels are asked for");
        database.store_next();
    }
    let answer = database.read().await.unwrap();
    for (twin, pod) in twins.unwrap().into_iter().enumerate() {
        assert!(answer[&named(pod)].values().eq(&[(); 3].map(|()| float(twin as f64))));
    }
}

#[tokio::test]
async fn a_repeat_waits_until_the_log_has_answered_for_its_original() {
    let database = Stepped::new().await;
    let original = database.start(&row("up", 5, 1.0));
    // A database tells its cached results of a record after it has applied it.
    let (record, sender) = database.waiting.lock().pop_front().unwrap();
    database.table.apply(record).unwrap();
    let repeat = database.start(&row("up", 5, 1.0));
    sender.send(Ok(())).unwrap();
    database.store_next();
    futures::try_join!(original, repeat).unwrap();

    let late = database.table.write(part(&row("up", 5, 1.0)), Bounds::ALL, &*database);
    assert!(late.now_or_never().unwrap().unwrap().refusals.is_empty());
}
