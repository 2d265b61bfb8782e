//! The objects and their index. A condition and its write are one step, because both happen under the key's lock.
//!
//! Objects are named `BUCKET/KEY`. The methods block on the disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::{Bound, Range};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Context;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLock};
use s3s::{S3Error, S3Result, s3_error};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use crate::disk::Disk;
use crate::stats::Counts;

const KEY_LOCKS: usize = 1024;
/// As on S3, equal small objects have equal ETags. A larger one's comes from its size and time, so that neither a
/// write nor a restart has to hash it.
const LARGEST_HASHED_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub struct Object {
    pub size: u64,
    pub modified: SystemTime,
    tag: u128,
    /// Each with its offset. Empty when the bytes are on disk.
    chunks: Arc<[(u64, Bytes)]>,
}

impl Object {
    fn new(
        size: u64,
        modified: SystemTime,
        content: impl FnOnce() -> io::Result<Vec<Bytes>>,
    ) -> io::Result<Self> {
        let tag = match size {
            ..=LARGEST_HASHED_BYTES => {
                let mut hash = Xxh3Default::new();
                content()?.iter().for_each(|chunk| hash.update(chunk));
                hash.digest128()
            }
            _ => tag_of_write(size, modified),
        };
        Ok(Self { size, modified, tag, chunks: Arc::default() })
    }

    fn slice(&self, range: &Range<u64>) -> Vec<Bytes> {
        let first =
            self.chunks.partition_point(|(at, chunk)| at + chunk.len() as u64 <= range.start);
        let inside = self.chunks[first..].iter().take_while(|(at, _)| *at < range.end);
        let part = |(at, chunk): &(u64, Bytes)| {
            chunk.slice(
                range.start.saturating_sub(*at) as usize
                    ..chunk.len().min((range.end - at) as usize),
            )
        };
        inside.map(part).collect()
    }

    pub fn etag(&self) -> String {
        format!("{:032x}", self.tag)
    }
}

fn tag_of_write(size: u64, modified: SystemTime) -> u128 {
    xxh3_128(format!("{size} {modified:?}").as_bytes())
}

pub enum Listed {
    Object(String, Object),
    Prefix(String),
}

pub struct Objects {
    index: RwLock<BTreeMap<String, Object>>,
    key_locks: Vec<Mutex<()>>,
    /// What is stored is counted here, and the server adds its requests.
    pub counts: Mutex<Counts>,
    disk: Option<Disk>,
}

fn disk_error(error: io::Error) -> S3Error {
    match error.kind() {
        io::ErrorKind::InvalidFilename => {
            s3_error!(KeyTooLongError, "a part of the key is too long for a file name")
        }
        io::ErrorKind::NotFound => s3_error!(NoSuchKey),
        _ => s3_error!(InternalError, "the store's disk failed: {error}"),
    }
}

impl Objects {
    pub fn open(directory: Option<&Path>) -> anyhow::Result<Self> {
        let disk = directory.map(Disk::open).transpose()?;
        let key_locks = (0..KEY_LOCKS).map(|_| Mutex::new(())).collect();
        let this = Self { index: RwLock::default(), key_locks, counts: Mutex::default(), disk };
        if let Some(disk) = &this.disk {
            for name in disk.names()? {
                let path = disk.path(&name);
                let object = fs::metadata(&path).and_then(|file| {
                    Object::new(file.len(), file.modified()?, || {
                        fs::read(&path).map(|bytes| vec![bytes.into()])
                    })
                });
                let object = object.with_context(|| format!("reading {}", path.display()))?;
                this.set(&name, Some(object));
            }
        }
        Ok(this)
    }

    /// Changes the index and the counts. The caller holds the key's lock.
    fn set(&self, name: &str, object: Option<Object>) {
        let usage =
            |object: &Option<Object>| object.as_ref().map_or((0, 0), |stored| (1, stored.size));
        let new = usage(&object);
        let replaced = match object {
            Some(object) => self.index.write().insert(name.into(), object),
            None => self.index.write().remove(name),
        };
        let old = usage(&replaced);
        let key = name.split_once('/').map_or(name, |(_, key)| key);
        self.counts.lock().add(key, |stats| {
            stats.objects = stats.objects + new.0 - old.0;
            stats.bytes_stored = stats.bytes_stored + new.1 - old.1;
        });
    }

