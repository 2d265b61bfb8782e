//! A node's copy of the map, how recently the bucket confirmed it, and the store's clock.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use object_store::UpdateVersion;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout_at},
};
use treering_bucket::{Bucket, Object, is_same};
use treering_core::{DatabaseId, Error, Result, TimeRange};
use treering_map::{
    Lease, Map, MemberId, StoredMap, layout,
    message::{Hint, Target},
    timers::{FRESH_FOR, LEASE, POLL_EVERY, POLL_GAP, STALL},
};

use crate::{Clock, archive::decode_map, backup, store_clock::StoreClock, watched::Watched};

/// An idle poll reads the head of a larger map first, and the rest only if that has changed.
const SMALL_MAP_BYTES: usize = 2 << 10;

#[derive(Clone)]
pub struct Seen {
    pub map: Arc<Map>,
    pub version: UpdateVersion,
    /// When the newest request was sent that found no later map than this.
    pub confirmed_at: Duration,
    /// Since when this node has watched, without a gap, and seen no change.
    pub unchanged_since: Duration,
    /// What the last poll found in place of a later map. Nothing is served meanwhile.
    pub damage: Option<Error>,
    /// Standbys that are known to have taken over. Only speed rests on this.
    promoted: Arc<BTreeSet<Target>>,
}

impl Seen {
    /// Where a database's writes and reads should go now.
    pub fn owner(&self, database: DatabaseId) -> Option<Lease> {
        let holding = self.map.holding(database)?;
        let is_promoted =
            |lease: &Lease| self.promoted.contains(&Target { database, token: lease.token });
        holding.standby().filter(is_promoted).or(holding.lease())
    }

    /// Whether a lease has ended, or its standby has taken over.
    pub fn is_replaced(&self, Target { database, token }: Target) -> bool {
        !self.map.grants(database, token)
            || self.owner(database).is_some_and(|lease| lease.token > token)
    }
}

pub struct View {
    clock: Arc<dyn Clock>,
    seen: Watched<Seen>,
    /// Notified of each new map and promotion. `seen` also changes with every confirmation of the map,
    /// which would wake each write in progress tens of times a second.
    owners_changed: Notify,
    /// What the last poll found. A map that came otherwise is still read once, for its timestamp.
    last_read: Mutex<Object>,
    store_clock: Mutex<StoreClock>,
    poll_wanted: Notify,
    /// When the last heartbeat was sent that [`Self::note_word`] accepted.
    word_at: Mutex<Duration>,
}

impl View {
    /// Starts from the answer to a request that was sent at `sent_at`.
    pub fn new(
        clock: Arc<dyn Clock>,
        store_clock: StoreClock,
        (object, map): (Object, Map),
        sent_at: Duration,
    ) -> Self {
        let map = Arc::new(map);
        let now = clock.monotonic();
        // So that a cluster that has long been down elects at once. Timestamps are whole seconds.
        let age = store_clock.at(now).start.0.saturating_sub(object.modified.0) - 1_000_000_000;
        let seen = Watched::new(Seen {
            map,
            version: object.version.clone(),
            confirmed_at: sent_at,
            unchanged_since: now.saturating_sub(Duration::from_nanos(age.max(0) as u64)),
            damage: None,
            promoted: Arc::default(),
        });
        let store_clock = store_clock.into();
        let (owners_changed, poll_wanted, word_at) = Default::default();
        Self {
            clock,
            seen,
            owners_changed,
            last_read: object.into(),
            store_clock,
            poll_wanted,
            word_at,
        }
    }

    pub fn seen(&self) -> Seen {
        self.seen.read(Seen::clone)
    }

    pub fn map(&self) -> Arc<Map> {
        self.seen.read(|seen| seen.map.clone())
    }

    /// See [`Seen::owner`].
    pub fn owner(&self, database: DatabaseId) -> Option<Lease> {
        self.seen.read(|seen| seen.owner(database))
    }

    /// A paused owner never answers, so whoever waits for one also waits for this.
    pub async fn until_replaced(&self, target: Target) {
        self.find_by_owners(|seen| seen.is_replaced(target).then_some(())).await;
    }

    /// Waits until `look` finds something. It looks again only when an owner may have changed.
    pub async fn find_by_owners<R>(&self, mut look: impl FnMut(&Seen) -> Option<R>) -> R {
        loop {
            let changed = self.owners_changed.notified();
            if let Some(found) = self.seen.read(&mut look) {
                return found;
            }
            changed.await;
        }
    }

