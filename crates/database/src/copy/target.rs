//! The prefix that a copy is written to, which may also hold objects of others.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use object_store::{UpdateVersion, path::Path};
use parking_lot::Mutex;
use treering_bucket::{Bucket, Swap};
use treering_context::backup::is_leap;
use treering_core::{DatabaseId, Error, Result};
use treering_map::{Map, layout, policy};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    is_unused_copy, loose_files,
    round::{self, Round},
};
use crate::manifest::{Manifest, read_backup};

pub(super) const MARK: &str = "backup-of-";
const MARK_MAGIC: &layout::Magic = b"TRCOPY\x01\x00";

pub(super) struct Target {
    pub bucket: Bucket,
    /// The map that the last run left.
    pub earlier: Option<Map>,
    /// Whether the target holds an earlier copy, even one that has lost its map.
    pub has_a_copy: bool,
    map_version: Option<UpdateVersion>,
    /// An object whose name says whose copy this is, and which holds the [`receipt`] of each file that a run
    /// found sound.
    mark: Path,
    earlier_receipts: BTreeSet<u64>,
    receipts: Mutex<BTreeSet<u64>>,
    /// Every object under the prefix, with its ETag.
    present: Mutex<BTreeMap<Path, Option<String>>>,
}

impl Target {
    /// Fails unless it is empty, or an unused copy of `source` as that is now or once was.
    pub async fn open(bucket: Bucket, source: &Map) -> Result<Self> {
        let mark = layout::scratch().join(format!("{MARK}{:016x}", xxh3_64(&source.secret.0)));
        if bucket.get(&mark).await?.is_some() {
            round::finish(&bucket).await?;
        }
        let found = round::read_map(&bucket).await?;
        let (map_version, earlier) = found.map(|(object, map)| (object.version, map)).unzip();
        let listed = bucket.list(&Path::default()).await?.into_iter();
        let present = BTreeMap::from_iter(listed.map(|object| (object.location, object.e_tag)));
        let is_own = present.is_empty() || present.contains_key(&mark);
        if !(is_own && earlier.as_ref().is_none_or(is_unused_copy)) {
            return Err(not_an_unused_copy());
        }
        let copied = earlier.as_ref().map_or(0, |earlier| earlier.generation);
        if source.generation < copied && !is_leap(source.generation, copied) {
            return Err(Error::Invalid(
                "the source is older than the backup in the target: use another target".into(),
            ));
        }
        let earlier_receipts = match bucket.swap(&mark, None, "backup".into()).await? {
            Swap::Lost(found) => {
                layout::decode(MARK_MAGIC, &found.bytes, &mark).unwrap_or_default()
            }
            Swap::Done(_) => BTreeSet::new(),
        };
        let has_a_copy =
            earlier.is_some() || present.keys().any(|path| path.prefix_matches(&layout::backups()));
        let present = Mutex::new(present);
        let receipts = Mutex::default();
        Ok(Self {
            bucket,
            earlier,
            has_a_copy,
            map_version,
            mark,
            earlier_receipts,
            receipts,
            present,
        })
    }

    pub fn paths_in(&self, folder: &Path) -> Vec<Path> {
        self.present.lock().keys().filter(|path| path.prefix_matches(folder)).cloned().collect()
    }

    /// Reads the file, unless it has not changed since it was found sound.
    pub async fn has_file(
        &self,
        path: &Path,
        checksum: u64,
        is_sound: impl Fn(&[u8]) -> bool,
    ) -> Result<bool> {
        let receipt = self.present.lock().get(path).map(|tag| receipt(path, checksum, tag));
        let Some(receipt) = receipt else { return Ok(false) };
        let is_known =
            self.earlier_receipts.contains(&receipt) || self.receipts.lock().contains(&receipt);
        let is_sound = is_known || is_sound(&self.bucket.download(path, None).await?);
        self.receipts.lock().extend(is_sound.then_some(receipt));
        Ok(is_sound)
    }

    pub async fn put_file(&self, path: &Path, checksum: u64, bytes: Bytes) -> Result<()> {
        self.check_unused().await?;
        let is_loose = |&id: &DatabaseId| {
            self.earlier.as_ref().is_none_or(|earlier| earlier.least_version(id) == 0)
                && !self.present.lock().contains_key(&loose_files::mark_path(id))
        };
        if let Some(id) = layout::parse_database(path).filter(is_loose) {
            loose_files::mark(&self.bucket, id).await?;
            self.present.lock().insert(loose_files::mark_path(id), None);
        }
        let tag = self.bucket.put_unless(path, bytes.into(), |_| false).await?.e_tag;
        self.receipts.lock().insert(receipt(path, checksum, &tag));
        self.present.lock().insert(path.clone(), tag);
        Ok(())
    }

