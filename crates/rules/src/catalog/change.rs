//! Storing and deleting groups.
//!
//! A file is decided by its first write, which holds all the rest as an *intent*. That write goes to
//! an object that the namespace chooses, and so puts the namespace's files in order. Any node that
//! finds an intent carries it out, with the times of the first write. So a file is stored whole or not
//! at all, and its rules begin just where those that they replace end.
//!
//! A lone group is written straight to its own object, and counts as coming after any file that it
//! races with. A team may not replace every group that such a file has, so its lone groups are put in
//! order with the files.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use treering_bucket::Swap;
use treering_core::{Confinement, Error, Result};

use super::{
    Catalog, Groups, SHARDS, Shard, Stored, changed_path, encode, former::trim_former, path_of,
    patiently, shard_of,
};
use crate::{
    group::{Group, GroupKey},
    lines::OUTAGE_TOLERANCE_MS,
    recorder::{Spans, Starts, moved_starts},
    upload::Upload,
};

/// Far longer than a request goes on trying, even by a wrong clock.
const DECIDED_FOR_MS: i64 = 300_000;
const RETRY_AFTER: Duration = Duration::from_millis(300);

/// The text of the [`Error::Invalid`] that refuses a change of another team's group.
pub const OF_ANOTHER_TEAM: &str =
    "that would change a group outside these credentials' selectors: use another namespace";

/// A group to store or delete.
#[derive(Serialize, Deserialize)]
struct Change {
    key: GroupKey,
    group: Option<Group>,
    /// When those of its rules begin that come from other groups.
    moved: Starts,
    /// [`Stored::changed_ms`] of the group that it replaces.
    replaces_ms: Option<i64>,
}

/// The changes of one request.
#[derive(Serialize, Deserialize)]
pub struct Intent {
    pub nonce: u64,
    now_ms: i64,
    author: Option<String>,
    by_shard: BTreeMap<usize, Vec<Change>>,
}

/// The requests that an object has lately decided, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Decided(Vec<Decision>);

#[derive(Clone, Serialize, Deserialize)]
struct Decision {
    /// The id of the request's group, or one of [`Request::ids`].
    id: u64,
    nonce: u64,
    at_ms: i64,
}

impl Decided {
    fn note(&mut self, id: u64, &Intent { nonce, now_ms, .. }: &Intent) {
        self.0.retain(|decision| now_ms <= decision.at_ms + DECIDED_FOR_MS);
        self.0.push(Decision { id, nonce, at_ms: now_ms });
    }

    /// A write whose reply was lost must not be made again over a later one.
    fn has(&self, nonce: u64) -> bool {
        self.0.iter().any(|decision| decision.nonce == nonce)
    }

    fn last_of(&self, id: u64) -> Option<u64> {
        Some(self.0.iter().rfind(|decision| decision.id == id)?.nonce)
    }
}

/// Who makes a change, and the clock that dates it.
#[derive(Clone, Copy)]
pub struct Editor<'a> {
    pub author: Option<&'a str>,
    /// The editor may replace and delete only the groups within this confinement.
    pub confinement: &'a Confinement,
    pub now_ms: &'a (dyn Fn() -> i64 + Sync),
}

/// What is decided in a namespace's object.
#[derive(Clone, Copy)]
enum Request<'a> {
    Several { namespace: &'a GroupKey, upload: &'a Upload },
    Lone { key: &'a GroupKey, group: Option<&'a Group> },
}

impl Request<'_> {
    fn namespace(self) -> GroupKey {
        let (Self::Several { namespace: key, .. } | Self::Lone { key, .. }) = self;
        key.beside("")
    }

    fn may_change(self, other: &GroupKey) -> bool {
        match self {
            Self::Several { namespace, .. } => other.is_beside(namespace),
            Self::Lone { key, .. } => other == key,
        }
    }

    /// The ids under which its decision is noted, and those of the decisions that it must have seen.
    /// Lone groups of different names do not wait for each other.
    fn ids(self) -> (Vec<u64>, [u64; 2]) {
        let files = self.namespace().id();
        let lone_groups = !files;
        match self {
            Self::Several { .. } => (vec![files], [files, lone_groups]),
            Self::Lone { key, .. } => (vec![key.id(), lone_groups], [files, key.id()]),
        }
    }
}

