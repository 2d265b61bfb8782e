//! What files must do beyond giving the right lines: stay cheap to read, and show their damage.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use object_store::{ObjectStoreExt, memory::InMemory};
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{
    Batch, Error, Labels, LabelsRef, Matcher, Query, Result, SERVICE_NAME, Sink, Tenant, TimeRange,
    Timestamp,
};
use treering_engine::{Bounds, Engine, Log, Phase, Table, local::Local};
use treering_files::{Cache, Files};
use treering_logs::{
    LogBatch, LogBatchBuilder, LogEngine, Order, Prefilter, Select, scan, volumes,
};

fn trace_id(number: i64) -> String {
    format!("{:032x}", StdRng::seed_from_u64(number as u64).random::<u128>())
}

fn batch(lines: impl IntoIterator<Item = (i64, String)>) -> Arc<LogBatch> {
    let mut builder = LogBatchBuilder::new(&Tenant::default());
    builder.stream(Labels::from_pairs([(SERVICE_NAME, "cart")]).iter());
    for (time, line) in lines {
        builder.push(Timestamp(time), &line, LabelsRef::default());
    }
    Arc::new(builder.finish())
}

fn requests(numbers: Range<i64>) -> Arc<LogBatch> {
    batch(numbers.map(|n| (n, format!("served in {}ms trace_id={}", n * n % 977, trace_id(n)))))
}

async fn stored(flushes: impl IntoIterator<Item = Arc<LogBatch>>) -> Local {
    let local = Local::new(Arc::new(LogEngine::default())).await.unwrap();
    for batch in flushes {
        local.write(batch).await.unwrap();
        local.flush().await.unwrap();
    }
    local
}

async fn lines_with(local: &Local, query: &Query, text: &str) -> Result<Vec<String>> {
    let prefilter = Prefilter::Contains(text.into());
    let select = Select { prefilter, ..Select::all(Vec::new(), TimeRange::ALL) };
    let mut lines = Vec::new();
    for unit in scan(&local.cold().shard(query), select, Order::OldestFirst).await?.units {
        for block in unit.read().await? {
            let block = block?;
            lines.extend((0..block.times().len()).map(|row| block.line(row).to_owned()));
        }
    }
    Ok(lines)
}

#[tokio::test]
async fn a_thousand_equal_lines_count_a_thousand_however_often_they_are_resent() {
    let equal = batch((0..1000).map(|_| (7, "tick".to_owned())));
    let local = stored([equal.clone(), equal.clone()]).await;
    for phase in [Phase::Live, Phase::Closed] {
        local.compact(phase).await.unwrap();
        local.write(equal.clone()).await.unwrap();
        let sizes = volumes(&local.shard(&Query::default()), &[], TimeRange::ALL).await.unwrap();
        assert_eq!((sizes[0].entries, sizes[0].line_bytes), (1000, 4000));
    }
}

#[tokio::test]
async fn lines_of_one_instant_keep_the_order_they_were_sent_in() {
    let trace = ["panic: oops", "at main", "at boot", "at main"];
    let local = stored([batch(trace.map(|line| (7, line.to_owned())))]).await;
    local.compact(Phase::Closed).await.unwrap();
    assert_eq!(lines_with(&local, &Query::default(), "").await.unwrap(), trace);
}

#[tokio::test]
async fn counts_and_searches_for_ids_read_a_small_share_of_a_file() {
    let local = stored((0..60).map(|flush| requests(flush * 5000..(flush + 1) * 5000))).await;
    local.compact(Phase::Closed).await.unwrap();
    let size: u64 = local.list().iter().map(|file| file.size).sum();

    let query = Query::default();
    let sizes = volumes(&local.cold().shard(&query), &[], TimeRange::ALL).await.unwrap();
    assert_eq!((sizes[0].entries, query.stats().requests), (300_000, 1));

    let id = trace_id(123_456);
    // The filter of a second block also passes this part of the id.
    for (needle, found, most) in [(&id[..], 1, 4), (&id[5..21], 1, 5), ("OutOfMemory", 0, 4)] {
        let query = Query::default();
        assert_eq!(lines_with(&local, &query, needle).await.unwrap().len(), found);
        let stats = query.stats();
        assert!(stats.requests <= most && stats.bytes_fetched < size / 10, "{needle}: {stats:?}");
    }
}

