//! What remote write 1.0 and 2.0 store and refuse.

use prost::Message;
use reqwest::blocking::RequestBuilder;
use serde_json::json;

use crate::{
    harness::{Cluster, HTTP, get_json, now_millis, only_value, promql, treering, write_file},
    senders::{Sample, WriteRequest, deliver, remote_write, series, snappy},
};

pub const STALE: f64 = f64::from_bits(0x7ff0_0000_0000_0002);

#[test]
fn labels_are_put_in_order_and_a_bad_series_does_not_sink_its_neighbours() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let at = |seconds: i64| now - 10_000 + seconds * 1000;
    let mut not_utf8 = series(&[("__name__", "m"), ("a", "")], &[(now, 1.0)]);
    not_utf8.labels[1].value = vec![0xff];
    let (status, text) = deliver(remote_write(
        url,
        vec![
            series(&[("__name__", "m"), ("a", "1"), ("b.c", "é")], &[(at(0), 1.0), (at(1), STALE)]),
            series(
                &[("b.c", "é"), ("empty", ""), ("a", "1"), ("__name__", "m")],
                &[(at(2), 2.0), (at(3), f64::NAN)],
            ),
            series(&[("a", "1")], &[(now, 1.0)]),
            series(&[("__name__", "m"), ("a", "1"), ("a", "2")], &[(now, 1.0)]),
            not_utf8,
            series(&[("__name__", "m"), ("a", &"x".repeat(40_000))], &[(now, 1.0)]),
            series(&[("__name__", "m")], &[(0, 1.0)]),
        ],
    ));
    assert_eq!(status, 400);
    for part in ["5 refused", "3 malformed", "1 too_large", "1 no_timestamp"] {
        assert!(text.contains(part), "{text}");
    }
    let result = promql(url, "m[1m]", now);
    assert_eq!(result[0]["metric"], json!({"__name__": "m", "a": "1", "b.c": "é"}));
    let values: Vec<_> =
        result[0]["values"].as_array().unwrap().iter().map(|point| &point[1]).collect();
    assert_eq!((values, result.get(1)), (vec![&json!("1"), &json!("2"), &json!("NaN")], None));

    let (status, text) = deliver(remote_write(
        url,
        vec![series(&[("__name__", "m"), ("a", "1"), ("b.c", "é")], &[(at(0), 9.0)])],
    ));
    assert!(status == 400 && text.contains("1 conflict"), "{text}");
    assert_eq!(only_value(&promql(url, "m", at(0))), 1.0);
}

#[derive(Message)]
pub struct Request {
    #[prost(string, repeated, tag = "4")]
    pub symbols: Vec<String>,
    #[prost(message, repeated, tag = "5")]
    pub series: Vec<Series>,
}

#[derive(Message)]
pub struct Series {
    #[prost(uint32, repeated, tag = "1")]
    pub labels: Vec<u32>,
    #[prost(message, repeated, tag = "2")]
    pub samples: Vec<Sample>,
    #[prost(message, optional, tag = "3")]
    pub histogram: Option<Histogram>,
    #[prost(message, optional, tag = "4")]
    pub exemplar: Option<Exemplar>,
    #[prost(message, optional, tag = "5")]
    pub metadata: Option<Metadata>,
}

#[derive(Message)]
pub struct Histogram {
    #[prost(uint64, tag = "1")]
    pub count: u64,
    #[prost(double, tag = "3")]
    pub sum: f64,
    #[prost(sint32, tag = "4")]
    pub schema: i32,
    #[prost(message, optional, tag = "11")]
    pub span: Option<Span>,
    #[prost(sint64, repeated, tag = "12")]
    pub deltas: Vec<i64>,
    #[prost(int64, tag = "15")]
    pub millis: i64,
}

#[derive(Message)]
pub struct Span {
    #[prost(sint32, tag = "1")]
    pub offset: i32,
    #[prost(uint32, tag = "2")]
    pub length: u32,
}

#[derive(Message)]
pub struct Exemplar {
    #[prost(uint32, repeated, tag = "1")]
    pub labels: Vec<u32>,
    #[prost(double, tag = "2")]
    pub value: f64,
    #[prost(int64, tag = "3")]
    pub millis: i64,
}

#[derive(Message)]
pub struct Metadata {
    #[prost(uint32, tag = "1")]
    pub kind: u32,
    #[prost(uint32, tag = "3")]
    pub help: u32,
}

