//! The rule groups in the bucket, and this node's copy of them.
//!
//! Groups are spread over a few objects, so that one LIST checks them all and a change rewrites a
//! small share. Nodes poll only a tiny object that every change touches.

mod change;
mod former;
mod known;

use std::{
    collections::BTreeMap,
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
use treering_bucket::{Bucket, Object};
use treering_core::{Error, Result};

pub use self::change::{Editor, OF_ANOTHER_TEAM};
use self::{
    change::{Decided, Intent},
    known::Known,
};
use crate::{
    group::{Group, GroupKey},
    recorder::Spans,
};

pub const GROUPS_FOLDER: &str = "rules/groups";
/// Part of the storage format.
const SHARDS: usize = 32;
/// Nodes of earlier releases refuse this format. They would edit an object without asking the map, and
/// drop the fields that they do not know.
const FORMAT: u32 = 6;
/// Those that are still read. Their fields are a subset of those of [`FORMAT`].
const EARLIER_FORMATS: [u32; 2] = [1, 5];
const POLL_EVERY: Duration = Duration::from_secs(10);
/// Finds a change whose writer died before it could touch `rules/changed`.
const LIST_EVERY: Duration = Duration::from_secs(300);
const PATIENCE: Duration = Duration::from_secs(20);
const MARK_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub key: GroupKey,
    /// Earlier checkpoints are of a group that was deleted.
    pub created_ms: i64,
    /// When it was last stored in place of a deleted one. Earlier times are not evaluated.
    #[serde(default)]
    pub revived_ms: i64,
    /// When the group last changed. It rises with each change, whatever the nodes' clocks say.
    #[serde(default)]
    pub changed_ms: i64,
    pub group: Group,
    #[serde(default, skip_serializing_if = "Spans::is_empty")]
    pub spans: Spans,
    /// Names the credentials that stored it, if it reads other tenants.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub author: Option<String>,
    /// Oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former: Vec<Former>,
    /// See [`Self::remembered_ms`]. An earlier release has not stored it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    remembers_from_ms: Option<i64>,
    /// A deleted group stays for a while, without rules, so that any node can end its alerts and
    /// revise its samples.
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
    /// Who stored the former rules. Their times are still revised, with no more rights than they had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub author: Option<String>,
}

impl Stored {
    fn former_after(&self, next: &Group, now: i64) -> Vec<Former> {
        let group = self.group.rules_lost_to(next);
        let spans = Spans::ended(self, &group, now);
        let author = self.author.clone();
        let lost = Former { until_ms: now, spans, group, author };
        self.former.iter().cloned().chain((!lost.group.rules.is_empty()).then_some(lost)).collect()
    }

    pub fn deleted(&self, now: i64) -> Self {
        let key = self.key.clone();
        let group = self.group.without_rules();
        let former = self.former_after(&group, now);
        Self {
            key,
            group,
            spans: Spans::default(),
            former,
            changed_ms: now.max(self.changed_ms + 1),
            author: self.author.clone(),
            remembers_from_ms: Some(self.remembered_ms(now)),
            is_deleted: true,
            ..*self
        }
    }
}

pub type Groups = BTreeMap<GroupKey, Arc<Stored>>;

#[derive(Clone, Default)]
struct Shard {
    /// `None` if the object does not exist.
    version: Option<UpdateVersion>,
    /// Whether the object exists in [`FORMAT`].
    is_upgraded: bool,
    groups: Groups,
    intents: Vec<Arc<Intent>>,
    decided: Decided,
}

#[derive(Serialize, Deserialize)]
struct Contents<T, I> {
    format: u32,
    /// No two writes have the same bytes, or a delayed one could find its ETag again.
    #[serde(default)]
    nonce: u64,
    groups: T,
    deleted: Option<T>,
    intents: Option<I>,
    #[serde(default)]
    decided: Decided,
}