#[tokio::test]
async fn a_damaged_file_is_named_and_never_gives_a_wrong_answer() {
    let local = stored([requests(0..5000)]).await;
    let rng = &mut StdRng::seed_from_u64(1);
    let path = local.store().list(None).try_next().await.unwrap().unwrap().location;
    let sound = local.store().get(&path).await.unwrap().bytes().await.unwrap();
    let expected = lines_with(&local, &Query::default(), &trace_id(9)).await.unwrap();
    for _ in 0..100 {
        let mut damaged = sound.to_vec();
        let near_end = rng.random_range(sound.len() - 300..sound.len());
        let at = if rng.random() { near_end } else { rng.random_range(8..sound.len()) };
        damaged[at] ^= rng.random_range(1..=255);
        local.store().put(&path, damaged.into()).await.unwrap();
        let names_it =
            |error| matches!(error, Error::Corrupt(cause) if cause.contains(path.as_ref()));
        assert!(local.cold().verify().await.is_err_and(names_it));
        let found = lines_with(&local, &Query::default(), &trace_id(9)).await;
        assert!(found.map_or_else(names_it, |lines| lines == expected));
    }
}

struct DirectLog(Arc<dyn Table>);

impl Log for DirectLog {
    fn append(&self, record: Bytes, _: treering_core::TimeRange) -> BoxFuture<'static, Result<()>> {
        std::future::ready(self.0.apply(record)).boxed()
    }
}

#[tokio::test]
async fn a_bad_or_misrouted_part_is_refused_before_it_can_block_a_flush() {
    let files = Files::new(Arc::new(InMemory::new()), Cache::new(1 << 20), "db".into());
    let log = DirectLog(LogEngine::default().open(files.clone(), Arc::default()).await.unwrap());
    let part = requests(0..3).encode(&[0, 1, 2], &[]);
    let later = Bounds { time: TimeRange::new(Timestamp(1), Timestamp::MAX), ..Bounds::ALL };
    assert!(matches!(log.0.write(part.clone(), later, &log).await, Err(Error::Stale(_))));

    let rng = &mut StdRng::seed_from_u64(2);
    let mut refused = 0;
    for _ in 0..5000 {
        let mut damaged = part.to_vec();
        damaged[rng.random_range(0..part.len())] = rng.random();
        refused += usize::from(log.0.write(damaged.into(), Bounds::ALL, &log).await.is_err());
    }
    assert!(refused > 500);
    log.0.freeze();
    let list = log.0.flush(1, &files.writer("1".into())).await.unwrap();
    assert!(LogEngine::default().verify(&files, &list, Bounds::ALL).await.unwrap() >= 3);
}

#[tokio::test]
async fn a_backfill_in_random_order_is_counted_once() {
    const FILES: i64 = 60;
    // Each file spans the whole time, and repeats half of the one before.
    let lines = |file: i64| {
        let numbers = (0..400).map(move |n| n * 1000 + file + n % 2 * (file % 2));
        batch(numbers.map(|n| (n, format!("line {n}"))))
    };
    let local = stored((0..FILES).map(lines)).await;
    let distinct = 200 * FILES as u64 + 200 * (FILES as u64 / 2 + 1);
    let query = Query::default();
    let shard = local.cold().shard(&query);
    assert_eq!(volumes(&shard, &[], TimeRange::ALL).await.unwrap()[0].entries, distinct);
    local.compact(Phase::Closed).await.unwrap();
    assert_eq!(local.verify().await.unwrap(), distinct);
}