    /// Ends a long run soon after nodes have started. Safety does not rest on it.
    async fn check_unused(&self) -> Result<()> {
        match self.bucket.get(&layout::map()).await? {
            Some(found) if !is_unused_copy(&Map::unframe(&found.bytes)?) => {
                Err(not_an_unused_copy())
            }
            _ => Ok(()),
        }
    }

    /// A database's manifest and its backup, in the order in which to store them.
    pub async fn in_order(
        &self,
        id: DatabaseId,
        manifest: &Manifest,
    ) -> Result<[(Path, Bytes); 2]> {
        let mut paths = [layout::manifest(id), layout::backup_manifest(id)];
        // A manifest with a lower version than its backup's would count as rolled back.
        match read_backup(&self.bucket, id).await {
            Ok(Some(found)) if found.version > manifest.version => paths.reverse(),
            Ok(_) | Err(Error::Corrupt(_)) => {}
            Err(error) => return Err(error),
        }
        let bytes = manifest.encode();
        Ok(paths.map(|path| (path, bytes.clone())))
    }

    /// What runs have written, but for the `kept`.
    pub fn unneeded(&self, kept: &BTreeSet<Path>) -> Vec<Path> {
        let is_unneeded = |path: &&Path| is_droppable(path) && !kept.contains(path);
        self.present.lock().keys().filter(is_unneeded).cloned().collect()
    }

    /// Makes the round's changes, or none if a node has started since the target was opened.
    pub async fn commit(&self, round: Round, between: &Map) -> Result<()> {
        self.check_unused().await?;
        let receipts = layout::encode(MARK_MAGIC, &*self.receipts.lock());
        if *self.receipts.lock() != self.earlier_receipts {
            self.bucket.put_unless(&self.mark, receipts.into(), |_| false).await?;
        }
        let left = match self.map_version.as_ref().zip(self.earlier.as_ref()) {
            None => round.carry_out(&self.bucket, None).await?,
            Some(earlier) if round.commit(&self.bucket, between, earlier).await? => {
                Some(round::finish(&self.bucket).await?)
            }
            Some(_) => None,
        };
        let Some(left) = left else {
            self.check_unused().await?;
            return Err(Error::Invalid("something else is writing to the target".into()));
        };
        match left.first() {
            Some(path) => {
                Err(Error::Unavailable(format!("all is copied, but {path} cannot be deleted")))
            }
            None => Ok(()),
        }
    }
}

fn not_an_unused_copy() -> Error {
    let rule = "the target must be empty, or a backup of this cluster on which no node has run";
    Error::Invalid(rule.into())
}

/// Some stores quote a tag in a header and not in a listing.
fn receipt(path: &Path, checksum: u64, tag: &Option<String>) -> u64 {
    let tag = tag.as_deref().unwrap_or_default().trim_matches('"');
    xxh3_64_with_seed(format!("{path} {tag}").as_bytes(), checksum)
}

/// Whether it has the very place and name of a manifest, a file, a policy, a volume, a backup map,
/// a round, or a mark of rules or of loose files.
fn is_droppable(path: &Path) -> bool {
    let name = path.filename().unwrap_or_default();
    let is_in = |folder: Path| folder.join(name) == *path;
    let is_number = |text: &str| text.parse::<u64>().is_ok();
    let is_hex = |text: &str, digits| text.len() == digits && u64::from_str_radix(text, 16).is_ok();
    match (layout::parse_database(path), &Vec::from_iter(name.split('-'))[..]) {
        (Some(id), &[token, stem, last]) => {
            let authored = last.split_once('.').filter(|(_, author)| is_hex(author, 8));
            let number = authored.map_or(last, |(number, _)| number);
            is_in(layout::segments(id)) && [token, stem, number].into_iter().all(is_number)
        }
        (Some(id), _) => {
            [layout::manifest(id), layout::backup_manifest(id), loose_files::mark_path(id)]
                .contains(path)
        }
        (None, &["map", "3" | "5" | "6", generation]) => {
            is_in(layout::backups()) && generation.len() == 20 && is_number(generation)
        }
        (None, &[version, nonce, "a" | "b"]) => {
            (is_in(policy::FOLDER.into()) || is_in(layout::archive()))
                && is_number(version)
                && is_hex(nonce, 16)
        }
        (None, &[shard]) => is_in("rules/made".into()) && shard.len() == 2 && is_number(shard),
        (None, _) => round::is_pending(path),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_of_rules_that_the_source_has_given_up_is_dropped_and_no_rules_are() {
        let paths = ["rules/made/07", "rules/groups/07", "rules/made/notes", "07"];
        assert_eq!(paths.map(|path| is_droppable(&path.into())), [true, false, false, false]);
    }
}
