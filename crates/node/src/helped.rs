//! The store for a gateway's small objects. If a conditional PUT fails here, another member makes it.

use std::{fmt, pin::pin, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use object_store::{
    CopyOptions, Error as StoreError, GetOptions, GetResult, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result as StoreResult, UpdateVersion, path::Path,
};
use tokio::time::timeout;
use treering_bucket::Swap;
use treering_context::{Context, within};
use treering_core::{Error, Result};
use treering_map::{
    message::{Request, Tags},
    timers::CALL_TIMEOUT,
};

use super::Node;

/// Well past the usual PUT, and in time for a write's deadline.
const ASK_AFTER: Duration = Duration::from_secs(1);

struct HelpedStore(Arc<Context>);

impl Node {
    /// A PUT may be made twice, so it must do no harm if it reports a conflict with itself.
    pub fn helped_store(&self) -> Arc<dyn ObjectStore> {
        Arc::new(HelpedStore(self.0.cx.clone()))
    }
}

/// Makes another member's PUT.
pub(super) async fn swap(
    cx: &Context,
    path: &str,
    expected: Option<Tags>,
    body: Bytes,
) -> Result<Tags> {
    let expected = expected.map(|(e_tag, version)| UpdateVersion { e_tag, version });
    let bucket = cx.data.giving_up_after(CALL_TIMEOUT);
    match bucket.swap(&path.into(), expected.as_ref(), body.into()).await? {
        Swap::Done(UpdateVersion { e_tag, version }) => Ok((e_tag, version)),
        Swap::Lost(_) => Err(Error::Stale(format!("object {path} has changed"))),
    }
}

impl HelpedStore {
    async fn ask(
        &self,
        path: &Path,
        expected: Option<Tags>,
        body: PutPayload,
    ) -> Result<PutResult> {
        let (cx, map) = (&self.0, self.0.view.map());
        let alone = || Error::Unavailable("no other member is well".into());
        let helper = *cx.go_betweens(&map, &cx.config.address).first().ok_or_else(alone)?;
        let request = Request::Swap { path: path.to_string(), expected };
        let exchange = cx.exchange::<Tags>(helper, &request, body);
        let ((e_tag, version), _) =
            within(CALL_TIMEOUT, "another member's PUT", exchange).await??;
        Ok(PutResult { e_tag, version, extensions: Default::default() })
    }
}

#[async_trait]
impl ObjectStore for HelpedStore {
    async fn put_opts(
        &self,
        path: &Path,
        body: PutPayload,
        options: PutOptions,
    ) -> StoreResult<PutResult> {
        let mut own = pin!(self.0.env.store.put_opts(path, body.clone(), options.clone()));
        let expected = match options.mode {
            PutMode::Overwrite => return own.await,
            PutMode::Create => None,
            PutMode::Update(UpdateVersion { e_tag, version }) => Some((e_tag, version)),
        };
        let help = self.ask(path, expected, body);
        match timeout(ASK_AFTER, &mut own).await {
            Ok(
                settled @ (Ok(_)
                | Err(StoreError::Precondition { .. } | StoreError::AlreadyExists { .. })),
            ) => settled,
            Ok(Err(failure)) => help.await.map_err(|_| failure),
            Err(_) => tokio::select! {
                biased;
                outcome = own => outcome,
                Ok(stored) = help => Ok(stored),
            },
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> StoreResult<GetResult> {
        self.0.env.store.get_opts(path, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> StoreResult<Box<dyn MultipartUpload>> {
        self.0.env.store.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, StoreResult<Path>>,
    ) -> BoxStream<'static, StoreResult<Path>> {
        self.0.env.store.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, StoreResult<ObjectMeta>> {
        self.0.env.store.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> StoreResult<ListResult> {
        self.0.env.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> StoreResult<()> {
        self.0.env.store.copy_opts(from, to, options).await
    }
}

impl fmt::Display for HelpedStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0.env.store, f)
    }
}

impl fmt::Debug for HelpedStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