#[tokio::test]
async fn unflushed_ids_are_found_before_and_after_searches_have_built_filters() {
    let local = stored([]).await;
    local.write(requests(0..40_000)).await.unwrap();
    local.write(requests(40_000..80_000)).await.unwrap();
    for number in (0..88_000).step_by(8_000) {
        let found = lines_with(&local, &Query::default(), &trace_id(number)[3..19]).await.unwrap();
        assert_eq!(found.len(), usize::from(number < 80_000));
    }
}

#[tokio::test]
async fn overlapping_runs_are_compared_once_unless_they_hold_a_repeat() {
    let lines = |times: [i64; 3]| batch(times.map(|time| (time, "tick".to_owned())));
    let local = stored([lines([1, 3, 5]), lines([2, 4, 6])]).await;
    let count = async || {
        let query = Query::default();
        let mut entries = 0;
        let all = Select::all(Vec::new(), TimeRange::ALL);
        for mut unit in scan(&local.shard(&query), all, Order::OldestFirst).await.unwrap().units {
            unit.take_tallies(|tally| {
                entries += tally.entries as usize;
                true
            });
            entries +=
                unit.read().await.unwrap().map(|block| block.unwrap().times().len()).sum::<usize>();
        }
        (entries, query.stats().records_scanned)
    };
    assert_eq!([count().await, count().await], [(6, 3), (6, 0)]);
    local.write(lines([4, 5, 7])).await.unwrap();
    local.flush().await.unwrap();
    assert_eq!([count().await, count().await], [(7, 3), (7, 3)]);
}

#[tokio::test]
async fn a_file_of_a_newer_version_is_named_and_never_skipped() {
    let local = stored([requests(0..10)]).await;
    local.make_files_newer();
    for error in [
        lines_with(&local, &Query::default(), &trace_id(9)).await.unwrap_err(),
        local.verify().await.unwrap_err(),
    ] {
        assert!(matches!(&error, Error::Newer(what) if what.contains("0-0/")), "{error}");
    }
}

#[test]
fn joined_parts_hold_the_same_sections_unless_they_are_damaged_or_of_two_tenants() {
    let of_tenant = |tenant: &Tenant| {
        let mut builder = LogBatchBuilder::new(tenant);
        for service in ["cart", "mail", "shop"] {
            builder.stream(Labels::from_pairs([(SERVICE_NAME, service)]).iter());
            (0..2).for_each(|_| builder.push(Timestamp(7), "twice", LabelsRef::default()));
        }
        builder.finish()
    };
    let part = of_tenant(&Tenant::default());
    let other = of_tenant(&Tenant::from_stored("other"));
    let join = |first: Bytes| {
        LogEngine::default().join(&mut [first, part.encode(&[2, 3, 4, 5], &[])].iter())
    };
    assert_eq!(join(part.encode(&[0, 1], &[])), Some(part.encode(&[0, 1, 2, 3, 4, 5], &[])));
    assert_eq!(join(other.encode(&[0, 1], &[])), None);
    assert_eq!(join(part.encode(&[0, 1], &[]).slice(..4)), None);
}

