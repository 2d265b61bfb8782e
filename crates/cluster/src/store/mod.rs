//! Requests to the object store, retried and hedged until their outcome is known.

mod congestion;
mod patient;

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use congestion::{RetryBudget, Slowdown};
use futures::{FutureExt, StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use object_store::{
    Error as StoreError, GetOptions, ObjectMeta, ObjectStore, PutMode, PutPayload, UpdateVersion,
    path::Path,
};
use parking_lot::Mutex;
pub(crate) use patient::PatientStore;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout},
};
use treering_core::{Error, Result, Timestamp};

/// Past the slowest usual reply, so that a healthy store sees few hedges.
const HEDGE_AFTER: Duration = Duration::from_millis(300);
const HEDGE_BYTES_PER_MS: u64 = 40_000;
/// So that one pause does not put off the hedges that follow it.
const LONGEST_USUAL_SWAP: Duration = Duration::from_secs(1);
/// Listings take several pages, and a download's size is not known beforehand.
const HEDGE_LONG_AFTER: Duration = Duration::from_millis(1000);
const MAX_ATTEMPTS_IN_FLIGHT: usize = 3;
/// More slow requests than this mean a slow store, which hedges would only make slower.
const MAX_HEDGED_REQUESTS: usize = 16;
/// Lone failures are retried at once. A run of them means throttling or an outage.
const IMMEDIATE_RETRIES: u32 = 2;
const FIRST_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
const WARN_AFTER_FAILURES: u32 = 8;
/// As do servers that compare a quoted ETag with a bare one.
pub(crate) const REFUSES_OWN_TAG: &str = "refuses If-Match although the ETag is the object's own";

pub(crate) struct Object {
    pub bytes: Bytes,
    pub version: UpdateVersion,
    /// By the store's clock.
    pub modified: Timestamp,
}

pub(crate) enum Swap {
    Done(UpdateVersion),
    /// The object holds other bytes. Ours may have been there before them.
    Lost(Object),
}

#[derive(Debug, Default)]
pub(crate) struct Effort {
    pub hedges: AtomicU64,
    pub retries: AtomicU64,
    /// A moving average of the time that conditional writes take.
    usual_swap_millis: AtomicU64,
    slowdown: Slowdown,
    /// When each conditional write that is under way began.
    swaps: Mutex<VecDeque<Weak<Instant>>>,
    /// The state of a generator for jitter, which a simulation must be able to replay.
    jitter: AtomicU64,
}

impl Effort {
    /// It is under way until the result is dropped.
    fn begin_swap(&self) -> Arc<Instant> {
        let (mut swaps, began) = (self.swaps.lock(), Arc::new(Instant::now()));
        swaps.retain(|other| other.strong_count() > 0);
        swaps.push_back(Arc::downgrade(&began));
        began
    }

