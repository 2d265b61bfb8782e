//! Series that end: what they stop costing, and that late samples still find them.

use std::ops::Range;

use treering_core::{FileList, Matcher, Reason, Tenant, TimeRange, Timestamp};
use treering_engine::{Engine, Phase, Table, local::Local};
use treering_metrics::MetricsEngine;

use crate::{Row, durability::Stepped, float, labels, local, millis, read, read_all, shard, write};

pub const HOUR_MS: i64 = 3_600_000;

pub fn scrape(pods: Range<i64>, time_ms: i64, value: f64) -> Vec<Row> {
    pods.map(|pod| (labels(&format!("m{},pod={pod}", pod % 3)), time_ms, float(value))).collect()
}

/// Each hour, half of the pods are replaced.
fn pods_at(hour: i64) -> Range<i64> {
    hour * 1000..hour * 1000 + 2000
}

async fn churn(local: &Local, hours: Range<i64>) {
    for hour in hours {
        assert!(write(local, &scrape(pods_at(hour), hour * HOUR_MS, 1.0)).await.is_empty());
        local.flush().await.unwrap();
        local.compact(Phase::Live).await.unwrap();
    }
}

#[tokio::test]
async fn takeovers_and_recent_queries_read_only_living_series() {
    let local = local().await;
    churn(&local, 0..100).await;
    let label_bytes = |living: bool| {
        let files = local.list().into_iter().filter(|file| file.records == 0);
        files.filter(|f| (f.time == TimeRange::ALL) == living).map(|f| f.size).sum::<u64>()
    };
    assert!(label_bytes(true) * 15 < label_bytes(false));

    let shard = shard(&local.cold(), &Tenant::default());
    let recent = millis(98 * HOUR_MS + HOUR_MS / 2, 99 * HOUR_MS);
    let answer = read(&shard, &[Matcher::equal("pod", "99500")], recent).await.unwrap();
    assert_eq!(answer.len(), 1);
    assert!(shard.query.stats().bytes_fetched < label_bytes(false) / 4);

    local.reopen().await.unwrap();
    churn(&local, 100..104).await;
    assert_eq!(local.verify().await.unwrap(), 104 * 2000);
}

#[tokio::test]
async fn a_late_sample_of_an_ended_series_is_a_repeat_a_conflict_or_new() {
    let local = local().await;
    churn(&local, 0..20).await;
    for round in 0..3 {
        assert!(write(&local, &scrape(pods_at(3), 3 * HOUR_MS, 1.0)).await.is_empty());
        let refusals = write(&local, &scrape(pods_at(3), 3 * HOUR_MS, 2.0)).await;
        assert!(refusals.iter().map(|r| (r.reason, r.count)).eq([(Reason::Conflict, 2000)]));
        assert!(write(&local, &scrape(pods_at(3), 3 * HOUR_MS - 1, 2.0)).await.is_empty());
        churn(&local, 20 + 4 * round..24 + 4 * round).await;
        local.reopen().await.unwrap();
    }
    assert_eq!(local.verify().await.unwrap(), 33 * 2000);
    let times = read_all(&local).await.remove(&labels("m0,pod=3000")).unwrap().into_keys();
    assert!(times.eq([2 * HOUR_MS, 3 * HOUR_MS - 1, 3 * HOUR_MS]));
}

pub async fn store(database: &Stepped, rows: &[Row]) {
    let write = database.start(rows);
    database.store_next();
    assert!(write.await.unwrap().refusals.is_empty());
}

pub async fn flush(database: &Stepped, sequence: i64) {
    database.table.freeze();
    database.table.committed(database.list_flush(sequence as u64).await, true);
}

#[tokio::test]
async fn a_writers_memory_follows_its_active_series_and_outlasts_retention() {
    let database = Stepped::new().await;
    let mut sizes = Vec::new();
    for hour in 0..60 {
        store(&database, &scrape(pods_at(hour), hour * HOUR_MS, 1.0)).await;
        flush(&database, hour).await;
        sizes.push(database.table.memory_bytes());
    }
    // Each hour's series leave the size a few hundred bytes above a floor, which must not rise.
    let early_bytes = sizes[5];
    let most_bytes = sizes[5] * 101 / 100;
    assert!(sizes[30..].iter().any(|&bytes| bytes <= early_bytes), "{sizes:?}");
    assert!(sizes.iter().all(|&bytes| bytes <= most_bytes), "{sizes:?}");

    let engine = MetricsEngine::default();
    let mut list = database.list.lock().to_vec();
    let job = engine.plan(&list, Phase::Live).pop().unwrap();
    list.retain(|file| !job.inputs.contains(file));
    let out = database.files.writer("retired".into());
    list.extend(engine.compact(&job, &database.files, &out).await.unwrap());
    list.retain(|file| file.records > 0 || file.time.end > Timestamp::from_millis(70 * HOUR_MS));
    let bounds = treering_engine::Bounds::ALL;
    assert_eq!(engine.verify(&database.files, &list, bounds).await.unwrap(), 60 * 2000);
    let successor = engine.open(database.files.clone(), list.into()).await.unwrap();
    assert!(successor.memory_bytes() <= most_bytes);
}

