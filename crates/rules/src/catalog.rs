//! The rule groups in the bucket, and this node's copy of them.
//!
//! Groups are spread over a few objects, so that one LIST checks them all and a change rewrites a
//! small share. Nodes poll only a tiny object that every change touches.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    io::{BufReader, BufWriter},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use object_store::{ObjectMeta, ObjectStore, UpdateVersion, path::Path};
use parking_lot::Mutex;
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use tokio::time::{Instant, sleep, timeout};
use treering_bucket::{Bucket, Object, Swap};
use treering_core::{Error, Result};

use crate::{
    group::{Definition, Group, GroupKey},
    lines::OUTAGE_TOLERANCE_MS,
    recorder::{Spans, Starts, moved_starts},
};

pub const GROUPS_FOLDER: &str = "rules/groups";
/// Part of the storage format.
const SHARDS: usize = 32;
const FORMAT: u32 = 1;
const POLL_EVERY: Duration = Duration::from_secs(10);
/// Finds a change whose writer died before it could touch `rules/changed`.
const LIST_EVERY: Duration = Duration::from_secs(300);
const RETRY_AFTER: Duration = Duration::from_millis(300);
const PATIENCE: Duration = Duration::from_secs(20);
const MARK_PATIENCE: Duration = Duration::from_secs(2);
/// Of one tenant in one object, beside its limit on rules.
const MAX_FORMER_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub key: GroupKey,
    /// Earlier checkpoints are of a group that was deleted.
    pub created_ms: i64,
    /// When it was last stored in place of a deleted one. Earlier times are not evaluated.
    #[serde(default)]
    pub revived_ms: i64,
    #[serde(default)]
    pub changed_ms: i64,
    pub group: Group,
    #[serde(default, skip_serializing_if = "Spans::is_empty")]
    pub spans: Spans,
    /// Oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former: Vec<Former>,
    /// A deleted group stays for a while, without rules, so that any node can end its alerts.
    #[serde(skip)]
    pub is_deleted: bool,
}

/// Rules that a group has lost. They tell any node what may have been sent, and what is on the move.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Former {
    pub until_ms: i64,
    pub group: Group,
    #[serde(default, skip_serializing_if = "Spans::is_empty")]
    pub spans: Spans,
}

impl Stored {
    fn former_after(&self, next: &Group, now: i64) -> Vec<Former> {
        let group = self.group.rules_lost_to(next);
        let lost = Former { until_ms: now, spans: Spans::ended(self, &group, now), group };
        self.former.iter().cloned().chain((!lost.group.rules.is_empty()).then_some(lost)).collect()
    }

    pub fn deleted(&self, now: i64) -> Self {
        let (key, group) = (self.key.clone(), self.group.without_rules());
        let former = self.former_after(&group, now);
        Self {
            key,
            group,
            spans: Spans::default(),
            former,
            changed_ms: now,
            is_deleted: true,
            ..*self
        }
    }

    pub fn is_forgotten(&self, now: i64) -> bool {
        self.is_deleted && now > self.changed_ms + OUTAGE_TOLERANCE_MS
    }
}

pub type Groups = BTreeMap<GroupKey, Arc<Stored>>;

/// A group to store or delete, and when those of its rules begin that come from other groups.
type Change = (GroupKey, Option<Group>, Starts);

#[derive(Default)]
struct Shard {
    /// `None` if the object does not exist.
    version: Option<UpdateVersion>,
    groups: Groups,
}

#[derive(Serialize, Deserialize)]
struct Contents<T> {
    format: u32,
    /// No two writes have the same bytes, or a delayed one could find its ETag again.
    #[serde(default)]
    nonce: u64,
    groups: T,
    deleted: Option<T>,
}

pub struct Catalog {
    bucket: Bucket,
    /// Each is held through a request, so that an older reply never replaces a newer one.
    turns: [tokio::sync::Mutex<()>; SHARDS],
    /// The shards, and how often any has been replaced.
    known: Mutex<([Arc<Shard>; SHARDS], u64)>,
    /// What `rules/changed` held before the last refresh, and when that was.
    listed: Mutex<Option<(Option<Bytes>, Instant)>>,
    /// When the last [`Self::check_since`] began that found no passing failure, and its outcome.
    checked: tokio::sync::Mutex<Option<(i64, Result<()>)>>,
}

