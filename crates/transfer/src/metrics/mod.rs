//! Reads samples by remote read, as the series of a remote write.
//!
//! A series has the same bytes in both protocols, so values, stale markers and native histograms
//! pass through untouched. Prometheus 2.40 to 2.43 ends a series at its first native histogram in
//! such a reply, so those releases are asked for their chunks instead.

mod chunks;
mod deltas;
mod drops;
mod relabelling;
mod rule_outputs;
mod status;
mod stored;
mod streamed;

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use deltas::Deltas;
use futures::{StreamExt, TryFutureExt, stream};
use prost::Message;
use relabelling::Relabeller;
use reqwest::{Method, StatusCode};
use rule_outputs::RuleOutputs;
use serde::Deserialize;
use serde_json::Value;
use status::Status;
pub use streamed::{Label, Series};
use treering_core::METRIC_NAME;
use treering_segments::{recorded::RECORDED_BY, replica::REPLICA_LIST_LABEL};

use super::{
    Batch, HOUR_MS, PROTOBUF, Source, Window,
    destination::Destination,
    show_millis,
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

/// Which of a metric's series a read asks for.
#[derive(Clone, Copy, PartialEq)]
enum Wanted {
    All,
    /// No samples of recording rules.
    OfSenders,
    Claims,
}

#[derive(Clone)]
pub struct Prometheus<'a> {
    source: &'a Source,
    pub keeps_replicas_apart: bool,
    reads_chunks: bool,
    wanted: Wanted,
    /// In a range, Prometheus does not list a name that it has only out of order.
    all_names: BTreeSet<String>,
    is_treering: bool,
    deltas: Option<Rc<Deltas<'a>>>,
    relabeller: Option<Rc<Relabeller<'a>>>,
    rule_outputs: Option<Rc<RuleOutputs<'a>>>,
    failed_reads: Cell<u64>,
}

/// What came of one metric's window.
struct Copied {
    /// The series that are yet to be sent.
    others: Vec<Bytes>,
    /// If not, the samples that are left out have been named.
    is_whole: bool,
}

/// Reads a Treering's series with these names, each replica apart.
async fn read_stored(
    node: &Source,
    wanted: Wanted,
    names: &BTreeSet<String>,
    times: Window,
) -> Result<Vec<Bytes>> {
    let keeps_replicas_apart = wanted != Wanted::Claims;
    let reader = Prometheus { wanted, keeps_replicas_apart, ..Prometheus::unasked(node) };
    let mut all = Vec::new();
    for name in names {
        all.extend(reader.read_metric(name, times.first_ms, times.last_ms).await?);
    }
    Ok(all)
}

fn compressed(message: &impl Message) -> Result<Vec<u8>> {
    Ok(snap::raw::Encoder::new().compress_vec(&message.encode_to_vec())?)
}

pub fn write_body(series: Vec<Bytes>) -> Result<Vec<u8>> {
    compressed(&List { items: series })
}

impl<'a> Prometheus<'a> {
    pub async fn new(source: &'a Source) -> Result<Self> {
        let mut prometheus = Self::unasked(source);
        let build = prometheus.build().await.context("cannot learn the source's version")?;
        let version = build["version"].as_str().unwrap_or_default();
        prometheus.is_treering = build["application"] == "Treering";
        prometheus.reads_chunks = READ_BY_CHUNKS.iter().any(|release| version.starts_with(release));
        prometheus.all_names = prometheus.names(&[]).await?;
        Ok(prometheus)
    }

    /// Makes it read series as they are stored, and deltas with their claims.
    pub async fn prepare_import(
        &mut self,
        target: &'a Destination,
        distinct_deltas: bool,
    ) -> Result<()> {
        self.keeps_replicas_apart = true;
        let mut of_source = Default::default();
        if self.is_treering {
            let status = Status::of(self.source).await.context("cannot read the source")?;
            of_source = status.relabelling.clone();
            self.deltas = Some(Rc::new(Deltas::new(self.source, target, status, distinct_deltas)));
        }
        let of_target = match self.source.target() {
            Some(target) => Status::if_allowed(&target.reader).await.context(UNREAD_TARGET)?,
            None => None,
        };
        let Some(Status { relabelling: of_target, .. }) = of_target else {
            ensure!(
                !of_source.changes_labels(),
                "--url does not show the tenant's relabelling, so samples that the source has relabelled could be relabelled \
                 twice: name a querier, and give credentials with the rights to read, write and delete"
            );
            if self.is_treering {
                eprintln!(
                    "--url does not show its rules, so the samples of the source's may replace those of its own"
                );
            }
            return Ok(());
        };
        self.relabeller =
            (!of_target.is_empty()).then(|| Rc::new(Relabeller::new(target, of_source, of_target)));
        if self.is_treering {
            let outputs = RuleOutputs::new(self.source, &target.reader).await;
            self.rule_outputs = Some(Rc::new(outputs.context(UNREAD_TARGET)?));
        }
        Ok(())
    }

