//! Cases that other stores have got wrong, and limits on requests.

use std::sync::Arc;

use treering_core::{Error, Matcher, Query, QueryLimits, Selection, Tenant, TimeRange, Timestamp};
use treering_engine::{Databases, Phase, Shard, Snapshot, local::Local};
use treering_traces::{Field, Filter, Place, Reader, Search, Test, Value};

use crate::support::*;

async fn count(reader: &Reader, time: TimeRange, whole_traces: bool) -> usize {
    let search = Search { time, whole_traces, ..Search::default() };
    let mut total = 0;
    for unit in split_units(reader, search).await {
        total += unit.read().await.unwrap().starts.len();
    }
    total
}

fn traces(numbers: std::ops::Range<u64>, start: u64) -> Vec<Single> {
    numbers.map(|trace| Single::new("cart", span(trace, 1, start + trace))).collect()
}

/// Runs a cold look-up, and returns its span count and requests.
async fn look_up(local: &Local, trace: u64) -> (usize, u64) {
    let query = Query::default();
    let mut found =
        Reader::new(local.cold().shard(&query)).decoded_traces(&[trace_id(trace)]).await.unwrap();
    (split(found.remove(0)).len(), query.stats().requests)
}

#[tokio::test]
async fn a_thousand_spans_count_as_a_thousand_through_retries_flushes_and_takeovers() {
    let local = store().await;
    let spans = traces(0..1000, START);
    for round in 0..8 {
        for batch in spans.chunks(1000 / (round + 1)) {
            write(&local, batch).await;
        }
        assert_eq!(count(&reader(&local), TimeRange::ALL, false).await, 1000);
        match round % 3 {
            0 => local.flush().await.unwrap(),
            1 => local.reopen().await.unwrap(),
            _ => local.compact(Phase::Closed).await.unwrap(),
        }
        assert_eq!(count(&reader(&local), TimeRange::ALL, true).await, 1000);
    }
}

#[tokio::test]
async fn a_trace_of_200_000_spans_over_two_hours_and_two_epochs_survives() {
    const SPANS: u64 = 200_000;
    let local = store().await;
    local.scale(Timestamp((START + 3600 * SECOND) as i64), 3).await.unwrap();
    let chain = (0..SPANS).map(|n| {
        let mut span = span(7, n + 1, START + n * (7200 * SECOND / SPANS));
        span.parent_span_id = if n == 0 { Vec::new() } else { n.to_be_bytes().into() };
        Single::new("batch", span)
    });
    let chain: Vec<_> = chain.collect();
    for batch in chain.chunks(30_000).chain([&chain[50_000..120_000]]) {
        write(&local, batch).await;
        local.flush().await.unwrap();
    }
    local.compact(Phase::Closed).await.unwrap();
    assert_eq!(local.verify().await.unwrap(), SPANS);
    assert!(split(reader(&local).decoded_traces(&[trace_id(7)]).await.unwrap().remove(0)) == chain);
    let first_second = TimeRange::new(Timestamp::MIN, Timestamp((START + SECOND) as i64));
    assert_eq!(count(&reader(&local), first_second, true).await, SPANS as usize);

    let limits = QueryLimits { memory_bytes: 1 << 20, ..QueryLimits::default() };
    let small = Reader::new(local.shard(&Query::new(Tenant::default(), limits)));
    assert!(matches!(small.decoded_traces(&[trace_id(7)]).await, Err(Error::Limit(_))));
}

#[tokio::test]
async fn look_ups_and_listings_without_a_time_range_cost_one_request_a_database() {
    let local = store().await;
    for epoch in 0..11 {
        let start = START + epoch * 3600 * SECOND;
        local.scale(Timestamp(start as i64), 2).await.unwrap();
        for first in (0..5).map(|flush| 1000 * epoch + 200 * flush) {
            write(&local, &traces(first..first + 200, start)).await;
            local.flush().await.unwrap();
        }
    }
    local.compact(Phase::Closed).await.unwrap();
    let present = look_up(&local, 4321).await;
    let absent = look_up(&local, 99_999).await;
    assert!(present.0 == 1 && present.1 <= 11 + 3, "{present:?}");
    assert!(absent.0 == 0 && absent.1 <= 11, "{absent:?}");

    let query = Query::default();
    let reader = Reader::new(local.cold().shard(&query));
    let cart = Filter::Field(Field::service(), Test::Text(Matcher::equal("", "cart")));
    for (field, filter, only) in
        [(Field::service(), Filter::All, "cart"), (Place::Name.into(), cart, "work")]
    {
        let values = reader.tag_values(TimeRange::ALL, &field, &filter, 10).await.unwrap();
        assert!(values.iter().eq([Value::Str(only)]));
    }
    assert_eq!(reader.tag_names(TimeRange::ALL).await.unwrap(), [Field::service()].into());
    assert_eq!((query.stats().requests, query.stats().records_scanned), (22, 0));
}

