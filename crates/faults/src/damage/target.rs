//! Which objects to damage. It prefers those that something needs, and leaves out only the known issues.

use anyhow::Result;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore};
use rand::prelude::*;

use super::harm::{Manner, list, read};
use crate::history::{Database, Status};

/// How many slots may be in flight together. None of them need say that an earlier one was stored.
const SLOTS_IN_FLIGHT: usize = 8;
/// A log's end is noted within this.
const NOTED_WITHIN_MS: i64 = 3000;
/// A seal is an empty frame.
const SEAL_BYTES: u64 = 12;
/// The slots that are likeliest not to have been flushed.
const RECENT_SLOTS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Target {
    /// A file that a manifest lists
    File,
    /// Two files of one database
    Files,
    Slot,
    /// Two slots of one log
    Slots,
    /// A slot, and the note of its log's end
    SlotAndEnd,
    /// Every slot of a log
    Log,
    Manifest,
    SpareManifest,
    ManifestAndSpare,
    /// Every object of a database
    Folder,
    Map,
    SpareMap,
    MapAndSpare,
    /// The mark that a database has been opened, and the seal of a log
    Marks,
    /// An object of rule groups, of which `--probes rule` makes some, and the mark of their changes
    Rules,
}

/// Where a round strikes.
pub struct Aim {
    pub target: Target,
    pub manner: Manner,
    /// A database's or a log's, where the target lies in one.
    pub folder: String,
}

impl Target {
    /// The targets whose loss `accept-loss` is for.
    pub const LOSABLE: &[Self] =
        &[Self::File, Self::Files, Self::Slot, Self::Slots, Self::Log, Self::ManifestAndSpare];

    pub fn is_in_log(self) -> bool {
        matches!(self, Self::Slot | Self::Slots | Self::SlotAndEnd | Self::Log)
    }

    pub fn has_map(self) -> bool {
        matches!(self, Self::Map | Self::MapAndSpare)
    }
}

/// One that takes current records, or any that has not expired. It has had its token since `earlier`, because both
/// manifests can be lost unnoticed if all nodes die within 3 s of a takeover.
pub fn choose_database<'a>(
    status: &'a Status,
    earlier: &Status,
    now_us: i64,
    random: &mut StdRng,
) -> Option<&'a Database> {
    let begun = status.epochs.iter().filter(|epoch| epoch.start < Some(now_us * 1000));
    let kept = begun.rev().filter(|epoch| epoch.start > Some(status.floor));
    let epochs = kept.take(if random.random_ratio(2, 3) { 1 } else { usize::MAX });
    let is_settled = |database: &&Database| {
        let mut before = earlier.epochs.iter().flat_map(|epoch| &epoch.databases);
        before.any(|before| before.id == database.id && before.token == database.token)
    };
    epochs.flat_map(|epoch| &epoch.databases).filter(is_settled).choose(random)
}

fn paths(objects: impl IntoIterator<Item = ObjectMeta>) -> Vec<Path> {
    objects.into_iter().map(|object| object.location).collect()
}

impl Aim {
    /// No writer has died before `since_ms`.
    pub async fn objects(
        &self,
        bucket: &dyn ObjectStore,
        since_ms: i64,
        random: &mut StdRng,
    ) -> Result<Vec<Path>> {
        let inside = |name| Path::from(format!("{}/{name}", self.folder));
        let count = if matches!(self.target, Target::Files | Target::Slots) { 2 } else { 1 };
        let last_spare = async || anyhow::Ok(paths(list(bucket, "spare").await?.pop()));
        Ok(match self.target {
            Target::File | Target::Files => {
                self.listed_files(bucket).await?.into_iter().choose_multiple(random, count)
            }
            Target::Slot | Target::Slots | Target::SlotAndEnd => {
                let recent =
                    self.slots(bucket, since_ms).await?.into_iter().rev().take(RECENT_SLOTS);
                let end = Path::from(self.folder.replacen("writer", "ends", 1));
                let end = (self.target == Target::SlotAndEnd).then_some(end);
                recent.choose_multiple(random, count).into_iter().chain(end).collect()
            }
            Target::Log => self.slots(bucket, since_ms).await?,
            Target::Manifest => vec![inside("manifest")],
            Target::SpareManifest => vec![inside("manifest-spare")],
            Target::ManifestAndSpare => vec![inside("manifest"), inside("manifest-spare")],
            Target::Folder => paths(list(bucket, &self.folder).await?),
            Target::Map => vec!["map".into()],
            Target::SpareMap => last_spare().await?,
            Target::MapAndSpare => [vec!["map".into()], last_spare().await?].concat(),
            Target::Rules => {
                let groups = list(bucket, "rules/groups").await?.into_iter().choose(random);
                [paths(groups), vec!["rules/changed".into()]].concat()
            }
            Target::Marks => {
                let slots = list(bucket, "writer").await?;
                let seal = slots.into_iter().filter(|slot| slot.size <= SEAL_BYTES).choose(random);
                [vec![inside("opened/once")], paths(seal)].concat()
            }
        })
    }

    /// A manifest spells out the names of its files, or of the bases that list them.
    async fn listed_files(&self, bucket: &dyn ObjectStore) -> Result<Vec<Path>> {
        let manifest = read(bucket, &format!("{}/manifest", self.folder).into()).await?.0;
        let manifest = manifest.unwrap_or_default();
        let is_listed = |path: &Path| {
            let name = path.filename().unwrap_or_default();
            let entry = [&[name.len() as u8], name.as_bytes()].concat();
            manifest.windows(entry.len()).any(|window| window == entry)
        };
        let files = paths(list(bucket, &format!("{}/segments", self.folder)).await?);
        Ok(files.into_iter().filter(is_listed).collect())
    }

    /// Any slot may be cut short. The deletion of the last ones can go unnoticed, if they were stored just before a crash or their note goes too.
    async fn slots(&self, bucket: &dyn ObjectStore, since_ms: i64) -> Result<Vec<Path>> {
        let slots = list(bucket, &self.folder).await?;
        let vouched = slots.len().saturating_sub(SLOTS_IN_FLIGHT);
        let is_fair = |(index, slot): &(usize, ObjectMeta)| {
            // A listing may give whole seconds.
            let stored_ms = slot.last_modified.timestamp_millis() + 1000;
            let is_noted =
                self.target != Target::SlotAndEnd && stored_ms < since_ms - NOTED_WITHIN_MS;
            self.manner == Manner::CutShort || *index < vouched || is_noted
        };
        Ok(paths(slots.into_iter().enumerate().filter(is_fair).map(|(_, slot)| slot)))
    }
}
