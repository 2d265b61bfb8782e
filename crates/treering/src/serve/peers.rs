//! Requests between nodes, over HTTP on the usual port, proved by the secret in the bucket.

use std::{
    collections::HashMap,
    convert::Infallible,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use async_trait::async_trait;
use axum::{
    Router,
    extract::{DefaultBodyLimit, Request, State},
    http::{HeaderValue, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use bytes::Bytes;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use treering_cluster::{Node, Transport};
use treering_core::{Charge, Error, MemoryPool, Query, Result};

use super::{
    pipe::{self, Failure, Pipe},
    scatter::Scatter,
};
use crate::bucket::Bucket;

const CLUSTER_PATH: &str = "/internal/v1/cluster";
pub const TASK_PATH: &str = "/internal/v1/task";
const PIPE_PATH: &str = "/internal/v1/pipe";
const PIPE_PROTOCOL: &str = "treering-pipe";
const PROOF_HEADER: &str = "x-treering-peer";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection to a peer that has gone silent fails after about three of these.
const KEEPALIVE: Duration = Duration::from_secs(3);
/// Only readers get larger replies than this. Writes and heartbeats must not wait for their memory.
const LARGE_REPLY_BYTES: usize = 1 << 20;

pub struct Peers {
    client: reqwest::Client,
    /// Drives every connection, so that a heartbeat never waits for a busy query thread.
    sockets: Handle,
    proof: OnceLock<HeaderValue>,
    query_pool: Arc<MemoryPool>,
    /// For writes, by address. Any other request has a connection to itself.
    pipes: Mutex<HashMap<String, Arc<Pipe>>>,
    write_messages: metrics::Counter,
}

impl Peers {
    pub fn new(authority: Option<&Path>, query_pool: Arc<MemoryPool>) -> anyhow::Result<Self> {
        let builder = crate::client::http_builder(authority)?
            .no_proxy()
            .http1_only()
            .connect_timeout(CONNECT_TIMEOUT)
            .tcp_keepalive(KEEPALIVE)
            .tcp_keepalive_interval(KEEPALIVE)
            .tcp_keepalive_retries(2);
        Ok(Self {
            client: builder.build()?,
            sockets: Handle::current(),
            proof: OnceLock::new(),
            query_pool,
            pipes: Mutex::default(),
            write_messages: metrics::counter!("treering_write_messages_total"),
        })
    }

    pub fn admit(&self, secret: &[u8; 32], bucket: &Bucket) {
        self.proof.get_or_init(|| proof(secret, bucket));
    }

    /// A large reply counts against `query` while it arrives. The inner error says that it did not fit.
    pub async fn post(
        &self,
        address: &str,
        path: &str,
        chunks: Vec<Bytes>,
        query: &Query,
    ) -> Result<Result<Bytes>> {
        let request = (self.client.post(format!("{address}{path}")))
            .header(PROOF_HEADER, self.own_proof()?)
            .header(header::CONTENT_LENGTH, chunks.iter().map(Bytes::len).sum::<usize>())
            .body(reqwest::Body::wrap_stream(futures::stream::iter(
                chunks.into_iter().map(Ok::<_, Infallible>),
            )));
        let mut charge = Charge::new(query);
        let call = async move {
            let mut response = request.send().await?.error_for_status()?;
            let length = response.content_length().unwrap_or(0) as usize;
            if length < LARGE_REPLY_BYTES {
                return response.bytes().await.map(Ok);
            }
            if let Err(error) = charge.add(length) {
                return Ok(Err(error));
            }
            let mut body = Vec::with_capacity(length);
            while let Some(chunk) = response.chunk().await? {
                body.extend_from_slice(&chunk);
            }
            Ok(Ok(body.into()))
        };
        AbortOnDropHandle::new(self.sockets.spawn(call))
            .await?
            .map_err(|error| Error::Unavailable(explain(address, error)))
    }

    fn own_proof(&self) -> Result<&HeaderValue> {
        self.proof.get().ok_or_else(|| Error::Unavailable("this node is starting".into()))
    }

    fn pipe(&self, address: &str) -> Result<Arc<Pipe>> {
        let mut pipes = self.pipes.lock();
        if let Some(pipe) = pipes.get(address).filter(|pipe| pipe.is_current()) {
            return Ok(pipe.clone());
        }
        pipes.retain(|_, pipe| pipe.is_current());
        let request = (self.client.get(format!("{address}{PIPE_PATH}")))
            .header(PROOF_HEADER, self.own_proof()?)
            .header(header::CONNECTION, "upgrade")
            .header(header::UPGRADE, PIPE_PROTOCOL);
        let peer = address.to_owned();
        let pipe = Arc::new(Pipe::open(&self.sockets, async move {
            let broken = |error| Failure::Broken(explain(&peer, error));
            let response = request.send().await.map_err(broken)?;
            if response.status() != StatusCode::SWITCHING_PROTOCOLS {
                return Err(Failure::Declined);
            }
            response.upgrade().await.map_err(broken)
        }));
        pipes.insert(address.to_owned(), pipe.clone());
        Ok(pipe)
    }

    pub fn routes(self: &Arc<Self>, node: Node, scatter: Arc<Scatter>) -> Router {
        Router::new()
            .route(PIPE_PATH, get(accept_pipe).with_state(node.clone()))
            .route(CLUSTER_PATH, post(async move |request: Bytes| node.handle(request).await))
            .route(TASK_PATH, post(async move |request: Bytes| scatter.handle(request).await))
            .layer(DefaultBodyLimit::disable())
            .route_layer(middleware::from_fn_with_state(self.clone(), check_proof))
    }
}

fn explain(address: &str, error: reqwest::Error) -> String {
    format!("node {address}: {:#}", anyhow::Error::from(error.without_url()))
}

async fn accept_pipe(State(node): State<Node>, request: Request) -> Response {
    if request.headers().get(header::UPGRADE).is_none_or(|asked| asked != PIPE_PROTOCOL) {
        return StatusCode::UPGRADE_REQUIRED.into_response();
    }
    tokio::spawn(async move {
        let Ok(connection) = hyper::upgrade::on(request).await else { return };
        // The caller sees any failure too, and is the one that can act on it.
        _ = pipe::serve(TokioIo::new(connection), |request| node.handle(request)).await;
    });
    let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, PIPE_PROTOCOL)];
    (StatusCode::SWITCHING_PROTOCOLS, headers).into_response()
}

/// Stands for the secret, which is never sent. A copy of a bucket has the original's secret and
/// members, so the bucket's name is part of it, or a node on the copy would join the original.
fn proof(secret: &[u8; 32], bucket: &Bucket) -> HeaderValue {
    let name = bucket.to_string();
    let digest = Sha256::new_with_prefix(PROOF_HEADER)
        .chain_update(secret)
        .chain_update(name.trim_end_matches('/'));
    let mut proof =
        HeaderValue::try_from(hex::encode(digest.finalize())).expect("hex is a valid header");
    proof.set_sensitive(true);
    proof
}

async fn check_proof(State(peers): State<Arc<Peers>>, request: Request, next: Next) -> Response {
    match request.headers().get(PROOF_HEADER).zip(peers.proof.get()) {
        Some((given, own)) if bool::from(given.as_bytes().ct_eq(own.as_bytes())) => {
            next.run(request).await
        }
        _ => (StatusCode::UNAUTHORIZED, "only this cluster's nodes may call this path\n")
            .into_response(),
    }
}

#[async_trait]
impl Transport for Peers {
    async fn call(&self, address: &str, request: Vec<Bytes>) -> Result<Bytes> {
        self.post(address, CLUSTER_PATH, request, &self.query_pool.guest()).await?
    }

    async fn call_writer(&self, address: &str, request: Vec<Bytes>) -> Result<Bytes> {
        self.write_messages.increment(1);
        if request.iter().map(Bytes::len).sum::<usize>() <= pipe::MAX_REQUEST_BYTES {
            match self.pipe(address)?.call(&request).await {
                Ok(reply) => return Ok(reply),
                Err(Failure::Broken(cause)) => return Err(Error::Unavailable(cause)),
                Err(Failure::Declined) => {}
            }
        }
        self.call(address, request).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_a_bucket_is_another_cluster() {
        let of = |url: &str| proof(&[7; 32], &url.parse().unwrap());
        assert_eq!(of("s3://telemetry/live"), of("s3://telemetry/live/"));
        assert_ne!(of("s3://telemetry/live"), of("s3://telemetry/restored"));
    }
}
