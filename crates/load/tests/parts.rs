//! Several generators on one run, and gateways that come and go, against receivers that behave in known ways.

mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::Query;
use axum::http::StatusCode;
use axum::routing::{get, post};
use common::{accept, bench, receiver, serve};
use jiff::Timestamp;
use tokio::time::sleep;

/// Linux lets a server listen at a port that is held in this way, and hands it to nobody else.
fn free_address() -> std::net::SocketAddr {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap();
    std::mem::forget(cfg!(target_os = "linux").then_some(socket));
    address
}

#[tokio::test]
async fn dashboards_end_where_the_slowest_part_is_and_follow_it_closely() {
    let start_s = Timestamp::now().as_second() - 30;
    let newest_s = Arc::new(AtomicI64::new(0));
    let released = Arc::new(AtomicBool::new(false));
    let newest = newest_s.clone();
    let is_released = released.clone();
    let query = async move |Query(pairs): Query<Vec<(String, String)>>| {
        for (_, time_ns) in pairs.iter().filter(|(name, _)| name == "time" || name == "end") {
            newest.fetch_max(time_ns.parse::<i64>().unwrap() / 1_000_000_000, Relaxed);
        }
        "{}"
    };
    let quick = serve(Router::new().route("/{*path}", post(async || ()).get(query))).await;
    let hold = async move || {
        while !is_released.load(Relaxed) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let held = serve(Router::new().route("/{*path}", post(hold).get(async || "{}"))).await;
    let start = Timestamp::from_second(start_s).unwrap();
    let meet = free_address();
    let flags = format!("--signals logs --duration 42s --start {start} --meet {meet}");
    let first = format!("{flags} --part 1/2 --url {quick} --dashboards 20");
    let second = format!("{flags} --part 2/2 --url {held} --dashboards 0");
    let release = async {
        sleep(Duration::from_secs(3)).await;
        // Part 1 is 30 s ahead of part 2, of which nothing has been acknowledged.
        assert_eq!(newest_s.load(Relaxed), 0);
        released.store(true, Relaxed);
    };
    let ((_, first_error), (_, second_error), ()) =
        tokio::join!(bench(&first), bench(&second), release);
    assert!(newest_s.load(Relaxed) >= start_s + 35);
    // The receiver forgets everything, and that is still noticed.
    assert!(
        first_error.contains("wrong") && second_error.is_empty(),
        "{first_error} {second_error}"
    );
}

#[tokio::test]
async fn a_part_of_another_run_is_refused_and_a_missing_one_is_named() {
    let (url, _) = receiver(Duration::ZERO, accept).await;
    let flags = format!(
        "--flat-out --start 2026-01-01T00:00:00Z --url {url} --meet {} --give-up 5s",
        free_address()
    );
    let first = format!("{flags} --part 1/2");
    let second = format!("{flags} --part 2/2 --seed 2");
    let ((_, first_error), (_, second_error)) = tokio::join!(bench(&first), bench(&second));
    assert!(first_error.contains("part 2 was not heard to finish"), "{first_error}");
    assert!(second_error.contains("refused this part"), "{second_error}");
}

#[tokio::test]
async fn the_parts_records_add_up_to_the_whole_run_and_its_whole_audit() {
    let folder = tempfile::tempdir().unwrap();
    let start = Timestamp::now() - Duration::from_secs(70);
    let meet = free_address();
    let file = |part| folder.path().join(format!("{part}.jsonl")).display().to_string();
    let mut parts = Vec::new();
    for part in 1..=3 {
        let (url, _) = receiver(Duration::ZERO, accept).await;
        parts.push(format!(
            "--steps send,audit --duration 66s --incident 10s --ramp 20s --dashboards 0 --start {start} --url {url} \
            --meet {meet} --part {part}/3 --record {}",
            file(part)
        ));
    }
    let parts = futures::future::join_all(parts.iter().map(|flags| bench(flags))).await;
    let phases = "--phase early=0s..30s,late=30s..1h";
    let (all, _) = bench(&format!("{phases} --report {} {} {}", file(1), file(2), file(3))).await;
    for records in ["samples", "lines", "spans"] {
        let number = |figures: &serde_json::Value, name: &str| figures[name].as_u64().unwrap();
        let sum = |name| parts.iter().map(|(part, _)| number(&part[records], name)).sum::<u64>();
        assert_eq!(all[records]["acknowledged"], sum("acknowledged"));
        assert_eq!(all[format!("audit of {records}")]["expected"], sum("acknowledged"));
        let [early, late] = ["early", "late"].map(|phase| &all[format!("{phase}: {records}")]);
        assert_eq!(number(early, "requests") + number(late, "requests"), sum("requests"));
        // All were sent at once, so those that were due in the first 30 s waited at least 40 s.
        assert!(early["ack_ms"]["p50"].as_f64().unwrap() >= 40_000.0);
    }
    let reasons = all["verdict"]["not_because"].as_str().unwrap();
    assert!(reasons.contains("100.00% of acknowledgments") && reasons.contains("audit of lines"));
    for (files, cause) in [
        ([1, 2], "not every part"),
        ([2, 3], "part of the audit is missing"),
        ([1, 1], "part 1 is there twice"),
    ] {
        let (_, error) = bench(&format!("--report {}", files.map(file).join(" "))).await;
        assert!(error.contains(cause), "{error}");
    }
}

#[tokio::test]
async fn writes_avoid_a_gateway_that_is_not_ready_and_move_on_from_one_that_is_paused() {
    let (good, _) = receiver(Duration::ZERO, accept).await;
    let early = Arc::new(AtomicU64::new(0));
    let stuck = Arc::new(AtomicU64::new(0));
    let early_writes = early.clone();
    let stuck_writes = stuck.clone();
    let stuck_probe = stuck.clone();
    let write = async move || early_writes.fetch_add(1, Relaxed).to_string();
    let not_ready = post(write).get(async || StatusCode::SERVICE_UNAVAILABLE);
    let not_ready = serve(Router::new().route("/{*path}", not_ready)).await;
    // It freezes on its first write.
    let write = async move || {
        stuck_writes.fetch_add(1, Relaxed);
        std::future::pending::<()>().await
    };
    let probe = async move || {
        if stuck_probe.load(Relaxed) > 0 {
            std::future::pending::<()>().await;
        }
    };
    let paused = serve(Router::new().route("/{*path}", post(write).get(probe))).await;
    let began = Instant::now();
    let (figures, error) = bench(&format!(
        "--steps send --signals metrics --duration 6s --dashboards 0 --request-size 200,1,1 --url {not_ready},{paused},{good}"
    ))
    .await;
    assert_eq!((error.as_str(), &figures["samples"]["acknowledged"]), ("", &9000.into()));
    assert!(early.load(Relaxed) == 0 && stuck.load(Relaxed) > 0);
    assert!(began.elapsed() < Duration::from_secs(30), "it waited for the request's time-out");
}

#[tokio::test]
async fn a_node_counts_from_when_it_joins_and_stays_counted_when_it_leaves() {
    // Each gives one reading after another, and none before or after.
    let node = async |readings: &'static [Option<u64>]| {
        let scrapes = Arc::new(AtomicU64::new(0));
        let metrics = async move || {
            let cpu_s = readings.get(scrapes.fetch_add(1, Relaxed) as usize).copied().flatten();
            let text = |cpu_s| {
                format!(
                    "process_cpu_seconds_total {cpu_s}\nprocess_resident_memory_bytes 1048576\n"
                )
            };
            cpu_s.map(text).unwrap_or_default()
        };
        let router = Router::new().route("/metrics", get(metrics));
        serve(router.route("/{*path}", post(async || ()).get(async || ()))).await
    };
    let leaves = node(&[Some(1000), Some(1001), Some(1003)]).await;
    let joins = node(&[None, None, Some(10), Some(30)]).await;
    let restarts = node(&[Some(5000), Some(5100), Some(200), Some(300)]).await;
    let (figures, error) = bench(&format!(
        "--steps send --flat-out --signals logs --settle 8s --url {leaves},{joins},{restarts}"
    ))
    .await;
    assert_eq!(error, "");
    assert_eq!(
        (&figures["use"]["cpu_seconds"], &figures["use"]["peak_memory_mib"]),
        (&433.0.into(), &3.0.into())
    );
}

