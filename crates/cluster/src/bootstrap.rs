//! A node's first requests: proving the store's conditional writes, and creating the map.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use object_store::ObjectStore;
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{Error, Result, Timestamp};

use crate::{
    Epoch, Map, Scaling,
    bucket::{Bucket, Object, Swap},
    coordinator::{boundaries, check_ranges},
    layout,
    map::Secret,
};

const DEFAULT_RETENTION: Duration = Duration::from_secs(30 * 24 * 3600);
const DEFAULT_MAX_FUTURE: Duration = Duration::from_secs(120);
/// How long a failing store is retried before a command gives up.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);

/// Lays out past epochs, each a start and a number of ranges, in an empty prefix. The first
/// reaches back for ever, whatever its start.
///
/// Returns false, and changes nothing, if the prefix already holds a cluster.
pub async fn init(
    store: Arc<dyn ObjectStore>,
    history: &[(Timestamp, u32)],
    seed: [u8; 32],
) -> Result<bool> {
    if !history.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(Error::Invalid("the times of a history must rise".into()));
    }
    history.iter().try_for_each(|&(_, ranges)| check_ranges(ranges))?;
    let bucket = Bucket::control(store).giving_up_after(PATIENCE);
    let mut random = StdRng::from_seed(seed);
    let now = prove_conditions(&bucket, &mut random).await?;
    // No epoch is ever edited, and none can be put before a later one.
    let limit = now.plus_nanos(crate::view::nanos(DEFAULT_MAX_FUTURE));
    if history.iter().skip(1).any(|&(start, _)| start > limit) {
        return Err(Error::Invalid("the times of a history must lie in the past".into()));
    }
    create_map(&bucket, history, &mut random).await
}

/// Reads the map, after creating it if the prefix is empty.
pub(crate) async fn load_map(bucket: &Bucket, random: &mut StdRng) -> Result<Object> {
    // Listed first, because an epoch is on the map before it has a folder.
    let folders = bucket.subfolders(&layout::databases()).await?;
    let newest_epoch = folders.iter().filter_map(layout::leading_number).max();
    loop {
        let Some(object) = bucket.get(&layout::map()).await? else {
            create_map(bucket, &[], random).await?;
            continue;
        };
        // It would give that epoch's number to another, whose keys and times differ.
        if newest_epoch > Map::decode(&object.bytes)?.epochs.last().map(|last| last.id.into()) {
            return Err(layout::damaged_map("it is older than the databases"));
        }
        return Ok(object);
    }
}

async fn create_map(
    bucket: &Bucket,
    history: &[(Timestamp, u32)],
    random: &mut StdRng,
) -> Result<bool> {
    // In this order, because a racing node writes the map before any database.
    let has_databases = !bucket.subfolders(&layout::databases()).await?.is_empty();
    if bucket.get(&layout::map()).await?.is_some() {
        return Ok(false);
    }
    if has_databases {
        return Err(layout::damaged_map("it is missing, but the prefix holds databases"));
    }
    let epochs = history.iter().zip(0..).map(|(&(start, ranges), id)| {
        let start = if id == 0 { Timestamp::MIN } else { start };
        Epoch::new(id, start, boundaries(Vec::new(), ranges))
    });
    let map = Map { epochs: epochs.collect(), ..empty_map(random.random(), random.random()) };
    Ok(match bucket.swap(&layout::map(), None, map.encode().into()).await? {
        Swap::Done(_) => true,
        Swap::Lost(found) => Map::decode(&found.bytes)?.secret == map.secret,
    })
}

pub(crate) fn empty_map(nonce: u64, secret: [u8; 32]) -> Map {
    Map {
        generation: 1,
        nonce,
        secret: Secret(secret),
        time: Timestamp::MIN,
        horizon: Timestamp::MIN,
        floor: Timestamp::MIN,
        retention: DEFAULT_RETENTION,
        max_future: DEFAULT_MAX_FUTURE,
        scaling: Scaling::Automatic,
        wanted_writers: 1,
        coordinator: None,
        members: BTreeMap::new(),
        epochs: Vec::new(),
    }
}

/// Shows that the store refuses both kinds of conflicting write, and returns its time.
pub(crate) async fn prove_conditions(bucket: &Bucket, random: &mut StdRng) -> Result<Timestamp> {
    let path = layout::probe(random.random());
    let body = |step: u8| Bytes::from(vec![step]).into();
    let ignores = |header: &str| {
        Error::Invalid(format!(
            "the object store does not honour {header} on PUT, without which acknowledged data \
             could be overwritten: use a store with conditional writes (S3, GCS, Azure, R2 or a \
             recent MinIO), and no proxy that drops the header"
        ))
    };
    let proof = async {
        let Swap::Done(first) = bucket.swap(&path, None, body(1)).await? else {
            return Err(ignores("If-None-Match"));
        };
        let Swap::Lost(_) = bucket.swap(&path, None, body(2)).await? else {
            return Err(ignores("If-None-Match"));
        };
        let Swap::Done(_) = bucket.swap(&path, Some(&first), body(3)).await? else {
            return Err(ignores("If-Match"));
        };
        match bucket.swap(&path, Some(&first), body(4)).await? {
            Swap::Lost(found) => Ok(found.modified),
            Swap::Done(_) => Err(ignores("If-Match")),
        }
    };
    let time = proof.await.map_err(|error| match error {
        Error::Unavailable(cause) => Error::Unavailable(format!(
            "cannot make a conditional write to the bucket: check that it exists, the endpoint \
             and region, and that the credentials may get, put, list and delete ({cause})"
        )),
        other => other,
    });
    if !matches!(time, Err(Error::Unavailable(_))) {
        bucket.delete(vec![path]).await;
    }
    time
}
