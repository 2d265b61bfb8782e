//! The store as the real S3 client sees it.

use std::time::{Duration, Instant, SystemTime};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{
    Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig,
    UpdateVersion,
};
use serde_json::{Value, json};
use treering_devstore::{Args, BUCKET, Effort, Faults, SECRET_ACCESS_KEY, Stats, Store};

async fn start(dir: Option<&std::path::Path>) -> anyhow::Result<Store> {
    let listen = "127.0.0.1:0".parse()?;
    Store::start(Args {
        listen,
        dir: dir.map(Into::into),
        memory: dir.is_none(),
        memory_limit: dir.is_none().then_some(bytesize::ByteSize::mib(64)),
        latency: Default::default(),
    })
    .await
}

fn builder(store: &Store, key_id: &str) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(store.url())
        .with_allow_http(true)
        .with_bucket_name(BUCKET)
        .with_access_key_id(key_id)
        .with_secret_access_key(SECRET_ACCESS_KEY)
        .with_unsigned_payload(key_id != "signer")
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
}

fn client(store: &Store, key_id: &str) -> AmazonS3 {
    builder(store, key_id).build().unwrap()
}

async fn put(client: &AmazonS3, key: &str, text: &str, mode: PutMode) -> Result<PutResult, Error> {
    client.put_opts(&Path::from(key), text.to_owned().into(), mode.into()).await
}

async fn read(client: &AmazonS3, key: &str) -> Result<String, Error> {
    Ok(String::from_utf8(client.get(&Path::from(key)).await?.bytes().await?.to_vec()).unwrap())
}

async fn set_faults(store: &Store, faults: Value) -> reqwest::Response {
    reqwest::Client::new()
        .put(format!("{}/_faults", store.url()))
        .json(&faults)
        .send()
        .await
        .unwrap()
}

