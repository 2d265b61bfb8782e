//! The store as engines see it: segment reads and writes that outlast errors and lost requests.
//!
//! A flush or compaction makes many requests, so without this it would rarely finish while some
//! fail, and a single request that is never answered would stall a table's flushes.

use std::{fmt, time::Duration};

use async_trait::async_trait;
use futures::{StreamExt, stream, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result, path::Path,
};

use crate::store::{Bucket, unavailable};

const PATIENCE: Duration = Duration::from_secs(5);
/// Late, because segments are large and `Files` hedges reads itself.
const HEDGE_AFTER: Duration = Duration::from_secs(2);
const HEDGE_BYTES_PER_MS: u64 = 10_000;

#[derive(Debug)]
pub(crate) struct PatientStore(Bucket);

impl PatientStore {
    pub fn new(bucket: &Bucket) -> Self {
        Self(bucket.giving_up_after(PATIENCE))
    }

    async fn persist<T, F>(&self, bytes: u64, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let classify = || async {
            match attempt().await {
                missing @ Err(Error::NotFound { .. }) => Ok(missing),
                other => other.map(Ok).map_err(unavailable),
            }
        };
        let hedge_after = HEDGE_AFTER + Duration::from_millis(bytes / HEDGE_BYTES_PER_MS);
        let outcome = self.0.persist(hedge_after, 0, classify).await;
        outcome.map_err(|error| Error::Generic { store: "retried", source: error.into() })?
    }
}

#[async_trait]
impl ObjectStore for PatientStore {
    /// Safe to repeat, because a segment's name is only ever given the same bytes.
    async fn put_opts(
        &self,
        path: &Path,
        body: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let attempt = || self.0.store.put_opts(path, body.clone(), options.clone());
        self.persist(body.content_length() as u64, attempt).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let bytes = match &options.range {
            Some(GetRange::Bounded(range)) => range.end.saturating_sub(range.start),
            _ => 0,
        };
        // The body is read here, so that a connection that drops midway is retried too.
        let attempt = || async {
            let reply = self.0.store.get_opts(path, options.clone()).await?;
            if options.head {
                return Ok(reply);
            }
            let (meta, range) = (reply.meta.clone(), reply.range.clone());
            let payload =
                GetResultPayload::Stream(stream::iter([Ok(reply.bytes().await?)]).boxed());
            let (attributes, extensions) = Default::default();
            Ok(GetResult { payload, meta, range, attributes, extensions })
        };
        self.persist(bytes, attempt).await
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

impl fmt::Display for PatientStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0.store, f)
    }
}