#[test]
fn version_two_stores_histograms_exemplars_and_metadata_and_counts_a_resend_as_written() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    let symbols = ["", "__name__", "hits_total", "wait", "trace_id", "abc", "Hits <so> far."];
    let span = Some(Span { offset: -1, length: 2 });
    let request = Request {
        symbols: symbols.map(String::from).into(),
        series: vec![
            Series {
                labels: vec![1, 2],
                samples: vec![Sample { value: 3.0, millis }],
                exemplar: Some(Exemplar { labels: vec![4, 5], value: 0.5, millis }),
                metadata: Some(Metadata { kind: 1, help: 6 }),
                histogram: None,
            },
            Series {
                labels: vec![1, 3],
                histogram: Some(Histogram {
                    count: 5,
                    sum: 2.5,
                    schema: 0,
                    span,
                    deltas: vec![3, -1],
                    millis,
                }),
                ..Series::default()
            },
        ],
    };
    for _ in 0..2 {
        let post = HTTP.post(format!("{url}/api/v1/write")).header("content-encoding", "zstd");
        let post = post
            .header("content-type", "application/x-protobuf;proto=io.prometheus.write.v2.Request");
        let response =
            post.body(zstd::encode_all(&request.encode_to_vec()[..], 1).unwrap()).send().unwrap();
        assert_eq!(response.status(), 204);
        for kind in ["samples", "histograms", "exemplars"] {
            assert_eq!(
                response.headers()[format!("x-prometheus-remote-write-{kind}-written")],
                "1"
            );
        }
    }
    let histogram = json!({"count": "5", "sum": "2.5", "buckets": [[0, "0.25", "0.5", "3"], [0, "0.5", "1", "2"]]});
    assert_eq!(promql(url, "wait", millis)[0]["histogram"][1], histogram);
    let metadata =
        json!({"hits_total": [{"type": "counter", "help": "Hits <so> far.", "unit": ""}]});
    assert_eq!(get_json(url, "/api/v1/metadata", &[])["data"], metadata);
    let exemplars = get_json(url, "/api/v1/query_exemplars", &[("query", "rate(hits_total[5m])")]);
    assert_eq!(exemplars["data"][0]["seriesLabels"], json!({"__name__": "hits_total"}));
    let exemplars = exemplars["data"][0]["exemplars"].as_array().unwrap();
    assert_eq!((exemplars.len(), &exemplars[0]["labels"]), (1, &json!({"trace_id": "abc"})));
}

fn post_as_version_two(url: &str, request: &impl Message) -> RequestBuilder {
    HTTP.post(format!("{url}/api/v1/write"))
        .header("content-type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
        .body(snappy(&request.encode_to_vec()))
}

#[test]
fn a_finer_schema_is_merged_down_and_a_body_of_the_other_version_is_refused() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    // Buckets 0 to 3 hold 1, 2, 3 and 4. At half the resolution, 1 and 2 are one.
    let span = Some(Span { offset: 0, length: 4 });
    let histogram = Histogram { count: 10, sum: 10.0, schema: 9, span, deltas: vec![1; 4], millis };
    let request = Request {
        symbols: ["", "__name__", "fine"].map(String::from).into(),
        series: vec![Series {
            labels: vec![1, 2],
            histogram: Some(histogram),
            ..Series::default()
        }],
    };
    assert_eq!(deliver(post_as_version_two(url, &request)), (204, String::new()));
    let buckets = &promql(url, "fine", millis)[0]["histogram"][1]["buckets"];
    assert_eq!(
        [&buckets[0][2], &buckets[0][3], &buckets[1][3], &buckets[2][3]],
        ["1", "1", "5", "4"]
    );

    let first = WriteRequest { series: vec![series(&[("__name__", "m")], &[(millis, 1.0)])] };
    let (status, text) = deliver(post_as_version_two(url, &first));
    assert!(status == 400 && text.contains("remote write 1.0"), "{text}");
}

#[test]
fn a_refused_histogram_is_not_taken_off_the_samples_written() {
    let cluster = Cluster::start(1, &[]);
    let millis = now_millis() - 1000;
    let histogram = |millis| Series {
        labels: vec![1, 3],
        histogram: Some(Histogram { millis, ..Histogram::default() }),
        ..Series::default()
    };
    let samples = vec![Sample { value: 3.0, millis }];
    let float = Series { labels: vec![1, 2], samples, ..Series::default() };
    let request = Request {
        symbols: ["", "__name__", "hits_total", "wait"].map(String::from).into(),
        series: vec![histogram(1000), float, histogram(millis)],
    };
    let response = post_as_version_two(cluster.url(0), &request).send().unwrap();
    let written = |kind| &response.headers()[format!("x-prometheus-remote-write-{kind}-written")];
    assert_eq!(response.status(), 400);
    assert_eq!([written("samples"), written("histograms")], ["1", "1"]);
}

/// A length-delimited field.
#[test]
fn a_summary_keeps_a_name_that_ends_in_a_suffix() {
    let cluster = Cluster::start(1, &[]);
    let symbols = ["", "__name__", "watch_count", "watch_count_sum", "quantile", "0.5", "Watches."];
    let of = |labels| Series {
        labels,
        samples: vec![Sample { value: 3.0, millis: now_millis() }],
        metadata: Some(Metadata { kind: 5, help: 6 }),
        ..Series::default()
    };
    let series = vec![of(vec![1, 2, 4, 5]), of(vec![1, 3])];
    let request = Request { symbols: symbols.map(String::from).into(), series };
    assert_eq!(deliver(post_as_version_two(cluster.url(0), &request)).0, 204);
    let metadata = json!({"watch_count": [{"type": "summary", "help": "Watches.", "unit": ""}]});
    assert_eq!(get_json(cluster.url(0), "/api/v1/metadata", &[])["data"], metadata);
}

