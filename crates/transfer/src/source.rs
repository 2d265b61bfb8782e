//! The store that is read.

use std::{rc::Rc, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;

use super::{
    BATCH_BYTES, Batch, Scope, Signal, Window, destination::Destination, logs, metrics::Prometheus,
    traces,
};

pub const TIMEOUT: Duration = Duration::from_secs(300);
pub const UNREAD_TARGET: &str = "cannot read --url as a source, to see what it has already";
const BUSY_ATTEMPTS: usize = 6;
const BATCHES_AT_ONCE: usize = 16;

pub struct Source {
    /// A request for its root, with its credentials and tenant.
    root: RequestBuilder,
    target: Option<Rc<Destination>>,
}

impl Source {
    pub fn new(root: RequestBuilder, scope: &Scope) -> Self {
        Self { root: scope.as_tenant(root).timeout(TIMEOUT), target: None }
    }

    /// Leaves out the lines and spans that `target` has.
    pub fn leave_out(&mut self, target: Rc<Destination>) {
        self.target = Some(target);
    }

    pub fn target(&self) -> Option<&Destination> {
        self.target.as_deref()
    }

    pub fn request(&self, method: Method, path: &str) -> Result<RequestBuilder> {
        let root = self.root.try_clone().context("the source's address or token is not valid")?;
        let (client, request) = root.build_split();
        let mut request = request?;
        let path = format!("{}{path}", request.url().path().trim_end_matches('/'));
        request.url_mut().set_path(&path);
        *request.method_mut() = method;
        Ok(RequestBuilder::from_parts(client, request))
    }
}

pub enum Reader<'a> {
    Metrics(Prometheus<'a>),
    Logs(&'a Source),
    Traces(&'a Source),
}

impl<'a> Reader<'a> {
    pub async fn new(source: &'a Source, signal: Signal) -> Result<Self> {
        Ok(match signal {
            Signal::Metrics => Self::Metrics(Prometheus::new(source).await?),
            Signal::Logs => Self::Logs(source),
            Signal::Traces => Self::Traces(source),
        })
    }

    /// Gives `take` each of a window's records once. Returns how many reads failed, which it has shown.
    pub async fn read(
        &self,
        window: Window,
        take: impl AsyncFn(Batch) -> Result<()>,
    ) -> Result<u64> {
        match self {
            Self::Metrics(prometheus) => prometheus.read(window, take).await,
            Self::Logs(source) => logs::read(source, window, take).await,
            Self::Traces(source) => traces::read(source, window, take).await.map(|()| 0),
        }
    }

    /// Names the records that were left out on purpose.
    pub fn omissions(&self) -> Vec<String> {
        match self {
            Self::Metrics(prometheus) => prometheus.omissions(),
            Self::Logs(_) | Self::Traces(_) => Vec::new(),
        }
    }
}

/// Regroups lists of items into batches, and takes several at once.
pub async fn in_batches<T>(
    lists: impl Stream<Item = Result<Vec<T>>>,
    size: fn(&T) -> usize,
    take: impl AsyncFn(Vec<T>) -> Result<()>,
) -> Result<()> {
    let items = lists.map_ok(|list| stream::iter(list).map(anyhow::Ok)).try_flatten();
    let batches = stream::try_unfold(Box::pin(items.fuse()), async |mut items| {
        let mut batch = Vec::new();
        let mut bytes = 0;
        while bytes < BATCH_BYTES
            && let Some(item) = items.try_next().await?
        {
            bytes += size(&item);
            batch.push(item);
        }
        anyhow::Ok((!batch.is_empty()).then_some((batch, items)))
    });
    batches.try_for_each_concurrent(BATCHES_AT_ONCE, |batch| take(batch)).await
}

pub async fn ask(request: RequestBuilder) -> Result<Bytes> {
    body(reach(request).await?).await
}

pub async fn ask_json<T: DeserializeOwned>(request: RequestBuilder, peer: &str) -> Result<T> {
    serde_json::from_slice(&ask(request).await?)
        .with_context(|| format!("the source does not answer as {peer} does"))
}

/// Asks again for a while if the source is busy.
pub async fn reach(request: RequestBuilder) -> Result<Response> {
    let mut attempts = 0;
    loop {
        let reply = request.try_clone().expect("no body is a stream").send().await;
        let reply =
            reply.map_err(reqwest::Error::without_url).context("the source does not answer")?;
        attempts += 1;
        if attempts == BUSY_ATTEMPTS || !matches!(reply.status().as_u16(), 429 | 503) {
            return Ok(reply);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

pub async fn body(reply: Response) -> Result<Bytes> {
    let status = reply.status();
    let body = reply.bytes().await?;
    ensure!(status.is_success(), "the source answered {status}: {}", excerpt(&body));
    Ok(body)
}

pub fn excerpt(body: &[u8]) -> String {
    String::from_utf8_lossy(&body[..body.len().min(500)]).trim().into()
}
