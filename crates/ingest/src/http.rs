//! The HTTP write endpoints: which format a request has, and which reply its sender expects.

use std::sync::Arc;

use axum::{
    Json, Router,
    body::Body,
    extract::{Request, State},
    http::{HeaderMap, HeaderName, StatusCode, header},
    response::{AppendHeaders, IntoResponse, Response},
    routing::post,
};
use prost::Message;
use tonic::Code;
use treering_core::{Error, Result, Signal};

use crate::{
    Ingest,
    body::{self, Encoding},
    grpc,
    ledger::Sender,
    otlp,
    service::{Format, Stored},
};

const PROTOBUF: &str = "application/x-protobuf";
const JSON: &str = "application/json";

type Shared = State<Arc<Ingest>>;

pub(crate) fn routes() -> Router<Arc<Ingest>> {
    let mut router = Router::new()
        .route("/api/v1/write", post(remote_write))
        .route("/api/v1/push", post(remote_write))
        .route("/loki/api/v1/push", post(loki_push));
    for (signal, path) in otlp_paths() {
        let handler =
            move |ingest, sender, headers, body| otlp_export(signal, ingest, sender, headers, body);
        router = router.route(&path, post(handler));
    }
    router
}

fn otlp_paths() -> impl Iterator<Item = (Signal, String)> {
    let under =
        |prefix| Signal::ALL.map(|signal| (signal, format!("{prefix}/v1/{}", signal.as_str())));
    ["", "/otlp", "/api/v1/otlp"].into_iter().flat_map(under)
}

async fn remote_write(
    State(ingest): Shared,
    sender: Sender,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let unsupported =
        |name, body| unsupported(&ingest, &sender, Signal::Metrics, &headers, name, body);
    let content_type = text(&headers, header::CONTENT_TYPE);
    let message = content_type.split(';').find_map(|part| part.trim().strip_prefix("proto="));
    let format = match message.map(|name| name.trim_matches('"')) {
        None | Some("prometheus.WriteRequest") => Format::RemoteWrite1,
        Some("io.prometheus.write.v2.Request") => Format::RemoteWrite2,
        Some(otlp::claims::DELTAS_MESSAGE) => Format::ImportedDeltas,
        Some(otlp::claims::RELABELLED_MESSAGE) => Format::ImportedRelabelled,
        Some(otlp::claims::CLAIMS_MESSAGE) => Format::ImportedClaims,
        Some(_) => return unsupported(header::CONTENT_TYPE, body).await.into_response(),
    };
    if media_type(&headers) == JSON {
        return unsupported(header::CONTENT_TYPE, body).await.into_response();
    }
    let encoding = match text(&headers, header::CONTENT_ENCODING) {
        "" => Some(Encoding::Snappy),
        name => Encoding::named(name),
    };
    let Some(encoding) = encoding else {
        return unsupported(header::CONTENT_ENCODING, body).await.into_response();
    };
    let stored = receive(ingest, sender, Signal::Metrics, format, vec![encoding], body).await;
    let counts = stored.as_ref().map(|stored| stored.counts).unwrap_or_default();
    let written = AppendHeaders([
        ("x-prometheus-remote-write-samples-written", counts.samples_written),
        ("x-prometheus-remote-write-histograms-written", counts.histograms_written),
        ("x-prometheus-remote-write-exemplars-written", counts.exemplars_written),
    ]);
    (written, plain_reply(stored)).into_response()
}

async fn loki_push(
    State(ingest): Shared,
    sender: Sender,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let unsupported =
        |name, body| unsupported(&ingest, &sender, Signal::Logs, &headers, name, body);
    let outer = match Encoding::named(text(&headers, header::CONTENT_ENCODING)) {
        // Loki's "deflate" has no zlib wrapper, and its protobuf is snappy with or without saying so.
        Some(Encoding::Zlib) => Encoding::RawDeflate,
        Some(Encoding::Snappy) => Encoding::Identity,
        Some(encoding) => encoding,
        None => return unsupported(header::CONTENT_ENCODING, body).await.into_response(),
    };
    let (format, encodings) = match media_type(&headers).as_str() {
        JSON => (Format::LokiJson, vec![outer]),
        // What curl and `fetch` call JSON unless they are told.
        "application/x-www-form-urlencoded" | "text/plain" => {
            return unsupported(header::CONTENT_TYPE, body).await.into_response();
        }
        _ => (Format::LokiProtobuf, vec![outer, Encoding::Snappy]),
    };
    match receive(ingest, sender, Signal::Logs, format, encodings, body).await {
        // A repeat is stored already, and on a 400 an agent would report its whole batch as dropped.
        Ok(Stored { refusals, .. }) if refusals.only_repeats().is_some() => {
            format!("{refusals}\n").into_response()
        }
        stored => plain_reply(stored),
    }
}