impl Catalog {
    /// Stores or deletes one group.
    pub async fn change(
        &self,
        key: &GroupKey,
        group: Option<&Group>,
        editor: Editor<'_>,
    ) -> Result<()> {
        if !editor.confinement.is_none() {
            return self.change_in_order(Request::Lone { key, group }, editor).await;
        }
        let shard = shard_of(key);
        let nonce = rand::random();
        let refusal = OnceLock::new();
        let edit = |next: &mut Shard| {
            if next.decided.has(nonce) {
                return None;
            }
            let planned = self.plan(nonce, vec![(key.clone(), group.cloned())], editor);
            let intent = planned.map_err(|error| refusal.set(error)).ok()?;
            intent.apply(shard, &mut next.groups);
            next.decided.note(key.id(), &intent);
            Some(())
        };
        patiently(self.keep_swapping(shard, edit)).await.and(self.touch().await)?;
        refusal.into_inner().map_or(Ok(()), Err)
    }

    /// Changes several groups of a namespace. After an error, either all will change or none.
    pub async fn load(
        &self,
        namespace: &GroupKey,
        upload: &Upload,
        editor: Editor<'_>,
    ) -> Result<()> {
        self.change_in_order(Request::Several { namespace, upload }, editor).await
    }

    async fn change_in_order(&self, request: Request<'_>, editor: Editor<'_>) -> Result<()> {
        let write = async {
            match patiently(self.decide(request, editor)).await? {
                Some(intent) => self.carry_out(&intent, shard_of(&request.namespace())).await,
                None => self.finish_changes(|key| request.may_change(key)).await,
            }
        };
        write.await.and(self.touch().await)
    }

    /// Makes a request's first write, once the earlier ones for its groups are stored whole and this node
    /// has read them. Returns `None` if it finds that an attempt with no reply has made it.
    async fn decide(
        &self,
        request: Request<'_>,
        editor: Editor<'_>,
    ) -> Result<Option<Arc<Intent>>> {
        let home = shard_of(&request.namespace());
        let nonce = rand::random();
        let (noted_ids, awaited_ids) = request.ids();
        // `None` while one of them is not stored whole.
        let last_earlier = |shard: &Shard| {
            let is_earlier =
                |intent: &Arc<Intent>| intent.changes_any(|key| request.may_change(key));
            let last = awaited_ids.map(|id| shard.decided.last_of(id));
            (!shard.intents.iter().any(is_earlier)).then_some(last)
        };
        while !self.shard(home).decided.has(nonce) {
            let last = last_earlier(&self.shard(home));
            match request {
                Request::Several { .. } => self.refresh().await?,
                Request::Lone { key, .. } => self.refresh_one(shard_of(key)).await?,
            }
            self.finish_changes(|key| request.may_change(key)).await?;
            let refusal = OnceLock::new();
            let edit = |next: &mut Shard| {
                if last.is_none() || last_earlier(next) != last {
                    return None;
                }
                let planned = self.plan(nonce, self.changes_of(request), editor);
                let intent = Arc::new(planned.map_err(|error| refusal.set(error)).ok()?);
                intent.apply(home, &mut next.groups);
                let others = intent.by_shard.iter().filter(|entry| *entry.0 != home);
                if others.flat_map(|entry| entry.1).any(|change| self.is_altered_by(change)) {
                    next.intents.push(intent.clone());
                }
                noted_ids.iter().for_each(|&id| next.decided.note(id, &intent));
                Some(intent)
            };
            if let Some(intent) = self.keep_swapping(home, edit).await? {
                return Ok(Some(intent));
            }
            refusal.into_inner().map_or(Ok(()), Err)?;
        }
        Ok(None)
    }

    fn changes_of(&self, request: Request<'_>) -> Vec<(GroupKey, Option<Group>)> {
        let (namespace, upload) = match request {
            Request::Several { namespace, upload } => (namespace, upload),
            Request::Lone { key, group } => return vec![(key.clone(), group.cloned())],
        };
        let old = self.groups(|stored| upload.is_file && stored.key.is_beside(namespace));
        let mut changes = BTreeMap::from_iter(old.iter().map(|stored| (stored.key.clone(), None)));
        let new =
            upload.groups.iter().map(|group| (namespace.beside(&group.name), Some(group.clone())));
        changes.extend(new);
        changes.into_iter().collect()
    }

