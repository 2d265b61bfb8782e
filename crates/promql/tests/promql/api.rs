//! The requests that Grafana's data source makes, and the shapes of the replies.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use axum::{Extension, Router, body::Body, http::Request};
use rand::prelude::*;
use serde_json::{Value as Json, json};
use tower::ServiceExt;
use treering_core::{
    Labels, Query, QueryLimits, Sink, Tenant, Timestamp,
    internal::{EXEMPLARS, Exemplar, METADATA, Metadata},
};
use treering_engine::{Backend, local::Local};
use treering_logs::{LogBatchBuilder, LogEngine};
use treering_promql::ReplicaNames;

use crate::{
    script,
    store::{LAYOUTS, Layout, store},
};

struct Client(Router, Tenant, QueryLimits);

impl Client {
    fn of(backend: impl Backend) -> Self {
        Self(treering_promql::router(Arc::new(backend)), Tenant::default(), QueryLimits::default())
    }

    async fn new() -> Self {
        let series = [
            r#"up{job="api", instance="a"} 1x10"#,
            r#"up{job="db", instance="b"} _x5 0x5"#,
            r#"{"queue.depth", "k8s.pod_name"="p\"1"} 0.5+0.5x10"#,
            "latency {{count:4 sum:5 z_bucket:1 z_bucket_w:0.001 buckets:[2] n_buckets:[1]}}x10",
        ];
        Self::of(store(&script::load(60_000, series), Layout::Scattered).await)
    }

    async fn send(&self, request: Request<Body>) -> (u16, Json) {
        let router = self.0.clone().layer(Extension(Query::new(self.1.clone(), self.2)));
        let response = router.oneshot(request).await.unwrap();
        assert_eq!(response.headers()["content-type"], "application/json");
        let status = response.status().as_u16();
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
        (status, serde_json::from_slice(&body).unwrap())
    }

    async fn post(&self, path: &str, params: &[(&str, &str)]) -> (u16, Json) {
        let request = Request::post(format!("/api/v1/{path}"));
        let request = request.header("content-type", "application/x-www-form-urlencoded");
        self.send(request.body(encode(params).into()).unwrap()).await
    }

    /// The data of a successful GET.
    async fn data(&self, path: &str, params: &[(&str, &str)]) -> Json {
        let request = Request::get(format!("/api/v1/{path}?{}", encode(params)));
        let (status, mut reply) = self.send(request.body(Body::empty()).unwrap()).await;
        assert_eq!((status, &reply["status"]), (200, &json!("success")), "{reply}");
        reply["data"].take()
    }

    /// The status, type and message of a failed instant query.
    async fn refusal(&self, query: &str) -> String {
        let (status, reply) = self.post("query", &[("query", query), ("time", "600")]).await;
        assert_eq!(reply["status"], "error", "{query}");
        format!(
            "{status} {} {}",
            reply["errorType"].as_str().unwrap(),
            reply["error"].as_str().unwrap()
        )
    }
}

fn encode(params: &[(&str, &str)]) -> String {
    form_urlencoded::Serializer::new(String::new()).extend_pairs(params).finish()
}

#[tokio::test]
async fn the_health_check_and_probes_succeed() {
    let client = Client::new().await;
    let scalar = client.data("query", &[("query", "1+1"), ("time", "4")]).await;
    assert_eq!(scalar, json!({ "resultType": "scalar", "result": [4, "2"] }));
    let build = client.data("status/buildinfo", &[]).await;
    assert!(build["version"].as_str().unwrap().starts_with("3."));
    assert_eq!(build["features"], json!({ "ruler_config_api": "true" }));
}

