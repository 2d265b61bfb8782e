//! No limit, early stop or prefilter changes an answer, wherever the spans lie.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use itertools::Itertools;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use opentelemetry_proto::tonic::{common::v1::KeyValue, trace::v1::TracesData};
use prost::Message;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use serde_json::{Value as Json, json};
use treering_core::Timestamp;
use treering_engine::Phase;

use crate::{
    generate::{self, DURATION_SECONDS},
    server::{SECOND, Server, Span, T0, encode, items, span, span_ids},
};

/// One layout for each seed. Nothing is resent, since the search for repeats joins a trace's pieces.
async fn stored(rng: &mut StdRng, seed: u64, mut spans: Vec<Span>) -> Server {
    let mut server = Server::new().await;
    if seed % 8 >= 4 {
        server.local.scale(Timestamp::MIN, rng.random_range(1..6)).await.unwrap();
        let cutover = Timestamp::from_secs((T0 + DURATION_SECONDS / 2) as i64);
        server.local.scale(cutover, rng.random_range(1..6)).await.unwrap();
        server.local = server.local.cold();
    }
    spans.shuffle(rng);
    for (round, chunk) in spans.chunks(spans.len().div_ceil(4)).enumerate() {
        server.write(chunk).await;
        let (flushes, compacts) = match seed % 4 {
            0 => (false, false),
            1 => (round == 3, false),
            2 => (true, true),
            _ => (round < 3, round == 1),
        };
        if flushes {
            server.local.flush().await.unwrap();
        }
        if compacts {
            server.local.compact(Phase::Closed).await.unwrap();
        }
    }
    server
}

/// In seconds, with both ends included.
fn window(rng: &mut StdRng) -> ([String; 2], impl Fn(&Span) -> bool + use<>) {
    let first = T0 + rng.random_range(0..DURATION_SECONDS / 2);
    let last = first + rng.random_range(1..DURATION_SECONDS);
    let has = move |span: &Span| (first * SECOND..=last * SECOND).contains(&span.start_nanos);
    ([first, last].map(|time| time.to_string()), has)
}

fn newest<'a>(spans: impl Iterator<Item = &'a Span>, limit: usize) -> BTreeSet<u128> {
    let ranked = spans.map(|span| (span.start_nanos, span.trace)).sorted().rev();
    ranked.map(|(_, trace)| trace).unique().take(limit).collect()
}

fn trace_ids(list: &Json, key: &str) -> BTreeSet<u128> {
    let id = |trace: &Json| u128::from_str_radix(trace[key].as_str().unwrap(), 16).unwrap();
    items(list).iter().map(id).collect()
}

fn returned<'a>(traces: &'a [Vec<Span>], meaning: &generate::Meaning) -> Vec<&'a Span> {
    let each = traces.iter().flat_map(|trace| {
        let ids = meaning(trace);
        trace.iter().filter(move |span| ids.contains(&span.id))
    });
    each.collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn searches_return_the_newest_traces_however_many_pieces_each_has() {
    for seed in 0..16 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let traces = generate::traces(rng, 150, T0);
        let server = stored(rng, seed, traces.concat()).await;
        for round in 0..40 {
            let limit = *[1, 2, 3, 5, 8, 20, 60, 150].choose(rng).unwrap();
            let ([start, end], in_window) = window(rng);
            let (query, meaning) = generate::query(rng, round % 3);
            let most = limit.to_string();
            let params = [("q", &*query), ("start", &start), ("end", &end), ("limit", &most)];
            assert_eq!(
                trace_ids(&server.json("/api/search", &params).await["traces"], "traceID"),
                newest(returned(&traces, &meaning).into_iter().filter(|s| in_window(s)), limit),
                "seed {seed}: {params:?}"
            );

            let service = traces.choose(rng).unwrap()[0].service;
            let [start, end] = [start, end].map(|seconds| seconds + "000000");
            let params = [("service", service), ("start", &start), ("end", &end), ("limit", &most)];
            let matching = traces.iter().flatten().filter(|s| s.service == service && in_window(s));
            assert_eq!(
                trace_ids(&server.json("/jaeger/api/traces", &params).await["data"], "traceID"),
                newest(matching, limit),
                "seed {seed}: {params:?}"
            );
        }
    }
}

