//! Reads samples by remote read, as the series of a remote write.
//!
//! A series has the same bytes in both protocols, so values, stale markers and native histograms
//! pass through untouched. Prometheus 2.40 to 2.43 ends a series at its first native histogram in
//! such a reply, so those releases are asked for their chunks instead.

mod chunks;
mod deltas;
mod merged;
mod streamed;

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, stream};
use prost::Message;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde_json::Value;
pub use streamed::{Label, Series};
use treering_core::{Labels, METRIC_NAME, relabel::Relabel};
use treering_ingest::claims_for;
use treering_segments::replica::REPLICA_LIST_LABEL;

use super::{
    Batch, HOUR_MS, Source, Window, show_millis,
    source::{UNREAD_TARGET, ask, body, excerpt, in_batches, reach},
};

/// As long as one of Prometheus's smallest blocks.
pub const BLOCK_MS: i64 = 2 * HOUR_MS;
/// A read that fails is cut in two, as for the source's limit on samples, down to this.
const LEAST_READ_MS: i64 = 60_000;
const READS_AT_ONCE: usize = 4;
const EQUAL: u32 = 0;
const REGEX: u32 = 2;
const CHUNKS_REPLY: i32 = 1;
const READ_BY_CHUNKS: [&str; 4] = ["2.40.", "2.41.", "2.42.", "2.43."];
const NOT_PROMETHEUS: &str = "the source does not answer as Prometheus does";

#[derive(Message)]
struct ReadRequest {
    #[prost(message, repeated, tag = "1")]
    queries: Vec<ReadQuery>,
    /// Without one, the reply is of samples.
    #[prost(int32, repeated, tag = "2")]
    reply_types: Vec<i32>,
}

#[derive(Message)]
struct ReadQuery {
    #[prost(int64, tag = "1")]
    first_ms: i64,
    #[prost(int64, tag = "2")]
    last_ms: i64,
    #[prost(message, repeated, tag = "3")]
    matchers: Vec<Matcher>,
    #[prost(message, optional, tag = "4")]
    hints: Option<ReadHints>,
}

/// A range asks Treering for all samples of an HA pair. Other stores read the times in place of the query's.
#[derive(Message)]
struct ReadHints {
    #[prost(int64, tag = "3")]
    first_ms: i64,
    #[prost(int64, tag = "4")]
    last_ms: i64,
    #[prost(int64, tag = "7")]
    range_ms: i64,
}

#[derive(Message)]
struct Matcher {
    #[prost(uint32, tag = "1")]
    operator: u32,
    #[prost(string, tag = "2")]
    name: String,
    #[prost(string, tag = "3")]
    value: String,
}

/// A `ReadResponse` of results, and a `QueryResult` or `WriteRequest` of series.
#[derive(Message)]
struct List {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    items: Vec<Bytes>,
}

#[derive(Clone)]
pub struct Prometheus<'a> {
    source: &'a Source,
    pub keeps_replicas_apart: bool,
    reads_chunks: bool,
    reads_claims: bool,
    /// In a range, Prometheus does not list a name that it has only out of order.
    all_names: BTreeSet<String>,
    /// The metrics of which both this and the target, as two Treerings, may have moved deltas.
    deltas: BTreeSet<String>,
    /// The target's rules for a source that is a Treering, and that source's [`Self::untyped`] names.
    relabelling: Option<(Vec<Relabel>, BTreeSet<String>)>,
    failed_reads: Cell<u64>,
}

pub fn protobuf(request: RequestBuilder) -> RequestBuilder {
    request.header("content-type", "application/x-protobuf").header("content-encoding", "snappy")
}

fn compressed(message: &impl Message) -> Result<Vec<u8>> {
    Ok(snap::raw::Encoder::new().compress_vec(&message.encode_to_vec())?)
}

pub fn write_body(series: Vec<Bytes>) -> Result<Vec<u8>> {
    compressed(&List { items: series })
}

impl<'a> Prometheus<'a> {
    pub async fn new(source: &'a Source) -> Result<Self> {
        let mut own = Self::unasked(source);
        let build = own.build().await.context("cannot learn the source's version")?;
        let version = build["version"].as_str().unwrap_or_default();
        if let Some(target) = source.target().filter(|_| build["application"] == "Treering") {
            own.deltas = Self::unasked(target).untyped().await.context(UNREAD_TARGET)?;
            let rules = merged::rules_of(target).await.context(UNREAD_TARGET)?;
            if !rules.is_empty() {
                own.relabelling = Some((rules, own.untyped().await?));
            }
        }
        own.reads_chunks = READ_BY_CHUNKS.iter().any(|release| version.starts_with(release));
        own.all_names = own.names(&[]).await?;
        Ok(own)
    }