async fn otlp_export(
    signal: Signal,
    State(ingest): Shared,
    sender: Sender,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let unsupported = |name, body| unsupported(&ingest, &sender, signal, &headers, name, body);
    let format = match media_type(&headers).as_str() {
        JSON => Format::OtlpJson,
        PROTOBUF | "application/protobuf" => Format::OtlpProtobuf,
        _ => return unsupported(header::CONTENT_TYPE, body).await.into_response(),
    };
    let Some(encoding) = Encoding::named(text(&headers, header::CONTENT_ENCODING)) else {
        let (status, cause) = unsupported(header::CONTENT_ENCODING, body).await;
        let body = otlp_status(&headers, Code::Unimplemented, cause.trim_end().into());
        return (status, body).into_response();
    };
    match receive(ingest, sender, signal, format, vec![encoding], body).await {
        Ok(stored) if format == Format::OtlpJson => {
            Json(otlp::reply_json(signal, &stored)).into_response()
        }
        Ok(stored) => ([(header::CONTENT_TYPE, PROTOBUF)], otlp::reply_protobuf(signal, &stored))
            .into_response(),
        Err(error) => failure(&error, otlp_status(&headers, grpc::code(&error), error.to_string())),
    }
}

/// The body of an OTLP/HTTP error, in the request's own type. Senders log no other.
fn otlp_status(request: &HeaderMap, code: Code, message: String) -> Response {
    let status = otlp::Status { code: code.into(), message };
    if media_type(request) == JSON {
        return Json(status).into_response();
    }
    ([(header::CONTENT_TYPE, PROTOBUF)], status.encode_to_vec()).into_response()
}

/// Turns a request away before it reaches its route, in the form that its sender reads.
pub fn refuse(request: &Request, status: StatusCode, message: String) -> Response {
    let code = match status {
        StatusCode::UNAUTHORIZED => Code::Unauthenticated,
        StatusCode::FORBIDDEN => Code::PermissionDenied,
        StatusCode::SERVICE_UNAVAILABLE => Code::Unavailable,
        _ => Code::InvalidArgument,
    };
    let is_otlp = otlp_paths().any(|(_, path)| path == request.uri().path());
    if media_type(request.headers()).starts_with(grpc::CONTENT_TYPE) {
        tonic::Status::new(code, message).into_http()
    } else if is_otlp {
        (status, otlp_status(request.headers(), code, message)).into_response()
    } else {
        (status, message + "\n").into_response()
    }
}

async fn receive(
    ingest: Arc<Ingest>,
    sender: Sender,
    signal: Signal,
    format: Format,
    encodings: Vec<Encoding>,
    body: Body,
) -> Result<Stored> {
    let stored = async {
        let mut permit = ingest.permit(&sender, signal);
        permit.import = sender.import;
        permit.is_import = sender.is_import;
        let body = body::read(body, ingest.config.max_request_bytes, &mut permit).await?;
        ingest.take((format, sender.request_key), encodings, body, permit).await
    };
    ingest.reporting(&sender, signal, stored).await
}

fn plain_reply(stored: Result<Stored>) -> Response {
    match stored {
        Ok(stored) if stored.refusals.is_empty() => StatusCode::NO_CONTENT.into_response(),
        Ok(stored) => (StatusCode::BAD_REQUEST, format!("{}\n", stored.refusals)).into_response(),
        Err(error) => failure(&error, format!("{error}\n")),
    }
}

/// Senders drop data on 429 and 500, so every transient failure is 503.
fn failure(error: &Error, body: impl IntoResponse) -> Response {
    match error {
        Error::Invalid(_) | Error::TooLarge(_) => (StatusCode::BAD_REQUEST, body).into_response(),
        Error::Limit(_) => (StatusCode::PAYLOAD_TOO_LARGE, body).into_response(),
        _ => (StatusCode::SERVICE_UNAVAILABLE, [(header::RETRY_AFTER, "1")], body).into_response(),
    }
}

async fn unsupported(
    ingest: &Ingest,
    sender: &Sender,
    signal: Signal,
    headers: &HeaderMap,
    name: HeaderName,
    body: Body,
) -> (StatusCode, String) {
    let advice = advice(headers, name);
    ingest.report_failure(sender, signal, &Error::Invalid(advice.clone()));
    body::discard(body).await;
    (StatusCode::UNSUPPORTED_MEDIA_TYPE, advice + "\n")
}

fn advice(headers: &HeaderMap, name: HeaderName) -> String {
    let expected = if name == header::CONTENT_TYPE {
        "application/x-protobuf, or application/json for OTLP and Loki"
    } else {
        "snappy, gzip, deflate, zstd or lz4"
    };
    format!("unsupported {name} {:?}: use {expected}", text(headers, name.clone()))
}

pub(crate) fn text(headers: &HeaderMap, name: HeaderName) -> &str {
    headers.get(name).map_or("", |value| value.to_str().unwrap_or("?"))
}

fn media_type(headers: &HeaderMap) -> String {
    let content_type = text(headers, header::CONTENT_TYPE);
    content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase()
}
