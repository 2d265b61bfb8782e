//! Requests whose bodies are reported as they pass, so that a slow one is not taken for a hung one.

use std::{convert::Infallible, iter::from_fn, time::Duration};

use async_trait::async_trait;
use axum::http::{Method, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body, Frame};
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use tokio::time::timeout;
use treering_bucket::{Direction, Progress};

/// The connection takes an upload in pieces of this size, and a smaller upload at once.
const PIECE_BYTES: usize = 16 << 10;

/// Reports to the [`Progress`] among a request's extensions.
#[derive(Clone, Debug)]
pub struct Watched {
    pub client: reqwest::Client,
    /// For a request that nobody watches, to its last byte.
    pub timeout: Option<Duration>,
}

#[async_trait]
impl HttpService for Watched {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(progress) = request.extensions_mut().remove::<Progress>() else {
            return self.call_unwatched(request).await;
        };
        let reply = match request.method() == Method::PUT {
            true => self.upload(request, &progress).await?,
            false => self.client.call(request).await?,
        };
        if !reply.status().is_success() {
            return Ok(reply);
        }
        progress.end_body();
        progress.begin_body(Direction::Down);
        Ok(reply.map(|body| {
            let ended = progress.clone();
            let chunks = body.into_data_stream().inspect(move |chunk| {
                progress.note_bytes(chunk.as_ref().map_or(0, Bytes::len) as u64)
            });
            let end = stream::poll_fn(move |_| {
                ended.end_body();
                None.into()
            });
            HttpResponseBody::new(StreamBody::new(
                chunks.chain(end).map(|chunk| chunk.map(Frame::data)),
            ))
        }))
    }
}

impl Watched {
    async fn call_unwatched(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let whole = async {
            let (head, body) = self.client.call(request).await?.into_parts();
            Ok(Response::from_parts(head, body.bytes().await?.into()))
        };
        let late = |error| HttpError::new(HttpErrorKind::Timeout, error);
        timeout(self.timeout.unwrap_or(Duration::MAX), whole).await.map_err(late)?
    }

    async fn upload(
        &self,
        request: HttpRequest,
        progress: &Progress,
    ) -> Result<HttpResponse, HttpError> {
        let (mut head, body) = request.into_parts();
        head.headers.insert("content-length", body.size_hint().lower().into());
        let chunks = body.into_data_stream().filter_map(async |chunk| chunk.ok());
        let pieces = chunks.flat_map(|mut chunk| {
            let next = move || Some(chunk.split_to(chunk.len().min(PIECE_BYTES)));
            stream::iter(from_fn(next).take_while(|piece| !piece.is_empty()))
        });
        let progress = progress.clone();
        let pieces = pieces.enumerate().map(move |(index, piece)| {
            // Only now is there a connection.
            if index == 0 {
                progress.begin_body(Direction::Up);
            }
            progress.note_bytes(piece.len() as u64);
            Ok::<_, Infallible>(piece)
        });
        let request = self.client.put(head.uri.to_string()).headers(head.headers);
        let reply =
            request.body(reqwest::Body::wrap_stream(pieces)).send().await.map_err(failed)?;
        Ok(Response::from(reply).map(|body| HttpResponseBody::new(body.map_err(failed))))
    }
}

fn failed(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, error.without_url())
}