#[tokio::test]
async fn a_query_moves_on_from_a_gateway_that_freezes_and_says_so() {
    let (good, _) = receiver(Duration::ZERO, accept).await;
    let frozen = Arc::new(AtomicBool::new(false));
    // It freezes on its first query.
    let answer = async move |uri: axum::http::Uri| {
        let is_query = uri.path() != "/ready";
        if frozen.fetch_or(is_query, Relaxed) || is_query {
            std::future::pending::<()>().await;
        }
    };
    let freezes = serve(Router::new().route("/{*path}", get(answer))).await;
    // At this scale there are no lines, so the good address's empty answers are right.
    let flags = "--steps audit --signals logs --scale 1e-9 --start 2026-01-01T00:00:00Z";
    let (figures, error) = bench(&format!("{flags} --url {freezes},{good}")).await;
    let audit = &figures["audit of lines"];
    assert_eq!((error.as_str(), &audit["right"]), ("", &51.into()));
    assert!(audit["moved_on"].as_u64() >= Some(1) && audit["ms"]["max"].as_f64() >= Some(1000.0));
}

#[tokio::test]
async fn the_audit_waits_out_a_busy_node_and_counts_each_repeat() {
    let refusals = Arc::new(AtomicU64::new(0));
    let answer = async move |uri: axum::http::Uri| {
        let is_busy = uri.path().ends_with("/query") && refusals.fetch_add(1, Relaxed) < 3;
        (if is_busy { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK }, "{}")
    };
    let url = serve(Router::new().route("/{*path}", get(answer))).await;
    // At this scale there are no lines, so empty answers are right.
    let flags = "--steps audit --signals logs --scale 1e-9 --start 2026-01-01T00:00:00Z";
    let (figures, error) = bench(&format!("{flags} --url {url}")).await;
    let audit = &figures["audit of lines"];
    assert_eq!(
        (error.as_str(), &audit["right"], &audit["asked_again"]),
        ("", &51.into(), &3.into())
    );
}
