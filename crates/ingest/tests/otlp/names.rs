//! Each stream of each source is one series, however it is respelled and its resource is described.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom};
use treering_metrics::is_stale;

use super::*;

const ROUNDS: i64 = 10;
const STEP: i64 = 45 * SECOND;
const LOOKBACK_MS: i64 = 300_000;
const DESCRIBING: [&str; 6] = [
    "k8s.pod.label.role",
    "k8s.pod.annotation.checksum/config",
    "k8s.node.label.topology.kubernetes.io/zone",
    "container.label.tier",
    "ec2.tag.Team",
    "host.ip",
];

/// Returns resources that must all stay apart, each with the attributes that only describe it.
fn sources() -> Vec<(Value, &'static [&'static str])> {
    let placed = [
        json!({"service.instance.id": "1"}),
        json!({"service.instance.id": "2", "service.version": "1"}),
        json!({"service.instance.id": "2", "service.version": "2"}),
        json!({"service.instance.id": "3"}),
        json!({"service.instance.id": 3}),
        json!({"k8s.pod.name": "p"}),
        json!({"k8s.pod.name": "p", "process.pid": 1}),
        json!({"k8s.pod.name": "p", "process.pid": 2}),
        json!({"k8s.pod.name": "p", "process_pid": 2}),
        json!({"k8s.pod.name": "p", "process.pid": "2"}),
    ];
    let others = [
        json!({"k8s.pod.label.role": "a"}),
        json!({"k8s.pod.label.role": "b"}),
        json!({"host.name": "h", "container.label.number": "1"}),
        json!({"host.name": "h", "container.label.number": "2"}),
        json!({"host.name": "localhost", "host.ip": "10.0.0.1"}),
        json!({"host.name": "localhost", "host.ip": "10.0.0.2"}),
    ];
    let on_host = ["a", "b"].map(|role| json!({"host.id": "h", "k8s.pod.label.role": role}));
    let placed = placed.map(|attributes| (attributes, &DESCRIBING[..])).into_iter();
    placed
        .chain(on_host.map(|attributes| (attributes, &DESCRIBING[4..])))
        .chain(others.map(|attributes| (attributes, &[][..])))
        .collect()
}

/// The name that Prometheus gives each stream.
const NAMES: [&str; 8] =
    ["queue_depth", "calls_total", "keys", "codes", "tiers", "active", "load_ratio", "waits_count"];

/// Writes a point of a stream in one of its two spellings.
fn metric(stream: usize, spelling: usize, time: i64, value: i64) -> Value {
    let (name, unit, field, extra) = match (stream, spelling) {
        (0, _) => (["queue.depth", "queue_depth"][spelling], "", "gauge", json!({})),
        (1, _) => ("calls", ["{call}", "{calls}"][spelling], "sum", json!({})),
        (2, _) => ("keys", "", "gauge", json!({(["a.b", "a_b"][spelling]): "x", "instance": "db"})),
        (3, _) => ("codes", "", "gauge", json!({"code": ([json!(200), json!("200")][spelling])})),
        (4, _) => ("tiers", "", "gauge", [json!({}), json!({"tier": ""})][spelling].clone()),
        (5, 0) => ("active", "1", "sum", json!({})),
        (5, _) => ("active", "", "gauge", json!({})),
        (6, _) => (["load", "load.ratio"][spelling], "1", "gauge", json!({})),
        (_, 0) => ("waits", "", "histogram", json!({})),
        _ => ("waits.count", "", "gauge", json!({})),
    };
    let value_field = if field == "histogram" { "count" } else { "asInt" };
    let mut data = json!({"dataPoints": [{"timeUnixNano": time, "attributes": attributes(&extra), value_field: value}]});
    if field == "sum" {
        data["aggregationTemporality"] = 2.into();
        data["isMonotonic"] = (stream == 1).into();
    }
    json!({"name": name, "unit": unit, field: data})
}

