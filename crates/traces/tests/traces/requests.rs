//! What a request may hold, and how it may be spelled.

use std::sync::Arc;

use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, ArrayValue, KeyValueList, any_value::Value},
    trace::v1::{
        Span,
        span::{Event, Link},
    },
};
use prost::{Message, encoding};
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{Batch, Error, Reason, Tenant};
use treering_engine::{Engine, Phase, local::Local};
use treering_traces::{MAX_NESTING, MAX_SPAN_BYTES, Search, SpanBatch, SpanEngine};

use crate::support::*;

fn nested(depth: usize) -> Span {
    let wrap = |value, _| Some(Value::ArrayValue(ArrayValue { values: vec![AnyValue { value }] }));
    Span { attributes: vec![pair("deep", (0..depth).fold(None, wrap))], ..span(1, 2, START) }
}

fn field(number: u32, message: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    encoding::bytes::encode(number, &message.to_vec(), &mut out);
    out
}

/// A request of one span, given as bytes.
fn request_of(span: &[u8]) -> Vec<u8> {
    field(1, &field(2, &field(2, span)))
}

#[tokio::test]
async fn bad_spans_are_refused_one_by_one_with_their_cause() {
    let good = || span(1, 1, START);
    let with = |more: &[u8]| [&good().encode_to_vec(), more].concat();
    let huge = vec![text("body", &"x".repeat(MAX_SPAN_BYTES))];
    let encode = |span: Span| span.encode_to_vec();
    for (bad, reason, cause) in [
        (encode(Span { trace_id: vec![0; 16], ..good() }), Reason::Malformed, "trace id"),
        (encode(Span { trace_id: vec![1; 8], ..good() }), Reason::Malformed, "trace id"),
        (encode(Span { span_id: Vec::new(), ..good() }), Reason::Malformed, "span id"),
        (encode(Span { parent_span_id: vec![1; 3], ..good() }), Reason::Malformed, "parent"),
        (encode(Span { start_time_unix_nano: 0, ..good() }), Reason::NoTimestamp, "start"),
        (encode(Span { start_time_unix_nano: u64::MAX, ..good() }), Reason::TooNew, "2262"),
        (encode(Span { attributes: huge, ..good() }), Reason::TooLarge, "8 MiB"),
        (encode(nested(MAX_NESTING + 1)), Reason::TooLarge, "16 deep"),
        (with(&field(9, &[]).repeat(100_001)), Reason::TooLarge, "100000"),
        (with(b"\x0a\x20cut"), Reason::Malformed, "protobuf"),
        (with(&field(9, &field(2, &field(3, b"text")))), Reason::Malformed, "protobuf"),
        (with(&field(5, b"\xff")), Reason::Malformed, "UTF-8"),
        (with(&field(9, &field(1, b"\xff"))), Reason::Malformed, "UTF-8"),
        (with(&field(9, &field(2, &field(1, b"\xc3")))), Reason::Malformed, "UTF-8"),
    ] {
        let local = store().await;
        let kept = [Single::new("cart", nested(MAX_NESTING))];
        let body = [request_of(&bad), request(&kept), request_of(&bad)].concat();
        let refusals = send(&local, &Tenant::default(), body).await;
        let refusal = refusals.iter().next().unwrap();
        assert_eq!((refusal.reason, refusals.count()), (reason, 2), "{cause}");
        assert!(refusal.example.contains(cause), "{}", refusal.example);
        assert_eq!(
            split(reader(&local).decoded_traces(&[trace_id(1)]).await.unwrap().remove(0)),
            kept
        );
    }
}

#[test]
fn bytes_that_are_not_protobuf_fail_the_request() {
    for body in [b"{\"resourceSpans\":[]}".to_vec(), field(1, &field(2, b"\x12\x20cut"))] {
        assert!(matches!(
            SpanBatch::decode(Tenant::default(), body.into()),
            Err(Error::Invalid(_))
        ));
    }
}

#[tokio::test]
async fn a_span_is_the_same_whatever_its_field_order_and_spelled_out_defaults() {
    let attributes = vec![text("b", ""), text("a", "1")];
    let plain = Span {
        attributes: attributes.clone(),
        events: vec![Default::default()],
        ..span(1, 1, START)
    };
    let reordered = [
        field(11, &field(2, b"")),
        field(9, &attributes[0].encode_to_vec()),
        field(5, b"overridden"),
        field(4, &[0; 8]),
        Span { status: None, ..span(1, 1, START) }.encode_to_vec(),
        field(9, &[field(2, &field(1, b"1")), field(1, b"a")].concat()),
        field(999, b"from a later version"),
        vec![6 << 3, 0, 10 << 3, 0],
    ];
    let local = store().await;
    send(&local, &Tenant::default(), request_of(&plain.encode_to_vec())).await;
    local.flush().await.unwrap();
    assert!(send(&local, &Tenant::default(), request_of(&reordered.concat())).await.is_empty());
    let found = split(reader(&local).decoded_traces(&[trace_id(1)]).await.unwrap().remove(0));
    assert_eq!(found.iter().map(Single::span).collect::<Vec<_>>(), [&plain]);
}