    /// Turns this node's writes and reads to standbys, ahead of the map.
    pub fn note_promoted(&self, targets: impl IntoIterator<Item = Target>) {
        self.seen.update(|Seen { map, promoted, .. }| {
            let promoted = Arc::make_mut(promoted);
            promoted.retain(|target| {
                let owner = map.holding(target.database).and_then(|holding| holding.lease());
                owner.is_some_and(|owner| owner.token < target.token)
            });
            promoted.extend(targets);
        });
        self.owners_changed.notify_waiters();
    }

    pub fn age(&self) -> Duration {
        let confirmed_at = self.seen.read(|seen| seen.confirmed_at);
        self.clock.monotonic().saturating_sub(confirmed_at)
    }

    /// Whether this node would have heard if it had lost a lease, as far as its clock can tell.
    pub fn is_in_touch(&self) -> bool {
        self.age() < LEASE || self.clock.monotonic() < *self.word_at.lock() + LEASE
    }

    /// The coordinator knows of no later leases. After a lapse it may have been replaced itself, so only
    /// the bucket can end one.
    pub fn note_word(&self, sent_at: Duration) {
        if self.is_in_touch() {
            let mut word_at = self.word_at.lock();
            *word_at = sent_at.max(*word_at);
        }
    }

    /// How long the map has gone unwritten, by the store's clock.
    pub fn nanos_since_written(&self) -> i64 {
        self.store_clock.lock().nanos_since_last(self.clock.monotonic())
    }

    /// See [`StoreClock::despite_drift`].
    pub fn store_time_despite_drift(&self) -> treering_core::Timestamp {
        self.store_clock.lock().despite_drift(self.clock.monotonic())
    }

    /// Waits for a map on which reads may be answered.
    pub async fn fresh(&self) -> Arc<Map> {
        self.younger_than(FRESH_FOR).await
    }

    pub async fn younger_than(&self, age: Duration) -> Arc<Map> {
        let is_young = |seen: &Seen| self.clock.monotonic() < seen.confirmed_at + age;
        self.poll_until(|seen| seen.damage.is_none() && is_young(seen)).await
    }

    pub fn damage(&self) -> Option<Error> {
        self.seen.read(|seen| seen.damage.clone())
    }

    /// Waits for a map that holds every change committed before this call.
    pub async fn refreshed(&self) -> Arc<Map> {
        let asked_at = self.clock.monotonic();
        self.poll_until(|seen| seen.confirmed_at >= asked_at).await
    }

    /// Polls without rest until `suffices`, which a new enough map must satisfy.
    pub async fn poll_until(&self, suffices: impl Fn(&Seen) -> bool) -> Arc<Map> {
        let look = |seen: &Seen| {
            let found = suffices(seen).then(|| seen.map.clone());
            if found.is_none() {
                self.poll_soon();
            }
            found
        };
        self.seen.find(look).await
    }

    /// Waits, asking for no extra poll, until `look` finds something.
    pub async fn find<R>(&self, look: impl FnMut(&Seen) -> Option<R>) -> R {
        self.seen.find(look).await
    }

    pub async fn until(&self, mut holds: impl FnMut(&Map) -> bool) -> Arc<Map> {
        self.seen.find(|seen| holds(&seen.map).then(|| seen.map.clone())).await
    }

    pub fn poll_soon(&self) {
        self.poll_wanted.notify_one();
    }

    /// Takes in a map that was the newest at some moment after `sent_at`.
    pub fn install(&self, map: Arc<Map>, version: UpdateVersion, sent_at: Duration) {
        let is_new = self.seen.update(|seen| {
            let now = self.clock.monotonic();
            let is_new = map.generation > seen.map.generation;
            if is_new || now > seen.confirmed_at + STALL {
                seen.unchanged_since = now;
            }
            if is_new {
                seen.map = map;
                seen.version = version;
            } else if map.generation == seen.map.generation && sent_at >= seen.confirmed_at {
                // The same bytes get a new tag if they are stored again, as when they are encrypted.
                seen.version = version;
            }
            seen.confirmed_at = seen.confirmed_at.max(sent_at);
            is_new
        });
        if is_new {
            self.owners_changed.notify_waiters();
        }
    }

