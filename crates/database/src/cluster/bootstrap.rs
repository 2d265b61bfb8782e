//! A node's first requests: proving the store's conditional writes, and creating the map.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::{Either, select},
    stream,
};
use object_store::{ObjectStore, UpdateVersion, path::Path};
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_bucket::{Bucket, Object, REFUSES_OWN_TAG, Swap, is_same};
use treering_context::{
    archive::decode_map,
    backup::{self, Backups},
};
use treering_core::{DatabaseId, Error, KeyScheme, Result, Timestamp, nanos};
use treering_map::{Epoch, Map, Token, check_ranges, layout, version};

use crate::{
    Newcomer,
    cluster::upgrade,
    copy::{self, is_unused_copy, loose_files},
    manifest::Stored,
};

/// A history may reach this far past the store's clock.
const CLOCK_SLACK: Duration = Duration::from_secs(120);
/// How long a failing store is retried before a command gives up.
pub const STORE_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const MANIFESTS_AT_ONCE: usize = 64;

/// Lays out past epochs, each a start and a number of ranges, in an empty prefix. The first
/// reaches back for ever, whatever its start.
///
/// Returns false, and changes nothing, if the prefix already holds a cluster.
pub async fn init(
    store: Arc<dyn ObjectStore>,
    history: &[(Timestamp, u32)],
    key_scheme: KeyScheme,
    seed: [u8; 32],
) -> Result<bool> {
    if !history.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(Error::Invalid("the times of a history must rise".into()));
    }
    history.iter().try_for_each(|&(_, ranges)| check_ranges(ranges))?;
    let bucket = Bucket::control(store).giving_up_after(STORE_TIMEOUT);
    let mut random = StdRng::from_seed(seed);
    let now = prove_conditions(&bucket, &mut random).await?;
    // No epoch is ever edited, and none can be put before a later one.
    let limit = now.plus_nanos(nanos(CLOCK_SLACK));
    if history.iter().skip(1).any(|&(start, _)| start > limit) {
        return Err(Error::Invalid("the times of a history must lie in the past".into()));
    }
    create_map(&bucket, history, key_scheme, &mut random).await
}

/// What the bucket shows of how new its map must be. It is read before the map, because an epoch
/// is on that before it has a folder, and a backup is written after it.
pub struct Evidence {
    newest_epoch: Option<u64>,
    backups: Backups,
    /// Of any manifest. It is looked for only if a backup has been put back.
    newest_token: Token,
}

impl Evidence {
    pub async fn gather(bucket: &Bucket) -> Result<Self> {
        let backups = pin!(Backups::read(bucket));
        let listing = pin!(newest_epoch(bucket));
        let (newest_epoch, backups) = match select(backups, listing).await {
            Either::Left((backups, listing)) => {
                let backups = backups?;
                match backups.last.as_ref().filter(|last| !last.volumes().is_empty()) {
                    Some(last) => (newest_epoch_after(bucket, last).await?, backups),
                    None => (listing.await?, backups),
                }
            }
            Either::Right((newest_epoch, backups)) => (newest_epoch?, backups.await?),
        };
        let newest_token =
            if backups.has_one_put_back() { newest_token(bucket).await? } else { Token::default() };
        Ok(Self { newest_epoch, backups, newest_token })
    }

    /// For those who only read. An interrupted run of 0.6.0 may have left unmarked files of later epochs in a copy.
    pub async fn check_for_reading(mut self, bucket: &Bucket, map: &Map) -> Result<()> {
        self.newest_epoch.take_if(|_| is_unused_copy(map));
        self.check(bucket, map).await.map(drop)
    }

    /// Returns the backups of a later run over which a copy of the prefix has been put back.
    pub async fn check(&self, bucket: &Bucket, map: &Map) -> Result<Vec<Path>> {
        if !map.is_upgraded() && self.backups.is_last_upgraded() {
            return Err(layout::map_from_before_upgrade());
        }
        // It would give that epoch's number to another, whose keys and times differ.
        if self.has_epoch_after(bucket, map).await? {
            return Err(layout::outdated_map());
        }
        let later_backups = self.backups.check(map)?;
        // Only part of the copy is back, and the last backup is the cure.
        if !later_backups.is_empty() && self.newest_token.0 > map.generation {
            return Err(layout::outdated_map());
        }
        Ok(later_backups)
    }

