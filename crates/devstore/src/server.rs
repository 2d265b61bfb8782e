//! The HTTP front: counts each request, gives it its fate, and answers `/_stats` and `/_faults`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, IF_NONE_MATCH};
use http::{HeaderValue, Method, Request, Response, StatusCode};
use hyper::body::Body as _;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::dto::StreamingBlob;
use s3s::service::S3Service;
use s3s::{Body, S3Error, S3ErrorCode};
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::blocks::{Blocks, Full, Incoming};
use crate::effort::Effort;
use crate::faults::{Call, Fate, Fault, Faults, Injector, Operation};
use crate::latency::Latency;
use crate::objects::Objects;
use crate::stats::{Counts, Stats};

/// S3's limit on one PUT.
const LARGEST_OBJECT_BYTES: u64 = 5 << 30;
const LARGEST_FAULTS_BYTES: usize = 1 << 20;
/// Each of thousands of connections keeps a buffer of up to this size.
const SOCKET_BUFFER_BYTES: usize = 128 << 10;
const BLACK_HOLE_CHECK: Duration = Duration::from_millis(200);
/// A paced body moves in pieces of at most this size.
const PIECE_BYTES: usize = 256 << 10;
/// The timer cannot keep a shorter wait.
const SHORTEST_WAIT: Duration = Duration::from_millis(1);

#[derive(Serialize)]
struct AllStats {
    #[serde(flatten)]
    counts: Counts,
    #[serde(flatten)]
    effort: Effort,
}

struct Server {
    s3: S3Service,
    objects: Arc<Objects>,
    blocks: Arc<Blocks>,
    effort: Mutex<Effort>,
    injector: Mutex<Injector>,
}

/// An error closes the connection without a reply.
type Reply = io::Result<Response<Body>>;