/// Each value is sent once, and says whose it is.
fn value(source: usize, stream: usize, round: i64) -> i64 {
    (source * 100 + stream) as i64 * 100 + round
}

/// Sends every source's exports, and returns what must be stored of each stream.
async fn send(gateway: &Gateway, seed: u64, switch: Timestamp) -> BTreeSet<(i64, i64)> {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut exports = Vec::new();
    let mut expected = BTreeSet::new();
    for (source, (mut of_resource, describing)) in sources().into_iter().enumerate() {
        of_resource["service.name"] = "shop".into();
        // Format 2 kept these apart by its spellings, which this bucket has none of.
        if switch > START && of_resource["service.instance.id"] == 3 {
            continue;
        }
        let mut spellings = [0; NAMES.len()];
        for round in 0..ROUNDS {
            let time = START.0 + round * STEP + source as i64 * SECOND;
            // Format 2 took these changes for other sources and streams.
            let may_change = round == 0 || time > switch.0 + LOOKBACK_MS * 1_000_000;
            if !describing.is_empty() && may_change && random.random_bool(0.6) {
                let key = *describing.choose(random).unwrap();
                if of_resource.as_object_mut().unwrap().remove(key).is_none() {
                    of_resource[key] = random.random_range(0..3).into();
                }
            }
            let mut metrics = Vec::new();
            let mut refused = 0;
            for (stream, spelling) in spellings.iter_mut().enumerate() {
                *spelling ^= usize::from(may_change && random.random_bool(0.3));
                let value = value(source, stream, round);
                metrics.push(metric(stream, *spelling, time, value));
                if switch < START && random.random_bool(0.1) {
                    let other = value * random.random_range(1..3);
                    metrics.push(metric(
                        stream,
                        1 - *spelling,
                        time + random.random_range(0..2) * SECOND,
                        other,
                    ));
                    refused += 2;
                } else {
                    expected.insert((value, Timestamp(time).millis()));
                }
            }
            metrics.shuffle(random);
            exports.extend(vec![
                (resource(&of_resource, metrics), refused);
                random.random_range(1..3)
            ]);
        }
    }
    exports.shuffle(random);
    while !exports.is_empty() {
        let some = exports.split_off(exports.len().saturating_sub(random.random_range(1..20)));
        let (resources, refused): (Vec<_>, Vec<usize>) = some.iter().cloned().unzip();
        match gateway.export(&resources).await {
            Some((rejected, cause)) => {
                assert_eq!(rejected, refused.iter().sum::<usize>(), "seed {seed}: {cause}");
                assert_eq!(rejected > 0, cause.contains("rename one"), "seed {seed}: {cause}");
            }
            None => exports.extend(some),
        }
    }
    expected
}

/// Leaves out `target_info`, and the bucket that repeats its histogram's count.
fn streams(stored: &Stored) -> impl Iterator<Item = (&Labels, &BTreeMap<i64, f64>)> {
    let name = |labels: &Labels| labels.get("__name__").unwrap().to_owned();
    stored.iter().filter(move |series| !["target_info", "waits_bucket"].contains(&&*name(series.0)))
}

fn samples(stored: &Stored) -> Vec<(i64, i64)> {
    let all = streams(stored).flat_map(|series| series.1).filter(|sample| !is_stale(*sample.1));
    let mut all = Vec::from_iter(all.map(|(&millis, &value)| (value as i64, millis)));
    all.sort_unstable();
    all
}

/// Returns what an instant selector finds.
fn at(samples: &BTreeMap<i64, f64>, millis: i64) -> Option<i64> {
    let (_, &value) = samples.range(millis - LOOKBACK_MS + 1..=millis).next_back()?;
    (!is_stale(value)).then_some(value as i64)
}

