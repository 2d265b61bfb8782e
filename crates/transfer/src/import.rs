//! `treering import`: sends a source's history to a node, as an agent would.

use std::{cell::Cell, pin::pin};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceResponse;
use prost::Message;
use reqwest::{Client, Method, RequestBuilder, StatusCode};
use treering_client::{Target, parse_url, print, stored, success};
use url::Url;

use super::{
    Batch, PROTOBUF, Scope, Signal, Source, logs, metrics,
    retries::Retries,
    show_millis,
    source::{Reader, TIMEOUT},
};

#[derive(clap::Args)]
pub struct Args {
    /// A Prometheus, Mimir's /prometheus, a Loki, a Tempo or another Treering. It may hold a user and password.
    #[arg(value_parser = parse_url)]
    source: Url,
    /// A bearer token for the source.
    #[arg(long, env = "TREERING_SOURCE_TOKEN", hide_env_values = true)]
    source_token: Option<String>,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { source, source_token, scope, target }: Args) -> Result<()> {
    let (windows, signal) = (scope.windows()?, scope.signal);
    let post = |path| target.request(Method::POST, path);
    let write = match signal {
        Signal::Metrics => post("/api/v1/write")?.header("content-encoding", "snappy"),
        Signal::Logs => post("/loki/api/v1/push")?,
        Signal::Traces => post("/v1/traces")?,
    };
    let write = scope.as_tenant(write).timeout(TIMEOUT);
    let root = Client::builder().build()?.get(source);
    let mut source =
        Source::new(source_token.iter().fold(root, RequestBuilder::bearer_auth), &scope);
    let labels = scope.as_tenant(target.request(Method::GET, "/loki/api/v1/labels")?);
    let status = target.reach(labels).await?.status();
    if !matches!(status, StatusCode::FORBIDDEN | StatusCode::NOT_FOUND) {
        source.leave_out(Source::new(target.request(Method::GET, "")?, &scope));
    } else {
        let records = if signal == Signal::Metrics { "OTLP deltas" } else { signal.unit() };
        eprintln!("--url gives {status} to a query, so {records} that it has may count twice");
    }
    let mut reader = Reader::new(&source, signal).await?;
    if let Reader::Metrics(prometheus) = &mut reader {
        prometheus.prepare_import().await?;
    }
    let retries = Retries::default();
    let copy = async |window| {
        let (count, refused) = (Cell::new(0), Cell::new(0));
        let take = async |batch: Batch| {
            count.update(|own| own + batch.count());
            if let Some(refusal) = send(&target, &write, &retries, batch).await? {
                eprintln!("{}", refusal.trim());
                refused.update(|own| own + 1);
            }
            Ok(())
        };
        let failed = reader.read(window, take).await;
        (window, failed, count.get(), refused.get())
    };

    let (total, mut done) = (windows.clone().count(), 0);
    let mut copies = pin!(stream::iter(windows).map(copy).buffered(scope.windows_at_once()));
    let (mut failed_reads, mut refused_requests, mut again) = (0, 0, String::new());
    while let Some((window, failed, count, refused)) = copies.next().await {
        let from = show_millis(window.first_ms);
        if failed_reads + refused_requests == 0 {
            again.clone_from(&from);
        }
        failed_reads +=
            failed.with_context(|| format!("stopped: to go on, give --start {again}"))?;
        (refused_requests, done) = (refused_requests + refused, done + 1);
        print(format!("{from}: {count} {} ({done} of {total})", signal.unit()))?;
    }
    ensure!(
        failed_reads == 0,
        "{failed_reads} parts could not be copied, as shown above; the rest is"
    );
    let records = if signal == Signal::Metrics { "samples" } else { signal.unit() };
    ensure!(
        refused_requests == 0,
        "{refused_requests} requests had {records} refused, as shown above; the rest are stored"
    );
    print(format!("All {records} are stored."))
}

/// Returns the node's words if it refuses any record.
async fn send(
    target: &Target,
    write: &RequestBuilder,
    retries: &Retries,
    batch: Batch,
) -> Result<Option<String>> {
    let is_otlp = matches!(batch, Batch::Spans(_));
    let is_lines = matches!(batch, Batch::Lines(..));
    let key = if let Batch::Lines(_, key) = &batch { key.clone() } else { None };
    let (kind, body): (String, Bytes) = match batch {
        Batch::Series(series) => {
            (metrics::write_type(&series), metrics::write_body(series)?.into())
        }
        Batch::Lines(streams, _) => ("application/json".into(), logs::push_body(&streams).into()),
        Batch::Spans(spans) => (PROTOBUF.into(), spans.encode_to_vec().into()),
    };
    let attempt = async || {
        let request = write.try_clone().context("--token is not valid")?.body(body.clone());
        let request = key.iter().fold(request, |own, key| own.header("idempotency-key", key));
        target.reach(request.header("content-type", &kind)).await
    };
    let reply =
        retries.send(attempt, |own| own.status() == StatusCode::SERVICE_UNAVAILABLE).await?;
    let status = reply.status();
    ensure!(
        status != StatusCode::UNSUPPORTED_MEDIA_TYPE || !kind.contains("proto="),
        "--url cannot take the source's OTLP deltas: upgrade its nodes"
    );
    if status == StatusCode::BAD_REQUEST || status == StatusCode::OK && is_lines {
        // A line that is named as a repeat is stored.
        let text = reply.text().await?;
        let is_stored =
            text.trim_start_matches(char::is_numeric).starts_with(" refused as a repeat");
        ensure!(
            is_stored || status != StatusCode::OK,
            "--url gives {status}, but not a node's answer"
        );
        Ok((!is_stored).then_some(text))
    } else if is_otlp {
        let reply = success(reply).await?;
        let is_from_node = reply.headers().get("content-type").is_some_and(|own| own == PROTOBUF);
        ensure!(is_from_node, "--url gives {}, but not a node's answer", reply.status());
        let partial = ExportTraceServiceResponse::decode(reply.bytes().await?)?.partial_success;
        Ok(partial.filter(|own| own.rejected_spans > 0).map(|own| own.error_message))
    } else {
        stored(reply, StatusCode::NO_CONTENT).await.map(|()| None)
    }
}
