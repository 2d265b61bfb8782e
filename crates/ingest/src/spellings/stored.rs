//! The objects of spellings, which gateways add to by compare-and-swap, and this one's copies.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use object_store::{ObjectStore, ObjectStoreExt, PutMode, UpdateVersion, path::Path};
use parking_lot::Mutex;
use quick_cache::{Weighter, sync::Cache};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use treering_core::{Error, Result, Tenant};

use super::entries::Entries;

pub const SPELLINGS_FOLDER: &str = "spellings";
/// About 50 MB.
const MIN_CACHED_ENTRIES: u64 = 2 << 20;
/// An entry takes about 25 bytes, so the copies take a quarter as much as requests may.
const REQUEST_BYTES_PER_ENTRY: u64 = 100;
/// What an object's copy takes when it is empty.
const EMPTY_WEIGHT: u64 = 16;
/// An attempt's time doubles with each time-out, so that a slow store is waited for.
const FIRST_ATTEMPT_WITHIN: Duration = Duration::from_secs(2);
const MAX_DOUBLINGS: u32 = 5;
const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Shard {
    known: Mutex<Arc<Entries>>,
    /// What waiting requests have met. Whoever has the turn stores it all.
    waiting: Mutex<Vec<Weak<Entries>>>,
    /// With the number of attempts in a row that timed out.
    turn: Arc<tokio::sync::Mutex<u32>>,
}

/// With its number of entries when it was cached, since a cached weight must not change.
type Weighed = (Arc<Shard>, usize);

#[derive(Clone)]
struct ByEntries;

impl Weighter<(u64, u16), Weighed> for ByEntries {
    fn weight(&self, _: &(u64, u16), &(_, entries): &Weighed) -> u64 {
        EMPTY_WEIGHT + entries as u64
    }
}

pub(crate) struct Spellings {
    store: Arc<dyn ObjectStore>,
    /// By the tenant's seed, and the shard.
    shards: Cache<(u64, u16), Weighed, ByEntries>,
}

impl Spellings {
    /// For a gateway whose requests may take `request_bytes`.
    pub fn new(store: Arc<dyn ObjectStore>, request_bytes: u64) -> Self {
        let entries = MIN_CACHED_ENTRIES.max(request_bytes / REQUEST_BYTES_PER_ENTRY);
        // Few parts, so that the largest object fits in one.
        let mut options = quick_cache::OptionsBuilder::new();
        let options = options.shards(4).estimated_items_capacity(1024);
        let options = options.weight_capacity(entries).build().expect("both sizes are set");
        let (hasher, lifecycle) = Default::default();
        Self { store, shards: Cache::with_options(options, ByEntries, hasher, lifecycle) }
    }

    pub(super) fn known(&self, tenant: &Tenant, shard: u16) -> Arc<Entries> {
        let cached = self.shards.get(&(tenant.seed(), shard));
        cached.map(|(shard, _)| shard.known.lock().clone()).unwrap_or_default()
    }

    /// Returns entries that have an answer for each of `met`.
    pub(super) async fn settle(
        &self,
        tenant: &Tenant,
        number: u16,
        met: Entries,
        by: Instant,
    ) -> Result<Arc<Entries>> {
        let (key, met) = ((tenant.seed(), number), Arc::new(met));
        let (shard, _) =
            self.shards.get_or_insert_with(&key, || Result::<_>::Ok(Weighed::default()))?;
        let path = Path::from(format!("{SPELLINGS_FOLDER}/{:016x}/{number:02x}", key.0));
        shard.waiting.lock().push(Arc::downgrade(&met));
        let settle = async {
            let mut failures = 0;
            loop {
                let mut turn = shard.turn.clone().lock_owned().await;
                let known = shard.known.lock().clone();
                if known.settles(&met) {
                    self.shards.insert(key, (shard.clone(), known.len()));
                    return Ok(known);
                }
                // An attempt outlives its request, or a store slower than that would never take one.
                let own = (self.store.clone(), path.clone(), shard.clone(), met.clone());
                let attempt = tokio::spawn(async move {
                    let (store, path, shard, _still_waiting) = own;
                    let patience = FIRST_ATTEMPT_WITHIN * (1 << MAX_DOUBLINGS.min(*turn));
                    let outcome = timeout(patience, add(&store, &path, &shard)).await;
                    *turn = if outcome.is_ok() { 0 } else { *turn + 1 };
                    outcome
                });
                match attempt.await {
                    Ok(Ok(Ok(()))) => {}
                    Ok(Ok(Err(newer @ Error::Newer(_)))) => return Err(newer.in_object(&path)),
                    _ => {
                        failures += 1;
                        sleep(RETRY_AFTER.mul_f64(rand::random()) * failures).await;
                    }
                }
            }
        };
        let late =
            |_| Error::Unavailable(format!("the object store did not take new names in {path}"));
        timeout_at(by, settle).await.map_err(late)?
    }
}

