//! A list of files that is cheap to store and to send, however long it grows.
//!
//! Nearly all of a long list stays as it is from one commit to the next. So it is written seldom,
//! as an immutable base, and a manifest holds only what has changed since.

use std::{collections::HashMap, ops::Range};

use futures::future::try_join_all;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use treering_bucket::{Bucket, Swap};
use treering_core::{Error, FileList, FileMeta, Result};
use treering_map::layout;

const BASE_MAGIC: &layout::Magic = b"TRLIST\x02\x00";
/// About what an entry takes beside its name and summary.
const ENTRY_BYTES: usize = 56;
/// A base of 6 MB is then written about once for each 50 MB of manifests.
const MAX_DELTA_BYTES: usize = 32 << 10;

/// Makes one list from another. Each run copies a stretch of the old list, and then adds entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delta(Vec<(Range<u32>, Vec<FileMeta>)>);

impl Delta {
    pub fn between(old: &[FileMeta], new: &[FileMeta]) -> Self {
        let same = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        let places: HashMap<_, _> = (same..old.len()).map(|at| (&old[at].name, at)).collect();
        let mut runs = vec![(0..same as u32, Vec::new())];
        for file in &new[same..] {
            let place = places.get(&file.name).filter(|&&at| old[at] == *file).map(|&at| at as u32);
            let (kept, added) = runs.last_mut().expect("there is a first run");
            match place {
                None => added.push(file.clone()),
                Some(at) if at == kept.end && added.is_empty() => kept.end += 1,
                Some(at) => runs.push((at..at + 1, Vec::new())),
            }
        }
        Self(runs)
    }

    pub fn apply(&self, old: &[FileMeta]) -> Result<FileList> {
        let mut new = Vec::with_capacity(old.len());
        for (kept, added) in &self.0 {
            let misfit = || Error::Corrupt("a change does not fit its list of files".into());
            new.extend_from_slice(
                old.get(kept.start as usize..kept.end as usize).ok_or_else(misfit)?,
            );
            new.extend_from_slice(added);
        }
        Ok(new.into())
    }

