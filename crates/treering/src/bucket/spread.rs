//! One bucket spread over several endpoints by the hash of each path, for a test store that must
//! take more than one machine can. Every client lists the same endpoints in the same order.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use futures::{
    StreamExt, TryStreamExt, future,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    path::Path,
};
use xxhash_rust::xxh3::xxh3_64;

const PARALLEL_DELETES: usize = 32;

#[derive(Clone, Debug)]
pub struct Spread(pub Vec<Arc<dyn ObjectStore>>);

impl Spread {
    fn home(&self, path: &Path) -> &Arc<dyn ObjectStore> {
        &self.0[(xxh3_64(path.as_ref().as_bytes()) % self.0.len() as u64) as usize]
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Spread({} endpoints)", self.0.len())
    }
}

#[async_trait]
impl ObjectStore for Spread {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.home(path).put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.home(path).put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.home(path).get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let spread = self.clone();
        let delete = move |path: Path| {
            let home = spread.home(&path).clone();
            async move { home.delete(&path).await.map(|()| path) }
        };
        paths.map_ok(delete).try_buffered(PARALLEL_DELETES).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        stream::select_all(self.0.iter().map(|store| store.list(prefix))).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let parts = self.0.iter().map(|store| store.list_with_delimiter(prefix));
        let mut parts = future::try_join_all(parts).await?;
        let mut all = parts.remove(0);
        for part in parts {
            all.objects.extend(part.objects);
            all.common_prefixes.extend(part.common_prefixes);
        }
        all.common_prefixes.sort();
        all.common_prefixes.dedup();
        Ok(all)
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotSupported { source: "a copy may cross endpoints".into() })
    }
}
