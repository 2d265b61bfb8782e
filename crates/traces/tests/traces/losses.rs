//! Files that go missing, come back, are given up or expire, in a list that the test controls.

use std::sync::Arc;

use bytes::Bytes;
use object_store::{ObjectStoreExt, memory::InMemory, path::Path};
use treering_core::{
    Batch, DatabaseId, FileMeta, KeySet, Query, Result, Selection, Tenant, TimeRange, Timestamp,
};
use treering_engine::{Bounds, Databases, Engine, Job, Phase, Shard, Snapshot};
use treering_files::{Cache, Files};
use treering_traces::{Field, Filter, Reader, SpanBatch, SpanEngine};

use crate::support::*;

const INDEX: u8 = 2;
const FLUSHED: u8 = 3;
const SEGMENT: u8 = 4;

fn start_of(trace: u64) -> Timestamp {
    Timestamp((START + trace * SECOND / 1000) as i64)
}

#[derive(Clone, Default)]
struct Database {
    engine: SpanEngine,
    store: Arc<InMemory>,
    list: Vec<FileMeta>,
    sequence: u64,
}

#[async_trait::async_trait]
impl Databases for Database {
    async fn snapshots(&self, _: &Query, _: Selection) -> Result<Vec<Snapshot>> {
        Ok(vec![Snapshot {
            erased: Default::default(),
            is_purged: true,
            database: DatabaseId { epoch: 0, range: 0 },
            bounds: Bounds::ALL,
            files: self.files(),
            list: self.list.clone().into(),
            unflushed: Bytes::new(),
            view: None,
        }])
    }
}

impl Database {
    /// With an empty cache.
    fn files(&self) -> Files {
        Files::new(self.store.clone(), Cache::new(64 << 20), Path::default())
    }

    /// Each trace is one span, whose start is [`start_of`] it.
    async fn flush(&mut self, traces: std::ops::Range<u64>) {
        let service = format!("from-{}", traces.start);
        let spans = traces.map(|n| Single::new(&service, span(n, 1, start_of(n).0 as u64)));
        self.flush_spans(&Vec::from_iter(spans)).await;
    }

    async fn flush_spans(&mut self, spans: &[Single]) {
        let body = request(spans);
        let (batch, _) = SpanBatch::decode(Tenant::default(), body.into()).unwrap();
        let table = self.engine.open(self.files(), Arc::default()).await.unwrap();
        table.apply(batch.encode(&Vec::from_iter(0..batch.places().len() as u32), &[])).unwrap();
        table.freeze();
        self.sequence += 1;
        let out = self.files().writer(self.sequence.to_string());
        self.list.extend(table.flush(self.sequence, &out).await.unwrap());
    }

    async fn compact(&mut self, without: Option<&FileMeta>) {
        loop {
            let list = Vec::from_iter(self.list.iter().filter(|f| Some(*f) != without).cloned());
            let Some(job) = self.engine.plan(&list, Phase::Closed).pop() else { return };
            self.run(job).await;
        }
    }

    async fn run(&mut self, job: Job) {
        self.sequence += 1;
        let out = self.files().writer(self.sequence.to_string());
        let outputs = self.engine.compact(&job, &self.files(), &out).await.unwrap();
        self.list.retain(|file| !job.inputs.contains(file));
        self.list.extend(outputs);
    }

    fn of_kind(&self, kind: u8) -> Vec<FileMeta> {
        self.list.iter().filter(|file| file.kind == kind).cloned().collect()
    }

    async fn lose(&self, file: &FileMeta) {
        self.store.delete(&self.files().path(file)).await.unwrap();
    }

    fn reader(&self) -> Reader {
        let query = Query::default();
        let databases = Arc::new(self.clone());
        Reader::new(Shard { query, keys: KeySet::all(), databases })
    }

    async fn found(&self, traces: std::ops::Range<u64>) -> Result<usize> {
        let found = self.reader().traces(&Vec::from_iter(traces.map(trace_id))).await?;
        Ok(found.iter().filter(|trace| !trace.is_empty()).count())
    }

