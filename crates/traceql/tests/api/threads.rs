//! Counts stay exact while other threads write, resend, flush and compact.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::try_join_all;
use serde_json::json;
use treering_core::Timestamp;
use treering_engine::{Phase, local::Local};
use treering_traces::SpanEngine;

use crate::{
    server::{SECOND, Server, Span, T0, items, span},
    summaries::ask,
};

const ROUNDS: u64 = 300;
const ROUNDS_A_MINUTE: u64 = 10;
const MINUTES: u64 = ROUNDS / ROUNDS_A_MINUTE;
const SPANS_A_ROUND: u64 = 20;
const PANEL_MINUTES: u64 = 15;

/// One minute in six has late spans and resends. Stored counts can serve the others.
fn is_disordered(round: u64) -> bool {
    (round / ROUNDS_A_MINUTE).is_multiple_of(6)
}

fn minute_of(id: u64) -> u64 {
    let round = id / SPANS_A_ROUND;
    let is_late = is_disordered(round) && id.is_multiple_of(2 * SPANS_A_ROUND);
    (round / ROUNDS_A_MINUTE).saturating_sub(is_late.into())
}

fn ids_of(rounds: Range<u64>) -> Range<u64> {
    rounds.start * SPANS_A_ROUND..rounds.end * SPANS_A_ROUND
}

fn spans_of(round: u64) -> Vec<Span> {
    let make = |id: u64| Span {
        start_nanos: (T0 + 60 * minute_of(id) + 1 + round % ROUNDS_A_MINUTE) * SECOND,
        attributes: json!({"paid": true}),
        // Stored counts list the spans with the lowest ids, and are left out if those are many.
        id: (id + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15),
        ..span(u128::from(id) + 1, 0, 0, "cart", "get")
    };
    ids_of(round..round + 1).map(make).collect()
}

/// By minute, the spans of so many rounds.
fn counts_after(rounds: u64) -> Vec<u64> {
    let mut counts = vec![0; MINUTES as usize];
    ids_of(0..rounds).for_each(|id| counts[minute_of(id) as usize] += 1);
    counts
}

/// Asks for the panel that ends with the newest round, and returns how many spans were read for it.
async fn check_panel(local: Local, query: &str, acknowledged: &AtomicU64) -> u64 {
    let due = acknowledged.load(SeqCst);
    let end = (due / ROUNDS_A_MINUTE + 1).min(MINUTES);
    let minutes = end.saturating_sub(PANEL_MINUTES)..end;
    let [start, end] = [minutes.start, minutes.end].map(|minute| (T0 + 60 * minute).to_string());
    let params = [("q", query), ("start", &start), ("end", &end), ("step", "1m")];
    let (reply, stats) = ask(local, "/api/metrics/query_range", &params).await;
    let least = counts_after(due);
    // One more round may be visible before it is acknowledged.
    let most = counts_after((acknowledged.load(SeqCst) + 1).min(ROUNDS));
    let samples = items(&reply["series"][0]["samples"]);
    for minute in minutes {
        let millis = ((T0 + 60 * (minute + 1)) * 1000).to_string();
        let sample = samples.iter().find(|sample| sample["timestampMs"] == millis);
        let count = sample.map_or(0.0, |sample| sample["value"].as_f64().unwrap()) as u64;
        let allowed = least[minute as usize]..=most[minute as usize];
        assert!(
            allowed.contains(&count),
            "minute {minute} after {due} rounds: {count} {allowed:?}"
        );
    }
    stats.records_scanned
}

/// Writes all rounds, with resends and a cutover, while a thread checks each reader's answers.
async fn race(server: &Server, readers: Vec<Local>, query: &'static str) {
    let acknowledged = Arc::new(AtomicU64::new(0));
    let mut tasks = Vec::new();
    for local in readers {
        let acknowledged = acknowledged.clone();
        tasks.push(tokio::spawn(async move {
            while acknowledged.load(SeqCst) < ROUNDS {
                check_panel(local.clone(), query, &acknowledged).await;
                tokio::task::yield_now().await;
            }
            check_panel(local, query, &acknowledged).await;
        }));
    }
    let keeper = server.local.clone();
    let progress = acknowledged.clone();
    let (note_kept, mut kept) = tokio::sync::watch::channel(0);
    tasks.push(tokio::spawn(async move {
        for due in (15..=ROUNDS).step_by(15) {
            while progress.load(SeqCst) < due {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            keeper.flush().await.unwrap();
            if due.is_multiple_of(30) {
                keeper.compact(Phase::Closed).await.unwrap();
            }
            note_kept.send_replace(due);
        }
    }));
    for round in 0..ROUNDS {
        if round == ROUNDS / 2 {
            let start = T0 + 60 * (MINUTES / 2 + 2);
            server.local.scale(Timestamp::from_secs(start as i64), 2).await.unwrap();
        }
        // A keeper that fell far behind would make one segment of all.
        kept.wait_for(|&rounds| rounds + 25 > round).await.unwrap();
        server.write(&spans_of(round)).await;
        acknowledged.store(round + 1, SeqCst);
        if is_disordered(round) && round.is_multiple_of(3) {
            server.write(&spans_of(round.saturating_sub(ROUNDS_A_MINUTE))).await;
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    try_join_all(tasks).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn readers_that_share_cached_results_see_all_that_was_acknowledged_before_they_began() {
    // No stored count serves a condition on an attribute.
    const QUERY: &str = "{span.paid = true} | count_over_time() with (exemplars=false)";
    let server = Server::new().await;
    let caching = server.local.reusing_results();
    race(&server, vec![caching.clone(); 5], QUERY).await;
    let scanned = async |local| check_panel(local, QUERY, &ROUNDS.into()).await;
    assert!(
        scanned(server.local.clone()).await >= PANEL_MINUTES * ROUNDS_A_MINUTE * SPANS_A_ROUND / 2
    );
    scanned(caching.clone()).await;
    assert_eq!(scanned(caching).await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn stored_counts_of_spans_stay_exact_beside_late_spans_resends_and_compactions() {
    const QUERY: &str = "{} | count_over_time() with (exemplars=false)";
    // Small segments stay apart, so that their counts are added and a resend lies in another.
    let engine = SpanEngine { settled_bytes: 1, ..SpanEngine::default() };
    let local = Local::new(Arc::new(engine)).await.unwrap().with_worker(treering_traceql::work);
    let server = Server { local, ..Server::new().await };
    let readers = [server.local.clone(), server.local.clone(), server.local.cold()];
    race(&server, readers.into(), QUERY).await;
    server.local.flush().await.unwrap();
    server.local.compact(Phase::Closed).await.unwrap();
    let scanned = check_panel(server.local.clone(), QUERY, &ROUNDS.into()).await;
    assert!(scanned < PANEL_MINUTES * ROUNDS_A_MINUTE * SPANS_A_ROUND * 2 / 3, "{scanned}");
}
