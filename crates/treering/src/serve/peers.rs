//! Requests between nodes, over HTTP on the usual port, proved by the secret in the bucket.

use std::{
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
    routing::post,
};
use bytes::Bytes;
use sha2::{Digest, Sha256};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use treering_cluster::{Node, Transport};
use treering_core::{Charge, Error, MemoryPool, Query, Result};

use super::scatter::Scatter;
use crate::bucket::Bucket;

const CLUSTER_PATH: &str = "/internal/v1/cluster";
pub const TASK_PATH: &str = "/internal/v1/task";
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
        let proof =
            self.proof.get().ok_or_else(|| Error::Unavailable("this node is starting".into()))?;
        let request = (self.client.post(format!("{address}{path}")))
            .header(PROOF_HEADER, proof)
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
        AbortOnDropHandle::new(self.sockets.spawn(call)).await?.map_err(|error| {
            Error::Unavailable(format!(
                "node {address}: {:#}",
                anyhow::Error::from(error.without_url())
            ))
        })
    }

    pub fn routes(self: &Arc<Self>, node: Node, scatter: Arc<Scatter>) -> Router {
        Router::new()
            .route(CLUSTER_PATH, post(async move |request: Bytes| node.handle(request).await))
            .route(TASK_PATH, post(async move |request: Bytes| scatter.handle(request).await))
            .layer(DefaultBodyLimit::disable())
            .route_layer(middleware::from_fn_with_state(self.clone(), check_proof))
    }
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
    // Comparing digests takes a time that says nothing about the proof.
    let digest = |proof: &HeaderValue| Sha256::digest(proof);
    match request.headers().get(PROOF_HEADER).zip(peers.proof.get()) {
        Some((given, own)) if digest(given) == digest(own) => next.run(request).await,
        _ => (StatusCode::UNAUTHORIZED, "only this cluster's nodes may call this path\n")
            .into_response(),
    }
}

#[async_trait]
impl Transport for Peers {
    async fn call(&self, address: &str, request: Vec<Bytes>) -> Result<Bytes> {
        self.post(address, CLUSTER_PATH, request, &self.query_pool.guest()).await?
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
