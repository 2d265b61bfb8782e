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
    /// How often any has been replaced.
    pub revision: u64,
}

impl Known {
    pub fn install(&mut self, shard: usize, mut found: Shard) {
        keep_addresses(&self.in_force[shard], &mut found.groups);
        let old = &self.stored[shard].intents;
        self.unconfirmed.extend(shards_of_others(old, &found.intents));
        self.unconfirmed.remove(&shard);
        let changed = BTreeSet::from_iter(shards_of_others(&found.intents, old).chain([shard]));
        (self.stored[shard], self.revision) = (Arc::new(found), self.revision + 1);
        for shard in changed {
            let mut groups = self.stored[shard].groups.clone();
            let intents = self.stored.iter().flat_map(|own| &own.intents);
            for intent in intents.filter(|own| own.shards().contains(&shard)) {
                intent.apply(shard, &mut groups);
            }
            keep_addresses(&self.in_force[shard], &mut groups);
            self.in_force[shard] = Arc::new(groups);
        }
    }
}

/// The objects of the intents that are not among the `known`.
fn shards_of_others(all: &[Arc<Intent>], known: &[Arc<Intent>]) -> impl Iterator<Item = usize> {
    let others = all.iter().filter(|own| known.iter().all(|known| known.nonce != own.nonce));
    others.flat_map(|own| own.shards())
}

/// Tasks tell by its address that a group has not changed.
fn keep_addresses(old: &Groups, new: &mut Groups) {
    for (key, new) in new {
        if let Some(old) = old.get(key).filter(|old| !Arc::ptr_eq(old, new) && *old == new) {
            *new = old.clone();
        }
    }
}
