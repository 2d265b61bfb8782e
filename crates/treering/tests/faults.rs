//! A short run of the outside checker, on real processes. `docs/guarantees.md` describes the longer ones.
#![cfg(target_os = "linux")]

use clap::Parser;
use treering_faults::Run;

#[tokio::test(flavor = "multi_thread")]
async fn the_promises_hold_while_nodes_the_network_and_the_store_fail() {
    // The directory outlives a failure, because its history and logs are the evidence.
    let dir = tempfile::tempdir().unwrap().keep();
    let paths = ["--binary", env!("CARGO_BIN_EXE_treering"), "--dir", dir.to_str().unwrap()];
    let run = Run::parse_from(
        ["run", "--seed=1", "--duration=90s", "--nodes=3", "--rate=2"].iter().chain(&paths),
    );
    let report = run.run().await.unwrap();
    assert!(report.is_clean(), "{report}see {}", dir.display());
    println!("{report}");
    std::fs::remove_dir_all(dir).unwrap();
}