/// Prometheus takes counts of zero for a failure.
#[test]
fn what_a_rule_drops_is_counted_as_written() {
    let cluster = Cluster::start(1, &[]);
    let rule = "{source_labels: [__name__], regex: debug, action: drop}";
    let limits = format!("overrides: {{anonymous: {{metric_relabel_configs: [{rule}]}}}}");
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    treering(&["limits", &write_file(cluster.dir.path(), "limits.yaml", &limits), "--url", url]);
    let series = vec![Series {
        labels: vec![1, 2],
        samples: vec![Sample { value: 3.0, millis }],
        histogram: Some(Histogram { millis, ..Histogram::default() }),
        exemplar: Some(Exemplar { labels: vec![2, 2], value: 0.5, millis }),
        metadata: None,
    }];
    let request = Request { symbols: ["", "__name__", "debug"].map(String::from).into(), series };
    let response = post_as_version_two(url, &request).send().unwrap();
    let written = |kind| &response.headers()[format!("x-prometheus-remote-write-{kind}-written")];
    assert_eq!(["samples", "histograms", "exemplars"].map(written), ["1"; 3]);
    assert_eq!(promql(url, "debug", millis), json!([]));
}

fn field(number: u8, content: &[u8]) -> Vec<u8> {
    let mut out = vec![number << 3 | 2];
    treering_core::varint::put_bytes(&mut out, content);
    out
}

#[test]
fn a_message_that_cannot_be_read_refuses_only_its_own_records() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis() - 1000;
    let sound = |id: &str| series(&[("__name__", "m"), ("id", id)], &[(now, 1.0)]).encode_to_vec();
    let time = Sample { value: 0.0, millis: now + 1 }.encode_to_vec();
    let odd = [
        // A label that is cut short, and one whose value is a number.
        field(1, &[0x0a, 9, b'a']),
        field(1, &[0x0a, 1, b'z', 0x10, 7]),
        // A sample whose value is an integer, a broken histogram and a broken exemplar.
        field(2, &[&[0x08, 7], &time[..]].concat()),
        field(4, &[0x5a, 9]),
        field(3, &[0x0a, 9]),
        // An exemplar with a label that storing it would overwrite.
        field(
            3,
            &[field(1, &[field(1, b"__value__"), field(2, b"x")].concat()), vec![0x18, 1]].concat(),
        ),
    ];
    let with_odd =
        |(id, odd): (usize, &Vec<u8>)| field(1, &[&sound(&id.to_string())[..], odd].concat());
    let mut body: Vec<_> = odd.iter().enumerate().flat_map(with_odd).collect();
    body.extend(
        [field(3, &[0x12, 9]), field(3, &field(4, &[b'x'; 40_000])), field(1, &sound("last"))]
            .concat(),
    );
    let (status, text) = deliver(HTTP.post(format!("{url}/api/v1/write")).body(snappy(&body)));
    assert_eq!(status, 400);
    for part in ["8 refused", "6 malformed", "1 unsupported", "1 too_large"] {
        assert!(text.contains(part), "{text}");
    }
    let result = promql(url, "count_over_time(m[1m])", now + 1000);
    let stored = result
        .as_array()
        .unwrap()
        .iter()
        .map(|series| (&series["metric"]["id"], &series["value"][1]));
    let mut stored: Vec<_> =
        stored.map(|(id, count)| format!("{id}{count}").replace('"', "")).collect();
    stored.sort();
    assert_eq!(stored, ["21", "31", "41", "51", "last1"]);
}

#[test]
fn requests_that_travel_together_each_get_their_own_outcome() {
    let cluster = Cluster::start(2, &[]);
    let url = cluster.url(0);
    let now = now_millis() - 60_000;
    let send = |sender: i64, round: i64| {
        // Every third sender brings a new series, and every fourth contradicts its last round.
        let new = (sender % 3 == 0).then(|| format!("new-{round}"));
        let ids = (0..20).map(|id| id.to_string()).chain(new);
        let mut samples = vec![(now + round, 1.0)];
        samples.extend((sender % 4 == 0 && round > 0).then_some((now + round - 1, 2.0)));
        let name = sender.to_string();
        let series_of = |id: String| {
            let count = if id == "7" { samples.len() } else { 1 };
            series(&[("__name__", "m"), ("id", &id), ("sender", &name)], &samples[..count])
        };
        let (status, text) = deliver(remote_write(url, ids.map(series_of).collect()));
        match samples.len() {
            1 => assert_eq!(status, 204, "{text}"),
            _ => assert!(text.starts_with("1 refused") && text.contains("1 conflict"), "{text}"),
        }
    };
    std::thread::scope(|scope| {
        for sender in 0..24 {
            scope.spawn(move || (0..6).for_each(|round| send(sender, round)));
        }
    });
    let total = only_value(&promql(url, "sum(sum_over_time(m[5m]))", now + 1000));
    assert_eq!(total, f64::from((24 * 20 + 8) * 6));
}