#[tokio::test]
async fn a_series_that_came_back_survives_a_crash_before_its_end_was_flushed() {
    let database = Stepped::new().await;
    store(&database, &scrape(0..2, 0, 1.0)).await;
    flush(&database, 1).await;
    let list: FileList = database.list.lock().clone();
    let mut log = Vec::new();
    for (pod, hour) in [(1, 5), (0, 6)] {
        let _write = database.start(&scrape(pod..pod + 1, hour * HOUR_MS, 1.0));
        log.push(database.waiting.lock()[0].0.clone());
        database.store_next();
        if pod == 1 {
            database.table.freeze();
        }
    }
    assert!(log[1].windows(3).any(|text| text == b"pod"), "the series was registered again");
    let before = database.read().await.unwrap();

    let successor = Stepped::open(database.files.clone(), list).await;
    let table: &dyn Table = &*successor.table;
    log.into_iter().for_each(|record| table.apply(record).unwrap());
    for sequence in 2..4 {
        let conflict = crate::durability::part(&scrape(0..1, 0, 2.0));
        let outcome = table.write(conflict, treering_engine::Bounds::ALL, &*successor).await;
        assert_eq!(outcome.unwrap().refusals.count(), 1);
        assert_eq!(successor.read().await.unwrap(), before);
        flush(&successor, sequence).await;
    }
    let list = successor.list.lock().clone();
    assert_eq!(Stepped::open(database.files.clone(), list).await.read().await.unwrap(), before);
}

#[tokio::test]
async fn an_explosion_refuses_only_its_tenants_new_series_and_leaves_memory_for_all() {
    const TABLE_BYTES: usize = 8 << 20;
    const LIMIT: i64 = TABLE_BYTES as i64 / 256;
    let engine = MetricsEngine::new(treering_metrics::SeriesLimit::new(TABLE_BYTES as u64, None));
    let mut database = Stepped::new().await;
    let table = engine.open(database.files.clone(), FileList::default()).await.unwrap();
    std::sync::Arc::get_mut(&mut database).unwrap().table = table;
    let refused = async |tenant: &str, pods: Range<i64>, time_ms| {
        let rows = Vec::from_iter(0..(pods.end - pods.start) as u32);
        let batch = crate::batch(&Tenant::new(tenant).unwrap(), &scrape(pods, time_ms, 1.0));
        let part = treering_core::Batch::encode(&batch, &rows, &rows);
        let mut write = database.table.write(part, treering_engine::Bounds::ALL, &*database);
        let outcome = match futures::poll!(&mut write) {
            std::task::Poll::Ready(outcome) => outcome,
            std::task::Poll::Pending => {
                database.store_next();
                write.await
            }
        };
        outcome.unwrap().refusals.count() as i64
    };
    let mut total = 0;
    for round in 0..10 {
        total += refused("offender", round * 10_000..(round + 1) * 10_000, round + 1).await;
        flush(&database, round).await;
        assert!(database.table.memory_bytes() < TABLE_BYTES / 3);
    }
    assert_eq!(total, 100_000 - LIMIT);
    assert_eq!(refused("offender", 0..100, 20).await, 0, "its known series go on");
    assert_eq!(refused("quiet", 0..5000, 20).await, 0);
    flush(&database, 10).await;
    assert_eq!(
        refused("offender", 200_000..210_000, 2 * HOUR_MS).await,
        0,
        "its old ones have ended"
    );
}

#[tokio::test]
async fn expiry_rewrites_mixed_files_without_exactly_the_samples_before_the_floor() {
    let database = Stepped::new().await;
    let engine = MetricsEngine::default();
    for (sequence, hours) in [(1, 0..10), (2, 10..12)] {
        for hour in hours {
            let wait = (labels("wait"), hour * HOUR_MS, crate::histogram(1.0, &[hour as f64]));
            store(&database, &[scrape(pods_at(hour), hour * HOUR_MS, 1.0), vec![wait]].concat())
                .await;
        }
        flush(&database, sequence).await;
    }
    let mut expected = database.read().await.unwrap();
    let mut list = database.list.lock().to_vec();
    for (floor_nanos, first_hour) in [(0, 4), (1, 5)] {
        let floor = Timestamp::from_millis(4 * HOUR_MS).plus_nanos(floor_nanos);
        let jobs = engine.plan_expiry(&list, floor);
        assert_eq!(jobs.iter().filter(|job| job.inputs[0].records > 0).count(), 2);
        for job in jobs {
            let out = database.files.writer(format!("expired.{}", job.inputs[0].name));
            let outputs = engine.compact(&job, &database.files, &out).await.unwrap();
            assert!(outputs.iter().all(|file| (file.sequence, file.level) == (1, 0)));
            list.retain(|file| !job.inputs.contains(file));
            list.extend(outputs);
        }
        assert!(engine.plan_expiry(&list, floor).is_empty());
        expected.retain(|_, samples| {
            samples.retain(|&time_ms, _| time_ms >= first_hour * HOUR_MS);
            !samples.is_empty()
        });
        let successor = Stepped::open(database.files.clone(), list.clone().into()).await;
        assert!(successor.read().await.unwrap() == expected);
        let verified = engine.verify(&database.files, &list, treering_engine::Bounds::ALL).await;
        assert_eq!(verified.unwrap(), (12 - first_hour as u64) * 2001);
    }
}