/// Reads the object, and adds what is waited for unless another gateway changes it first.
async fn add(store: &Arc<dyn ObjectStore>, path: &Path, shard: &Shard) -> Result<()> {
    shard.waiting.lock().retain(|met| met.strong_count() > 0);
    let spare = Path::from(format!("{path}-spare"));
    let ((mut entries, mode), (spared, _)) =
        tokio::try_join!(read(&**store, path), read(&**store, &spare))?;
    let stored = entries.len();
    entries.restore(&spared);
    entries.restore(&shard.known.lock().clone());
    if entries.len() == stored {
        *shard.known.lock() = Arc::new(entries.clone());
    }
    let waiting = shard.waiting.lock().clone();
    waiting.iter().filter_map(Weak::upgrade).for_each(|met| entries.add(&met));
    if entries.len() > stored {
        store.put_opts(path, entries.encode().into(), mode.into()).await?;
        *shard.known.lock() = Arc::new(entries.clone());
    }
    if entries.len() > spared.len() {
        tokio::spawn(add_to_spare(store.clone(), spare, entries));
    }
    Ok(())
}

/// No write waits for this. If it fails, the next gateway that reads the object tries again.
async fn add_to_spare(store: Arc<dyn ObjectStore>, path: Path, entries: Entries) {
    let attempt = async || {
        let (mut spared, mode) = read(&*store, &path).await?;
        let stored = spared.len();
        spared.restore(&entries);
        if spared.len() > stored {
            store.put_opts(&path, spared.encode().into(), mode.into()).await?;
        }
        Result::<_>::Ok(())
    };
    for doublings in 0..MAX_DOUBLINGS {
        if let Ok(Ok(())) = timeout(FIRST_ATTEMPT_WITHIN * (1 << doublings), attempt()).await {
            return;
        }
        sleep(RETRY_AFTER * (1 << doublings)).await;
    }
}

/// Fails unless an object of [`SPELLINGS_FOLDER`] can be read.
pub fn check_spellings(bytes: &[u8]) -> Result<()> {
    Entries::decode(bytes).map(drop)
}

/// A damaged object counts as empty, so that the tenant can still write.
async fn read(store: &dyn ObjectStore, path: &Path) -> Result<(Entries, PutMode)> {
    let reply = match store.get(path).await {
        Err(object_store::Error::NotFound { .. }) => {
            return Ok((Entries::default(), PutMode::Create));
        }
        reply => reply?,
    };
    let (e_tag, version) = (reply.meta.e_tag.clone(), reply.meta.version.clone());
    let entries = match Entries::decode(&reply.bytes().await?) {
        Err(Error::Corrupt(cause)) => {
            tracing::error!(%path, cause, "an object of spellings is damaged, and is written anew");
            Entries::default()
        }
        entries => entries?,
    };
    Ok((entries, PutMode::Update(UpdateVersion { e_tag, version })))
}

#[cfg(test)]
mod tests {
    use object_store::{
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::{
        super::{Difference, Judge, SETTLE_WITHIN, Spelled},
        *,
    };

    fn by() -> Instant {
        Instant::now() + SETTLE_WITHIN
    }

    fn met(pairs: &[(u64, u64)]) -> Entries {
        let mut met = Entries::default();
        pairs.iter().for_each(|&(key, first)| met.propose(key, first));
        met
    }

    #[tokio::test(start_paused = true)]
    async fn gateways_that_race_on_a_slow_store_agree_and_put_back_a_damaged_object() {
        let wait_put_per_call = Duration::from_millis(200);
        let slow = ThrottleConfig { wait_put_per_call, ..Default::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), slow));
        let (tenant, gateways) =
            (Tenant::default(), [(); 8].map(|()| Spellings::new(store.clone(), 0)));
        let race = (0..24).map(async |own| {
            let gateway = &gateways[own as usize % 8];
            let known =
                gateway.settle(&tenant, 0, met(&[(0, own), (4 * own + 4, own)]), by()).await;
            known.unwrap().first(0).unwrap()
        });
        let firsts = futures::future::join_all(race).await;
        assert_eq!(firsts, [firsts[0]; 24]);

