//! Searches read what their answers need, and lose nothing by it.

use opentelemetry_proto::tonic::common::v1::any_value::Value;
use treering_core::{Matcher, Query, Stats, Tenant};
use treering_engine::{Phase, local::Local};
use treering_traces::{Field, Filter, Place, Reader, Search, Test};

use crate::support::*;

const TRACES: u64 = 20_000;
const SPANS_PER_TRACE: u64 = 20;
const SERVICES: u64 = 400;

fn mix(number: u64) -> u64 {
    let mixed = (number ^ 0x5bd1_e995).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// Four spans in a row have one service, which is the first for three quarters of them.
fn service(number: u64) -> u64 {
    (mix(number / 4) >> 8) % (4 * SERVICES) % SERVICES * u64::from(mix(number / 4) >> 62 == 0)
}

/// Each span is the child of the one before it in its trace.
fn numbered(number: u64) -> Single {
    let mut span = span(
        number / SPANS_PER_TRACE,
        mix(number),
        START + 100_000 * number + mix(number) % 99_991,
    );
    if !number.is_multiple_of(SPANS_PER_TRACE) {
        span.parent_span_id = mix(number - 1).to_be_bytes().into();
    }
    span.end_time_unix_nano += (mix(number) >> 40) + if number % 40_001 == 7 { SECOND } else { 0 };
    span.status.as_mut().unwrap().code = if number % 30_011 == 5 { 2 } else { 0 };
    span.attributes = vec![
        text("order", &format!("{:x}", mix(!number))),
        pair("size", Some(Value::IntValue((number % 50_000) as i64))),
        pair("account", Some(Value::IntValue((number + 1_000_000) as i64))),
    ];
    Single::new(&format!("service-{}", service(number)), span)
}

async fn search(local: &Local, filter: Filter) -> (usize, Stats) {
    let query = Query::default();
    let mut count = 0;
    let search = Search { filter, fields: vec![Field::service()], ..Search::default() };
    for unit in split_units(&Reader::new(local.cold().shard(&query)), search).await {
        count += unit.read().await.unwrap().starts.len();
    }
    (count, query.stats())
}

#[tokio::test]
async fn a_search_by_service_value_status_or_duration_reads_little_and_a_trace_stays_whole() {
    let local = store().await;
    let all = TRACES * SPANS_PER_TRACE;
    for first in (0..all).step_by(all as usize / 4) {
        // Each flush repeats the end of the one before.
        write(&local, &Vec::from_iter((first.saturating_sub(50)..first + all / 4).map(numbered)))
            .await;
        local.flush().await.unwrap();
    }
    let is = |field, text: &str| Filter::Field(field, Test::Text(Matcher::equal("", text)));
    let attribute = |key| Field::new(Place::SpanAttribute, key);
    let equals = |field, number| Filter::Field(field, Test::Number { min: number, max: number });
    let of_service = |wanted| (0..all).filter(|&number| service(number) == wanted).count();
    let slow = Filter::Duration { min_nanos: SECOND, max_nanos: u64::MAX };
    for _ in 0..2 {
        let stored: u64 = local.list().iter().map(|file| file.size).sum();
        for (filter, expected, percent) in [
            (is(Field::service(), "service-7"), of_service(7), 5),
            (is(Field::service(), "absent"), 0, 1),
            (is(attribute("order"), &format!("{:x}", mix(!123_456))), 1, 5),
            (is(attribute("order"), "absent"), 0, 5),
            (equals(attribute("account"), 1_300_000.0), 1, 5),
            (equals(attribute("size"), 49_999.0), 8, 200),
            (equals(Place::StatusCode.into(), 2.0), 14, 30),
            (slow.clone(), 10, 30),
            (is(Field::service(), "service-0"), of_service(0), 200),
            (Filter::All, all as usize, 200),
        ] {
            let (count, stats) = search(&local, filter.clone()).await;
            assert_eq!(count, expected, "{filter:?}");
            assert!(
                100 * stats.bytes_fetched <= percent * stored,
                "{filter:?}: {stats:?} of {stored}"
            );
        }
        for trace in (0..TRACES).step_by(1249).chain([TRACES / 4 - 1]) {
            let found = reader(&local.cold()).decoded_traces(&[trace_id(trace)]).await.unwrap();
            let mut found = split(found.concat());
            found.sort_by_key(|single| single.span().start_time_unix_nano);
            let numbers = trace * SPANS_PER_TRACE..(trace + 1) * SPANS_PER_TRACE;
            assert!(found.into_iter().eq(numbers.map(numbered)), "trace {trace}");
        }
        local.compact(Phase::Closed).await.unwrap();
    }
    assert_eq!(local.verify().await.unwrap(), all);
}

#[tokio::test]
async fn a_preheated_head_has_the_columns_that_its_owners_readers_use() {
    let owner = store().await;
    let follower = store().await;
    let errors = || Filter::Field(Place::StatusCode.into(), Test::Number { min: 2.0, max: 2.0 });
    for first in (0..51_000).step_by(300) {
        let spans = Vec::from_iter((first..first + 300).map(numbered));
        write(&owner, &spans).await;
        write(&follower, &spans).await;
    }
    let [owned, followed] = [&owner, &follower].map(|local| local.tables().remove(0));
    let unpacked_bytes = followed.memory_bytes();
    owned.tidy().await.unwrap();
    assert_eq!(owned.read_hints(), None);

    search(&owner, errors()).await;
    owned.tidy().await.unwrap();
    while followed.preheat(&owned.read_hints().unwrap()).await.unwrap() {}
    let preheated_bytes = followed.memory_bytes();
    assert!(preheated_bytes < unpacked_bytes);
    assert_eq!(search(&follower, errors()).await.0, 2);
    assert!(followed.memory_bytes() < preheated_bytes + 1000, "the search has built a column");
}

#[tokio::test]
async fn a_head_that_is_read_between_writes_shows_each_span_once() {
    let local = store().await;
    for first in (0..45_000).step_by(300) {
        write(&local, &Vec::from_iter((first..first + 300).map(numbered))).await;
        // Packing lags at first, and then keeps up.
        if first >= 21_000 {
            local.tidy().await.unwrap();
        }
        let last = Test::Text(Matcher::equal("", format!("{:x}", mix(!(first + 299)))));
        let filter = Filter::Field(Field::new(Place::SpanAttribute, "order"), last);
        assert_eq!(search(&local, filter).await.0, 1);
        let found = reader(&local).trace_columns(&[trace_id(first / 40)], &[]).await.unwrap();
        assert_eq!(found.starts.len() as u64, SPANS_PER_TRACE);
    }
    for _ in 0..2 {
        for (status, count) in [(0.0, 44_998), (2.0, 2)] {
            let test = Test::Number { min: status, max: status };
            assert_eq!(
                search(&local, Filter::Field(Place::StatusCode.into(), test)).await.0,
                count
            );
        }
        let found = split(reader(&local).decoded_traces(&[trace_id(3)]).await.unwrap().concat());
        assert!(found.len() == 20 && (60..80).all(|number| found.contains(&numbered(number))));
        local.flush().await.unwrap();
    }
}

#[tokio::test]
async fn an_index_still_spares_reads_if_two_of_its_traces_share_the_start_of_their_keys() {
    let local = store().await;
    let tenant = Tenant::new("shop").unwrap();
    let traces = [7_787_294, 7_916_482, 0, 1, 2];
    for (trace, hour) in traces.into_iter().zip(0..) {
        let span = Single::new("cart", span(trace, 1, START + hour * 3600 * SECOND));
        send(&local, &tenant, request(&[span])).await;
        local.flush().await.unwrap();
        local.compact(Phase::Closed).await.unwrap();
    }
    for trace in traces.into_iter().chain(3..20) {
        let query = query(&tenant);
        let found = Reader::new(local.shard(&query)).decoded_traces(&[trace_id(trace)]).await;
        let is_stored = traces.contains(&trace);
        assert_eq!(found.unwrap().concat().len(), usize::from(is_stored));
        assert_eq!(query.stats().files_read > 0, is_stored, "trace {trace}");
    }
    assert_eq!(local.verify().await.unwrap(), 5);
}
