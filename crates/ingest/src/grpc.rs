//! OTLP over gRPC. A unary call is one framed message, which then takes the same way as a body
//! over HTTP, so that it is decompressed within the memory budget too.

use std::{future::ready, sync::Arc};

use axum::{
    Router,
    body::Body,
    extract::State,
    http::{HeaderMap, HeaderName, HeaderValue, header},
    response::{IntoResponse, Response},
    routing::post,
};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use tonic::{Code, Status};
use treering_core::{Error, Result, Signal};

use crate::{
    Ingest,
    body::{self, Encoding},
    ledger::Sender,
    otlp,
    service::Format,
};

pub(crate) const CONTENT_TYPE: &str = "application/grpc";
/// Whether the message is compressed, and its length.
const FRAME_HEADER_BYTES: usize = 5;
const ENCODINGS: &str = "identity,gzip,deflate,snappy,zstd";

pub(crate) fn routes() -> Router<Arc<Ingest>> {
    let services = [
        (Signal::Metrics, "metrics.v1.MetricsService"),
        (Signal::Logs, "logs.v1.LogsService"),
        (Signal::Traces, "trace.v1.TraceService"),
    ];
    services.into_iter().fold(Router::new(), |router, (signal, service)| {
        let handler =
            move |ingest, sender, headers, body| export(signal, ingest, sender, headers, body);
        router.route(&format!("/opentelemetry.proto.collector.{service}/Export"), post(handler))
    })
}

/// Senders retry UNAVAILABLE, and not RESOURCE_EXHAUSTED without `RetryInfo`.
pub(crate) fn code(error: &Error) -> Code {
    match error {
        Error::Invalid(_) | Error::TooLarge(_) => Code::InvalidArgument,
        Error::Limit(_) => Code::ResourceExhausted,
        _ => Code::Unavailable,
    }
}

async fn export(
    signal: Signal,
    State(ingest): State<Arc<Ingest>>,
    sender: Sender,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let name = crate::http::text(&headers, HeaderName::from_static("grpc-encoding"));
    let Some(encoding) = Encoding::named(name) else {
        let cause = format!("unsupported grpc-encoding {name:?}: use one of {ENCODINGS}");
        ingest.report_failure(&sender, signal, &Error::Invalid(cause.clone()));
        body::discard(body).await;
        let refusal = Status::unimplemented(cause).into_http::<Body>();
        return ([("grpc-accept-encoding", ENCODINGS)], refusal).into_response();
    };
    let stored = async {
        let mut permit = ingest.permit(&sender, signal);
        let max_bytes = ingest.config.max_request_bytes + FRAME_HEADER_BYTES;
        let (is_compressed, message) = unframe(body::read(body, max_bytes, &mut permit).await?)?;
        let encodings = Vec::from_iter(is_compressed.then_some(encoding));
        ingest.take((Format::OtlpProtobuf, sender.request_key), encodings, message, permit).await
    };
    match ingest.reporting(&sender, signal, stored).await {
        Ok(stored) => succeed(&otlp::reply_protobuf(signal, &stored)),
        Err(error) => Status::new(code(&error), error.to_string()).into_http(),
    }
}

fn unframe(frame: Bytes) -> Result<(bool, Bytes)> {
    match frame.split_first_chunk::<FRAME_HEADER_BYTES>() {
        Some((&[flag @ (0 | 1), ref length @ ..], message))
            if u32::from_be_bytes(*length) as usize == message.len() =>
        {
            Ok((flag == 1, frame.slice_ref(message)))
        }
        _ => Err(Error::Invalid("the body is not one gRPC message".into())),
    }
}

fn succeed(message: &[u8]) -> Response {
    let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    let trailers = HeaderMap::from_iter([(Status::GRPC_STATUS, HeaderValue::from_static("0"))]);
    let body = Full::<Bytes>::from(frame).with_trailers(ready(Some(Ok(trailers))));
    // As a stream, or it would be given a Content-Length, after which some proxies end the reply.
    let body = Body::new(http_body_util::StreamBody::new(http_body_util::BodyStream::new(body)));
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], body).into_response()
}
