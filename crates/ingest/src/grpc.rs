//! OTLP over gRPC. Messages pass through as bytes, to the same decoders as over HTTP.

use std::sync::Arc;

use axum::{
    Extension, Router,
    body::Body,
    extract::{Request, State},
    response::Response,
    routing::post,
};
use bytes::{Buf, BufMut, Bytes};
use http_body_util::Full;
use tonic::{
    Code, Status,
    codec::{Codec, CompressionEncoding, DecodeBuf, Decoder, EncodeBuf, Encoder},
    server::Grpc,
};
use treering_core::{Error, Result, Signal, Tenant};

use crate::{
    Ingest,
    admission::Permit,
    body, otlp,
    service::{Format, count_failure},
};

const FRAME_HEADER_BYTES: usize = 5;

pub(crate) fn routes() -> Router<Arc<Ingest>> {
    let services = [
        (Signal::Metrics, "metrics.v1.MetricsService"),
        (Signal::Logs, "logs.v1.LogsService"),
        (Signal::Traces, "trace.v1.TraceService"),
    ];
    services.into_iter().fold(Router::new(), |router, (signal, service)| {
        let handler = move |ingest, tenant, request| export(signal, ingest, tenant, request);
        router.route(&format!("/opentelemetry.proto.collector.{service}/Export"), post(handler))
    })
}

/// Senders retry UNAVAILABLE, and not RESOURCE_EXHAUSTED without `RetryInfo`.
pub(crate) fn code(error: &Error) -> Code {
    match error {
        Error::Invalid(_) => Code::InvalidArgument,
        Error::Limit(_) => Code::ResourceExhausted,
        _ => Code::Unavailable,
    }
}

fn status(signal: Signal, error: &Error) -> Status {
    count_failure(signal, error);
    Status::new(code(error), error.to_string())
}

async fn export(
    signal: Signal,
    State(ingest): State<Arc<Ingest>>,
    Extension(tenant): Extension<Tenant>,
    request: Request,
) -> Response {
    let reply = async {
        let (parts, body) = request.into_parts();
        let mut permit = ingest.permit(tenant, signal);
        let max_bytes = ingest.config.max_request_bytes + FRAME_HEADER_BYTES;
        let body = body::read(body, max_bytes, &mut permit).await?;
        let request = Request::from_parts(parts, Full::new(body));
        ingest.offload(permit, |permit| call(ingest.clone(), permit, request)).await
    };
    reply.await.unwrap_or_else(|error| status(signal, &error).into_http())
}

async fn call(
    ingest: Arc<Ingest>,
    permit: Permit,
    request: Request<Full<Bytes>>,
) -> Result<Response> {
    let (signal, max_bytes) = (permit.signal(), ingest.config.max_request_bytes);
    let mut once = Some((ingest, permit));
    let service = tower::service_fn(move |request: tonic::Request<Bytes>| {
        let (ingest, mut permit) = once.take().expect("a unary call has one message");
        async move {
            let body = request.into_inner();
            let stored = match permit.grow(body.len()) {
                Ok(()) => ingest.store(Format::OtlpProtobuf, &[], body, permit).await,
                Err(error) => Err(error),
            };
            let stored = stored.map_err(|error| status(signal, &error))?;
            Ok(tonic::Response::new(otlp::reply_protobuf(&stored.refusals)))
        }
    });
    let mut grpc = Grpc::new(Raw)
        .accept_compressed(CompressionEncoding::Gzip)
        .accept_compressed(CompressionEncoding::Zstd)
        .max_decoding_message_size(max_bytes);
    let response = grpc.unary(service, request).await;
    // tonic reports an oversized message with a code that makes senders repeat it.
    if Status::from_header_map(response.headers()).is_some_and(|s| s.code() == Code::OutOfRange) {
        body::check_size(usize::MAX, max_bytes)?;
    }
    Ok(response.map(Body::new))
}

struct Raw;

impl Codec for Raw {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, out: &mut EncodeBuf<'_>) -> Result<(), Status> {
        out.put(message);
        Ok(())
    }
}

impl Decoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(message.copy_to_bytes(message.remaining())))
    }
}
