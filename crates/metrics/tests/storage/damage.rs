//! Damaged bytes give errors, never panics or wrong answers.

use bytes::Bytes;
use futures::FutureExt;
use object_store::ObjectStoreExt;
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{Error, Tenant, TimeRange};
use treering_engine::{Bounds, Phase};

use crate::{
    Row,
    durability::{Stepped, part},
    float, histogram, labels, local, read, shard, write,
};

fn rows() -> Vec<Row> {
    let series = |n: i64| labels(&format!("m{},pod={n}", n % 3));
    let value = |n: i64| if n % 5 == 0 { histogram(0.3, &[1.0]) } else { float(n as f64 / 4.0) };
    (0..60).map(|n| (series(n / 6), n * 1000, value(n))).collect()
}

fn damage(bytes: &[u8], random: &mut StdRng) -> Bytes {
    let mut bytes = bytes.to_vec();
    let at = random.random_range(0..bytes.len());
    match random.random_range(0..4) {
        0 => bytes.truncate(at),
        1 => drop(bytes.splice(at..at, [0xff; 9])),
        _ => bytes[at] ^= random.random_range(1..=255),
    }
    bytes.into()
}

#[tokio::test]
async fn a_damaged_file_is_named_in_an_error() {
    let local = local().await;
    let mut random = StdRng::seed_from_u64(1);
    write(&local, &rows()).await;
    local.flush().await.unwrap();
    local.compact(Phase::Closed).await.unwrap();
    for file in local.list() {
        let path = format!("0-0/{}", file.name).into();
        let sound = local.store().get(&path).await.unwrap().bytes().await.unwrap();
        for _ in 0..50 {
            let mut bytes = sound.to_vec();
            // The first eight bytes are a header that no reader uses.
            bytes[random.random_range(8..sound.len())] ^= 1 << random.random_range(0..8);
            local.store().put(&path, bytes.into()).await.unwrap();
            let cold = local.cold();
            let read = read(&shard(&cold, &Tenant::default()), &[], TimeRange::ALL).await;
            for error in [read.unwrap_err(), cold.verify().await.unwrap_err()] {
                assert!(matches!(&error, Error::Corrupt(cause) if cause.contains(&file.name)));
            }
        }
        local.store().put(&path, sound.into()).await.unwrap();
    }
}

/// Whatever a table accepts of damaged input, it must be able to flush.
#[tokio::test]
async fn damaged_parts_and_log_records_never_panic() {
    let source = Stepped::new().await;
    let mut random = StdRng::seed_from_u64(2);
    drop(source.start(&rows()));
    let part = part(&rows());
    let record = source.waiting.lock()[0].0.clone();
    let mut refused = [0; 2];
    for round in 0..3000 {
        let database = Stepped::new().await;
        let failed = if round % 2 == 0 {
            let write = database.table.write(damage(&part, &mut random), Bounds::ALL, &*database);
            let outcome = write.now_or_never();
            if outcome.is_none() {
                database.store_next();
            }
            matches!(outcome, Some(Err(_)))
        } else {
            database.table.apply(damage(&record, &mut random)).is_err()
        };
        refused[round % 2] += usize::from(failed);
        if !failed {
            database.table.freeze();
            database.table.flush(1, &database.files.writer("f".into())).await.unwrap();
        }
    }
    assert!(refused.iter().all(|&count| count > 500), "{refused:?}");
}

#[tokio::test]
async fn a_file_of_a_newer_version_is_named_and_never_skipped() {
    let local = local().await;
    write(&local, &rows()).await;
    local.flush().await.unwrap();
    local.make_files_newer();
    for error in [
        read(&shard(&local, &Tenant::default()), &[], TimeRange::ALL).await.unwrap_err(),
        local.verify().await.unwrap_err(),
    ] {
        assert!(matches!(&error, Error::Newer(what) if what.contains("0-0/")), "{error}");
    }
}