/// Lines of many services, whose text escapes `<` as Go's JSON does. Each is a flush.
async fn fleet(flushes: i64) -> Local {
    let local = stored([]).await;
    for flush in 0..flushes {
        let mut builder = LogBatchBuilder::new(&Tenant::default());
        for pod in 0..3000 {
            let service = format!("s{}", pod / 30);
            let name = format!("p{}", trace_id(pod));
            builder.stream(Labels::from_pairs([(SERVICE_NAME, service), ("pod", name)]).iter());
            for line in 0..20 {
                let number = (flush * 3000 + pod) * 20 + line;
                let text = format!(r#"{{"msg":"a \u003c b","trace_id":"{}"}}"#, trace_id(number));
                let level = if number % 10 == 0 { "error" } else { "info" };
                let time = (flush * 20 + line) * 400_000_000 + number * number % 300_000_007;
                let metadata = Labels::from_pairs([("detected_level", level)]);
                builder.push(Timestamp(time), &text, metadata.iter());
            }
        }
        local.write(Arc::new(builder.finish())).await.unwrap();
        local.flush().await.unwrap();
    }
    local.compact(Phase::Closed).await.unwrap();
    local
}

#[tokio::test]
async fn levels_pods_and_escaped_values_are_read_from_a_small_share_of_the_bytes() {
    let local = fleet(6).await;
    let size: u64 = local.list().iter().map(|file| file.size).sum();
    // The entries, those of them that are errors, and the bytes that it took.
    let read = async |select: Select| {
        let query = Query::default();
        let mut counts = [0; 2];
        let shard = local.cold().shard(&query);
        for mut unit in scan(&shard, select, Order::OldestFirst).await.unwrap().units {
            unit.round_times();
            for block in unit.read().await.unwrap().map(Result::unwrap) {
                for row in 0..block.times().len() {
                    counts[0] += 1;
                    counts[1] +=
                        u64::from(block.metadata(row).get("detected_level") == Some("error"));
                }
            }
        }
        (counts, query.stats().bytes_fetched)
    };
    let all = Select::all(Vec::new(), TimeRange::ALL);
    let metadata = Some(vec!["detected_level".to_owned(), "level".to_owned()]);
    let (counts, bytes) = read(Select { lines: false, metadata, ..all.clone() }).await;
    assert!(counts == [360_000, 36_000] && bytes < size / 20, "{counts:?}, {bytes} of {size}");

    let of_pod = |name: String| Select::all(vec![Matcher::equal("pod", name)], TimeRange::ALL);
    let (counts, bytes) = read(of_pod(format!("p{}", trace_id(1234)))).await;
    assert!(counts == [120, 12] && bytes < size / 25, "{counts:?}, {bytes} of {size}");
    let (counts, bytes) = read(of_pod("absent".into())).await;
    assert!(counts == [0, 0] && bytes < size / 1000, "{bytes} of {size}");

    let id = trace_id(54_321);
    let plain = read(Select { prefilter: Prefilter::Contains(id.clone()), ..all.clone() }).await;
    let prefilter = Prefilter::Or(vec![
        Prefilter::Label { name: "trace_id".into(), value: id.clone() },
        Prefilter::Contains(id.clone()),
        Prefilter::EscapeOf(id),
    ]);
    assert_eq!((plain.0, read(Select { prefilter, ..all }).await), ([1, 0], plain));
}

#[tokio::test]
async fn a_table_packs_its_lines_into_less_memory() {
    let files = Files::new(Arc::new(InMemory::new()), Cache::new(1 << 20), "db".into());
    let log = DirectLog(LogEngine::default().open(files, Arc::default()).await.unwrap());
    for request in 0..40 {
        let mut builder = LogBatchBuilder::new(&Tenant::default());
        for number in request * 2000..(request + 1) * 2000 {
            builder.stream(
                Labels::from_pairs([(SERVICE_NAME, (number / 20 % 100).to_string())]).iter(),
            );
            let text = format!("{} trace_id={}", "served a request ".repeat(12), trace_id(number));
            builder.push(Timestamp(number), &text, LabelsRef::default());
        }
        let part = builder.finish().encode(&(0..2000).collect::<Vec<_>>(), &[]);
        log.0.write(part, Bounds::ALL, &log).await.unwrap();
    }
    let before = log.0.memory_bytes();
    log.0.tidy().await.unwrap();
    assert!(log.0.memory_bytes() < before / 2, "{} of {before}", log.0.memory_bytes());
}

#[tokio::test]
async fn one_pod_of_a_large_service_is_read_from_a_small_share_of_its_bytes() {
    let local = stored([]).await;
    // The large service has a quarter of the lines, and so over 4,096 in each batch that is packed.
    for request in 0..160 {
        let mut builder = LogBatchBuilder::new(&Tenant::default());
        for pod in 0..100 {
            let service = if pod < 25 { "large".to_owned() } else { format!("s{pod}") };
            let labels = [(SERVICE_NAME, service), ("pod", format!("p{pod}"))];
            builder.stream(Labels::from_pairs(labels).iter());
            for number in (0..20).map(|line| (request * 100 + pod) * 20 + line) {
                let text =
                    format!("{} trace_id={}", "served a request ".repeat(12), trace_id(number));
                builder.push(Timestamp(number), &text, LabelsRef::default());
            }
        }
        local.write(Arc::new(builder.finish())).await.unwrap();
        local.tidy().await.unwrap();
    }
    local.flush().await.unwrap();
    let read = async |name: &str, value: &str| {
        let query = Query::default();
        let mut lines = 0;
        let select = Select::all(vec![Matcher::equal(name, value)], TimeRange::ALL);
        for unit in
            scan(&local.cold().shard(&query), select, Order::OldestFirst).await.unwrap().units
        {
            lines +=
                unit.read().await.unwrap().map(|block| block.unwrap().times().len()).sum::<usize>();
        }
        (lines, query.stats().bytes_fetched)
    };
    let pod = read("pod", "p7").await;
    let service = read(SERVICE_NAME, "large").await;
    assert_eq!((pod.0, service.0), (3200, 80_000));
    assert!(pod.1 < service.1 / 2, "{pod:?} of {service:?}");
}

#[tokio::test]
async fn expiry_rewrites_a_file_with_exactly_its_lines_from_the_floor_on() {
    for is_compacted in [false, true] {
        let local = stored((0..20).map(|flush| requests(flush * 5000..(flush + 1) * 5000))).await;
        let mut ended = LogBatchBuilder::new(&Tenant::default());
        for (service, pod) in [("cart", "gone"), ("gone", "gone")] {
            ended.stream(Labels::from_pairs([("pod", pod), (SERVICE_NAME, service)]).iter());
            ended.push(Timestamp(5), "last words", LabelsRef::default());
        }
        local.write(Arc::new(ended.finish())).await.unwrap();
        local.flush().await.unwrap();
        if is_compacted {
            local.compact(Phase::Closed).await.unwrap();
        }
        for (floor, left) in [(61_234, 38_766), (99_999, 1), (100_000, 0)] {
            local.expire(Timestamp(floor)).await.unwrap();
            assert_eq!(local.verify().await.unwrap(), left);
            let lines = lines_with(&local, &Query::default(), "").await.unwrap();
            assert_eq!(lines.len() as u64, left);
            assert!(left == 0 || lines.iter().any(|line| line.ends_with(&trace_id(floor))));
        }
    }
}

#[tokio::test]
async fn a_long_read_holds_the_indexes_of_only_a_few_files() {
    let flush = |number: i64| {
        let mut builder = LogBatchBuilder::new(&Tenant::default());
        for pod in 0..2000 {
            builder.stream(Labels::from_pairs([("pod", format!("{pod:0200}"))]).iter());
            // Each flush repeats a line of the one before.
            (number..number + 2)
                .for_each(|at| builder.push(Timestamp(at), "x", LabelsRef::default()));
        }
        Arc::new(builder.finish())
    };
    let local = stored((0..60).map(flush)).await;
    let limits = treering_core::QueryLimits { memory_bytes: 4 << 20, ..Default::default() };
    let shard = local.shard(&Query::new(Tenant::default(), limits));
    let sizes = volumes(&shard, &[], TimeRange::ALL).await.unwrap();
    assert!(sizes.len() == 2000 && sizes.iter().all(|volume| volume.entries == 61));
    let at_once = scan(&shard, Select::all(Vec::new(), TimeRange::ALL), Order::NewestFirst).await;
    assert!(matches!(at_once, Err(Error::Limit(_))));
}