    async fn services(&self) -> usize {
        let reader = self.reader();
        let field = Field::service();
        reader.tag_values(TimeRange::ALL, &field, &Filter::All, 99).await.unwrap().len()
    }

    async fn verify(&self) -> Result<u64> {
        self.engine.verify(&self.files(), &self.list, Bounds::ALL).await
    }
}

#[tokio::test]
async fn an_index_file_that_compactions_went_on_without_is_merged_in_order_once_it_is_back() {
    for left_out in 0..2 {
        let engine = SpanEngine { index_file_entries: 1000, ..SpanEngine::default() };
        let mut database = Database { engine, ..Database::default() };
        database.flush(0..100_000).await;
        database.compact(None).await;
        let run = database.of_kind(INDEX);
        assert_eq!(run.len(), 2);
        database.engine = SpanEngine::default();
        database.flush(100_000..120_000).await;
        database.compact(Some(&run[left_out])).await;
        database.flush(120_000..140_000).await;
        database.compact(None).await;
        assert!(!database.list.contains(&run[left_out]));
        assert_eq!(database.found(0..140_000).await.unwrap(), 140_000);
        assert_eq!((database.verify().await.unwrap(), database.services().await), (140_000, 3));
    }
}

#[tokio::test]
async fn any_one_lost_file_fails_only_the_look_ups_of_its_own_traces() {
    let mut sound = Database::default();
    for first in [0, 100, 200] {
        sound.compact(None).await;
        sound.flush(first..first + 100).await;
    }
    sound.flush(300..400).await;
    for lost in &sound.list {
        let database = Database { store: Arc::new(sound.store.fork()), ..sound.clone() };
        database.lose(lost).await;
        let mut failed = 0;
        for trace in 0..500 {
            match database.found(trace..trace + 1).await {
                Ok(found) => assert_eq!(found, usize::from(trace < 400), "{lost:?}"),
                Err(error) => {
                    assert!(error.to_string().contains(&lost.name), "{error}");
                    failed += 1;
                }
            }
        }
        assert_eq!(failed, lost.records, "{lost:?}");
    }
}

#[tokio::test]
async fn a_flush_that_is_lost_with_every_index_fails_look_ups_and_hides_nothing() {
    let mut database = Database::default();
    database.flush(0..100).await;
    for file in database.of_kind(INDEX) {
        database.lose(&file).await;
    }
    let mut compacted = database.clone();
    compacted.compact(None).await;
    assert_eq!((compacted.verify().await.unwrap(), compacted.list.len()), (100, 2));

    database.lose(&database.of_kind(FLUSHED)[0]).await;
    for _ in 0..2 {
        assert!(database.found(0..1).await.is_err());
        let given_up = |file: &FileMeta| match file.kind {
            INDEX => database.engine.tombstone(file),
            _ => Some(file.clone()),
        };
        database.list = database.list.iter().filter_map(given_up).collect();
    }
}

#[tokio::test]
async fn giving_up_an_index_file_loses_no_trace_and_no_name() {
    for lost in 0..2 {
        let engine = SpanEngine { settled_bytes: 0, index_file_entries: 1000 };
        let mut database = Database { engine, ..Database::default() };
        database.flush(0..100_000).await;
        database.compact(None).await;
        let lost = database.of_kind(INDEX).remove(lost);
        database.lose(&lost).await;
        assert_eq!(database.services().await, 1);
        database.list.retain(|file| *file != lost);
        database.list.extend(engine.tombstone(&lost));
        for (count, services) in [(100_000, 1), (120_000, 2)] {
            assert_eq!(database.found(0..count + 9).await.unwrap() as u64, count);
            assert_eq!(database.verify().await.unwrap(), count);
            assert_eq!(database.services().await, services);
            database.flush(count..count + 20_000).await;
            database.compact(None).await;
        }
    }
}