    fn unasked(source: &'a Source) -> Self {
        let (reads_chunks, all_names, deltas, failed_reads) = Default::default();
        Self {
            source,
            keeps_replicas_apart: false,
            reads_claims: false,
            relabelling: None,
            reads_chunks,
            all_names,
            deltas,
            failed_reads,
        }
    }

    /// The names of the series whose metadata has no type, like that of deltas.
    async fn untyped(&self) -> Result<BTreeSet<String>> {
        #[derive(Deserialize)]
        struct Metadata {
            data: BTreeMap<String, Vec<Value>>,
        }
        let reply = ask(self.source.request(Method::GET, "/api/v1/metadata")?).await?;
        let Metadata { mut data } = serde_json::from_slice(&reply).context(NOT_PROMETHEUS)?;
        data.retain(|_, all| all.iter().any(|own| own["type"] == "unknown"));
        let series = |family| ["", "_bucket", "_count", "_sum"].map(|own| format!("{family}{own}"));
        Ok(data.keys().flat_map(series).collect())
    }

    /// Null for a source that does not describe its build as Prometheus does.
    async fn build(&self) -> Result<Value> {
        let reply = reach(self.source.request(Method::GET, "/api/v1/status/buildinfo")?).await?;
        if reply.status() == StatusCode::NOT_FOUND {
            return Ok(Value::Null);
        }
        let info: Value = serde_json::from_slice(&body(reply).await?).context(NOT_PROMETHEUS)?;
        Ok(info["data"].clone())
    }

    async fn names(&self, range: &[(&str, i64)]) -> Result<BTreeSet<String>> {
        #[derive(Deserialize)]
        struct Names {
            data: BTreeSet<String>,
            #[serde(default)]
            warnings: Vec<String>,
        }
        let names = self.source.request(Method::GET, "/api/v1/label/__name__/values")?.query(range);
        let Names { data, warnings } =
            serde_json::from_slice(&ask(names).await?).context(NOT_PROMETHEUS)?;
        ensure!(warnings.is_empty(), "the source may have left out names: {}", warnings.join("; "));
        Ok(data)
    }

    /// Returns how many reads failed.
    pub async fn read(
        &self,
        window: Window,
        take: impl AsyncFn(Batch) -> Result<()>,
    ) -> Result<u64> {
        let (Window { first_ms, last_ms }, mut names) = (window, self.all_names.clone());
        names.extend(self.names(&[("start", first_ms / 1000), ("end", last_ms / 1000 + 1)]).await?);
        let reads = stream::iter(names).map(|name| self.read_merged(name, first_ms, last_ms));
        let take = async |series| take(Batch::Series(series)).await;
        in_batches(reads.buffer_unordered(READS_AT_ONCE), Bytes::len, take).await?;
        Ok(self.failed_reads.take())
    }

    async fn read_unheld(&self, name: String, first_ms: i64, last_ms: i64) -> Result<Vec<Bytes>> {
        let Some(target) = self.source.target().filter(|_| self.deltas.contains(&name)) else {
            return self.read_metric(name, first_ms, last_ms).await;
        };
        let (from, to) = (first_ms - deltas::MARGIN_MS, last_ms + deltas::MARGIN_MS);
        let all = self.read_metric(name.clone(), from, to).await?;
        let target = Self { keeps_replicas_apart: true, ..Self::unasked(target) };
        let held = target.read_metric(name.clone(), from, to).await.context(UNREAD_TARGET)?;
        let mut claims = [Vec::new(), Vec::new()];
        if !all.is_empty() && !held.is_empty() {
            claims[0] = self.read_claims(&name, from, to).await?;
            claims[1] = target.read_claims(&name, from, to).await.context(UNREAD_TARGET)?;
        }
        deltas::unless_held([all, held], claims, first_ms..=last_ms)
    }