fn texts(list: &Json) -> BTreeSet<String> {
    items(list).iter().map(|text| text.as_str().unwrap().into()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn tag_look_ups_list_what_the_returned_spans_of_the_range_have() {
    for seed in 0..8 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut traces = generate::traces(rng, 60, T0);
        for span in traces.iter_mut().flatten() {
            span.attributes[format!("key{}", rng.random_range(0..200))] = true.into();
            let words = (0..rng.random_range(0..3)).map(|_| format!("w{}", rng.random_range(0..9)));
            span.attributes["words"] = words.collect();
            span.resource["words"] = json!([format!("r{}", rng.random_range(0..3))]);
        }
        let server = stored(rng, seed, traces.concat()).await;
        for round in 0..40 {
            let ([start, end], in_window) = window(rng);
            let (query, meaning) = match round % 4 {
                3 => (String::new(), Box::new(|t: &[Span]| t.iter().map(|s| s.id).collect()) as _),
                depth => generate::query(rng, depth),
            };
            let spans = returned(&traces, &meaning).into_iter().filter(|s| in_window(s));
            let spans = spans.collect_vec();
            let ask = async |path, extra| {
                server.json(path, &[("q", &*query), ("start", &start), ("end", &end), extra]).await
            };
            let pairs = spans.iter().flat_map(|span| span.attributes.as_object().unwrap());
            assert_eq!(
                texts(&ask("/api/search/tags", ("scope", "span")).await["tagNames"]),
                pairs.filter(|pair| !pair.1.is_null()).map(|pair| pair.0.clone()).collect(),
                "seed {seed}: {query}"
            );
            let lists = spans.iter().flat_map(|s| [&s.attributes["words"], &s.resource["words"]]);
            let words: BTreeSet<_> = lists.flat_map(texts).collect();
            for (limit, text) in [(1, "1"), (4, "4"), (10, "10"), (99, "99")] {
                let got =
                    texts(&ask("/api/search/tag/words/values", ("limit", text)).await["tagValues"]);
                assert!(
                    got.is_subset(&words) && got.len() == words.len().min(limit),
                    "seed {seed}: {query} with a limit of {limit} gave {got:?} of {words:?}"
                );
            }
        }
    }
}

/// A reply with fewer values than its limit says that there are no more.
#[tokio::test]
async fn arrays_of_the_same_values_do_not_use_up_a_limit() {
    let server = Server::new().await;
    let lists = [json!([]), json!(["a"]), json!(["a", "a"]), json!(["b"]), json!(["c"])];
    let with =
        |(id, list)| Span { attributes: json!({ "list": list }), ..span(1, id, 0, "a", "b") };
    server.write(&(1..).zip(lists).map(with).collect_vec()).await;
    let reply = server.json("/api/search/tag/list/values", &[("limit", "3")]).await;
    assert_eq!(reply["tagValues"], json!(["a", "b", "c"]));
}

/// Storage is told nothing of a condition that is compared with `true`.
#[tokio::test(flavor = "multi_thread")]
async fn a_prefilter_passes_every_span_that_its_condition_does() {
    let values = json!([
        null,
        0,
        1,
        -1,
        2,
        70_000,
        9_007_199_254_740_993_i64,
        0.0,
        -0.0,
        1.0,
        1.5,
        7e4,
        true,
        false,
        "",
        "a",
        "A",
        "a\nb",
        "1",
        "true",
        [],
        [1],
        [1, 2],
        ["a"],
        ["a", "b"],
        [true],
        [["a"]],
        [1.5, "a"]
    ]);
    let literals = [
        "0",
        "1",
        "-1",
        "70000",
        "9007199254740992",
        "9007199254740993",
        "0.0",
        "1.0",
        "1.5",
        "1ns",
        "1ms",
        "-1ms",
        "true",
        "false",
        "``",
        "`a`",
        "`1`",
        "`a|b`",
        "`a|`",
        "`.*`",
        "`.+`",
        "`(?i)a`",
        "`0000000000000001`",
        "nil",
        "error",
        "unset",
        "server",
    ];
    let fields = [
        "span.v",
        "resource.v",
        ".v",
        "event.v",
        "link.v",
        "span.absent",
        "name",
        "statusMessage",
        "status",
        "kind",
        "duration",
        "event:name",
        "link:spanID",
        "event:timeSinceStart",
        "resource.service.name",
        ".service.name",
        "instrumentation:version",
    ];
    let mut matched = 0;
    for seed in 0..4 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut odd = |id: u64| {
            let [attributes, resource, event, link] =
                [(); 4].map(|()| json!({ "v": items(&values).choose(rng) }));
            let [service, name, message] = [(); 3].map(|()| *["", "a", "b"].choose(rng).unwrap());
            Span {
                attributes,
                resource,
                events: vec![(name, event); rng.random_range(0..2)],
                links: vec![(1, id % 3, link); rng.random_range(0..2)],
                message,
                status: rng.random_range(0..3),
                kind: rng.random_range(0..3),
                duration_nanos: *[0, 1, 1_000_000].choose(rng).unwrap(),
                ..span(id.into(), id, 0, service, name)
            }
        };
        // Enough that the index of values is asked.
        let spans = (1..=2_500).map(&mut odd).collect();
        let server = stored(rng, seed, spans).await;
        for _ in 0..1_500 {
            let operator = ["=", "=", "!=", "<", "<=", ">", ">=", "=~", "!~"].choose(rng).unwrap();
            let field = fields.choose(rng).unwrap();
            let literal = literals.choose(rng).unwrap();
            let condition = format!("{field} {operator} {literal}");
            let [pushed, plain] =
                [format!("{{ {condition} }}"), format!("{{ ({condition}) = true }}")];
            if server.text("/api/search", &[("q", &pushed), ("limit", "1")]).await.0 != 400 {
                let count = server.instant(&format!("{plain} | count_over_time()")).await;
                let same = server.instant(&format!("{pushed} | count_over_time()")).await;
                assert_eq!(same, count, "seed {seed}: {pushed}");
                let first = async |q| {
                    span_ids(&server.json("/api/search", &[("q", q), ("limit", "2")]).await)
                };
                assert_eq!(first(&pushed).await, first(&plain).await, "seed {seed}: {pushed}");
                matched += usize::from(count > 0.0);
            }
        }
    }
    assert!(matched > 1_000, "only {matched} conditions matched anything");
}

