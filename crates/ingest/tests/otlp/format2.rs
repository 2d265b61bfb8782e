//! A point dated before the identity switch lands where 0.4.0 put it, so that its resend counts once.
//!
//! `format-2/make.py` sent random requests to 0.4.0, and kept them with its spellings and samples.

use std::{collections::BTreeSet, fs, path::Path};

use object_store::ObjectStoreExt;

use super::*;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/otlp/format-2");

#[tokio::test]
async fn requests_give_the_samples_that_0_4_0_stored() {
    let gateway = Gateway::new(Timestamp::MAX, 0.0, 0).await;
    let fixture = Path::new(FIXTURE);
    for entry in fs::read_dir(fixture.join("spellings")).unwrap().map(Result::unwrap) {
        let tenant = Tenant::default().seed();
        let name = entry.path();
        let path = format!("spellings/{tenant:016x}/{}", name.file_stem().unwrap().display());
        gateway.bucket.put(&path.into(), fs::read(name).unwrap().into()).await.unwrap();
    }
    let lines = |name| {
        let packed = fs::File::open(fixture.join(name)).unwrap();
        let text = std::io::read_to_string(flate2::read::GzDecoder::new(packed)).unwrap();
        Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()))
    };
    for request in lines("requests.jsonl.gz") {
        let reply = gateway.export(request.as_array().unwrap()).await;
        assert_eq!(reply, Some((0, String::new())), "{request}");
    }

    let mut found = BTreeSet::new();
    for (labels, samples) in gateway.stored().await {
        let labels = json!(BTreeMap::from_iter(labels.iter()));
        found.extend(samples.iter().map(|(millis, value)| format!("{labels} {millis} {value}")));
    }
    let describe = |sample: Value| {
        let labels: BTreeMap<String, String> = serde_json::from_value(sample[0].clone()).unwrap();
        format!("{} {} {}", json!(labels), sample[1], sample[2])
    };
    let expected = BTreeSet::from_iter(lines("samples.jsonl.gz").into_iter().map(describe));
    assert!(expected.iter().filter(|line| line.contains("otel_stream_id")).count() > 100);
    assert_eq!(Vec::from_iter(found.symmetric_difference(&expected).take(9)), [""; 0]);
}
