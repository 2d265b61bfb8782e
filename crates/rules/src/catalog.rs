//! The rule groups in the bucket, and this node's copy of them.
//!
//! Groups are spread over a few objects, so that one LIST checks them all and a change rewrites a
//! small share. Nodes poll only a tiny object that every change touches.

use std::{collections::BTreeMap, io::Write, sync::Arc, time::Duration};

use futures::{TryStreamExt, future::try_join_all};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, UpdateVersion, path::Path};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use treering_core::{Error, Result};

use crate::group::{Group, GroupKey};

/// Part of the storage format.
const SHARDS: usize = 32;
const FORMAT: u32 = 1;
const POLL_EVERY: Duration = Duration::from_secs(10);
/// Finds a change whose writer died before it could touch `rules/changed`.
const LIST_EVERY: Duration = Duration::from_secs(300);
const RETRY_AFTER: Duration = Duration::from_millis(300);
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub key: GroupKey,
    /// Earlier checkpoints are of a group that was deleted.
    pub created_ms: i64,
    pub group: Group,
}

pub type Groups = BTreeMap<GroupKey, Arc<Stored>>;

#[derive(Default)]
struct Shard {
    /// `None` if the object does not exist.
    version: Option<UpdateVersion>,
    groups: Groups,
}

#[derive(Serialize, Deserialize)]
struct Object<T> {
    format: u32,
    groups: T,
}

pub struct Catalog {
    store: Arc<dyn ObjectStore>,
    /// Each is held through a request, so that an older reply never replaces a newer one.
    turns: [tokio::sync::Mutex<()>; SHARDS],
    /// The shards, and how often any has been replaced.
    known: Mutex<([Arc<Shard>; SHARDS], u64)>,
    /// The tag of `rules/changed` before the last refresh, and when that was.
    listed: Mutex<Option<(Option<String>, Instant)>>,
}

fn changed_path() -> Path {
    Path::from("rules/changed")
}

fn folder() -> Path {
    Path::from("rules/groups")
}

fn path_of(shard: usize) -> Path {
    folder().join(format!("{shard:02}"))
}

fn shard_of(key: &GroupKey) -> usize {
    (key.id() >> 32) as usize % SHARDS
}