fn changed_path() -> Path {
    Path::from("rules/changed")
}

fn folder() -> Path {
    Path::from("rules")
}

fn path_of(shard: usize) -> Path {
    Path::from(format!("{GROUPS_FOLDER}/{shard:02}"))
}

/// Says that the shard's object has been made. Nothing deletes one, so its absence is then a loss.
fn mark_of(shard: usize) -> Path {
    Path::from(format!("rules/made/{shard:02}"))
}

fn find(listed: &[ObjectMeta], path: Path) -> Option<&ObjectMeta> {
    listed.iter().find(|object| object.location == path)
}

fn shard_of(key: &GroupKey) -> usize {
    (key.id() >> 32) as usize % SHARDS
}

impl Catalog {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        let (turns, known, listed, checked) = Default::default();
        Self { bucket: Bucket::data(store), turns, known, listed, checked }
    }

    /// Rises whenever the groups may have changed.
    pub fn revision(&self) -> u64 {
        self.known.lock().1
    }

    /// As last seen, in order.
    pub fn groups(&self, wanted: impl Fn(&Stored) -> bool) -> Vec<Arc<Stored>> {
        self.with_deleted(|stored| !stored.is_deleted && wanted(stored))
    }

    pub fn with_deleted(&self, wanted: impl Fn(&Stored) -> bool) -> Vec<Arc<Stored>> {
        let shards = self.known.lock().0.clone();
        let all = shards.iter().flat_map(|shard| shard.groups.values());
        let mut groups: Vec<_> = all.filter(|stored| wanted(stored)).cloned().collect();
        groups.sort_by(|a, b| a.key.cmp(&b.key));
        groups
    }

    /// Whether every object has been read at least once.
    pub fn is_read(&self) -> bool {
        self.listed.lock().is_some()
    }

    /// When the oldest group was created. Deleted ones count until they are forgotten.
    pub fn oldest_ms(&self, now: i64) -> Option<i64> {
        let shards = self.known.lock().0.clone();
        let all = shards.iter().flat_map(|shard| shard.groups.values());
        all.filter(|stored| !stored.is_forgotten(now)).map(|stored| stored.created_ms).min()
    }

    /// It may be a deleted one.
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
        let changed = patiently(self.bucket.get(&changed_path())).await?;
        let (tag, listed) = (changed.map(|object| object.bytes), self.listed.lock().clone());
        if listed.is_none_or(|(old, at)| old != tag || at.elapsed() > LIST_EVERY) {
            // A node that cannot list is not cordoned, and so still has its share of the groups.
            let listed = timeout(POLL_EVERY / 2, self.bucket.list(&folder())).await;
            self.reload_changed(listed.ok().and_then(Result::ok)).await?;
            *self.listed.lock() = Some((tag, Instant::now()));
        }
        Ok(())
    }

    /// Like [`Self::check`], but callers share one that began at `since_ms` or later.
    pub async fn check_since(&self, since_ms: i64, now: i64) -> Result<()> {
        let mut checked = self.checked.lock().await;
        if let Some((_, outcome)) = checked.as_ref().filter(|own| own.0 >= since_ms) {
            return outcome.clone();
        }
        let outcome = self.check().await;
        if matches!(outcome, Ok(()) | Err(Error::Corrupt(_))) {
            *checked = Some((now, outcome.clone()));
        }
        outcome
    }

    /// Learns of every change that was made before the call. One bad object keeps back no other.
    pub async fn refresh(&self) -> Result<()> {
        self.reload_changed(Some(patiently(self.bucket.list(&folder())).await?)).await
    }

    /// Without a listing, any object may have changed. It fails with damage only if all else was read.
    async fn reload_changed(&self, listed: Option<Vec<ObjectMeta>>) -> Result<()> {
        let reloads = (0..SHARDS).map(async |shard| {
            let [found, mark] =
                [path_of(shard), mark_of(shard)].map(|path| find(listed.as_ref()?, path));
            let is_current = match (found, &self.shard(shard).version) {
                (None, None) => mark.is_none(),
                (Some(found), Some(known)) => bare(&found.e_tag) == bare(&known.e_tag),
                _ => false,
            };
            if !is_current || listed.is_none() {
                let _turn = self.turns[shard].lock().await;
                patiently(self.reload(shard)).await?;
            }
            if found.is_some() && mark.is_none() {
                self.mark(shard).await;
            }
            Ok(())
        });
        let failures = join_all(reloads).await.into_iter().filter_map(Result::err);
        failures.min_by_key(|error| matches!(error, Error::Corrupt(_))).map_or(Ok(()), Err)
    }

    /// If it fails, the next listing shows that.
    async fn mark(&self, shard: usize) {
        _ = timeout(MARK_PATIENCE, self.bucket.try_put(&mark_of(shard), "made".into())).await;
    }

    /// Stores or deletes groups. Each object changes at once, and after an error only some may have.
    pub async fn change(&self, changes: Vec<(GroupKey, Option<Group>)>, now_ms: i64) -> Result<()> {
        // Another node may just have deleted the group from which a rule moves here.
        if let Err(error) = self.check().await
            && !matches!(error, Error::Corrupt(_) | Error::Newer(_))
        {
            return Err(error);
        }
        let tenants = BTreeSet::from_iter(changes.iter().map(|own| &own.0.tenant));
        let known = self.with_deleted(|stored| tenants.contains(&stored.key.tenant));
        let starts = moved_starts(&known, &changes, now_ms);
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for ((key, group), moved) in changes.into_iter().zip(starts) {
            by_shard.entry(shard_of(&key)).or_default().push((key, group, moved));
        }
        let swaps = by_shard.iter().map(|(&shard, own)| patiently(self.swap(shard, own, now_ms)));
        let swapped: Result<()> = join_all(swaps).await.into_iter().collect();
        // Whoever wins a race for it has written it after these changes too.
        let touch = async {
            let (path, nonce) = (changed_path(), rand::random::<u64>().to_string());
            let version = self.bucket.get(&path).await?.map(|object| object.version);
            self.bucket.swap(&path, version.as_ref(), nonce.into()).await.map(drop)
        };
        swapped.and(patiently(touch).await)
    }

    async fn swap(&self, shard: usize, changes: &[Change], now: i64) -> Result<()> {
        let (_turn, path) = (self.turns[shard].lock().await, path_of(shard));
        // A new object must not hide the loss of a former one.
        if self.shard(shard).version.is_none() {
            self.reload(shard).await?;
        }
        for attempt in 0u32.. {
            let old = self.shard(shard);
            let groups = changed(&old.groups, changes, now);
            match self.bucket.swap(&path, old.version.as_ref(), encode(&groups).into()).await {
                Ok(Swap::Done(version)) => {
                    self.install(shard, Shard { version: Some(version), groups });
                    if old.version.is_none() {
                        self.mark(shard).await;
                    }
                    break;
                }
                Ok(Swap::Lost(_)) | Err(Error::Stale(_)) => {}
                Err(error) => return Err(error),
            }
            sleep(RETRY_AFTER.mul_f64(rand::random::<f64>()) * attempt.min(5)).await;
            self.reload(shard).await?;
        }
        Ok(())
    }

    /// The caller has the shard's turn.
    async fn reload(&self, shard: usize) -> Result<()> {
        let path = path_of(shard);
        let found = match self.fetch(shard).await? {
            None => Shard::default(),
            Some(Object { bytes, version, .. }) => {
                let mut groups = decode(&bytes).map_err(|error| error.in_object(&path))?;
                // Tasks tell by its address that a group has not changed.
                for (key, old) in &self.shard(shard).groups {
                    groups
                        .get_mut(key)
                        .filter(|new| *new == old)
                        .into_iter()
                        .for_each(|new| *new = old.clone());
                }
                Shard { version: Some(version), groups }
            }
        };
        self.install(shard, found);
        Ok(())
    }

    /// `None` if it has never been made.
    async fn fetch(&self, shard: usize) -> Result<Option<Object>> {
        let (path, mark) = (path_of(shard), mark_of(shard));
        let object = self.bucket.get(&path).await?;
        if object.is_some() || self.bucket.get(&mark).await?.is_none() {
            return Ok(object);
        }
        // Both may have been made just now.
        let cure = format!("put it back, or delete {mark} and load the rules again");
        let lost = Error::Corrupt(format!("object {path} is missing: {cure}"));
        self.bucket.get(&path).await?.ok_or(lost).map(Some)
    }

    fn shard(&self, shard: usize) -> Arc<Shard> {
        self.known.lock().0[shard].clone()
    }

    fn install(&self, shard: usize, found: Shard) {
        let mut known = self.known.lock();
        (known.0[shard], known.1) = (Arc::new(found), known.1 + 1);
    }
}