#[test]
fn joined_parts_are_the_part_of_one_request_unless_they_are_damaged_or_of_two_tenants() {
    let spans = Vec::from_iter((1..=12).map(|id: u64| {
        let attributes = vec![text(&format!("key{}", id % 3), "value")];
        Single::new(
            &format!("service{}", id % 4),
            Span { attributes, ..span(id / 2 + 1, id, START) },
        )
    }));
    let part = |tenant: &str, spans: &[Single]| {
        let (batch, _) =
            SpanBatch::decode(Tenant::from_stored(tenant), request(spans).into()).unwrap();
        batch.encode(&Vec::from_iter(0..spans.len() as u32), &[])
    };
    let last = part("own", &spans[5..]);
    let join = |first| SpanEngine::default().join(&mut [first, last.clone()].iter());
    let first = part("own", &spans[..5]);
    assert_eq!(join(first.clone()), Some(part("own", &spans)));
    assert_eq!(join(part("other", &spans[..5])), None);
    (0..first.len()).for_each(|length| assert_eq!(join(first.slice(..length)), None));
}

/// A span with a map and two other attributes in each place. Bit `n` of `turned` reverses place `n`.
fn shuffled(turned: u8, value: &str) -> Single {
    let set = |bit: u8| {
        let ordered = |mut pairs: Vec<_>, bit: u8| {
            pairs.rotate_left(usize::from(turned >> bit & 1));
            pairs
        };
        let values = ordered(vec![text("x", "1"), text("y", value)], 5);
        let map = pair("map", Some(Value::KvlistValue(KeyValueList { values })));
        ordered(vec![text("service.name", "a"), text("service.name", "b"), map], bit)
    };
    let events = vec![Event { attributes: set(1), ..Event::default() }];
    let links = vec![Link { attributes: set(2), ..Link::default() }];
    let mut single =
        Single::new("", Span { attributes: set(0), events, links, ..span(1, 1, START) });
    single.0.resource.as_mut().unwrap().attributes = set(3);
    single.0.scope_spans[0].scope.as_mut().unwrap().attributes = set(4);
    single
}

#[tokio::test]
async fn a_span_resent_with_any_attributes_in_another_order_counts_once() {
    let local = store().await;
    write(&local, &[shuffled(0, "2"), shuffled(0, "another value")]).await;
    for turned in 1..64 {
        write(&local, &[shuffled(turned, "2")]).await;
        match turned % 9 {
            0 | 3 | 4 => local.flush().await.unwrap(),
            8 => local.compact(Phase::Closed).await.unwrap(),
            _ => {}
        }
        assert_eq!(
            split(reader(&local).decoded_traces(&[trace_id(1)]).await.unwrap().remove(0)).len(),
            2
        );
        let mut count = 0;
        for unit in reader(&local).search(Search::default()).await.unwrap() {
            count += unit.read().await.unwrap().starts.len();
        }
        assert_eq!(count, 2);
    }
    assert_eq!(local.verify().await.unwrap(), 2);
}

#[tokio::test]
async fn tenants_that_share_records_store_what_each_would_alone() {
    let random = &mut StdRng::seed_from_u64(0);
    let mut batch = |round: u64, tenant: u32| {
        // All tenants have the same ids, and some spans repeat those of earlier rounds.
        let single = |_| {
            let id = random.random_range(1..5 + 3 * round);
            Single::new(&format!("service{}", id % 3), span(id / 4 + 1, id, START + id * SECOND))
        };
        let body = request(&Vec::from_iter((0..4).map(single)));
        let tenant = Tenant::from_stored(&format!("t{tenant}"));
        Arc::new(SpanBatch::decode(tenant, body.into()).unwrap().0) as Arc<dyn Batch>
    };
    let round = |round| Vec::from_iter((0..6).map(|tenant| batch(round, tenant)));
    let rounds = Vec::from_iter((0..30).map(round));
    let engine = || Arc::new(SpanEngine::default()) as _;
    assert_eq!(Local::compare_together_with_apart(engine, &rounds).await, Ok(0));
}
