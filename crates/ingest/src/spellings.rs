//! Reads the first spellings of streams, as format 2 kept them in the bucket.
//!
//! Format 2 gave a label to each stream that was spelled unlike the first of its translation, as
//! `a_b` is unlike `a.b`. A record dated before the identity switch must get the same label, or its
//! resend would count twice. Nothing writes these objects now. `docs/internals/format/history.md` has their layout.

use std::{sync::Arc, time::Duration};

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use quick_cache::{Weighter, sync::Cache};
use treering_core::{Error, Result, Tenant};
use xxhash_rust::xxh3::xxh3_64;

pub const SPELLINGS_FOLDER: &str = "spellings";
const MAGIC: &[u8; 8] = b"TRSPEL\x01\x00";
const SHARDS: u64 = 256;
const SHARDS_AT_ONCE: usize = 32;
/// A request waits for the objects as long as a write waits for the bucket.
const READ_TIMEOUT: Duration = Duration::from_millis(4500);
/// The cache takes about 50 MB.
const CACHED_ENTRIES: u64 = 2 << 20;
/// An object took no new key of a [`Level`] once it had this many entries.
const ROOM: [usize; 3] = [1 << 13, 1 << 15, 1 << 16];
/// Stands in place of a first if several came at once, or there was no room for one.
const SEVERAL: u64 = u64::MAX;

/// A stream as it was sent, in hashes that are part of format 2.
#[derive(Clone, Copy)]
pub(crate) struct Spelled {
    /// The hash of its job or service.
    pub source: u64,
    /// The hash of that, and of the names that it translates to.
    pub names: u64,
    /// The hash of its scope's version.
    pub version: u64,
    /// The hash of all that it translates to.
    pub series: u64,
    /// The hashes of how its metric is spelled, and of its labels without their values.
    pub spelling: [u32; 2],
    /// The hash of all that was sent.
    pub stream: u64,
    /// Whether another stream of this spelling could translate alike.
    pub is_lossy: bool,
}

/// How a stream differs from the one that has the plain labels. The default is not at all.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Difference {
    in_spelling: [bool; 2],
    in_stream: bool,
}

impl Difference {
    /// Returns the value of the label that marks the stream.
    pub fn id(self, spelled: &Spelled) -> Option<String> {
        let halves = [0, 1].map(|at| spelled.spelling[at] * u32::from(self.in_spelling[at]));
        let id = match self.in_stream || spelled.is_lossy {
            true => spelled.stream,
            false => xxh3_64(halves.map(u32::to_le_bytes).as_flattened()),
        };
        (self != Self::default()).then(|| format!("{id:016x}"))
    }
}

/// What a key is a hash of. It is in the key's low two bits.
#[derive(Clone, Copy)]
enum Level {
    Versioned,
    Series,
    Names,
}

/// One object: the first spelling of each translation.
#[derive(Default)]
struct Entries(HashMap<u64, u64>);

impl Entries {
    fn stored(&self, level: Level, translation: u64) -> Option<u64> {
        self.0.get(&(translation & !3 | level as u64)).copied()
    }

    fn had_no_room_for(&self, level: Level, translation: u64) -> bool {
        self.0.len() >= ROOM[level as usize] && self.stored(level, translation).is_none()
    }

    fn first(&self, level: Level, translation: u64) -> Option<u64> {
        let no_room = || self.had_no_room_for(level, translation).then_some(SEVERAL);
        self.stored(level, translation).or_else(no_room)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let is_sound =
            |(body, sum): &(&[u8], &[u8; 4])| crc32fast::hash(body).to_le_bytes() == **sum;
        let damaged = || Error::Corrupt("it fails its checksum".into());
        let (body, _) = bytes.split_last_chunk().filter(is_sound).ok_or_else(damaged)?;
        let body = body.strip_prefix(MAGIC).ok_or_else(|| Error::Newer("another format".into()))?;
        let pairs = body.as_chunks::<8>().0.as_chunks::<2>().0;
        Ok(Self(pairs.iter().map(|pair| pair.map(u64::from_le_bytes).into()).collect()))
    }
}

/// Fails unless an object of [`SPELLINGS_FOLDER`] can be read.
pub fn check_spellings(bytes: &[u8]) -> Result<()> {
    Entries::decode(bytes).map(drop)
}

#[derive(Clone)]
struct ByEntries;

impl Weighter<(u64, u64), Arc<Entries>> for ByEntries {
    fn weight(&self, _: &(u64, u64), entries: &Arc<Entries>) -> u64 {
        16 + entries.0.len() as u64
    }
}