    async fn read_merged(&self, name: String, first_ms: i64, last_ms: i64) -> Result<Vec<Bytes>> {
        let all = self.read_unheld(name.clone(), first_ms, last_ms).await?;
        let Some((rules, untyped)) = self.relabelling.as_ref().filter(|_| all.len() > 1) else {
            return Ok(all);
        };
        let claims = deltas::decode(self.read_claims(&name, first_ms, last_ms).await?)?;
        let claims = claims.iter().map(deltas::labels_of).collect::<Result<BTreeSet<_>>>()?;
        let is_delta = |labels: &Labels| {
            let has_claims = claims_for(labels).any(|own| claims.contains(&own));
            (has_claims || !untyped.contains(&name)).then_some(has_claims)
        };
        let (all, has_clash) = merged::add_up(all, rules, is_delta)?;
        if has_clash {
            eprintln!(
                "cannot add up the samples of {name} that the tenant's relabelling merges, from {}: \
                 if they are OTLP deltas, only the first of each millisecond counts",
                show_millis(first_ms)
            );
            self.failed_reads.update(|own| own + 1);
        }
        Ok(all)
    }

    /// 0.5.0 gives none.
    async fn read_claims(&self, name: &str, first_ms: i64, last_ms: i64) -> Result<Vec<Bytes>> {
        let (reader, mut all) =
            (Self { reads_claims: true, ..Self::unasked(self.source) }, Vec::new());
        for labels in claims_for(&Labels::from_sorted([(METRIC_NAME, name)])) {
            let hash = labels.get(METRIC_NAME).unwrap_or_default();
            all.extend(reader.read_metric(hash.into(), first_ms, last_ms).await?);
        }
        Ok(all)
    }

    async fn read_metric(&self, name: String, first_ms: i64, last_ms: i64) -> Result<Vec<Bytes>> {
        if self.reads_chunks {
            return self.read_chunks(&name, first_ms, last_ms).await;
        }
        let (mut series, mut pending) = (Vec::new(), vec![(first_ms, last_ms)]);
        while let Some((first_ms, last_ms)) = pending.pop() {
            match self.ask_for(&name, first_ms, last_ms).await {
                Ok(reply) => {
                    let reply = Bytes::from(snap::raw::Decoder::new().decompress_vec(&reply)?);
                    for result in List::decode(reply)?.items {
                        series.extend(List::decode(result)?.items);
                    }
                }
                Err(_) if last_ms - first_ms > LEAST_READ_MS => {
                    let middle = first_ms.midpoint(last_ms);
                    pending.extend([(middle + 1, last_ms), (first_ms, middle)]);
                }
                Err(error) => return Err(error.context(format!("cannot read {name}"))),
            }
        }
        Ok(series)
    }

    async fn ask_for(&self, name: &str, first_ms: i64, last_ms: i64) -> Result<Bytes> {
        let mut matchers =
            vec![Matcher { operator: EQUAL, name: METRIC_NAME.into(), value: name.into() }];
        if self.keeps_replicas_apart {
            // Treering gives each replica of an HA pair as it is stored to a selector that names this.
            matchers.push(Matcher {
                operator: REGEX,
                name: REPLICA_LIST_LABEL.into(),
                value: ".*".into(),
            });
        }
        let hints = ReadHints { first_ms, last_ms, range_ms: last_ms - first_ms + 1 };
        let hints = (!self.keeps_replicas_apart).then_some(hints);
        let query = ReadRequest {
            queries: vec![ReadQuery { first_ms, last_ms, matchers, hints }],
            reply_types: self.reads_chunks.then_some(CHUNKS_REPLY).into_iter().collect(),
        };
        let request =
            protobuf(self.source.request(Method::POST, "/api/v1/read")?).body(compressed(&query)?);
        let request = request.query(self.reads_claims.then_some(("claims", true)).as_slice());
        ask(request.header("x-prometheus-remote-read-version", "0.1.0")).await
    }

    /// These releases cannot send part of a gauge histogram's chunk, or one that is still open. No
    /// chunk crosses a block's border.
    async fn read_chunks(&self, name: &str, first_ms: i64, last_ms: i64) -> Result<Vec<Bytes>> {
        let read = async |from, to| {
            streamed::series(self.ask_for(name, from, to).await?, first_ms..=last_ms)
        };
        let [from, to] = [first_ms, last_ms + BLOCK_MS].map(|ms| ms - ms.rem_euclid(BLOCK_MS));
        match read(first_ms, last_ms).or_else(|_| read(from, to - 1)).await {
            // The source answered, so the other metrics may well be read.
            Err(error) if !error.is::<reqwest::Error>() => {
                let [from, to] = [first_ms, last_ms].map(show_millis);
                eprintln!("cannot read {name} from {from} to {to}: {error:#}");
                self.failed_reads.update(|own| own + 1);
                Ok(Vec::new())
            }
            outcome => outcome.with_context(|| format!("cannot read {name}")),
        }
    }
}
