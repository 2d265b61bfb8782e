//! The store's client: the one layer that retries and hedges requests, until their outcome is known.

mod errors;
mod files;
mod hedge;
mod progress;
mod retry;
mod retry_budget;
mod rewrites;
#[cfg(test)]
mod slow_link;
mod window;

use std::{collections::BTreeSet, iter::once, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use errors::{is_absent, is_past_end, is_too_soon, unavailable};
pub use files::FileStore;
use futures::{StreamExt, TryStreamExt, stream};
use hedge::Hedger;
use object_store::{
    Error as StoreError, GetOptions, GetResult, ObjectMeta, ObjectStore, PutMode, PutPayload,
    UpdateVersion, path::Path,
};
pub use progress::{Direction, Progress};
use retry::{Effort, Transfer};
use retry_budget::RetryBudget;
use tokio::time::timeout;
use treering_core::{Error, Result, Timestamp};
use window::Window;

/// As do servers that compare a quoted ETag with a bare one.
pub const REFUSES_OWN_TAG: &str = "refuses If-Match although the ETag is the object's own";

/// How many requests of each class a node has at the store, besides a few hedges.
const CONTROL_REQUESTS: u16 = 32;
/// With all but one lost, a log's tick is six times as long, which leaves a write time for a retry.
const SLOT_WRITES: u16 = 10;
const DATA_WRITES: u16 = 128;
const DATA_READS: u16 = 512;

#[derive(Clone)]
pub struct Object {
    pub bytes: Bytes,
    pub version: UpdateVersion,
    /// By the store's clock.
    pub modified: Timestamp,
}

pub enum Swap {
    Done(UpdateVersion),
    /// The object holds other bytes. Ours may have been there before them.
    Lost(Object),
}

/// Requests that wait for no others' connections or hedges.
#[derive(Debug)]
struct Class {
    window: Window,
    hedger: Hedger,
}

impl Class {
    fn of_reads(most: u16) -> Arc<Self> {
        Arc::new(Self { window: Window::new(most), hedger: Hedger::of_reads() })
    }

    fn of_writes(most: u16) -> Arc<Self> {
        Arc::new(Self { window: Window::new(most), hedger: Hedger::of_writes() })
    }
}

/// Each kind of traffic has its own.
#[derive(Clone, Debug)]
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    pub effort: Arc<Effort>,
    reads: Arc<Class>,
    writes: Arc<Class>,
    retries: Arc<RetryBudget>,
    rewrites: Arc<rewrites::Rewrites>,
    /// How long an attempt may be silent.
    attempt_timeout: Duration,
    /// How long to keep retrying.
    timeout: Duration,
}

impl Bucket {
    fn new(
        store: Arc<dyn ObjectStore>,
        (reads, writes): (u16, u16),
        attempt_seconds: u64,
        max_retry_cost: Duration,
    ) -> Self {
        Self {
            store,
            effort: Arc::new(Effort::new()),
            reads: Class::of_reads(reads),
            writes: Class::of_writes(writes),
            retries: Arc::new(RetryBudget::new(max_retry_cost)),
            rewrites: Arc::default(),
            attempt_timeout: Duration::from_secs(attempt_seconds),
            timeout: Duration::MAX,
        }
    }

    /// For the map and other small objects. It never gives up.
    pub fn control(store: Arc<dyn ObjectStore>) -> Self {
        Self::new(store, (CONTROL_REQUESTS, CONTROL_REQUESTS), 3, Duration::ZERO)
    }

    /// For logs and manifests. It never gives up.
    pub fn data(store: Arc<dyn ObjectStore>) -> Self {
        Self::new(store, (DATA_READS, DATA_WRITES), 10, Duration::from_millis(1500))
    }

    /// A handle for a writer's own slots, which every acknowledgment waits for.
    pub fn for_slots(&self) -> Self {
        Self { reads: self.effort.looks.clone(), writes: self.effort.slots.clone(), ..self.clone() }
    }

