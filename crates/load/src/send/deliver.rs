//! Delivers one request: the same bytes again and again, to one address after another, until a final answer.

use std::io::Read;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceResponse;
use prost::Message;

use super::{Agent, Protocol, Sender};
use crate::data::Random;
use crate::target::for_tenant;

/// Prometheus's backoff.
const FIRST_BACKOFF: Duration = Duration::from_millis(30);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);
/// CANCELLED, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED, ABORTED, OUT_OF_RANGE, UNAVAILABLE and DATA_LOSS.
const RETRIED_GRPC_CODES: [&str; 7] = ["1", "4", "8", "10", "11", "14", "15"];

/// The body of an OTLP/HTTP error.
#[derive(Message)]
struct Status {
    #[prost(string, tag = "2")]
    message: String,
}

enum Outcome {
    Stored,
    /// So many records will never be stored.
    Refused(u64, String),
    Retry(String),
}

/// A request's final answer.
struct Delivery {
    /// The records that were refused or given up on.
    lost: u64,
    problem: Option<String>,
    /// No node that it went to was down or silent.
    is_healthy: bool,
}

impl Sender {
    /// Latency runs from `due_ns`, so it includes every retry and any wait behind earlier requests.
    /// Returns whether every record was acknowledged.
    pub(super) async fn deliver(
        &self,
        agent: &Agent,
        body: Bytes,
        records: u64,
        due_ns: i64,
    ) -> bool {
        let began_ns = self.clock.now_ns();
        let mut delivery = self.until_answered(agent, &body, records, due_ns).await;
        self.count(due_ns, |flow| {
            flow.latencies.record(self.clock.since(due_ns));
            if delivery.is_healthy {
                flow.healthy_max_ms =
                    flow.healthy_max_ms.max(self.clock.since(began_ns).as_millis() as u64);
            }
        });
        let mut random = Random::new(due_ns as u64).at(body.len() as u64);
        if delivery.lost == 0 && random.chance(self.plan.resend) {
            delivery = self.until_answered(agent, &body, records, due_ns).await;
        }
        self.count(self.clock.now_ns(), |flow| {
            flow.acknowledged += records - delivery.lost;
            flow.dropped += delivery.lost;
        });
        if let Some(problem) = delivery.problem {
            self.tally.lock().first_drop.get_or_insert(problem);
        }
        delivery.lost == 0
    }

    async fn until_answered(
        &self,
        agent: &Agent,
        body: &Bytes,
        records: u64,
        due_ns: i64,
    ) -> Delivery {
        let mut backoff = FIRST_BACKOFF;
        let pool = &self.plan.pool;
        let spec = &agent.world.spec;
        let tenant = spec.tenant.as_deref();
        let mut is_healthy = true;
        let (lost, problem) = loop {
            let member = pool.next_in(agent.zone, spec.zones);
            self.count(self.clock.now_ns(), |flow| flow.sent_bytes += body.len() as u64);
            let attempt = self.attempt(&member.url, tenant, body.clone(), records);
            let outcome = member.unless_silent(attempt).await;
            is_healthy &= outcome
                .as_ref()
                .is_some_and(|result| result.as_ref().err().is_none_or(reqwest::Error::is_timeout));
            let (problem, failed_over) = match outcome {
                Some(Ok(Outcome::Stored)) => break (0, None),
                Some(Ok(Outcome::Refused(count, problem))) => {
                    break (count.min(records), Some(format!("refused: {problem}")));
                }
                Some(Ok(Outcome::Retry(problem))) => (problem, false),
                Some(Err(error)) => {
                    let failed_over = error.is_connect() && pool.fail_over(member);
                    (format!("{:#}", anyhow::Error::from(error)), failed_over)
                }
                None => (format!("{} stopped answering", member.url), true),
            };
            if self.clock.since(due_ns) > self.plan.give_up {
                break (records, Some(format!("given up: {problem}")));
            }
            self.count(self.clock.now_ns(), |flow| flow.retries += 1);
            self.tally.lock().last_retry = Some(problem);
            if !failed_over {
                tokio::time::sleep(backoff).await;
                backoff = LONGEST_BACKOFF.min(backoff * 2);
            }
        };
        Delivery { lost, problem, is_healthy }
    }

    async fn attempt(
        &self,
        url: &str,
        tenant: Option<&str>,
        body: Bytes,
        records: u64,
    ) -> reqwest::Result<Outcome> {
        let protocol = self.plan.protocol;
        let plan = &self.plan;
        let request =
            plan.pool.client.post(format!("{url}{}", protocol.path(plan.signal, plan.product)));
        let request = protocol
            .headers()
            .iter()
            .fold(request, |request, &(name, value)| request.header(name, value));
        let reply =
            for_tenant(request, tenant).timeout(protocol.timeout()).body(body).send().await?;
        let (mut head, body) = http::Response::from(reply).into_parts();
        let body = body.collect().await?;
        head.headers.extend(body.trailers().cloned().unwrap_or_default());
        let header = |name: &str| {
            head.headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
        };
        let body = body.to_bytes();

        let failure = |retry, problem| {
            if retry { Outcome::Retry(problem) } else { Outcome::Refused(records, problem) }
        };
        if !head.status.is_success() {
            let status = Status::decode(&*body).ok().filter(|_| protocol == Protocol::OtlpHttp);
            let message = status.map_or_else(
                || String::from_utf8_lossy(&body).into_owned(),
                |status| status.message,
            );
            let problem = format!("{} {message}", head.status.as_u16());
            return Ok(failure(protocol.retries(head.status.as_u16()), problem));
        }
        Ok(match protocol {
            Protocol::RemoteWrite2 => {
                match header("x-prometheus-remote-write-samples-written").parse().unwrap_or(0) {
                    written if written == records => Outcome::Stored,
                    written => Outcome::Refused(
                        records.abs_diff(written),
                        "the Samples-Written header is wrong".to_owned(),
                    ),
                }
            }
            Protocol::OtlpHttp => partial_success(&body),
            Protocol::OtlpGrpc => match header("grpc-status") {
                "0" => partial_success(&grpc_message(&body)),
                code => failure(
                    RETRIED_GRPC_CODES.contains(&code),
                    format!("gRPC {code} {}", header("grpc-message")),
                ),
            },
            Protocol::RemoteWrite1 | Protocol::Loki => Outcome::Stored,
        })
    }
}

fn grpc_message(frame: &[u8]) -> Vec<u8> {
    match frame {
        [1, _, _, _, _, compressed @ ..] => {
            let mut message = Vec::new();
            flate2::read::GzDecoder::new(compressed)
                .read_to_end(&mut message)
                .map_or_else(|_| Vec::new(), |_| message)
        }
        _ => frame.get(5..).unwrap_or_default().to_vec(),
    }
}

/// The three signals' replies have the same layout.
fn partial_success(message: &[u8]) -> Outcome {
    match ExportTraceServiceResponse::decode(message).ok().and_then(|reply| reply.partial_success) {
        Some(partial) if partial.rejected_spans > 0 => {
            Outcome::Refused(partial.rejected_spans as u64, partial.error_message)
        }
        _ => Outcome::Stored,
    }
}