#[tokio::test]
async fn a_stream_is_one_series_under_prometheus_name_and_two_in_an_export_are_refused() {
    for seed in 0..20 {
        let gateway = Gateway::new(Timestamp::MIN, 0.2, seed).await;
        let expected = send(&gateway, seed, Timestamp::MIN).await;
        let stored = gateway.stored().await;
        assert_eq!(samples(&stored), Vec::from_iter(expected), "seed {seed}");
        assert_eq!(streams(&stored).count(), sources().len() * NAMES.len(), "seed {seed}");
        let mut targets = BTreeMap::new();
        for (labels, samples) in streams(&stored) {
            let whose = BTreeSet::from_iter(samples.values().map(|&value| value as usize / 100));
            let (source, stream) = whose.first().map(|code| (code / 100, code % 100)).unwrap();
            assert_eq!((whose.len(), labels.get("__name__")), (1, Some(NAMES[stream])), "{labels}");
            assert_eq!(labels.get("exported_instance").is_some(), stream == 2, "{labels}");
            let target = ["job", "instance", "otel_resource_id"].map(|name| labels.get(name));
            assert_eq!(*targets.entry(target).or_insert(source), source, "{labels}");
        }
        assert_eq!(targets.len(), sources().len(), "seed {seed}");
        for info in stored.keys().filter(|labels| labels.get("__name__") == Some("target_info")) {
            let target = ["job", "instance", "otel_resource_id"].map(|name| info.get(name));
            assert!(targets.contains_key(&target), "{info}");
        }
        assert_eq!(gateway.bucket.list(None).try_collect::<Vec<_>>().await.unwrap(), []);
    }
}

#[tokio::test]
async fn across_the_identity_switch_no_stream_is_found_twice_or_missed() {
    for seed in 0..20 {
        let switch = START.plus_nanos(STEP + seed as i64 * 7 * SECOND);
        let gateway = Gateway::new(switch, 0.2, seed).await;
        let expected = send(&gateway, seed, switch).await;
        let stored = gateway.stored().await;
        assert_eq!(samples(&stored), Vec::from_iter(expected.iter().copied()), "seed {seed}");
        for round in 0..ROUNDS {
            let millis = START.plus_nanos((round + 1) * STEP - SECOND).millis();
            let mut found =
                Vec::from_iter(streams(&stored).filter_map(|series| at(series.1, millis)));
            found.sort_unstable();
            let latest =
                expected.iter().map(|sample| sample.0).filter(|value| value % 100 == round);
            assert_eq!(found, Vec::from_iter(latest), "seed {seed}, round {round}");
            // A join fails where one resource has two of these.
            let infos = stored.iter().filter(|series| series.0.get("service_version") == Some("1"));
            if START.plus_nanos(round * STEP + SECOND) <= switch.plus_nanos(LOOKBACK_MS * 1_000_000)
            {
                assert_eq!(
                    infos.filter_map(|series| at(series.1, millis)).count(),
                    1,
                    "seed {seed}"
                );
            }
        }
    }
}

#[tokio::test]
async fn a_histogram_point_with_no_value_ends_only_the_buckets_that_it_lists() {
    let without_bounds = json!({"timeUnixNano": START.0 + SECOND, "flags": 1});
    let with_bounds = json!({
        "timeUnixNano": START.0 + SECOND, "flags": 1, "bucketCounts": [0, 0], "explicitBounds": [1],
    });
    for (last, left) in [(without_bounds, vec![Some("1")]), (with_bounds, vec![])] {
        let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
        let first = json!({
            "timeUnixNano": START.0, "count": 3, "sum": 4, "bucketCounts": [1, 2], "explicitBounds": [1],
        });
        let histogram = json!({"aggregationTemporality": 2, "dataPoints": [first, last]});
        let metric = json!({"name": "wait", "histogram": histogram});
        gateway.export(&[resource(&json!({}), vec![metric])]).await.unwrap();
        let stored = gateway.stored().await;
        assert_eq!(stored.len(), 4);
        let shown =
            stored.iter().filter(|(_, samples)| !samples.values().any(|value| value.is_nan()));
        assert_eq!(Vec::from_iter(shown.map(|(labels, _)| labels.get("le"))), left);
    }
}