    fn note_swap(&self, took: Duration) {
        let usual = self.usual_swap_millis.load(Ordering::Relaxed);
        let took = took.min(LONGEST_USUAL_SWAP).as_millis() as u64;
        self.usual_swap_millis.store((usual * 7 + took) / 8, Ordering::Relaxed);
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Bucket {
    pub store: Arc<dyn ObjectStore>,
    pub effort: Arc<Effort>,
    hedging: Arc<Semaphore>,
    retries: Arc<RetryBudget>,
    attempt_timeout: Duration,
    /// How long to keep retrying.
    patience: Duration,
}

impl Bucket {
    /// For the map and other small objects. It never gives up.
    pub fn control(store: Arc<dyn ObjectStore>) -> Self {
        let (attempt_timeout, patience) = (Duration::from_secs(3), Duration::MAX);
        let hedging = Arc::new(Semaphore::new(MAX_HEDGED_REQUESTS));
        let retries = Arc::new(RetryBudget::new(Duration::ZERO));
        Self { store, effort: Arc::default(), hedging, retries, attempt_timeout, patience }
    }

    /// For logs and manifests. It never gives up.
    pub fn data(store: Arc<dyn ObjectStore>) -> Self {
        let retries = Arc::new(RetryBudget::new(Duration::from_millis(1500)));
        Self { attempt_timeout: Duration::from_secs(10), retries, ..Self::control(store) }
    }

    /// So that nodes do not back off in step.
    pub fn seeded(self, seed: u64) -> Self {
        self.effort.jitter.store(seed, Ordering::Relaxed);
        self
    }

    /// How many times longer a log's tick should be, because writes are being refused.
    pub fn slowdown(&self) -> u32 {
        self.effort.slowdown.factor() as u32
    }

    /// The age of the oldest conditional write that is under way.
    pub fn write_latency(&self) -> Duration {
        let swaps = self.effort.swaps.lock();
        swaps.iter().find_map(Weak::upgrade).map_or(Duration::ZERO, |began| began.elapsed())
    }

    pub fn is_failing(&self) -> bool {
        self.slowdown() > 1
    }

    fn backoff(&self, failures: u32) -> Duration {
        let immediate = if self.is_failing() { 0 } else { IMMEDIATE_RETRIES };
        let Some(doublings) = failures.checked_sub(immediate + 1) else { return Duration::ZERO };
        let longest = (FIRST_BACKOFF * (1 << doublings.min(8))).min(MAX_BACKOFF);
        let seed = self.effort.jitter.fetch_add(1, Ordering::Relaxed);
        longest.mul_f64(StdRng::seed_from_u64(seed).random_range(0.5..1.5))
    }

    /// A handle that returns the last error once `patience` has passed.
    pub fn giving_up_after(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// Makes attempts, several at once if they are slow, until one gives anything but
    /// [`Error::Unavailable`].
    ///
    /// One attempt at a time is given twice as long as the last such had, so that a transfer or
    /// listing that is merely long gets to finish, while the others keep probing for a recovery.
    async fn persist<T, F>(
        &self,
        hedge_after: Duration,
        upload_bytes: u64,
        attempt: impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let started = Instant::now();
        let mut running = FuturesUnordered::new();
        let (mut failures, mut turn_to_hedge) = (0, None);
        let usual_limit = self.attempt_timeout.max(hedge_after * 4);
        let mut idle_long_limit = Some(usual_limit);
        loop {
            let long_limit = idle_long_limit.take();
            let limited = timeout(long_limit.unwrap_or(usual_limit), attempt());
            running.push(limited.map(move |finished| (finished, long_limit)));
            let mut next_at = Instant::now() + hedge_after * running.len() as u32;
            loop {
                let has_room = running.len() < MAX_ATTEMPTS_IN_FLIGHT;
                let needs_turn = !running.is_empty() && turn_to_hedge.is_none();
                let due = async {
                    sleep_until(next_at).await;
                    if needs_turn {
                        turn_to_hedge = self.hedging.acquire().await.ok();
                    }
                    if upload_bytes > 0 {
                        self.retries.spend(upload_bytes).await;
                    }
                };
                let (finished, long_limit) = tokio::select! {
                    biased;
                    Some(finished) = running.next() => finished,
                    () = due, if has_room => break,
                };
                let growth = if finished.is_err() { 2 } else { 1 };
                idle_long_limit = idle_long_limit.or(long_limit.map(|limit| limit * growth));
                let has_failed = matches!(finished, Err(_) | Ok(Err(Error::Unavailable(_))));
                if upload_bytes > 0 {
                    self.effort.slowdown.note(has_failed);
                }
                if upload_bytes > 0 && !has_failed {
                    self.retries.note_success(upload_bytes);
                }
                let cause = match finished {
                    Ok(Err(Error::Unavailable(cause))) => cause,
                    Ok(outcome) => return outcome,
                    Err(_) => "the object store did not answer".into(),
                };
                failures += 1;
                if failures == WARN_AFTER_FAILURES {
                    tracing::warn!(%cause, "a store request keeps failing");
                }
                if started.elapsed() >= self.patience {
                    return Err(Error::Unavailable(cause));
                }
                next_at = Instant::now() + self.backoff(failures);
            }
            let counter = if failures == 0 { &self.effort.hedges } else { &self.effort.retries };
            counter.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Reads a small object.
    pub async fn get(&self, path: &Path) -> Result<Option<Object>> {
        self.persist(HEDGE_AFTER, 0, || self.get_once(path, None)).await
    }

    /// Reads all or part of an object that must exist, and may be large.
    pub async fn download(&self, path: &Path, range: Option<Range<u64>>) -> Result<Bytes> {
        let found =
            self.persist(HEDGE_LONG_AFTER, 0, || self.get_once(path, range.clone())).await?;
        let missing = || Error::Stale(format!("object {path} is missing"));
        found.map(|object| object.bytes).ok_or_else(missing)
    }

    async fn get_once(&self, path: &Path, range: Option<Range<u64>>) -> Result<Option<Object>> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let reply = match self.store.get_opts(path, options).await {
            Err(StoreError::NotFound { .. }) => return Ok(None),
            reply => reply.map_err(unavailable)?,
        };
        let modified = Timestamp::from_millis(reply.meta.last_modified.timestamp_millis());
        let (e_tag, version) = (reply.meta.e_tag.clone(), reply.meta.version.clone());
        let bytes = reply.bytes().await.map_err(unavailable)?;
        Ok(Some(Object { bytes, version: UpdateVersion { e_tag, version }, modified }))
    }

    /// Writes `body` if the object is at version `expected`, or is absent if that is `None`.
    ///
    /// A refused attempt may follow one of ours that succeeded unseen, so the object is read
    /// back. No other writer may ever produce the same bytes, unless either's would do.
    pub async fn swap(
        &self,
        path: &Path,
        expected: Option<&UpdateVersion>,
        body: PutPayload,
    ) -> Result<Swap> {
        let _began = self.effort.begin_swap();
        let attempt = || async {
            let started = Instant::now();
            let mode = expected.cloned().map_or(PutMode::Create, PutMode::Update);
            let refusal = match self.store.put_opts(path, body.clone(), mode.into()).await {
                Ok(stored) => {
                    self.effort.note_swap(started.elapsed());
                    return Ok(Swap::Done(stored.into()));
                }
                Err(error @ StoreError::AlreadyExists { .. }) => error,
                Err(error @ StoreError::Precondition { .. }) => error,
                Err(error) => return Err(unavailable(error)),
            };
            let is_mismatch = matches!(refusal, StoreError::Precondition { .. });
            match self.get_once(path, None).await? {
                Some(found) if holds(&found.bytes, &body) => Ok(Swap::Done(found.version)),
                Some(found) if !expected.is_some_and(|old| is_same(old, &found.version)) => {
                    Ok(Swap::Lost(found))
                }
                None if expected.is_some() => Err(Error::Stale(format!("object {path} is gone"))),
                Some(_) if is_mismatch => Err(Error::Unavailable(REFUSES_OWN_TAG.into())),
                // A 409 between two attempts in flight can leave the object as it was.
                _ => Err(unavailable(refusal)),
            }
        };
        let transfer = Duration::from_millis(body.content_length() as u64 / HEDGE_BYTES_PER_MS);
        // A hedge helps a straggler. When every write is slow the link is full, and it would only add to that.
        let usual = Duration::from_millis(self.effort.usual_swap_millis.load(Ordering::Relaxed));
        self.persist((HEDGE_AFTER + transfer).max(usual * 2), body.content_length() as u64, attempt)
            .await
    }

    /// Writes `body` unless the object exists, and does not say which it was. After a conflict
    /// with another write in flight, neither may have been stored.
    pub async fn put_if_absent(&self, path: &Path, body: PutPayload) -> Result<()> {
        let attempt = || async {
            match self.store.put_opts(path, body.clone(), PutMode::Create.into()).await {
                Ok(_) | Err(StoreError::AlreadyExists { .. }) => Ok(()),
                Err(error) => Err(unavailable(error)),
            }
        };
        self.persist(HEDGE_AFTER, body.content_length() as u64, attempt).await
    }

    /// The objects under `folder` whose paths sort after `after`, which must be inside it:
    /// SeaweedFS lists nothing after the folder's own name.
    pub async fn list_after(&self, folder: &Path, after: Option<&Path>) -> Result<Vec<ObjectMeta>> {
        let attempt = || async {
            let listing = match after {
                Some(after) => self.store.list_with_offset(Some(folder), after),
                None => self.store.list(Some(folder)),
            };
            listing.try_collect().await.map_err(unavailable)
        };
        self.persist(HEDGE_LONG_AFTER, 0, attempt).await
    }

    pub async fn list(&self, folder: &Path) -> Result<Vec<ObjectMeta>> {
        self.list_after(folder, None).await
    }

    pub async fn subfolders(&self, folder: &Path) -> Result<Vec<Path>> {
        let attempt = || async {
            let listing = self.store.list_with_delimiter(Some(folder)).await;
            Ok(listing.map_err(unavailable)?.common_prefixes)
        };
        self.persist(HEDGE_LONG_AFTER, 0, attempt).await
    }

    /// Tries once, and returns how many went. Callers list again later and find what is left.
    pub async fn delete(&self, paths: Vec<Path>) -> usize {
        if paths.is_empty() {
            return 0;
        }
        let mut results = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        let (mut deleted, mut failure) = (0, None);
        let count = async {
            while let Some(result) = results.next().await {
                match result {
                    // S3 answers that it deleted an absent object, and GCS and Azure that they did not.
                    Ok(_) | Err(StoreError::NotFound { .. }) => deleted += 1,
                    Err(error) => failure = Some(error),
                }
            }
        };
        let _ = timeout(self.attempt_timeout * 6, count).await;
        if let Some(error) = failure {
            tracing::warn!(%error, "cannot delete garbage: if this lasts, the bucket will only grow");
        }
        deleted
    }
}

/// Where versioning is suspended, S3 gives a version id with a read and none with a write.
pub(crate) fn is_same(a: &UpdateVersion, b: &UpdateVersion) -> bool {
    a.e_tag == b.e_tag && a.version.as_ref().zip(b.version.as_ref()).is_none_or(|(a, b)| a == b)
}

fn holds(mut stored: &[u8], body: &PutPayload) -> bool {
    let matches =
        |chunk: &Bytes| stored.strip_prefix(&chunk[..]).map(|rest| stored = rest).is_some();
    body.iter().all(matches) && stored.is_empty()
}

pub(crate) fn unavailable(error: StoreError) -> Error {
    Error::Unavailable(format!("object store: {error}"))
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use object_store::memory::InMemory;

    use super::*;

    #[test]
    fn a_version_id_that_only_reads_give_is_no_change() {
        let of = |e_tag: &str, id: Option<&str>| UpdateVersion {
            e_tag: Some(e_tag.into()),
            version: id.map(Into::into),
        };
        assert!(is_same(&of("a", None), &of("a", Some("null"))));
        assert!(!is_same(&of("a", None), &of("b", Some("null"))));
        // GCS compares the generation, which changes even if the bytes do not.
        assert!(!is_same(&of("a", Some("1")), &of("a", Some("2"))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_for_all_gets_few_hedges() {
        let (bucket, attempts) = (Bucket::data(Arc::new(InMemory::new())), AtomicU64::new(0));
        let attempt = || async {
            attempts.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(Duration::from_secs(2)).await;
            Ok(())
        };
        let outcomes = join_all((0..400).map(|_| bucket.persist(HEDGE_AFTER, 0, attempt))).await;
        assert!(outcomes.iter().all(Result::is_ok));
        assert!((401..450).contains(&attempts.load(Ordering::Relaxed)), "{attempts:?}");
    }
}
