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
    /// It is stored twice, since no node starts without it.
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
        (epoch.volume, epoch.summary) = (None, None);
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

    pub fn is_dormant(&self) -> bool {
        self.is_archived() || self.holdings.iter().all(|own| matches!(own, Holding::Dormant(_)))
    }

    pub fn shares_a_volume_with(&self, other: &Self) -> bool {
        self.id / EPOCHS_PER_VOLUME == other.id / EPOCHS_PER_VOLUME
    }

    /// Whether restoring a backup could put it back in the archive, which would hide later writes.
    /// No later map than `backed_up` is known to have one.
    pub fn may_return_to_archive(&self, backed_up: Option<&Map>) -> bool {
        let is_out = |own: &Self| !own.is_archived() && own.archived_at == self.archived_at;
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
