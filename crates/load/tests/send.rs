//! The benchmark against a receiver that misbehaves in known ways.

mod common;

use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use common::{Answer, accept, bench, receiver};
use opentelemetry_proto::tonic::collector::trace::v1::{
    ExportTracePartialSuccess, ExportTraceServiceResponse,
};
use prost::Message;

#[tokio::test]
async fn parts_together_send_exactly_what_one_generator_sends() {
    let flags = "--steps send --flat-out --start 2026-01-01T00:00:00Z --request-size 100,5,5 --incident 2s --ramp 5s";
    let (whole_url, whole) = receiver(Duration::ZERO, accept).await;
    let (parts_url, parts) = receiver(Duration::ZERO, accept).await;
    assert_eq!(bench(&format!("{flags} --url {whole_url}")).await.1, "");
    for part in 1..=3 {
        assert_eq!(bench(&format!("{flags} --url {parts_url} --part {part}/3")).await.1, "");
    }
    assert!(whole.lock().len() > 100 && whole.lock().values().all(|&count| count == 1));
    assert!(*whole.lock() == *parts.lock());
}

#[tokio::test]
async fn a_resend_has_the_same_bytes_and_is_counted_once() {
    let (url, arrivals) = receiver(Duration::ZERO, accept).await;
    let (figures, error) = bench(&format!("--steps send --flat-out --resend 1 --url {url}")).await;
    assert_eq!(error, "");
    assert!(arrivals.lock().values().all(|&count| count == 2));
    assert_eq!(figures["samples"]["acknowledged"], 18_000);
}

#[tokio::test]
async fn a_transient_failure_is_retried_with_the_same_bytes_and_counts_as_latency() {
    let answer = |count| {
        if count < 3 { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::NO_CONTENT }
            .into_response()
    };
    let (url, arrivals) = receiver(Duration::from_millis(50), answer).await;
    let (figures, error) = bench(&format!("--steps send --flat-out --url {url}")).await;
    assert_eq!(error, "");
    assert!(arrivals.lock().values().all(|&count| count == 3));
    assert_eq!(figures["samples"]["acknowledged"], 18_000);
    assert!(figures["spans"]["ack_ms"]["p50"].as_f64().unwrap() >= 150.0);
}

#[tokio::test]
async fn requests_fail_over_from_an_address_that_is_down() {
    let (url, _) = receiver(Duration::ZERO, accept).await;
    // A socket that is bound but not listening refuses connections, and keeps its port from others.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let closed_url = format!("http://{}", closed.local_addr().unwrap());
    let (figures, error) =
        bench(&format!("--steps send --flat-out --url {closed_url},{url}")).await;
    assert_eq!((error.as_str(), &figures["samples"]["acknowledged"]), ("", &18_000.into()));
    assert!(
        bench(&format!("--url {closed_url}")).await.1.contains("none of the addresses answers")
    );
}

#[tokio::test]
async fn latency_runs_from_the_schedule_when_the_sender_is_behind() {
    let (url, _) = receiver(Duration::ZERO, accept).await;
    let start = jiff::Timestamp::now() - Duration::from_secs(20);
    let (figures, _) =
        bench(&format!("--steps send --dashboards 0 --start {start} --url {url}")).await;
    assert_eq!(figures["samples"]["acknowledged"], 18_000);
    assert!(figures["lines"]["ack_ms"]["max"].as_f64().unwrap() >= 15_000.0, "{figures}");
}

#[tokio::test]
async fn records_that_an_agent_would_drop_fail_the_run() {
    let partial_success = |_| {
        let partial =
            ExportTracePartialSuccess { rejected_spans: 1, error_message: "too old".into() };
        ExportTraceServiceResponse { partial_success: Some(partial) }
            .encode_to_vec()
            .into_response()
    };
    let grpc_internal = |_| {
        (HeaderMap::from_iter([("grpc-status".parse().unwrap(), 13.into())]), ()).into_response()
    };
    let cases: [(Answer, _, _); 6] = [
        (
            |_| (StatusCode::BAD_REQUEST, "bad label").into_response(),
            "--signals metrics",
            "refused: 400 bad label",
        ),
        (|_| StatusCode::INTERNAL_SERVER_ERROR.into_response(), "--signals traces", "refused: 500"),
        (
            |_| StatusCode::SERVICE_UNAVAILABLE.into_response(),
            "--signals logs --give-up 100ms",
            "given up: 503",
        ),
        (partial_success, "--signals traces", "refused: too old"),
        (grpc_internal, "--signals traces --protocols rw1,loki,otlp-grpc", "gRPC 13"),
        (accept, "--signals metrics --protocols rw2,loki,otlp-http", "Samples-Written"),
    ];
    for (answer, flags, cause) in cases {
        let (url, _) = receiver(Duration::ZERO, answer).await;
        let (_, error) = bench(&format!("--steps send --flat-out --url {url} {flags}")).await;
        assert!(error.contains(cause), "{flags}: {error}");
    }
}

#[tokio::test]
async fn no_dashboard_is_wrong_for_lacking_records_that_were_dropped() {
    let (url, _) = receiver(Duration::ZERO, |_| StatusCode::BAD_REQUEST.into_response()).await;
    let start = jiff::Timestamp::now() - Duration::from_secs(9);
    let flags = format!("--steps send,audit --signals logs --dashboards 50 --start {start}");
    let (figures, error) = bench(&format!("{flags} --url {url}")).await;
    assert!(error.contains("lines were dropped") && !error.contains("dashboards"), "{error}");
    assert!(figures["audit of lines"]["cannot_judge"].is_string());
}

#[tokio::test]
async fn a_store_that_acknowledges_and_forgets_fails_the_checks() {
    let (url, _) = receiver(Duration::ZERO, accept).await;
    let (figures, error) = bench(&format!("--flat-out --repeats 1 --url {url}")).await;
    for records in ["samples", "lines", "spans"] {
        let audit = &figures[format!("audit of {records}")];
        assert_eq!(
            (&audit["expected"], &audit["found_exactly"]),
            (&figures[records]["acknowledged"], &0.into())
        );
        assert!(error.contains(&format!("audit of {records}")));
    }
    for name in [
        "one metric of one service",
        "sum(rate) of 1k series",
        "rare token in all streams",
        "trace by id, present",
    ] {
        assert_eq!(figures[name]["wrong"], 1, "{name}");
    }
}

#[tokio::test]
async fn mistaken_flags_are_refused_with_the_cause() {
    let (url, _) = receiver(Duration::ZERO, accept).await;
    for (flags, cause) in [
        ("--scale 0", "--scale"),
        ("--duration 10ms", "--duration"),
        ("--part 1/2", "--start"),
        ("--steps audit", "--start"),
        ("--part 1/2 --start 2026-01-01T00:00:00Z --steps send,audit", "--meet"),
        ("--report Cargo.toml", "not written by --record"),
        ("--backfill 1e6", "three"),
        ("--small-senders 10", "from 0 to 1"),
        ("--look-ups=-1", "--look-ups"),
        ("--deploy-at 1s", "--shape wide"),
        ("--shape wide --product victoria", "--tenants 1"),
        ("--protocols loki,loki,otlp-http", "cannot carry samples"),
        ("--data-dir no-such-directory", "not a directory"),
    ] {
        let (_, error) = bench(&format!("--url {url} {flags}")).await;
        assert!(error.contains(cause), "{flags}: {error}");
    }
    assert!(bench("").await.1.contains("--url"));
}