pub struct Catalog {
    bucket: Bucket,
    /// Each is held through a request, so that an older reply never replaces a newer one.
    turns: [tokio::sync::Mutex<()>; SHARDS],
    known: Mutex<Known>,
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

/// Says the same of the whole folder, whose loss takes the other marks along.
fn folder_mark() -> Path {
    Path::from("rules-made")
}

fn find(listed: &[ObjectMeta], path: Path) -> Option<&ObjectMeta> {
    listed.iter().find(|object| object.location == path)
}

fn shard_of(key: &GroupKey) -> usize {
    (key.id() >> 32) as usize % SHARDS
}

impl Catalog {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            bucket: Bucket::data(store),
            turns: Default::default(),
            known: Default::default(),
            listed: Default::default(),
            checked: Default::default(),
        }
    }

    /// Rises whenever the groups may have changed.
    pub fn revision(&self) -> u64 {
        self.known.lock().revision
    }

    /// As last seen, in order.
    pub fn groups(&self, wanted: impl Fn(&Stored) -> bool) -> Vec<Arc<Stored>> {
        self.with_deleted(|stored| !stored.is_deleted && wanted(stored))
    }

    pub fn with_deleted(&self, wanted: impl Fn(&Stored) -> bool) -> Vec<Arc<Stored>> {
        let shards = self.known.lock().in_force.clone();
        let all = shards.iter().flat_map(|shard| shard.values());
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
        let shards = self.known.lock().in_force.clone();
        let all = shards.iter().flat_map(|shard| shard.values());
        all.filter(|stored| !stored.is_forgotten(now)).map(|stored| stored.created_ms).min()
    }

    /// The group with this key, even if it is deleted.
    pub fn get(&self, key: &GroupKey) -> Option<Arc<Stored>> {
        let shard = shard_of(key);
        self.known.lock().in_force[shard].get(key).cloned()
    }

    /// Keeps this node's copy up to date.
    pub async fn follow(&self, had_earlier_release: bool) {
        loop {
            if let Err(error) = self.check_and_finish().await {
                tracing::warn!(%error, "cannot read the rules");
            }
            if had_earlier_release && let Err(error) = self.upgrade().await {
                tracing::warn!(%error, "a node of an earlier release could still change some rules");
            }
            sleep(POLL_EVERY).await;
        }
    }

    /// Like [`Self::refresh`], but trusts `rules/changed`, which costs a twelfth of a LIST.
    pub async fn check(&self) -> Result<()> {
        let changed = patiently(self.bucket.get(&changed_path())).await?;
        let tag = changed.map(|object| object.bytes);
        let listed = self.listed.lock().clone();
        if listed.is_none_or(|(old, at)| old != tag || at.elapsed() > LIST_EVERY) {
            self.refresh_even_unlisted().await?;
            *self.listed.lock() = Some((tag, Instant::now()));
        }
        Ok(())
    }

    /// After this, the copy has no change in part. It fails with damage only if all else was done.
    pub async fn check_and_finish(&self) -> Result<()> {
        let checked = self.check().await;
        if matches!(checked, Ok(()) | Err(Error::Corrupt(_))) {
            self.finish_changes(|_| true).await?;
        }
        checked
    }

    /// Like [`Self::check_and_finish`], but callers share one that began at `since_ms` or later.
    pub async fn check_since(&self, since_ms: i64, now: i64) -> Result<()> {
        let mut checked = self.checked.lock().await;
        if let Some((_, outcome)) = checked.as_ref().filter(|check| check.0 >= since_ms) {
            return outcome.clone();
        }
        let outcome = self.check_and_finish().await;
        if matches!(outcome, Ok(()) | Err(Error::Corrupt(_))) {
            *checked = Some((now, outcome.clone()));
        }
        outcome
    }

    /// Learns of every change that was made before the call. One bad object keeps back no other.
    pub async fn refresh(&self) -> Result<()> {
        self.reload_changed(Some(patiently(self.bucket.list(&folder())).await?)).await
    }

    /// A node that cannot list is not cordoned, and so still has its share of the groups.
    async fn refresh_even_unlisted(&self) -> Result<()> {
        let listed = timeout(POLL_EVERY / 2, self.bucket.list(&folder())).await;
        self.reload_changed(listed.ok().and_then(Result::ok)).await
    }

    /// Without a listing, any object may have changed. It fails with damage only if all else was read.
    async fn reload_changed(&self, listed: Option<Vec<ObjectMeta>>) -> Result<()> {
        match listed.as_deref() {
            Some([]) => patiently(self.check_folder()).await?,
            // An earlier release, or a restore, leaves no such mark.
            Some(_) if !self.is_read() => self.put_mark(folder_mark()).await,
            _ => {}
        }
        let reloads = (0..SHARDS).map(async |shard| {
            let [found, mark] =
                [path_of(shard), mark_of(shard)].map(|path| find(listed.as_ref()?, path));
            let is_current = match (found, &self.shard(shard).version) {
                (None, None) => mark.is_none(),
                (Some(found), Some(known)) => bare(&found.e_tag) == bare(&known.e_tag),
                _ => false,
            };
            if !is_current || listed.is_none() || self.known.lock().unconfirmed.contains(&shard) {
                self.refresh_one(shard).await?;
            }
            self.known.lock().confirm(shard);
            if found.is_some() && mark.is_none() {
                self.mark(shard).await;
            }
            Ok(())
        });
        let failures = join_all(reloads).await.into_iter().filter_map(Result::err);
        failures.min_by_key(|error| matches!(error, Error::Corrupt(_))).map_or(Ok(()), Err)
    }

    async fn refresh_one(&self, shard: usize) -> Result<()> {
        let _turn = self.turns[shard].lock().await;
        patiently(self.reload(shard)).await
    }

    /// If it fails, the next listing shows that.
    async fn mark(&self, shard: usize) {
        join_all([mark_of(shard), folder_mark()].map(|path| self.put_mark(path))).await;
    }

    async fn put_mark(&self, path: Path) {
        _ = timeout(MARK_PATIENCE, self.bucket.try_put(&path, "made".into())).await;
    }

    async fn check_folder(&self) -> Result<()> {
        let folder = folder();
        let mark = folder_mark();
        // A node that cannot list seldom gets to the third question.
        if self.bucket.get(&mark).await?.is_none()
            || self.bucket.get(&changed_path()).await?.is_some()
            || self.bucket.has_objects(&folder).await?
        {
            return Ok(());
        }
        let cure = format!("put it back, or delete {mark} and load the rules again");
        Err(Error::Corrupt(format!("folder {folder}/ is missing: {cure}")))
    }

    /// The caller has the shard's turn.
    async fn reload(&self, shard: usize) -> Result<()> {
        let path = path_of(shard);
        let found = match self.fetch(shard).await? {
            None => Shard::default(),
            Some(Object { bytes, version, .. }) => {
                let found = decode(&bytes).map_err(|error| error.in_object(&path))?;
                Shard { version: Some(version), ..found }
            }
        };
        self.install(shard, found);
        Ok(())
    }

    /// `None` if it has never been made.
    async fn fetch(&self, shard: usize) -> Result<Option<Object>> {
        let path = path_of(shard);
        let mark = mark_of(shard);
        let object = self.bucket.get(&path).await?;
        if object.is_some() {
            return Ok(object);
        }
        if self.bucket.get(&mark).await?.is_none() {
            return self.check_folder().await.map(|()| None);
        }
        // Both may have been made just now.
        let cure = format!("put it back, or delete {mark} and load the rules again");
        let lost = Error::Corrupt(format!("object {path} is missing: {cure}"));
        self.bucket.get(&path).await?.ok_or(lost).map(Some)
    }

    fn shard(&self, shard: usize) -> Arc<Shard> {
        self.known.lock().stored[shard].clone()
    }

    fn install(&self, shard: usize, found: Shard) {
        self.known.lock().install(shard, found);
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

fn encode(Shard { groups, intents, decided, .. }: &Shard) -> Vec<u8> {
    let (deleted, groups): (Vec<_>, _) = groups.values().partition(|stored| stored.is_deleted);
    let object = Contents {
        format: FORMAT,
        nonce: rand::random(),
        groups,
        deleted: Some(deleted),
        intents: Some(intents),
        decided: decided.clone(),
    };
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
    let catalog = Catalog::new(store);
    let mut missing = Vec::new();
    let fetches = (0..SHARDS).map(async |shard| patiently(catalog.fetch(shard)).await.map(drop));
    for outcome in join_all(fetches).await {
        match outcome {
            Err(Error::Corrupt(problem)) => missing.push(problem),
            outcome => outcome?,
        }
    }
    missing.dedup();
    Ok(missing)
}

/// Fails unless an object of [`GROUPS_FOLDER`] can be read.
pub fn check_groups(bytes: &[u8]) -> Result<()> {
    decode(bytes).map(drop)
}

/// Whether two versions of an object of `rules/` have the same groups. A mark has none.
pub fn have_same_groups(old: &[u8], new: &[u8]) -> bool {
    let [old, new] = [old, new].map(|bytes| {
        let Shard { groups, intents, .. } = decode(bytes).ok()?;
        Some((groups, Vec::from_iter(intents.iter().map(|intent| intent.nonce))))
    });
    old == new
}

/// The text is never whole in memory, since it repeats what groups share.
fn decode(bytes: &[u8]) -> Result<Shard> {
    fn read<T: DeserializeOwned, I: DeserializeOwned>(bytes: &[u8]) -> Result<Contents<T, I>> {
        let damaged = |error: &dyn std::error::Error| Error::Corrupt(error.to_string());
        let json = zstd::Decoder::new(bytes).map_err(|error| damaged(&error))?;
        let contents: Contents<T, I> =
            serde_json::from_reader(BufReader::new(json)).map_err(|error| damaged(&error))?;
        match contents.format {
            format if format == FORMAT || EARLIER_FORMATS.contains(&format) => Ok(contents),
            format => Err(Error::Newer(format!("format version {format}"))),
        }
    }
    // Groups that cannot be read may be those of a newer format.
    let Contents { format, groups, deleted, intents, decided, .. } = read::<Vec<Stored>, _>(bytes)
        .or_else(|error| read::<IgnoredAny, IgnoredAny>(bytes).and(Err(error)))?;
    let mut all = Groups::new();
    for (list, is_deleted) in [(groups, false), (deleted.unwrap_or_default(), true)] {
        for stored in list {
            all.insert(stored.key.clone(), Arc::new(Stored { is_deleted, ..stored }));
        }
    }
    let intents = intents.unwrap_or_default();
    Ok(Shard { version: None, is_upgraded: format == FORMAT, groups: all, intents, decided })
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::text::Texts;

    fn stored_annotations(both: [Value; 2]) -> [Texts; 2] {
        let rules =
            both.map(|annotations| json!({"alert": "A", "expr": "up", "annotations": annotations}));
        let key = json!({"tenant": "t", "language": "promql", "namespace": "n", "name": "g"});
        let group = json!({"name": "g", "rules": rules});
        let object =
            json!({"format": 1, "groups": [{"key": key, "created_ms": 1, "group": group}]});
        let groups =
            decode(&zstd::encode_all(object.to_string().as_bytes(), 1).unwrap()).unwrap().groups;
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
        let many = |last_name: &str| {
            (0..3000)
                .map(|n| n.to_string())
                .chain([last_name.into()])
                .map(|name| (name, "x"))
                .collect()
        };
        let [a, b] = stored_annotations(["15a", "27b"].map(many));
        let places = |texts: &Texts| Vec::from_iter(texts.iter().map(|text| text.1.as_ptr()));
        let a = places(&a);
        let b = places(&b);
        assert!(a.iter().filter(|place| b.contains(place)).count() > 2700);
    }

    #[tokio::test]
    async fn the_loss_of_the_whole_folder_is_named() {
        let store = Arc::new(object_store::memory::InMemory::new());
        let key = json!({"tenant": "t", "language": "promql", "namespace": "n", "name": "g"});
        let change = json!([key, {"name": "g", "rules": [{"alert": "A", "expr": "up"}]}]);
        let (key, group): (GroupKey, Group) = serde_json::from_value(change).unwrap();
        let editor = Editor { author: None, confinement: &Default::default(), now_ms: &|| 1 };
        let catalog = Catalog::new(store.clone());
        catalog.change(&key, Some(&group), editor).await.unwrap();
        let listed = catalog.bucket.list(&folder()).await.unwrap();
        catalog.bucket.delete(listed.into_iter().map(|object| object.location).collect()).await;
        let started = Catalog::new(store.clone());
        assert!(started.refresh().await.is_err(), "nothing names the folder");
        for node in [&catalog, &started] {
            assert!(
                node.change(&key, Some(&group), editor).await.is_err(),
                "a change hides the loss"
            );
        }
        assert_eq!(missing_groups(store).await.unwrap().len(), 1);
        assert!(catalog.refresh().await.unwrap_err().to_string().contains("rules/"));
        assert_eq!(catalog.groups(|_| true).len(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn an_upgraded_bucket_is_left_no_object_that_an_earlier_release_could_write() {
        let catalog = Catalog::new(Arc::new(object_store::memory::InMemory::new()));
        let key = json!({"tenant": "t", "language": "promql", "namespace": "n", "name": "g"});
        let group = json!({"name": "g", "rules": [{"alert": "A", "expr": "up"}]});
        let old = json!({"format": 5, "groups": [{"key": key, "created_ms": 1, "group": group}]});
        let old = zstd::encode_all(old.to_string().as_bytes(), 1).unwrap();
        let home = path_of(shard_of(&serde_json::from_value(key).unwrap()));
        catalog.bucket.swap(&home, None, old.clone().into()).await.unwrap();
        let objects_after = async |had_earlier_release| {
            _ = timeout(POLL_EVERY * 2, catalog.follow(had_earlier_release)).await;
            let paths = Vec::from_iter((0..SHARDS).map(path_of));
            let found = join_all(paths.iter().map(|path| catalog.bucket.get(path))).await;
            Vec::from_iter(found.into_iter().filter_map(|found| Some(found.unwrap()?.bytes)))
        };
        assert_eq!(objects_after(false).await, [Bytes::from(old.clone())]);

        let upgraded = objects_after(true).await;
        let format_of = |bytes: &Bytes| {
            let json = zstd::decode_all(&bytes[..]).unwrap();
            serde_json::from_slice::<Value>(&json).unwrap()["format"].as_u64()
        };
        assert_eq!(Vec::from_iter(upgraded.iter().map(format_of)), [Some(6); SHARDS]);
        assert_eq!(upgraded.iter().filter(|new| have_same_groups(&old, new)).count(), 1);
        assert_eq!(objects_after(true).await, upgraded, "they are written once");
    }

    #[test]
    fn a_newer_format_is_not_taken_for_damage() {
        let object = zstd::encode_all(&br#"{"groups":{"a":1},"format":7}"#[..], 1).unwrap();
        assert!(matches!(decode(&object), Err(Error::Newer(_))));
    }
}
