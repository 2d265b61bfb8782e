//! The requests of Grafana's Loki data source and of Logs Drilldown, with the replies they need.

use axum::{body::Body, http::Request};
use serde_json::{Value, json};

use crate::support::{Layout, Line, SECOND, START, Store, encoded};

const NANOS: [(&str, &str); 2] = [("start", "1699999200000000000"), ("end", "1699999320000000000")];
const ISO: [(&str, &str); 2] =
    [("start", "2023-11-14T22:00:00.000Z"), ("end", "2023-11-14T22:02:00.000Z")];
const FIRST: &str = r#"{"user":{"id":7},"took":"5ms"}"#;

async fn store() -> Store {
    let api = r#"service_name="api" pod="1" shard="7""#;
    let web = r#"service_name="web" zone="eu""#;
    let line = |stream, second: i64, text, level| {
        Line::new(stream, START + second * SECOND, text, &format!(r#"detected_level="{level}""#))
    };
    let lines = [
        line(api, 10, FIRST, "info"),
        line(api, 20, "took=15ms size=2kB", "error"),
        line(api, 70, "took=25ms size=3kB", "error"),
        line(web, 80, "hello", "info"),
    ];
    Store::new(Layout::Spread, &lines).await
}

async fn text(
    store: &Store,
    path: &str,
    time: [(&str, &str); 2],
    params: &[(&str, &str)],
) -> String {
    let address = format!("/loki/api/v1/{path}?{}", encoded(&[params, &time].concat()));
    let request =
        Request::get(address).header("X-Loki-Response-Encoding-Flags", "categorize-labels");
    let (status, body) = store.send(request.body(Body::empty()).unwrap()).await;
    assert_eq!(status, 200, "{path}: {body}");
    body
}

async fn get(store: &Store, path: &str, time: [(&str, &str); 2], params: &[(&str, &str)]) -> Value {
    serde_json::from_str(&text(store, path, time, params).await).unwrap()
}

#[tokio::test]
async fn the_health_check_gets_one_sample_of_two() {
    let params =
        [("query", "vector(1)+vector(1)"), ("time", "4000000000"), ("direction", "backward")];
    let reply = get(&store().await, "query", NANOS, &params).await;
    assert_eq!(
        (&reply["status"], &reply["data"]["resultType"]),
        (&json!("success"), &json!("vector"))
    );
    assert_eq!(reply["data"]["result"], json!([{"metric": {}, "value": [4_000_000_000u64, "2"]}]));
}

#[tokio::test]
async fn explore_gets_categorized_lines_and_their_volume() {
    let store = store().await;
    let params =
        [("query", "{service_name=`api`} |= `user` | json"), ("step", "1000ms"), ("limit", "1000")];
    let body = text(&store, "query_range", NANOS, &params).await;
    assert!(
        body.find(r#""encodingFlags":["categorize-labels"]"#).unwrap()
            < body.find(r#""result":"#).unwrap()
    );
    let categories = json!({"structuredMetadata": {"detected_level": "info"}, "parsed": {"took": "5ms", "user_id": "7"}});
    let stream = json!({"pod": "1", "service_name": "api", "shard": "7"});
    assert_eq!(
        serde_json::from_str::<Value>(&body).unwrap()["data"]["result"],
        json!([{"stream": stream, "values": [["1699999210000000000", FIRST, categories]]}])
    );

    let volume = "sum by (level, detected_level) (count_over_time({service_name=`api`} | json | drop __error__ [60000ms]))";
    let reply = get(&store, "query_range", NANOS, &[("query", volume), ("step", "60000ms")]).await;
    assert_eq!(reply["data"]["resultType"], "matrix");
    let expected = json!([
        {"metric": {"detected_level": "error"}, "values": [[1_699_999_260, "1"], [1_699_999_320, "1"]]},
        {"metric": {"detected_level": "info"}, "values": [[1_699_999_260, "1"]]},
    ]);
    assert_eq!(reply["data"]["result"], expected);
}

#[tokio::test]
async fn autocomplete_gets_labels_series_and_sizes() {
    let store = store().await;
    let success = |data| json!({"status": "success", "data": data});
    assert_eq!(
        get(&store, "labels", NANOS, &[]).await,
        success(json!(["pod", "service_name", "shard", "zone"]))
    );
    assert_eq!(
        get(&store, "label/service_name/values", NANOS, &[]).await,
        success(json!(["api", "web"]))
    );
    let in_zone = [("query", "{zone=`eu`}")];
    assert_eq!(
        get(&store, "label/service_name/values", NANOS, &in_zone).await,
        success(json!(["web"]))
    );
    let series = get(
        &store,
        "series",
        NANOS,
        &[("match[]", "{zone=`eu`}"), ("match[]", "{service_name=`web`}")],
    )
    .await;
    assert_eq!(series, success(json!([{"service_name": "web", "zone": "eu"}])));
    let stats = get(&store, "index/stats", NANOS, &[("query", "{service_name=`api`}")]).await;
    assert_eq!([&stats["streams"], &stats["entries"], &stats["bytes"]], [1, 3, 66]);
    let formatted =
        get(&store, "format_query", NANOS, &[("query", "sum(rate({a=`b`}|json[60s]))by(c)")]).await;
    assert_eq!(formatted, success(json!(r#"sum by (c) (rate({a="b"} | json [1m]))"#)));
    assert!(get(&store, "status/buildinfo", NANOS, &[]).await["version"].is_string());
}

#[tokio::test]
async fn drilldown_gets_volumes() {
    let store = store().await;
    let services = ("query", "{service_name=~`.+`}");
    let reply = get(&store, "index/volume", ISO, &[services, ("limit", "5000")]).await;
    let sample = |metric, bytes| json!({"metric": metric, "value": [1_699_999_320, bytes]});
    let expected =
        [sample(json!({"service_name": "api"}), "66"), sample(json!({"service_name": "web"}), "5")];
    assert_eq!(reply["data"]["result"], json!(expected));
    let reply =
        get(&store, "index/volume", ISO, &[services, ("aggregateBy", "labels"), ("limit", "1")])
            .await;
    assert_eq!(reply["data"]["result"], json!([sample(json!({"service_name": ""}), "71")]));
    let reply = get(
        &store,
        "index/volume_range",
        ISO,
        &[services, ("targetLabels", "pod"), ("step", "60")],
    )
    .await;
    let values = json!([[1_699_999_260, "48"], [1_699_999_320, "18"]]);
    assert_eq!(reply["data"]["result"], json!([{"metric": {"pod": "1"}, "values": values}]));
    assert_eq!(get(&store, "drilldown-limits", ISO, &[]).await["limits"]["volume_enabled"], true);
}

#[tokio::test]
async fn volumes_go_by_stream_labels_and_never_by_metadata() {
    let line = |stream, metadata| Line::new(stream, START + SECOND, "0123456789", metadata);
    let lines = [line(r#"app="a" level="info""#, ""), line(r#"app="b""#, r#"level="debug""#)];
    let store = Store::new(Layout::Head, &lines).await;
    let sizes = async |path, query, by, size: fn(&Value) -> &Value| {
        let params = [("query", query), ("aggregateBy", by), ("step", "1h")];
        let reply = get(&store, path, NANOS, &params).await;
        let all = reply["data"]["result"].as_array().unwrap().iter();
        let mut sizes =
            Vec::from_iter(all.map(|series| format!("{} {}", series["metric"], size(series))));
        sizes.sort();
        sizes
    };
    for (query, by) in [("{app=~`.+`}", "labels"), ("{app=~`.+`, level!=`warn`}", "series")] {
        let whole = sizes("index/volume", query, by, |series| &series["value"][1]).await;
        assert_eq!(whole.len(), 2);
        assert_eq!(
            sizes("index/volume_range", query, by, |series| &series["values"][0][1]).await,
            whole
        );
    }
}

#[tokio::test]
async fn drilldown_gets_labels_fields_and_patterns() {
    let store = store().await;
    let api = [("query", "{service_name=`api`}"), ("step", "60s")];
    let labels =
        json!([{"label": "pod", "cardinality": 1}, {"label": "service_name", "cardinality": 1}]);
    assert_eq!(get(&store, "detected_labels", ISO, &api).await, json!({"detectedLabels": labels}));
    let fields = json!([
        {"label": "detected_level", "type": "string", "cardinality": 2, "parsers": null},
        {"label": "size", "type": "bytes", "cardinality": 2, "parsers": ["logfmt"]},
        {"label": "took", "type": "duration", "cardinality": 3, "parsers": ["json", "logfmt"], "jsonPath": ["took"]},
        {"label": "user_id", "type": "int", "cardinality": 1, "parsers": ["json"], "jsonPath": ["user", "id"]},
    ]);
    assert_eq!(get(&store, "detected_fields", ISO, &api).await["fields"], fields);
    assert_eq!(
        get(&store, "detected_field/size/values", ISO, &api).await["values"],
        json!(["2kB", "3kB"])
    );

    let patterns = get(&store, "patterns", ISO, &api).await;
    let samples = json!([[1_699_999_200, 1], [1_699_999_260, 1]]);
    assert_eq!(
        patterns["data"][0],
        json!({"pattern": "took=<_> size=<_>", "level": "error", "samples": samples})
    );
    let field = "avg_over_time({service_name=`api`} |> `took=<_> size=<_>` | json | logfmt \
        | drop __error__, __error_details__ | took!=`` | unwrap duration(took) | __error__=`` [2m]) by ()";
    let reply = get(&store, "query_range", ISO, &[("query", field), ("step", "2m")]).await;
    assert_eq!(
        reply["data"]["result"],
        json!([{"metric": {}, "values": [[1_699_999_320, "0.02"]]}])
    );
}

#[tokio::test]
async fn a_look_up_of_streams_refuses_stages_and_does_not_answer_without_them() {
    let store = store().await;
    for path in [
        "labels",
        "label/pod/values",
        "series",
        "detected_labels",
        "index/stats",
        "index/volume",
        "index/volume_range",
    ] {
        let name = if path == "series" { "match[]" } else { "query" };
        let ask = async |query| store.call(path, &[NANOS[0], NANOS[1], (name, query)]).await;
        ask("({service_name=`api`})").await.unwrap();
        for query in ["{service_name=`api`} |= `x`", "({service_name=`api`} | pod=`none`)"] {
            let (status, text) = ask(query).await.expect_err(path);
            assert!(status == 400 && text.contains("only label matchers"), "{path}: {text}");
        }
    }
}

#[tokio::test]
async fn a_last_step_that_passes_the_end_counts_only_the_lines_before_it() {
    let line =
        |minute: i64| Line::new(r#"app="a""#, START + minute * 60 * SECOND, "ten bytes!", "");
    let store = Store::new(Layout::Flushed, &Vec::from_iter((0..120).map(line))).await;
    for (minutes, counts) in [(90, vec![60, 30]), (20, vec![20])] {
        let [start, end] = [0, minutes].map(|minute| (START + minute * 60 * SECOND).to_string());
        let params = [("query", "{app=`a`}"), ("start", &start), ("end", &end), ("step", "1h")];
        let second = |list: &Value| {
            Vec::from_iter(list.as_array().unwrap().iter().map(|point| point[1].clone()))
        };
        let volumes = store.call("index/volume_range", &params).await.unwrap();
        let bytes = Vec::from_iter(counts.iter().map(|count| (count * 10).to_string()));
        assert_eq!(second(&volumes["data"]["result"][0]["values"]), bytes);
        assert_eq!(
            second(&store.call("patterns", &params).await.unwrap()["data"][0]["samples"]),
            counts
        );
    }
}

#[tokio::test]
async fn patterns_need_no_column_for_each_variant() {
    let line = |n: i64| {
        let name = String::from_iter(n.to_string().bytes().map(|digit| char::from(digit + 58)));
        Line::new(r#"app="a""#, START + n * SECOND, &format!("user {name} signed in"), "")
    };
    let mut store = Store::new(Layout::Head, &Vec::from_iter((0..3000).map(line))).await;
    store.limits.memory_bytes = 32 << 20;
    let [start, end] = [START, START + 3600 * SECOND].map(|time| time.to_string());
    let params = [("query", "{app=`a`}"), ("start", &start), ("end", &end), ("step", "2")];
    let samples = Vec::from_iter((0..1500).map(|step| [START / SECOND + 2 * step, 2]));
    let pattern = json!({"pattern": "user <_> signed in", "level": "unknown", "samples": samples});
    assert_eq!(store.call("patterns", &params).await.unwrap()["data"], json!([pattern]));
}
