//! Times log lines from the plain body to the table, in CPU time on one thread, and gives the bytes
//! that they take in compacted files. Sockets and the log's requests are left out.
//!
//! `cargo run --release -p treering-ingest --example line_speed -- SECONDS`
//! One database takes a twelfth of Larkspur's lines.

use std::{sync::Arc, time::Duration};

use axum::{body::Body, http::Request};
use cpu_time::ProcessTime;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, KeyValue, any_value::Value},
    logs::v1::{LogRecord, LogsData},
};
use prost::Message;
use tower::ServiceExt;
use treering_core::{Result, Tenant, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_ingest::{Config, Ingest};
use treering_load::{
    data::{SECOND_NS, Spec, World},
    wire::{Batch, Encoding},
};
use treering_logs::LogEngine;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const AGENT_PODS: usize = 500;
const KEYS: [&str; 4] = ["thread.name", "code.function.name", "http.route", "error.type"];

/// Changes an OTLP record, given a number that rises with each.
type Edit = fn(&mut LogRecord, i64);

/// Each with whether its requests have an `Idempotency-Key`.
const SHAPES: [(&str, Option<Edit>, bool); 6] = [
    ("Loki", None, false),
    ("Loki, with a key", None, true),
    ("OTLP", Some(|_, _| {}), false),
    ("OTLP, 1 to 4 dotted attributes", Some(add_attributes), false),
    ("OTLP, whole seconds", Some(cut_time), false),
    ("OTLP, with a position", Some(add_position), false),
];

fn add(record: &mut LogRecord, key: &str, value: Value) {
    let value = Some(AnyValue { value: Some(value) });
    record.attributes.push(KeyValue { key: key.into(), value, ..KeyValue::default() });
}

fn add_attributes(record: &mut LogRecord, _: i64) {
    for key in &KEYS[..=(record.time_unix_nano / 1_000_000) as usize % KEYS.len()] {
        add(record, key, Value::StringValue("main".into()));
    }
}

fn cut_time(record: &mut LogRecord, _: i64) {
    record.time_unix_nano -= record.time_unix_nano % SECOND_NS as u64;
}

fn add_position(record: &mut LogRecord, number: i64) {
    add(record, "log.file.record_number", Value::IntValue(number));
}

fn edited(body: &[u8], edit: Edit, second: i64) -> Vec<u8> {
    let mut data = LogsData::decode(body).expect("it is valid");
    for scope in data.resource_logs.iter_mut().flat_map(|resource| &mut resource.scope_logs) {
        let first = second * scope.log_records.len() as i64;
        (first..).zip(&mut scope.log_records).for_each(|(number, record)| edit(record, number));
    }
    data.encode_to_vec()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let seconds = std::env::args().nth(1).map_or(60, |text| text.parse().expect("a number"));
    let start_ns = 1_800_000_000 * SECOND_NS;
    let world = World::new(Spec::larkspur(1.0 / 12.0, start_ns));
    for (name, edit, has_key) in SHAPES {
        let local = Local::new(Arc::new(LogEngine::default())).await?;
        let config = Config::unlimited(Timestamp(start_ns));
        let router = Ingest::router(Arc::new(local.clone()), config);
        let mut writing = Duration::ZERO;
        let mut flushing = Duration::ZERO;
        let mut lines = 0;
        for second in 0..seconds {
            let from_ns = start_ns + second * SECOND_NS;
            for first in (0..world.slot_count()).step_by(AGENT_PODS) {
                let sources = first..world.slot_count().min(first + AGENT_PODS);
                let window_ns = from_ns..from_ns + SECOND_NS;
                let encoding = if edit.is_some() { Encoding::OtlpLogs } else { Encoding::LokiPush };
                for plain in
                    (Batch { sources: sources.step_by(1), window_ns, request_records: 2000 })
                        .encode(&world, encoding)
                {
                    let (path, body) = match edit {
                        Some(edit) => ("/v1/logs", edited(&plain.body, edit, second)),
                        None => {
                            let body = snap::raw::Encoder::new().compress_vec(&plain.body);
                            ("/loki/api/v1/push", body.expect("it is small"))
                        }
                    };
                    let request = Request::post(path)
                        .header("content-type", "application/x-protobuf")
                        .header(
                            "idempotency-key",
                            if has_key { lines.to_string() } else { "".into() },
                        )
                        .extension(Tenant::default());
                    let request = request.body(Body::from(body)).expect("it is valid");
                    let start = ProcessTime::now();
                    let Ok(reply) = router.clone().oneshot(request).await;
                    writing += start.elapsed();
                    lines += plain.records;
                    assert!(reply.status().is_success(), "{}", reply.status());
                }
            }
            let start = ProcessTime::now();
            local.tidy().await?;
            if (second + 1) % 30 == 0 || second + 1 == seconds {
                local.flush().await?;
            }
            flushing += start.elapsed();
        }
        local.compact(Phase::Closed).await?;
        let bytes: u64 = local.list().iter().map(|file| file.size).sum();
        assert_eq!(local.verify().await?, lines as u64);
        let [writing, flushing] = [writing, flushing].map(|cpu| cpu.as_nanos() as usize / lines);
        let bytes = bytes as f64 / lines as f64;
        println!("{name:32} {writing:5} ns to write {flushing:5} ns to flush {bytes:7.2} bytes");
    }
    Ok(())
}