async fn get_json<T: serde::de::DeserializeOwned>(store: &Store, path: &str) -> T {
    reqwest::get(format!("{}{path}", store.url())).await.unwrap().json().await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn one_of_32_racers_wins_each_conditional_write() {
    let dir = tempfile::tempdir().unwrap();
    for dir in [Some(dir.path()), None] {
        let store = start(dir).await.unwrap();
        let client = client(&store, "a");
        let mut mode = PutMode::Create;
        for round in 0..50 {
            let key = format!("race/{}", round / 5);
            if round % 5 == 0 {
                mode = PutMode::Create;
            }
            let racers = (0..32).map(|racer| {
                let client = client.clone();
                let key = key.clone();
                let mode = mode.clone();
                tokio::spawn(async move {
                    (racer, put(&client, &key, &format!("{round} {racer}"), mode).await)
                })
            });
            let mut winners = Vec::new();
            for outcome in join_all(racers).await {
                match outcome.unwrap() {
                    (racer, Ok(result)) => winners.push((racer, result)),
                    (_, Err(Error::AlreadyExists { .. } | Error::Precondition { .. })) => {}
                    (_, Err(error)) => panic!("{error}"),
                }
            }
            assert_eq!(winners.len(), 1);
            let (winner, result) = winners.remove(0);
            assert_eq!(read(&client, &key).await.unwrap(), format!("{round} {winner}"));
            mode = PutMode::Update(result.into());
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_read_during_overwrites_gets_one_version_with_its_own_etag() {
    let dir = tempfile::tempdir().unwrap();
    let store = start(Some(dir.path())).await.unwrap();
    let client = client(&store, "a");
    let versions = ["a".repeat(100_000), "b".repeat(10)];
    let mut tags = Vec::new();
    for version in &versions {
        tags.push(put(&client, "key", version, PutMode::Overwrite).await.unwrap().e_tag);
    }
    let write = async {
        for round in 0..200 {
            put(&client, "key", &versions[round % 2], PutMode::Overwrite).await.unwrap();
        }
    };
    let check = async {
        for _ in 0..400 {
            let got = client.get(&Path::from("key")).await.unwrap();
            let version = tags.iter().position(|tag| *tag == got.meta.e_tag).unwrap();
            assert_eq!(got.bytes().await.unwrap(), versions[version]);
        }
    };
    tokio::join!(write, check);
}

#[tokio::test]
async fn reads_honour_ranges_and_conditions() {
    let dir = tempfile::tempdir().unwrap();
    for dir in [Some(dir.path()), None] {
        let store = start(dir).await.unwrap();
        let client = client(&store, "signer");
        let path = Path::from("a/b");
        let e_tag = put(&client, "a/b", "0123456789", PutMode::Create).await.unwrap().e_tag;
        let get = async |options| client.get_opts(&path, options).await?.bytes().await;
        for (range, text) in [
            (GetRange::Bounded(2..5), "234"),
            (GetRange::Bounded(8..99), "89"),
            (GetRange::Suffix(3), "789"),
        ] {
            assert_eq!(
                get(GetOptions { range: Some(range), ..Default::default() }).await.unwrap(),
                text
            );
        }
        assert!(
            get(GetOptions { range: Some(GetRange::Offset(10)), ..Default::default() })
                .await
                .is_err()
        );
        let unchanged =
            get(GetOptions { if_none_match: e_tag.clone(), ..Default::default() }).await;
        assert!(matches!(unchanged, Err(Error::NotModified { .. })));
        let other =
            get(GetOptions { if_match: Some("\"other\"".into()), ..Default::default() }).await;
        assert!(matches!(other, Err(Error::Precondition { .. })));
        let meta = client.head(&path).await.unwrap();
        assert_eq!((meta.size, &meta.e_tag), (10, &e_tag));
        assert!(SystemTime::from(meta.last_modified).elapsed().unwrap() < Duration::from_secs(60));
        let missing =
            put(&client, "missing", "", PutMode::Update(UpdateVersion { e_tag, version: None }))
                .await;
        assert!(matches!(missing, Err(Error::Precondition { .. })));
        assert!(matches!(read(&client, "missing").await, Err(Error::NotFound { .. })));
        put(&client, "empty", "", PutMode::Create).await.unwrap();
        assert_eq!(read(&client, "empty").await.unwrap(), "");
    }
}

#[tokio::test]
async fn listings_page_in_order_and_deletions_are_counted() {
    let store = start(None).await.unwrap();
    let client = client(&store, "a");
    let keys: Vec<_> =
        (0..2100).map(|number| format!("log/{:04}/{}", number / 2, number % 2)).collect();
    for key in keys.iter().map(String::as_str).chain(["logs", "map"]) {
        put(&client, key, "xy", PutMode::Create).await.unwrap();
    }
    let prefix = Path::from("log");
    let listed: Vec<_> = client
        .list(Some(&prefix))
        .map_ok(|meta| meta.location.to_string())
        .try_collect()
        .await
        .unwrap();
    assert_eq!(listed, keys);
    assert_eq!(client.list_with_offset(Some(&prefix), &Path::from(&*keys[2089])).count().await, 10);
    assert_eq!(
        client.list_with_delimiter(Some(&prefix)).await.unwrap().common_prefixes.len(),
        1050
    );
    let top = client.list_with_delimiter(None).await.unwrap();
    assert_eq!((top.common_prefixes, top.objects.len()), (vec![prefix], 2));
    let deletions =
        client.delete_stream(futures::stream::iter(keys).map(|key| Ok(Path::from(key))).boxed());
    assert_eq!(deletions.try_collect::<Vec<_>>().await.unwrap().len(), 2100);
    read(&client, "map").await.unwrap();
    let expected = Stats {
        get: 1,
        head: 0,
        put: 2102,
        list: 7,
        delete: 3,
        not_modified: 0,
        slow_down: 0,
        bytes_stored: 4,
        objects: 2,
        bytes_read: 2,
        bytes_written: 4204,
    };
    assert_eq!(get_json::<Stats>(&store, "/_stats").await, expected);
    assert_eq!(get_json::<Stats>(&store, "/_stats?key_contains=map").await.bytes_stored, 2);
}

#[tokio::test]
async fn a_restart_keeps_every_object_and_etag_and_a_second_store_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let store = start(Some(dir.path())).await.unwrap();
    let first = client(&store, "a");
    let large = "x".repeat(3 << 20);
    for (key, text) in
        [("a", "1"), ("a/b", "2"), ("a.obj/c d%é", "3"), ("large", &large), ("gone", "4")]
    {
        put(&first, key, text, PutMode::Create).await.unwrap();
    }
    first.delete(&Path::from("gone")).await.unwrap();
    let too_long = put(&first, &"k".repeat(300), "", PutMode::Create).await.unwrap_err();
    assert!(too_long.to_string().contains("KeyTooLong"), "{too_long}");
    let before: Vec<_> = first.list(None).try_collect().await.unwrap();
    assert!(
        format!("{:#}", start(Some(dir.path())).await.err().unwrap()).contains("another store")
    );
    drop(store);
    let store = loop {
        tokio::task::yield_now().await;
        if let Ok(store) = start(Some(dir.path())).await {
            break store;
        }
    };
    let second = client(&store, "a");
    assert_eq!(second.list(None).try_collect::<Vec<_>>().await.unwrap(), before);
    assert_eq!((before.len(), read(&second, "large").await.unwrap()), (4, large));
}

#[tokio::test]
async fn a_wrong_secret_or_bucket_is_refused() {
    let store = start(None).await.unwrap();
    let stranger = builder(&store, "a").with_secret_access_key("wrong").build().unwrap();
    assert!(matches!(
        put(&stranger, "a", "", PutMode::Create).await,
        Err(Error::PermissionDenied { .. })
    ));
    let lost = builder(&store, "a").with_bucket_name("other").build().unwrap();
    assert!(
        put(&lost, "a", "", PutMode::Create)
            .await
            .unwrap_err()
            .to_string()
            .contains("NoSuchBucket")
    );
}

#[tokio::test]
async fn each_fault_fails_the_aimed_request_and_has_its_stated_effect() {
    let store = start(None).await.unwrap();
    let victim = client(&store, "victim");
    let bystander = client(&store, "bystander");
    for (fault, message, stored) in [
        ("slow_down", "SlowDown", false),
        ("internal_error", "500", false),
        ("conflict", "409", false),
        ("drop_connection", "error sending request", false),
        ("lose_reply", "error sending request", true),
        ("error_after_effect", "500", true),
    ] {
        let rule = json!({"fault": fault, "key_id": "victim", "operations": ["put"], "key_contains": "log/", "times": 1});
        assert!(set_faults(&store, json!({"rules": [rule]})).await.status().is_success());
        put(&bystander, "log/other", "", PutMode::Overwrite).await.unwrap();
        put(&victim, "manifest", "", PutMode::Overwrite).await.unwrap();
        read(&victim, "log/other").await.unwrap();
        let key = format!("log/{fault}");
        let error = put(&victim, &key, "x", PutMode::Create).await.unwrap_err();
        assert!(error.to_string().contains(message), "{fault}: {error}");
        assert_eq!(read(&bystander, &key).await.is_ok(), stored, "{fault}");
        put(&victim, &key, "x", PutMode::Overwrite).await.unwrap();
        assert_eq!(get_json::<Faults>(&store, "/_faults").await.rules[0].hits, 1);
    }
}

#[tokio::test]
async fn a_late_write_lands_after_its_failure_and_still_obeys_its_condition() {
    let store = start(None).await.unwrap();
    let victim = client(&store, "victim");
    let other = client(&store, "other");
    set_faults(&store, json!({"rules": [{"fault": {"late_write": "2s"}, "key_id": "victim"}]}))
        .await;
    let began = Instant::now();
    put(&victim, "taken", "late", PutMode::Create).await.unwrap_err();
    put(&other, "taken", "first", PutMode::Create).await.unwrap();
    put(&victim, "free", "late", PutMode::Create).await.unwrap_err();
    while read(&other, "free").await.is_err() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(began.elapsed() >= Duration::from_secs(2));
    assert_eq!(read(&other, "taken").await.unwrap(), "first");
}

#[tokio::test]
async fn a_black_hole_holds_requests_until_it_is_removed() {
    let store = start(None).await.unwrap();
    let client = client(&store, "a");
    set_faults(&store, json!({"rules": [{"fault": "black_hole"}]})).await;
    let mut held = Box::pin(put(&client, "a", "", PutMode::Create));
    while get_json::<Stats>(&store, "/_stats").await.put == 0 {
        assert!(tokio::time::timeout(Duration::from_millis(500), &mut held).await.is_err());
    }
    set_faults(&store, json!({})).await;
    held.await.unwrap_err();
    assert!(matches!(read(&client, "a").await, Err(Error::NotFound { .. })));
}

#[tokio::test]
async fn latencies_add_up_and_a_rate_limit_refuses_only_the_excess() {
    let store = start(None).await.unwrap();
    let client = client(&store, "a");
    set_faults(
        &store,
        json!({"latency": "50ms..60ms", "rules": [{"fault": {"latency": "100ms"}}]}),
    )
    .await;
    let began = Instant::now();
    put(&client, "a", "", PutMode::Create).await.unwrap();
    assert!(began.elapsed() >= Duration::from_millis(150));
    set_faults(&store, json!({"rules": [{"fault": {"rate_limit": 10}}]})).await;
    let began = Instant::now();
    let passed =
        join_all((0..100).map(|_| read(&client, "a"))).await.iter().flatten().count() as f64;
    assert!((10.0..=10.0 + 10.0 * began.elapsed().as_secs_f64()).contains(&passed), "{passed}");
}

#[tokio::test]
async fn mistaken_faults_are_refused_with_the_cause() {
    let store = start(None).await.unwrap();
    for (faults, cause) in [
        (json!({"rules": [{"fault": "slowdown"}]}), "slow_down"),
        (json!({"rules": [{"fault": "slow_down", "node": "a"}]}), "key_id"),
        (json!({"rules": [{"fault": "slow_down", "probability": 10}]}), "between 0 and 1"),
        (json!({"latency": "200ms..20ms"}), "20ms..200ms"),
    ] {
        let reply = set_faults(&store, faults).await;
        assert_eq!(reply.status(), 400);
        assert!(reply.text().await.unwrap().contains(cause));
    }
}

#[tokio::test]
async fn any_range_of_a_large_object_reads_back_after_its_memory_was_reused() {
    let dir = tempfile::tempdir().unwrap();
    for (dir, key_id) in [(None, "a"), (None, "signer"), (Some(dir.path()), "a")] {
        let store = start(dir).await.unwrap();
        let client = client(&store, key_id);
        let path = Path::from("large");
        let mut bytes_read = 0;
        for (round, size) in [1_000_003, 32_768, 65_536, 32_767, 300_000].into_iter().enumerate() {
            let bytes: Vec<u8> = (0..size).map(|index| (index % 251 + round) as u8).collect();
            client.put(&path, bytes.clone().into()).await.unwrap();
            let edges = [0, 1, 32_767, 32_768, 32_769, 65_536, 200_001].map(|edge| edge.min(size));
            for range in
                edges.iter().flat_map(|&from| edges.map(|to| from..to)).chain(Some(0..size))
            {
                if !range.is_empty() {
                    let read = client.get_range(&path, range.start as u64..range.end as u64).await;
                    bytes_read += range.len() as u64;
                    assert!(read.unwrap() == bytes[range]);
                }
            }
        }
        assert_eq!(get_json::<Stats>(&store, "/_stats").await.bytes_read, bytes_read);
    }
}

#[tokio::test]
async fn a_full_store_refuses_large_objects_until_some_are_deleted() {
    let store = start(None).await.unwrap();
    let client = client(&store, "a");
    let large = "x".repeat(30 << 20);
    for key in ["a", "b"] {
        put(&client, key, &large, PutMode::Create).await.unwrap();
    }
    let error = put(&client, "c", &large, PutMode::Create).await.unwrap_err();
    assert!(error.to_string().contains("memory is full"), "{error}");
    put(&client, "map", "small", PutMode::Create).await.unwrap();
    client.delete(&Path::from("a")).await.unwrap();
    put(&client, "c", &large, PutMode::Create).await.unwrap();
    assert!(read(&client, "b").await.unwrap() == large);
    assert_eq!(get_json::<Effort>(&store, "/_stats").await.refused_when_full, 1);
}

#[tokio::test]
async fn the_stores_own_delay_leaves_out_the_injected_latency() {
    let store = start(None).await.unwrap();
    set_faults(&store, json!({"latency": "2s"})).await;
    let began = std::time::Instant::now();
    put(&client(&store, "a"), "key", "text", PutMode::Create).await.unwrap();
    let beyond = began.elapsed().checked_sub(std::time::Duration::from_secs(2)).unwrap();
    let effort: Effort = get_json(&store, "/_stats").await;
    let (&micros, &count) = effort.own_delay_micros.0.last_key_value().unwrap();
    assert_eq!((effort.latency_ms, count), ((2000.0, 2000.0), 1));
    assert!(u128::from(micros) <= 1000 + 2 * beyond.as_micros(), "{effort:?}");
    assert!(effort.memory_bytes > 0 && effort.upload_micros.0.len() == 1);
}

#[tokio::test]
async fn equal_bytes_get_a_new_tag_only_if_they_are_sent_to_be_encrypted() {
    let store = start(None).await.unwrap();
    let encrypting = builder(&store, "a").with_sse_kms_encryption("key").build().unwrap();
    for (client, is_new) in [(client(&store, "a"), false), (encrypting, true)] {
        let tag = async || put(&client, "map", "same", PutMode::Overwrite).await.unwrap().e_tag;
        assert_eq!(tag().await != tag().await, is_new);
    }
}

#[tokio::test]
async fn counts_go_by_kind_of_object_and_what_is_stored_outlasts_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let store = start(Some(dir.path())).await.unwrap();
    let client = client(&store, "a");
    for (key, text) in [
        ("c/map", "xy"),
        ("c/map", "xyz"),
        ("c/db/0-1/segments/a1", "x"),
        ("c/db/2-0/segments/7", "xy"),
    ] {
        put(&client, key, text, PutMode::Overwrite).await.unwrap();
    }
    read(&client, "c/map").await.unwrap();
    client.delete(&"c/db/0-1/segments/a1".into()).await.unwrap();
    assert_eq!(client.list(Some(&"c/db".into())).count().await, 1);
    set_faults(&store, json!({"rules": [{"fault": "slow_down"}]})).await;
    read(&client, "c/map").await.unwrap_err();

    let map = Stats { objects: 1, bytes_stored: 3, ..Stats::default() };
    let segments = Stats { objects: 1, bytes_stored: 2, ..Stats::default() };
    let expected = json!({
        "c/db": Stats { list: 1, ..Stats::default() },
        "c/db/*/segments/*": Stats { put: 2, delete: 1, bytes_written: 3, ..segments },
        "c/map": Stats { put: 2, get: 2, slow_down: 1, bytes_written: 5, bytes_read: 3, ..map },
    });
    assert_eq!(get_json::<Value>(&store, "/_stats").await["kinds"], expected);

    drop((store, client));
    let store = loop {
        // The old store lets go of the folder when its tasks have ended.
        match start(Some(dir.path())).await {
            Err(error) if error.to_string().contains("another store") => continue,
            started => break started.unwrap(),
        }
    };
    let expected = json!({"c/db/*/segments/*": segments, "c/map": map});
    assert_eq!(get_json::<Value>(&store, "/_stats").await["kinds"], expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn like_s3_a_304_is_quicker_than_a_read_and_bytes_take_time() {
    let store = start(None).await.unwrap();
    let client = client(&store, "a");
    assert!(set_faults(&store, json!({"latency": "s3"})).await.status().is_success());
    let etag = put(&client, "map", "x", PutMode::Create).await.unwrap().e_tag;
    // A busy machine only adds time, so the quickest of many counts.
    let quickest_read = async |if_none_match: Option<String>| {
        let mut quickest = Duration::MAX;
        for _ in 0..30 {
            let options = GetOptions { if_none_match: if_none_match.clone(), ..Default::default() };
            let began = Instant::now();
            let is_read = client.get_opts(&"map".into(), options).await.is_ok();
            assert_eq!(is_read, if_none_match != etag);
            quickest = quickest.min(began.elapsed());
        }
        quickest.as_millis()
    };
    let times = tokio::join!(
        quickest_read(etag.clone()),
        quickest_read(Some("\"older\"".into())),
        quickest_read(None)
    );
    assert!(times.0 < 35 && times.1 >= 35 && times.2 >= 35, "{times:?}");
    assert_eq!(get_json::<Stats>(&store, "/_stats").await.not_modified, 30);

    let large = "0123456789".repeat(4_500_000);
    let began = Instant::now();
    put(&client, "large", &large, PutMode::Create).await.unwrap();
    assert!(began.elapsed() > Duration::from_millis(500));
    let began = Instant::now();
    assert!(read(&client, "large").await.unwrap() == large);
    assert!(began.elapsed() > Duration::from_millis(500));
}
