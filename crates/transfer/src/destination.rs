//! The cluster that an import writes to.

use std::{cell::Cell, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceResponse;
use prost::Message;
use reqwest::{Method, RequestBuilder, Response, StatusCode, header::RETRY_AFTER};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::OnceCell;
use treering_client::{Target, stored, success};
use treering_core::imports::{RUN_HEADER, TAKEN_OVER};
use treering_eval::http::now;
use treering_ingest::claims::{CLAIMS_MESSAGE, DELTAS_MESSAGE, RELABELLED_MESSAGE};

use super::{
    Batch, PROTOBUF, Scope, Signal, Source, Window, logs, metrics, retries::Retries, show_millis,
    source::TIMEOUT,
};

pub struct Destination {
    /// Shows what it has already.
    pub reader: Source,
    target: Target,
    signal: Signal,
    /// All of the import's.
    times: Window,
    write: RequestBuilder,
    fence: RequestBuilder,
    /// The id with which writes pass the fence.
    run: OnceCell<String>,
    keys_used: Cell<u64>,
    retries: Retries,
}

impl Destination {
    pub fn new(target: Target, scope: &Scope, times: Window) -> Result<Self> {
        let post = |path| {
            anyhow::Ok(scope.as_tenant(target.request(Method::POST, path)?).timeout(TIMEOUT))
        };
        let write = match scope.signal {
            Signal::Metrics => post("/api/v1/write")?.header("content-encoding", "snappy"),
            Signal::Logs => post("/loki/api/v1/push")?,
            Signal::Traces => post("/v1/traces")?,
        };
        let asked = json!({
            "signal": scope.signal.name(), "first_ms": times.first_ms, "last_ms": times.last_ms,
        });
        Ok(Self {
            reader: Source::new(target.request(Method::GET, "")?, scope),
            fence: post("/api/v1/imports")?.json(&asked),
            target,
            signal: scope.signal,
            times,
            write,
            run: OnceCell::new(),
            keys_used: Cell::new(0),
            retries: Retries::default(),
        })
    }

    /// Whether it answers queries with these credentials.
    pub async fn is_readable(&self) -> Result<bool> {
        let labels = self.reader.request(Method::GET, "/loki/api/v1/labels")?;
        let status = self.target.reach(labels).await?.status();
        Ok(!matches!(status, StatusCode::FORBIDDEN | StatusCode::NOT_FOUND))
    }

    /// Closes the import's times to senders of lines or deltas, unless it has. That lasts, so it is
    /// called only once there is something to copy, and before the cluster is read.
    pub async fn fence(&self) -> Result<()> {
        let records = if self.signal == Signal::Logs { "lines" } else { "OTLP deltas" };
        let run = self.run.get_or_try_init(|| self.begin_run(records)).await;
        run.map(drop).with_context(|| {
            format!("--url must refuse senders' {records} of these times before any is copied")
        })
    }

    async fn begin_run(&self, records: &str) -> Result<String> {
        #[derive(Deserialize)]
        struct Begun {
            run: String,
        }
        let [first, last] = [self.times.first_ms, self.times.last_ms].map(show_millis);
        ensure!(
            self.times.last_ms <= now().millis(),
            "--end is in the future: give one that all senders have passed"
        );
        loop {
            let reply = self.post(&self.fence).await?;
            match reply.status() {
                StatusCode::TOO_EARLY => {
                    let seconds = reply.headers().get(RETRY_AFTER);
                    let seconds = seconds.and_then(|text| text.to_str().ok()?.parse().ok());
                    let seconds = seconds.context("--url gives 425, but not a node's answer")?;
                    eprintln!("waiting {seconds} s, until live senders have passed {last}");
                    tokio::time::sleep(Duration::from_secs(seconds)).await;
                }
                StatusCode::NOT_FOUND => bail!("it cannot, so upgrade its nodes"),
                _ => {
                    let Begun { run } = success(reply).await?.json().await?;
                    eprintln!("--url now refuses senders' {records} from {first} to {last}");
                    return Ok(run);
                }
            }
        }
    }

    async fn post(&self, request: &RequestBuilder) -> Result<Response> {
        let attempt =
            async || self.target.reach(request.try_clone().context("--token is not valid")?).await;
        self.retries.send(attempt, |reply| reply.status() == StatusCode::SERVICE_UNAVAILABLE).await
    }

    /// Returns the node's words if it refuses any record.
    pub async fn send(&self, batch: Batch) -> Result<Option<String>> {
        let run = self.run.get().map_or("", String::as_str);
        let request = self.write.try_clone().context("--token is not valid")?;
        let mut request = request.header(RUN_HEADER, run);
        if let Batch::Lines { are_twins: true, .. } = batch {
            self.keys_used.update(|count| count + 1);
            request = request.header("idempotency-key", format!("{run}-{}", self.keys_used.get()));
        }
        let kind = match batch {
            Batch::Series(_) | Batch::Spans(_) => PROTOBUF.into(),
            Batch::Relabelled(_) => format!("{PROTOBUF};proto={RELABELLED_MESSAGE}"),
            Batch::Deltas(_) => format!("{PROTOBUF};proto={DELTAS_MESSAGE}"),
            Batch::Claims(_) => format!("{PROTOBUF};proto={CLAIMS_MESSAGE}"),
            Batch::Lines { .. } => "application/json".into(),
        };
        let body: Bytes = match batch {
            Batch::Series(series)
            | Batch::Relabelled(series)
            | Batch::Deltas(series)
            | Batch::Claims(series) => metrics::write_body(series)?.into(),
            Batch::Lines { streams, .. } => logs::push_body(&streams).into(),
            Batch::Spans(spans) => spans.encode_to_vec().into(),
        };
        let reply = self.post(&request.header("content-type", kind).body(body)).await?;
        self.refusal_in(reply).await
    }

    async fn refusal_in(&self, reply: Response) -> Result<Option<String>> {
        let status = reply.status();
        if status == StatusCode::BAD_REQUEST
            || status == StatusCode::OK && self.signal == Signal::Logs
        {
            let text = reply.text().await?;
            ensure!(!text.contains(TAKEN_OVER), TAKEN_OVER);
            // A line that is named as a repeat is stored.
            let is_stored =
                text.trim_start_matches(char::is_numeric).starts_with(" refused as a repeat");
            ensure!(
                is_stored || status != StatusCode::OK,
                "--url gives {status}, but not a node's answer"
            );
            Ok((!is_stored).then_some(text))
        } else if self.signal == Signal::Traces {
            let reply = success(reply).await?;
            let is_from_node = reply.headers().get("content-type").is_some_and(|it| it == PROTOBUF);
            ensure!(is_from_node, "--url gives {}, but not a node's answer", reply.status());
            let partial = ExportTraceServiceResponse::decode(reply.bytes().await?)?.partial_success;
            Ok(partial.filter(|it| it.rejected_spans > 0).map(|it| it.error_message))
        } else {
            stored(reply, StatusCode::NO_CONTENT).await.map(|()| None)
        }
    }
}
