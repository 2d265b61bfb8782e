//! Measures each stage of span storage on the load generator's traces, on one thread.
//!
//! `cargo run --release -p treering-traces --example span_stages [SCALE] [FLUSHES] [FLUSH_SECONDS]`.
//! The scale sets the number of services and pods: 6,000 and 90,000 at the default of 1.

use std::{sync::Arc, time::Duration};

use treering_core::{
    Batch as _, Matcher, Phase, Query, Result, Sink, Tenant, TimeRange, local::Local,
};
use treering_load::{
    data::{SECOND_NS, Spec, World},
    wire::{Batch, Encoding},
};
use treering_traces::{Field, Filter, Place, Reader, Search, SpanBatch, SpanEngine, Test};

/// One database's share of Larkspur.
const SPANS_PER_SECOND: f64 = 400_000.0 / 12.0;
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
    let (flushes, flush_seconds) = (argument(2, 12), argument(3, 15));
    let local = Local::new(Arc::new(SpanEngine::default())).await?;
    let [mut decode, mut write, mut flush, mut compact] = [Duration::ZERO; 4];
    let (mut spans, mut sent_bytes, mut part_bytes, mut flushed_bytes) = (0, 0, 0, 0);
    for second in 0..flushes * flush_seconds {
        let window_ns = START_NS + second * SECOND_NS..START_NS + (second + 1) * SECOND_NS;
        let batch = Batch { sources: 0..world.lane_count(), window_ns, request_records: 512 };
        for request in batch.encode(&world, Encoding::OtlpTraces) {
            (spans, sent_bytes) = (spans + request.records, sent_bytes + request.body.len());
            let decoding = async { SpanBatch::decode(Tenant::default(), request.body.into()) };
            let (batch, _) = timed(&mut decode, decoding).await?;
            part_bytes += batch.encode(&Vec::from_iter(0..request.records as u32), &[]).len();
            timed(&mut write, local.write(Arc::new(batch))).await?;
        }
        if (second + 1) % flush_seconds == 0 {
            if second + 1 == flush_seconds {
                println!("{spans} spans unflushed");
                read(&local).await?;
            }
            timed(&mut flush, local.flush()).await?;
            flushed_bytes +=
                local.list().iter().max_by_key(|file| file.sequence).map_or(0, |f| f.size);
            timed(&mut compact, local.compact(Phase::Live)).await?;
        }
    }
    let each = |total: f64| total / spans as f64;
    let stored = || each(local.list().iter().map(|file| file.size as f64).sum());
    println!(
        "{spans} spans; bytes each: {:.0} sent, {:.0} logged",
        each(sent_bytes as f64),
        each(part_bytes as f64)
    );
    println!("flushed: {:.2} bytes each; live: {:.2}", each(flushed_bytes as f64), stored());
    read(&local).await?;
    timed(&mut compact, local.compact(Phase::Closed)).await?;
    println!("compacted: {:.2} bytes each, in {} files", stored(), local.list().len());
    for (stage, time) in
        [("decode", decode), ("write", write), ("flush", flush), ("compact", compact)]
    {
        println!("{stage}: {:.0} ns a span", each(time.as_nanos() as f64));
    }
    read(&local).await
}

async fn read(local: &Local) -> Result<()> {
    let reader = |local: &Local| Reader::new(local.shard(&Query::default()));
    let services =
        reader(local).tag_values(TimeRange::ALL, &Field::service(), &Filter::All, 1).await?;
    let service = Test::Text(Matcher::equal("", services.get(0).as_str().unwrap_or_default()));
    let service = Filter::Field(Field::service(), service);
    let errors = Filter::Field(Place::StatusCode.into(), Test::Number { min: 2.0, max: 2.0 });
    let slow = Filter::Duration { min_nanos: 500_000_000, max_nanos: u64::MAX };
    let mut found_id = [0; 16];
    for (name, filter, whole_traces) in [
        ("slow spans of a service", Filter::And(vec![service, slow]), false),
        ("errors", errors.clone(), false),
        ("every span", Filter::All, false),
        ("whole traces with an error", errors, true),
    ] {
        let (local, mut times, mut rows) = (local.cold(), [Duration::ZERO; 2], 0);
        for time in &mut times {
            let (filter, fields) = (filter.clone(), vec![Field::service(), Place::Name.into()]);
            let search = Search { filter, fields, whole_traces, ..Search::default() };
            rows = 0;
            for unit in timed(time, reader(&local).search(search)).await? {
                let spans = timed(time, unit.read()).await?;
                rows += spans.starts.len();
                found_id = spans.traces.first().map_or(found_id, |trace| trace.0);
            }
        }
        println!("  search for {name}: {rows} rows, {:.0?} cold, {:.0?} warm", times[0], times[1]);
    }
    for (name, id) in [("present", found_id), ("absent", [7; 16])] {
        let (local, query, mut times) = (local.cold(), Query::default(), [Duration::ZERO; 2]);
        for time in &mut times {
            timed(time, Reader::new(local.shard(&query)).traces(&[id])).await?;
        }
        let (requests, kilobytes) = (query.stats().requests, query.stats().bytes_fetched / 1000);
        println!(
            "  {name} trace: {requests} requests, {kilobytes} kB, {:.1?} cold, {:.1?} warm",
            times[0], times[1]
        );
    }
    Ok(())
}