    /// Dates some changes to this node's copy. Each attempt does so anew, since it may follow a pause,
    /// or another team's write.
    fn plan(
        &self,
        nonce: u64,
        changes: Vec<(GroupKey, Option<Group>)>,
        editor: Editor<'_>,
    ) -> Result<Intent> {
        let mut replaced = changes.iter().filter_map(|(key, _)| self.get(key));
        if replaced.any(|old| {
            !old.is_deleted && !old.group.is_shown_to(editor.confinement, &old.key.tenant)
        }) {
            return Err(Error::Invalid(OF_ANOTHER_TEAM.into()));
        }
        let tenants = BTreeSet::from_iter(changes.iter().map(|change| &change.0.tenant));
        let known = self.with_deleted(|stored| tenants.contains(&stored.key.tenant));
        let now_ms = (editor.now_ms)();
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        let starts = moved_starts(&known, &changes, now_ms);
        for ((key, group), moved) in changes.into_iter().zip(starts) {
            let replaces_ms = self.get(&key).map(|stored| stored.changed_ms);
            let shard = shard_of(&key);
            by_shard.entry(shard).or_default().push(Change { key, group, moved, replaces_ms });
        }
        Ok(Intent { nonce, now_ms, author: editor.author.map(Into::into), by_shard })
    }

    fn is_altered_by(&self, Change { key, group, .. }: &Change) -> bool {
        self.get(key).as_ref().filter(|stored| !stored.is_deleted).map(|stored| &stored.group)
            != group.as_ref()
    }

    /// Makes an edit at `now_ms` of a group that a restored object has brought back. Its rules would
    /// otherwise hold for the times of the later ones too. Nothing changes if only this copy was old.
    pub async fn begin_anew(&self, old: &Stored, now_ms: i64) -> Result<()> {
        let spans = Spans::after(None, &old.group, &Starts::new(), now_ms);
        let new = Arc::new(Stored { changed_ms: now_ms, spans, ..old.clone() });
        let edit = |next: &mut Shard| {
            if let Some(stored) = next.groups.get_mut(&old.key).filter(|stored| ***stored == *old) {
                *stored = new.clone();
            }
        };
        self.swap(shard_of(&old.key), edit).await?;
        self.touch().await
    }

    /// Learns of every earlier change, and carries out the unfinished ones to some groups, which would
    /// otherwise undo a later one. Damage is left to fail the change that needs the object.
    pub async fn prepare(&self, is_changed: impl Fn(&GroupKey) -> bool) -> Result<()> {
        let unless_damaged = |outcome| match outcome {
            Err(Error::Corrupt(_) | Error::Newer(_)) => Ok(()),
            outcome => outcome,
        };
        unless_damaged(self.refresh_even_unlisted().await)?;
        unless_damaged(self.finish_changes(is_changed).await)
    }

    /// Carries out the intents that change some groups, in case their own nodes have failed.
    pub async fn finish_changes(&self, is_meant: impl Fn(&GroupKey) -> bool) -> Result<()> {
        let shards = self.known.lock().stored.clone();
        let mut outcome = Ok(());
        for (home, shard) in shards.iter().enumerate() {
            for intent in &shard.intents {
                if intent.changes_any(&is_meant) {
                    outcome = outcome.and(match self.carry_out(intent, home).await {
                        Ok(()) => self.touch().await,
                        failure => failure,
                    });
                }
            }
        }
        outcome
    }

    /// Writes all objects but the `home` of the intent, and then takes it out of that.
    async fn carry_out(&self, intent: &Intent, home: usize) -> Result<()> {
        let others = intent.shards().filter(|&shard| shard != home);
        let swap = |shard| self.swap(shard, move |next| intent.apply(shard, &mut next.groups));
        let swaps = Vec::from_iter(others.map(swap));
        join_all(swaps).await.into_iter().collect::<Result<()>>()?;
        let finish = |next: &mut Shard| {
            let at = next.intents.iter().position(|pending| pending.nonce == intent.nonce)?;
            Some(next.intents.remove(at))
        };
        patiently(self.keep_swapping(home, finish)).await.map(drop)
    }

    /// Stores every object in this release's format, even an empty one. A node of an earlier release
    /// changes rules without asking the map, under the rights of its day, and nothing else stops it.
    pub(super) async fn upgrade(&self) -> Result<()> {
        let if_old = |next: &mut Shard| (!next.is_upgraded).then_some(());
        let old = (0..SHARDS).filter(|&shard| !self.shard(shard).is_upgraded);
        let swaps = Vec::from_iter(old.map(|shard| patiently(self.keep_swapping(shard, if_old))));
        join_all(swaps).await.into_iter().try_for_each(|outcome| outcome.map(drop))
    }

    /// Whoever wins a race for it has written it after this node's changes too.
    async fn touch(&self) -> Result<()> {
        patiently(async {
            let path = changed_path();
            let nonce = rand::random::<u64>().to_string();
            let version = self.bucket.get(&path).await?.map(|object| object.version);
            if version.is_none() {
                self.check_folder().await?;
            }
            self.bucket.swap(&path, version.as_ref(), nonce.into()).await.map(drop)
        })
        .await
    }

