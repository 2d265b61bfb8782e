//! How the texts of rules are read, from YAML and from the bucket.
//!
//! A YAML alias repeats a text or a map at no cost to its sender, and groups are stored with their
//! aliases spelled out. So equal long texts share their memory, and so do equal runs of labels.

use std::{
    collections::BTreeMap,
    hash::Hash,
    sync::{Arc, LazyLock},
};

use foldhash::HashSet;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

const MIN_SHARED_BYTES: usize = 256;
/// What no rule has any more is forgotten whenever this much is new.
const SWEEP_EVERY_BYTES: usize = 4 << 20;
/// What a label or annotation takes beside its text.
const ENTRY_BYTES: usize = 64;
/// A run ends after one name in so many, so maps that differ in a few entries share most runs.
const RUN_ENTRIES: u64 = 32;

type Entry = (Arc<str>, Arc<str>);

static TEXTS: LazyLock<Pool<str>> = LazyLock::new(Pool::default);
static RUNS: LazyLock<Pool<[Entry]>> = LazyLock::new(Pool::default);

/// With the bytes that are new since the last sweep.
pub struct Pool<T: ?Sized>(Mutex<(HashSet<Arc<T>>, usize)>);

impl<T: ?Sized> Default for Pool<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: ?Sized + Eq + Hash> Pool<T> {
    pub fn share(&self, value: Arc<T>, bytes: usize) -> Arc<T> {
        if bytes < MIN_SHARED_BYTES {
            return value;
        }
        let (known, new_bytes) = &mut *self.0.lock();
        if let Some(equal) = known.get(&value) {
            return equal.clone();
        }
        *new_bytes += bytes;
        if *new_bytes > SWEEP_EVERY_BYTES {
            known.retain(|shared| Arc::strong_count(shared) > 1);
            *new_bytes = 0;
        }
        known.insert(value.clone());
        value
    }
}

/// As in Prometheus, null stands for the empty text, list or map.
pub fn nullable<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Option::deserialize(from).map(Option::unwrap_or_default)
}

pub fn shared<'de, D: Deserializer<'de>>(from: D) -> Result<Arc<str>, D::Error> {
    nullable(from).map(share)
}

fn share(text: String) -> Arc<str> {
    TEXTS.share(text.as_str().into(), text.len())
}

/// Labels or annotations, in the order of their names.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Texts(Arc<[Arc<[Entry]>]>);

impl Texts {
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Arc<str>)> {
        self.0.iter().flat_map(|run| run.iter()).map(|(name, text)| (&**name, text))
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.iter().find(|entry| entry.0 == name).map(|entry| &**entry.1)
    }

    #[must_use]
    pub fn with(&self, name: &str, text: &str) -> Self {
        let all = self.iter().map(|(name, text)| (name, &**text)).chain([(name, text)]);
        Self::of(all.map(|(name, text)| (name.into(), Some(text.into()))).collect())
    }

    fn of(all: BTreeMap<String, Option<String>>) -> Self {
        let all =
            all.into_iter().map(|(name, text)| (share(name), share(text.unwrap_or_default())));
        let all = Vec::from_iter(all);
        let runs =
            all.split_inclusive(|entry| xxh3_64(entry.0.as_bytes()).is_multiple_of(RUN_ENTRIES));
        Self(runs.map(|run| RUNS.share(run.into(), bytes_of(run))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// As if nothing were shared.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|run| bytes_of(run)).sum()
    }
}

fn bytes_of(run: &[Entry]) -> usize {
    run.iter().map(|(name, text)| ENTRY_BYTES + name.len() + text.len()).sum()
}

impl Serialize for Texts {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for Texts {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        nullable(from).map(Self::of)
    }
}