    /// Names the samples that were left out on purpose.
    pub fn omissions(&self) -> Vec<String> {
        let dropped = self.relabeller.iter().flat_map(|relabeller| relabeller.omissions());
        dropped.chain(self.rule_outputs.iter().flat_map(|outputs| outputs.omissions())).collect()
    }

    fn unasked(source: &'a Source) -> Self {
        Self {
            source,
            keeps_replicas_apart: false,
            reads_chunks: false,
            wanted: Wanted::All,
            all_names: BTreeSet::new(),
            is_treering: false,
            deltas: None,
            relabeller: None,
            rule_outputs: None,
            failed_reads: Cell::new(0),
        }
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
        let Window { first_ms, last_ms } = window;
        let mut names = self.all_names.clone();
        names.extend(self.names(&[("start", first_ms / 1000), ("end", last_ms / 1000 + 1)]).await?);
        let reads = stream::iter(names).map(|name| self.read_to_copy(name, window, &take));
        let take = async |series| take(Batch::Series(series)).await;
        in_batches(reads.buffer_unordered(READS_AT_ONCE), Bytes::len, take).await?;
        self.deltas.iter().for_each(|deltas| deltas.end_window());
        Ok(self.failed_reads.take())
    }

    /// Gives `take` a metric's deltas and relabelled series, and returns those to send as an agent would.
    async fn read_to_copy(
        &self,
        name: String,
        window: Window,
        take: &impl AsyncFn(Batch) -> Result<()>,
    ) -> Result<Vec<Bytes>> {
        let mut all = self.read_metric(&name, window.first_ms, window.last_ms).await?;
        if let Some(outputs) = self.rule_outputs.as_ref().filter(|_| !all.is_empty()) {
            all = outputs.leave_out(&name, all, window).await?;
        }
        let note = |copied: Copied| {
            self.failed_reads.update(|count| count + u64::from(!copied.is_whole));
            copied.others
        };
        if let Some(relabeller) = &self.relabeller {
            all = note(relabeller.leave_out_dropped(&name, all, window)?);
        }
        if let Some(deltas) = self.deltas.as_ref().filter(|_| !all.is_empty()) {
            all = note(deltas.copy(&name, all, window, take).await?);
        }
        if let Some(relabeller) = &self.relabeller {
            all = note(relabeller.copy(all, window, take).await?);
        }
        Ok(all)
    }

    async fn read_metric(&self, name: &str, first_ms: i64, last_ms: i64) -> Result<Vec<Bytes>> {
        if self.reads_chunks {
            return self.read_chunks(name, first_ms, last_ms).await;
        }
        let mut series = Vec::new();
        let mut pending = vec![(first_ms, last_ms)];
        while let Some((first_ms, last_ms)) = pending.pop() {
            match self.ask_for(name, first_ms, last_ms).await {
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
        if self.wanted == Wanted::OfSenders {
            matchers.push(Matcher {
                operator: EQUAL,
                name: RECORDED_BY.into(),
                value: String::new(),
            });
        }
        let hints = ReadHints { first_ms, last_ms, range_ms: last_ms - first_ms + 1 };
        let hints = (!self.keeps_replicas_apart).then_some(hints);
        let query = ReadRequest {
            queries: vec![ReadQuery { first_ms, last_ms, matchers, hints }],
            reply_types: self.reads_chunks.then_some(CHUNKS_REPLY).into_iter().collect(),
        };
        let request = self.source.request(Method::POST, "/api/v1/read")?.body(compressed(&query)?);
        let request = request.header("content-type", PROTOBUF).header("content-encoding", "snappy");
        let request =
            request.query((self.wanted == Wanted::Claims).then_some(("claims", true)).as_slice());
        ask(request.header("x-prometheus-remote-read-version", "0.1.0")).await
    }

    /// Some releases cannot send part of a gauge histogram's chunk, or one that is still open. No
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
                self.failed_reads.update(|so_far| so_far + 1);
                Ok(Vec::new())
            }
            outcome => outcome.with_context(|| format!("cannot read {name}")),
        }
    }
}
