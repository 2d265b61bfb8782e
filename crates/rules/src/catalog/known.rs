//! A node's copy of the objects, and the groups that are in force by them.
//!
//! A file is in force from its first write on. Otherwise half a rename would end a series for as
//! long as the store refused the other half.

use std::{collections::BTreeSet, sync::Arc};

use itertools::Itertools;

use super::{Groups, Intent, SHARDS, Shard};

#[derive(Default)]
pub struct Known {
    pub stored: [Arc<Shard>; SHARDS],
    /// What each object will hold once all intents are carried out.
    pub in_force: [Arc<Groups>; SHARDS],
    /// The objects that have not been read since an intent for them went. It stays in force until then.
    pub unconfirmed: BTreeSet<usize>,
    /// An object that has never been read is not empty, and an intent's groups are not new in it.
    is_read: [bool; SHARDS],
    /// How often any has been replaced.
    pub revision: u64,
}

impl Known {
    /// Notes that a listing has shown the copy to be right.
    pub fn confirm(&mut self, shard: usize) {
        if !self.is_read[shard] {
            self.install(shard, Shard::default());
        }
    }

    pub fn install(&mut self, shard: usize, mut found: Shard) {
        self.is_read[shard] = true;
        keep_addresses(&self.in_force[shard], &mut found.groups);
        let old = &self.stored[shard].intents;
        self.unconfirmed.extend(shards_of_others(old, &found.intents));
        self.unconfirmed.remove(&shard);
        let changed = BTreeSet::from_iter(shards_of_others(&found.intents, old).chain([shard]));
        self.stored[shard] = Arc::new(found);
        self.revision += 1;
        for shard in changed.into_iter().filter(|&shard| self.is_read[shard]) {
            let mut groups = self.stored[shard].groups.clone();
            let intents = self.stored.iter().flat_map(|stored| &stored.intents);
            for intent in intents.filter(|intent| intent.shards().contains(&shard)) {
                intent.apply(shard, &mut groups);
            }
            keep_addresses(&self.in_force[shard], &mut groups);
            self.in_force[shard] = Arc::new(groups);
        }
    }
}

/// The objects of the intents that are not among the `known`.
fn shards_of_others(all: &[Arc<Intent>], known: &[Arc<Intent>]) -> impl Iterator<Item = usize> {
    let others = all.iter().filter(|intent| known.iter().all(|known| known.nonce != intent.nonce));
    others.flat_map(|intent| intent.shards())
}

/// Tasks tell by its address that a group has not changed.
fn keep_addresses(old: &Groups, new: &mut Groups) {
    for (key, new) in new {
        if let Some(old) = old.get(key).filter(|old| !Arc::ptr_eq(old, new) && *old == new) {
            *new = old.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn an_intent_is_in_force_in_an_object_only_once_that_has_been_read() {
        let key = json!({"tenant": "t", "language": "promql", "namespace": "n", "name": "g"});
        let change = json!({"key": key, "group": {"name": "g", "rules": []}, "moved": {}});
        let intent = json!({"nonce": 1, "now_ms": 1, "by_shard": {"1": [change]}});
        let intents = vec![serde_json::from_str(&intent.to_string()).unwrap()];
        let mut known = Known::default();
        known.install(0, Shard { intents, ..Shard::default() });
        assert_eq!(known.in_force[1].len(), 0);
        known.confirm(1);
        assert_eq!(known.in_force[1].len(), 1);
    }
}
