//! Storing and deleting groups.
//!
//! A change to several objects is decided by its first write, which holds all the rest as an *intent*.
//! Any node that finds an intent carries it out, with the times of the first write. So a file is
//! stored whole or not at all, and its rules begin just where those that they replace end.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use treering_bucket::Swap;
use treering_core::{Error, Result};

use super::{
    Catalog, Former, Groups, Shard, Stored, changed_path, encode, path_of, patiently, shard_of,
};
use crate::{
    group::{Definition, Group, GroupKey},
    lines::OUTAGE_TOLERANCE_MS,
    recorder::{Spans, Starts, moved_starts},
};

const RETRY_AFTER: Duration = Duration::from_millis(300);
/// Of one tenant in one object, beside its limit on rules.
const MAX_FORMER_BYTES: usize = 256 << 10;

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
    nonce: u64,
    now_ms: i64,
    author: Option<String>,
    by_shard: BTreeMap<usize, Vec<Change>>,
}

impl Catalog {
    /// Stores or deletes groups. After an error, either all of them will change or none.
    pub async fn change(
        &self,
        changes: Vec<(GroupKey, Option<Group>)>,
        author: Option<String>,
        now_ms: i64,
    ) -> Result<()> {
        let tenants = BTreeSet::from_iter(changes.iter().map(|own| &own.0.tenant));
        let known = self.with_deleted(|stored| tenants.contains(&stored.key.tenant));
        let starts = moved_starts(&known, &changes, now_ms);
        let (mut by_shard, mut altered) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for ((key, group), moved) in changes.into_iter().zip(starts) {
            let (old, shard) = (self.get(&key), shard_of(&key));
            if old.as_ref().filter(|own| !own.is_deleted).map(|own| &own.group) != group.as_ref() {
                altered.insert(shard);
            }
            let replaces_ms = old.filter(|own| !own.is_forgotten(now_ms)).map(|own| own.changed_ms);
            by_shard.entry(shard).or_default().push(Change { key, group, moved, replaces_ms });
        }
        let intent = &Arc::new(Intent { nonce: rand::random(), now_ms, author, by_shard });
        let home = altered.first().copied().filter(|_| altered.len() > 1);
        let write = async {
            if let Some(home) = home {
                let decide = |next: &mut Shard| {
                    intent.apply(home, &mut next.groups, |_, _| true);
                    next.intents.push(intent.clone());
                };
                self.swap(home, decide).await?;
            }
            self.carry_out(intent, home, |_, _| true).await
        };
        write.await.and(self.touch().await)
    }

    /// Makes an edit at `now_ms` of a group that a restored object has brought back. Its rules would
    /// otherwise hold for the times of the later ones too. Nothing changes if only this copy was old.
    pub async fn begin_anew(&self, old: &Stored, now_ms: i64) -> Result<()> {
        let spans = Spans::after(None, &old.group, &Starts::new(), now_ms);
        let new = Arc::new(Stored { changed_ms: now_ms, spans, ..old.clone() });
        let edit = |next: &mut Shard| {
            if let Some(stored) = next.groups.get_mut(&old.key).filter(|own| ***own == *old) {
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
        let (shards, mut outcome) = (self.known.lock().0.clone(), Ok(()));
        for (home, shard) in shards.iter().enumerate() {
            for intent in &shard.intents {
                if intent.by_shard.values().flatten().any(|own| is_meant(&own.key)) {
                    // Another node may have done so long ago, and the groups have changed since.
                    let is_due = |change: &Change, old_ms| change.replaces_ms == old_ms;
                    outcome = outcome.and(match self.carry_out(intent, Some(home), is_due).await {
                        Ok(()) => self.touch().await,
                        failure => failure,
                    });
                }
            }
        }
        outcome
    }

    /// Writes all objects but the `home` of the intent, and then takes it out of that.
    async fn carry_out(&self, intent: &Intent, home: Option<usize>, is_due: IsDue) -> Result<()> {
        let others = intent.by_shard.keys().copied().filter(|&own| Some(own) != home);
        let swap =
            |shard| self.swap(shard, move |next| intent.apply(shard, &mut next.groups, is_due));
        let swaps = Vec::from_iter(others.map(swap));
        join_all(swaps).await.into_iter().collect::<Result<()>>()?;
        let Some(home) = home else { return Ok(()) };
        self.swap(home, |next| next.intents.retain(|own| own.nonce != intent.nonce)).await
    }

    /// Whoever wins a race for it has written it after this node's changes too.
    async fn touch(&self) -> Result<()> {
        patiently(async {
            let (path, nonce) = (changed_path(), rand::random::<u64>().to_string());
            let version = self.bucket.get(&path).await?.map(|object| object.version);
            if version.is_none() {
                self.check_folder().await?;
            }
            self.bucket.swap(&path, version.as_ref(), nonce.into()).await.map(drop)
        })
        .await
    }

    async fn swap(&self, shard: usize, edit: impl Fn(&mut Shard)) -> Result<()> {
        patiently(self.keep_swapping(shard, edit)).await
    }

    async fn keep_swapping(&self, shard: usize, edit: impl Fn(&mut Shard)) -> Result<()> {
        let (_turn, path) = (self.turns[shard].lock().await, path_of(shard));
        // A new object must not hide the loss of a former one.
        if self.shard(shard).version.is_none() {
            self.reload(shard).await?;
        }
        for attempt in 0u32.. {
            let old = self.shard(shard);
            let (groups, intents) = (old.groups.clone(), old.intents.clone());
            let mut next = Shard { version: None, groups, intents };
            edit(&mut next);
            match self.bucket.swap(&path, old.version.as_ref(), encode(&next).into()).await {
                Ok(Swap::Done(version)) => {
                    self.install(shard, Shard { version: Some(version), ..next });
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
}

/// Whether to make a change to a group that was last changed at some time.
type IsDue = fn(&Change, Option<i64>) -> bool;

impl Intent {
    fn apply(&self, shard: usize, groups: &mut Groups, is_due: IsDue) {
        let now = self.now_ms;
        groups.retain(|_, stored| !stored.is_forgotten(now));
        for change @ Change { key, group, moved, .. } in &self.by_shard[&shard] {
            let old = groups.get(key).map(|own| &**own);
            let mut stored = match (old, group) {
                _ if !is_due(change, old.map(|own| own.changed_ms)) => continue,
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
                    spans: Spans::after(old, group, moved, now),
                    author: old.and_then(|old| old.author.clone()),
                    group: group.clone(),
                    is_deleted: false,
                },
            };
            if group.as_ref().is_some_and(|own| own.sources() != Ok(None)) {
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_tenant_that_keeps_changing_its_rules_has_only_the_newest_kept_as_former() {
        let key = json!({"tenant": "t", "language": "promql", "namespace": "n", "name": "g"});
        let (key, mut groups): (GroupKey, _) =
            (serde_json::from_value(key).unwrap(), Groups::new());
        for now in 0..50 {
            let rules = json!([{"alert": "A", "expr": format!("{now}{}", " ".repeat(100_000))}]);
            let group = serde_json::from_value(json!({"name": "g", "rules": rules})).unwrap();
            let change =
                Change { key: key.clone(), group, moved: Starts::new(), replaces_ms: None };
            let intent = Intent {
                nonce: 0,
                now_ms: now,
                author: None,
                by_shard: [(0, vec![change])].into(),
            };
            intent.apply(0, &mut groups, |_, _| true);
        }
        assert_eq!(Vec::from_iter(groups[&key].former.iter().map(|own| own.until_ms)), [48, 49]);
    }
}