impl Catalog {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, turns: Default::default(), known: Mutex::default(), listed: Mutex::default() }
    }

    /// Rises whenever the groups may have changed.
    pub fn revision(&self) -> u64 {
        self.known.lock().1
    }

    /// As last seen, in order.
    pub fn groups(&self, wanted: impl Fn(&GroupKey) -> bool) -> Vec<Arc<Stored>> {
        let shards = self.known.lock().0.clone();
        let all = shards.iter().flat_map(|shard| shard.groups.values());
        let mut groups: Vec<_> = all.filter(|stored| wanted(&stored.key)).cloned().collect();
        groups.sort_by(|a, b| a.key.cmp(&b.key));
        groups
    }

    pub fn get(&self, key: &GroupKey) -> Option<Arc<Stored>> {
        self.shard(shard_of(key)).groups.get(key).cloned()
    }

    /// Keeps this node's copy up to date.
    pub async fn follow(&self) {
        loop {
            if let Err(error) = self.check().await {
                tracing::warn!(%error, "cannot read the rules");
            }
            sleep(POLL_EVERY).await;
        }
    }

    /// Like [`Self::refresh`], but trusts `rules/changed`, which costs a twelfth of a LIST.
    pub async fn check(&self) -> Result<()> {
        let tag = patiently(async {
            match self.store.head(&changed_path()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => Ok(found?.e_tag),
            }
        });
        let (tag, listed) = (tag.await?, self.listed.lock().clone());
        if listed.is_none_or(|(old, at)| old != tag || at.elapsed() > LIST_EVERY) {
            self.refresh().await?;
            *self.listed.lock() = Some((tag, Instant::now()));
        }
        Ok(())
    }

    /// Learns of every change that was made before the call. One bad object keeps back no other.
    pub async fn refresh(&self) -> Result<()> {
        let listing = async { Ok(self.store.list(Some(&folder())).try_collect().await?) };
        let listed: Vec<object_store::ObjectMeta> = patiently(listing).await?;
        let reloads = (0..SHARDS).map(async |shard| {
            let found = listed.iter().find(|object| object.location == path_of(shard));
            let is_current = match (found, &self.shard(shard).version) {
                (None, None) => true,
                (Some(found), Some(known)) => bare(&found.e_tag) == bare(&known.e_tag),
                _ => false,
            };
            if is_current {
                return Ok(());
            }
            let _turn = self.turns[shard].lock().await;
            patiently(self.reload(shard)).await
        });
        futures::future::join_all(reloads).await.into_iter().collect()
    }

    /// Stores or deletes groups. Each object changes at once, and after an error only some may have.
    pub async fn change(&self, changes: Vec<(GroupKey, Option<Group>)>, now_ms: i64) -> Result<()> {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for change in changes {
            by_shard.entry(shard_of(&change.0)).or_default().push(change);
        }
        let swaps = by_shard.iter().map(|(&shard, own)| patiently(self.swap(shard, own, now_ms)));
        let swapped = try_join_all(swaps).await;
        let (path, nonce) = (changed_path(), rand::random::<u64>().to_string());
        let touch = async { Ok(self.store.put(&path, nonce.into()).await?) };
        if let Err(error) = patiently(touch).await {
            tracing::warn!(%error, "other nodes will learn of a change of rules late");
        }
        swapped.map(drop)
    }

    async fn swap(
        &self,
        shard: usize,
        changes: &[(GroupKey, Option<Group>)],
        now: i64,
    ) -> Result<()> {
        let (_turn, path) = (self.turns[shard].lock().await, path_of(shard));
        for attempt in 0u32.. {
            let old = self.shard(shard);
            let mut groups = old.groups.clone();
            for (key, group) in changes.iter().cloned() {
                let created_ms = groups.remove(&key).map_or(now, |old| old.created_ms);
                let stored = |group| (key.clone(), Arc::new(Stored { key, created_ms, group }));
                groups.extend(group.map(stored));
            }
            let mode = old.version.clone().map_or(PutMode::Create, PutMode::Update);
            match self.store.put_opts(&path, encode(&groups).into(), mode.into()).await {
                Ok(put) => {
                    self.install(shard, Shard { version: Some(put.into()), groups });
                    break;
                }
                // Whether it lost a race or only its reply, the change can be made again.
                Err(error) => tracing::debug!(%error, "a change of rules is tried again"),
            }
            sleep(RETRY_AFTER.mul_f64(rand::random::<f64>()) * attempt.min(5)).await;
            match self.reload(shard).await {
                Err(error) if !error.is_transient() => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// The caller has the shard's turn.
    async fn reload(&self, shard: usize) -> Result<()> {
        let path = path_of(shard);
        let found = match self.store.get(&path).await {
            Err(object_store::Error::NotFound { .. }) => Shard::default(),
            reply => {
                let reply = reply?;
                let (e_tag, version) = (reply.meta.e_tag.clone(), reply.meta.version.clone());
                let groups = decode(&reply.bytes().await?).map_err(|e| e.in_object(&path))?;
                Shard { version: Some(UpdateVersion { e_tag, version }), groups }
            }
        };
        self.install(shard, found);
        Ok(())
    }

    fn shard(&self, shard: usize) -> Arc<Shard> {
        self.known.lock().0[shard].clone()
    }

    fn install(&self, shard: usize, found: Shard) {
        let mut known = self.known.lock();
        (known.0[shard], known.1) = (Arc::new(found), known.1 + 1);
    }
}

/// Some stores quote a tag in a header and not in a listing.
fn bare(tag: &Option<String>) -> Option<&str> {
    tag.as_deref().map(|tag| tag.trim_matches('"'))
}

async fn patiently<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| Error::Unavailable("the object store, which holds the rules, is failing".into());
    timeout(PATIENCE, work).await.map_err(late)?
}

fn encode(groups: &Groups) -> Vec<u8> {
    let object = Object { format: FORMAT, groups: Vec::from_iter(groups.values()) };
    let compress = || {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1)?;
        encoder.include_checksum(true)?;
        encoder.write_all(&serde_json::to_vec(&object)?)?;
        encoder.finish()
    };
    compress().expect("writing to memory cannot fail")
}

fn decode(bytes: &[u8]) -> Result<Groups> {
    let damaged = |error: &dyn std::error::Error| Error::Corrupt(error.to_string());
    let json = zstd::decode_all(bytes).map_err(|error| damaged(&error))?;
    let Object::<&serde_json::value::RawValue> { format, groups } =
        serde_json::from_slice(&json).map_err(|error| damaged(&error))?;
    if format != FORMAT {
        return Err(Error::Newer(format!("format version {format}")));
    }
    let groups: Vec<Stored> =
        serde_json::from_str(groups.get()).map_err(|error| damaged(&error))?;
    Ok(groups.into_iter().map(|stored| (stored.key.clone(), Arc::new(stored))).collect())
}
