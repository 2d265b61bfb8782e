//! A store wrapper that delays and counts requests, and can freeze its client.

use async_trait::async_trait;
use futures::{
    stream::{self, BoxStream},
    StreamExt, TryStreamExt,
};
use object_store::{path::Path, *};
use std::{
    collections::BTreeMap,
    sync::{
        atomic::{AtomicBool, AtomicI64, Ordering::*},
        Arc, Mutex,
    },
    time::Duration,
};
pub type Counts = BTreeMap<(&'static str, &'static str), (u64, u64)>;
#[derive(Debug)]
pub struct St {
    pub inner: Arc<dyn ObjectStore>,
    pub c: Mutex<Counts>,
    pub frozen: tokio::sync::watch::Sender<bool>,
    pub tail: f64,
    pub fast: AtomicBool,
    infl: AtomicI64,
    pub max_infl: AtomicI64,
}
#[derive(Debug, Clone)]
pub struct Sim(pub Arc<St>);
impl std::fmt::Display for Sim {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "sim")
    }
}
fn kind(p: &Path) -> &'static str {
    let s = p.as_ref();
    for k in ["boundary", "wal", "manifest", "compacted", "compactions"] {
        if s.contains(k) {
            return k;
        }
    }
    "other"
}
impl Sim {
    pub fn new(inner: Arc<dyn ObjectStore>) -> Sim {
        Sim(Arc::new(St {
            inner,
            c: Default::default(),
            frozen: tokio::sync::watch::channel(false).0,
            tail: crate::env("TAIL", 0.0),
            fast: false.into(),
            infl: 0.into(),
            max_infl: 0.into(),
        }))
    }
    pub fn os(&self) -> Arc<dyn ObjectStore> {
        Arc::new(self.clone())
    }
    pub fn freeze(&self, b: bool) {
        self.0.frozen.send_replace(b);
    }
    pub fn take(&self) -> Counts {
        std::mem::take(&mut *self.0.c.lock().unwrap())
    }
    fn count(&self, v: &'static str, k: &'static str, n: u64, b: u64) {
        let mut c = self.0.c.lock().unwrap();
        let e = c.entry((v, k)).or_default();
        e.0 += n;
        e.1 += b
    }
    async fn gate(&self) {
        let mut r = self.0.frozen.subscribe();
        r.wait_for(|f| !*f).await.unwrap();
    }
    /// Total latency is uniform 20-200 ms; the request takes effect at a uniformly random point inside it.
    async fn lat<T>(
        &self,
        v: &'static str,
        k: &'static str,
        b: u64,
        f: impl std::future::Future<Output = T>,
    ) -> T {
        self.gate().await;
        self.count(v, k, 1, b);
        if self.0.fast.load(Relaxed) {
            return f.await;
        }
        let mut l = 0.02 + 0.18 * fastrand::f64();
        if fastrand::f64() < self.0.tail {
            l += 1.0
        }
        let t = tokio::time::Instant::now();
        tokio::time::sleep(Duration::from_secs_f64(l * fastrand::f64())).await;
        self.gate().await;
        let r = f.await;
        tokio::time::sleep_until(t + Duration::from_secs_f64(l)).await;
        self.gate().await;
        r
    }
    fn ls(&self, p: Option<&Path>, off: Option<Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let s = self.clone();
        let p = p.cloned();
        stream::once(async move {
            let k = p.as_ref().map(kind).unwrap_or("other");
            let v: Vec<ObjectMeta> = s
                .lat("LIST", k, 0, async {
                    match &off {
                        Some(o) => s.0.inner.list_with_offset(p.as_ref(), o),
                        None => s.0.inner.list(p.as_ref()),
                    }
                    .try_collect()
                    .await
                })
                .await?;
            for _ in 0..v.len() / 1000 {
                s.lat("LIST", k, 0, async {}).await
            }
            Ok::<_, Error>(stream::iter(v.into_iter().map(Ok)))
        })
        .try_flatten()
        .boxed()
    }
}
#[derive(Debug)]
struct Mp(Sim, &'static str, Box<dyn MultipartUpload>);
#[async_trait]
impl MultipartUpload for Mp {
    fn put_part(&mut self, d: PutPayload) -> UploadPart {
        let (s, k, n) = (self.0.clone(), self.1, d.content_length() as u64);
        let f = self.2.put_part(d);
        Box::pin(async move { s.lat("PUT", k, n, f).await })
    }
    async fn complete(&mut self) -> Result<PutResult> {
        self.0.lat("PUT", self.1, 0, self.2.complete()).await
    }
    async fn abort(&mut self) -> Result<()> {
        self.2.abort().await
    }
}
struct G<'a>(&'a AtomicI64);
impl Drop for G<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}
#[async_trait]
impl ObjectStore for Sim {
    async fn put_opts(&self, l: &Path, p: PutPayload, o: PutOptions) -> Result<PutResult> {
        let k = kind(l);
        let _g = (k == "wal").then(|| {
            self.0.max_infl.fetch_max(self.0.infl.fetch_add(1, SeqCst) + 1, SeqCst);
            G(&self.0.infl)
        });
        self.lat("PUT", k, p.content_length() as u64, self.0.inner.put_opts(l, p, o)).await
    }
    async fn put_multipart_opts(
        &self,
        l: &Path,
        o: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let u = self.lat("PUT", kind(l), 0, self.0.inner.put_multipart_opts(l, o)).await?;
        Ok(Box::new(Mp(self.clone(), kind(l), u)))
    }
    async fn get_opts(&self, l: &Path, o: GetOptions) -> Result<GetResult> {
        self.lat(if o.head { "HEAD" } else { "GET" }, kind(l), 0, self.0.inner.get_opts(l, o)).await
    }
    fn delete_stream(
        &self,
        ls: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let s = self.clone();
        ls.map(move |p| {
            let s = s.clone();
            async move {
                let p = p?;
                s.lat("DEL", kind(&p), 0, s.0.inner.delete(&p)).await?;
                Ok(p)
            }
        })
        .buffered(32)
        .boxed()
    }
    fn list(&self, p: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.ls(p, None)
    }
    fn list_with_offset(
        &self,
        p: Option<&Path>,
        o: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.ls(p, Some(o.clone()))
    }
    async fn list_with_delimiter(&self, p: Option<&Path>) -> Result<ListResult> {
        self.lat("LIST", p.map(kind).unwrap_or("other"), 0, self.0.inner.list_with_delimiter(p))
            .await
    }
    async fn copy_opts(&self, a: &Path, b: &Path, o: CopyOptions) -> Result<()> {
        self.lat("COPY", kind(b), 0, self.0.inner.copy_opts(a, b, o)).await
    }
}
pub fn show(c: &Counts, div: f64) -> String {
    c.iter()
        .map(|((v, k), (n, _))| format!("{v}.{k}={:.2}", *n as f64 / div))
        .collect::<Vec<_>>()
        .join(" ")
}
pub fn total(c: &Counts) -> u64 {
    c.values().map(|x| x.0).sum()
}
pub fn puts(c: &Counts) -> (u64, u64) {
    c.iter().filter(|(k, _)| k.0 == "PUT").fold((0, 0), |a, (_, v)| (a.0 + v.0, a.1 + v.1))
}
