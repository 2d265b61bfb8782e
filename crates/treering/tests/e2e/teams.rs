//! Access by team. To a confined reader, a shared tenant must look exactly like one that holds only its records.

use std::collections::BTreeSet;

use prost::Message;
use reqwest::blocking::RequestBuilder;
use serde_json::{Value, json};
use tungstenite::client::IntoClientRequest;

use crate::{
    harness::{Cluster, HTTP, counter, eventually, now_millis, write_file},
    rights::{served_paths, set_store_latency},
    senders::{deliver, loki_push, nanos, remote_write, series, snappy},
};

const POLICY_HEADER: &str = "X-Prom-Label-Policy";
const CREDENTIALS: &str = r#"
[[credential]]
token = "all"
tenants = ["*"]
rights = ["read", "write", "rules", "delete", "admin"]

[[credential]]
token = "cart"
name = "the cart team"
tenants = ["shared", "second"]
rights = ["read", "rules"]
selectors = ['{k8s_namespace_name="cart"}']

[[credential]]
token = "either"
tenants = ["shared"]
rights = ["read", "rules"]
selectors = ['{k8s_namespace_name="cart"}', '{service_name=~"pay-.*", tier="back"}']

[[credential]]
token = "no-bank"
tenants = ["shared"]
rights = ["read"]
selectors = ['{k8s_namespace_name!="bank"}']

[[credential]]
token = "app"
tenants = ["shared"]
rights = ["read"]
selectors = ['{k8s_namespace_name="cart"}']

[[credential]]
token = "app"
tenants = ["shared"]
rights = ["write"]

[[credential]]
token = "no-bank"
tenants = ["shared"]
rights = ["write"]
selectors = ['{}']

[[credential]]
token = "agent"
tenants = ["shared"]
rights = ["write"]
selectors = ['{k8s_namespace_name="cart"}']
"#;

/// A service, its namespace and its tier. Every trace passes through all of them, in this order.
const SERVICES: [[&str; 3]; 6] = [
    ["edge", "", "front"],
    ["cart-web", "cart", "front"],
    ["cart-api", "cart", "back"],
    ["pay-web", "pay", "front"],
    ["pay-api", "pay", "back"],
    ["bank-api", "bank", "back"],
];
const TRACES: usize = 12;

struct Reader {
    token: &'static str,
    policy: Option<&'static str>,
    /// Places in [`SERVICES`].
    sees: &'static [usize],
}

const READERS: [Reader; 5] = [
    Reader { token: "cart", policy: None, sees: &[1, 2] },
    Reader { token: "either", policy: None, sees: &[1, 2, 4] },
    Reader { token: "no-bank", policy: None, sees: &[0, 1, 2, 3, 4] },
    Reader {
        token: "all",
        policy: Some(
            "other:%7B%7D, shared:%7Bk8s_namespace_name=%22pay%22%7D,shared:{k8s_namespace_name=\"cart\"}",
        ),
        sees: &[1, 2, 3, 4],
    },
    Reader { token: "no-bank", policy: Some("shared:{tier=\"back\"}"), sees: &[2, 4] },
];

impl Reader {
    fn sign(&self, request: RequestBuilder) -> RequestBuilder {
        let request = as_reader(self.token, "shared", request);
        self.policy.into_iter().fold(request, |request, text| request.header(POLICY_HEADER, text))
    }
}

fn as_reader(token: &str, tenant: &str, request: RequestBuilder) -> RequestBuilder {
    request.bearer_auth(token).header("X-Scope-OrgID", tenant)
}

fn start(nodes: u16, variables: &[(&str, &str)]) -> Cluster {
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", CREDENTIALS);
    let logged = "warn,treering::routes=debug,treering::audit=info";
    let common = [("TREERING_CREDENTIALS", &*file), ("RUST_LOG", logged)];
    let cluster = Cluster::start_in(dir, nodes, &[&common, variables].concat());
    set_store_latency(&cluster, "0ms");
    cluster
}