fn changed(groups: &Groups, changes: &[Change], now: i64) -> Groups {
    let mut groups = groups.clone();
    groups.retain(|_, stored| !stored.is_forgotten(now));
    for (key, group, moved) in changes.iter().cloned() {
        let stored = match (groups.get(&key), group) {
            (Some(old), None) if !old.is_deleted => old.deleted(now),
            (_, None) => continue,
            (Some(old), Some(group)) if !old.is_deleted && old.group == group => continue,
            (old, Some(group)) => Stored {
                key: key.clone(),
                created_ms: old.map_or(now, |old| old.created_ms),
                revived_ms: old.map_or(0, |old| if old.is_deleted { now } else { old.revived_ms }),
                changed_ms: now,
                former: old.map_or_else(Vec::new, |old| old.former_after(&group, now)),
                spans: Spans::after(old.map(|old| &**old), &group, &moved, now),
                group,
                is_deleted: false,
            },
        };
        groups.insert(key, Arc::new(stored));
    }
    trim_former(&mut groups, now);
    groups
}

/// Keeps each tenant's newest former rules, for an hour and within [`MAX_FORMER_BYTES`].
fn trim_former(groups: &mut Groups, now: i64) {
    let mut owners = Vec::from_iter(groups.values_mut().filter(|own| !own.former.is_empty()));
    owners.sort_by_key(|stored| Reverse(stored.changed_ms));
    let mut used = BTreeMap::<_, usize>::new();
    for stored in owners {
        let used = used.entry(stored.key.tenant.clone()).or_default();
        let mut fits = |former: &Former| {
            let bytes = former.group.bytes() + former.group.rules.len() * size_of::<Definition>();
            let fits =
                now <= former.until_ms + OUTAGE_TOLERANCE_MS && *used + bytes <= MAX_FORMER_BYTES;
            *used += if fits { bytes } else { 0 };
            fits
        };
        if let Some(last) = stored.former.iter().rposition(|former| !fits(former)) {
            Arc::make_mut(stored).former.drain(..=last);
        }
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
    let (deleted, groups): (Vec<_>, _) = groups.values().partition(|stored| stored.is_deleted);
    let object = Contents { format: FORMAT, nonce: rand::random(), groups, deleted: Some(deleted) };
    let compress = || {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1)?;
        encoder.include_checksum(true)?;
        let mut buffered = BufWriter::new(encoder);
        serde_json::to_writer(&mut buffered, &object)?;
        buffered.into_inner().map_err(|error| error.into_error())?.finish()
    };
    compress().expect("writing to memory cannot fail")
}

