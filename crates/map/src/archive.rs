//! The archive: old epochs whose databases are all dormant, which the stored map only names.
//!
//! They lie in immutable volumes. In memory a [`Map`] has every epoch, and its versions share them.
//! Any change to an epoch takes it out of the archive, so a summary always covers the manifest
//! versions that stand beside it.

use std::{
    collections::BTreeSet,
    ops::{Deref, DerefMut},
    sync::Arc,
};

use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use treering_core::{FileMeta, Result, Timestamp};

use crate::{
    Epoch, Holding, Map, Usage, layout,
    safeguard::{self, Safeguard},
};

const MAGIC: &layout::Magic = b"TRARCH\x03\x00";
const EPOCHS_PER_VOLUME: u32 = 32;

/// Names one immutable volume. It was begun on the map of this generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VolumeId {
    pub generation: u64,
    pub nonce: u64,
}

impl VolumeId {
    /// A volume is stored twice, since no node starts without it.
    pub fn paths(self) -> [Path; 2] {
        let Self { generation, nonce } = self;
        ["a", "b"].map(|copy| layout::archive().join(format!("{generation}-{nonce:016x}-{copy}")))
    }
}

pub fn encode(epochs: &[SharedEpoch]) -> Bytes {
    layout::encode_named(MAGIC, &epochs)
}

pub fn decode(bytes: &[u8]) -> Result<Vec<SharedEpoch>> {
    layout::decode_named(MAGIC, bytes)
}

/// What an archived epoch's databases hold, all together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub usage: Usage,
    /// The floor at which retention can drop its first file.
    pub expires: Option<Timestamp>,
    /// In [`layout::summaries`]. It tells which queries can pass the epoch by.
    pub filter: FileMeta,
}

/// An epoch that maps share until one of them changes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SharedEpoch(Arc<Epoch>);

impl From<Epoch> for SharedEpoch {
    fn from(epoch: Epoch) -> Self {
        Self(Arc::new(epoch))
    }
}

impl Deref for SharedEpoch {
    type Target = Epoch;

    fn deref(&self) -> &Epoch {
        &self.0
    }
}

impl DerefMut for SharedEpoch {
    /// Takes it out of the archive.
    fn deref_mut(&mut self) -> &mut Epoch {
        let epoch = Arc::make_mut(&mut self.0);
        epoch.volume = None;
        epoch.summary = None;
        epoch
    }
}

impl SharedEpoch {
    /// What the stored map has of it.
    pub(crate) fn as_stored(&self) -> Self {
        let stub =
            || Epoch { volume: self.volume, ..Epoch::new(self.id, Timestamp(0), Vec::new()) };
        if self.is_archived() { stub().into() } else { self.clone() }
    }
}

impl Epoch {
    pub fn is_archived(&self) -> bool {
        self.volume.is_some()
    }

    /// Whether all its databases are dormant, and none has a keeper's work left.
    pub fn is_dormant(&self) -> bool {
        let is_tidy =
            |holding: &Holding| holding.dormant().is_some_and(|dormant| !dormant.is_untidy);
        self.is_archived() || self.holdings.iter().all(is_tidy)
    }

    pub fn shares_a_volume_with(&self, other: &Self) -> bool {
        self.id / EPOCHS_PER_VOLUME == other.id / EPOCHS_PER_VOLUME
    }

    /// Whether restoring a backup could put it back in the archive, which would hide later writes.
    /// No later map than `backed_up` is known to have one.
    pub fn may_return_to_archive(&self, backed_up: Option<&Map>) -> bool {
        let is_out =
            |earlier: &Self| !earlier.is_archived() && earlier.archived_at == self.archived_at;
        self.archived_at > 0
            && safeguard::holds(Safeguard::OwnerAwaitsBackup)
            && !backed_up.and_then(|map| map.epoch(self.id)).is_some_and(is_out)
    }
}

/// An epoch as it was when it was summarized, and as a volume now has it.
#[derive(Clone, Debug)]
pub struct Offer {
    pub found: SharedEpoch,
    pub archived: SharedEpoch,
}

impl Map {
    /// The indexes of the epochs that are not archived.
    pub fn listed_epochs(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.epochs.len()).filter(|&index| !self.epochs[index].is_archived())
    }

    pub fn volumes(&self) -> BTreeSet<VolumeId> {
        self.epochs.iter().filter_map(|epoch| epoch.volume).collect()
    }

    /// Has no effect if the epoch has changed meanwhile.
    pub fn archive(&mut self, Offer { found, archived }: &Offer) {
        if let Some(index) = self.index_of(found.id).filter(|&at| self.epochs[at] == *found) {
            self.epochs[index] = archived.clone();
            self.policy.merge_epoch(archived);
        }
    }
}

#[cfg(test)]
mod tests {
    use treering_core::Key;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::{Dormant, StoredMap, Token};

    /// With boundaries that follow a load, and so do not compress.
    fn written(id: u32) -> SharedEpoch {
        let draw = |range: u32| xxh3_64(&[id.to_le_bytes(), range.to_le_bytes()].concat());
        let ranges = 1..[48, 192][id as usize % 2];
        let firsts = BTreeSet::from_iter(ranges.map(draw).chain([0]).map(Key));
        let start = Timestamp::from_secs(1_800_000_000 + i64::from(id) * 43_200);
        let mut epoch = Epoch::new(id, start, firsts.into_iter().collect());
        for (holding, key) in epoch.holdings.iter_mut().zip(&epoch.firsts) {
            let manifest_version = Token(u64::from(id) * 14_400).first_version() + key.0 % 2000;
            let expires = Some(start.plus_nanos((key.0 % (1 << 42)) as i64));
            *holding = Holding::Dormant(Dormant::tidy(manifest_version, expires));
        }
        epoch.into()
    }

    #[test]
    fn a_map_of_400_days_is_stored_in_under_100_kb_and_needs_every_volume() {
        let epochs = Vec::from_iter((0..800).map(written));
        let mut map = Map { floor: epochs[0].start, epochs, ..Map::empty(0, [0; 32]) };
        let whole = map.encode().len();
        let mut volumes = Vec::new();
        for (nonce, found) in
            (0..).zip(map.clone().epochs[..795].chunks(EPOCHS_PER_VOLUME as usize))
        {
            let volume = Some(VolumeId { generation: 1, nonce });
            let archived = Vec::from_iter(
                found.iter().map(|epoch| Epoch { volume, ..Epoch::clone(epoch) }.into()),
            );
            volumes.push(encode(&archived));
            found
                .iter()
                .cloned()
                .zip(archived)
                .for_each(|(found, archived)| map.archive(&Offer { found, archived }));
        }
        let bytes = map.encode();
        println!("{whole} bytes become {}, and volumes of {}", bytes.len(), volumes[0].len());
        assert!(whole > 1_000_000 && bytes.len() < 100_000);
        let read = |volumes: &[Bytes]| {
            let mut stored = StoredMap::decode(&bytes).unwrap();
            volumes.iter().for_each(|volume| stored.fill(&decode(volume).unwrap()));
            stored.into_map()
        };
        assert!(read(&volumes) == Ok(map) && read(&volumes[1..]).is_err());
    }
}
