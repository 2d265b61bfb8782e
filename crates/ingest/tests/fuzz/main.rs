//! Damaged and hostile bodies, sent through the router to a sink that only keeps count.

mod bodies;
mod frames;
mod harness;
mod hostile;

use axum::http::StatusCode;
use bodies::{bytes, fixed64, message};
use harness::{Endpoint, Gateway};
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::Signal;

const SEEDS: u64 = 1500;

fn damage(random: &mut StdRng, body: &mut Vec<u8>) {
    for _ in 0..random.random_range(1..4) {
        let at = random.random_range(0..=body.len());
        let end = (at + random.random_range(1..12)).min(body.len());
        match random.random_range(0..8) {
            0 => body.truncate(at),
            1 => drop(body.drain(at..end)),
            2 => drop(body.splice(at..at, body[at..end].to_vec())),
            3 => body[at..end].fill([0, 0x7f, 0xff, b'9'][random.random_range(0..4)]),
            _ => body[at..end].iter_mut().take(1).for_each(|byte| {
                *byte ^= 1 << random.random_range(0..8);
            }),
        }
    }
}

#[test]
fn damaged_bodies_are_stored_or_refused_for_good() {
    let gateway = Gateway::new();
    for endpoint in Endpoint::ALL {
        let mut rows = 0;
        let mut refused = 0;
        for seed in 0..SEEDS {
            let mut random = StdRng::seed_from_u64(seed);
            let mut body = bodies::random(endpoint, &mut random);
            if seed % 4 != 0 {
                damage(&mut random, &mut body);
            }
            let encoding = endpoint.encodings()[seed as usize % endpoint.encodings().len()];
            let mut body = harness::compress(encoding, &body);
            if seed % 7 == 0 {
                damage(&mut random, &mut body);
            }
            let reply = gateway.post(endpoint, encoding, body);
            // A panic in a decoder would show as a 503.
            assert!(!reply.status.is_server_error(), "{endpoint:?}, seed {seed}: {reply:?}");
            rows += reply.places.len();
            refused += usize::from(reply.status == StatusCode::BAD_REQUEST);
        }
        assert!(rows > 200 && refused > 200, "{endpoint:?}: {rows} rows, {refused} refusals");
    }
}

#[test]
fn otlp_gives_the_same_records_in_json_and_protobuf() {
    let gateway = Gateway::new();
    for signal in Signal::ALL {
        for seed in 0..SEEDS {
            let [json, protobuf] = [Endpoint::OtlpJson(signal), Endpoint::Otlp(signal)].map(|to| {
                gateway.post(to, "", bodies::random(to, &mut StdRng::seed_from_u64(seed)))
            });
            assert_eq!(json.status, StatusCode::OK, "{signal:?}, seed {seed}: {json:?}");
            assert_eq!(json.places, protobuf.places, "{signal:?}, seed {seed}");
            assert_eq!(json.parts, protobuf.parts, "{signal:?}, seed {seed}");
        }
    }
}

#[test]
fn a_summary_whose_sum_is_zero_still_has_its_sum() {
    let point = message(1, &[fixed64(3, 1 << 40), fixed64(4, 3)]);
    let metric = message(2, &[bytes(1, "wait"), bytes(11, point)]);
    let body = bytes(1, bytes(2, metric));
    assert_eq!(Gateway::new().post(Endpoint::Otlp(Signal::Metrics), "", body).places.len(), 2);
}

#[test]
fn a_line_cut_inside_a_surrogate_pair_is_stored() {
    let gateway = Gateway::new();
    let loki = r#"{"streams":[{"stream":{"a":"b"},"values":[["1","cut \ud83c"]]}]}"#;
    let otlp = r#"{"resourceLogs":[{"scopeLogs":[{"logRecords":[
        {"timeUnixNano":"1","body":{"stringValue":"cut \ud83c"}}]}]}]}"#;
    for (endpoint, body) in [(Endpoint::LokiJson, loki), (Endpoint::OtlpJson(Signal::Logs), otlp)] {
        let reply = gateway.post(endpoint, "", body.into());
        assert_eq!(reply.places.len(), 1, "{reply:?}");
        assert!(String::from_utf8_lossy(&reply.parts[0]).contains("cut \u{fffd}"), "{reply:?}");
    }
}

