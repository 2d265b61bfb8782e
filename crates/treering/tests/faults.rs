//! Short runs of the outside checker, on real processes. `docs/internals/testing.md` has the longer ones.
#![cfg(target_os = "linux")]

#[allow(dead_code, reason = "only clients and ports are needed")]
#[path = "e2e/harness.rs"]
mod harness;

use clap::Parser;
use treering_faults::Run;

async fn every_promise_holds(flags: &[&str]) {
    // The directory outlives a failure, because its history and logs are the evidence.
    let dir = tempfile::tempdir().unwrap().keep();
    let paths = ["run", "--binary", env!("CARGO_BIN_EXE_treering"), "--dir", dir.to_str().unwrap()];
    let port = format!("--port={}", harness::free_ports(treering_faults::PORTS));
    let report = Run::parse_from(paths.iter().chain(flags).chain([&&*port])).run().await.unwrap();
    assert!(report.is_clean(), "{report}see {}", dir.display());
    println!("{report}");
    std::fs::remove_dir_all(dir).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_promises_hold_while_nodes_the_network_and_the_store_fail() {
    every_promise_holds(&["--seed=1", "--duration=90s", "--nodes=3", "--rate=2"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn alerts_follow_their_conditions_through_renames_crashes_and_outages() {
    let Some(program) = harness::client("prometheus-alertmanager") else { return };
    let manager = format!("--alertmanager={}", program.display());
    let flags = ["--scenario=alerts", "--seed=1", "--duration=100s", "--nodes=3", "--rate=1"];
    every_promise_holds(&[&flags[..], &[&manager]].concat()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_are_exact_or_name_the_damage_until_it_is_restored() {
    let flags = ["--scenario=damage", "--seed=6", "--duration=100s", "--nodes=3", "--rate=1"];
    let aim = ["--targets=manifest-and-spare,log", "--manners=deleted"];
    every_promise_holds(&[&flags[..], &aim].concat()).await;
}