/// So d01889f left it after an accepted loss, and so does a retention that was raised.
#[tokio::test]
async fn a_segment_that_has_outlived_its_oldest_index_is_still_found() {
    let mut database = Database::default();
    database.flush(0..100).await;
    database.compact(None).await;
    database.list.retain(|file| file.kind != INDEX);
    for (count, services) in [(100, 1), (200, 2)] {
        assert_eq!(database.found(0..300).await.unwrap() as u64, count);
        assert_eq!(
            (database.verify().await.unwrap(), database.services().await),
            (count, services)
        );
        database.flush(count..count + 100).await;
        database.compact(None).await;
    }
}

#[tokio::test]
async fn expired_spans_that_a_later_segment_keeps_are_found_if_the_floor_falls() {
    let engine = SpanEngine { settled_bytes: 0, ..SpanEngine::default() };
    let mut database = Database { engine, ..Database::default() };
    // The second flush has the oldest spans. Only the segments are merged.
    for first in [200, 0, 100] {
        database.flush(first..first + 100).await;
        database.run(engine.plan(&database.list, Phase::Closed).remove(0)).await;
    }
    database.run(SpanEngine::default().plan(&database.list, Phase::Closed).remove(0)).await;
    assert_eq!((database.of_kind(INDEX).len(), database.list.len()), (3, 4));
    for floor in [100, 250] {
        database.list = database.engine.expire(&database.list, start_of(floor));
        assert!(database.list.iter().all(|file| file.time.end > start_of(floor)));
        assert_eq!((database.found(0..300).await.unwrap(), database.services().await), (300, 3));
    }
    assert_eq!(database.engine.expire(&database.list, start_of(300)), []);
}

#[tokio::test]
async fn so_are_those_of_an_index_that_was_merged_around_a_flush() {
    let mut database = Database::default();
    for first in [0, 300, 100, 400] {
        database.flush(first..first + 100).await;
    }
    let jobs: [(u8, &[u64]); 6] = [
        (FLUSHED, &[1]),
        (FLUSHED, &[3]),
        (INDEX, &[1, 3]),
        (FLUSHED, &[2]),
        (FLUSHED, &[4]),
        (SEGMENT, &[3, 4]),
    ];
    // Only flushes have spares, and no look-up here needs one.
    database.list.retain(|file| file.kind == FLUSHED);
    for (kind, sequences) in jobs {
        let mut inputs = database.of_kind(kind);
        inputs.retain(|file| sequences.contains(&file.sequence));
        database.run(Job { inputs, detail: Bytes::new() }).await;
    }
    database.list = database.engine.expire(&database.list, start_of(200));
    assert_eq!(database.found(100..200).await.unwrap(), 100);
}

#[tokio::test]
async fn files_are_rewritten_without_their_expired_spans_and_names() {
    // Each trace is a chain through a service for each of its times, so parents are ranked.
    let chain = |trace: u64| {
        (1..=4).map(move |id: u64| {
            let mut link = span(trace, id, start_of(trace % 2 * 1000 + id * 100).0 as u64);
            link.parent_span_id = if id > 1 { (id - 1).to_be_bytes().into() } else { Vec::new() };
            Single::new(&format!("at-{}", link.start_time_unix_nano), link)
        })
    };
    let floor = start_of(1300);
    let mut database = Database::default();
    database.flush_spans(&Vec::from_iter((0..50).flat_map(chain))).await;
    database.compact(None).await;
    database.flush_spans(&Vec::from_iter((50..100).flat_map(chain))).await;
    while let Some(job) = database.engine.plan_expiry(&database.list, floor).pop() {
        database.run(job).await;
    }
    assert!(database.list.iter().all(|file| file.time.start >= floor));
    for _ in 0..2 {
        assert_eq!((database.verify().await.unwrap(), database.services().await), (100, 2));
        for trace in 0..100 {
            let found = database.reader().decoded_traces(&[trace_id(trace)]).await.unwrap();
            let mut found = split(found.concat());
            found.sort_by_key(|single| single.span().start_time_unix_nano);
            assert!(found.into_iter().eq(chain(trace).skip(if trace % 2 == 1 { 2 } else { 4 })));
        }
        database.compact(None).await;
    }
}