#[test]
fn an_odd_record_in_protobuf_refuses_only_itself() {
    let gateway = Gateway::new();
    let cut_short = vec![0x32, 0x7f];
    let deep = (0..70).fold(Vec::new(), |inner, _| bytes(5, bytes(1, inner)));
    let among = |field, good: Vec<u8>, odd: &[Vec<u8>]| {
        let odd = odd.iter().flat_map(|odd| message(field, &[good.clone(), odd.clone()]));
        [bytes(field, &good), odd.collect(), bytes(field, &good)].concat()
    };
    let attribute = |field| message(field, &[bytes(1, "a"), bytes(2, &deep)]);
    let records =
        among(2, fixed64(1, 1 << 40), &[cut_short.clone(), attribute(6), bytes(5, &deep)]);
    let point = [fixed64(3, 1 << 40), fixed64(6, 1)].concat();
    let points = among(1, point, &[cut_short.clone(), attribute(7)]);
    let metrics = [bytes(2, &cut_short), message(2, &[bytes(1, "a"), bytes(5, points)])].concat();
    let entries = among(2, bytes(1, bodies::varint(1, 1)), &[bytes(3, &cut_short), cut_short]);
    for (endpoint, body, refused) in [
        (Endpoint::Otlp(Signal::Logs), bytes(1, bytes(2, records)), "3 refused"),
        (Endpoint::Otlp(Signal::Metrics), bytes(1, bytes(2, metrics)), "3 refused"),
        (Endpoint::Loki, message(1, &[bytes(1, r#"{a="b"}"#), entries]), "2 refused"),
    ] {
        let encoding = endpoint.encodings()[0];
        let reply = gateway.post(endpoint, encoding, harness::compress(encoding, &body));
        assert!(reply.places.len() == 2 && reply.text.contains(refused), "{reply:?}");
    }
}

#[test]
fn a_histogram_whose_zero_threshold_is_not_a_number_refuses_only_itself() {
    let gateway = Gateway::new();
    let thresholds = [f64::NAN, 0.001].map(f64::to_bits);
    let native = thresholds.map(|bits| message(4, &[fixed64(5, bits), bodies::varint(15, 1)]));
    let series = message(1, &[bodies::pair(1, "__name__", "a"), native.concat()]);
    let points = thresholds.map(|bits| message(1, &[fixed64(3, 1 << 40), fixed64(14, bits)]));
    let metric = bytes(1, bytes(2, message(2, &[bytes(1, "a"), message(10, &points)])));
    for (to, body) in [(Endpoint::RemoteWrite1, series), (Endpoint::Otlp(Signal::Metrics), metric)]
    {
        let reply = gateway.post(to, "identity", body);
        assert!(reply.places.len() == 1 && reply.text.contains("zero threshold"), "{reply:?}");
    }
}

#[test]
fn a_histogram_with_no_recorded_value_ends_its_sum_too() {
    let point = message(1, &[fixed64(3, 1 << 40), bodies::varint(10, 1)]);
    let body = bytes(1, bytes(2, message(2, &[bytes(1, "wait"), bytes(9, point)])));
    assert_eq!(Gateway::new().post(Endpoint::Otlp(Signal::Metrics), "", body).places.len(), 3);
}

#[test]
fn points_in_a_metric_whose_data_comes_in_pieces_are_stored_or_refused() {
    let gauge = |time: u64| bytes(5, message(1, &[fixed64(3, time << 40), fixed64(6, 1)]));
    let body = bytes(1, bytes(2, message(2, &[bytes(1, "a"), gauge(1), gauge(2)])));
    let reply = Gateway::new().post(Endpoint::Otlp(Signal::Metrics), "", body);
    assert!(reply.places.len() == 2 || reply.text.contains("refused"), "{reply:?}");
}

#[test]
fn otlp_json_of_another_signal_is_refused() {
    let gateway = Gateway::new();
    for (sent, to) in Signal::ALL.into_iter().flat_map(|sent| Signal::ALL.map(|to| (sent, to))) {
        let key = ["resourceMetrics", "resourceLogs", "resourceSpans"][sent as usize];
        let reply =
            gateway.post(Endpoint::OtlpJson(to), "", format!(r#"{{"{key}":[{{}}]}}"#).into());
        assert_eq!(reply.status.is_success(), sent == to, "{key} to {to:?}: {reply:?}");
    }
}
