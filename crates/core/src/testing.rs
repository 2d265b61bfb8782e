//! What tests need from outside the repository, and how they say that it is absent.

use std::{
    io::Write,
    path::{Path, PathBuf},
};

/// A folder of the peers' test scripts, which lie beside the repository.
pub fn corpus(folder: &str) -> Option<PathBuf> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/corpus").join(folder);
    if !path.is_dir() {
        say_skipped(&format!("../shared/corpus/{folder} is absent"));
    }
    path.is_dir().then_some(path)
}

/// The address of a peer to compare with, from the environment.
pub fn peer_url(variable: &str) -> Option<String> {
    std::env::var(variable).inspect_err(|_| say_skipped(&format!("{variable} is not set"))).ok()
}

/// Writes past the test runner's capture, which hides a passing test's output.
fn say_skipped(cause: &str) {
    let thread = std::thread::current();
    let line = format!("skipped {}: {cause}\n", thread.name().unwrap_or("a test"));
    _ = std::io::stderr().write_all(line.as_bytes());
}
