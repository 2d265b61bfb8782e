//! The store as engines see it: reads and writes of files, retried and hedged like any other.

use std::{
    fmt,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use async_trait::async_trait;
use futures::{StreamExt, stream, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result, path::Path,
};

use super::{Bucket, DATA_READS, DATA_WRITES, Transfer, is_absent, unavailable};

/// A query should fail, and say why, before its own deadline.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// A flush or compaction that fails has to be computed again.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_RETRY_COST: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub struct FileStore(Bucket);

impl FileStore {
    /// The store for files shares `data`'s client and counters, but no connections, hedges or retries that a log may need.
    pub fn new(data: &Bucket) -> Arc<Self> {
        let most = (DATA_READS, DATA_WRITES);
        let seconds = data.attempt_timeout.as_secs();
        let bucket = Bucket::new(data.store.clone(), most, seconds, MAX_RETRY_COST);
        let effort = data.effort.clone();
        let writes = data.effort.uploads.clone();
        Arc::new(Self(Bucket { effort, writes, ..bucket }))
    }

    async fn persist<T, F>(&self, transfer: Transfer, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let classify = || async {
            match attempt().await {
                Err(missing) if is_absent(&missing) => Ok(Err(missing)),
                other => other.map(Ok).map_err(unavailable),
            }
        };
        let is_upload = matches!(transfer, Transfer::Upload(_));
        let bucket = self.0.giving_up_after(if is_upload { WRITE_TIMEOUT } else { READ_TIMEOUT });
        let outcome = bucket.persist(transfer, classify).await;
        outcome.map_err(|error| Error::Generic { store: "retried", source: error.into() })?
    }
}

#[async_trait]
impl ObjectStore for FileStore {
    /// Safe to repeat, because a file's name is only ever given the same bytes.
    async fn put_opts(
        &self,
        path: &Path,
        body: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let attempt = || self.0.store.put_opts(path, body.clone(), options.clone());
        let stored = self.persist(Transfer::Upload(body.content_length() as u64), attempt).await?;
        self.0.effort.stored_files.fetch_add(1, Ordering::Relaxed);
        Ok(stored)
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let transfer = match &options.range {
            Some(GetRange::Bounded(range)) => Transfer::Read(range.end.saturating_sub(range.start)),
            _ => Transfer::Long,
        };
        // The body is read here, so that a connection that drops midway is retried too.
        let attempt = || async {
            let reply = match self.0.open(path, options.clone()).await {
                // The reply to a HEAD has no body to say what was not found.
                Err(Error::NotFound { .. }) if options.head => {
                    let whole = GetOptions { head: false, ..options.clone() };
                    self.0.open(path, whole).await?
                }
                reply => reply?,
            };
            if options.head {
                return Ok(reply);
            }
            let meta = reply.meta.clone();
            let range = reply.range.clone();
            let payload =
                GetResultPayload::Stream(stream::iter([Ok(reply.bytes().await?)]).boxed());
            let (attributes, extensions) = Default::default();
            Ok(GetResult { payload, meta, range, attributes, extensions })
        };
        self.persist(transfer, attempt).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.store.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.store.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.store.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.store.copy_opts(from, to, options).await
    }
}

impl fmt::Display for FileStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0.store, f)
    }
}