    /// Takes in the answer to a request that was sent when generation `known` had been seen.
    pub async fn install_object(
        &self,
        bucket: &Bucket,
        object: Object,
        sent_at: Duration,
        known: u64,
    ) -> Result<()> {
        let map = self.decode(bucket, &object, known).await?;
        // A poll takes in a restored backup, once it has found that to be the last.
        if !backup::is_leap(known, map.generation) {
            self.install_decoded(map, object, sent_at);
        }
        Ok(())
    }

    fn install_decoded(&self, map: Arc<Map>, object: Object, sent_at: Duration) {
        self.store_clock.lock().note(object.modified, sent_at, self.clock.monotonic());
        self.install(map, object.version, sent_at);
    }

    /// Fails with [`Error::Invalid`] if the map is another cluster's, which nothing can cure.
    async fn decode(&self, bucket: &Bucket, object: &Object, known: u64) -> Result<Arc<Map>> {
        let Seen { map, version, .. } = self.seen();
        let is_known = is_same(&version, &object.version);
        let map = if is_known {
            map
        } else {
            Arc::new(decode_map(bucket, &object.bytes, Some(&map)).await?)
        };
        if map.secret != self.map().secret {
            let cause = "another cluster has replaced this node's in the bucket: restart the node";
            return Err(Error::Invalid(cause.into()));
        }
        if !map.is_upgraded() {
            return Err(layout::map_from_before_upgrade());
        }
        if map.generation < known {
            let cause = format!("its generation fell from {known} to {}", map.generation);
            return Err(layout::damaged_map(cause));
        }
        Ok(map)
    }

    /// Takes in the coordinator's word of a new generation, and the map itself if it is enclosed.
    pub fn take_hint(&self, this_member: MemberId, hint: Hint, enclosed: &[u8]) {
        if hint.generation <= self.map().generation {
            return;
        }
        let map = StoredMap::decode(enclosed).and_then(|mut stored| {
            stored.fill(&self.map().epochs);
            stored.into_map()
        });
        // One that does not list this process may come from another copy of the bucket.
        match map.ok().filter(|map| map.members.contains_key(&this_member)) {
            Some(map) => {
                let version = UpdateVersion { e_tag: hint.e_tag, version: hint.version };
                self.install(Arc::new(map), version, Duration::ZERO);
            }
            None => self.poll_soon(),
        }
    }

    /// The earliest and latest that the store's clock can now show.
    pub fn store_time(&self) -> TimeRange {
        self.store_clock.lock().at(self.clock.monotonic())
    }

    /// Returns only if the bucket has come to hold another cluster.
    pub async fn keep_polling(&self, bucket: &Bucket, polled: impl Fn()) {
        let mut is_idle = false;
        loop {
            let started = Instant::now();
            let damage = self.poll(bucket, is_idle).await.err();
            if damage != self.damage() {
                damage.iter().for_each(|error| tracing::error!(%error, "cannot use the map"));
                self.seen.update(|seen| seen.damage.clone_from(&damage));
            }
            if let Some(Error::Invalid(_)) = damage {
                return;
            }
            polled();
            sleep_until(started + POLL_GAP).await;
            is_idle = timeout_at(started + POLL_EVERY, self.poll_wanted.notified()).await.is_err();
        }
    }

    /// A poll `is_idle` if nobody waits for it.
    pub async fn poll(&self, bucket: &Bucket, is_idle: bool) -> Result<()> {
        let sent_at = self.clock.monotonic();
        let known = self.map().generation;
        let missing = || layout::damaged_map("it has been deleted");
        let last_read = self.last_read.lock().clone();
        let object = read_again(bucket, &last_read, is_idle).await?.ok_or_else(missing)?;
        *self.last_read.lock() = object.clone();
        let map = self.decode(bucket, &object, known).await?;
        if backup::is_leap(known, map.generation) {
            backup::check_map(&map, backup::Backups::read(bucket).await?.last.as_ref())?;
        }
        self.install_decoded(map, object, sent_at);
        Ok(())
    }
}

async fn read_again(bucket: &Bucket, known: &Object, is_idle: bool) -> Result<Option<Object>> {
    if is_idle
        && known.bytes.len() > SMALL_MAP_BYTES
        && let Ok(Some(head)) =
            bucket.peek_again(&layout::map(), known, Map::HEAD_BYTES as u64).await
    {
        if is_same(&head.version, &known.version) {
            return Ok(Some(known.clone()));
        }
        if let Some(bytes) = Map::complete(&head.bytes, &known.bytes) {
            return Ok(Some(Object { bytes, ..head }));
        }
    }
    bucket.get_again(&layout::map(), known).await
}