#[tokio::test]
async fn a_look_up_goes_by_the_first_value_of_a_key_that_stands_twice() {
    let twice = || json!({ "a": "first", "b": "second" });
    let one =
        Span { attributes: twice(), events: vec![("e", twice())], ..span(1, 1, 0, "", "get") };
    let resource = json!({ "service.name": "first", "z": "second" });
    let mut request = TracesData::decode(&*encode(&[Span { resource, ..one }])).unwrap();
    let repeat_key = |pairs: &mut Vec<KeyValue>| pairs[1].key = pairs[0].key.clone();
    repeat_key(&mut request.resource_spans[0].resource.as_mut().unwrap().attributes);
    let span = &mut request.resource_spans[0].scope_spans[0].spans[0];
    [&mut span.attributes, &mut span.events[0].attributes].into_iter().for_each(repeat_key);
    let server = Server::new().await;
    server.write_encoded(request.encode_to_vec()).await;
    let values = async |tag: &str, query: &str| {
        let reply = server.json(&format!("/api/v2/search/tag/{tag}/values"), &[("q", query)]).await;
        items(&reply["tagValues"]).iter().map(|tag| tag["value"].clone()).collect_vec()
    };
    for layout in ["head", "flushed", "compacted"] {
        for tag in ["span.a", "resource.service.name", "event.a"] {
            assert_eq!(values(tag, "{}").await, ["first"], "{tag}, {layout}");
            assert_eq!(values(tag, "{ duration > 0 }").await, ["first"], "{tag}, {layout}");
            assert_eq!(values("name", &format!("{{ {tag} = `first` }}")).await, ["get"]);
            let of_second = values("name", &format!("{{ {tag} = `second` }}")).await;
            assert!(of_second.is_empty(), "{tag}, {layout}");
        }
        match layout {
            "head" => server.local.flush().await.unwrap(),
            _ => server.local.compact(Phase::Closed).await.unwrap(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_for_a_rare_span_reads_small_files_together() {
    let mut server = Server::new().await;
    let numbered =
        |id: u64| Span { attributes: json!({ "n": id }), ..span(id.into(), id, 0, "a", "b") };
    for file in 0..32 {
        server.write(&Vec::from_iter((1..=8).map(|n| numbered(8 * file + n)))).await;
        server.local.flush().await.unwrap();
    }
    let round_trip = Duration::from_millis(200);
    let config = ThrottleConfig { wait_get_per_call: round_trip, ..Default::default() };
    let store = ThrottledStore::new(server.local.store().clone(), config);
    server.local = server.local.through(Arc::new(store));
    server.limits.memory_bytes = 200 << 20;
    let began = tokio::time::Instant::now();
    assert_eq!(span_ids(&server.json("/api/search", &[("q", "{ span.n = 7 }")]).await), [7]);
    assert!(began.elapsed() <= 10 * round_trip, "{:?}", began.elapsed());
}