/// Names each object of groups that has been made, and is gone.
pub async fn missing_groups(store: Arc<dyn ObjectStore>) -> Result<Vec<String>> {
    let (catalog, mut missing) = (Catalog::new(store), Vec::new());
    let fetches = (0..SHARDS).map(async |shard| patiently(catalog.fetch(shard)).await.map(drop));
    for outcome in join_all(fetches).await {
        match outcome {
            Err(Error::Corrupt(problem)) => missing.push(problem),
            outcome => outcome?,
        }
    }
    Ok(missing)
}

/// Fails unless an object of [`GROUPS_FOLDER`] can be read.
pub fn check_groups(bytes: &[u8]) -> Result<()> {
    decode(bytes).map(drop)
}

/// The text is never whole in memory, since it repeats what groups share.
fn decode(bytes: &[u8]) -> Result<Groups> {
    fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<Contents<T>> {
        let damaged = |error: &dyn std::error::Error| Error::Corrupt(error.to_string());
        let json = zstd::Decoder::new(bytes).map_err(|error| damaged(&error))?;
        let contents: Contents<T> =
            serde_json::from_reader(BufReader::new(json)).map_err(|error| damaged(&error))?;
        match contents.format {
            FORMAT => Ok(contents),
            format => Err(Error::Newer(format!("format version {format}"))),
        }
    }
    // Groups that cannot be read may be those of a newer format.
    let Contents { groups, deleted, .. } =
        read::<Vec<Stored>>(bytes).or_else(|error| read::<IgnoredAny>(bytes).and(Err(error)))?;
    let mut all = Groups::new();
    for (list, is_deleted) in [(groups, false), (deleted.unwrap_or_default(), true)] {
        for stored in list {
            all.insert(stored.key.clone(), Arc::new(Stored { is_deleted, ..stored }));
        }
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::text::Texts;

    fn stored_annotations(both: [Value; 2]) -> [Texts; 2] {
        let rules = both.map(|own| json!({"alert": "A", "expr": "up", "annotations": own}));
        let key = json!({"tenant": "t", "language": "promql", "namespace": "n", "name": "g"});
        let group = json!({"name": "g", "rules": rules});
        let object =
            json!({"format": 1, "groups": [{"key": key, "created_ms": 1, "group": group}]});
        let groups = decode(&zstd::encode_all(object.to_string().as_bytes(), 1).unwrap()).unwrap();
        let rules = &groups.values().next().unwrap().group.rules;
        [0, 1].map(|place| rules[place].annotations.clone())
    }

    #[test]
    fn a_long_text_that_stored_rules_repeat_is_held_once() {
        let [a, b] =
            stored_annotations([0, 1].map(|n| json!({"a": "x".repeat(1000), "b": n.to_string()})));
        assert_eq!(a.get("a").unwrap().as_ptr(), b.get("a").unwrap().as_ptr());
    }

    #[test]
    fn short_labels_that_stored_rules_repeat_are_held_once_even_beside_others() {
        let many = |own: &str| {
            (0..3000).map(|n| n.to_string()).chain([own.into()]).map(|name| (name, "x")).collect()
        };
        let [a, b] = stored_annotations(["15a", "27b"].map(many));
        let places = |texts: &Texts| Vec::from_iter(texts.iter().map(|own| own.1.as_ptr()));
        let (a, b) = (places(&a), places(&b));
        assert!(a.iter().filter(|own| b.contains(own)).count() > 2700);
    }

    #[test]
    fn a_tenant_that_keeps_changing_its_rules_has_only_the_newest_kept_as_former() {
        let key = json!({"tenant": "t", "language": "promql", "namespace": "n", "name": "g"});
        let (key, mut groups): (GroupKey, _) =
            (serde_json::from_value(key).unwrap(), Groups::new());
        for now in 0..50 {
            let rules = json!([{"alert": "A", "expr": format!("{now}{}", " ".repeat(100_000))}]);
            let group = serde_json::from_value(json!({"name": "g", "rules": rules})).unwrap();
            groups = changed(&groups, &[(key.clone(), Some(group), Starts::new())], now);
        }
        assert_eq!(Vec::from_iter(groups[&key].former.iter().map(|own| own.until_ms)), [48, 49]);
    }

    #[test]
    fn a_newer_format_is_not_taken_for_damage() {
        let object = zstd::encode_all(&br#"{"groups":{"a":1},"format":2}"#[..], 1).unwrap();
        assert!(matches!(decode(&object), Err(Error::Newer(_))));
    }
}