    fn lock(&self, name: &str) -> MutexGuard<'_, ()> {
        self.key_locks[xxh3_128(name.as_bytes()) as usize % KEY_LOCKS].lock()
    }

    pub fn are_on_disk(&self) -> bool {
        self.disk.is_some()
    }

    pub fn head(&self, name: &str) -> Option<Object> {
        self.index.read().get(name).cloned()
    }

    /// Stores the bytes if `allow` accepts the object that they would replace.
    pub fn put(
        &self,
        name: String,
        chunks: Vec<Bytes>,
        is_encrypted: bool,
        allow: impl FnOnce(Option<&Object>) -> S3Result,
    ) -> S3Result<Object> {
        let size = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        let mut object =
            Object::new(size, SystemTime::now(), || Ok(chunks.clone())).map_err(disk_error)?;
        if is_encrypted {
            // As under SSE-KMS, where equal bytes get a new ETag with each write.
            object.tag = tag_of_write(size, object.modified);
        }
        let incoming = self.disk.as_ref().map(|disk| disk.receive(&chunks, object.modified));
        let incoming = incoming.transpose().map_err(disk_error)?;
        let _key = self.lock(&name);
        allow(self.head(&name).as_ref())?;
        match self.disk.as_ref().zip(incoming.as_ref()) {
            Some((disk, incoming)) => disk.commit(incoming, &name).map_err(disk_error)?,
            None => {
                let place = |end: &mut u64, chunk: Bytes| {
                    Some((std::mem::replace(end, *end + chunk.len() as u64), chunk))
                };
                object.chunks = chunks.into_iter().scan(0, place).collect();
            }
        }
        self.set(&name, Some(object.clone()));
        Ok(object)
    }

    /// Reads the range that `choose` picks of one version of the object.
    pub fn get(
        &self,
        name: &str,
        choose: impl FnOnce(&Object) -> S3Result<Range<u64>>,
    ) -> S3Result<(Object, Range<u64>, Vec<Bytes>)> {
        let key = self.lock(name);
        let object = self.head(name).ok_or_else(|| s3_error!(NoSuchKey))?;
        let range = choose(&object)?;
        let file = self
            .disk
            .as_ref()
            .map(|disk| File::open(disk.path(name)))
            .transpose()
            .map_err(disk_error)?;
        drop(key);
        let bytes = match file {
            Some(file) => vec![read(file, &range).map_err(disk_error)?],
            None => object.slice(&range),
        };
        Ok((object, range, bytes))
    }

    pub fn delete(&self, name: &str) -> S3Result {
        let _key = self.lock(name);
        if let Some(Err(error)) = self.disk.as_ref().map(|disk| fs::remove_file(disk.path(name)))
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(disk_error(error));
        }
        self.set(name, None);
        Ok(())
    }

    /// Up to `limit` objects and common prefixes under `prefix` that sort after `after`.
    pub fn list(
        &self,
        prefix: &str,
        delimiter: Option<&str>,
        after: &str,
        limit: usize,
    ) -> Vec<Listed> {
        let index = self.index.read();
        let mut from = if after < prefix {
            Bound::Included(prefix.to_owned())
        } else {
            Bound::Excluded(after.to_owned())
        };
        let mut listed = Vec::new();
        while listed.len() < limit
            && let Some((name, object)) = index.range((from, Bound::Unbounded)).next()
            && let Some(rest) = name.strip_prefix(prefix)
        {
            let common = delimiter
                .and_then(|delimiter| Some(prefix.len() + rest.find(delimiter)? + delimiter.len()));
            from = Bound::Excluded(
                common.map_or_else(|| name.clone(), |end| format!("{}{}", &name[..end], char::MAX)),
            );
            match common {
                Some(end) if name[..end] == *after => {}
                Some(end) => listed.push(Listed::Prefix(name[..end].to_owned())),
                None => listed.push(Listed::Object(name.clone(), object.clone())),
            }
        }
        listed
    }

    /// The number and total size of the objects whose names contain `part`.
    pub fn usage(&self, part: &str) -> (u64, u64) {
        let index = self.index.read();
        let matching = index.iter().filter(|(name, _)| name.contains(part));
        matching.fold((0, 0), |(count, bytes), (_, object)| (count + 1, bytes + object.size))
    }
}

fn read(mut file: File, range: &Range<u64>) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
    file.seek(SeekFrom::Start(range.start))?;
    file.take(range.end - range.start).read_to_end(&mut bytes)?;
    Ok(bytes.into())
}