#[tokio::test]
async fn panels_get_vectors_matrices_and_histograms() {
    let client = Client::new().await;
    let panel = [
        ("query", r#"sum by (job) (up{__ignore_usage__=""}) / 0"#),
        ("start", "239.5"),
        ("end", "360"),
        ("step", "60.25"),
    ];
    let series = [
        json!({ "metric": { "job": "api" }, "values": [[239.5, "+Inf"], [299.75, "+Inf"], [360, "+Inf"]] }),
        json!({ "metric": { "job": "db" }, "values": [[360, "NaN"]] }),
    ];
    let data = json!({ "resultType": "matrix", "result": series });
    assert_eq!(
        client.post("query_range", &panel).await,
        (200, json!({ "status": "success", "data": data }))
    );

    let at = ("time", "1970-01-01T01:02:00+01:00");
    let vector =
        client.data("query", &[("query", r#"{"queue.depth"}"#), at, ("timeout", "30s")]).await;
    let metric = json!({ "__name__": "queue.depth", "k8s.pod_name": "p\"1" });
    assert_eq!(vector["result"], json!([{ "metric": metric, "value": [120, "1.5"] }]));
    assert_eq!(client.data("query", &[("query", "'é'"), at]).await["result"], json!([120, "é"]));

    let buckets =
        json!([[1, "-1", "-0.5", "1"], [3, "-0.001", "0.001", "1"], [0, "0.5", "1", "2"]]);
    let point = json!([120, { "count": "4", "sum": "5", "buckets": buckets }]);
    assert_eq!(
        client.data("query", &[("query", "latency"), at]).await["result"][0]["histogram"],
        point
    );
    let range = client.data("query", &[("query", "latency[1m]"), at]).await;
    assert_eq!(
        range["result"],
        json!([{ "metric": { "__name__": "latency" }, "histograms": [point] }])
    );
}

#[tokio::test]
async fn warnings_and_infos_come_with_their_place() {
    let params = [("query", "quantile(2,\n rate(up[5m]))"), ("time", "600")];
    let (_, reply) = Client::new().await.post("query", &params).await;
    let warning = "PromQL warning: quantile value should be between 0 and 1, got 2 (1:10)";
    assert_eq!(reply["warnings"], json!([warning]));
    assert!(
        reply["infos"][0].as_str().unwrap().ends_with("_count/_bucket: \"up\" (2:7)"),
        "{reply}"
    );
}

#[tokio::test]
async fn autocomplete_lists_names_values_and_series() {
    let mut client = Client::new().await;
    assert_eq!(
        client.data("labels", &[]).await,
        json!(["__name__", "instance", "job", "k8s.pod_name"])
    );
    let both = [("match[]", "up"), ("match[]", r#"{job="db"}"#), ("match[]", "latency")];
    assert_eq!(client.data("label/__name__/values", &both).await, json!(["latency", "up"]));
    assert_eq!(client.data("series", &both).await.as_array().unwrap().len(), 3);
    assert_eq!(
        client.data("label/job/values", &[("start", "0"), ("end", "299")]).await,
        json!(["api"])
    );
    assert_eq!(client.data("label/U__k8s_2e_pod__name/values", &[]).await, json!(["p\"1"]));
    let (_, cut) = client.post("series", &[("match[]", "up"), ("limit", "1")]).await;
    assert_eq!(cut["data"], json!([{ "__name__": "up", "instance": "a", "job": "api" }]));
    assert_eq!(cut["warnings"], json!(["results truncated due to limit"]));
    assert_eq!(client.post("series", &[]).await.0, 400);
    assert_eq!(client.post("labels", &[("match[]", r#"{job=~".*"}"#)]).await.0, 400);

    client.1 = Tenant::new("other").unwrap();
    assert_eq!(client.data("labels", &[]).await, json!([]));
    assert_eq!(
        client.data("query", &[("query", "up"), ("time", "600")]).await["result"],
        json!([])
    );
}

#[tokio::test]
async fn exemplars_and_metadata_come_from_internal_tenants() {
    let local =
        Local::new(Arc::new(LogEngine::default())).await.unwrap().with_worker(treering_logql::work);
    let series = Labels::from_pairs([("__name__", "wait_bucket"), ("le", "1")]);
    let exemplar =
        Exemplar { series, labels: Labels::from_pairs([("trace_id", "ab")]), value: 0.25 };
    let metadata = Metadata { metric: "wait", kind: "histogram", help: "Waiting.", unit: "" };
    let now = treering_eval::http::now();
    for (purpose, stream, line, time) in [
        (EXEMPLARS, exemplar.stream(), exemplar.line(), Timestamp::from_millis(1500)),
        (METADATA, Metadata::stream(), metadata.line(), now),
        (METADATA, Metadata::stream(), metadata.line(), now.plus_nanos(-1)),
    ] {
        let mut batch = LogBatchBuilder::new(&Tenant::default().internal(purpose));
        batch.stream(stream.iter());
        batch.push(time, line.packed(), Default::default());
        local.write(Arc::new(batch.finish())).await.unwrap();
    }
    let client = Client::of(local);
    let query = ("query", "histogram_quantile(0.9, rate(wait_bucket[5m])) > wait_bucket");
    let exemplars = json!([{ "labels": { "trace_id": "ab" }, "value": "0.25", "timestamp": 1.5 }]);
    assert_eq!(
        client.data("query_exemplars", &[query, ("start", "0"), ("end", "2")]).await,
        json!([{ "seriesLabels": { "__name__": "wait_bucket", "le": "1" }, "exemplars": exemplars }])
    );
    assert_eq!(client.data("query_exemplars", &[("query", "test")]).await, json!([]));
    let known = json!({ "wait": [{ "type": "histogram", "help": "Waiting.", "unit": "" }] });
    assert_eq!(client.data("metadata", &[("limit", "40000")]).await, known);
    assert_eq!(client.data("metadata", &[("metric", "other")]).await, json!({}));
}

#[tokio::test]
async fn an_ha_pairs_exemplars_read_as_one_series_unless_a_replica_is_named() {
    for name in ["__replica__", "twin"] {
        let engine = Arc::new(LogEngine::default());
        let local = Local::new(engine).await.unwrap().with_worker(treering_logql::work);
        let mut batch = LogBatchBuilder::new(&Tenant::default().internal(EXEMPLARS));
        // Without a time of its own, an exemplar takes that of each replica's scrape.
        for (replica, trace, secs) in
            [("a", "x", 1), ("b", "x", 1), ("a", "y", 2), ("b", "y", 3), ("b", "z", 4)]
        {
            let series = Labels::from_pairs([("__name__", "wait"), (name, replica)]);
            let exemplar =
                Exemplar { series, labels: Labels::from_pairs([("id", trace)]), value: 1.0 };
            batch.stream(exemplar.stream().iter());
            batch.push(Timestamp::from_secs(secs), exemplar.line().packed(), Default::default());
        }
        local.write(Arc::new(batch.finish())).await.unwrap();
        let mut client = Client::of(local);
        client.0 = client.0.layer(Extension(ReplicaNames::new(&["twin".into()])));
        let exemplars = |all: [(&str, i64); 3]| {
            all.map(|(id, secs)| json!({ "labels": { "id": id }, "value": "1", "timestamp": secs }))
        };
        assert_eq!(
            client.data("query_exemplars", &[("query", "wait")]).await,
            json!([{ "seriesLabels": { "__name__": "wait" },
                "exemplars": exemplars([("x", 1), ("y", 2), ("z", 4)]) }])
        );
        assert_eq!(
            client.data("query_exemplars", &[("query", &format!("wait{{{name}='b'}}"))]).await,
            json!([{ "seriesLabels": { "__name__": "wait", name: "b" },
                "exemplars": exemplars([("x", 1), ("y", 3), ("z", 4)]) }])
        );
    }
}

#[tokio::test]
async fn a_bad_query_is_refused_with_its_place_and_cause() {
    let client = Client::new().await;
    for (query, cause) in [
        ("", "1:1: parse error: no expression found in input"),
        ("up +", "1:5: parse error: unexpected end of input"),
        ("sum(up", "1:7: parse error: unclosed left parenthesis"),
        ("1 +\n  rte(up[5m])", "2:3: parse error: unknown function with name \"rte\""),
        (
            "rate(up)",
            "1:6: parse error: expected type range vector in call to function \"rate\", got instant vector",
        ),
        (
            "up{job=api}",
            "1:8: parse error: unexpected identifier \"api\" in label matching, expected string",
        ),
        ("up{job=~'('}", "1:4: parse error: error parsing regexp: missing closing ): `(`"),
        (
            "{job=~'.*'}",
            "1:1: parse error: vector selector must contain at least one non-empty matcher",
        ),
        ("up[5x]", "1:4: parse error: bad number or duration syntax: \"5x\""),
        ("rate(up[$__interval])", "1:9: parse error: unexpected character: '$'"),
        ("1 > 2", "1:3: parse error: comparisons between scalars must use BOOL modifier"),
    ] {
        assert_eq!(
            client.refusal(query).await,
            format!("400 bad_data invalid parameter \"query\": {cause}")
        );
    }
    assert!(
        client.refusal("up / on () up").await.starts_with("422 execution found duplicate series")
    );
    assert!(client.refusal("start_timestamp(up)").await.contains("is not supported"));
    for (end, step, cause) in [
        ("9", "0", "zero or negative"),
        ("1e9", "1", "11,000 points"),
        ("soon", "1", "\"end\": cannot parse"),
    ] {
        let (status, reply) = client
            .post("query_range", &[("query", "up"), ("start", "0"), ("end", end), ("step", step)])
            .await;
        assert!(status == 400 && reply["error"].as_str().unwrap().contains(cause), "{reply}");
    }
}

#[tokio::test]
async fn limits_refuse_what_is_past_them_and_nothing_short_of_them() {
    let mut client = Client::new().await;
    let nest =
        |open: &str, close: &str, depth| format!("{}up{}", open.repeat(depth), close.repeat(depth));
    for (open, close) in
        [("(", ")"), ("-", ""), ("sum(", ")"), ("up ^ ", ""), ("last_over_time(", "[1m:])")]
    {
        client.data("query", &[("query", &nest(open, close, 127)), ("time", "600")]).await;
        client.data("format_query", &[("query", &nest(open, close, 127))]).await;
        assert!(client.refusal(&nest(open, close, 5000)).await.contains("nested more than 128"));
    }
    let long = [("query", &*nest("up or ", "", 2000)), ("time", "600")];
    assert_eq!(client.post("query", &long).await.1["data"]["result"].as_array().unwrap().len(), 2);
    assert!(client.refusal(&nest("up or ", "", 30_000)).await.contains("the limit is 131072"));
    assert!(client.refusal("max_over_time(up[10y:1ms])").await.contains("raise its step"));
    let patterns = format!("up{{{}}}", "job=~'.{1,9}',".repeat(65));
    assert!(client.refusal(&patterns).await.contains("more than 64 regular expressions"));
    let patterns = |count| format!("up{{{}}}", "job=~'a.i',".repeat(count));
    assert_eq!(client.post("query", &[("query", &patterns(1024))]).await.0, 200);
    assert!(client.refusal(&patterns(1025)).await.contains("more than 1024 regular expressions"));
    let classes = format!("up{{{}}}", format!("job=~'[{}]',", r"\\pL".repeat(100)).repeat(3));
    assert!(client.refusal(&classes).await.contains("more than 256 Unicode classes"));
    let squaring =
        nest("label_replace(", &format!(", 'job', '{}', 'job', '(.*)')", "$1".repeat(100)), 9);
    client.2.memory_bytes = 16 << 20;
    assert!(client.refusal(&squaring).await.contains("--query-memory"));
    assert!(
        client
            .refusal("count_values('v', timestamp(-up))[10m:10ms]")
            .await
            .contains("--query-memory")
    );
    assert!(
        client.refusal("count_over_time((latency * 2)[10m:4ms])").await.contains("--query-memory")
    );
}

/// Each of these takes from seconds to hours, on the one thread that must also see its time-out.
#[tokio::test]
async fn a_slow_evaluation_yields_and_so_can_be_stopped() {
    let client = Client::new().await;
    let many = (0..400).map(|n| format!("label_replace(vector(time()), 'le', '{n}', '', '')"));
    let many = many.collect::<Vec<_>>().join(" or ");
    for slow in [
        "max_over_time(max_over_time(vector(1)[5d:1s])[5d:1s])".to_owned(),
        "max_over_time(stddev_over_time(up[5m:1ms])[10m:10ms])".to_owned(),
        "max_over_time(rate(vector(time() % 2)[5d:1s])[5d:1s])".to_owned(),
        "max_over_time(count_values('v', vector(time() % 100))[11d:1s])".to_owned(),
        format!("max_over_time(topk(200, {many})[8h:1s])"),
        format!("max_over_time(histogram_quantile(0.5, {many})[8h:1s])"),
        format!("max_over_time({}vector(1){}[11d:1s])", "sin(".repeat(100), ")".repeat(100)),
    ] {
        let started = std::time::Instant::now();
        let refusal =
            client.post("query", &[("query", &*slow), ("time", "600"), ("timeout", "20ms")]).await;
        assert!(format!("{refusal:?}").contains("timed out"), "{slow}: {refusal:?}");
        assert!(started.elapsed() < Duration::from_secs(5), "{slow}");
    }
}

#[tokio::test]
async fn a_long_query_is_formatted_over_lines() {
    let client = Client::new().await;
    let query = "SUM(rate(http_requests_total{job='api',code=~`5\\d+`}[300s] offset 90m))BY(job)\
        /ON(job)sum(rate(http_requests_total[5m]))by(job)>0.01";
    let lines = [
        r#"    sum by (job) (rate(http_requests_total{code=~"5\\d+",job="api"}[5m] offset 1h30m))"#,
        "  / on (job)",
        "    sum by (job) (rate(http_requests_total[5m]))",
        ">",
        "  0.01",
    ];
    assert_eq!(client.data("format_query", &[("query", query)]).await, lines.join("\n"));
}

#[tokio::test]
async fn a_sum_of_mixed_schemas_and_thresholds_is_the_same_in_any_order() {
    let terms = ["schema:3 count:1 offset:-13 buckets:[1]", "schema:0", "schema:3 z_bucket_w:0.3"];
    let mut answers = BTreeSet::new();
    // The names decide each term's shard, and its place there.
    for (number, layout) in (0..24).zip(LAYOUTS.into_iter().cycle()) {
        let series = [0, 1, 2].map(|at| {
            format!("m{{at=\"{}\", n=\"{number}\"}} {{{{{}}}}}x10", at, terms[(at + number) % 3])
        });
        let samples = script::load(60_000, series.iter().map(String::as_str));
        let client = Client::of(store(&samples, layout).await);
        answers.insert(
            client.data("query", &[("query", "sum(m)"), ("time", "600")]).await.to_string(),
        );
    }
    assert_eq!(answers.len(), 1, "{answers:#?}");
}

#[tokio::test]
async fn metadata_that_many_gateways_stored_takes_the_memory_of_one_copy() {
    let local =
        Local::new(Arc::new(LogEngine::default())).await.unwrap().with_worker(treering_logql::work);
    let now = treering_eval::http::now();
    let help = "Words. ".repeat(20);
    for gateway in 0..150 {
        let mut batch = LogBatchBuilder::new(&Tenant::default().internal(METADATA));
        batch.stream(Metadata::stream().iter());
        // The last metric is this gateway's alone.
        for number in (0..2000).chain([2000 + gateway]) {
            let metric = &format!("m{number}");
            let line = Metadata { metric, kind: "gauge", help: &help, unit: "" }.line();
            batch.push(now.plus_nanos(-gateway * 1_000_000_001), line.packed(), Default::default());
        }
        local.write(Arc::new(batch.finish())).await.unwrap();
        local.flush().await.unwrap();
    }
    let mut client = Client::of(local);
    client.2.memory_bytes = 48 << 20;
    assert_eq!(client.data("metadata", &[]).await.as_object().unwrap().len(), 2150);
}

#[tokio::test]
async fn a_reply_of_metadata_counts_against_its_query() {
    let local =
        Local::new(Arc::new(LogEngine::default())).await.unwrap().with_worker(treering_logql::work);
    // JSON takes six bytes for each of these.
    let now = treering_eval::http::now();
    let help = "\u{1}".repeat(1000);
    let mut batch = LogBatchBuilder::new(&Tenant::default().internal(METADATA));
    batch.stream(Metadata::stream().iter());
    for number in 0..10_000 {
        let line = Metadata { metric: &format!("m{number}"), kind: "gauge", help: &help, unit: "" };
        batch.push(now.plus_nanos(-number), line.line().packed(), Default::default());
    }
    local.write(Arc::new(batch.finish())).await.unwrap();
    let mut client = Client::of(local);
    client.2.memory_bytes = 56 << 20;
    assert_eq!(client.data("metadata", &[("limit", "10")]).await.as_object().unwrap().len(), 10);
    let all = Request::get("/api/v1/metadata").body(Body::empty()).unwrap();
    assert_eq!(client.send(all).await.0, 422);
}

#[tokio::test]
async fn slow_matchers_stop_with_their_query() {
    stop_slow_matchers(Layout::Scattered, "!~", "x").await;
}

#[tokio::test]
async fn slow_matchers_of_new_series_stop_with_their_query() {
    stop_slow_matchers(Layout::Head, "!~", "x").await;
    stop_slow_matchers(Layout::Head, "=~", "|.+|x").await;
}

async fn stop_slow_matchers(layout: Layout, operator: &str, end: &str) {
    let mut random = StdRng::seed_from_u64(1);
    let series = [(); 4].map(|()| {
        let value: String = (0..30_000).map(|_| if random.random() { 'a' } else { 'b' }).collect();
        format!(r#"m{{a="{value}"}} 1x10"#)
    });
    let samples = script::load(60_000, series.iter().map(String::as_str));
    let client = Client::of(store(&samples, layout).await);
    let matchers: String =
        (0..64).map(|n| format!("a{operator}'.*a{}{end}{n}',", ".".repeat(18))).collect();
    let query = format!("m{{{matchers}}}");
    let params = [("query", &*query), ("time", "600")];
    let mut request = pin!(client.post("query", &params));
    // A query is stopped only where it yields, and this thread runs nothing else meanwhile.
    let mut longest = Duration::ZERO;
    let began = cpu_time::ThreadTime::now();
    loop {
        let started = cpu_time::ThreadTime::now();
        let reply = futures::poll!(&mut request);
        // The query's other tasks get their turn here.
        tokio::task::yield_now().await;
        longest = longest.max(started.elapsed());
        if let std::task::Poll::Ready((status, _)) = reply {
            assert_eq!(status, 200);
            break;
        }
    }
    // One value's test cannot be divided, and here one poll has a turn of each series' shard.
    let whole = began.elapsed();
    assert!(longest < whole / 20, "no yield for {longest:?} of {whole:?}");
}

#[tokio::test]
async fn times_and_durations_are_read_as_prometheus_reads_them() {
    let api = Client::new().await;
    let check = async |path, others: &[(&str, &str)], name, accepted: &[&str], refused: &[&str]| {
        for (status, values) in [(200, accepted), (400, refused)] {
            for value in values {
                let params =
                    [&[("query", "up"), ("match[]", "up"), (name, value)], others].concat();
                assert_eq!(api.post(path, &params).await.0, status, "{path} with {name}={value}");
            }
        }
    };
    let times = ["17e8", "-1.5", "1700000000000", "2023-11-14T22:13:20.5+01:00"];
    let others = ["now", "2023-11-14", "2023-11-14 22:13:20Z", "2023-11-14T22:13Z"];
    check("query", &[], "time", &times, &others).await;
    let durations = ["90.5", "1m30s", "1d"];
    let wrong = ["1.5m", "30s1m", "-1m", "500000us"];
    check("query_range", &[("start", "0"), ("end", "600")], "step", &durations, &wrong).await;
    for name in ["timeout", "lookback_delta"] {
        check("query", &[], name, &durations, &wrong).await;
    }
    for path in ["series", "labels", "label/job/values"] {
        check(path, &[("end", "5")], "start", &times, &others).await;
    }
    check("query_exemplars", &[("end", "5")], "start", &[], &["6"]).await;
}

#[tokio::test]
async fn a_query_that_asks_for_start_timestamps_is_refused() {
    const HEADER: &str = "X-Prometheus-Use-Start-Timestamps";
    let client = Client::new().await;
    for path in ["query?time=600", "query_range?start=0&end=600&step=60"] {
        let ask = async |value: &str| {
            let request = Request::get(format!("/api/v1/{path}&query=up")).header(HEADER, value);
            client.send(request.body(Body::empty()).unwrap()).await
        };
        let (status, reply) = ask("true").await;
        assert!(status == 400 && reply["error"].as_str().unwrap().contains(HEADER), "{reply}");
        assert_eq!(ask("false").await.0, 200);
    }
}