/// As d01889f left the list when it gave up the second and third of four indexes.
async fn without_later_indexes() -> Database {
    let engine = SpanEngine { settled_bytes: 0, ..SpanEngine::default() };
    let mut database = Database { engine, ..Database::default() };
    for first in [0, 100, 200, 300] {
        database.flush(first..first + 100).await;
        database.run(engine.plan(&database.list, Phase::Closed).remove(0)).await;
    }
    let indexes = database.of_kind(INDEX);
    database.list.retain(|file| !indexes[1..3].contains(file));
    database
}

#[tokio::test]
async fn a_tombstone_for_the_times_before_an_upgrade_spares_later_segments() {
    let mut database = without_later_indexes().await;
    assert_eq!(database.engine.tombstone_of_any(&database.list, start_of(0)), None);
    database.list.extend(database.engine.tombstone_of_any(&database.list, start_of(300)));
    assert_eq!(database.found(0..400).await.unwrap(), 400);
    database.lose(&database.of_kind(SEGMENT)[3]).await;
    assert_eq!(database.found(0..300).await, Ok(300));
}

#[tokio::test]
async fn one_tombstone_stands_for_any_later_indexes_that_left_none() {
    for engine in [None, Some(SpanEngine::default())] {
        let mut database = without_later_indexes().await;
        if let Some(engine) = engine {
            database.engine = engine;
            database.compact(None).await;
        }
        assert_eq!(database.found(0..400).await.unwrap(), 200);
        database.list.extend(database.engine.tombstone_of_any(&database.list, Timestamp::MAX));
        assert_eq!((database.found(0..400).await.unwrap(), database.services().await), (400, 4));
        assert_eq!(database.verify().await.unwrap(), 400);
    }
}

/// Every segment from before an upgrade from 0.4.0 or earlier gets this tombstone.
#[tokio::test]
#[should_panic(expected = "a new trace needs the lost segment")]
async fn known_issue_a_needless_tombstone_lets_a_lost_segment_fail_no_new_trace() {
    let mut database = Database::default();
    database.flush(0..100).await;
    database.compact(None).await;
    database.list.extend(database.engine.tombstone_of_any(&database.list, Timestamp::MAX));
    database.lose(&database.of_kind(SEGMENT)[0]).await;
    database.flush(100..200).await;
    assert_eq!(database.found(100..200).await, Ok(100), "a new trace needs the lost segment");
}

#[tokio::test]
async fn fsck_names_a_segment_that_was_merged_since_unless_what_no_index_has_is_expired() {
    let mut database = without_later_indexes().await;
    database.engine = SpanEngine::default();
    database.compact(None).await;
    let ([segment], files) = (&database.of_kind(SEGMENT)[..], database.files()) else { panic!() };
    let verify = |floor| database.engine.verify_at(&files, &database.list, Bounds::ALL, floor);
    assert!(verify(start_of(299)).await.unwrap_err().to_string().contains(&segment.name));
    assert_eq!(verify(start_of(300)).await.unwrap(), 400);
    let missing = database.engine.missing_tombstone(&files, &database.list, segment).await;
    database.list.extend(missing.unwrap());
    assert_eq!(
        (database.found(0..400).await.unwrap(), database.verify().await.unwrap()),
        (400, 400)
    );
}

#[tokio::test]
async fn one_segment_that_fsck_names_gives_the_tombstone_that_all_such_lack() {
    let mut database = without_later_indexes().await;
    database.compact(None).await;
    let said = database.verify().await.unwrap_err().to_string();
    let mut needy = Vec::new();
    for file in &database.list {
        let missing =
            database.engine.missing_tombstone(&database.files(), &database.list, file).await;
        needy.extend(missing.unwrap().map(|missing| (file.name.clone(), missing)));
    }
    assert!(
        needy.len() == 2 && said.contains(&needy[0].0) && said.contains("accept-loss"),
        "{said}"
    );
    database.list.push(needy.remove(0).1);
    for engine in [database.engine, SpanEngine::default()] {
        database.engine = engine;
        database.compact(None).await;
        assert_eq!((database.found(0..400).await.unwrap(), database.services().await), (400, 4));
        assert_eq!(database.verify().await.unwrap(), 400);
    }
    assert_eq!(database.engine.expire(&database.list, start_of(400)), []);
}
