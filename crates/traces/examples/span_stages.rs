//! Measures each stage of span storage on the load generator's traces, on one thread.
//!
//! `cargo run --release -p treering-traces --example span_stages [SCALE] [FLUSHES] [FLUSH_SECONDS]`.
//! The scale sets the number of services and pods: 6,000 and 90,000 at the default of 1. The searches
//! after each stage are left out if `NO_SEARCHES` is set.

use std::{sync::Arc, time::Duration};

use treering_core::{Batch as _, Matcher, Query, Result, Sink, Tenant, TimeRange, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_load::{
    data::{SECOND_NS, Spec, World},
    wire::{Batch, Encoding},
};
use treering_traces::{Field, Filter, Place, Reader, Search, SpanBatch, SpanEngine, Test};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One database's share of Larkspur.
const SPANS_PER_SECOND: f64 = 400_000.0 / 48.0;
const START_NS: i64 = 1_800_000_000 * SECOND_NS;

/// Adds the CPU time that `work` takes to `total`.
async fn timed<T>(total: &mut Duration, work: impl Future<Output = T>) -> T {
    let began = cpu_time::ThreadTime::now();
    let result = work.await;
    *total += began.elapsed();
    result
}

fn argument<T: std::str::FromStr>(position: usize, default: T) -> T {
    std::env::args().nth(position).and_then(|text| text.parse().ok()).unwrap_or(default)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let spec = Spec::larkspur(argument(1, 1.0), START_NS);
    let world = World::new(Spec { spans_per_second: SPANS_PER_SECOND, ..spec });
    let flushes = argument(2, 10);
    let flush_seconds = argument(3, 66);
    let local = Local::new(Arc::new(SpanEngine::default())).await?;
    let [mut decode, mut write, mut search, mut pack, mut flush, mut compact] = [Duration::ZERO; 6];
    let mut spans = 0;
    let mut sent_bytes = 0;
    let mut part_bytes = 0;
    for second in 0..flushes * flush_seconds {
        let window_ns = START_NS + second * SECOND_NS..START_NS + (second + 1) * SECOND_NS;
        let batch =
            Batch { sources: (0..world.lane_count()).step_by(1), window_ns, request_records: 512 };
        for request in batch.encode(&world, Encoding::OtlpTraces) {
            spans += request.records;
            sent_bytes += request.body.len();
            let decoding = async { SpanBatch::decode(Tenant::default(), request.body.into()) };
            let (batch, _) = timed(&mut decode, decoding).await?;
            part_bytes += batch.encode(&Vec::from_iter(0..request.records as u32), &[]).len();
            timed(&mut write, local.write(Arc::new(batch))).await?;
            timed(&mut pack, local.tidy()).await?;
        }
        timed(&mut search, search_newest(&local, second)).await?;
        if (second + 1) % flush_seconds == 0 {
            if second + 1 == flush_seconds {
                let bytes = local.tables()[0].memory_bytes() / spans;
                println!("{spans} spans unflushed, in {bytes} bytes each");
                read(&local).await?;
            }
            timed(&mut flush, local.flush()).await?;
        }
    }
    let each = |total: f64| total / spans as f64;
    let stored = || each(local.list().iter().map(|file| file.size as f64).sum());
    println!(
        "{spans} spans; bytes each: {:.0} sent, {:.0} logged",
        each(sent_bytes as f64),
        each(part_bytes as f64)
    );
    println!("flushed: {:.2} bytes each", stored());
    read(&local).await?;
    timed(&mut compact, local.compact(Phase::Closed)).await?;
    println!("compacted: {:.2} bytes each, in {} files", stored(), local.list().len());
    for (stage, time) in [
        ("decode", decode),
        ("write", write),
        ("search", search),
        ("pack", pack),
        ("flush", flush),
        ("compact", compact),
    ] {
        println!("{stage}: {:.0} ns a span", each(time.as_nanos() as f64));
    }
    read(&local).await
}

/// A search of one second, such as a dashboard makes. A table packs only the spans that have been read.
async fn search_newest(local: &Local, second: i64) -> Result<()> {
    let status = Field::new(Place::SpanAttribute, "http.response.status_code");
    let filter = Filter::Or(vec![
        Filter::Field(Field::service(), Test::Text(Matcher::equal("", "absent"))),
        Filter::Field(Place::Name.into(), Test::Text(Matcher::equal("", "absent"))),
        Filter::Field(status, Test::Number { min: 599.0, max: 599.0 }),
    ]);
    let time = TimeRange::new(Timestamp(START_NS + second * SECOND_NS), Timestamp::MAX);
    let reader = Reader::new(local.shard(&Query::default()));
    for unit in reader.search(Search { filter, time, ..Search::default() }).await? {
        for unit in unit.split().await? {
            unit.read().await?;
        }
    }
    Ok(())
}

/// A test for the field's value in the first span that has one.
async fn first_value(local: &Local, field: Field) -> Result<Filter> {
    let reader = Reader::new(local.shard(&Query::default()));
    let values = reader.tag_values(TimeRange::ALL, &field, &Filter::All, 1).await?;
    Ok(Filter::Field(
        field,
        Test::Text(Matcher::equal("", values.get(0).as_str().unwrap_or_default())),
    ))
}

/// Runs `work` through an empty cache and again, and prints what it returns and what it cost.
async fn report(
    local: &Local,
    name: &str,
    mut work: impl AsyncFnMut(Reader) -> Result<usize>,
) -> Result<()> {
    let local = local.cold();
    let mut times = [Duration::ZERO; 2];
    let mut found = 0;
    let queries = [Query::default(), Query::default()];
    for (time, query) in times.iter_mut().zip(&queries) {
        found = timed(time, work(Reader::new(local.shard(query)))).await?;
    }
    let stats = queries[0].stats();
    let [cold, warm] = times;
    let stored: u64 = local.list().iter().map(|file| file.size).sum();
    let requests = stats.requests;
    let share = 100.0 * stats.bytes_fetched as f64 / stored.max(1) as f64;
    println!(
        "  {name}: {found}; {requests} requests, {share:.2}% of the bytes, {cold:.1?} cold, {warm:.1?} warm"
    );
    Ok(())
}

async fn read(local: &Local) -> Result<()> {
    if std::env::var_os("NO_SEARCHES").is_some() {
        return Ok(());
    }
    let service = first_value(local, Field::service()).await?;
    let id = first_value(local, Field::new(Place::SpanAttribute, "messaging.message.id")).await?;
    let errors = Filter::Field(Place::StatusCode.into(), Test::Number { min: 2.0, max: 2.0 });
    let slow = Filter::Duration { min_nanos: 500_000_000, max_nanos: u64::MAX };
    let mut found_id = [0; 16];
    for (name, filter, whole_traces) in [
        ("spans of a service", service.clone(), false),
        ("slow spans of a service", Filter::And(vec![service, slow]), false),
        ("spans with an id", id, false),
        ("errors", errors.clone(), false),
        ("every span", Filter::All, false),
        ("spans of traces with an error", errors, true),
    ] {
        let search =
            Search { filter, fields: vec![Field::service()], whole_traces, ..Search::default() };
        report(local, name, async |reader| {
            let mut rows = 0;
            for unit in reader.search(search.clone()).await? {
                for unit in unit.split().await? {
                    let spans = unit.read().await?;
                    rows += spans.starts.len();
                    found_id = spans.traces.first().map_or(found_id, |trace| trace.0);
                }
            }
            Ok(rows)
        })
        .await?;
    }
    for (name, id) in [("bytes of a trace", found_id), ("bytes of an absent trace", [7; 16])] {
        report(local, name, async |reader| Ok(reader.traces(&[id]).await?[0].len())).await?;
    }
    Ok(())
}