/// Writes samples with exemplars and metadata, lines and spans of some services, in the minute before `end`.
fn write(url: &str, tenant: &str, services: &[usize], end: i64) {
    let text = |key: &str, value: &str| json!({"key": key, "value": {"stringValue": value}});
    let mut metrics = Vec::new();
    let mut streams = Vec::new();
    let mut spans = Vec::new();
    for &place in services {
        let [service, namespace, tier] = SERVICES[place];
        let secret = format!("of_{}", service.replace('-', "_"));
        let mut attributes =
            vec![text("service.name", service), text("tier", tier), text(&secret, "x")];
        attributes.extend((!namespace.is_empty()).then(|| text("k8s.namespace.name", namespace)));
        let times = || (0..TRACES).map(|at| (at, end - 59_000 + (at * 4000 + place * 10) as i64));

        let points = Vec::from_iter(times().map(|(at, millis)| {
            let exemplar = json!({"timeUnixNano": nanos(millis), "asDouble": place, "traceId": format!("{:032x}", at + 1)});
            json!({"attributes": attributes, "timeUnixNano": nanos(millis), "asDouble": at * (place + 1), "exemplars": [exemplar]})
        }));
        metrics.extend(["requests", &secret].map(|name| {
            let sum =
                json!({"isMonotonic": true, "aggregationTemporality": 2, "dataPoints": points});
            json!({"name": name, "description": format!("about {name}"), "sum": sum})
        }));

        let labels = json!({"service_name": service, "tier": tier, "k8s_namespace_name": namespace, &secret: "x"});
        let lines = times().map(|(at, millis)| {
            json!([nanos(millis), format!("who={service} {secret}_field={at} order=7654321{at}")])
        });
        streams.push(json!({"stream": labels, "values": Vec::from_iter(lines)}));

        let of_service = Vec::from_iter(times().map(|(at, millis)| {
            let parent = if place == 0 { String::new() } else { format!("{place:016x}") };
            json!({
                "traceId": format!("{:032x}", at + 1), "spanId": format!("{:016x}", place + 1), "parentSpanId": parent,
                "name": format!("{service} work"), "kind": 3 - place % 2, "attributes": [text("who", service)],
                "startTimeUnixNano": nanos(millis), "endTimeUnixNano": nanos(millis + 3000 * place as i64),
            })
        }));
        spans.push(
            json!({"resource": {"attributes": attributes}, "scopeSpans": [{"spans": of_service}]}),
        );
    }
    let metrics = json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": metrics}]}]});
    for request in [
        HTTP.post(format!("{url}/v1/metrics")).json(&metrics),
        loki_push(url, streams.into()),
        HTTP.post(format!("{url}/v1/traces")).json(&json!({"resourceSpans": spans})),
    ] {
        let (status, reply) = deliver(as_reader("all", tenant, request));
        assert!(status < 300 && !reply.contains("rejected"), "{status} {reply}");
    }
}

/// Requests that show records, as a path and its parameters besides the time. Each must show a hidden
/// service to a reader who is not confined.
const PROBES: &[&str] = &[
    "/api/v1/query?query=requests_total",
    "/api/v1/query?query=sum(rate(requests_total[2m]))",
    "/api/v1/query?query=count({tier=~\".%2B\"})",
    "/api/v1/query?query=absent(requests_total{k8s_namespace_name=\"bank\"}) or vector(2)",
    "/api/v1/query_range?query=sum by (tier) (rate(requests_total[1m]))&step=15",
    "/api/v1/series?match[]=requests_total",
    "/api/v1/labels?",
    "/api/v1/label/service_name/values?",
    "/api/v1/label/__name__/values?",
    "/api/v1/metadata?",
    "/api/v1/query_exemplars?query=requests_total",
    "/api/v1/status/tsdb?limit=100",
    "/api/v1/cardinality/label_names?",
    "/api/v1/cardinality/label_values?label_names[]=who&selector={who=~\".*-api\"}",
    "/federate?match[]=requests_total",
    "/span-metrics/api/v1/query?query=sum by (service) (increase(traces_spanmetrics_calls_total[2m]))",
    "/span-metrics/api/v1/query_range?query=sum(increase(traces_spanmetrics_calls_total[1m]))&step=60",
    "/span-metrics/api/v1/series?match[]=traces_service_graph_request_total",
    "/span-metrics/api/v1/label/service/values?",
    "/loki/api/v1/query?query=sum(count_over_time({tier=~\".%2B\"}[2m]))",
    "/loki/api/v1/query_range?query={tier=~\".%2B\"}&limit=5",
    "/loki/api/v1/query_range?query={tier=\"back\"} |= \"who\"",
    "/loki/api/v1/query_range?query=sum by (tier) (bytes_over_time({tier=~\".%2B\"}[1m]))&step=60",
    "/loki/api/v1/query_range?query=sum by (who) (count_over_time({tier=~\".%2B\"} | logfmt [1m]))&step=15",
    "/loki/api/v1/query_range?query={tier=~\".%2B\"} |= \"order=76543213\"",
    "/loki/api/v1/labels?",
    "/loki/api/v1/label?",
    "/loki/api/v1/label/service_name/values?",
    "/loki/api/v1/series?match[]={tier=~\".%2B\"}",
    "/loki/api/v1/detected_labels?",
    "/loki/api/v1/detected_fields?query={tier=~\".%2B\"}",
    "/loki/api/v1/detected_field/who/values?query={tier=~\".%2B\"}",
    "/loki/api/v1/index/stats?query={tier=~\".%2B\"}",
    "/loki/api/v1/index/volume?query={tier=~\".%2B\"}",
    "/loki/api/v1/index/volume_range?query={tier=~\".%2B\"}&step=60",
    "/loki/api/v1/patterns?query={tier=~\".%2B\"}",
    "/api/traces/1?",
    "/api/v2/traces/1?",
    "/api/search?q={}&limit=50&spss=10",
    "/api/search?q={span.who=\"bank-api\"}&limit=50",
    "/api/search?q={resource.tier=\"front\"} >> {resource.tier=\"back\"}&limit=50&spss=10",
    "/api/search?q={trace:duration > 14s}&limit=50&spss=10",
    "/api/search?q={trace:id=\"1\"}&spss=10",
    "/api/search/tags?",
    "/api/v2/search/tags?",
    "/api/v2/search/tags?q={resource.tier=\"back\"}",
    "/api/search/tag/service.name/values?",
    "/api/v2/search/tag/span.who/values?",
    "/api/v2/search/tag/name/values?q={resource.tier=\"back\"}",
    "/api/metrics/query_range?q={} | count_over_time() by (resource.service.name)&step=60s&exemplars=0",
    "/api/metrics/query?q={} | max_over_time(duration)&exemplars=0",
    "/api/metrics/query?q={} | compare({resource.tier=\"back\"}, 100)&exemplars=0",
    "/jaeger/api/services?",
    "/jaeger/api/services/bank-api/operations?",
    "/jaeger/api/operations?service=bank-api",
    "/jaeger/api/traces?service=cart-api&limit=50",
    "/jaeger/api/traces/1?",
    "/jaeger/api/dependencies?lookback=3600000",
    "/jaeger/api/v3/services?",
    "/jaeger/api/v3/operations?service=bank-api",
    "/jaeger/api/v3/traces?query.service_name=cart-api&query.start_time_min=2020-01-01T00:00:00Z&query.start_time_max=2090-01-01T00:00:00Z",
    "/jaeger/api/v3/traces/1?",
    "/scan/metrics.parquet?",
    "/scan/logs.parquet?",
    "/scan/traces.parquet?",
    "/scan/traces.parquet?query={span.who=~\".*-api\"}",
];