/// A gateway's copies of the objects, by the tenant's seed and the shard.
pub(crate) struct Spellings {
    store: Arc<dyn ObjectStore>,
    shards: Cache<(u64, u64), Arc<Entries>, ByEntries>,
}

impl Spellings {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        // The cache has few parts, so that the largest object fits in one.
        let mut options = quick_cache::OptionsBuilder::new();
        let options = options.shards(4).estimated_items_capacity(1024);
        let options = options.weight_capacity(CACHED_ENTRIES).build().expect("both sizes are set");
        Self {
            store,
            shards: Cache::with_options(options, ByEntries, Default::default(), Default::default()),
        }
    }

    /// Reads an object and its backup, either of which may have entries that the other lacks.
    async fn read(&self, (tenant, shard): (u64, u64)) -> Result<Arc<Entries>> {
        let read = async |suffix| {
            let path = Path::from(format!("{SPELLINGS_FOLDER}/{tenant:016x}/{shard:02x}{suffix}"));
            let bytes = match self.store.get(&path).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(Entries::default()),
                reply => reply?.bytes().await?,
            };
            Result::<_>::Ok(Entries::decode(&bytes).unwrap_or_else(|error| {
                tracing::error!(%path, %error, "an object of spellings is damaged, and is passed over");
                Entries::default()
            }))
        };
        let (main, mut all) = tokio::try_join!(read(""), read("-spare"))?;
        all.0.extend(main.0);
        Ok(Arc::new(all))
    }
}

/// The objects that one request has met.
pub(crate) struct Judge<'a> {
    spellings: &'a Spellings,
    tenant: u64,
    known: HashMap<u64, Arc<Entries>>,
    unread: HashSet<u64>,
}

impl<'a> Judge<'a> {
    pub fn new(spellings: &'a Spellings, tenant: &Tenant) -> Self {
        Self {
            spellings,
            tenant: tenant.seed(),
            known: Default::default(),
            unread: Default::default(),
        }
    }

    /// Adds to `difference`. The answer holds only if [`Self::has_read_all`] afterwards.
    pub fn compare(&mut self, spelled: &Spelled, difference: &mut Difference) -> Option<()> {
        let shard = spelled.source % SHARDS;
        let [metric, labels] = spelled.spelling.map(u64::from);
        let spelling = metric << 32 | labels;
        let versioned = spelled.names ^ spelled.version;
        let spellings = self.shard(shard)?;
        let first_of_series = spellings.first(Level::Series, spelled.series);
        let first = match spellings.had_no_room_for(Level::Versioned, versioned) {
            false => spellings.first(Level::Versioned, versioned)?,
            true => {
                let further = self.shard(SHARDS + (spelled.names >> 8) % SHARDS)?;
                further.first(Level::Names, spelled.names)?
            }
        };
        if first == SEVERAL || first == spelling && spelled.is_lossy {
            difference.in_stream |= first_of_series? != spelled.stream;
        } else {
            difference.in_spelling[0] |= first >> 32 != metric;
            difference.in_spelling[1] |= first << 32 >> 32 != labels;
        }
        Some(())
    }

    fn shard(&mut self, shard: u64) -> Option<&Entries> {
        if !self.known.contains_key(&shard) && !self.unread.contains(&shard) {
            match self.spellings.shards.get(&(self.tenant, shard)) {
                Some(cached) => _ = self.known.insert(shard, cached),
                None => _ = self.unread.insert(shard),
            }
        }
        self.known.get(&shard).map(Arc::as_ref)
    }

    pub fn has_read_all(&self) -> bool {
        self.unread.is_empty()
    }

    /// Reads the objects that were missed. The request must then be decoded again.
    pub async fn read_missed(&mut self) -> Result<()> {
        let spellings = self.spellings;
        let tenant = self.tenant;
        let read = move |shard| async move {
            let key = (tenant, shard);
            let entries = spellings.shards.get_or_insert_async(&key, spellings.read(key)).await?;
            Result::<_>::Ok((shard, entries))
        };
        let all = stream::iter(Vec::from_iter(self.unread.drain().map(read)));
        let all = all.buffer_unordered(SHARDS_AT_ONCE).try_collect::<Vec<_>>();
        let late = |_| Error::Unavailable(format!("{SPELLINGS_FOLDER}/ was not read in time"));
        self.known.extend(tokio::time::timeout(READ_TIMEOUT, all).await.map_err(late)??);
        Ok(())
    }
}
