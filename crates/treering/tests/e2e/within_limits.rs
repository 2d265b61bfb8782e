//! A tenant within its limits is refused nothing.

use std::time::{Duration, Instant};

use reqwest::blocking::RequestBuilder;
use rustix::process::Signal;
use serde_json::json;

use crate::{
    harness::{Cluster, HTTP, eventually, get_json, now_millis, only_value, promql, signal},
    senders::{deliver, loki_push, nanos, remote_write, series},
    tenants::{load_limits, scale, send_spread},
    translation::{post, resource},
};

#[test]
fn new_series_far_below_the_clusters_limit_wait_for_no_share_while_nodes_stop() {
    let cluster = Cluster::start(4, &[]);
    load_limits(&cluster, "limits: {max_global_series_per_user: 1000000}");
    let mut ids = 0..;
    let mut new_series = || {
        let one = |id: u64| {
            let name = format!("m{}", id % 20);
            let id = id.to_string();
            series(&[("__name__", &name), ("id", &id)], &[(now_millis(), 1.0)])
        };
        remote_write(cluster.url(3), ids.by_ref().take(20).map(one).collect())
    };
    assert_eq!(deliver(new_series()).0, 204);
    for node in &cluster.nodes[..3] {
        signal(node.pid, Signal::TERM);
        let until = now_millis() + 5000;
        while now_millis() < until {
            let reply = new_series().send().unwrap().text().unwrap();
            assert!(!reply.contains("limit"), "{reply}");
        }
    }
}

#[test]
fn history_takes_no_share_of_the_clusters_limit_and_may_catch_up() {
    let cluster = Cluster::start(4, &[]);
    load_limits(&cluster, "limits: {max_global_series_per_user: 500}");
    let send = |name: &str, minutes_ago: i64, pods: u32| {
        let sample = [(now_millis() - minutes_ago * 60_000, 1.0)];
        let one = |pod: u32| series(&[("__name__", name), ("pod", &pod.to_string())], &sample);
        deliver(remote_write(cluster.url(0), (0..pods).map(one).collect())).1
    };
    assert_eq!(send("before", 600, 490), "");
    assert_eq!(send("live", 0, 490), "");
    for minutes_ago in [720, 840, 960, 1080, 480, 360, 240, 120] {
        assert_eq!(send(&format!("old{minutes_ago}"), minutes_ago, 490), "");
    }
    assert_eq!(send("old120", 80, 490), "");
    assert_eq!([send("old120", 35, 490), send("old120", 0, 490)], ["", ""]);
    assert!(send("newer", 0, 490).contains("max_global_series_per_user"));
    assert!(send("flood", 2000, 4000).contains("max_global_series_per_user"));
}

#[test]
fn deleted_series_leave_room_for_new_ones() {
    // The time-out only shortens the wait for `processed`.
    let settings = [("TREERING_TENANT_SERIES", "1"), ("TREERING_QUERY_TIMEOUT", "5s")];
    let cluster = Cluster::start(1, &settings);
    let url = cluster.url(0);
    let send = |name| {
        deliver(remote_write(
            url,
            vec![series(&[("__name__", name)], &[(now_millis() - 1000, 1.0)])],
        ))
        .0
    };
    let delete = HTTP.post(format!("{url}/api/v1/admin/tsdb/delete_series?match[]=old"));
    assert_eq!([send("old"), deliver(delete).0], [204, 204]);
    eventually("the purge", || {
        (get_json(url, "/api/v1/deletions", &[])[0]["status"] == "processed").then_some(())
    });
    assert_eq!(send("new"), 204, "deleted series still count");
}

#[test]
fn the_streams_of_past_hours_have_a_limit_each_and_take_no_room_from_live_ones() {
    let cluster = Cluster::start(1, &[("TREERING_TENANT_STREAMS", "100")]);
    let push = |hours_ago: i64, pods: u32| {
        let time = nanos(now_millis() - hours_ago * 3_600_000);
        let stream = |pod| json!({"stream": {"app": "a", "pod": format!("{hours_ago}-{pod}")}, "values": [[time, "x"]]});
        deliver(loki_push(cluster.url(0), (0..pods).map(stream).collect()))
    };
    for hours_ago in (0..10).rev() {
        assert_eq!(push(hours_ago, 50), (204, String::new()));
    }
    for hours_ago in [0, 20] {
        assert!(push(hours_ago, 60).1.starts_with("10 refused"));
    }
}

#[test]
fn a_tenant_has_its_whole_rate_at_one_gateway_and_no_more_at_all_of_them() {
    const RATE: f64 = 1000.0;
    let cluster = Cluster::start(4, &[]);
    load_limits(&cluster, "limits: {ingestion_rate: 1000}");
    let request = |node: usize| -> RequestBuilder {
        let samples = Vec::from_iter((0..3000).map(|back| (now_millis() - back, 1.0)));
        remote_write(cluster.url(node), vec![series(&[("__name__", "m")], &samples)])
    };
    let began = Instant::now();
    let mut stored = 0.0;
    // As a share of the rate and of a burst of 10 s.
    let mut press = |node: usize| {
        match request(node).send().unwrap().status().as_u16() {
            204 => stored += 3000.0,
            _ => std::thread::sleep(Duration::from_millis(50)),
        }
        stored / (RATE * (began.elapsed().as_secs_f64() + 10.0))
    };
    while press(0) < 0.8 {
        assert!(began.elapsed() < Duration::from_secs(30), "one gateway gives only its share");
    }
    let until = Instant::now() + Duration::from_secs(8);
    let share = (0..4).cycle().take_while(|_| Instant::now() < until).fold(0.0, |_, at| press(at));
    // Each gateway may take one request too many.
    assert!(share < 2.0, "{share}");
}

