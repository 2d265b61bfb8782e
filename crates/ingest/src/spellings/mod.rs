//! Keeps apart streams that are spelled differently and translate alike, as `a.b` and `a_b` do.
//!
//! Both spellings are common, so neither can always be marked, and they may come through different
//! gateways. So the bucket holds the first spelling of each translation, and streams of any other
//! get a label. An entry never changes, so a stream has the same labels in every request.

mod entries;
mod stored;

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use treering_core::{Result, Tenant};
use xxhash_rust::xxh3::xxh3_64;

use self::entries::{Entries, Level, SEVERAL};
pub(crate) use self::stored::Spellings;
pub use self::stored::{SPELLINGS_FOLDER, check_spellings};

const SHARDS: u64 = 256;
const SHARDS_AT_ONCE: usize = 32;
/// As long as a write waits for the bucket.
const SETTLE_WITHIN: Duration = Duration::from_millis(4500);

/// A stream as it was sent, in hashes that are part of the storage format.
#[derive(Clone, Copy)]
pub(crate) struct Spelled {
    /// Of its job or service.
    pub source: u64,
    /// Of that, and of the names that it translates to.
    pub names: u64,
    /// Of its scope's version.
    pub version: u64,
    /// Of all that it translates to.
    pub series: u64,
    /// Of how its metric is spelled, and its labels without their values.
    pub spelling: [u32; 2],
    /// Of all that was sent.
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
    /// The value of the label that marks it. It rests only on what differs, so that two metrics
    /// whose labels are spelled alike still match in a query.
    pub fn id(self, spelled: &Spelled) -> Option<String> {
        let halves = [0, 1].map(|at| spelled.spelling[at] * u32::from(self.in_spelling[at]));
        let id = match self.in_stream || spelled.is_lossy {
            true => spelled.stream,
            false => xxh3_64(halves.map(u32::to_le_bytes).as_flattened()),
        };
        (self != Self::default()).then(|| format!("{id:016x}"))
    }
}

/// What one request knows of its tenant's spellings, and what it has met that is not settled.
pub(crate) struct Judge<'a> {
    spellings: &'a Spellings,
    tenant: Tenant,
    /// By shard.
    known: HashMap<u16, Arc<Entries>>,
    met: HashMap<u16, Entries>,
    /// For all of the request's rounds.
    settle_by: Option<Instant>,
}

impl<'a> Judge<'a> {
    pub fn new(spellings: &'a Spellings, tenant: Tenant) -> Self {
        Self {
            spellings,
            tenant,
            known: HashMap::default(),
            met: HashMap::default(),
            settle_by: None,
        }
    }

    /// Adds to `difference`. The answer holds only if the request is still settled afterwards.
    pub fn compare(&mut self, spelled: &Spelled, difference: &mut Difference) {
        let (shard, [metric, labels]) =
            ((spelled.source % SHARDS) as u16, spelled.spelling.map(u64::from));
        let (spelling, versioned) = (metric << 32 | labels, spelled.names ^ spelled.version);
        let first = match self.known(shard).has_no_room_for(Level::Versioned.key(versioned)) {
            false => self.first(shard, Level::Versioned, versioned, spelling),
            // These are spread by name, so that a job with runaway names fills no object.
            true => {
                let further = SHARDS + (spelled.names >> 8) % SHARDS;
                self.first(further as u16, Level::Names, spelled.names, spelling)
            }
        };
        match first {
            None => {}
            Some(first) if first == spelling && !spelled.is_lossy => {}
            // Spellings that came together need not be of one series, so each series has a first.
            Some(first) if first == spelling || first == SEVERAL => {
                let first = self.first(shard, Level::Series, spelled.series, spelled.stream);
                difference.in_stream |= first != Some(spelled.stream);
            }
            Some(first) => {
                difference.in_spelling[0] |= first >> 32 != metric;
                difference.in_spelling[1] |= first << 32 >> 32 != labels;
            }
        }
    }

    fn known(&mut self, shard: u16) -> &Entries {
        self.known.entry(shard).or_insert_with(|| self.spellings.known(&self.tenant, shard))
    }

    fn first(&mut self, shard: u16, level: Level, translation: u64, own: u64) -> Option<u64> {
        let first = self.known(shard).first(level.key(translation));
        if first.is_none() {
            self.met.entry(shard).or_default().propose(level.key(translation), own);
        }
        first
    }

    pub fn is_settled(&self) -> bool {
        self.met.is_empty()
    }

    /// Has the bucket decide all that was met. The request must then be decoded again, which may
    /// meet new keys of the next level.
    pub async fn settle(&mut self) -> Result<()> {
        let (spellings, tenant) = (self.spellings, &self.tenant);
        let by = *self.settle_by.get_or_insert_with(|| Instant::now() + SETTLE_WITHIN);
        let settle = move |(shard, met)| async move {
            spellings.settle(tenant, shard, met, by).await.map(|known| (shard, known))
        };
        let all = Vec::from_iter(self.met.drain().map(settle));
        let settled: Vec<_> =
            stream::iter(all).buffer_unordered(SHARDS_AT_ONCE).try_collect().await?;
        self.known.extend(settled);
        Ok(())
    }
}
