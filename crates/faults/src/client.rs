//! The only way to the nodes. Every exchange goes into the history.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use reqwest::header::{AUTHORIZATION, HeaderMap};
use reqwest::{Certificate, RequestBuilder};
use serde_json::json;

use crate::history::{
    Answer, Event, Failure, Record, Recorder, STREAMS, Scope, Selection, Signal, Status,
};
use crate::query::{Form, Query};
use crate::send::{self, Protocol, exchange};
use crate::workload::Workload;

/// Longer than any pause, so that what a woken node answers is heard.
pub const PATIENCE: Duration = Duration::from_secs(70);
pub const BRIEF: Duration = Duration::from_secs(3);
pub const TENANT_HEADER: &str = "X-Scope-OrgID";
pub const TOKEN: &str = "the-checker-s-token";

pub struct Client {
    pub history: Arc<Recorder>,
    pub urls: Vec<String>,
    pub http: reqwest::Client,
    grpc: reqwest::Client,
    pub tenant: String,
    /// Whether the nodes still run an earlier release, which lacks what some probes need.
    pub is_old: AtomicBool,
    /// Nodes that a load balancer has taken out of service.
    drained: Vec<AtomicBool>,
    newest_status: Mutex<Arc<Status>>,
}

impl Client {
    /// With the nodes' certificate, it trusts that alone, and shows `TOKEN`.
    pub fn new(
        history: Arc<Recorder>,
        urls: Vec<String>,
        certificate: Option<Certificate>,
    ) -> Result<Self> {
        let token = certificate.as_ref().map(|_| format!("Bearer {TOKEN}").parse()).transpose()?;
        let headers = HeaderMap::from_iter(token.map(|token| (AUTHORIZATION, token)));
        let builder = || {
            let builder = reqwest::Client::builder().no_proxy().connect_timeout(BRIEF);
            let builder = builder.timeout(PATIENCE).default_headers(headers.clone());
            builder.tls_certs_only(certificate.clone())
        };
        Ok(Self {
            http: builder().http1_only().build()?,
            // Pings end a connection to a machine that is gone, which every request would otherwise share for good.
            grpc: builder()
                .http2_prior_knowledge()
                .http2_keep_alive_interval(BRIEF)
                .http2_keep_alive_timeout(PATIENCE)
                .build()?,
            // A tenant of its own lets a run share a cluster with other runs.
            tenant: format!("faults-{}", history.now_us()),
            drained: urls.iter().map(|_| AtomicBool::new(false)).collect(),
            is_old: AtomicBool::new(false),
            newest_status: Mutex::default(),
            history,
            urls,
        })
    }

    pub fn pick_node(&self, random: &mut impl Rng) -> usize {
        (0..self.urls.len()).filter(|node| self.is_in_service(*node)).choose(random).unwrap_or(0)
    }

    pub fn is_in_service(&self, node: usize) -> bool {
        !self.drained[node].load(Ordering::Relaxed)
    }

    pub fn set_drained(&self, node: usize, is_drained: bool) {
        self.drained[node].store(is_drained, Ordering::Relaxed);
    }