#[test]
fn a_throttled_tenant_follows_a_rate_that_is_raised() {
    let cluster = Cluster::start(1, &[]);
    load_limits(&cluster, "limits: {ingestion_rate: 1}");
    let request = |count: i64| {
        let samples = Vec::from_iter((0..count).map(|back| (now_millis() - back, 1.0)));
        remote_write(cluster.url(0), vec![series(&[("__name__", "m")], &samples)])
    };
    assert_eq!(deliver(request(15_000)).0, 204);
    assert_eq!(request(1).send().unwrap().status(), 503);
    load_limits(&cluster, "limits: {ingestion_rate: 1000}");
    assert_eq!(deliver(request(1)).0, 204);
}

#[test]
fn the_streams_of_a_late_sender_go_on_beside_runaways_until_they_are_live() {
    let cluster = Cluster::start(1, &[("TREERING_TENANT_STREAMS", "100")]);
    let now = now_millis();
    let push = |minutes_ago: i64, app: &str, pods: std::ops::Range<i64>| {
        let time = nanos(now - minutes_ago * 60_000);
        let stream = |pod| json!({"stream": {"app": app, "pod": pod}, "values": [[time, "x"]]});
        deliver(loki_push(cluster.url(0), pods.map(stream).collect())).0
    };
    assert_eq!(push(40, "steady", 0..40), 204);
    for minutes_ago in [30, 20, 11, 1] {
        let new_pods = minutes_ago * 1000..minutes_ago * 1000 + 200;
        assert_eq!(["a", "b"].map(|app| push(minutes_ago, app, new_pods.clone())), [400; 2]);
        assert_eq!(push(minutes_ago, "steady", 0..40), 204, "{minutes_ago} minutes ago");
    }
}

#[test]
fn active_series_keep_their_places_after_an_outage_that_spans_a_cutover() {
    let cluster = Cluster::start(1, &[("TREERING_MAX_FUTURE", "10s")]);
    load_limits(&cluster, "limits: {max_global_series_per_user: 100}");
    let send = |name, count| send_spread(cluster.url(0), name, (1, 1), count).0;
    assert_eq!(send("old", 80), 204);
    let cutover = scale(cluster.url(0), "3");
    signal(cluster.nodes[0].pid, Signal::KILL);
    std::thread::sleep(Duration::from_millis((cutover + 62_000 - now_millis()) as u64));
    let _node = cluster.nodes[0].start_again();
    let ready = || HTTP.get(format!("{}/ready", cluster.url(0))).send()?.error_for_status();
    eventually("the node", || ready().ok());
    for _ in 0..3 {
        assert_eq!(send("flood", 500), 400);
        std::thread::sleep(Duration::from_secs(1));
    }
    assert_eq!(send("old", 80), 204);
}

#[test]
fn deltas_that_are_expired_or_deleted_take_no_room() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let limits = "limits: {max_global_series_per_user: 50, \
                  retention_series: [{selector: expired, period: 10m}]}";
    let limits = HTTP.put(format!("{url}/admin/limits?delete_older=true")).body(limits);
    assert_eq!(deliver(limits), (204, String::new()));
    let deletion = HTTP.post(format!("{url}/api/v1/admin/tsdb/delete_series?match[]=deleted"));
    assert_eq!(deliver(deletion).0, 204);
    let nanos = (now_millis() - 1_200_000) * 1_000_000;
    let metric = |name: &str, pods: u32, nanos: i64| {
        let point = |pod| {
            let pod = json!({"key": "pod", "value": {"intValue": pod}});
            json!({"timeUnixNano": nanos, "asInt": 1, "attributes": [pod]})
        };
        let points = Vec::from_iter((0..pods).map(point));
        json!({"name": name, "sum": {"aggregationTemporality": 1, "dataPoints": points}})
    };
    // The last two share a millisecond, so one has to move.
    let metrics =
        [("expired", 60, 100), ("deleted", 60, 100), ("kept", 30, 100), ("kept", 30, 200)];
    let metrics = metrics.map(|(name, pods, offset)| metric(name, pods, nanos + offset));
    for some in [&metrics[..2], &metrics, &metrics] {
        let reply = post(url, "metrics", &json!({"resourceMetrics": [resource(&[], json!(some))]}));
        assert_eq!(reply["partialSuccess"]["rejectedDataPoints"], "120", "{reply}");
    }
    assert_eq!(only_value(&promql(url, "sum(sum_over_time(kept[1h]))", now_millis())), 60.0);
}
