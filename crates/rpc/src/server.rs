//! The answering side: routes that turn a peer's connection into a pipe.

use std::{
    sync::{Arc, Once},
    time::Duration,
};

use axum::{
    Router,
    extract::Request,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use hyper_util::rt::TokioIo;
use treering_core::{Result, budget::Rank};

use crate::{Channel, Client, PROTOCOL, VERSION, VERSION_HEADER, pipe};

/// Replies to a paused peer hold the memory for queries, so its connection is closed after this.
/// That is twice the longest lease.
const MAX_QUERY_STALL: Duration = Duration::from_secs(10);

const OLD_CALLER: &str = "calls from a node of another release are refused, since two releases \
                          never serve together: replace the older node";

pub trait Handler: Clone + Send + Sync + 'static {
    /// A query's request comes with the query's rank.
    fn handle(
        self,
        channel: Channel,
        rank: Option<Rank>,
        request: Bytes,
    ) -> impl Future<Output = Result<Bytes>> + Send;
}

impl Client {
    /// The routes at which other nodes' clients connect.
    pub fn routes(self: &Arc<Self>, handler: impl Handler) -> Router {
        Channel::ALL.into_iter().fold(Router::new(), |routes, channel| {
            let client = self.clone();
            let handler = handler.clone();
            let accept = async move |request| client.accept(channel, request, handler);
            routes.route(&channel.path(), get(accept))
        })
    }

    fn accept(&self, channel: Channel, request: Request, handler: impl Handler) -> Response {
        if !self.proof.get().is_some_and(|proof| proof.is_in(request.headers())) {
            let message = "only this cluster's nodes may call this path\n";
            return (StatusCode::UNAUTHORIZED, message).into_response();
        }
        if request.headers().get(VERSION_HEADER).is_none_or(|version| version != VERSION) {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| tracing::warn!("{OLD_CALLER}"));
            return (StatusCode::GONE, OLD_CALLER).into_response();
        }
        if request.headers().get(header::UPGRADE).is_none_or(|asked| asked != PROTOCOL) {
            return StatusCode::UPGRADE_REQUIRED.into_response();
        }
        self.runtimes.of(channel).spawn(async move {
            let Ok(connection) = hyper::upgrade::on(request).await else { return };
            let answer = |request| answer(channel, request, handler.clone());
            let max_stall = if channel.is_for_queries() { MAX_QUERY_STALL } else { Duration::MAX };
            // The caller sees any failure too, and is the one that can act on it.
            _ = pipe::serve(TokioIo::new(connection), channel, max_stall, answer).await;
        });
        let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, PROTOCOL)];
        (StatusCode::SWITCHING_PROTOCOLS, headers).into_response()
    }
}

async fn answer(channel: Channel, mut request: Bytes, handler: impl Handler) -> Result<Bytes> {
    if request.is_empty() {
        return Ok(request);
    }
    let rank = channel.is_for_queries().then(|| crate::take_rank(&mut request)).transpose()?;
    handler.handle(channel, rank, request).await
}