pub async fn serve(listener: TcpListener, objects: Objects, blocks: Arc<Blocks>, latency: Latency) {
    let objects = Arc::new(objects);
    let injector = Mutex::new(Injector::new(latency, Faults::default()));
    let server = Arc::new(Server {
        s3: crate::s3::service(objects.clone()),
        objects,
        blocks,
        effort: Mutex::default(),
        injector,
    });
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        match listener
            .accept()
            .await
            .and_then(|(socket, _)| socket.set_nodelay(true).map(|()| socket))
        {
            Ok(socket) => {
                let server = server.clone();
                let service = service_fn(move |request: Request<_>| {
                    server.clone().answer(request.map(Body::from))
                });
                connections.spawn(
                    http1::Builder::new()
                        .max_buf_size(SOCKET_BUFFER_BYTES)
                        .serve_connection(TokioIo::new(socket), service),
                );
            }
            Err(error) => {
                tracing::warn!(%error, "the store could not accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

impl Server {
    async fn answer(self: Arc<Self>, mut request: Request<Body>) -> Reply {
        match (request.method(), request.uri().path()) {
            (&Method::GET, "/_stats") => {
                let key_part = parameter(&request, "key_contains");
                // It may walk the whole index, which must not hold up requests.
                json(&tokio::task::spawn_blocking(move || self.all_stats(key_part)).await?)
            }
            (&Method::GET, "/_faults") => json(&self.injector.lock().faults),
            (&Method::DELETE, "/_faults") => self.set_faults(Faults::default()),
            (&Method::PUT, "/_faults") => {
                let body = request.body_mut().store_all_limited(LARGEST_FAULTS_BYTES).await;
                match body.and_then(|body| Faults::parse(&body)) {
                    Ok(faults) => self.set_faults(faults),
                    Err(error) => Ok(reply(
                        StatusCode::BAD_REQUEST,
                        "text/plain",
                        format!("invalid faults: {error}\n"),
                    )),
                }
            }
            _ => self.answer_s3(request).await,
        }
    }

    fn set_faults(&self, faults: Faults) -> Reply {
        let mut injector = self.injector.lock();
        *injector = Injector::new(injector.usual_latency, faults);
        json(&injector.faults)
    }

    fn all_stats(&self, key_part: Option<String>) -> AllStats {
        let mut counts = self.objects.counts.lock().clone();
        let mut effort = self.effort.lock().clone();
        if let Some(part) = key_part {
            (counts.all.objects, counts.all.bytes_stored) = self.objects.usage(&part);
        }
        effort.latency = self.injector.lock().latency();
        effort.latency_ms = effort.latency.bounds_ms();
        effort.read_process();
        AllStats { counts, effort }
    }

    /// Reads a body to its end even if there is no room for it, so that the client gets to hear why.
    async fn receive(
        &self,
        body: &mut Body,
        profile: Latency,
    ) -> io::Result<Result<Vec<Bytes>, Full>> {
        let began = Instant::now();
        let mut length = 0;
        let mut incoming = Ok(Incoming::new(self.blocks.clone(), body.size_hint().exact()));
        while let Some(bytes) = body.try_next().await.map_err(io::Error::other)? {
            length += bytes.len() as u64;
            if length > LARGEST_OBJECT_BYTES {
                return Err(io::ErrorKind::FileTooLarge.into());
            }
            incoming = incoming.and_then(|mut so_far| so_far.append(&bytes).map(|()| so_far));
            wait_until(began + profile.transfer_time(length)).await;
        }
        if length > 0 {
            self.effort
                .lock()
                .upload_micros
                .record((began + profile.transfer_time(length)).elapsed());
        }
        Ok(incoming.map(Incoming::finish))
    }

    fn refuse_when_full(&self, call: &Call) -> Reply {
        const MESSAGE: &str = "the store's memory is full";
        self.count_request(call, 0);
        let refusals = &mut self.effort.lock().refused_when_full;
        *refusals += 1;
        if refusals.is_power_of_two() {
            tracing::warn!(refusals, "{MESSAGE}");
        }
        let error = S3Error::with_message(S3ErrorCode::ServiceUnavailable, MESSAGE);
        error.to_http_response().map_err(io::Error::other)
    }

    async fn answer_s3(self: Arc<Self>, mut request: Request<Body>) -> Reply {
        if request.body().size_hint().lower() > LARGEST_OBJECT_BYTES {
            return s3_error(S3ErrorCode::EntityTooLarge);
        }
        // With the whole request in hand, it can take effect after its client has gone.
        let profile = self.injector.lock().latency();
        let Ok(chunks) = self.receive(request.body_mut(), profile).await? else {
            return self.refuse_when_full(&describe(&request));
        };
        let body_bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        *request.body_mut() = match *request.method() {
            Method::PUT => crate::s3::body_of(chunks),
            _ => Bytes::from(chunks.concat()).into(),
        };
        let call = describe(&request);
        self.count_request(&call, body_bytes);

        let Fate { latency, unmodified_latency, fault, lateness } =
            self.injector.lock().decide(&call);
        let may_be_unmodified = matches!(call.operation, Operation::Get | Operation::Head)
            && request.headers().contains_key(IF_NONE_MATCH);
        let began = Instant::now();
        let shortest = if may_be_unmodified { unmodified_latency } else { latency };
        let effect =
            |request| tokio::spawn(self.clone().take_effect(request, shortest / 2 + lateness));
        let hung_up = || Err(io::ErrorKind::ConnectionAborted.into());
        let reply = match fault {
            None | Some(Fault::Latency(_)) => effect(request).await?,
            Some(Fault::SlowDown | Fault::RateLimit(_)) => {
                self.count(&call, |stats| stats.slow_down += 1);
                s3_error(S3ErrorCode::SlowDown)
            }
            Some(Fault::InternalError) => s3_error(S3ErrorCode::InternalError),
            Some(Fault::Conflict) => s3_error(S3ErrorCode::ConditionalRequestConflict),
            Some(Fault::DropConnection) => hung_up(),
            Some(Fault::BlackHole) => {
                while self.injector.lock().swallows(&call) {
                    tokio::time::sleep(BLACK_HOLE_CHECK).await;
                }
                hung_up()
            }
            Some(Fault::LoseReply) => effect(request).await?.and(hung_up()),
            Some(Fault::ErrorAfterEffect) => {
                effect(request).await?.and(s3_error(S3ErrorCode::InternalError))
            }
            Some(Fault::LateWrite(_)) => {
                effect(request);
                hung_up()
            }
        };
        let is_unmodified =
            reply.as_ref().is_ok_and(|response| response.status() == StatusCode::NOT_MODIFIED);
        let latency = if is_unmodified { unmodified_latency } else { latency };
        if !latency.is_zero() {
            tokio::time::sleep_until(began + latency).await;
        }
        let response = reply?;
        self.effort.lock().own_delay_micros.record((began + latency).elapsed());
        if is_unmodified {
            self.count(&call, |stats| stats.not_modified += 1);
        }
        if call.operation != Operation::Get || !response.status().is_success() {
            return Ok(response);
        }
        let length = response.headers().get(CONTENT_LENGTH);
        let length = length.and_then(|length| length.to_str().ok()?.parse().ok()).unwrap_or(0);
        self.count(&call, |stats| stats.bytes_read += length);
        let is_quick = profile.transfer_time(length) < SHORTEST_WAIT;
        Ok(if is_quick { response } else { response.map(|body| paced(body, profile)) })
    }

    async fn take_effect(self: Arc<Self>, request: Request<Body>, wait: Duration) -> Reply {
        // Even a sleep of zero waits for the timer's next millisecond.
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        self.s3.call(request).await.map_err(|error| io::Error::other(format!("{error:?}")))
    }

    fn count(&self, call: &Call, change: impl Fn(&mut Stats)) {
        self.objects.counts.lock().add(call.first_key(), change);
    }

    fn count_request(&self, call: &Call, body_bytes: u64) {
        self.count(call, |stats| match call.operation {
            Operation::Get => stats.get += 1,
            Operation::Head => stats.head += 1,
            Operation::List => stats.list += 1,
            Operation::Delete => stats.delete += 1,
            Operation::Put => {
                stats.put += 1;
                stats.bytes_written += body_bytes;
            }
        });
    }
}

/// Skips a wait that is too short for the timer. Deadlines count from a body's start, so nothing adds up.
async fn wait_until(deadline: Instant) {
    if deadline >= Instant::now() + SHORTEST_WAIT {
        tokio::time::sleep_until(deadline).await;
    }
}

/// Lets a body out no faster than the profile's connection moves it.
fn paced(body: Body, profile: Latency) -> Body {
    let began = Instant::now();
    let mut sent = 0;
    let pieces = body.map_err(io::Error::other).map_ok(|mut chunk| {
        let next =
            move || (!chunk.is_empty()).then(|| chunk.split_to(chunk.len().min(PIECE_BYTES)));
        stream::iter(std::iter::from_fn(next).map(io::Result::Ok))
    });
    let pieces = pieces.try_flatten().and_then(move |piece| {
        sent += piece.len() as u64;
        let due = began + profile.transfer_time(sent);
        async move {
            wait_until(due).await;
            Ok(piece)
        }
    });
    StreamingBlob::wrap(pieces).into()
}

fn parameter(request: &Request<Body>, name: &str) -> Option<String> {
    let mut pairs = form_urlencoded::parse(request.uri().query()?.as_bytes());
    pairs.find(|(key, _)| key == name).map(|(_, value)| value.into_owned())
}

fn describe(request: &Request<Body>) -> Call {
    let authorization = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let key_id =
        authorization.and_then(|value| value.split_once("Credential=")?.1.split('/').next());
    let path = percent_encoding::percent_decode_str(request.uri().path()).decode_utf8_lossy();
    let mut key = path.splitn(3, '/').nth(2).unwrap_or_default().to_owned();
    let operation = match *request.method() {
        Method::GET if key.is_empty() => Operation::List,
        Method::GET => Operation::Get,
        Method::HEAD => Operation::Head,
        Method::DELETE => Operation::Delete,
        Method::POST if parameter(request, "delete").is_some() => Operation::Delete,
        _ => Operation::Put,
    };
    match operation {
        Operation::List => key = parameter(request, "prefix").unwrap_or_default(),
        // A bulk deletion names its keys in its body.
        Operation::Delete if key.is_empty() => {
            key = String::from_utf8_lossy(&request.body().bytes().unwrap_or_default()).into_owned()
        }
        _ => {}
    }
    Call { key_id: key_id.unwrap_or_default().to_owned(), operation, key }
}

fn reply(status: StatusCode, content_type: &'static str, text: String) -> Response<Body> {
    let mut response = Response::new(Body::from(text));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

fn json(value: &impl Serialize) -> Reply {
    Ok(reply(StatusCode::OK, "application/json", serde_json::to_string(value)?))
}

fn s3_error(code: S3ErrorCode) -> Reply {
    S3Error::new(code).to_http_response().map_err(io::Error::other)
}