    async fn swap(&self, shard: usize, edit: impl Fn(&mut Shard)) -> Result<()> {
        let always = |next: &mut Shard| {
            edit(next);
            Some(())
        };
        patiently(self.keep_swapping(shard, always)).await.map(drop)
    }

    /// Writes nothing once the edit returns `None`.
    async fn keep_swapping<T>(
        &self,
        shard: usize,
        edit: impl Fn(&mut Shard) -> Option<T>,
    ) -> Result<Option<T>> {
        let _turn = self.turns[shard].lock().await;
        let path = path_of(shard);
        // A new object must not hide the loss of a former one.
        if self.shard(shard).version.is_none() {
            self.reload(shard).await?;
        }
        for attempt in 0u32.. {
            let old = self.shard(shard);
            let mut next = Shard::clone(&old);
            let Some(outcome) = edit(&mut next) else { break };
            match self.bucket.swap(&path, old.version.as_ref(), encode(&next).into()).await {
                Ok(Swap::Done(version)) => {
                    self.install(
                        shard,
                        Shard { version: Some(version), is_upgraded: true, ..next },
                    );
                    if old.version.is_none() {
                        self.mark(shard).await;
                    }
                    return Ok(Some(outcome));
                }
                Ok(Swap::Lost(_)) | Err(Error::Stale(_)) => {}
                Err(error) => return Err(error),
            }
            sleep(RETRY_AFTER.mul_f64(rand::random::<f64>()) * attempt.min(5)).await;
            self.reload(shard).await?;
        }
        Ok(None)
    }
}

impl Intent {
    pub fn shards(&self) -> impl Iterator<Item = usize> {
        self.by_shard.keys().copied()
    }

    fn changes_any(&self, is_meant: impl Fn(&GroupKey) -> bool) -> bool {
        self.by_shard.values().flatten().any(|change| is_meant(&change.key))
    }

    pub fn apply(&self, shard: usize, groups: &mut Groups) {
        let now = self.now_ms;
        groups.retain(|_, stored| !stored.is_forgotten(now));
        for Change { key, group, moved, replaces_ms } in
            self.by_shard.get(&shard).into_iter().flatten()
        {
            let old = groups.get(key).map(|stored| &**stored);
            let mut stored = match (old, group) {
                // Another node has made this change, or a later one.
                (Some(old), _) if Some(old.changed_ms) > *replaces_ms => continue,
                (Some(old), None) if !old.is_deleted => old.deleted(now),
                (_, None) => continue,
                (Some(old), Some(group)) if !old.is_deleted && old.group == *group => old.clone(),
                (old, Some(group)) => Stored {
                    key: key.clone(),
                    created_ms: old.map_or(now, |old| old.created_ms),
                    revived_ms: old
                        .map_or(0, |old| if old.is_deleted { now } else { old.revived_ms }),
                    changed_ms: old.map_or(now, |old| now.max(old.changed_ms + 1)),
                    former: old.map_or_else(Vec::new, |old| old.former_after(group, now)),
                    remembers_from_ms: Some(
                        old.map_or(now - OUTAGE_TOLERANCE_MS, |old| old.remembered_ms(now)),
                    ),
                    spans: Spans::after(old, group, moved, now),
                    author: old.and_then(|old| old.author.clone()),
                    group: group.clone(),
                    is_deleted: false,
                },
            };
            if group.as_ref().is_some_and(|group| group.sources() != Ok(None)) {
                stored.author.clone_from(&self.author);
            }
            // Tasks tell by its address that a group has not changed.
            if old != Some(&stored) {
                groups.insert(key.clone(), Arc::new(stored));
            }
        }
        trim_former(groups, now);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_tenant_that_keeps_changing_its_rules_has_only_the_newest_kept_as_former() {
        let key = json!({"tenant": "t", "language": "promql", "namespace": "n", "name": "g"});
        let key: GroupKey = serde_json::from_value(key).unwrap();
        let mut groups = Groups::new();
        for now in 0..50 {
            let rules = json!([{"alert": "A", "expr": format!("{now}{}", " ".repeat(100_000))}]);
            let group = serde_json::from_value(json!({"name": "g", "rules": rules})).unwrap();
            let change =
                Change { key: key.clone(), group, moved: Starts::new(), replaces_ms: Some(now) };
            let intent = Intent {
                nonce: 0,
                now_ms: now,
                author: None,
                by_shard: [(0, vec![change])].into(),
            };
            intent.apply(0, &mut groups);
        }
        assert_eq!(
            Vec::from_iter(groups[&key].former.iter().map(|former| former.until_ms)),
            [48, 49]
        );
    }
}