    fn bytes(&self) -> usize {
        let added = self.0.iter().flat_map(|(_, added)| added);
        let added = added.map(|file| ENTRY_BYTES + file.name.len() + file.summary.len());
        self.0.len() * size_of::<Range<u32>>() + added.sum::<usize>()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileSet {
    /// The names of the base's copies, if there is one. Either will do.
    base_names: Vec<String>,
    delta: Delta,
    #[serde(skip)]
    base: FileList,
    #[serde(skip)]
    list: FileList,
}

impl FileSet {
    pub fn list(&self) -> &FileList {
        &self.list
    }

    pub fn set(&mut self, list: FileList) {
        self.delta = Delta::between(&self.base, &list);
        self.list = list;
    }

    /// Makes it stand without its base.
    pub fn drop_base(&mut self) {
        let list = std::mem::take(self).list;
        self.set(list);
    }

    /// The names of its files, and of its base.
    pub fn objects(&self) -> impl Iterator<Item = &str> {
        self.list.iter().map(|file| &file.name).chain(&self.base_names).map(String::as_str)
    }

    pub fn base_names(&self) -> &[String] {
        &self.base_names
    }

    pub fn needs_new_base(&self) -> bool {
        self.delta.bytes() > MAX_DELTA_BYTES
    }

    /// Stores the whole list in `folder`, under a stem that has never been used.
    pub async fn write_base(&mut self, bucket: &Bucket, folder: &Path, stem: &str) -> Result<()> {
        let names = [0, 1].map(|copy| format!("{stem}-{copy}"));
        let body = layout::encode(BASE_MAGIC, &self.list);
        let paths = names.each_ref().map(|name| folder.clone().join(name.as_str()));
        let write = async |path| match bucket.swap(path, None, body.clone().into()).await? {
            Swap::Done(_) => Ok(()),
            Swap::Lost(_) => {
                Err(Error::Stale(format!("object {path} holds another list of files")))
            }
        };
        try_join_all(paths.iter().map(write)).await?;
        self.base_names = names.into();
        self.base = self.list.clone();
        self.set(self.list.clone());
        Ok(())
    }

    /// Completes a set that has just been decoded.
    pub async fn resolve(&mut self, bucket: &Bucket, folder: &Path) -> Result<()> {
        let mut base = Ok(FileList::default());
        for name in &self.base_names {
            base = read_base(bucket, folder, name).await;
            if base.is_ok() {
                break;
            }
        }
        self.base = base?;
        self.list = self.delta.apply(&self.base)?;
        Ok(())
    }

    /// Fails unless every copy of its base is sound.
    pub async fn check_base(&self, bucket: &Bucket, folder: &Path) -> Result<()> {
        for (name, other) in self.base_names.iter().zip(self.base_names.iter().rev()) {
            read_base(bucket, folder, name).await.map_err(|cause| match cause {
                Error::Stale(_) | Error::Corrupt(_) => {
                    Error::Corrupt(format!("{cause} (copy {other} from its folder to it)"))
                }
                _ => cause,
            })?;
        }
        Ok(())
    }
}

pub(crate) fn check_base(bytes: &[u8]) -> Result<()> {
    layout::unframe(BASE_MAGIC, bytes).map(drop)
}

async fn read_base(bucket: &Bucket, folder: &Path, name: &str) -> Result<FileList> {
    let path = folder.clone().join(name);
    layout::decode(BASE_MAGIC, &bucket.download(&path, None).await?, &path)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::{ObjectStoreExt, memory::InMemory};
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use treering_core::wire;

    use super::*;

    fn file(number: u64) -> FileMeta {
        FileMeta {
            name: format!("4711-{number}-0"),
            summary: vec![7; 90].into(),
            ..FileMeta::default()
        }
    }

    #[tokio::test]
    async fn a_base_is_not_taken_for_written_if_its_name_holds_another() {
        let bucket = Bucket::data(Arc::new(InMemory::new()));
        let folder = Path::from("segments");
        for (number, is_written) in [(0, true), (0, true), (1, false)] {
            let mut set = FileSet::default();
            set.set([file(number)].into());
            assert_eq!(set.write_base(&bucket, &folder, "1-1").await.is_ok(), is_written);
        }
    }

    /// 4 TB in files of 100 MB, with flushes, compactions of the newest, and retention.
    #[tokio::test]
    async fn a_list_of_40_000_files_costs_a_commit_a_few_kilobytes() {
        let store = Arc::new(InMemory::new());
        let mut random = StdRng::seed_from_u64(1);
        let bucket = Bucket::data(store.clone());
        let folder = Path::from("segments");
        let mut set = FileSet::default();
        let mut list = Vec::from_iter((0..40_000).map(file));
        let mut bases = 0;
        let mut largest = 0;
        for number in 40_000..40_300 {
            let old = set.list().clone();
            let at = list.len() - random.random_range(0..20);
            let inputs = if number % 4 == 0 { at - 4..at } else { list.len()..list.len() };
            list.splice(inputs, [file(number)]);
            list.drain(..usize::from(number % 7 == 0));
            set.set(list.clone().into());
            if set.needs_new_base() {
                set.write_base(&bucket, &folder, &format!("1-{number}")).await.unwrap();
                bases += 1;
            }
            largest = largest.max(wire::encode(&set).len());
            let sent = Delta::between(&old, &list);
            assert!(old.is_empty() || wire::encode(&sent).len() < 200);
            assert!(number % 50 != 0 || sent.apply(&old).unwrap()[..] == list[..]);
        }
        assert!(bases <= 2 && largest < MAX_DELTA_BYTES, "{bases} bases, {largest} bytes");

        store.delete(&folder.clone().join(set.base_names[0].as_str())).await.unwrap();
        let mut read: FileSet = wire::decode(&wire::encode(&set)).unwrap();
        read.resolve(&bucket, &folder).await.unwrap();
        assert!(read.list()[..] == list[..]);
    }
}