fn probe(url: &str, probe: &str, end: i64) -> RequestBuilder {
    let request = HTTP.get(format!("{url}{probe}"));
    let [start, end] = [end / 1000 - 120, end / 1000];
    match probe {
        _ if probe.starts_with("/jaeger/") || probe.contains("/traces/") => request,
        _ if probe.contains("v1/query?") => request.query(&[("time", end)]),
        _ => request.query(&[("start", start), ("end", end)]),
    }
}

/// A reply without its order, or its figures on what the query cost and how the records lie in files.
fn essence(reply: (u16, String)) -> String {
    fn sort(value: &mut Value) {
        match value {
            Value::Object(fields) => {
                fields.retain(|name, _| !["stats", "metrics", "chunks"].contains(&name.as_str()));
                fields.values_mut().for_each(sort);
            }
            Value::Array(items) => {
                items.iter_mut().for_each(sort);
                items.sort_by_key(Value::to_string);
            }
            _ => {}
        }
    }
    let (status, text) = reply;
    let mut value = serde_json::from_str(&text).unwrap_or(Value::String(text));
    sort(&mut value);
    format!("{status} {value}")
}

#[derive(Message)]
struct ReadRequest {
    #[prost(message, repeated, tag = "1")]
    queries: Vec<ReadQuery>,
}

#[derive(Message)]
struct ReadQuery {
    #[prost(int64, tag = "2")]
    end_ms: i64,
    #[prost(message, repeated, tag = "3")]
    matchers: Vec<ReadMatcher>,
}

#[derive(Message)]
struct ReadMatcher {
    #[prost(string, tag = "2")]
    name: String,
    #[prost(string, tag = "3")]
    value: String,
}

fn remote_read(url: &str, end_ms: i64) -> RequestBuilder {
    let matchers = vec![ReadMatcher { name: "__name__".into(), value: "requests_total".into() }];
    let request = ReadRequest { queries: vec![ReadQuery { end_ms, matchers }] };
    HTTP.post(format!("{url}/api/v1/read")).body(snappy(&request.encode_to_vec()))
}

