//! A scan gives each span that was sent once, with all its fields, however the spans are stored and cut.

use std::sync::Arc;

use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    record::Field,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value as Json, json};
use treering_core::{Error, KeySet, Query, Result, Signal, TimeRange, Timestamp, wire};
use treering_engine::{Backend, Phase, Scope};
use treering_scan::{Columns, Part, Reply, Task};

use crate::{
    generate::{self, DURATION_SECONDS},
    generated::scattered,
    server::{MILLISECOND, SECOND, Server, Span, T0, span},
};

/// The rows, sorted. Each part is `halved` so many times, as if it had proved too large.
async fn scan(
    server: &Server,
    selector: &str,
    time: TimeRange,
    halved: u32,
) -> Result<Vec<String>> {
    let backend: Arc<dyn Backend> = Arc::new(server.local.clone());
    let mut pending = vec![(Part::of(KeySet::all(), time), halved)];
    let mut rows = Vec::new();
    while let Some((part, halved)) = pending.pop() {
        if part.is_measured && halved > 0 {
            // No census would cut so few spans by service.
            let service = part.time.start.0 as u32 ^ 0x8000_0000;
            let by_service = [0..=u64::from(service), u64::from(service) + 1..=u64::MAX];
            let by_service = by_service.map(|groups| Part { groups, ..part.clone() });
            let halves = part.halves(Signal::Traces).filter(|_| halved > 1).unwrap_or(by_service);
            let left = if halves[0].is_measured { 0 } else { halved - 1 };
            pending.extend(halves.map(|half| (half, left)));
            continue;
        }
        let query = Query::new(server.tenant.clone(), server.limits);
        let scope = Scope { signal: Signal::Traces, keys: part.keys.clone(), time: part.time };
        let task = Task { selector: selector.into(), columns: Columns::all(Signal::Traces), part };
        let (_, task) = treering_traceql::scan_task(&query, task)?;
        for reply in backend.scatter(&query, scope, task).await? {
            match wire::decode(&reply)? {
                Reply::Parts(parts) => pending.extend(parts.into_iter().map(|part| (part, halved))),
                Reply::Page(page) => rows.extend(read(page)),
            }
        }
    }
    rows.sort();
    Ok(rows)
}

fn read(page: bytes::Bytes) -> Vec<String> {
    let cell = |(_, field)| match field {
        Field::Long(number) => number.into(),
        Field::Str(text) if text.starts_with(['{', '[']) => serde_json::from_str(&text).unwrap(),
        Field::Str(text) => text.into(),
        _ => Json::Null,
    };
    let file = SerializedFileReader::new(page).unwrap();
    let rows = file.get_row_iter(None).unwrap().map(|row| row.unwrap().into_columns());
    rows.map(|row| sorted(&Json::from_iter(row.into_iter().map(cell))).to_string()).collect()
}

/// Without the nulls that stand for no attribute, and with sorted keys.
fn sorted(value: &Json) -> Json {
    match value {
        Json::Array(items) => items.iter().map(sorted).collect(),
        Json::Object(fields) => {
            let mut fields = Vec::from_iter(fields.iter().filter(|field| !field.1.is_null()));
            fields.sort_by_key(|field| field.0);
            fields.into_iter().map(|(key, value)| (key.clone(), sorted(value))).collect()
        }
        other => other.clone(),
    }
}

fn row(span: &Span) -> String {
    let object = |fields: &Json| if fields.is_null() { json!({}) } else { fields.clone() };
    let mut resource = object(&span.resource);
    resource["service.name"] = span.service.into();
    let events = (1..).zip(&span.events).map(|(position, (name, fields))| {
        let time = span.start_nanos + position * MILLISECOND;
        json!({"time_ns": time, "name": name, "attributes": object(fields)})
    });
    let links = span.links.iter().map(|(trace, id, fields)| {
        let [trace, id] = [format!("{trace:032x}"), format!("{id:016x}")];
        json!({"trace_id": trace, "span_id": id, "attributes": object(fields)})
    });
    let row = json!([
        span.start_nanos, span.duration_nanos,
        format!("{:032x}", span.trace), format!("{:016x}", span.id),
        (span.parent != 0).then(|| format!("{:016x}", span.parent)),
        span.name, span.kind, span.status, span.message, "", 0, object(&span.attributes), resource,
        {"name": "sdk", "version": "1.0", "attributes": {}}, Json::from_iter(events), Json::from_iter(links),
    ]);
    sorted(&row).to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_has_each_passing_span_once_with_all_its_fields() {
    let rng = &mut StdRng::seed_from_u64(11);
    let traces = generate::traces(rng, 300, T0);
    let server = scattered(rng, traces.concat()).await;
    let mut compared = 0;
    for round in 0..240 {
        if round == 160 {
            server.local.flush().await.unwrap();
            server.local.compact(Phase::Closed).await.unwrap();
        }
        let (query, meaning) = generate::query(rng, 0);
        let is_all = round % 4 == 0;
        let first = (T0 + rng.random_range(0..DURATION_SECONDS / 2)) * SECOND;
        let starts = first..first + rng.random_range(1..DURATION_SECONDS) * SECOND;
        let time = TimeRange::new(Timestamp(starts.start as i64), Timestamp(starts.end as i64));
        let local = if round % 3 == 0 { server.local.cold() } else { server.local.clone() };
        let reader = Server { local, ..server.clone() };
        let selector = if is_all { "{}" } else { &query };
        let rows = match scan(&reader, selector, time, rng.random_range(0..4)).await {
            Err(Error::Invalid(cause)) if cause.contains("each span alone") => continue,
            rows => rows.unwrap(),
        };
        let mut expected = Vec::new();
        for trace in &traces {
            let ids = meaning(trace);
            let passes = |span: &&Span| is_all || ids.contains(&span.id);
            let within = trace.iter().filter(|span| starts.contains(&span.start_nanos));
            expected.extend(within.filter(passes).map(row));
        }
        expected.sort();
        let odd = rows.iter().zip(&expected).find(|(row, wanted)| row != wanted);
        assert_eq!((rows.len(), odd), (expected.len(), None), "{selector}");
        compared += usize::from(!is_all && !rows.is_empty());
    }
    assert!(compared > 30, "only {compared} queries matched anything");
}

#[tokio::test]
async fn odd_values_are_valid_json_and_spans_that_share_their_ids_stay_apart() {
    let odd = json!({"a\"{": "x{", "list": [1, 2.5, "\n"], "map": {"in": {"deep": true}}});
    let first = Span {
        message: "failed",
        attributes: odd.clone(),
        events: vec![("plain", Json::Null), ("odd", odd.clone()), ("again", odd.clone())],
        links: vec![(7, 8, odd), (9, 10, Json::Null)],
        ..span(1, 2, 0, "shop", "work")
    };
    let second = Span { name: "other", ..first.clone() };
    let server = Server::new().await;
    server.write(&[first.clone(), second.clone(), first.clone()]).await;
    let scanned = async |selector| scan(&server, selector, TimeRange::ALL, 0).await.unwrap();
    assert_eq!(scanned("{}").await, [row(&second), row(&first)]);
    assert_eq!(scanned("{ name > `p` }").await, [row(&first)]);
}
