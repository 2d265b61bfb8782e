//! Measures a running store from outside: `cargo run --release --example measure -- URL`.

use std::ops::Range;
use std::time::{Duration, Instant};

use futures::future::join_all;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use treering_devstore::{BUCKET, SECRET_ACCESS_KEY};

#[derive(Clone, Copy, Debug)]
enum Verb {
    Get,
    Unchanged,
    Put,
}

#[derive(Clone, Copy, Debug)]
struct Load {
    verb: Verb,
    bytes: usize,
    folders: u32,
    per_second: u32,
}

const SECONDS: u32 = 10;

/// Returns how long the request took, unless it was refused.
async fn request(store: AmazonS3, load: Load, number: u32, body: bytes::Bytes) -> Option<Duration> {
    let path = format!("m/{}/x", number % load.folders).into();
    let began = Instant::now();
    let options = GetOptions { if_none_match: Some("*".into()), ..Default::default() };
    match load.verb {
        Verb::Get => drop(store.get(&path).await.ok()?.bytes().await.ok()?),
        Verb::Put => drop(store.put(&path, body.into()).await.ok()?),
        Verb::Unchanged => {
            matches!(store.get_opts(&path, options).await, Err(Error::NotModified { .. }))
                .then_some(())?
        }
    }
    Some(began.elapsed())
}

/// Sends on a schedule, whatever the store does.
async fn measure(store: &AmazonS3, load: Load) {
    let body = bytes::Bytes::from(vec![7; load.bytes]);
    let start = |numbers: Range<u32>, load| {
        let body = &body;
        numbers.map(move |number| tokio::spawn(request(store.clone(), load, number, body.clone())))
    };
    join_all(start(0..load.folders, Load { verb: Verb::Put, ..load })).await;
    let mut requests = Vec::new();
    let total = load.per_second * SECONDS;
    let began = Instant::now();
    while requests.len() < total as usize {
        let due = (began.elapsed().as_secs_f64() * f64::from(load.per_second)) as u32;
        requests.extend(start(requests.len() as u32..due.min(total), load));
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let mut times = Vec::from_iter(join_all(requests).await.into_iter().flatten().flatten());
    times.sort();
    let millis = |percent: usize| times.get(times.len() * percent / 100).map(Duration::as_millis);
    let slow = times.iter().filter(|time| time.as_secs() >= 1).count();
    let answered = times.len();
    let [p50, p99] = [50, 99].map(|percentile| millis(percentile).unwrap_or(0));
    println!(
        "{load:?}: {answered} of {total} answered, p50 {p50} ms, p99 {p99} ms, {slow} over 1 s"
    );
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let store = AmazonS3Builder::new()
        .with_endpoint(std::env::args().nth(1).unwrap_or("http://127.0.0.1:9000".into()))
        .with_allow_http(true)
        .with_bucket_name(BUCKET)
        .with_access_key_id("measure")
        .with_secret_access_key(SECRET_ACCESS_KEY)
        .with_unsigned_payload(true)
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
        .build()?;
    for (verb, bytes, folders, per_second) in [
        (Verb::Get, 1000, 1, 2000),
        (Verb::Unchanged, 1000, 1, 2000),
        (Verb::Put, 1000, 1, 2000),
        (Verb::Get, 45_000_000, 1, 2),
        (Verb::Put, 45_000_000, 1, 2),
        (Verb::Get, 1000, 1, 8000),
        (Verb::Put, 1000, 1, 8000),
        (Verb::Get, 1000, 48, 15_000),
        (Verb::Get, 1_000_000, 48, 1000),
        (Verb::Put, 1_000_000, 48, 500),
    ] {
        measure(&store, Load { verb, bytes, folders, per_second }).await;
    }
    Ok(())
}