#[tokio::test]
async fn a_live_database_keeps_look_ups_cheap_over_hundreds_of_flushes() {
    let local = store().await;
    for flush in 0..300 {
        write(&local, &traces(10 * flush..10 * flush + 10, START + flush * SECOND)).await;
        local.flush().await.unwrap();
        local.compact(Phase::Live).await.unwrap();
    }
    assert_eq!(local.verify().await.unwrap(), 3000);
    for trace in (0..3000).step_by(37) {
        let (spans, requests) = look_up(&local, trace).await;
        assert!(spans == 1 && requests <= 24, "trace {trace}: {spans} spans, {requests} requests");
    }
}

#[tokio::test]
async fn a_search_of_the_past_reads_only_the_late_spans_of_newer_files() {
    let local = store().await;
    write(&local, &[traces(0..40_000, START + 7200 * SECOND), traces(0..3, START)].concat()).await;
    local.flush().await.unwrap();
    local.compact(Phase::Closed).await.unwrap();
    let query = Query::default();
    let past = TimeRange::new(Timestamp::MIN, Timestamp((START + SECOND) as i64));
    assert_eq!(count(&Reader::new(local.cold().shard(&query)), past, false).await, 3);
    // The directory, the late block with its dictionary, and one page of trace ids.
    let stats = query.stats();
    assert!(
        stats.records_scanned == 3 && stats.requests <= 3 && stats.bytes_fetched < 4500,
        "{stats:?}"
    );
    assert_eq!(count(&reader(&local), past, true).await, 6);
}

#[tokio::test]
async fn spans_with_ids_in_their_names_and_keys_are_all_kept() {
    let local = store().await;
    let mut spans = traces(0..60_000, START);
    for (number, single) in spans.iter_mut().enumerate() {
        single.span_mut().name = format!("GET /user/{number}");
        single
            .span_mut()
            .attributes
            .extend((number < 3000).then(|| text(&format!("k{number}"), "v")));
    }
    write(&local, &spans).await;
    local.flush().await.unwrap();
    local.compact(Phase::Closed).await.unwrap();
    let ids: Vec<_> = spans.iter().map(Single::trace_id).collect();
    let found = reader(&local).decoded_traces(&ids).await.unwrap();
    assert!(found.into_iter().flat_map(split).eq(spans));
    let names = reader(&local)
        .tag_values(TimeRange::ALL, &Place::Name.into(), &Filter::All, usize::MAX)
        .await;
    assert_eq!(names.unwrap().len(), 60_000);
}

#[tokio::test]
async fn spans_with_more_slots_than_one_dictionary_holds_are_all_kept() {
    let local = store().await;
    for (number, mut single) in traces(0..100, START).into_iter().enumerate() {
        single.span_mut().attributes = vec![pair("", None); 90_000 + number];
        write(&local, &[single]).await;
    }
    local.flush().await.unwrap();
    assert_eq!(local.verify().await.unwrap(), 100);
    let found = split(reader(&local).decoded_traces(&[trace_id(99)]).await.unwrap().remove(0));
    assert_eq!(found[0].span().attributes.len(), 90_099);
}

/// Databases with a retention floor.
struct Floored(Local, Timestamp);

#[async_trait::async_trait]
impl Databases for Floored {
    async fn snapshots(
        &self,
        query: &Query,
        mut selection: Selection,
    ) -> treering_core::Result<Vec<Snapshot>> {
        selection.time.start = selection.time.start.max(self.1);
        let mut snapshots = self.0.snapshots(query, selection).await?;
        snapshots.iter_mut().for_each(|snapshot| snapshot.bounds.time.start = self.1);
        Ok(snapshots)
    }
}

#[tokio::test]
async fn spans_below_the_retention_floor_are_hidden_in_the_head_and_in_files() {
    let local = store().await;
    write(&local, &[traces(0..10, START), traces(0..5, START + SECOND)].concat()).await;
    let databases = Arc::new(Floored(local.clone(), Timestamp((START + SECOND) as i64)));
    let reader = Reader::new(Shard { databases, ..local.shard(&Query::default()) });
    for _ in 0..2 {
        assert_eq!(count(&reader, TimeRange::ALL, false).await, 5);
        assert_eq!(count(&reader, TimeRange::ALL, true).await, 5);
        let found = reader.decoded_traces(&[trace_id(1), trace_id(7)]).await.unwrap();
        assert!(found.into_iter().map(|trace| split(trace).len()).eq([1, 0]));
        local.flush().await.unwrap();
    }
}

#[tokio::test]
async fn names_and_values_below_the_retention_floor_are_not_listed() {
    let local = store().await;
    let mut old = traces(0..10, START);
    for single in &mut old {
        single.span_mut().name = "old".into();
        single.span_mut().attributes.push(text("gone", "yes"));
    }
    write(&local, &[old, traces(0..5, START + SECOND)].concat()).await;
    let databases = Arc::new(Floored(local.clone(), Timestamp((START + SECOND) as i64)));
    let reader = Reader::new(Shard { databases, ..local.shard(&Query::default()) });
    for round in 0..3 {
        assert_eq!(reader.tag_names(TimeRange::ALL).await.unwrap(), [Field::service()].into());
        let names = reader.tag_values(TimeRange::ALL, &Place::Name.into(), &Filter::All, 9).await;
        assert!(names.unwrap().iter().eq([Value::Str("work")]));
        local.flush().await.unwrap();
        if round == 1 {
            local.compact(Phase::Closed).await.unwrap();
        }
    }
}
