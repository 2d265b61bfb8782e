//! Lines that are dated before the switch come out as in 0.4.0, whatever else their request has.
//! Those with a key or a position differ, and are still copies of what 0.4.0 stored.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_logs::{Identity, LogBatchBuilder};
use xxhash_rust::xxh3::xxh3_64;

use super::*;

const SWITCH: Timestamp = Timestamp(START + 2 * SECOND);
/// Of the rows before the switch that have no position, as earlier releases made them of these requests
/// in a gateway that had just started.
const HASH_IN_FORMAT_2: u64 = 2_484_700_022_914_768_523;

fn request(rng: &mut StdRng) -> Vec<u8> {
    let tick = *[SECOND, SECOND / 4, 333_333_333].choose(rng).unwrap();
    let lines = [r#"msg="set level=debug" level=error"#, "caf?", "GET /", "GET /"];
    let metadata = [
        "{}",
        "{}",
        r#"{"a.b": "1"}"#,
        r#"{"user": "root", "user": "guest", "level": "WRN"}"#,
        r#"{"offset": "7", "severity_number": "17"}"#,
        r#"{"log.offset": "7", "observed_timestamp": "1800000000000000007"}"#,
    ];
    let streams = (0..rng.random_range(1..3)).map(|stream| {
        let entries = (0..rng.random_range(1..12)).map(|_| {
            let time = START + rng.random_range(0..4 * SECOND / tick) * tick;
            let line = lines.choose(rng).unwrap();
            let metadata = metadata.choose(rng).unwrap();
            format!(r#"["{time}", {line:?}, {metadata}]"#)
        });
        let entries = Vec::from_iter(entries).join(",");
        format!(r#"{{"stream": {{"app": "{stream}"}}, "values": [{entries}]}}"#)
    });
    let body = format!(r#"{{"streams": [{}]}}"#, Vec::from_iter(streams).join(","));
    with_byte((LOKI, body.into()), 0xe9).1
}

/// A hash of the rows before the switch, and one of the others.
async fn hashes(switch: Timestamp, now: Timestamp) -> [u64; 2] {
    let rng = &mut StdRng::seed_from_u64(1);
    let cluster = Cluster::new(switch).await;
    let gateway = cluster.gateway(now);
    for _ in 0..300 {
        post(&gateway, LOKI, &request(rng), None).await;
    }
    let rows = cluster.rows.lock();
    [true, false].map(|is_early| {
        let of_period = rows.iter().filter(|row| (row.0 < SWITCH) == is_early);
        let has_position = |row: &[u8]| String::from_utf8_lossy(row).contains("log_offset");
        let of_period = of_period.filter(|row| !is_early || !has_position(&row.1));
        of_period.map(|row| xxh3_64(&row.1)).fold(0, u64::wrapping_add)
    })
}

#[tokio::test]
async fn each_line_has_the_identity_of_its_own_side_of_the_switch() {
    let [early, late] = hashes(Timestamp::MIN, SWITCH).await;
    assert_ne!(early, HASH_IN_FORMAT_2);
    for now in [Timestamp(START), SWITCH] {
        assert_eq!(hashes(SWITCH, now).await, [HASH_IN_FORMAT_2, late]);
    }
}

#[tokio::test]
async fn a_request_whose_key_an_earlier_release_ignored_counts_once_when_it_is_resent() {
    let rng = &mut StdRng::seed_from_u64(1);
    for number in 0..300 {
        let cluster = Cluster::new(Timestamp::MAX).await;
        let body = request(rng);
        let mut keys = [None, Some("key")];
        keys.rotate_left(number % 2);
        post(&cluster.gateway(SWITCH), LOKI, &body, keys[0]).await;
        let stored = cluster.lines().await;
        post(&cluster.gateway(SWITCH), LOKI, &body, keys[1]).await;
        assert_eq!(cluster.lines().await, stored, "request {number}");
    }
}

#[tokio::test]
async fn lines_whose_positions_an_earlier_release_ignored_all_stay_and_a_resend_adds_none() {
    for (tick, size) in [(SECOND, 1), (SECOND, 6), (7, 6)] {
        let cluster = Cluster::new(Timestamp::MAX).await;
        let log = |observed: i64| {
            (0..size).map(move |at| {
                let [offset, observed] = [at, START + observed].map(|number| number.to_string());
                let pairs = [
                    ("detected_level", "info"),
                    ("log_offset", &offset),
                    ("observed_timestamp", &observed),
                ];
                (START + at / 2 * tick, Labels::from_pairs(pairs))
            })
        };
        for observed in [1, 2] {
            let mut batch = LogBatchBuilder::new(&Tenant::default());
            batch.stream(Labels::from_pairs([("service_name", "a")]).iter());
            log(observed)
                .for_each(|(time, metadata)| batch.push(Timestamp(time), "x", metadata.iter()));
            let batch = batch.finish_request(Identity::Format2 { key: None }, Timestamp::MAX);
            cluster.write(Arc::new(batch)).await.unwrap();
        }
        for observed in [2, 3] {
            let values = log(observed).map(|(time, metadata)| {
                json!([time.to_string(), "x", Value::from_iter(metadata.iter())])
            });
            let (path, body) = loki(json!({"service_name": "a"}), values.collect());
            post(&cluster.gateway(SWITCH), path, &body, None).await;
            assert_eq!(cluster.lines().await.len(), 2 * size as usize);
        }
    }
}

#[tokio::test]
async fn a_request_that_is_read_twice_refuses_each_line_once() {
    for now in [Timestamp(START), SWITCH] {
        let cluster = Cluster::new(SWITCH).await;
        let long = "x".repeat(2 << 20);
        let [early, late] = [START, SWITCH.0].map(|time| time.to_string());
        let values = json!([[early, "a"], [late, "b"], [early, long], [late, long], ["soon", "c"]]);
        let (path, body) = loki(json!({"app": "a"}), values);
        let reply = post(&cluster.gateway(now), path, &body, None).await;
        assert!(reply.starts_with("3 refused"), "{reply}");
        assert_eq!(cluster.lines().await, [(START, "a".into()), (SWITCH.0, "b".into())]);
    }
}

#[tokio::test]
async fn a_resend_counts_once_on_either_side_of_the_start_of_finer_identities() {
    let cluster = Cluster::new(Timestamp::MIN).await;
    let gateway = cluster.gateway(SWITCH);
    let [early, late] = [START + 1, SWITCH.0 + 1]
        .map(|time| loki(json!({"app": "a"}), json!([[time.to_string(), "x", {"user": ""}]])).1);
    *cluster.finer_from.lock() = Timestamp::MAX;
    post(&gateway, LOKI, &early, None).await;

    *cluster.finer_from.lock() = SWITCH;
    for body in [&early, &late, &late] {
        post(&gateway, LOKI, body, None).await;
    }
    assert_eq!(cluster.lines().await.len(), 2);
}

#[tokio::test]
async fn an_early_line_with_an_empty_name_is_refused_and_the_rest_of_its_request_counts_once() {
    let cluster = Cluster::new(SWITCH).await;
    let times = [START, START + SECOND, SWITCH.0].map(|time| time.to_string());
    let body = |name: &str| {
        let named = json!([[times[0], "a"], [times[0], "b", {name: "x"}], [times[1], "c"]]);
        let streams = json!([
            {"stream": {"app": "first"}, "values": named},
            {"stream": {"app": "second", name: "x"}, "values": [[times[0], "d"], [times[2], "e"]]},
            {"stream": {"app": "first"}, "values": [[times[1], "f"]]},
        ]);
        json!({"streams": streams}).to_string().into_bytes()
    };
    let texts = async || String::from_iter(cluster.lines().await.into_iter().map(|line| line.1));
    let reply = post(&cluster.gateway(SWITCH), LOKI, &body(""), None).await;
    assert!(reply.starts_with("2 refused") && reply.contains("empty name"), "{reply}");
    assert_eq!(texts().await, "acfe");

    // This is the request as 0.4.0 stored it. Whole seconds make each line's identity depend on all.
    let early =
        async || Vec::from_iter(cluster.lines().await.into_iter().filter(|line| line.0 < SWITCH.0));
    post(&cluster.gateway(SWITCH), LOKI, &body("key_"), None).await;
    assert_eq!(String::from_iter(early().await.into_iter().map(|line| line.1)), "abdcf");
}

/// Or else a line that an earlier release stored would count again when it is resent.
#[tokio::test]
async fn a_zone_attribute_stays_metadata_in_a_bucket_of_an_earlier_release() {
    let resource = json!({"attributes": [{"key": "treering.zone", "value": text("a")}]});
    let record = json!({"timeUnixNano": START.to_string(), "body": text("x")});
    let logs = json!({"resource": resource, "scopeLogs": [{"logRecords": [record]}]});
    let body = json!({"resourceLogs": [logs]}).to_string();
    for (key_scheme, expected) in [(KeyScheme::ByName, Some("a")), (KeyScheme::ByJob, None)] {
        let cluster = Cluster::keyed(Timestamp::MIN, key_scheme).await;
        post(&cluster.gateway(Timestamp(START)), OTLP, body.as_bytes(), None).await;
        assert_eq!(cluster.read().await[0].2.get("treering_zone"), expected, "{key_scheme}");
    }
}