    pub fn get(&self, node: usize, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.urls[node]))
    }

    /// A final answer has the number of records that were refused, and why.
    pub async fn write(
        &self,
        node: usize,
        signal: Signal,
        records: &[Record],
        protocol: Protocol,
        timeout: Duration,
    ) -> Result<(u64, String), Failure> {
        let http = if protocol == Protocol::OtlpGrpc { &self.grpc } else { &self.http };
        let request = send::request(http, &self.urls[node], signal, records, protocol);
        let start_us = self.history.now_us();
        let reply = protocol
            .send(signal, request.header(TENANT_HEADER, &self.tenant).timeout(timeout))
            .await;
        self.history.record(
            start_us,
            Some(node),
            Event::Write { signal, records: records.to_vec(), reply: reply.clone() },
        );
        reply
    }

    pub async fn write_unrecorded(
        &self,
        node: usize,
        tenant: &str,
        signal: Signal,
        records: &[Record],
    ) {
        let request = send::request(&self.http, &self.urls[node], signal, records, Protocol::Usual);
        let _ =
            exchange(request.header(TENANT_HEADER, tenant).timeout(Duration::from_secs(10))).await;
    }

    /// Returns the query as text, and its answers, which the caller must record.
    pub async fn ask(
        &self,
        node: usize,
        query: Query,
    ) -> (String, Result<Vec<(Selection, Answer)>, Failure>) {
        let (path, parameters) = query.request();
        let request = self.get(node, &path).query(&parameters).header(TENANT_HEADER, &self.tenant);
        let answers = exchange(request).await.and_then(|(status, body)| {
            if status == 200 || status == 404 && query.is_trace_by_id() {
                query.answers(&body).map_err(|error| Failure::Garbled(format!("{error:#}")))
            } else {
                Err(Failure::Status(status, body))
            }
        });
        let text =
            parameters.iter().fold(path, |text, (name, value)| format!("{text} {name}={value}"));
        (text, answers)
    }

    pub async fn read(&self, node: usize, query: Query) -> Result<(), Failure> {
        let start_us = self.history.now_us();
        let (text, answers) = self.ask(node, query).await;
        let record = |selection, reply| {
            self.history.record(
                start_us,
                Some(node),
                Event::Read { selection, query: text.clone(), reply },
            );
        };
        let answers =
            answers.inspect_err(|failure| record(query.selection, Err(failure.clone())))?;
        answers.into_iter().for_each(|(selection, answer)| record(selection, Ok(answer)));
        Ok(())
    }

    /// Writes a new record of each stream through one node, and reads just their time through another.
    pub async fn round_trip(
        &self,
        workload: &Workload,
        signal: Signal,
        [writer, reader]: [usize; 2],
    ) -> Result<(), Failure> {
        let time_ms = self.history.now_ms() | 1;
        let records = Vec::from_iter((0..STREAMS).map(|it| workload.new_record(it, time_ms)));
        if let (1.., reason) =
            self.write(writer, signal, &records, Protocol::Usual, PATIENCE).await?
        {
            return Err(Failure::Status(400, reason));
        }
        let form = if signal == Signal::Traces { Form::Counts } else { Form::Listing };
        self.read(reader, Query::covering(signal, Scope::All, form, (time_ms, time_ms), 1000)).await
    }

    /// Empties a node's caches, if it answers, so that queries need the bucket.
    pub async fn empty_caches(&self, node: usize) {
        let request = self.http.post(format!("{}/admin/empty-caches", self.urls[node]));
        let _ = exchange(request.timeout(BRIEF)).await;
    }

    /// Records the node's view of the map, and its gauges, if it answers.
    pub async fn inspect(&self, node: usize) {
        let start_us = self.history.now_us();
        if let Ok((200, body)) = exchange(self.get(node, "/admin/status").timeout(BRIEF)).await {
            match serde_json::from_str::<Status>(&body) {
                Ok(status) => {
                    self.history.record(start_us, Some(node), Event::Status(status.clone()));
                    let mut newest = self.newest_status.lock();
                    if status.generation >= newest.generation {
                        *newest = Arc::new(status);
                    }
                }
                Err(error) => self
                    .history
                    .note(Some(node), Event::Stuck(format!("unreadable status: {error}"))),
            }
        }
        let start_us = self.history.now_us();
        if let Ok((200, body)) = exchange(self.get(node, "/metrics").timeout(BRIEF)).await {
            let value =
                |name| body.lines().find_map(|line| line.strip_prefix(name)?.parse::<f64>().ok());
            if let (Some(reroutes), Some(resident)) =
                (value("treering_reroutes_total "), value("process_resident_memory_bytes "))
            {
                let reused_results =
                    value("treering_result_cache_hits_total ").unwrap_or(0.0) as u64;
                let gauges = Event::Gauges {
                    reroutes: reroutes as u64,
                    resident_bytes: resident as u64,
                    reused_results,
                };
                self.history.record(start_us, Some(node), gauges);
            } else {
                self.history.note(
                    Some(node),
                    Event::Stuck("/metrics lacks the reroutes or the memory".into()),
                );
            }
        }
    }

    pub fn status(&self) -> Arc<Status> {
        self.newest_status.lock().clone()
    }

    pub async fn is_ready(&self, node: usize) -> bool {
        matches!(exchange(self.get(node, "/ready").timeout(BRIEF)).await, Ok((200, _)))
    }

    pub async fn wait_until_ready(&self, node: usize) -> bool {
        until(PATIENCE, || self.is_ready(node)).await
    }

    /// Whether the cluster agreed to open an epoch.
    pub async fn scale(&self, node: usize, ranges: u32) -> bool {
        let request = self
            .http
            .post(format!("{}/admin/scale", self.urls[node]))
            .json(&json!({"Fixed": ranges}));
        let start_us = self.history.now_us();
        let is_done = matches!(exchange(request.timeout(BRIEF * 2)).await, Ok((200, _)));
        self.history.record(
            start_us,
            Some(node),
            Event::Fault(format!("scale to {ranges}: {is_done}")),
        );
        is_done
    }
}

/// Repeats an attempt until it succeeds. False if `limit` passes first. No attempt is cut short, so each is recorded.
pub async fn until<F: Future<Output = bool>>(
    limit: Duration,
    mut attempt: impl FnMut() -> F,
) -> bool {
    let deadline = tokio::time::Instant::now() + limit;
    while !attempt().await {
        if tokio::time::Instant::now() > deadline {
            return false;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    true
}
