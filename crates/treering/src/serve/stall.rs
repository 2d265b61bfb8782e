//! Notices a client that is too slow to read its reply.
//!
//! TCP notices only one that reads nothing, and not over HTTP/2, where the client still reads its socket
//! and only withholds its window.

use std::time::Duration;

use axum::{
    body::{Body, HttpBody},
    response::Response,
};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use tokio::{sync::watch, time::timeout};
use tokio_util::sync::CancellationToken;
use treering_core::budget::HeldReply;

const PIECE_BYTES: usize = 64 << 10;

/// A part of a reply, which the connection drops once it has sent it.
struct Piece {
    bytes: Bytes,
    sent: watch::Sender<()>,
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        self.sent.send_replace(());
    }
}

/// Cancels `closed` if a query's reply is still unsent after `grace`, and other queries need its memory.
pub fn yield_memory(reply: &mut Response, grace: Duration, closed: CancellationToken) {
    let Some(held) = reply.extensions_mut().remove::<HeldReply>() else { return };
    tokio::spawn(async move {
        if held.is_in_the_way(grace).await {
            closed.cancel();
        }
    });
}

/// Cancels `stalled` if no piece of a finished reply leaves for as long as `limit`.
pub fn watch(reply: Response, limit: Duration, stalled: CancellationToken) -> Response {
    if reply.body().size_hint().exact().is_none_or(|bytes| bytes == 0) {
        return reply;
    }
    let (sent, mut progress) = watch::channel(());
    tokio::spawn(async move {
        loop {
            match timeout(limit, progress.changed()).await {
                Ok(Ok(())) => {}
                Ok(Err(_all_sent)) => return,
                Err(_silent) => return stalled.cancel(),
            }
        }
    });
    let cut = move |whole: Bytes| {
        let sent = sent.clone();
        stream::iter((0..whole.len()).step_by(PIECE_BYTES).map(move |start| {
            let bytes = whole.slice(start..whole.len().min(start + PIECE_BYTES));
            Ok::<_, axum::Error>(Bytes::from_owner(Piece { bytes, sent: sent.clone() }))
        }))
    };
    reply.map(|body| Body::from_stream(body.into_data_stream().map_ok(cut).try_flatten()))
}
