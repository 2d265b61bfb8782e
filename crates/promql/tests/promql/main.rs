//! PromQL through the real engine, storage and HTTP routes.

mod api;
mod conformance;
mod generated;
mod mixins;
mod script;
mod store;

use std::path::{Path, PathBuf};

/// A folder of the shared corpus, unless that is absent.
fn corpus(folder: &str) -> Option<PathBuf> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/corpus").join(folder);
    if !path.is_dir() {
        eprintln!("skipped: {} is absent", path.display());
    }
    path.is_dir().then_some(path)
}