/// `settle` runs between the writes and the reads.
fn compare_with_tenants_of_their_own(cluster: &Cluster, settle: impl FnOnce()) {
    let end = now_millis() / 60_000 * 60_000;
    write(cluster.url(0), "shared", &[0, 1, 2, 3, 4, 5], end);
    for (number, reader) in READERS.iter().enumerate() {
        write(cluster.url(0), &format!("only-{number}"), reader.sees, end);
    }
    settle();
    let mut surprises = BTreeSet::new();
    let mut compare = |name: &str, request: &dyn Fn(&str) -> RequestBuilder| {
        let mut is_telling = false;
        // Readers take turns with one text, so that each meets what the others have left in the caches.
        for round in 0..3 {
            let ask = |sign: &dyn Fn(RequestBuilder) -> RequestBuilder| {
                let request = sign(request(cluster.url(round % cluster.nodes.len())));
                if !name.starts_with("/scan/") {
                    return essence(deliver(request));
                }
                let file = request.send().unwrap().error_for_status().unwrap().bytes().unwrap();
                format!("200 {:?}", crate::scans::rows_of(file).0)
            };
            let whole = ask(&|request| as_reader("all", "shared", request));
            assert!(whole.starts_with("200"), "{name}: {whole}");
            for (number, reader) in READERS.iter().enumerate() {
                let expected = ask(&|request| as_reader("all", &format!("only-{number}"), request));
                let shown = ask(&|request| reader.sign(request));
                is_telling |= expected != whole;
                if shown != expected {
                    surprises.insert(format!(
                        "{name} for reader {number}:\n{shown:.600}\n{expected:.600}"
                    ));
                }
            }
            if ask(&|request| as_reader("all", "shared", request)) != whole {
                surprises.insert(format!("{name} has changed for a reader who is not confined"));
            }
        }
        if !is_telling {
            surprises.insert(format!("{name} would not show a leak"));
        }
    };
    for text in PROBES {
        compare(text, &|url| probe(url, text, end));
    }
    compare("remote read", &|url| remote_read(url, end));
    assert!(surprises.is_empty(), "{}", Vec::from_iter(surprises).join("\n\n"));
}

#[test]
fn every_way_of_reading_unflushed_records_is_confined() {
    compare_with_tenants_of_their_own(&start(2, &[]), || ());
}

#[test]
fn every_way_of_reading_files_is_confined() {
    let cluster = start(1, &[("TREERING_FLUSH_INTERVAL", "2s"), ("TREERING_QUIET_AFTER", "2s")]);
    compare_with_tenants_of_their_own(&cluster, || {
        let is_flushed = || counter(cluster.url(0), "treering_unflushed_bytes") == 0;
        eventually("the flushes", || is_flushed().then_some(()));
    });
}

/// A new route fails this test until it is probed above, or is closed to confined readers.
#[test]
fn each_route_that_admits_a_confined_reader_is_probed() {
    let cluster = start(1, &[]);
    let tried_elsewhere = ["/api/v1/read", "/tail", "/rules", "/rule-outputs", "/alerts"];
    let without_records = ["/format_query", "/buildinfo", "/drilldown-limits", "/api/echo"];
    let mut unprobed = Vec::new();
    for path in served_paths(&cluster) {
        let is_denied = |token| {
            let request = as_reader(token, "shared", HTTP.get(format!("{}{path}", cluster.url(0))));
            matches!(deliver(request).0, 401 | 403)
        };
        // These prefixes have the same handlers again.
        let prefixes = ["/prometheus", "/span-metrics", "/tempo"];
        let plain = prefixes.iter().find_map(|prefix| path.strip_prefix(prefix)).unwrap_or(&path);
        let is_probed = PROBES.iter().any(|probe| {
            let mut probed = probe.split('?').next().unwrap().split('/');
            let is_alike = plain
                .split('/')
                .all(|part| probed.next().is_some_and(|other| part == other || part == "1"));
            is_alike && (probed.next().is_none() || plain.ends_with("/tag/1"))
        });
        let is_listed =
            tried_elsewhere.iter().chain(&without_records).any(|part| path.contains(part));
        if is_denied("unknown") && !is_denied("cart") && !is_probed && !is_listed {
            unprobed.push(path);
        }
    }
    assert!(unprobed.is_empty(), "{unprobed:#?}");
}