    /// Whether nodes have used an epoch that the map lacks. A stopped round of a copy also leaves folders of such.
    pub(crate) async fn has_epoch_after(&self, bucket: &Bucket, map: &Map) -> Result<bool> {
        let last = map.epochs.last().map(|last| last.id.into());
        if self.newest_epoch <= last {
            return Ok(false);
        }
        let folders = bucket.subfolders(&layout::databases()).await?;
        for id in Vec::from_iter(folders.iter().filter_map(layout::parse_database)) {
            let epoch = Some(id.epoch.into());
            if (last < epoch && epoch <= self.newest_epoch)
                && bucket.has_objects(&layout::database(id)).await?
                && !loose_files::are_all_of(bucket, id).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

async fn newest_epoch(bucket: &Bucket) -> Result<Option<u64>> {
    let mut folders = bucket.subfolders(&layout::databases()).await?;
    folders.retain(|folder| layout::parse_database(folder).is_some());
    folders.sort_by_key(layout::leading_number);
    while let Some(folder) = folders.pop() {
        if bucket.has_objects(&folder).await? {
            return Ok(layout::leading_number(&folder));
        }
    }
    Ok(None)
}

/// Looks only past a backup's epochs, since listing a long history would take a hundred requests in turn.
async fn newest_epoch_after(bucket: &Bucket, backup: &Map) -> Result<Option<u64>> {
    let mut newest = None;
    for epoch in backup.epochs.last().map_or(0, |last| last.id + 1).. {
        if !bucket.has_objects(&layout::database(DatabaseId { epoch, range: 0 })).await? {
            break;
        }
        newest = Some(epoch.into());
    }
    Ok(newest)
}

async fn newest_token(bucket: &Bucket) -> Result<Token> {
    let folders = bucket.subfolders(&layout::databases()).await?;
    let token = async |id| match Stored::unresolved(bucket, id).await {
        Err(Error::Stale(_) | Error::Corrupt(_)) => Ok(Token::default()),
        found => found.map(|found| found.manifest.token),
    };
    let ids = Vec::from_iter(folders.iter().filter_map(layout::parse_database));
    let tokens = stream::iter(ids).map(token).buffered(MANIFESTS_AT_ONCE);
    tokens.try_fold(Token::default(), async |newest, token| Ok(newest.max(token))).await
}

/// Reads the map, after creating it if the prefix is empty, taking it over if it is a copy's, or
/// upgrading it if it is an old version's.
pub async fn load_map(
    bucket: &Bucket,
    node: Newcomer,
    random: &mut StdRng,
) -> Result<(Object, Map)> {
    let evidence = Evidence::gather(bucket).await?;
    let mut has_backup = evidence.backups.is_last_upgraded();
    loop {
        let Some(object) = bucket.get(&layout::map()).await? else {
            create_map(bucket, &[], node.key_scheme, random).await?;
            continue;
        };
        let map = decode_map(bucket, &object.bytes, None).await?;
        if is_unused_copy(&map) {
            copy::take_over(bucket, random.random()).await?;
            continue;
        }
        // Or one of them would be taken for the cure, should this map be lost.
        bucket.delete(evidence.check(bucket, &map).await?).await;
        if !map.is_upgraded() {
            upgrade::step(bucket, (&object, &map), node, random.random()).await?;
        } else if map.start_of(version::LATEST) > Timestamp::MIN && !has_backup {
            // No record takes the new identity while the cure of a lost map would forget its start.
            backup::write(bucket, &map).await?;
            has_backup = true;
        } else {
            return Ok((object, map));
        }
    }
}

async fn create_map(
    bucket: &Bucket,
    history: &[(Timestamp, u32)],
    key_scheme: KeyScheme,
    random: &mut StdRng,
) -> Result<bool> {
    // In this order, because a racing node writes the map before any database.
    let has_databases = bucket.has_objects(&layout::databases()).await?;
    if bucket.get(&layout::map()).await?.is_some() {
        return Ok(false);
    }
    if has_databases {
        return Err(copy::explain_missing_map(bucket).await?);
    }
    let epochs = history.iter().zip(0..).map(|(&(start, ranges), id)| {
        let start = if id == 0 { Timestamp::MIN } else { start };
        Epoch::new(id, start, Epoch::even_firsts(ranges)).into()
    });
    let map = Map {
        epochs: epochs.collect(),
        key_scheme,
        ..Map::empty(random.random(), random.random())
    };
    Ok(match bucket.swap(&layout::map(), None, map.encode().into()).await? {
        Swap::Done(_) => true,
        Swap::Lost(found) => decode_map(bucket, &found.bytes, None).await?.secret == map.secret,
    })
}

/// Shows that of two conflicting writes of either kind the store takes one, and returns its time.
pub async fn prove_conditions(bucket: &Bucket, random: &mut StdRng) -> Result<Timestamp> {
    let path = layout::probe(random.random());
    let unfit = |fault: &str| {
        Error::Invalid(format!(
            "the object store {fault}: use a store with conditional writes (S3, GCS, Azure, R2, or \
             a recent MinIO or SeaweedFS), and no proxy that drops or changes headers"
        ))
    };
    // At once, since a store that checks first and writes later passes any test in sequence.
    let race = async |expected: Option<UpdateVersion>, header: &str| {
        let write = |writer: &str| {
            bucket.swap(&path, expected.as_ref(), Bytes::from([writer, header].concat()).into())
        };
        match futures::try_join!(write("a"), write("b"))? {
            (Swap::Done(written), Swap::Lost(read)) | (Swap::Lost(read), Swap::Done(written)) => {
                // Maps and manifests are replaced by the version of a read as well as of a write.
                let is_alike = is_same(&written, &read.version);
                is_alike.then_some(read).ok_or_else(|| unfit("gives one object two ETags"))
            }
            _ => Err(unfit(&format!(
                "does not honour {header} on PUT, or not for two at once, so acknowledged data \
                 could be overwritten"
            ))),
        }
    };
    let proof = async {
        let created = race(None, "If-None-Match").await?;
        Ok(race(Some(created.version), "If-Match").await?.modified)
    };
    let time = proof.await.map_err(|error| match error {
        Error::Unavailable(cause) if cause == REFUSES_OWN_TAG => unfit(REFUSES_OWN_TAG),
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