        let path = Path::from(format!("spellings/{:016x}/00", tenant.seed()));
        store.put(&path, "junk".into()).await.unwrap();
        store.config_mut(|slow| slow.wait_put_per_call = Duration::from_secs(7));
        for attempt in 0.. {
            let start = tokio::time::Instant::now();
            let settled = gateways[1].settle(&tenant, 0, met(&[(100, 5)]), by()).await;
            assert!(start.elapsed() < Duration::from_secs(5) && attempt < 5);
            if settled.is_ok() {
                break;
            }
        }
        let anew =
            Spellings::new(store, 0).settle(&tenant, 0, met(&[(0, 99)]), by()).await.unwrap();
        assert_eq!([anew.first(0), anew.first(100)], [Some(firsts[0]), Some(5)]);
    }

    fn named(source: u64, name: u64) -> Spelled {
        let names = xxhash_rust::xxh3::xxh3_64(&name.to_le_bytes());
        Spelled {
            source,
            names,
            version: 0,
            series: names,
            spelling: [1, 1],
            stream: 1,
            is_lossy: false,
        }
    }

    /// How many of a request's streams are marked.
    async fn marked(spellings: &Spellings, request: &[Spelled]) -> Result<usize> {
        let mut judge = Judge::new(spellings, Tenant::default());
        loop {
            let is_marked = |spelled: &&Spelled| {
                let mut difference = Difference::default();
                judge.compare(spelled, &mut difference);
                difference.id(spelled).is_some()
            };
            let marked = request.iter().filter(is_marked).count();
            if judge.is_settled() {
                return Ok(marked);
            }
            judge.settle().await?;
        }
    }

    #[tokio::test]
    async fn after_runaway_names_only_lookalikes_are_marked() {
        let spellings = Spellings::new(Arc::new(InMemory::new()), 0);
        let runaway = Vec::from_iter((0..100_000).map(|name| named(0, name)));
        assert_eq!(marked(&spellings, &runaway).await.unwrap(), 0);
        let plain = named(0, 100_000);
        assert_eq!(marked(&spellings, &[plain]).await.unwrap(), 0);
        let lookalike = Spelled { spelling: [1, 2], stream: 2, ..plain };
        assert_eq!(marked(&spellings, &[plain, lookalike]).await.unwrap(), 1);
    }

    #[tokio::test]
    async fn a_gateway_of_4_gib_remembers_500_names_of_each_of_6000_jobs() {
        let spellings = Spellings::new(Arc::new(InMemory::new()), 600 << 20);
        let tenants = ["a", "b"].map(Tenant::from_stored);
        let all = Vec::from_iter(tenants.iter().flat_map(|own| (0..256).map(move |n| (own, n))));
        let names = met(&Vec::from_iter((0..6000 * 500 / 512).map(|name| (4 * name, 1))));
        for &(tenant, shard) in &all {
            spellings.settle(tenant, shard, names.clone(), by()).await.unwrap();
        }
        let lost = all.iter().filter(|(tenant, n)| !spellings.known(tenant, *n).settles(&names));
        assert_eq!(lost.count(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_with_many_jobs_is_refused_in_time_on_a_slow_store_and_its_retries_get_on() {
        let wait_put_per_call = Duration::from_millis(1600);
        let slow = ThrottleConfig { wait_put_per_call, ..Default::default() };
        let spellings = Spellings::new(Arc::new(ThrottledStore::new(InMemory::new(), slow)), 0);
        let request = Vec::from_iter((0..256).map(|job| named(job, job)));
        for attempt in 0.. {
            let start = Instant::now();
            let outcome = marked(&spellings, &request).await;
            assert!(start.elapsed() < Duration::from_secs(5) && attempt < 5);
            if outcome.is_ok() {
                break;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_loss_of_any_one_object_changes_no_first_though_no_gateway_remembers_it() {
        let (store, tenant) = (Arc::new(InMemory::new()), Tenant::default());
        let first_after = async |own| {
            let known =
                Spellings::new(store.clone(), 0).settle(&tenant, 0, met(&[(0, own)]), by()).await;
            sleep(Duration::from_secs(1)).await;
            known.unwrap().first(0)
        };
        assert_eq!(first_after(1).await, Some(1));
        for (name, is_deleted) in [("00", true), ("00-spare", false), ("00", false)] {
            let path = Path::from(format!("spellings/{:016x}/{name}", tenant.seed()));
            match is_deleted {
                true => store.delete(&path).await.unwrap(),
                false => drop(store.put(&path, "junk".into()).await.unwrap()),
            }
            assert_eq!(first_after(2).await, Some(1), "{name}");
        }
    }
}