#[test]
fn a_tail_and_a_query_across_tenants_are_confined() {
    let cluster = start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    write(url, "shared", &[1, 5], now);
    write(url, "second", &[2, 4], now);
    let request = HTTP.get(format!("{url}/api/v1/label/service_name/values"));
    let (_, services) = deliver(as_reader("cart", "shared|second", request));
    assert!(services.contains(r#"["cart-api","cart-web"]"#), "{services}");

    let address =
        format!("{}/loki/api/v1/tail?query=%7Btier=~%22.%2B%22%7D", url.replace("http", "ws"));
    let mut request = address.into_client_request().unwrap();
    request.headers_mut().insert("authorization", "Bearer either".parse().unwrap());
    let (mut socket, _) = tungstenite::connect(request).unwrap();
    for namespace in ["bank", "cart"] {
        let labels = json!({"tier": "back", "k8s_namespace_name": namespace});
        let line = json!([nanos(now_millis()), format!("news of {namespace}")]);
        let push = loki_push(url, json!([{"stream": labels, "values": [line]}]));
        assert_eq!(deliver(as_reader("all", "shared", push)).0, 204);
    }
    let mut tailed = String::new();
    while !tailed.contains("news of cart") {
        tailed += socket.read().unwrap().to_text().unwrap();
    }
    assert!(tailed.contains("who=cart-web") && !tailed.contains("bank"), "{tailed}");

    std::fs::write(cluster.dir.path().join("credentials.toml"), CREDENTIALS.replace("pay-.*", "x"))
        .unwrap();
    loop {
        let labels = json!({"tier": "back", "k8s_namespace_name": "cart"});
        let push =
            loki_push(url, json!([{"stream": labels, "values": [[nanos(now_millis()), "more"]]}]));
        deliver(as_reader("all", "shared", push));
        if let tungstenite::Message::Close(frame) = socket.read().unwrap() {
            break assert!(frame.unwrap().reason.contains("selectors have changed"));
        }
    }
}

/// Hot selectors and standing sums begin only once a text has been asked for often.
#[test]
fn popular_queries_of_an_ha_pair_are_confined_across_a_new_write() {
    let cluster = start(1, &[]);
    let url = cluster.url(0);
    let end = now_millis() / 1000 * 1000;
    let write = |millis: i64| {
        let of_replica = |replica| {
            SERVICES.iter().zip(0..).map(move |([service, namespace, tier], place)| {
                let labels = [
                    ("__name__", "load"),
                    ("__replica__", replica),
                    ("k8s_namespace_name", namespace),
                    ("service_name", service),
                    ("tier", tier),
                ];
                series(&labels, &[(millis, f64::from(1 << place))])
            })
        };
        let single = SERVICES.iter().zip(0..).map(|([service, namespace, tier], place)| {
            let labels = [
                ("__name__", "single"),
                ("k8s_namespace_name", namespace),
                ("service_name", service),
                ("tier", tier),
            ];
            series(&labels, &[(millis, f64::from(1 << place))])
        });
        let all = of_replica("a").chain(of_replica("b")).chain(single).collect();
        assert_eq!(deliver(as_reader("all", "shared", remote_write(url, all))).0, 204);
    };
    let everyone = Reader { token: "all", policy: None, sees: &[0, 1, 2, 3, 4, 5] };
    for round in 0..20 {
        write(end - 100_000 + round * 1000);
        let last = end / 1000 - 30 + round;
        for (reader, metric) in READERS
            .iter()
            .chain([&everyone])
            .flat_map(|reader| [(reader, "load"), (reader, "single")])
        {
            let expected = reader.sees.iter().map(|place| 1 << place).sum::<u32>().to_string();
            for first in [last, last - 30] {
                let request =
                    HTTP.get(format!("{url}/api/v1/query_range?query=sum({metric})&step=15"));
                let (_, reply) =
                    deliver(reader.sign(request.query(&[("start", first), ("end", last)])));
                let reply: Value = serde_json::from_str(&reply).unwrap();
                let points = reply["data"]["result"][0]["values"].as_array().unwrap();
                assert!(
                    points.iter().all(|point| point[1] == expected),
                    "{:?}: {reply}",
                    reader.sees
                );
            }
        }
    }
}

#[test]
fn a_policy_header_that_cannot_be_applied_is_refused() {
    let cluster = start(1, &[]);
    for (policy, cause) in [
        ("", "no colon"),
        ("shared:", "parse error"),
        ("shared:{a=\"b\",c=\"d\"}", "commas percent-encoded"),
        ("shard:{a=\"b\"}", "no selector for tenant shared"),
        ("shared:{a=~\"(\"}", "error parsing regexp: missing closing )"),
        ("shared:{__replica__=\"a\"}", "cannot confine"),
    ] {
        let request = HTTP.get(format!("{}/api/v1/labels", cluster.url(0)));
        let (status, reply) =
            deliver(as_reader("all", "shared", request).header(POLICY_HEADER, policy));
        assert!(status == 400 && reply.contains(cause), "{policy}: {status} {reply}");
    }
}

#[test]
fn a_policy_header_is_counted_before_it_is_compiled_and_confines_the_sources_of_rules() {
    let cluster = start(1, &[]);
    let rules = format!("{}/config/v1/rules", cluster.url(0));
    let send = |request: RequestBuilder, policy: &str| {
        deliver(as_reader("all", "shared", request).header(POLICY_HEADER, policy))
    };
    let costly = Vec::from_iter((0..64).map(|n| format!("shared:{{x=~`\\pL{{20}}{n}`}}")));
    let (status, reply) = send(HTTP.get(&rules), &costly.join(","));
    assert!(status == 400 && reply.contains("bytes of compiled patterns"), "{status} {reply}");
    assert_eq!(send(HTTP.get(&rules), &costly[0]).0, 200);

    let across = || HTTP.post(format!("{rules}/ns")).body("{name: g, source_tenants: [second]}");
    let policies = ["shared:{}", r#"shared:{},second:{a="b"}"#, "shared:{},second:{}"];
    assert_eq!(policies.map(|policy| send(across(), policy).0), [403, 403, 202]);
}

fn one_span(url: &str, number: u64, attributes: Value) -> RequestBuilder {
    let time = nanos(now_millis());
    let span = json!({
        "traceId": format!("{number:032x}"), "spanId": format!("{number:016x}"), "name": "work",
        "startTimeUnixNano": time, "endTimeUnixNano": time,
    });
    let spans = json!({"resource": {"attributes": attributes}, "scopeSpans": [{"spans": [span]}]});
    HTTP.post(format!("{url}/v1/traces")).json(&json!({"resourceSpans": [spans]}))
}

fn one_line(url: &str, namespace: &str, lines: Value) -> RequestBuilder {
    let labels = json!({"service_name": "nginx", "k8s_namespace_name": namespace});
    HTTP.post(format!("{url}/loki/api/v1/push"))
        .json(&json!({"streams": [{"stream": labels, "values": lines}]}))
}

#[test]
fn a_confined_sender_writes_only_within_its_selectors() {
    let cluster = start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    for (number, token) in (1..).zip(["app", "agent", "no-bank"]) {
        let sample = |more: &[(&str, &str)]| {
            let labels = [&[("__name__", token)], more].concat();
            remote_write(url, vec![series(&labels, &[(now, 1.0)])])
        };
        let of = |namespace| ("k8s_namespace_name", namespace);
        let text = |key, value| json!({"key": key, "value": {"stringValue": value}});
        let line = |namespace| one_line(url, namespace, json!([[nanos(now), token]]));
        let [cart, bank] = ["cart", "bank"].map(|name| text("k8s.namespace.name", name));
        let writes = [
            (true, sample(&[of("cart")])),
            (false, sample(&[of("bank")])),
            (false, sample(&[])),
            (false, sample(&[("__replica_labels__", "k8s_namespace_name"), of("cart")])),
            (true, line("cart")),
            (false, line("bank")),
            (true, one_span(url, number, json!([cart]))),
            (false, one_span(url, 10 + number, json!([bank]))),
            (false, one_span(url, 20 + number, json!([cart, text("k8s_namespace_name", "bank")]))),
        ];
        for (place, (is_within, request)) in writes.into_iter().enumerate() {
            let (status, reply) = deliver(as_reader(token, "shared", request));
            let is_stored = status < 300 && !reply.contains("refused");
            assert_eq!(is_stored, is_within || token == "no-bank", "{token} {place}: {reply}");
            assert!(is_stored || reply.contains("1 forbidden"), "{token} {place}: {reply}");
        }
    }
    let names = HTTP.get(format!(
        "{url}/api/v1/series?match[]={{k8s_namespace_name!=\"cart\",__name__=~\".%2B\"}}"
    ));
    let (_, names) = deliver(as_reader("all", "shared", names));
    assert!(names.contains("no-bank") && !names.contains("agent"), "{names}");
}

#[test]
fn a_list_passes_no_selector_and_a_confined_reader_gets_no_figures() {
    let cluster = start(1, &[]);
    let url = cluster.url(0);
    let list =
        json!({"arrayValue": {"values": [{"stringValue": "bank"}, {"stringValue": "cart"}]}});
    let span = one_span(url, 1, json!([{"key": "k8s.namespace.name", "value": list}]));
    assert_eq!(deliver(as_reader("all", "shared", span)).0, 200);
    let trace =
        |token| deliver(as_reader(token, "shared", HTTP.get(format!("{url}/api/traces/1")))).0;
    assert_eq!(["all", "cart", "no-bank"].map(trace), [200, 404, 404]);

    let line = one_line(url, "cart", json!([[nanos(now_millis() - 1000), "hello"]]));
    assert_eq!(deliver(as_reader("all", "shared", line)).0, 204);
    let figures = |token| {
        let request =
            HTTP.get(format!("{url}/loki/api/v1/query_range")).header("x-treering-stats", 1);
        let request = request.query(&[("query", r#"{service_name="nginx"} |= "hello""#)]);
        let reply = as_reader(token, "shared", request).send().unwrap();
        let has_header = reply.headers().contains_key("x-treering-stats");
        let summary = reply.json::<Value>().unwrap()["data"]["stats"]["summary"].take();
        (has_header, ["totalEntriesReturned", "totalLinesProcessed"].map(|name| summary[name] == 1))
    };
    assert_eq!(["all", "cart"].map(figures), [(true, [true, true]), (false, [true, false])]);
}

#[test]
fn a_refusal_quotes_only_its_own_request() {
    let cluster = start(1, &[]);
    set_store_latency(&cluster, "20ms");
    let url = cluster.url(0);
    let first = (now_millis() - 60_000) * 1_000_000 + 1;
    let send = |namespace: &str| {
        for number in 0..20 {
            // Each batch begins with the last line of the one before.
            let line =
                |at: i64| json!([(first + at * 1000).to_string(), format!("of {namespace}")]);
            let lines = one_line(url, namespace, json!([line(number), line(number + 1)]));
            let (_, reply) = deliver(as_reader("all", "shared", lines));
            assert!(
                number == 0 || reply.contains(&format!("\"of {namespace}\"")),
                "{namespace}: {reply}"
            );
        }
    };
    std::thread::scope(|threads| {
        for namespace in ["cart", "bank", "pay", "web"] {
            threads.spawn(move || send(namespace));
        }
    });
}

#[test]
fn a_teams_rules_read_and_give_only_its_records_and_each_change_is_logged() {
    let cluster = start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let loads = [("cart", 1.0), ("bank", 10.0)].map(|(namespace, value)| {
        series(&[("__name__", "load"), ("k8s_namespace_name", namespace)], &[(now, value)])
    });
    assert_eq!(deliver(as_reader("all", "shared", remote_write(url, loads.into()))).0, 204);
    let rules = |namespace: &str| format!("{url}/config/v1/rules/{namespace}");
    let store = |token, namespace, text: &str| {
        deliver(as_reader(token, "shared", HTTP.post(rules(namespace)).body(text.to_owned())))
    };
    let get =
        |token, path: &str| deliver(as_reader(token, "shared", HTTP.get(format!("{url}{path}")))).1;

    let platform = "{name: platform, interval: 1s, rules: [{alert: Secret, expr: load}]}";
    assert_eq!(store("all", "common", platform).0, 202);
    let team = r#"
        name: team
        interval: 1s
        rules:
          - {record: total, expr: sum(load)}
          - {record: forged, expr: sum(load), labels: {k8s_namespace_name: bank}}
          - alert: Busy
            expr: sum(load)
            annotations: {asked: '{{ query "sum(load)" | first | value }} in all'}
    "#;
    assert_eq!(store("cart", "common", team).0, 202);
    let total = eventually("the recorded sum", || {
        let reply: Value = serde_json::from_str(&get("cart", "/api/v1/query?query=total")).unwrap();
        reply["data"]["result"][0]["value"][1].as_str().map(str::to_owned)
    });
    assert_eq!(total, "1");
    eventually("the platform's alert", || {
        get("all", "/api/v1/alerts").contains("Secret").then_some(())
    });
    let listed = eventually("the team's alert, and the refusal of its forgery", || {
        let listed = get("cart", "/api/v1/rules");
        (listed.contains("firing") && listed.contains("outside the group's selectors"))
            .then_some(listed)
    });
    assert!(listed.contains("\"1 in all\""), "{listed}");
    assert!(!get("all", "/api/v1/label/__name__/values").contains("forged"));
    for path in [
        "/api/v1/rules",
        "/api/v1/alerts",
        "/api/v1/status/rule-outputs",
        "/config/v1/rules",
        "/config/v1/rules/common",
    ] {
        for token in ["cart", "either", "no-bank"] {
            let shown = get(token, path);
            assert!(shown.contains("Busy") && !shown.contains("Secret"), "{token} {path}: {shown}");
        }
    }
    assert!(get("cart", "/config/v1/rules/common/platform").contains("does not exist"));

    for text in [
        "{name: platform, rules: []}",
        "groups: []",
        "{name: wide, selectors: ['{}'], rules: []}",
        "{name: other, selectors: ['{k8s_namespace_name=~\"cart|bank\"}'], rules: []}",
        "{name: across, source_tenants: [second], rules: []}",
    ] {
        assert_eq!(store("cart", "common", text).0, 403, "{text}");
    }
    let delete = |path| deliver(as_reader("cart", "shared", HTTP.delete(rules(path)))).0;
    assert_eq!(["common", "common/platform", "common/team"].map(delete), [403, 403, 202]);
    assert_eq!(store("no-bank", "mine", "{name: g, rules: []}").0, 403);

    let limits = HTTP.put(format!("{url}/admin/limits")).body("limits: {ingestion_rate: 9000}");
    assert_eq!(deliver(limits.bearer_auth("all")).0, 204);
    let deletion = HTTP.post(format!("{url}/api/v1/admin/tsdb/delete_series?match[]=hunter2"));
    assert_eq!(deliver(as_reader("all", "shared", deletion)).0, 204);
    let expected: [&[&str]; 4] = [
        &["the cart team", "shared", "POST", "/config/v1/rules/common", "202", "stored 1 groups"],
        &["the cart team", "DELETE", "common/team", "202", "deleted 1 groups"],
        &["token ", "PUT", "/admin/limits", "204", "limits of version"],
        &["token ", "shared", "delete_series", "204", "deletion "],
    ];
    let log = eventually("the audit log", || {
        let log = std::fs::read_to_string(cluster.dir.path().join("node-0.log")).unwrap();
        let has =
            |words: &&[&str]| log.lines().any(|line| words.iter().all(|word| line.contains(word)));
        expected.iter().all(has).then_some(log)
    });
    assert!(!log.contains("hunter2"));
}

/// A new rule with `keep_firing_for` goes on with the alerts of a namesake that has just been removed.
#[test]
fn a_teams_rule_takes_over_no_alert_of_others_and_cannot_shed_its_label() {
    let cluster = start(1, &[]);
    let url = cluster.url(0);
    let loads = ["cart", "bank"].map(|namespace| {
        series(&[("__name__", "load"), ("k8s_namespace_name", namespace)], &[(now_millis(), 1.0)])
    });
    assert_eq!(deliver(as_reader("all", "shared", remote_write(url, loads.into()))).0, 204);
    let rules = |namespace: &str| format!("{url}/config/v1/rules/{namespace}");
    let store = |token, text: &'static str| {
        assert_eq!(deliver(as_reader(token, "shared", HTTP.post(rules(token)).body(text))).0, 202);
    };
    let await_listed = |token, words: &[&str]| {
        eventually("the rules' states", || {
            let listed =
                deliver(as_reader(token, "shared", HTTP.get(format!("{url}/api/v1/rules")))).1;
            words.iter().all(|word| listed.contains(word)).then_some(listed)
        })
    };
    store("all", "{name: g, interval: 1s, rules: [{alert: Busy, expr: load}]}");
    await_listed("all", &["firing", "bank"]);
    assert_eq!(deliver(as_reader("all", "shared", HTTP.delete(rules("all")))).0, 202);
    let team = r#"
        name: g
        interval: 1s
        rules:
          - alert: Busy
            expr: load
            keep_firing_for: 1h
            labels: {k8s_namespace_name: '{{ $labels.k8s_namespace_name }}'}
          - {alert: Unsigned, expr: sum(load), labels: {k8s_namespace_name: ''}}
    "#;
    store("cart", team);
    let listed = await_listed("cart", &[r#""alertname":"Busy""#]);
    assert!(!listed.contains("bank"), "{listed}");
    await_listed("cart", &["outside the group's selectors"]);
}

#[test]
fn of_two_teams_that_store_one_group_at_once_one_is_refused() {
    let cluster = start(2, &[]);
    set_store_latency(&cluster, "50ms");
    for (namespace, text) in
        [("lone", "{name: g, rules: []}"), ("file", "groups: [{name: g, rules: []}]")]
    {
        let store = |node: usize, team: &str| {
            let request = HTTP.post(format!("{}/config/v1/rules/{namespace}", cluster.url(node)));
            let policy = format!("shared:{{team=\"{team}\"}}");
            deliver(as_reader("all", "shared", request.body(text)).header(POLICY_HEADER, policy)).0
        };
        let statuses = std::thread::scope(|scope| {
            let other = scope.spawn(|| store(1, "pay"));
            BTreeSet::from([store(0, "cart"), other.join().unwrap()])
        });
        assert_eq!(statuses, [202, 403].into(), "{namespace}");
    }
}

#[test]
fn a_query_may_span_a_thousand_tenants() {
    let cluster = start(2, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let name = |number: usize| format!("a-team-with-a-long-name-{number}");
    for number in [0, 500, 999] {
        let load = remote_write(url, vec![series(&[("__name__", "load")], &[(now, 1.0)])]);
        assert_eq!(deliver(as_reader("all", &name(number), load)).0, 204);
    }
    let count = |tenants| {
        let tenants = Vec::from_iter((0..tenants).map(name)).join("|");
        let request =
            HTTP.get(format!("{url}/api/v1/query?query=count(load)&time={}", now / 1000 + 1));
        deliver(as_reader("all", &tenants, request))
    };
    let (status, reply) = count(1000);
    assert!(status == 200 && reply.contains("\"3\""), "{reply}");
    let (status, reply) = count(1001);
    assert!(status == 400 && reply.contains("1000 tenants"), "{reply}");
}