    /// A handle that returns the last error once `timeout` has passed.
    pub fn giving_up_after(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Reads a small object.
    pub async fn get(&self, path: &Path) -> Result<Option<Object>> {
        self.persist(Transfer::Read(0), || self.get_once(path, None, None)).await
    }

    /// Gets an object, but the store sends no bytes if the object is still the `known` one.
    pub async fn get_again(&self, path: &Path, known: &Object) -> Result<Option<Object>> {
        self.persist(Transfer::Read(0), || self.get_once(path, None, Some(known))).await
    }

    /// Like [`Self::get_again`], but of another version it reads only the first `bytes`.
    pub async fn peek_again(
        &self,
        path: &Path,
        known: &Object,
        bytes: u64,
    ) -> Result<Option<Object>> {
        self.persist(Transfer::Read(0), || self.get_once(path, Some(0..bytes), Some(known))).await
    }

    /// Reads all or part of an object that must exist, and may be large.
    pub async fn download(&self, path: &Path, range: Option<Range<u64>>) -> Result<Bytes> {
        let transfer =
            range.as_ref().map_or(Transfer::Long, |range| Transfer::Read(range.end - range.start));
        let found = self.persist(transfer, || self.get_once(path, range.clone(), None)).await?;
        let missing = || Error::Stale(format!("object {path} is missing"));
        found.map(|object| object.bytes).ok_or_else(missing)
    }

    /// Begins a read. An error or a proxy's page may come under a status of success, and the
    /// library would take it for an object that has no ETag and dates from 1970.
    async fn open(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        let reply = self.store.get_opts(path, options).await?;
        if reply.meta.e_tag.is_none() || reply.meta.last_modified.timestamp() == 0 {
            let source = format!("the answer for {path} lacks an ETag or Last-Modified").into();
            return Err(StoreError::Generic { store: "HTTP", source });
        }
        Ok(reply)
    }

    async fn get_once(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        known: Option<&Object>,
    ) -> Result<Option<Object>> {
        let if_none_match = known.and_then(|known| known.version.e_tag.clone());
        let options =
            GetOptions { range: range.map(Into::into), if_none_match, ..GetOptions::default() };
        let reply = match self.open(path, options).await {
            Err(StoreError::NotModified { .. }) if known.is_some() => return Ok(known.cloned()),
            Err(error) if is_absent(&error) => return Ok(None),
            Err(error) if is_past_end(&error) => {
                return Err(Error::Corrupt("it is cut short".into()));
            }
            reply => reply.map_err(unavailable)?,
        };
        let modified = Timestamp::from_millis(reply.meta.last_modified.timestamp_millis());
        let e_tag = reply.meta.e_tag.clone();
        let version = reply.meta.version.clone();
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
        Ok(self.swap_beside(path, expected, body, || ()).await?.0)
    }

    /// Swaps an object, and begins each attempt by calling `beside`. Returns what the deciding attempt got.
    pub async fn swap_beside<T>(
        &self,
        path: &Path,
        expected: Option<&UpdateVersion>,
        body: PutPayload,
        beside: impl Fn() -> T,
    ) -> Result<(Swap, T)> {
        let attempt = || async {
            let mode = expected.cloned().map_or(PutMode::Create, PutMode::Update);
            let refusal = match self.store.put_opts(path, body.clone(), mode.into()).await {
                Ok(stored) => return Ok(Swap::Done(stored.into())),
                Err(error @ StoreError::AlreadyExists { .. }) => error,
                Err(error @ StoreError::Precondition { .. }) => error,
                Err(error) if is_too_soon(&error) => {
                    self.rewrites.note_refusal();
                    error
                }
                Err(error) => return Err(unavailable(error)),
            };
            let is_mismatch = matches!(refusal, StoreError::Precondition { .. });
            match self.get_once(path, None, None).await? {
                Some(found) if holds(&found.bytes, &body) => Ok(Swap::Done(found.version)),
                Some(found) if !expected.is_some_and(|old| is_same(old, &found.version)) => {
                    Ok(Swap::Lost(found))
                }
                None if expected.is_some() => Err(Error::Stale(format!("object {path} is gone"))),
                Some(_) if is_mismatch => Err(Error::Unavailable(REFUSES_OWN_TAG.into())),
                // A 429, or a 409 between two attempts in flight, can leave the object as it was.
                _ => Err(unavailable(refusal)),
            }
        };
        let attempt = || async {
            let begun = beside();
            Ok((attempt().await?, begun))
        };
        if expected.is_some() {
            self.rewrites.until_due(path).await;
        }
        let swap = self.persist(Transfer::Write(body.content_length() as u64), attempt).await;
        // A lost swap wrote nothing, and the version that it found may be old enough to replace at once.
        if !matches!(swap, Ok((Swap::Lost(_), _))) {
            self.rewrites.note_written(path);
        }
        swap
    }

    /// Writes `body` unless the object exists.
    pub async fn put_if_absent(&self, path: &Path, body: PutPayload) -> Result<()> {
        self.swap(path, None, body).await.map(drop)
    }

    /// Writes `body` unless the object exists with bytes that `will_do`.
    pub async fn put_unless(
        &self,
        path: &Path,
        body: PutPayload,
        will_do: impl Fn(&[u8]) -> bool,
    ) -> Result<UpdateVersion> {
        let mut over = None;
        loop {
            match self.swap(path, over.as_ref(), body.clone()).await? {
                Swap::Lost(found) if !will_do(&found.bytes) => over = Some(found.version),
                Swap::Done(version) | Swap::Lost(Object { version, .. }) => return Ok(version),
            }
        }
    }

    /// Like [`Self::put_if_absent`], but it reads nothing back once the store has tested the condition.
    pub async fn offer(&self, path: &Path, body: PutPayload) -> Result<()> {
        self.put_among_rivals(path, body, PutMode::Create).await
    }

    /// Writes `body` over whatever is there. Anyone who writes the object meanwhile must write the same.
    pub async fn put(&self, path: &Path, body: PutPayload) -> Result<()> {
        self.put_among_rivals(path, body, PutMode::Overwrite).await
    }

    async fn put_among_rivals(&self, path: &Path, body: PutPayload, mode: PutMode) -> Result<()> {
        let will_do = |found: Object| mode == PutMode::Create || holds(&found.bytes, &body);
        let attempt = || async {
            match self.store.put_opts(path, body.clone(), mode.clone().into()).await {
                Err(error) if errors::is_race(&error) => Err(unavailable(error)),
                Ok(_) => Ok(()),
                Err(StoreError::AlreadyExists { .. }) if mode == PutMode::Create => Ok(()),
                // A rival has probably just written it, and the store would go on refusing for a second.
                Err(error) if is_too_soon(&error) => {
                    let is_decided = self.get_once(path, None, None).await?.is_some_and(will_do);
                    is_decided.then_some(()).ok_or_else(|| unavailable(error))
                }
                Err(error) => Err(unavailable(error)),
            }
        };
        self.persist(Transfer::Write(body.content_length() as u64), attempt).await
    }

    /// Tries once to write a small object that nothing waits for, and returns whether it is stored.
    pub async fn try_put(&self, path: &Path, body: PutPayload) -> bool {
        let put = self.store.put_opts(path, body, PutMode::Overwrite.into());
        matches!(timeout(self.attempt_timeout, put).await, Ok(Ok(_)))
    }

    /// The objects under `folder` whose paths sort after `after`, which must be inside it:
    /// SeaweedFS lists nothing after the folder's own name.
    pub async fn list_after(&self, folder: &Path, after: Option<&Path>) -> Result<Vec<ObjectMeta>> {
        let _began = self.effort.listings.begin();
        let attempt = || async {
            let listing = match after {
                Some(after) => self.store.list_with_offset(Some(folder), after),
                None => self.store.list(Some(folder)),
            };
            listing.try_collect().await.map_err(unavailable)
        };
        self.persist(Transfer::Long, attempt).await
    }

    pub async fn list(&self, folder: &Path) -> Result<Vec<ObjectMeta>> {
        self.list_after(folder, None).await
    }

    pub async fn has_objects(&self, folder: &Path) -> Result<bool> {
        let _began = self.effort.listings.begin();
        let attempt =
            || async { self.store.list(Some(folder)).try_next().await.map_err(unavailable) };
        Ok(self.persist(Transfer::Long, attempt).await?.is_some())
    }

    /// With versioning, MinIO also lists those whose objects have all been deleted.
    pub async fn subfolders(&self, folder: &Path) -> Result<Vec<Path>> {
        let _began = self.effort.listings.begin();
        let attempt = || async {
            let listing = self.store.list_with_delimiter(Some(folder)).await;
            Ok(listing.map_err(unavailable)?.common_prefixes)
        };
        self.persist(Transfer::Long, attempt).await
    }

    /// Tries once, for a minute at most, and returns those that may be left.
    pub async fn delete(&self, mut paths: Vec<Path>) -> Vec<Path> {
        if paths.is_empty() {
            return paths;
        }
        let mut results = self.store.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
        let mut left = BTreeSet::from_iter(paths.iter().map(Path::to_string));
        let mut failure = None;
        let strike_off = async {
            while let Some(result) = results.next().await {
                match &result {
                    Ok(path) => _ = left.remove(path.as_ref()),
                    // S3 answers that it deleted an absent object, and GCS and Azure that they did
                    // not. Their name for it begins with the bucket's prefix.
                    Err(error @ StoreError::NotFound { path, .. }) if is_absent(error) => {
                        let ends = path.match_indices('/').map(|(at, _)| &path[at + 1..]);
                        once(path.as_str()).chain(ends).any(|end| left.remove(end));
                    }
                    Err(error) => failure = Some(error.to_string()),
                }
            }
        };
        if timeout(self.attempt_timeout * 6, strike_off).await.is_err() {
            failure.get_or_insert_with(|| "the object store is too slow".into());
        }
        if let Some(error) = failure {
            tracing::warn!(%error, "cannot delete garbage: if this lasts, the bucket will only grow");
        }
        paths.retain(|path| left.contains(path.as_ref()));
        paths
    }
}

/// Where versioning is suspended, S3 gives a version id with a read and none with a write.
pub fn is_same(a: &UpdateVersion, b: &UpdateVersion) -> bool {
    a.e_tag == b.e_tag && a.version.as_ref().zip(b.version.as_ref()).is_none_or(|(a, b)| a == b)
}

fn holds(mut stored: &[u8], body: &PutPayload) -> bool {
    let matches =
        |chunk: &Bytes| stored.strip_prefix(&chunk[..]).map(|rest| stored = rest).is_some();
    body.iter().all(matches) && stored.is_empty()
}

#[cfg(test)]
mod tests {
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
}
