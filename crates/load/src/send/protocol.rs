//! What each write protocol puts on the wire, and which replies its usual sender retries.

use std::time::Duration;

use crate::data::Signal;
use crate::target::Product;
use crate::wire::Encoding;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Protocol {
    #[value(name = "rw1")]
    RemoteWrite1,
    #[value(name = "rw2")]
    RemoteWrite2,
    Loki,
    OtlpHttp,
    OtlpGrpc,
}
use Protocol::{Loki, OtlpGrpc, OtlpHttp, RemoteWrite1, RemoteWrite2};

impl Protocol {
    pub fn usual(signal: Signal) -> Self {
        [RemoteWrite1, Loki, OtlpHttp][signal as usize]
    }

    pub fn check_carries(self, signal: Signal) -> anyhow::Result<()> {
        let carries = matches!(
            (self, signal),
            (OtlpHttp | OtlpGrpc, _)
                | (RemoteWrite1 | RemoteWrite2, Signal::Metrics)
                | (Loki, Signal::Logs)
        );
        anyhow::ensure!(carries, "{self:?} cannot carry {}", signal.records());
        Ok(())
    }

    pub fn encoding(self, signal: Signal) -> Encoding {
        match self {
            RemoteWrite1 => Encoding::RemoteWrite1,
            RemoteWrite2 => Encoding::RemoteWrite2,
            Loki => Encoding::LokiPush,
            OtlpHttp | OtlpGrpc => {
                [Encoding::OtlpMetrics, Encoding::OtlpLogs, Encoding::OtlpTraces][signal as usize]
            }
        }
    }

    pub fn path(self, signal: Signal, product: Product) -> &'static str {
        let by_signal = |paths: [&'static str; 3]| paths[signal as usize];
        match (self, product) {
            (RemoteWrite1 | RemoteWrite2, Product::Grafana) => "/api/v1/push",
            (RemoteWrite1 | RemoteWrite2, _) => "/api/v1/write",
            // Without this option VictoriaLogs stores the fields of a JSON line, and cannot give the line back.
            (Loki, Product::Victoria) => "/insert/loki/api/v1/push?disable_message_parsing=1",
            (Loki, _) => "/loki/api/v1/push",
            (OtlpHttp, Product::Treering) => by_signal(["/v1/metrics", "/v1/logs", "/v1/traces"]),
            (OtlpHttp, Product::Grafana) => {
                by_signal(["/otlp/v1/metrics", "/otlp/v1/logs", "/v1/traces"])
            }
            (OtlpHttp, Product::Victoria) => by_signal([
                "/opentelemetry/v1/metrics",
                "/insert/opentelemetry/v1/logs",
                "/insert/opentelemetry/v1/traces",
            ]),
            (OtlpGrpc, _) => by_signal([
                "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export",
                "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
                "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
            ]),
        }
    }

    pub fn headers(self) -> &'static [(&'static str, &'static str)] {
        const PROTOBUF: (&str, &str) = ("content-type", "application/x-protobuf");
        const SNAPPY: (&str, &str) = ("content-encoding", "snappy");
        match self {
            RemoteWrite1 => &[PROTOBUF, SNAPPY, ("x-prometheus-remote-write-version", "0.1.0")],
            RemoteWrite2 => &[
                ("content-type", "application/x-protobuf;proto=io.prometheus.write.v2.Request"),
                SNAPPY,
                ("x-prometheus-remote-write-version", "2.0.0"),
            ],
            Loki => &[PROTOBUF],
            OtlpHttp => &[PROTOBUF, ("content-encoding", "gzip")],
            OtlpGrpc => &[
                ("content-type", "application/grpc"),
                ("grpc-encoding", "gzip"),
                ("te", "trailers"),
            ],
        }
    }

    pub fn timeout(self) -> Duration {
        Duration::from_secs(match self {
            OtlpGrpc => 5,
            Loki => 10,
            _ => 30,
        })
    }

    pub fn retries(self, status: u16) -> bool {
        match self {
            OtlpHttp | OtlpGrpc => matches!(status, 429 | 502..=504),
            _ => matches!(status, 429 | 500..),
        }
    }
}
