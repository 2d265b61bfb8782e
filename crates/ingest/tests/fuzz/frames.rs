//! A compressed body is used up, or refused.

use std::io::Read;

use axum::http::StatusCode;
use treering_core::Signal;

use crate::{
    bodies::{bytes, fixed64},
    harness::{Endpoint, Gateway, compress},
};

const LOGS: Endpoint = Endpoint::Otlp(Signal::Logs);
const FRAMED: [&str; 5] = ["gzip", "deflate", "zstd", "lz4", "x-snappy-framed"];

/// Any number of these in a row are a request.
fn line(number: u64) -> Vec<u8> {
    bytes(1, bytes(2, bytes(2, fixed64(1, number + 1))))
}

#[test]
fn every_frame_of_a_body_is_stored() {
    let gateway = Gateway::new();
    for encoding in FRAMED {
        let chunks = (0..2000).map(line).chain([Vec::new(), line(2000).repeat(10_000), line(2001)]);
        let body = chunks.flat_map(|chunk| compress(encoding, &chunk)).collect();
        let reply = gateway.post(LOGS, encoding, body);
        assert_eq!((reply.status, reply.places.len()), (StatusCode::OK, 12_001), "{encoding}");
    }
    let skippable = b"\x50\x2a\x4d\x18\x04\0\0\0skip".to_vec();
    for encoding in ["zstd", "lz4"] {
        let body = [compress(encoding, &line(0)), skippable.clone(), compress(encoding, &line(1))];
        assert_eq!(gateway.post(LOGS, encoding, body.concat()).places.len(), 2, "{encoding}");
    }
}

#[test]
fn every_stream_of_lokis_deflate_is_stored() {
    let push = br#"{"streams":[{"stream":{"a":"b"},"values":[["1","x"]]}]}"#;
    let mut body = Vec::new();
    for half in push.chunks(30) {
        flate2::read::DeflateEncoder::new(half, Default::default()).read_to_end(&mut body).unwrap();
    }
    assert_eq!(Gateway::new().post(Endpoint::LokiJson, "deflate", body).places.len(), 1);
}

#[test]
fn a_body_that_is_cut_short_or_goes_on_is_refused() {
    let gateway = Gateway::new();
    for encoding in FRAMED {
        let [first, second] = [0, 1].map(|number| compress(encoding, &line(number)));
        // Snappy's stream has no end mark, and is whole after its opening chunk.
        let cuts = (1..second.len()).filter(|&at| (encoding, at) != ("x-snappy-framed", 10));
        let ends = cuts.map(|at| &second[..at]).chain([&b"\0"[..], b"what follows is no frame"]);
        for end in ends {
            let reply = gateway.post(LOGS, encoding, [&first, end].concat());
            assert_eq!(reply.status, StatusCode::BAD_REQUEST, "{encoding}, {end:?}");
            assert_eq!(reply.places, []);
        }
    }
    let blocks = [0, 1].map(|number| compress("snappy", &line(number))).concat();
    assert_eq!(gateway.post(LOGS, "snappy", blocks).status, StatusCode::BAD_REQUEST);
}

#[test]
fn too_many_frames_are_refused() {
    let reply = Gateway::new().post(LOGS, "deflate", compress("deflate", b"").repeat(70_000));
    assert_eq!(reply.status, StatusCode::PAYLOAD_TOO_LARGE, "{}", reply.text);
}
